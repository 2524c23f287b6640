//! Raft's vote, entries and snapshot: all in memory, and durable as records of one journal.
//!
//! Each snapshot is written as a checkpoint of the whole state at the start of a new segment. Once that is
//! synced, older segments are deleted. Recovery starts at the last checkpoint.
//!
//! A stream's records are here too, so that the disk's [custody](super::Custody) covers them.
//!
//! Raft can read an entry at once, but it goes to the disk only after its frames' [bodies](super::bodies).

use super::{
    Configuration, Entry, LogId, MAX_ENTRIES_SENT, Snapshot, SnapshotMeta, Types, Vote, bodies::frames_of,
    incarnation::Incarnation, standing::LeaderId, tally::Tally,
};
use crate::{
    disk::{
        Disk,
        journal::{Journal, Label, Place, Write},
    },
    server::{Error, Halt, feed::Feed, store::Store},
};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_commit::{Ledger as _, Record};
use flotilla_log::ledger::{Command, Ledger, Listing, Proposal, StoreAddress, Streamed, join};
use flotilla_probe::{Bug, is_planted};
use flotilla_protocol::{FrameHash, Slot, codec};
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use openraft::{
    EntryPayload, LogState, Membership, RaftLogReader, StoredMembership,
    storage::{IOFlushed, RaftLogStorage},
    type_config::alias::LeaderIdOf,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, io, ops::RangeBounds, sync::Arc, time::Duration};
use tokio::{sync::mpsc::Permit, time::Instant};

#[derive(Serialize, Deserialize)]
enum Change {
    Vote(Vote),
    /// Releases before 0.6.0 wrote these.
    Append(Vec<Entry>),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Releases before 0.6.0 wrote these.
    Checkpoint(Box<State>),
    Notes(Notes),
    /// These two end with how far the log was known to be committed.
    NotedCheckpoint(Box<State>, Notes, Tail, Option<LogId>),
    NotedAppend(Vec<Entry>, Option<LogId>),
    /// With a frame that the voter has lately acknowledged.
    Stream(Record<Streamed>, Option<(Slot, FrameHash)>),
}

/// What follows from the records of streams.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::server) struct Tail {
    pub store: flotilla_commit::Store<Streamed>,
    /// A recent frame whose body was synced. It shows whether the disk has lost bodies since.
    pub acknowledged: Option<(Slot, FrameHash)>,
}

/// What a voter keeps beside Raft's own state.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Notes {
    /// The last process that took part from this disk.
    pub own: Option<Incarnation>,
    /// By name, the newest process that it has been told of.
    pub newest: BTreeMap<String, Incarnation>,
    pub barred: Option<LeaderId>,
    /// These two are its [`Custody`](super::Custody)'s.
    pub stamp: Option<B256>,
    pub token: Option<[u8; 16]>,
    pub tally: Tally,
}

#[derive(Clone, Serialize, Deserialize)]
struct State {
    vote: Vote,
    snapshot: (SnapshotMeta, Bytes),
    purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
    #[serde(skip)]
    stores: Stores,
    #[serde(skip)]
    notes: Notes,
    #[serde(skip)]
    committed: Option<LogId>,
    #[serde(skip)]
    tail: Tail,
}

/// Every voter starts from the same snapshot, so a cluster needs no step to initialise it. A restored one comes after
/// genesis, so that a voter with an empty disk is sent it. Each of the ledger's stores votes.
pub(super) fn first_snapshot(ledger: &Ledger) -> Snapshot {
    let nobody = LeaderIdOf::<Types> { term: ledger.first_term(), node_id: 0 };
    let first = Some(LogId::new(nobody, ledger.sealed_slot()));
    let members = Membership::new_with_defaults(vec![(0..ledger.stores().len() as u64).collect()], []);
    let meta = SnapshotMeta { last_log_id: first, last_membership: StoredMembership::new(first, members) };
    Snapshot { meta, snapshot: ledger.encode().into() }
}

/// Whether a log that ends with this has nothing after genesis.
pub(in crate::server) fn is_empty(last: Option<LogId>) -> bool {
    last.is_none_or(|last| last.index == 0)
}

