//! Recovery of many secp256k1 signatures at once.
//!
//! On a processor with AVX-512 IFMA, eight signatures share the lanes of each instruction, and one costs about an
//! eighth of what it does in libsecp256k1. The lanes can only propose a key. libsecp256k1 takes every signature
//! that they give none for, and all of them on other processors, so the result is always that of [`recover_key`].
//!
//! Whoever must catch a mistake of the lanes has their keys checked as a [`batch`], in which arkworks decides.
//!
//! Everything here is public data, and nothing runs in constant time. It must never sign.

pub mod batch;
#[cfg(target_arch = "x86_64")]
mod ifma;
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

/// The same, without taking the lanes' word for any key. A large batch costs half as much again.
pub fn recover_signers_checked<'a>(
    transactions: impl IntoIterator<Item = &'a Transaction>,
) -> Vec<Option<Address>> {
    let signed = signatures(transactions);
    let mut keys = Vec::from_iter(propose_keys(&signed).into_iter().map(|key| key.map(scalar::to_bytes)));
    let claim = |(&signed, key): (_, &Option<_>)| Some(batch::Claim { signed, key: (*key)? });
    let proposals_hold = batch::all_hold(Vec::from_iter(signed.iter().zip(&keys).filter_map(claim)).iter());
    for (key, (signature, hash)) in keys.iter_mut().zip(&signed) {
        *key = key.filter(|_| proposals_hold).or_else(|| recover_key(signature, *hash));
    }
    addresses(&keys)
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
    if let Some(lanes) = ifma::Lanes::detect().filter(|_| batch.len() > 1) {
        return lanes.keys(batch);
    }
    vec![None; batch.len()]
}

/// The points `R` that signatures name: x is `r`, and y has the parity `v`. The lanes only find y, and scalar code
/// checks it, so each point is right whatever they do. `None` says nothing of a signature.
pub fn propose_nonce_points(batch: &[Signed]) -> Vec<Option<Affine>> {
    #[cfg(target_arch = "x86_64")]
    if let Some(lanes) = ifma::Lanes::detect() {
        return lanes.nonce_points(batch);
    }
    vec![None; batch.len()]
}
