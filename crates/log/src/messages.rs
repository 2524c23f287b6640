//! What clients and other log nodes ask of a log node.

use crate::{
    COPIES,
    ledger::{
        Command, FrameRef, Listing, Mark, Notice, Outcome, SlotInfo, Status, StoreAddress, StoreId,
        Unverified,
    },
};
use bytes::Bytes;
use flotilla_net::Revocations;
use flotilla_protocol::{
    ChainSet, EncodedPart, Epoch, FrameHash, LogIndex, Placement, RecordHash, Rules, Slot, request,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

/// The longest that the leader holds a [`Poll`] for frames, and so how stale its report of silence can be.
const FRAMES_POLL: Duration = Duration::from_millis(50);
/// The same for records, which hundreds of nodes may be waiting for.
const RECORDS_POLL: Duration = Duration::from_secs(1);
/// The longest that the leader holds a [`GetPlacement`].
pub const PLACEMENT_POLL: Duration = Duration::from_secs(2);
/// The longest that the leader holds an [`Attend`].
pub const ATTEND_POLL: Duration = Duration::from_secs(2);
/// The longest that a log node holds an [`AwaitBodies`].
pub const BODIES_POLL: Duration = Duration::from_millis(500);
/// The longest that a log node holds a [`GetPiece`].
pub const PIECE_WAIT: Duration = Duration::from_millis(250);
/// The longest that the leader holds any other request while waiting for news.
pub const IDLE_POLL: Duration = Duration::from_millis(250);
/// The most that one [`ReadArchive`] gives.
pub const ARCHIVE_PAGE_BYTES: u64 = 16 << 20;
/// The most frames that one request may name.
pub const MAX_FRAMES_ASKED: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotLeader;

// Requests for the leader.

/// Answered as soon as the voter leads, or after [`IDLE_POLL`]. It says how far the caller has followed the log.
#[derive(Serialize, Deserialize)]
pub struct AwaitLead(pub Option<Cursor>);
request!(AwaitLead, "log.await_lead", Result<(), NotLeader>);

#[derive(Serialize, Deserialize)]
pub struct Propose(pub Command);
request!(Propose, "log.propose", Result<Outcome, NotLeader>);

/// Linearizable.
#[derive(Serialize, Deserialize)]
pub struct GetStatus;
request!(GetStatus, "log.status", Result<Status, NotLeader>);

/// Linearizable. Gives the ledger's replay, and where that leads.
#[derive(Serialize, Deserialize)]
pub struct Subscribe {
    pub with_frames: bool,
}
request!(Subscribe, "log.subscribe", Result<(Vec<Notice>, Cursor), NotLeader>);

/// How far a follower has come, and on which history.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Cursor {
    pub index: LogIndex,
    pub mark: Mark,
}

#[derive(Serialize, Deserialize)]
pub struct Poll {
    pub with_frames: bool,
    pub after: Cursor,
}
request!(Poll, "log.poll", Result<Polled, NotLeader>);

impl Poll {
    pub fn hold(&self) -> Duration {
        if self.with_frames { FRAMES_POLL } else { RECORDS_POLL }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Polled {
    /// All wanted notices up to `through`, and how long the holder of an epoch has been silent.
    News { notices: Vec<(LogIndex, Notice)>, through: Cursor, silence: (Epoch, Duration) },
    /// The follower must start again.
    TooFarBehind,
    /// The log has lost something that the follower was given.
    OtherHistory,
}

#[derive(Serialize, Deserialize)]
pub struct GetWork {
    pub seen_version: Option<u64>,
    pub cores: u16,
}
request!(GetWork, "log.work", Result<Work, NotLeader>);

/// What there is for verifiers to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// The oldest few records that are not verified, oldest first.
    pub records: Vec<Unverified>,
    /// The verifiers that asked for work in the last second or so, sorted, each with its cores.
    pub verifiers: Vec<(String, u16)>,
    /// The version of the placement, which says what witnesses these records have.
    pub placement: u64,
    pub(crate) version: u64,
}

/// Gives the log's placement, if it has one. With no `after` it is linearizable, and otherwise waits for a later version.
#[derive(Serialize, Deserialize)]
pub struct GetPlacement {
    pub after: Option<u64>,
}
request!(GetPlacement, "log.placement", Result<Option<Arc<Placement>>, NotLeader>);

/// Every node's regular sign of life. Gives the open slot's rules, and the revocations unless the caller has them.
#[derive(Serialize, Deserialize)]
pub struct Attend {
    pub release: Release,
    /// The version that the caller last got. The answer waits for another.
    pub revocations: Option<u64>,
}
request!(Attend, "log.attend", Result<(Rules, Option<Revocations>), NotLeader>);

/// What a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub version: String,
    /// The newest that it follows.
    pub rules: Rules,
}

