//! Sends that have ended without running, while their senders have only a hash or code 4.
//!
//! Such a sender still waits for a receipt. If it signs its next transaction with the same nonce, stock clients take
//! that one's receipt for both.

use super::{KEPT_REFUSALS, Nonce};
use crate::limits::UNTOLD_LIFETIME;
use alloy_primitives::{TxHash, map::B256Map};
use std::{collections::BTreeSet, time::Instant};

#[derive(Default)]
pub struct Untold {
    by_hash: B256Map<(Nonce, Instant)>,
    by_nonce: BTreeSet<(Nonce, TxHash)>,
    by_age: BTreeSet<(Instant, TxHash)>,
}

impl Untold {
    pub fn insert(&mut self, hash: TxHash, nonce: Nonce, now: Instant) {
        self.remove(&hash);
        self.by_hash.insert(hash, (nonce, now));
        self.by_nonce.insert((nonce, hash));
        self.by_age.insert((now, hash));
        self.expire(now);
    }

    pub fn remove(&mut self, hash: &TxHash) {
        if let Some((nonce, since)) = self.by_hash.remove(hash) {
            self.by_nonce.remove(&(nonce, *hash));
            self.by_age.remove(&(since, *hash));
        }
    }

    pub fn expire(&mut self, now: Instant) {
        while let Some(&(since, hash)) = self.by_age.first()
            && (since + UNTOLD_LIFETIME < now || self.by_age.len() > KEPT_REFUSALS)
        {
            self.remove(&hash);
        }
    }

    pub fn with_nonce(&self, nonce: Nonce) -> Option<TxHash> {
        let (first, hash) = self.by_nonce.range((nonce, TxHash::ZERO)..).next()?;
        (*first == nonce).then_some(*hash)
    }
}
