//! What a disk shows of the history, apart from its records.

use crate::tree::{Path, Point};
use flotilla_log::ledger::History;
use flotilla_protocol::{Branch, FrameHash, Shard, Slot};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Holdings {
    /// `None` if it has nothing after genesis.
    pub newest_final: Option<Point>,
    /// Those whose state it has at that record.
    pub shards: Vec<Shard>,
    /// The branch and slot of the last record that a chain node saw sealed.
    pub sealed: (Branch, Slot),
    pub marks: Vec<Mark>,
    pub log: Option<VoterLog>,
    pub frames: BTreeSet<FrameHash>,
    /// Whether it names this network. One that names another is never read.
    pub is_labelled: bool,
    /// Whether a node cannot start from it.
    pub is_damaged: bool,
    /// Whether that damage hides which slots it has as final.
    pub hides_finals: bool,
}

impl Holdings {
    /// Whether it shows no history at all.
    pub fn is_blank(&self) -> bool {
        self.newest_final.is_none() && self.marks.is_empty() && !self.hides_finals
    }

    /// The highest on which it shows that a log has served.
    pub fn served_branch(&self) -> Branch {
        self.log.as_ref().filter(|log| log.has_served).map_or(self.sealed, |log| log.sealed).0
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct VoterLog {
    /// Only voters whose logs have the same can join each other. It is 0 until the first restore.
    pub id: u64,
    /// The Raft term and index of its last entry.
    pub last: (u64, u64),
    /// As that entry has them.
    pub voters: Vec<String>,
    /// Since genesis or the last restore.
    pub has_served: bool,
    /// Its branch and its newest sealed slot.
    pub sealed: (Branch, Slot),
    /// The frames that it cannot go on without.
    pub needs: BTreeSet<FrameHash>,
}

/// The trace of a history that may have no final record of its own: it has `base` as final, and from slot `from` on it
/// is on `branch` or a later one. Branches only rise within a history, so a path that does not fit is another.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub base: Option<Point>,
    pub from: Slot,
    pub branch: Branch,
    /// `None` for the trace that a sealed record leaves.
    pub history: Option<History>,
}

impl Mark {
    pub fn of(history: History, base: Option<Point>) -> Self {
        Self { base, from: history.fork.0 + 1, branch: history.branch, history: Some(history) }
    }

    pub fn allows(&self, slot: Slot, branch: Branch) -> bool {
        slot < self.from || branch >= self.branch
    }

    pub fn fits(&self, path: &Path) -> bool {
        self.base.is_none_or(|base| path.contains(base))
            && path
                .spans()
                .all(|span| span.header.as_ref().is_none_or(|it| self.allows(span.last.slot, it.branch)))
    }
}