impl Release {
    pub fn this() -> Self {
        Self { version: env!("CARGO_PKG_VERSION").into(), rules: Rules::NEWEST }
    }
}

#[derive(Serialize, Deserialize)]
pub struct GetReleases;
request!(GetReleases, "log.releases", Result<Releases, NotLeader>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Releases {
    /// The open slot's.
    pub rules: Rules,
    /// The newest that every node follows, unless some are absent or the leader is new.
    pub agreed: Option<Rules>,
    /// Those that the leader has heard lately, by name.
    pub nodes: BTreeMap<String, Release>,
    /// The others that a change of rules waits for.
    pub absent: Vec<String>,
}

/// Linearizable.
#[derive(Serialize, Deserialize)]
pub struct GetRevocations;
request!(GetRevocations, "log.revocations", Result<Revocations, NotLeader>);

/// Lists the frames that are not final, or only the one with this hash.
#[derive(Serialize, Deserialize)]
pub struct ListUnfinal(pub Option<FrameHash>);
request!(ListUnfinal, "log.unfinal", Result<Vec<FrameRef>, NotLeader>);

/// Asks any voter for the frames of a slot after the first `from`. There are none unless that voter has it open.
#[derive(Serialize, Deserialize)]
pub struct ListOpen {
    pub slot: Slot,
    pub from: usize,
}
request!(ListOpen, "log.open", Vec<FrameRef>);

#[derive(Serialize, Deserialize)]
pub struct ListStores;
request!(ListStores, "log.stores", Result<Vec<StoreInfo>, NotLeader>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreInfo {
    pub address: StoreAddress,
    pub alive: bool,
    pub has_room: bool,
}

/// A log node's regular sign of life. The first one adds it to the log.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub host: String,
    pub port: u16,
    pub has_room: bool,
    /// It is a voter, and has found no other history in the archive.
    pub archive_matches: bool,
}
request!(Report, "log.report", Result<Duties, NotLeader>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duties {
    pub you: StoreId,
    pub stores: Vec<StoreInfo>,
    pub finalized: Slot,
    pub archived: Slot,
    pub keep_from: Slot,
    pub to_archive: Vec<Slot>,
    /// Whether any voter has reported that the archive matches.
    pub may_write_archive: bool,
}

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
    pub finalized: Slot,
    /// Of those asked for, the newest final slot and the oldest that is not archived, the ones that the leader has.
    pub records: BTreeMap<Slot, RecordHash>,
    /// Set if one of the followers was given something that the log lacks.
    pub loss: Option<String>,
    /// No builder has ever held an epoch.
    pub is_new: bool,
    pub archived: Slot,
    pub branches: crate::ledger::FinalBranches,
    /// One holds an epoch now.
    pub has_builder: bool,
    /// The leader has found nobody ahead of the log, and serves.
    pub is_trusted: bool,
    pub placement: Option<Arc<Placement>>,
}

/// How far a chain node's disk has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Its newest final record, whose slot is 0 if it is empty.
    pub newest_final: (Slot, RecordHash),
    /// The branch and slot of the last record that it saw sealed. Within one history, this pair only rises.
    pub sealed: (flotilla_protocol::Branch, Slot),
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

// Requests for any voter.

/// The operator's word that nothing out of reach is newer than the voters' disks. A voter that waits then goes on.
#[derive(Serialize, Deserialize)]
pub struct Vouch;
request!(Vouch, "log.vouch", ());

/// The operator answers [`GetProgress`] from the disk of a chain node that cannot run. It counts for one start.
#[derive(Serialize, Deserialize)]
pub struct AnswerFor(pub String, pub Progress);
request!(AnswerFor, "log.answer_for", ());

/// Only the leader says that a slot is not sealed.
#[derive(Serialize, Deserialize)]
pub struct Lookup {
    pub slot: Slot,
    pub with_frames: bool,
}
request!(Lookup, "log.lookup", Result<Found, NotLeader>);

#[derive(Serialize, Deserialize)]
pub enum Found {
    OnLog(Listing),
    /// Use [`ReadArchive`]. The listing has its frames only if the voter still has it, and their bodies may be gone.
    InArchive(Listing),
    NotSealed,
    /// The slot is final, but this voter cannot read it.
    Missing,
}

// Requests for any log node.

/// Answered once the body is synced.
#[derive(Serialize, Deserialize)]
pub struct PutBody {
    pub body: Bytes,
    /// The followers to pass it on to.
    pub share: Option<Share>,
}
request!(PutBody, "log.put", Result<(), StoreError>);

/// One holder's piece of a body. Answered once it has the others' too, and has synced the whole.
#[derive(Serialize, Deserialize)]
pub struct PutPiece {
    pub frame: FrameHash,
    /// In the order of their pieces.
    pub holders: [StoreId; COPIES],
    /// Which of them this is for.
    pub place: u8,
    pub piece: Bytes,
}
request!(PutPiece, "log.put_piece", Result<(), StoreError>);

/// Answered as soon as the builder's [`PutPiece`] arrives, or after [`PIECE_WAIT`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetPiece {
    pub frame: FrameHash,
    pub place: u8,
}
request!(GetPiece, "log.piece", Option<Bytes>);

