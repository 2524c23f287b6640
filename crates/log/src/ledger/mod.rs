//! The settlement log's rules, as a pure state machine.
//!
//! Raft feeds every voter's [`Ledger`] the same [`Proposal`]s. Nothing here reads a clock or does I/O, and
//! the state stays small: it names frames but holds no bodies, and lets go of slots soon after they are final.

mod append;
mod branches;
mod command;
mod cutover;
mod history;
mod legacy;
mod members;
mod operator;
mod placement;
mod reorg;
mod restore;
mod review;
mod settings;
mod snapshot;
mod stream;
mod time;

pub use branches::FinalBranches;
pub use command::*;
pub use flotilla_protocol::SlotInfo;
pub use history::{Clearings, DoubtId, History, HistoryId};
pub use members::join;
pub use members::{Change, Members, MembersCommand};
pub use reorg::Abandoned;
pub use restore::RESTORE_STRIDE;
pub use restore::restored_through;
pub use review::Unverified;
pub use stream::{StreamCommand, Streamed};
pub use time::{MAX_TIME_GAP, TimeJump};

use flotilla_net::Revocations;
use flotilla_protocol::{
    ChainSet, Event, FINALITY_DEPTH, FrameHash, FrameHeader, Lease, LogIndex, Params, Placement, Priorities,
    RecordHash, RecordHeader, Settings, Slot, Tip,
    cluster::{NodeSpec, Role},
    codec,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

/// How many final slots stay in the ledger, and their bodies on the log, for the sake of slow readers.
const RECENT_FINALS: usize = 4;

/// A place in [`Ledger::stores`].
pub type StoreId = u16;

/// A log node, as a keeper of frame bodies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreAddress {
    pub name: String,
    pub host: String,
    pub port: u16,
}

impl From<&NodeSpec> for StoreAddress {
    fn from(spec: &NodeSpec) -> Self {
        Self { name: spec.name.clone(), host: spec.host.clone(), port: spec.port }
    }
}

impl StoreAddress {
    /// Enough to call it by.
    pub fn spec(&self) -> NodeSpec {
        let Self { name, host, port } = self.clone();
        NodeSpec::at(name, Role::Log, host, port)
    }
}

/// A committed frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameRef {
    pub hash: FrameHash,
    pub slot: Slot,
    /// Where to look first for the body of a frame from before 0.6.0. Later ones name none.
    pub holders: Vec<StoreId>,
    pub chains: ChainSet,
    pub transactions: u64,
    pub bytes: u64,
}

impl FrameRef {
    /// `hash` is the header's.
    pub fn new(hash: FrameHash, header: &FrameHeader, holders: Vec<StoreId>) -> Self {
        Self {
            hash,
            slot: header.position.slot,
            holders,
            chains: header.parts.iter().map(|part| part.chain).collect(),
            // Capped so that even a wrong builder's counts can be added up.
            transactions: header.transactions().min(u32::MAX.into()),
            bytes: header.body_bytes(),
        }
    }
}

/// A sealed slot and its frames.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub info: SlotInfo,
    pub frames: Arc<[FrameRef]>,
}

