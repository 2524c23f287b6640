//! Sends that have ended without running, or that a reorg has dropped, while their senders have only a hash or code 4.
//!
//! Such a sender still waits for a receipt. If it signs its next transaction with the same nonce, stock clients take
//! that one's receipt for both.

use super::{KEPT_REFUSALS, Nonce, Recent, ending::prefix};
use crate::limits::UNTOLD_LIFETIME;
use alloy_primitives::{B64, TxHash, map::B256Map};
use std::{collections::BTreeSet, time::Instant};

/// How many executed sends are remembered at least, in case a reorg drops them: 10 MiB.
const KEPT_EXECUTED: usize = 100_000;

pub struct Untold {
    /// By the start of its hash, each send that executed and was not answered with its receipt.
    executed: Recent<B64, Nonce>,
    by_hash: B256Map<(Nonce, Instant)>,
    by_nonce: BTreeSet<(Nonce, TxHash)>,
    by_age: BTreeSet<(Instant, TxHash)>,
}

impl Default for Untold {
    fn default() -> Self {
        let executed = Recent::new(KEPT_EXECUTED);
        Self { executed, by_hash: B256Map::default(), by_nonce: BTreeSet::new(), by_age: BTreeSet::new() }
    }
}

impl Untold {
    pub fn executed(&mut self, hash: &TxHash, nonce: Nonce) {
        self.executed.insert(prefix(hash), nonce);
    }

    /// A frame lists it as dropped. If a copy of it has executed, its nonce is used, and so is never asked about.
    pub fn dropped(&mut self, hash: TxHash, now: Instant) {
        if let Some(&nonce) = self.executed.get(&prefix(&hash)) {
            self.insert(hash, nonce, now);
        }
    }

    /// A client may be told of a drop before [`Self::dropped`] is.
    pub fn told(&mut self, hash: &TxHash) {
        self.executed.remove(&prefix(hash));
        self.remove(hash);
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

    pub fn with_nonce(&self, nonce: Nonce) -> Option<TxHash> {
        let (first, hash) = self.by_nonce.range((nonce, TxHash::ZERO)..).next()?;
        (*first == nonce).then_some(*hash)
    }
}
