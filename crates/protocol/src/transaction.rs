//! Signed Ethereum transactions, and the reasons to refuse one.

use crate::{
    Chain, ChainIds, Key, MAX_TX_BYTES, NONCE_KEY_ADDRESS, Overload, SYSTEM_ADDRESS, Sender, TX_GAS_CAP,
    nonce_key,
};
use alloy_consensus::{Transaction as _, TxEnvelope, TxType};
use alloy_eips::{Decodable2718, eip2930::AccessListItem};
use alloy_primitives::{Address, B256, Bytes, Signature, TxHash, U256, address, keccak256};
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};
use serde::{Deserialize, Serialize};

/// In an access list, its storage keys are expiries: Unix times in milliseconds.
pub const EXPIRY_ADDRESS: Address = address!("0x000000000000000000000000000000000000f109");

/// A decoded transaction and its signer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    /// The signed EIP-2718 bytes.
    pub raw: Bytes,
    pub envelope: TxEnvelope,
    /// Of `raw`.
    pub hash: TxHash,
    pub signer: Address,
    /// The chain that it is signed for.
    pub home: Chain,
}

impl Transaction {
    /// Decodes signed bytes and recovers the signer.
    pub fn recover(raw: Bytes, ids: ChainIds) -> Result<Self, Refusal> {
        let mut transaction = Self::with_signer(raw, Address::ZERO, ids)?;
        let envelope = &transaction.envelope;
        transaction.signer =
            recover_signer(envelope.signature(), envelope.signature_hash()).ok_or(Refusal::InvalidSender)?;
        Ok(transaction)
    }

    /// Decodes signed bytes, trusting another node's word for the signer.
    pub fn with_signer(raw: Bytes, signer: Address, ids: ChainIds) -> Result<Self, Refusal> {
        let mut transaction = Self::with_signer_and_hash(raw, signer, TxHash::ZERO, ids)?;
        transaction.hash = keccak256(&transaction.raw);
        Ok(transaction)
    }

    /// The same, trusting it for the hash too, which is half the cost.
    pub fn with_signer_and_hash(
        raw: Bytes,
        signer: Address,
        hash: TxHash,
        ids: ChainIds,
    ) -> Result<Self, Refusal> {
        if raw.len() > MAX_TX_BYTES {
            return Err(Refusal::Oversized);
        }
        if raw.first() == Some(&(TxType::Eip4844 as u8)) {
            return Err(Refusal::UnsupportedType);
        }
        let envelope =
            TxEnvelope::decode_2718_exact(&raw).map_err(|error| Refusal::Malformed(error.to_string()))?;
        let chain_id = envelope.chain_id().ok_or(Refusal::Unprotected)?;
        let home = Chain::from_id(chain_id, ids).ok_or(Refusal::WrongChain(chain_id))?;
        if envelope.gas_limit() > TX_GAS_CAP {
            return Err(Refusal::GasCap);
        }
        Ok(Self { hash, raw, envelope, signer, home })
    }

    /// That of its home chain.
    pub fn chain_id(&self) -> u64 {
        self.envelope.chain_id().expect("a transaction with no chain id does not decode")
    }

    pub fn nonce(&self) -> u64 {
        self.envelope.nonce()
    }

    /// Its nonce key, or zero. Before [`Rules::V6`](crate::Rules::V6) no transaction had one, whatever this says.
    #[inline]
    pub fn nonce_key(&self) -> Result<B256, Refusal> {
        self.envelope.access_list().map_or(Ok(B256::ZERO), |list| nonce_key(list, self.envelope.is_create()))
    }

    /// Whose nonce it uses. With a bad key, which makes it invalid, that is the account's own.
    #[inline]
    pub fn sender(&self) -> Sender {
        Sender { home: self.home, signer: self.signer, key: self.nonce_key().unwrap_or_default() }
    }

    /// The expiry that it signs, which holds whoever sends it.
    pub fn expires_at_ms(&self) -> Option<u64> {
        signed_expiry(self.envelope.access_list()?)
    }
}