/// A snapshot's stores, and how many it says the log began with.
type Stores = (Vec<StoreAddress>, Option<usize>);

fn stores_of(ledger: &Ledger) -> Stores {
    (ledger.stores().into(), ledger.members().founders)
}

impl State {
    fn first(ledger: &Ledger) -> Self {
        let Snapshot { meta, snapshot } = first_snapshot(ledger);
        let (vote, purged) = (Vote::new(ledger.first_term(), 0), meta.last_log_id);
        let (entries, stores, notes, tail) = Default::default();
        Self { vote, snapshot: (meta, snapshot), purged, entries, stores, notes, committed: None, tail }
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Vote(vote) => self.vote = vote,
            Change::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)))
            }
            Change::Truncate(index) => drop(self.entries.split_off(&index)),
            Change::Checkpoint(state) => *self = *state,
            Change::Notes(notes) => self.notes = notes,
            Change::NotedCheckpoint(state, notes, tail, committed) => {
                *self = Self { notes, committed, tail, ..*state }
            }
            Change::Stream(record, acknowledged) => {
                self.tail.store.apply(record);
                self.tail.acknowledged = acknowledged.or(self.tail.acknowledged);
            }
            Change::NotedAppend(entries, committed) => {
                self.committed = self.committed.max(committed);
                self.apply(Change::Append(entries));
            }
        }
    }

    fn after_snapshot(&self) -> impl Iterator<Item = &Entry> {
        let covered = self.snapshot.0.last_log_id;
        let later = self.entries.range(covered.map_or(0, |covered| covered.index + 1)..);
        later.map(|(_, entry)| entry).filter(move |entry| Some(entry.log_id) > covered)
    }

    /// The state with nothing that the snapshot covers, and no tail.
    fn compacted(&self) -> Self {
        let entries = self.after_snapshot().map(|entry| (entry.log_id.index, entry.clone())).collect();
        let (snapshot, stores) = (self.snapshot.clone(), self.stores.clone());
        Self {
            vote: self.vote,
            purged: snapshot.0.last_log_id,
            snapshot,
            entries,
            stores,
            notes: self.notes.clone(),
            committed: self.committed,
            tail: Tail::default(),
        }
    }

    fn configuration(&self) -> Configuration {
        let (meta, (mut nodes, founders)) = (&self.snapshot.0, self.stores.clone());
        let (mut since, mut members) = (*meta.last_membership.log_id(), meta.last_membership.membership());
        let founders = founders.unwrap_or(members.voter_ids().count());
        for entry in self.after_snapshot() {
            match &entry.payload {
                EntryPayload::Membership(next) => (since, members) = (Some(entry.log_id), next),
                EntryPayload::Normal(Proposal { command: Command::Join(node), .. }) => {
                    _ = join(&mut nodes, node.clone())
                }
                _ => {}
            }
        }
        let (voters, learners) = (members.voter_ids().collect(), members.non_write_voter_ids().collect());
        Configuration { last: self.last().max(meta.last_log_id), since, nodes, voters, learners, founders }
    }

    fn last(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).max(self.purged)
    }
}

/// What follows from every entry held, committed or not.
pub(in crate::server) struct Replay {
    pub last: Option<LogId>,
    pub feed: Feed,
    /// The slots that became final after the snapshot.
    pub finals: BTreeMap<Slot, Listing>,
}

#[derive(Clone)]
pub(in crate::server) struct Wal {
    journal: Journal,
    /// `None` offline, where no entry is added.
    bodies: Option<Arc<Store>>,
    state: Arc<Mutex<State>>,
    /// Kept until the next checkpoint.
    replay: Arc<Mutex<Option<Arc<Replay>>>>,
    syncs: Arc<Mutex<Syncs>>,
    /// The newest record that the disk had.
    opened_at: Place,
}

#[derive(Default)]
struct Syncs {
    /// How long the last change took to become durable.
    last: Duration,
    /// When each change that is not durable yet began, oldest first.
    pending: std::collections::VecDeque<Instant>,
    /// As the disk has them.
    notes: Notes,
    after_each: Option<Box<dyn Fn(Place) + Send>>,
}

