//! The transactions that had receipts, or were being redone, and are in no slot that a restore brings back.
//!
//! They are redone, as after a reorg. Sealing what is left of their slot would give it the hashes of a lost block,
//! which may have had more in it.

use crate::remains::Remains;
use flotilla_log::{
    ledger::{FrameRef, Ledger},
    server::offline::holders,
};
use flotilla_protocol::{Branch, FrameHash, RecordHeader, RedoSource, Reorg, Slot, cluster::Cluster};
use std::sync::Arc;

/// A voter's ledger as it stopped.
pub struct LastLedger {
    pub ledger: Ledger,
    /// The id of its log.
    pub log: u64,
    /// The Raft term and index of its last entry.
    pub last: (u64, u64),
}

impl LastLedger {
    /// The one that it is on, or the least that it will take when it starts.
    pub fn branch(&self) -> Branch {
        self.ledger.branch().max(self.ledger.history().branch)
    }

    /// What follows `newest` in the latest of these logs that has it. Within a log, Raft's order says which voter
    /// has all that was committed.
    pub fn owed_after(all: &[Self], newest: &RecordHeader) -> Option<Owed> {
        let owing = Vec::from_iter(all.iter().filter_map(|it| Some((it, it.ledger.owed_after(newest)?))));
        let log = owing.iter().max_by_key(|(it, _)| (it.branch(), it.last))?.0.log;
        let (_, (reorg, frames)) =
            owing.into_iter().filter(|(it, _)| it.log == log).max_by_key(|(it, _)| it.last)?;
        Some(Owed { reorg, frames })
    }
}

/// The redo that a restored log begins with, and the frames that it needs.
pub struct Owed {
    pub reorg: Reorg,
    pub frames: Vec<FrameRef>,
}

impl Owed {
    /// Those that its frames are in.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.frames.iter().map(|frame| frame.slot)
    }

    /// Whether its log has given up `next`, in a history that ends with `last`. A log on that branch or an earlier
    /// one may only be behind.
    pub fn gives_up(&self, next: &RecordHeader, last: &RecordHeader) -> bool {
        // The redo would open the branch after the log's own.
        self.reorg.open.branch > last.env.branch + 1 && self.reorg.dropped.first() != Some(&next.hash())
    }

    fn retain(&mut self, is_kept: impl Fn(&FrameHash) -> bool) {
        self.frames.retain(|frame| is_kept(&frame.hash));
        let is_lost =
            |source: &RedoSource| matches!(source, RedoSource::Abandoned { frame, .. } if !is_kept(frame));
        Arc::make_mut(&mut self.reorg.redo).sources.retain(|source| !is_lost(source));
    }

    /// Drops what `remains` has no frame for, and gives the frames of the rest.
    pub fn limit_to(&mut self, cluster: &Cluster, mut remains: Remains) -> Remains {
        self.retain(|hash| remains.frames.contains_key(hash));
        for (index, FrameRef { holders: ids, .. }) in self.frames.iter_mut().enumerate() {
            *ids = holders(cluster, index);
        }
        let frames =
            self.frames.iter().filter_map(|frame| remains.frames.remove_entry(&frame.hash)).collect();
        Remains { frames, ..Remains::default() }
    }
}
