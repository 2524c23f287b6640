//! Who signed each transaction, for half the cost of recovering every signature.
//!
//! An entry names its signer. If that address's public key is known from an earlier recovery, the transaction is
//! replayed on the entry's word and leaves a [`Claim`]. Thousands of claims are then checked as one [`batch`].
//! An address is the hash of its key, so nothing that is remembered here can be stale or depend on a branch.

mod batch;
#[cfg(test)]
mod tests;

use crate::{Fault, Invalid};
use alloy_primitives::{Address, Bytes, TxHash};
use batch::Signed;
use flotilla_protocol::{Chain, PublicKey, Refusal, Transaction, recover_key};
use quick_cache::sync::Cache;
use rayon::prelude::*;

/// What remembering one key takes, with the cache's own records.
const KEY_BYTES: usize = 160;
/// A larger batch costs hardly less for each signature, and would keep other threads idle.
pub(crate) const MOST_IN_BATCH: usize = 8_192;
/// Fewer are quicker to recover.
const LEAST_IN_BATCH: usize = 128;

pub struct Signers {
    keys: Cache<Address, PublicKey>,
}

/// That a transaction's signature gives the key which it was taken to.
pub struct Claim {
    home: Chain,
    transaction: TxHash,
    signed: Signed,
}

impl Signers {
    pub fn new(budget_bytes: usize) -> Self {
        Self { keys: Cache::new(budget_bytes / KEY_BYTES) }
    }

    /// Gives what [`Transaction::recover`] would, provided that `claims` later passes [`check_claims`].
    pub fn decode(
        &self,
        raw: Bytes,
        named: Address,
        claims: &mut Vec<Claim>,
    ) -> Result<Transaction, Refusal> {
        let mut transaction = Transaction::with_signer(raw, named)?;
        let (signature, hash) = (*transaction.envelope.signature(), transaction.envelope.signature_hash());
        if let Some(key) = self.keys.get(&named) {
            let signed = Signed { signature, hash, key };
            claims.push(Claim { home: transaction.home, transaction: transaction.hash, signed });
        } else {
            let key = recover_key(&signature, hash).ok_or(Refusal::InvalidSender)?;
            transaction.signer = Address::from_raw_public_key(&key);
            self.keys.insert(transaction.signer, key);
        }
        Ok(transaction)
    }
}

/// Finds the first false claim. A batch can only accept: each signature of one that fails is recovered.
pub fn check_claims(claims: &[Claim]) -> Result<(), Invalid> {
    metrics::counter!("flotilla_verifier_batched_signatures_total").increment(claims.len() as u64);
    let even_size = claims.len().div_ceil(claims.len().div_ceil(MOST_IN_BATCH).max(1));
    let false_claim = claims.par_chunks(even_size.max(1)).find_map_first(|claims| {
        if claims.len() >= LEAST_IN_BATCH && batch::all_hold(claims.iter().map(|claim| &claim.signed)) {
            return None;
        }
        claims.iter().find(|claim| !claim.signed.holds())
    });
    false_claim
        .map_or(Ok(()), |claim| Err(Fault::Refused(claim.transaction, Refusal::InvalidSender).on(claim.home)))
}