impl Listing {
    /// As it is when sealed.
    pub fn new(header: Arc<RecordHeader>, frames: Vec<FrameRef>) -> Self {
        Self { info: SlotInfo { is_final: header.slot() == 0, header, roots: None }, frames: frames.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Sealed {
    listing: Listing,
    hash: RecordHash,
    review: review::Review,
}

impl Sealed {
    fn new(header: Arc<RecordHeader>, frames: Vec<FrameRef>) -> Self {
        Self { hash: header.hash(), listing: Listing::new(header, frames), review: Default::default() }
    }

    fn header(&self) -> &Arc<RecordHeader> {
        &self.listing.info.header
    }
}

/// Stands for all that a ledger has told its followers, bar heartbeats. Two histories may share an index, but not this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(alloy_primitives::B256);

/// What applying commands has brought about.
#[derive(Debug, Default)]
pub struct Effects {
    pub notices: Vec<(LogIndex, Notice)>,
    /// Slots that became final. The ledger will forget them, so its owner must keep these.
    pub finals: Vec<Listing>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    params: Params,
    stores: Vec<StoreAddress>,
    lease: Lease,
    lease_nonce: u64,
    /// Consecutive slots, from a final one to the newest sealed. Never empty.
    sealed: VecDeque<Sealed>,
    tip: Tip,
    open_frames: Vec<FrameRef>,
    verified: Slot,
    finalized: Slot,
    /// This slot and all before it are in the archive.
    archived: Slot,
    archived_ahead: BTreeSet<Slot>,
    recovery: reorg::Recovery,
    /// Counts notices.
    index: LogIndex,
    /// The newest notice that was not a heartbeat.
    changed: LogIndex,
    /// Grows whenever verifiers have something new to do.
    work_version: u64,
    placement: Option<Arc<Placement>>,
    revocations: Revocations,
    time_jump: TimeJump,
    lineage: history::Lineage,
    final_branches: FinalBranches,
    /// The operator's latest, oldest first.
    settings: VecDeque<Settings>,
    #[serde(default)]
    members: Members,
    /// Recorded from rules 5 on. A restore leaves none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    roster: Option<flotilla_net::Entries>,
    #[serde(default, skip_serializing_if = "Priorities::are_unset")]
    priorities: Arc<Priorities>,
    /// None is opened before rules 6.
    #[serde(default, skip_serializing_if = "flotilla_commit::Register::is_unused")]
    streams: flotilla_commit::Register,
}

impl Ledger {
    pub fn genesis(params: Params, voters: Vec<StoreAddress>) -> Self {
        let genesis = RecordHeader::genesis(&params);
        Self {
            tip: Tip::open(genesis.child(0, 0), params.chains),
            sealed: [Sealed::new(genesis.into(), Vec::new())].into(),
            params,
            stores: voters,
            lease: Lease::default(),
            lease_nonce: 0,
            open_frames: Vec::new(),
            verified: 0,
            finalized: 0,
            archived: 0,
            archived_ahead: BTreeSet::new(),
            recovery: Default::default(),
            index: 1,
            changed: 1,
            work_version: 0,
            placement: None,
            revocations: Revocations::default(),
            time_jump: TimeJump::default(),
            lineage: Default::default(),
            final_branches: FinalBranches::default(),
            settings: VecDeque::new(),
            priorities: Arc::default(),
            members: Members::default(),
            roster: None,
            streams: Default::default(),
        }
    }

    pub fn apply(&mut self, Proposal { author, command }: Proposal, out: &mut Effects) -> Outcome {
        if self.stream_bars(&author, &command) {
            return Err(Rejection::OtherStream);
        }
        let outcome = match command {
            Command::TakeEpoch { current, nonce } => self.take_epoch(author, current, nonce, out),
            Command::Append { epoch, items } => self.append(&author, epoch, items, out),
            Command::Verdicts(verdicts) => self.accept(Some(author), verdicts),
            Command::Share(verdicts) => self.accept(None, verdicts),
            Command::Reject { slot, record, whole } => self.reject(author, slot, record, whole, out),
            Command::Reorg { branch, depth, first, nonce } => self.inject(branch, depth, first, nonce, out),
            Command::Join(address) => self.join(address),
            Command::Members(command) => self.change_members(command),
            Command::Archived(slot) => self.note_archived(slot),
            Command::Place(placement) => self.place_shards(placement),
            Command::Revoke(revocations) => self.revoke(&revocations),
            Command::Branch { least, offset } => self.begin_branch(least, offset, out),
            Command::Reopen(branch) => self.reopen(branch, out),
            Command::Begin(cleared) => self.begin_history(&cleared, out),
            Command::JumpTime(jump) => self.note_time_jump(jump),
            Command::Configure(settings) => self.configure(settings, out),
            Command::Prioritise(priorities, settings) => self.prioritise(priorities, settings, out),
            Command::Cutover { salt } => self.cut_over(salt, out),
            Command::Stream(command) => self.apply_stream(&author, command, out),
        };
        self.advance_verified(out);
        self.advance_final(out);
        let slots = [self.archived, self.finalized, self.verified, self.sealed_slot()];
        assert!(
            slots.is_sorted(),
            "the archived, final, verified and sealed slots are out of order: {slots:?}"
        );
        outcome
    }

    fn emit(&mut self, notice: Notice, out: &mut Effects) {
        self.index += 1;
        if notice != Notice::Other(Event::Heartbeat) {
            self.changed = self.index;
        }
        out.notices.push((self.index, notice));
    }

    fn advance_final(&mut self, out: &mut Effects) {
        while self.finalized < self.verified && self.finalized + FINALITY_DEPTH < self.sealed_slot() {
            self.finalized += 1;
            let place = self.place(self.finalized);
            self.sealed[place].listing.info.is_final = true;
            self.final_branches.note(self.finalized, self.sealed[place].header().env.branch);
            out.finals.push(self.sealed[place].listing.clone());
            self.emit(Notice::Other(Event::Final { slot: self.finalized }), out);
            self.sealed.drain(..place.saturating_sub(RECENT_FINALS));
            self.recovery.note_final(self.finalized);
        }
    }

    fn note_archived(&mut self, slot: Slot) -> Outcome {
        if slot > self.finalized {
            return Err(Rejection::Invalid("only final slots are archived".into()));
        }
        if slot > self.archived {
            self.archived_ahead.insert(slot);
        }
        while self.archived_ahead.remove(&(self.archived + 1)) {
            self.archived += 1;
        }
        Ok(Applied::Done)
    }

    /// Where a slot that is known to be held is in `sealed`.
    fn place(&self, slot: Slot) -> usize {
        (slot - self.oldest_held()) as usize
    }

    fn held(&self, slot: Slot) -> Option<&Sealed> {
        self.sealed.get(usize::try_from(slot.checked_sub(self.oldest_held())?).ok()?)
    }

    fn oldest_held(&self) -> Slot {
        self.sealed[0].header().slot()
    }

    fn unfinal(&self) -> impl Iterator<Item = &Sealed> {
        self.sealed.range(self.place(self.finalized) + 1..)
    }
}

/// Queries.
impl Ledger {
    pub fn params(&self) -> &Params {
        &self.params
    }

    pub fn stores(&self) -> &[StoreAddress] {
        &self.stores
    }

    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    pub fn index(&self) -> LogIndex {
        self.index
    }

    pub fn mark(&self) -> Mark {
        Mark(codec::digest("mark", &(self.tip.position(), &self.lease, self.verified, self.finalized)))
    }

    pub fn sealed_slot(&self) -> Slot {
        self.tip.env().slot - 1
    }

    pub fn branch(&self) -> flotilla_protocol::Branch {
        self.tip.env().branch
    }

    pub fn work_version(&self) -> u64 {
        self.work_version
    }

    /// The newest final slot's.
    pub fn final_header(&self) -> &Arc<RecordHeader> {
        self.sealed[self.place(self.finalized)].header()
    }

    pub fn listing(&self, slot: Slot) -> Option<&Listing> {
        self.held(slot).map(|sealed| &sealed.listing)
    }

    pub fn status(&self, leader: String) -> Status {
        Status {
            leader,
            lease: self.lease.clone(),
            branch: self.tip.env().branch,
            sealed: self.sealed_slot(),
            verified: self.verified,
            finalized: self.finalized,
            archived: self.archived,
            history: self.history().id,
            redo_cursor: self.recovery.cursor(),
            index: self.changed,
            placement: self.placement_version(),
            revocations: self.revocations.version(),
            settings: self.settings(),
            priorities: self.priorities.clone(),
            has_unarchived_priorities: false,
        }
    }

    /// Every frame that is not final but may still be read: those of this branch, and those being redone.
    pub fn unfinal_frames(&self) -> impl Iterator<Item = &FrameRef> {
        let sealed = self.unfinal().flat_map(|sealed| sealed.listing.frames.iter());
        self.recovery.abandoned().iter().chain(sealed).chain(&self.open_frames)
    }

    pub fn open_frames(&self) -> &[FrameRef] {
        &self.open_frames
    }

    /// Final slots that are not yet in the archive, oldest first.
    pub fn unarchived(&self) -> impl Iterator<Item = Slot> {
        (self.archived + 1..=self.finalized).filter(|slot| !self.archived_ahead.contains(slot))
    }

    /// Bodies and listings of earlier slots than this may be deleted.
    pub fn keep_from(&self) -> Slot {
        let abandoned = self.recovery.abandoned().iter().map(|frame| frame.slot);
        abandoned.fold(self.oldest_held().min(self.archived + 1), Slot::min)
    }

    /// The events that take a new follower from the newest final slot to the present.
    pub fn replay(&self, with_frames: bool) -> Vec<Notice> {
        let env_after = |slot: Slot| self.held(slot + 1).map_or(self.tip.env(), |next| &next.header().env);
        let frames = |frames: &[FrameRef]| {
            frames.iter().filter(|_| with_frames).cloned().map(Notice::Frame).collect::<Vec<_>>()
        };
        let base = self.final_header().clone();
        let mut notices = vec![Notice::Other(Event::Start { base, open: env_after(self.finalized).clone() })];
        for Listing { info, frames: slot_frames } in self.unfinal().map(|sealed| &sealed.listing) {
            let slot = info.header.slot();
            notices.extend(frames(slot_frames));
            notices.push(Notice::Other(Event::Sealed {
                record: info.header.clone(),
                next: env_after(slot).clone(),
            }));
            notices.extend(info.roots.clone().map(|roots| Notice::Other(Event::Verified { slot, roots })));
        }
        notices.extend(frames(&self.open_frames));
        notices.extend(self.settings().map(|settings| Notice::Other(Event::Configured(settings))));
        notices.extend((!self.priorities.are_unset()).then(|| self.priorities_notice()));
        notices.push(Notice::Other(Event::CaughtUp {
            lease: self.lease.clone(),
            redo: self.recovery.unfinished(),
            redo_cursor: self.recovery.cursor(),
        }));
        notices
    }
}

/// Where the log stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The name of the log node that leads.
    pub leader: String,
    pub lease: Lease,
    pub branch: flotilla_protocol::Branch,
    pub sealed: Slot,
    pub verified: Slot,
    pub finalized: Slot,
    pub archived: Slot,
    pub history: HistoryId,
    /// How many transactions of this branch's redo are dealt with.
    pub redo_cursor: u64,
    /// That of the newest event other than a heartbeat.
    pub index: LogIndex,
    /// Their versions.
    pub placement: u64,
    pub revocations: u64,
    /// The operator's newest.
    pub settings: Option<Settings>,
    #[serde(default)]
    pub priorities: Arc<Priorities>,
    /// The leader has yet to copy those to the archive.
    #[serde(default)]
    pub has_unarchived_priorities: bool,
}