/// The part of all followers that one of a body's holders serves.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Share {
    place: usize,
    holders: usize,
}

impl Share {
    /// The order of `holders` does not matter.
    pub fn among(holders: &[StoreId], holder: StoreId) -> Self {
        Self { place: holders.iter().filter(|other| **other < holder).count(), holders: holders.len() }
    }

    pub fn serves(self, follower_salt: usize, frame: FrameHash) -> bool {
        follower_salt.wrapping_add(frame[0].into()).checked_rem(self.holders) == Some(self.place)
    }
}

/// Answered as soon as a body arrives whose [`Share`] the caller is in, or after [`BODIES_POLL`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AwaitBodies {
    /// The last answer's `through`.
    pub after: Option<u64>,
    pub salt: usize,
}
request!(AwaitBodies, "log.new_bodies", NewBodies);

/// They may not be synced yet, and may never be committed.
#[derive(Serialize, Deserialize)]
pub struct NewBodies {
    pub bodies: Vec<Bytes>,
    pub through: u64,
}

/// For each frame, whether the node has synced its body.
#[derive(Serialize, Deserialize)]
pub struct HasBodies(pub Vec<FrameHash>);
request!(HasBodies, "log.has_bodies", Vec<bool>);

#[derive(Serialize, Deserialize)]
pub struct GetBody(pub FrameHash);
request!(GetBody, "log.body", Result<Option<Bytes>, StoreError>);

/// For each frame that the node has, its parts of these chains.
#[derive(Serialize, Deserialize)]
pub struct GetParts {
    pub frames: Vec<FrameHash>,
    pub chains: ChainSet,
}
request!(GetParts, "log.parts", Result<Vec<Option<Vec<EncodedPart>>>, StoreError>);

/// Gives a piece of each chain's encoded list of parts: what falls in the [`ARCHIVE_PAGE_BYTES`] from `offset`, were
/// the lists joined. So only the last page is short.
#[derive(Serialize, Deserialize)]
pub struct ReadArchive {
    pub slot: Slot,
    pub chains: ChainSet,
    pub offset: u64,
    pub source: Source,
}
request!(ReadArchive, "log.archive_page", Result<Vec<Bytes>, StoreError>);

/// Which archive a read goes to. The reader checks the bytes, so only it can ask for another's.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Any,
    First,
    Second,
}

/// Answered once the node has read all of this record from every archive.
#[derive(Serialize, Deserialize)]
pub struct CheckArchived(pub Slot, pub RecordHash);
request!(CheckArchived, "log.check_archived", Result<(), StoreError>);

/// False only if every archive answers, and none has an object for this slot, whole or not.
#[derive(Serialize, Deserialize)]
pub struct HasRecord(pub Slot);
request!(HasRecord, "log.has_record", Result<bool, StoreError>);

/// Answered once the node has seen every archive's id, with the number of records that its scrub could not mend.
#[derive(Serialize, Deserialize)]
pub struct CheckArchives {
    pub within: Duration,
}
request!(CheckArchives, "log.check_archives", Result<u64, StoreError>);

/// Reads all of a chain node's object from every archive.
#[derive(Serialize, Deserialize)]
pub struct CheckObject {
    pub name: String,
    pub hash: alloy_primitives::B256,
}
request!(CheckObject, "log.check_object", Result<flotilla_archive::ObjectState, StoreError>);

/// Adds a chain node's object to the archive, unless one has that name.
#[derive(Serialize, Deserialize)]
pub struct PutObject {
    pub name: String,
    pub bytes: Bytes,
}
request!(PutObject, "log.put_object", Result<(), StoreError>);

#[derive(Serialize, Deserialize)]
pub struct GetObject {
    pub name: String,
    pub range: Option<Range<u64>>,
    pub source: Source,
}
request!(GetObject, "log.object", Result<Option<Bytes>, StoreError>);

#[derive(Serialize, Deserialize)]
pub struct ListObjects(pub String);
request!(ListObjects, "log.objects", Result<Vec<String>, StoreError>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    #[error("the node's disk is nearly full")]
    Full,
    #[error("{0}")]
    Invalid(String),
    #[error("the node failed: {0}")]
    Failed(String),
    #[error("there is no second archive")]
    NoSuchArchive,
}