/// The earliest expiry in an access list.
pub fn signed_expiry(access_list: &[AccessListItem]) -> Option<u64> {
    let times =
        access_list.iter().filter(|item| item.address == EXPIRY_ADDRESS).flat_map(|item| &item.storage_keys);
    times.map(|time| U256::from_be_bytes(time.0).saturating_to()).min()
}

/// Whether a key in an access list is one of the state, and not a chain, an expiry or a nonce key.
pub fn is_state_key(key: &Key) -> bool {
    let (Key::Account(address) | Key::Storage(address, _)) = *key else { return true };
    !matches!(address, SYSTEM_ADDRESS | EXPIRY_ADDRESS | NONCE_KEY_ADDRESS)
}

/// A point's two coordinates, big-endian.
pub type PublicKey = [u8; 64];

/// The address that signed `hash`.
pub fn recover_signer(signature: &Signature, hash: B256) -> Option<Address> {
    recover_key(signature, hash).map(|key| Address::from_raw_public_key(&key))
}

/// The key that signed `hash`. Malleable (high `s`) signatures are rejected, as in EIP-2.
pub fn recover_key(signature: &Signature, hash: B256) -> Option<PublicKey> {
    if signature.normalize_s().is_some() {
        return None;
    }
    let parity = if signature.v() { RecoveryId::One } else { RecoveryId::Zero };
    let signature = RecoverableSignature::from_compact(&signature.as_bytes()[..64], parity).ok()?;
    let key = signature.recover_ecdsa(secp256k1::Message::from_digest(hash.0)).ok()?;
    let [_tag, coordinates @ ..] = key.serialize_uncompressed();
    Some(coordinates)
}

/// Why a transaction was not executed. Clients match on the messages, so they keep geth's wording.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("invalid transaction encoding: {0}")]
    Malformed(String),
    #[error("oversized data: a transaction has at most {MAX_TX_BYTES} bytes")]
    Oversized,
    #[error("transaction type not supported")]
    UnsupportedType,
    #[error("only replay-protected (EIP-155) transactions allowed over RPC")]
    Unprotected,
    #[error("invalid sender: invalid chain id for signer: have {0}")]
    WrongChain(u64),
    #[error("invalid sender")]
    InvalidSender,
    #[error("transaction gas limit too high (cap: {TX_GAS_CAP})")]
    GasCap,
    #[error("nonce too low: next nonce {expected}, tx nonce {got}")]
    NonceTooLow { expected: u64, got: u64 },
    #[error("nonce too high: next nonce {expected}, tx nonce {got}")]
    NonceTooHigh { expected: u64, got: u64 },
    #[error("replacement transaction underpriced: a waiting transaction cannot be replaced")]
    NonceTaken,
    #[error("insufficient funds for gas * price + value: balance {balance}, tx cost {cost}")]
    InsufficientFunds { balance: U256, cost: U256 },
    #[error("intrinsic gas too low: gas {have}, minimum needed {want}")]
    IntrinsicGas { have: u64, want: u64 },
    #[error("max fee per gas less than block base fee")]
    FeeCapTooLow,
    #[error("max priority fee per gas higher than max fee per gas")]
    TipAboveFeeCap,
    /// Any other rule of Ethereum that the transaction breaks.
    #[error("{0}")]
    Invalid(String),
    #[error("overloaded: retry in {retry_after_ms} ms")]
    Overloaded { retry_after_ms: u32, reason: Overload },
    #[error("transaction set aside: executing it stops the builder")]
    Poisonous,
    /// The builder has let go of this copy, but its redo may still execute the same transaction.
    #[error("a reorg revoked a receipt for its nonce, and the redo has not reached that yet")]
    AwaitsRedo,
    #[error("expired: its expiresAtMs passed before it could execute")]
    Expired,
    #[error("malformed nonce key: the access list must name 0x…f10a once, with exactly one storage key")]
    MalformedNonceKey,
    #[error("a transaction with a nonce key cannot create a contract: use the account's own nonce")]
    KeyedCreation,
}
