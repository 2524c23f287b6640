//! Signed transactions for this crate's tests.

use crate::pending::{Pending, Session};
use alloy_consensus::{SignableTransaction, Signed, TxEip1559, TxEip7702, TxEnvelope};
use alloy_eips::{Encodable2718, eip2930::AccessListItem, eip7702::Authorization};
use alloy_primitives::{Address, B256, Bytes, Signature, TxKind, U256, bytes};
use flotilla_machine::exit;
use flotilla_protocol::{Chain, ChainIds, EXPIRY_ADDRESS, Params, Transaction, rpc::builder::Submission};
use secp256k1::{Message, SecretKey, ecdsa::RecoverableSignature};
use std::{sync::Arc, time::Instant};

pub fn home(user: u8) -> Chain {
    Chain::new(1 + user % 2).unwrap()
}

pub fn address(user: u8) -> Address {
    sign(user, 0, Address::ZERO, 0).signer
}

pub fn sign(user: u8, nonce: u64, to: Address, value: u64) -> Arc<Transaction> {
    sign_with_gas(user, nonce, to, value, 100_000)
}

pub fn sign_with_gas(user: u8, nonce: u64, to: Address, value: u64, gas_limit: u64) -> Arc<Transaction> {
    let unsigned = TxEip1559 {
        chain_id: home(user).id(ChainIds::TEST),
        nonce,
        gas_limit,
        max_fee_per_gas: Params::default().base_fee.into(),
        to: to.into(),
        value: U256::from(value),
        ..TxEip1559::default()
    };
    seal(user, unsigned)
}

/// Creates a contract whose code is one STOP.
pub fn sign_creation(user: u8, nonce: u64) -> Arc<Transaction> {
    let usual = sign(user, nonce, Address::ZERO, 0).envelope.as_eip1559().unwrap().tx().clone();
    seal(user, TxEip1559 { to: TxKind::Create, input: bytes!("60015ff3"), ..usual })
}

pub fn sign_call(user: u8, nonce: u64, to: Address, input: Bytes) -> Arc<Transaction> {
    let usual = sign(user, nonce, to, 0).envelope.as_eip1559().unwrap().tx().clone();
    seal(user, TxEip1559 { input, ..usual })
}

/// A payment that signs this expiry.
pub fn sign_expiring(user: u8, nonce: u64, at_ms: u64) -> Arc<Transaction> {
    let usual = sign(user, nonce, Address::ZERO, 0).envelope.as_eip1559().unwrap().tx().clone();
    let expiry = AccessListItem { address: EXPIRY_ADDRESS, storage_keys: vec![U256::from(at_ms).into()] };
    seal(user, TxEip1559 { access_list: vec![expiry].into(), ..usual })
}

/// A payment under a nonce key.
pub fn keyed(user: u8, key: u64, nonce: u64, now: Instant) -> Pending {
    let usual = sign(user, nonce, Address::ZERO, 0).envelope.as_eip1559().unwrap().tx().clone();
    let access_list = vec![flotilla_protocol::naming_nonce_key(U256::from(key).into())].into();
    Pending::new(seal(user, TxEip1559 { access_list, ..usual }), 0, now)
}

/// A bridge's exit of so much coin.
pub fn sign_exit(user: u8, nonce: u64, amount: U256) -> Arc<Transaction> {
    let call = exit::withdrawCall { token: exit::COIN, amount, to: address(user) };
    seal(user, exit::Form::of(&Params::default()).withdrawal(home(user), nonce, &call))
}

/// A payment to nobody, on another chain than the user's own.
pub fn sign_abroad(user: u8, nonce: u64) -> Arc<Transaction> {
    sign_abroad_with_gas(user, nonce, Address::ZERO, 100_000)
}

pub fn sign_abroad_with_gas(user: u8, nonce: u64, to: Address, gas_limit: u64) -> Arc<Transaction> {
    let usual = sign_with_gas(user, nonce, to, 0, gas_limit).envelope.as_eip1559().unwrap().tx().clone();
    seal(user, TxEip1559 { chain_id: home(user + 1).id(ChainIds::TEST), ..usual })
}

/// Carries `authority`'s EIP-7702 authorization, for its nonce 0.
pub fn sign_sponsored(user: u8, nonce: u64, authority: u8) -> Arc<Transaction> {
    sign_delegating(user, nonce, (authority, 0), Address::repeat_byte(7))
}

/// Carries an authority's authorization of `address`, for that nonce of the authority's.
pub fn sign_delegating(
    user: u8,
    nonce: u64,
    (authority, its_nonce): (u8, u64),
    address: Address,
) -> Arc<Transaction> {
    let authorization = Authorization { chain_id: U256::ZERO, address, nonce: its_nonce };
    let signature = signature(authority, authorization.signature_hash());
    let unsigned = TxEip7702 {
        chain_id: home(user).id(ChainIds::TEST),
        nonce,
        gas_limit: 100_000,
        max_fee_per_gas: Params::default().base_fee.into(),
        authorization_list: vec![authorization.into_signed(signature)],
        ..TxEip7702::default()
    };
    seal(user, unsigned)
}

fn seal<T: SignableTransaction<Signature>>(user: u8, unsigned: T) -> Arc<Transaction>
where
    TxEnvelope: From<Signed<T>>,
{
    let signature = signature(user, unsigned.signature_hash());
    let envelope = TxEnvelope::from(unsigned.into_signed(signature));
    Transaction::recover(envelope.encoded_2718().into(), ChainIds::TEST).unwrap().into()
}

fn signature(user: u8, hash: B256) -> Signature {
    let key = SecretKey::from_secret_bytes([user + 1; 32]).unwrap();
    let (parity, signature) =
        RecoverableSignature::sign_ecdsa_recoverable(Message::from_digest(hash.0), &key).serialize_compact();
    Signature::from_bytes_and_parity(&signature, u8::from(parity) == 1)
}

pub fn pending(user: u8, nonce: u64, session: Session, now: Instant) -> Pending {
    Pending::new(sign(user, nonce, Address::ZERO, 0), session, now)
}

pub fn submission(it: &Arc<Transaction>) -> Submission {
    Submission {
        raw: it.raw.clone(),
        signer: it.signer,
        hash: it.hash,
        lane: Default::default(),
        waited_ms: 0,
        expires_at_ms: None,
    }
}

impl crate::effect::Packing {
    /// Of a frame that the sequencer executed itself.
    pub fn batch(&self) -> &flotilla_protocol::Batch {
        let Self::Due(draft) = self else { panic!("a worker has it") };
        &draft.batch
    }

    /// Any worker must have finished.
    pub fn body(self) -> crate::assembler::Body {
        match self {
            Self::Due(draft) => draft.encode(&Default::default(), None, |encoded| encoded.body),
            Self::Begun(mut encoded) => encoded.try_recv().unwrap().body,
        }
    }
}
