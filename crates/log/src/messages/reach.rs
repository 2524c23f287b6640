//! Comparing the log's history with what others have seen.

use super::{Cursor, NotLeader};
use crate::ledger::SlotInfo;
use flotilla_protocol::{LogIndex, Placement, RecordHash, Slot, cluster::Role, request};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
    time::Duration,
};

/// Linearizable, and answered by Raft's leader even while it refuses everything else.
#[derive(Default, Serialize, Deserialize)]
pub struct GetReach {
    /// Final slots whose hashes are wanted.
    pub slots: BTreeSet<Slot>,
    /// By name, how far followers have come.
    pub followers: BTreeMap<String, Cursor>,
}
request!(GetReach, "log.reach", Result<Reach, NotLeader>);

/// How far the log's history goes.
#[derive(Serialize, Deserialize)]
pub struct Reach {
    pub branch: flotilla_protocol::Branch,
    /// `None` in a restored log that has yet to serve, since the restore decided what becomes of sealed slots.
    pub sealed: Option<Slot>,
    /// The lowest on which the log's history seals, or 0 if that is not known.
    pub first_branch: flotilla_protocol::Branch,
    pub finalized: Slot,
    /// Of those asked for, the newest final slot and the oldest that is not archived, the ones that the leader has.
    pub records: BTreeMap<Slot, RecordHash>,
    /// Set if one of the followers was given something that the log lacks.
    pub loss: Option<String>,
    /// No builder has ever held an epoch.
    pub is_new: bool,
    pub archived: Slot,
    /// That of the oldest final slot that is not archived, if the voter has it, or else of the newest final one.
    pub anchor: Arc<flotilla_protocol::RecordHeader>,
    pub branches: crate::ledger::FinalBranches,
    /// The leader has found nobody ahead of the log, and serves.
    pub is_trusted: bool,
    pub retired: BTreeSet<String>,
    pub placement: Option<Arc<Placement>>,
    /// The one that holds an epoch now.
    pub builder: Option<String>,
    /// Whether a slot has been verified since genesis or the last restore, which takes every shard.
    pub has_verified: bool,
    /// The role of each node on the roster, once the log has recorded that.
    pub enrolled: Option<BTreeMap<String, Role>>,
    /// As in its [status](crate::Status::index).
    pub index: LogIndex,
    /// A release before 0.6.0 wrote it, so no disk can show that it is not a copy.
    #[serde(default)]
    pub awaits_cutover: bool,
}

/// How far a node's disk has come. Only a chain node has more than a bookmark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Its newest final record, whose slot is 0 if it is empty.
    pub newest_final: (Slot, RecordHash),
    /// The branch and slot of the last record that it saw sealed. Within one history, this pair only rises.
    pub sealed: (flotilla_protocol::Branch, Slot),
    /// Tells a store at genesis from an empty one.
    pub has_shards: bool,
    pub bookmark: Bookmark,
}

/// The branch and index of a [status](crate::Status), which counts the open slot's frames. This pair only rises.
pub type Bookmark = (flotilla_protocol::Branch, LogIndex);

/// Gives the log's bookmark. A leader whose log is short of the caller's stops serving instead.
#[derive(Serialize, Deserialize)]
pub struct SwapBookmarks(pub Bookmark);
request!(SwapBookmarks, "log.bookmark", Result<Bookmark, NotLeader>);

impl Progress {
    /// Such a node follows no records, so it cannot show that the log has them all.
    pub fn is_bare(&self) -> bool {
        !self.has_shards && self.newest_final.0 == 0
    }
}

/// A voter that is in doubt asks a chain node.
#[derive(Serialize, Deserialize)]
pub struct GetProgress;
request!(GetProgress, "chain.progress", Progress);

/// A reader asks a chain node for the newest final record on its disk, whose slot is 0 if that is empty.
#[derive(Serialize, Deserialize)]
pub struct GetFinalSlot;
request!(GetFinalSlot, "chain.final_slot", (Slot, RecordHash));

/// A voter asks a chain node for a final slot's header and roots, if it still has them.
#[derive(Serialize, Deserialize)]
pub struct GetFinalHeader(pub Slot);
request!(GetFinalHeader, "chain.final_header", Option<SlotInfo>);

/// The operator's word that these nodes need not be waited for. It takes the place of any earlier word, and counts for
/// [`VOUCH_TERM`] from when the voter gave the ticket. So one that is held up, or that nobody repeats, excuses nobody later.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Vouch {
    pub without: BTreeSet<String>,
    /// These answer the operator, so their silence as voters is not excused.
    pub running: BTreeSet<String>,
    pub ticket: Option<Ticket>,
}
request!(Vouch, "log.excuse", Waiting);

pub const VOUCH_TERM: Duration = Duration::from_secs(5);

/// A voter's process, and how long that had run.
pub type Ticket = (u64, Duration);

#[derive(Serialize, Deserialize)]
pub struct Waiting {
    pub awaited: Vec<Awaited>,
    pub ticket: Ticket,
}

/// Something that the log will not serve without.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Awaited {
    /// The name that excuses it.
    pub name: String,
    /// It follows "waits for".
    pub what: String,
    pub stake: Stake,
}

/// What excusing it may give up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stake {
    /// Whatever only this voter's disk has.
    Voter,
    /// The chance that this witness would show the voters' disks to be old.
    Witness,
    /// What it has seen and the voters lack.
    Seen,
}

impl Awaited {
    pub fn silent(name: &str, stake: Stake) -> Self {
        Self { name: name.into(), what: name.into(), stake }
    }

    pub fn voter(name: &str) -> Self {
        Self::silent(name, Stake::Voter)
    }

    /// The disks that have what this node saw.
    pub fn seen_by(name: &str, what: fmt::Arguments) -> Self {
        Self { name: name.into(), what: format!("the voters' disks that have {what}"), stake: Stake::Seen }
    }

    /// A voter's reason for not being ready.
    pub fn reason(all: &[Self]) -> String {
        format!(
            "it cannot know whether the log is behind, and waits for {}. If that is gone for good, run `flotilla vouch`",
            Vec::from_iter(all.iter().map(|it| &*it.what)).join(", ")
        )
    }
}

/// The operator answers [`GetProgress`] from the disk of a chain node that cannot run. It counts for one start.
/// Any node answers for itself unasked, since voters with old disks may not know of it.
#[derive(Serialize, Deserialize)]
pub struct AnswerFor(pub String, pub Progress);
request!(AnswerFor, "log.answer_for", ());
