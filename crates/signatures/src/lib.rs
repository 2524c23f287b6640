//! Recovery of many secp256k1 signatures at once.
//!
//! With AVX-512 IFMA eight signatures share the lanes of each instruction, and with AVX2 four. The lanes can only propose a
//! key. libsecp256k1 takes every signature that they give none for, and all of them on other processors, so the result is
//! always that of [`recover_key`].
//!
//! Each process blinds its lanes with its own random numbers, and arkworks checks every step that is not blinded. So a
//! mistake of the lanes in one process would not repeat in another, and a verifier can check a gateway with this same code.
//!
//! Signatures are public data, and nothing here runs in constant time. It must never sign.

#[cfg(target_arch = "x86_64")]
mod lanes;
pub mod scalar;

use alloy_consensus::{SignableTransaction, TxEnvelope};
use alloy_primitives::{Address, B256, Signature};
use ark_secp256k1::Affine;
use flotilla_protocol::{KeccakBatch, PublicKey, Transaction, recover_key};

/// A signature, and the hash that it signs.
pub type Signed = (Signature, B256);

/// Who signed each transaction, whatever its `signer` says.
pub fn recover_signers<'a>(transactions: impl IntoIterator<Item = &'a Transaction>) -> Vec<Option<Address>> {
    addresses(&recover_keys(&signatures(transactions)))
}

/// What [`recover_key`] gives for each. Batches of 32 are near the best speed.
pub fn recover_keys(batch: &[Signed]) -> Vec<Option<PublicKey>> {
    let settle = |(key, (signature, hash)): (Option<Affine>, &Signed)| {
        key.map(scalar::to_bytes).or_else(|| recover_key(signature, *hash))
    };
    propose_keys(batch).into_iter().zip(batch).map(settle).collect()
}

/// Each transaction's signature, with its signing hash.
pub fn signatures<'a>(transactions: impl IntoIterator<Item = &'a Transaction>) -> Vec<Signed> {
    let (mut signatures, mut payloads) = (Vec::new(), KeccakBatch::default());
    for Transaction { envelope, .. } in transactions {
        signatures.push(*envelope.signature());
        payloads.push_with(|out| match envelope {
            TxEnvelope::Legacy(signed) => signed.tx().encode_for_signing(out),
            TxEnvelope::Eip2930(signed) => signed.tx().encode_for_signing(out),
            TxEnvelope::Eip1559(signed) => signed.tx().encode_for_signing(out),
            TxEnvelope::Eip4844(signed) => signed.tx().encode_for_signing(out),
            TxEnvelope::Eip7702(signed) => signed.tx().encode_for_signing(out),
        });
    }
    signatures.into_iter().zip(payloads.finish()).collect()
}

/// The address of each key.
pub fn addresses(keys: &[Option<PublicKey>]) -> Vec<Option<Address>> {
    let mut batch = KeccakBatch::default();
    keys.iter().flatten().for_each(|key| batch.push(key));
    let mut hashes = batch.finish().into_iter();
    keys.iter().map(|key| key.and_then(|_| hashes.next()).map(Address::from_word)).collect()
}

/// The keys that the lanes find. Each is on the curve, by arkworks' arithmetic. `None` says nothing of a signature.
pub fn propose_keys(batch: &[Signed]) -> Vec<Option<Affine>> {
    #[cfg(target_arch = "x86_64")]
    if batch.len() > 1
        && let Some(keys) = lanes::keys(batch)
    {
        return keys;
    }
    vec![None; batch.len()]
}
