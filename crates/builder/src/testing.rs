//! Signed transactions for this crate's tests.

use crate::pending::{Pending, Session};
use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, Signature, U256};
use flotilla_protocol::{Chain, Params, Transaction};
use secp256k1::{Message, SecretKey, ecdsa::RecoverableSignature};
use std::{sync::Arc, time::Instant};

pub fn home(user: u8) -> Chain {
    Chain::new(1 + user % 2).unwrap()
}

pub fn address(user: u8) -> Address {
    sign(user, 0, Address::ZERO, 0).signer
}

pub fn sign(user: u8, nonce: u64, to: Address, value: u64) -> Arc<Transaction> {
    let unsigned = TxEip1559 {
        chain_id: home(user).id(),
        nonce,
        gas_limit: 100_000,
        max_fee_per_gas: Params::default().base_fee.into(),
        to: to.into(),
        value: U256::from(value),
        ..TxEip1559::default()
    };
    let key = SecretKey::from_secret_bytes([user + 1; 32]).unwrap();
    let digest = Message::from_digest(unsigned.signature_hash().0);
    let (parity, signature) = RecoverableSignature::sign_ecdsa_recoverable(digest, &key).serialize_compact();
    let signature = Signature::from_bytes_and_parity(&signature, u8::from(parity) == 1);
    let envelope = TxEnvelope::from(unsigned.into_signed(signature));
    Transaction::recover(envelope.encoded_2718().into()).unwrap().into()
}

pub fn pending(user: u8, nonce: u64, session: Session, now: Instant) -> Pending {
    Pending::new(sign(user, nonce, Address::ZERO, 0), session, now)
}
