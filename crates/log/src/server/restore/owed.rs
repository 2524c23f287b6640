//! The transactions that had receipts, or were being redone, and are in no slot that a restore brings back.
//!
//! They are redone, as after a reorg. Sealing what is left of their slot would give it the hashes of a lost block,
//! which may have had more in it.

use super::{Remains, remains::holders};
use crate::{
    body::Body,
    ledger::{FrameRef, Ledger, RESTORE_STRIDE},
};
use flotilla_protocol::{FrameHash, RecordHeader, RedoSource, Reorg, Slot, cluster::Cluster};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A voter's ledger as it stopped.
#[derive(Serialize, Deserialize)]
pub struct LastLedger {
    pub(super) ledger: Ledger,
    /// The Raft term and index of its last entry.
    pub(super) last: (u64, u64),
}

impl LastLedger {
    /// Those whose frames a redo may need, though their records are whole.
    pub fn redone_slots(&self) -> impl Iterator<Item = Slot> {
        self.ledger.redone_slots()
    }

    /// What follows `newest` in the latest of these logs that has it. Within a log, Raft's order says which voter
    /// has all that was committed.
    pub fn owed_after(all: &[Self], newest: &RecordHeader) -> Option<Owed> {
        let owed =
            |it: &Self| it.ledger.owed_after(newest).map(|(reorg, frames)| (it.last, Owed { reorg, frames }));
        let owing = Vec::from_iter(all.iter().filter_map(owed));
        let ((term, _), _) = *owing.iter().max_by_key(|(last, owed)| (owed.reorg.open.branch, *last))?;
        let of_log = owing.into_iter().filter(|(last, _)| last.0 / RESTORE_STRIDE == term / RESTORE_STRIDE);
        of_log.max_by_key(|(last, _)| *last).map(|(_, owed)| owed)
    }
}

/// The redo that a restored log begins with, and the frames that it needs.
pub struct Owed {
    pub(super) reorg: Reorg,
    pub(super) frames: Vec<FrameRef>,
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
}

/// A redo as a restored log keeps it.
pub struct Redone {
    pub(super) owed: Owed,
    pub(super) bodies: Vec<Body>,
}

impl Redone {
    /// As much as `remains` has frames for. `None` if that is nothing.
    pub fn new(cluster: &Cluster, mut owed: Owed, remains: &Remains) -> Option<Self> {
        owed.retain(|hash| remains.frames.contains_key(hash));
        for (index, FrameRef { holders: ids, .. }) in owed.frames.iter_mut().enumerate() {
            *ids = holders(cluster, index);
        }
        let bodies = owed.frames.iter().map(|frame| Body::pack(&remains.frames[&frame.hash])).collect();
        Some(Self { owed, bodies }).filter(|redone| redone.transactions() > 0)
    }

    pub fn transactions(&self) -> u64 {
        self.owed.reorg.redo.transactions()
    }
}
