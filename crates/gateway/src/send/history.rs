//! What the send path needs to know of the past. A full gateway has it, and one that only sends asks a full one.

use super::{Search, Sender};
use crate::{block::Placed, error::RpcError};
use alloy_primitives::TxHash;
use flotilla_protocol::Chain;
use tokio::sync::{Semaphore, SemaphorePermit};

/// How many of the network's transactions a gateway that only sends remembers at least: 36 MiB.
pub(super) const PASSED_TRANSACTIONS: usize = 1_800_000;
const BRIEF_SEARCHES: usize = 1_024;
const RATIONED_SEARCHES: usize = 64;

/// Turns for the searches that a refusal can go without. More refusals than this at once are a flood.
pub(super) struct Searches {
    brief: Semaphore,
    rationed: Semaphore,
}

impl Default for Searches {
    fn default() -> Self {
        Self { brief: Semaphore::new(BRIEF_SEARCHES), rationed: Semaphore::new(RATIONED_SEARCHES) }
    }
}

impl Sender {
    /// `None` if the refusal needs no further search, or none can be made now.
    pub fn turn_to_search(&self, refusal: &RpcError) -> Option<SemaphorePermit<'_>> {
        let turns = match Search::before_error(refusal) {
            Search::Brief => &self.searches.brief,
            Search::Rationed => &self.searches.rationed,
            // A transaction stays pending until its thorough search has ended.
            Search::Thorough | Search::Needless | Search::Unaffordable => return None,
        };
        turns.try_acquire().ok().filter(|_| self.is_current())
    }

    /// Takes the start of each hash in a frame.
    pub fn note_passed(&self, executed: &[[u8; 8]]) {
        if let Some(mut passed) = self.passed.as_ref().map(|passed| passed.lock()) {
            executed.iter().for_each(|start| passed.insert(*start, ()));
        }
    }

    pub(super) fn has_passed(&self, hash: &TxHash) -> bool {
        self.passed
            .as_ref()
            .zip(hash.first_chunk())
            .is_some_and(|(passed, start)| passed.lock().get(start).is_some())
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

    /// Replaces an entry at home by the transaction's newest, if it has one.
    pub async fn bring_up_to_date(&self, entry: Placed) -> Result<Option<Placed>, RpcError> {
        let (home, hash) = (entry.block().chain, entry.hash());
        match self.mirror.standing_entry(entry).await? {
            None => self.find(home, hash).await,
            standing => Ok(standing),
        }
    }
}