impl Wal {
    /// `first` is the ledger to start from if the disk is empty.
    pub async fn open(disk: Arc<dyn Disk>, first: &Ledger, halt: Halt) -> Result<Self, Error> {
        let (journal, records) = Journal::open(disk, "raft", u64::MAX, halt).await?;
        let mut state = State::first(first);
        for (_, place) in &records {
            state.apply(codec::decode(&journal.read(*place).await?)?);
        }
        let stored = Ledger::decode(&state.snapshot.1)?;
        // An empty log may have been written under an earlier config.
        let is_new = records.is_empty()
            || is_empty(state.last())
                && stored.params() == first.params()
                && stored.stores() != first.stores();
        state.stores = stores_of(&stored);
        let syncs = Arc::new(Syncs { notes: state.notes.clone(), ..Syncs::default() }.into());
        let opened_at = records.last().map(|(_, place)| *place).unwrap_or_default();
        let wal = Self {
            journal,
            bodies: None,
            state: Arc::new(state.into()),
            replay: Arc::default(),
            syncs,
            opened_at,
        };
        if is_new {
            wal.checkpoint(first_snapshot(first)).await?;
        }
        Ok(wal)
    }

    /// Makes entries wait for the bodies that this store is writing.
    pub fn after(self, store: Arc<Store>) -> Self {
        Self { bodies: Some(store), ..self }
    }

    pub fn bodies(&self) -> &Store {
        self.bodies.as_ref().expect("a running voter has a store")
    }

