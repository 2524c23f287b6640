//! What the send path needs to know of the past. A full gateway has it, and one that only sends asks a full one.

use super::Sender;
use crate::{block::Placed, error::RpcError};
use alloy_primitives::TxHash;
use flotilla_protocol::Chain;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// How many of the network's transactions a gateway remembers at least: 40 MiB.
pub(super) const PASSED_TRANSACTIONS: usize = 1_800_000;
const SEARCHES: usize = 1_024;
const SEARCHES_OVER_QUOTA: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Passed {
    Ran,
    Competes,
}

fn start_of(hash: &TxHash) -> [u8; 8] {
    *hash.first_chunk().expect("a hash is longer")
}

/// Turns for the searches that refusals wait for. Clients that are over their quota delay only each other.
pub(super) struct Searches {
    usual: Semaphore,
    over_quota: Semaphore,
}

impl Default for Searches {
    fn default() -> Self {
        Self { usual: Semaphore::new(SEARCHES), over_quota: Semaphore::new(SEARCHES_OVER_QUOTA) }
    }
}

impl Sender {
    /// Takes the starts of the hashes of transactions that a frame ran, once their requests have their [origin](super::copies).
    pub fn note_passed(&self, starts: impl IntoIterator<Item = [u8; 8]>) {
        let mut passed = self.passed.lock();
        starts.into_iter().for_each(|start| passed.insert(start, Passed::Ran));
    }

    /// For a transaction that a redo may run.
    pub fn note_competing(&self, hash: &TxHash) {
        let mut passed = self.passed.lock();
        let kind = passed.get(&start_of(hash)).copied().unwrap_or(Passed::Competes);
        passed.insert(start_of(hash), kind);
    }

    pub(super) fn has_passed(&self, hash: &TxHash) -> bool {
        self.passed()(hash)
    }

    /// The same for many. It holds a lock.
    pub(super) fn passed(&self) -> impl Fn(&TxHash) -> bool {
        let passed = self.passed.lock();
        move |hash| passed.get(&start_of(hash)).is_some()
    }

    pub(super) fn saw_run(&self, hashes: impl Iterator<Item = TxHash>) -> Vec<bool> {
        let passed = self.passed.lock();
        hashes.map(|hash| passed.get(&start_of(&hash)) == Some(&Passed::Ran)).collect()
    }

    /// Whether a send is worth looking up first. It is cheap enough to ask of every one.
    pub fn has_likely_executed(&self, hash: &TxHash) -> bool {
        self.mirror.is_known_executed(hash) || (self.upstream.is_some() && self.may_have_executed(hash))
    }

    /// A transaction's entry at home, as far as this gateway has followed the log at least.
    pub(super) async fn find(&self, home: Chain, hash: TxHash) -> Result<Option<Placed>, RpcError> {
        match &self.upstream {
            Some(upstream) => upstream.find(home, hash).await,
            None => self.mirror.transaction(home, hash).await,
        }
    }

    /// The same, as of the log's committed position. What is found is remembered, since a client is told of it.
    pub async fn find_current(&self, home: Chain, hash: TxHash) -> Result<Option<Placed>, RpcError> {
        if self.upstream.is_none() {
            self.mirror.catch_up().await?;
        }
        Ok(self.find(home, hash).await?.inspect(|_| self.note_shown(&hash)))
    }

    /// The same, after a short wait for its redo.
    pub async fn find_redone(&self, home: Chain, hash: TxHash) -> Result<Option<Placed>, RpcError> {
        match &self.upstream {
            Some(upstream) => upstream.find(home, hash).await,
            None => self.mirror.settled_entry(home, hash).await,
        }
    }

    /// [`Self::find_current`], in its turn among refusals.
    pub async fn find_refused(
        self: Arc<Self>,
        home: Chain,
        hash: TxHash,
        is_over_quota: bool,
    ) -> Result<Option<Placed>, RpcError> {
        let turns = if is_over_quota { &self.searches.over_quota } else { &self.searches.usual };
        let _turn = turns.acquire().await;
        self.find_current(home, hash).await
    }

    /// The same, without fetching a large entry.
    pub async fn has_executed(&self, home: Chain, hash: TxHash) -> Result<bool, RpcError> {
        match &self.upstream {
            Some(upstream) => Ok(upstream.has(home, hash).await?.then(|| self.note_shown(&hash)).is_some()),
            None => Ok(self.find_current(home, hash).await?.is_some()),
        }
    }

    /// Whether the gateway is known to be at most a moment behind the log.
    pub fn is_current(&self) -> bool {
        self.lag.is_short()
    }

    /// Whether all that a search needs has just answered.
    pub fn reaches_history(&self) -> bool {
        match &self.upstream {
            Some(upstream) => self.is_current() && upstream.is_well(),
            None => {
                self.is_current()
                    && self.mirror.ledger().is_ok()
                    && self.mirror.shards().is_ok_and(|shards| shards.were_all_reached())
            }
        }
    }

    /// Replaces an entry at home by the transaction's newest, if it has one.
    pub async fn bring_up_to_date(&self, entry: Placed) -> Result<Option<Placed>, RpcError> {
        let (home, hash) = (entry.block().chain, entry.hash());
        match self.mirror.standing_entry(entry).await? {
            None => self.find(home, hash).await,
            standing => Ok(standing),
        }
    }
}
