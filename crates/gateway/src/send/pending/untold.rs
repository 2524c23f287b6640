//! Sends that have ended without running, or that a reorg has dropped, while their senders have only a hash or code 4.
//!
//! Such a sender still waits for a receipt. If it signs its next transaction with the same nonce, stock clients take
//! that one's receipt for both. A drop shows in that the nonce is the next one again, even if its frame was skipped.
//!
//! No answer frees the nonce: anyone may ask for the status or resend the bytes, so none shows that the sender knows.

use super::{KEPT_REFUSALS, Nonce, Recent, ending::prefix};
use crate::limits::UNTOLD_LIFETIME;
use alloy_primitives::{B64, TxHash, map::B256Map};
use std::{collections::BTreeSet, time::Instant};

/// How many executed sends are remembered at least, in case a reorg drops them: 19 MiB.
const KEPT_EXECUTED: usize = 100_000;

pub struct Untold {
    /// Each send that executed and was not answered with its receipt.
    executed: Recent<Nonce, TxHash>,
    /// The starts of their hashes, until they are found dropped.
    watched: Recent<B64, ()>,
    by_hash: B256Map<(Nonce, Instant)>,
    by_nonce: BTreeSet<(Nonce, TxHash)>,
    by_age: BTreeSet<(Instant, TxHash)>,
}

impl Default for Untold {
    fn default() -> Self {
        let (executed, watched) = (Recent::new(KEPT_EXECUTED), Recent::new(KEPT_EXECUTED));
        Self {
            executed,
            watched,
            by_hash: B256Map::default(),
            by_nonce: BTreeSet::new(),
            by_age: BTreeSet::new(),
        }
    }
}

impl Untold {
    pub fn executed(&mut self, hash: &TxHash, nonce: Nonce) {
        self.executed.insert(nonce, *hash);
        self.watched.insert(prefix(hash), ());
    }

    /// The send that used this nonce, unless its drop is known.
    pub fn executed_with(&self, nonce: Nonce) -> Option<TxHash> {
        self.executed.get(&nonce).copied().filter(|hash| self.watched.get(&prefix(hash)).is_some())
    }

    /// The nonce was found free after [`Self::executed_with`] gave this hash.
    pub fn dropped(&mut self, hash: TxHash, nonce: Nonce, now: Instant) {
        if self.executed_with(nonce) == Some(hash) {
            self.watched.remove(&prefix(&hash));
            self.insert(hash, nonce, now);
        }
    }

    pub fn insert(&mut self, hash: TxHash, nonce: Nonce, now: Instant) {
        self.remove(&hash);
        self.by_hash.insert(hash, (nonce, now));
        self.by_nonce.insert((nonce, hash));
        self.by_age.insert((now, hash));
        self.expire(now);
    }

    fn remove(&mut self, hash: &TxHash) {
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

    pub fn has(&self, hash: &TxHash) -> bool {
        self.by_hash.contains_key(hash)
    }

    pub fn with_nonce(&self, nonce: Nonce) -> Option<TxHash> {
        let (first, hash) = self.by_nonce.range((nonce, TxHash::ZERO)..).next()?;
        (*first == nonce).then_some(*hash)
    }
}