    /// Ends once the bodies that the change needs are synced.
    fn bodies_synced(&self, change: &Change) -> Option<BoxFuture<'static, ()>> {
        let Change::NotedAppend(entries, _) = change else { return None };
        let frames = entries.iter().flat_map(frames_of).filter(|_| !is_planted(Bug::EntryBeforeBody));
        let syncs = Vec::from_iter(frames.map(|header| self.bodies().await_synced(&header.hash())));
        (!syncs.is_empty()).then(|| join_all(syncs).map(drop).boxed())
    }

    pub fn replay(&self) -> Result<Arc<Replay>, Error> {
        let mut kept = self.replay.lock();
        if let Some(replay) = kept.as_ref().filter(|replay| replay.last == self.standing().1) {
            return Ok(replay.clone());
        }
        let state = self.state.lock().compacted();
        let (last, feed) = (state.last(), Feed::new(Ledger::decode(&state.snapshot.1)?));
        let mut finals = BTreeMap::new();
        for entry in state.entries.into_values() {
            if let EntryPayload::Normal(proposal) = entry.payload {
                let (_, listings) = feed.apply(proposal);
                finals.extend(listings.into_iter().map(|listing| (listing.info.header.slot(), listing)));
            }
        }
        Ok(kept.insert(Replay { last, feed, finals }.into()).clone())
    }

    /// The vote, and the newest entry held as such or in the snapshot.
    pub(super) fn standing(&self) -> (Vote, Option<LogId>) {
        let state = self.state.lock();
        (state.vote, state.last().max(state.snapshot.0.last_log_id))
    }

    pub fn configuration(&self) -> Configuration {
        self.state.lock().configuration()
    }

    /// The newest entry that is known to be committed. The disk has it as of the last append.
    pub(super) fn committed(&self) -> Option<LogId> {
        self.state.lock().committed
    }

    pub(super) fn note_committed(&self, committed: Option<LogId>) {
        let mut state = self.state.lock();
        state.committed = state.committed.max(committed);
    }

    pub(super) fn opened_at(&self) -> Place {
        self.opened_at
    }

    /// `act` gets the place of each record that is durable, before its writer hears of that.
    pub(super) fn after_each_sync(&self, act: impl Fn(Place) + Send + 'static) {
        self.syncs.lock().after_each = Some(Box::new(act));
    }

    pub fn tail(&self) -> Tail {
        self.state.lock().tail.clone()
    }

    /// Queues the record, and gives a way to wait until it is synced.
    pub async fn stream(
        &self,
        record: Record<Streamed>,
        acknowledged: Option<(Slot, FrameHash)>,
    ) -> io::Result<impl Future<Output = io::Result<Place>> + use<>> {
        let (write, durable) = Write::new(Label::default(), Bytes::new());
        self.change(Change::Stream(record, acknowledged), write.done).await.map(|()| durable)
    }

    pub(super) fn notes(&self) -> Notes {
        self.state.lock().notes.clone()
    }

    /// Returns once the edited notes are durable, which they may be already.
    pub(super) async fn note(&self, edit: impl FnOnce(&mut Notes)) -> io::Result<()> {
        let turn = self.journal.reserve().await?;
        let durable = {
            let mut state = self.state.lock();
            let mut notes = state.notes.clone();
            edit(&mut notes);
            if notes == state.notes && notes == self.syncs.lock().notes {
                return Ok(());
            }
            state.notes = notes.clone();
            let data = codec::encode(&Change::Notes(notes.clone())).into();
            let (Write { label, data, done, .. }, durable) = Write::new(Label::default(), data);
            let syncs = self.syncs.clone();
            let done = Box::new(move |place| {
                syncs.lock().notes = notes;
                done(place);
            });
            self.send(turn, Write { label, data, new_segment: false, after: None, done });
            durable
        };
        durable.await.map(drop)
    }

    fn send(&self, turn: Permit<'_, Write>, write: Write) {
        let (syncs, done) = (self.syncs.clone(), write.done);
        let done = Box::new(move |place| {
            syncs.lock().after_each.iter().for_each(|act| act(place));
            done(place);
        });
        turn.send(Write { done, ..write });
    }

    /// How long the last change took to become durable.
    pub(super) fn lag(&self) -> Duration {
        self.syncs.lock().last
    }

    /// The same, or how long one has waited so far if that is longer.
    pub fn delay(&self) -> Duration {
        let syncs = self.syncs.lock();
        syncs.pending.front().map(Instant::elapsed).unwrap_or_default().max(syncs.last)
    }

    pub(super) fn entries_after(&self, known: LogId) -> Vec<Entry> {
        let state = self.state.lock();
        let own = state.entries.get(&known.index).map(|entry| entry.log_id).or(state.purged);
        let later = state.entries.range(known.index + 1..).filter(|_| own == Some(known));
        later.take(MAX_ENTRIES_SENT as usize).map(|(_, entry)| entry.clone()).collect()
    }

    /// Only before Raft starts.
    pub(super) async fn extend(&self, entries: Vec<Entry>) -> io::Result<()> {
        self.change_durably(Change::NotedAppend(entries, self.committed())).await
    }

    pub(super) fn snapshot(&self) -> Snapshot {
        let (meta, snapshot) = self.state.lock().snapshot.clone();
        Snapshot { meta, snapshot }
    }

    /// Makes the snapshot durable, unless there is a newer one.
    pub(super) async fn checkpoint(&self, Snapshot { meta, snapshot }: Snapshot) -> io::Result<()> {
        *self.replay.lock() = None;
        let ledger = Ledger::decode(&snapshot).map_err(io::Error::other)?;
        let (stores, place) = (stores_of(&ledger), ledger.place());
        let turn = self.journal.reserve().await?;
        let durable = {
            let mut state = self.state.lock();
            if meta.last_log_id >= state.snapshot.0.last_log_id {
                (state.snapshot, state.stores) = ((meta, snapshot), stores);
            }
            state.tail.store.trim(place);
            let checkpoint = codec::encode(&Change::NotedCheckpoint(
                state.compacted().into(),
                state.notes.clone(),
                state.tail.clone(),
                state.committed,
            ));
            let (write, durable) = Write::new(Label::default(), checkpoint.into());
            self.send(turn, Write { new_segment: true, ..write });
            durable
        };
        match self.journal.remove_before(durable.await?.segment).await {
            // Two checkpoints may race to remove a segment.
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// Changes memory at once, and the disk in the same order.
    async fn change(&self, change: Change, done: Box<dyn FnOnce(Place) + Send>) -> io::Result<()> {
        let (data, after) = (codec::encode(&change).into(), self.bodies_synced(&change));
        let (syncs, began) = (self.syncs.clone(), Instant::now());
        let done = Box::new(move |place| {
            syncs.lock().last = began.elapsed();
            syncs.lock().pending.pop_front();
            done(place);
        });
        let turn = self.journal.reserve().await?;
        let mut state = self.state.lock();
        state.apply(change);
        self.syncs.lock().pending.push_back(began);
        self.send(turn, Write { label: Label::default(), data, new_segment: false, after, done });
        Ok(())
    }

    async fn change_durably(&self, change: Change) -> io::Result<()> {
        let (write, durable) = Write::new(Label::default(), Bytes::new());
        self.change(change, write.done).await?;
        durable.await.map(drop)
    }
}

impl RaftLogReader<Types> for Wal {
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(&mut self, range: R) -> io::Result<Vec<Entry>> {
        Ok(self.state.lock().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.state.lock().vote))
    }
}

impl RaftLogStorage<Types> for Wal {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let state = self.state.lock();
        Ok(LogState { last_purged_log_id: state.purged, last_log_id: state.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    /// That a vote has won need not last, since the vote itself shuts out all lower ones. Raft does nothing else meanwhile,
    /// so storing that would cost an election two more syncs. Raft would renew the leader's lease by it after a restart,
    /// which [`Rejoin`](super::Rejoin) does whatever the disk has.
    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        if vote.committed && self.standing().0 == (Vote { committed: false, ..*vote }) {
            self.state.lock().vote = *vote;
            return Ok(());
        }
        self.change_durably(Change::Vote(*vote)).await
    }

    /// Raft does not get it back. Only [bodies](super::bodies) go by it.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.note_committed(committed);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let change = Change::NotedAppend(entries.into_iter().collect(), self.committed());
        if is_planted(Bug::EarlyEntryAck) {
            return self.change(change, Box::new(drop)).await.map(|()| flushed.io_completed(Ok(())));
        }
        self.change(change, Box::new(|_| flushed.io_completed(Ok(())))).await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.change_durably(Change::Truncate(last.map_or(0, |last| last.index + 1))).await
    }

    /// Only frees memory. The checkpoint has already dropped these from the disk.
    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        let mut state = self.state.lock();
        state.entries = state.entries.split_off(&(through.index + 1));
        state.purged = state.purged.max(Some(through));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::hex;

    /// openraft promises no stable encoding of its types. If an upgrade of it fails this, released disks need a reader.
    #[test]
    fn the_stored_bytes_of_rafts_types_are_those_of_every_release() {
        let leader_id = LeaderIdOf::<Types> { term: 300, node_id: 2 };
        let (vote, id) = (Vote { leader_id, committed: true }, |index| LogId::new(leader_id, index));
        let members = Membership::new_with_defaults(vec![(0..3).collect()], []);
        let proposal = Proposal { author: "a".into(), command: Command::Archived(9) };
        let payloads =
            [EntryPayload::Blank, EntryPayload::Normal(proposal), EntryPayload::Membership(members.clone())];
        let entries =
            Vec::from_iter((7..).zip(payloads).map(|(index, payload)| Entry { log_id: id(index), payload }));
        let last_membership = StoredMembership::new(Some(id(4)), members);
        let state = State {
            vote,
            snapshot: (SnapshotMeta { last_log_id: Some(id(6)), last_membership }, vec![0xee].into()),
            purged: Some(id(5)),
            stores: Stores::default(),
            notes: Notes::default(),
            committed: None,
            tail: Tail::default(),
            entries: [(7, entries[0].clone())].into(),
        };
        let changes = [
            Change::Vote(vote),
            Change::Append(entries),
            Change::Truncate(8),
            Change::Checkpoint(state.into()),
        ];
        let pinned = [
            "0100ac020201",
            "010103ac02020700ac0202080101610609ac02020902010300010203000102",
            "010208",
            "0103ac02020101ac02020601ac0202040103000102030001020001ee01ac0202050107ac02020700",
        ];
        assert_eq!(changes.map(|change| hex::encode(codec::encode(&change))), pinned);
        for bytes in pinned.map(|text| hex::decode(text).unwrap()) {
            assert_eq!(codec::encode(&codec::decode::<Change>(&bytes).unwrap()), bytes);
        }
    }
}
