//! A voter's part in a stream.
//!
//! A process echoes only the first item that it hears of for each place, and accepts only what a majority has echoed. So
//! all that a stream's acceptors hold for a place is one item, even if the builder sent several. The leader can therefore
//! propose what it has accepted at once, and a survey has only to compare lengths. An echo can travel with the share that
//! its voter passes on anyway.

use crate::{
    Ack, Digest, Evidence, Hold, Item, Ledger, Place, Process, Question, Record, Store, Stream, StreamId,
    Tail, majority, planted,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How many places it runs ahead of its ledger. That is two seconds of frames, so it outlasts an election.
const AHEAD: usize = 1024;
/// For as many places, from every process that a stream may name and some that have been replaced.
const ECHOES: usize = 16 * AHEAD;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Echo {
    pub place: Place,
    pub digest: Digest,
    pub process: Process,
}

/// Any of these may come late or twice.
pub enum AcceptorInput<I> {
    /// The builder has sent a share of this item.
    Heard(Place, Digest),
    Echoed(Echo),
    /// The whole item is here, and its body is on its way to the disk.
    Offered(I),
    /// The records and bodies of all that it accepted in this stream, up to this place, are durable.
    Synced(StreamId, Place),
    /// The ledger has changed.
    Applied,
}

#[derive(Debug, PartialEq, Eq)]
pub enum AcceptorEffect<I> {
    /// For the other voters.
    Echo(Echo),
    /// The leader also proposes what it has accepted.
    Write(Record<I>),
    /// For the writer and the learners.
    Ack(Ack<I>),
    /// For the writer. The ledger would never take the item at this place.
    Refuse(Place, String),
}

/// `T` is the ledger's tip.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Acceptor<I, T> {
    process: Process,
    store: Store<I>,
    /// The ledger's place. These three have nothing before it, and outlast a stream so that the next begins with no resend.
    floor: Place,
    echoed: BTreeMap<Place, Digest>,
    echoes: BTreeSet<Echo>,
    offered: BTreeMap<Place, I>,
    /// It accepts nothing more in this stream, or any earlier one.
    stopped: StreamId,
    part: Option<Part<T>>,
}

/// In the open stream, which names this process.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Part<T> {
    stream: Stream,
    /// After all that it has accepted, or the ledger's if that is further.
    tip: T,
    next: Place,
    synced: Place,
}

impl<I: Item, T: Clone> Acceptor<I, T> {
    /// The record must be synced before the voter adopts its disk, after which a start would show nothing against it.
    pub fn start(mut store: Store<I>, process: Process, evidence: Evidence) -> (Self, Record<I>) {
        let record = Record::Started(process, evidence);
        store.apply(record.clone());
        let (floor, echoed, echoes, offered) = Default::default();
        (Self { process, store, floor, echoed, echoes, offered, stopped: 0, part: None }, record)
    }

    pub fn process(&self) -> Process {
        self.process
    }

    pub fn store(&self) -> &Store<I> {
        &self.store
    }

    /// How far its ledger and the whole items that it has reach, with no gap. `open` is that ledger's stream.
    pub fn held(&self, open: Option<StreamId>) -> Place {
        let accepted = open.and_then(|open| self.store.items(open, self.floor).last());
        let from = accepted.map_or(self.floor, Item::end);
        self.offered
            .range(from..)
            .fold(from, |end, (place, item)| if *place == end { item.end() } else { end })
    }

    /// Whether a survey has stopped this stream. One that was never finished must be begun again.
    pub fn has_stopped(&self, stream: StreamId) -> bool {
        self.stopped >= stream
    }

    pub fn answer(&mut self, question: Question) -> Tail {
        let is_unheard_of = self.part.as_ref().is_none_or(|part| part.stream.id < question.stream);
        let is_ignored = if planted!(FenceBeforeOpen) { is_unheard_of } else { planted!(NoFence) };
        if question.stops && !is_ignored {
            self.stopped = self.stopped.max(question.stream);
        }
        self.tail(question)
    }

    /// A read needs only what may be chosen already, so it waits for no sync.
    pub(crate) fn tail(&self, question: Question) -> Tail {
        let tail = self.store.tail(question);
        let part = self.part.as_ref().filter(|part| !question.stops && part.stream.id == question.stream);
        part.map_or(tail, |part| Tail { end: tail.end.min(part.synced), ..tail })
    }

    pub fn step(
        &mut self,
        input: AcceptorInput<I>,
        ledger: &impl Ledger<Item = I, Tip = T>,
    ) -> Vec<AcceptorEffect<I>> {
        let mut effects = Vec::new();
        self.follow(ledger);
        match input {
            AcceptorInput::Heard(place, digest) => effects.extend(self.echo(place, digest)),
            AcceptorInput::Echoed(echo) if self.is_near(echo.place) && self.echoes.len() < ECHOES => {
                self.echoes.insert(echo);
            }
            AcceptorInput::Offered(item) => effects.extend(self.keep(item)),
            AcceptorInput::Synced(stream, end) => effects.extend(self.acknowledge(stream, end)),
            AcceptorInput::Echoed(_) | AcceptorInput::Applied => {}
        }
        while self.accept(ledger, &mut effects).is_some() {}
        effects
    }

    fn follow(&mut self, ledger: &impl Ledger<Item = I, Tip = T>) {
        let (place, open) = (ledger.place(), ledger.register().stream());
        assert!(place >= self.floor, "the ledger has gone back");
        if place > self.floor {
            self.floor = place;
            self.store.trim(place);
            self.echoed = self.echoed.split_off(&place);
            self.offered = self.offered.split_off(&place);
            self.echoes = self.echoes.split_off(&Echo { place, digest: Digest::default(), process: 0 });
        }
        let open = open.filter(|stream| stream.names(self.process));
        self.part.take_if(|part| open.is_none_or(|open| open.id != part.stream.id) || part.next < place);
        if let (Some(stream), None) = (open, &self.part) {
            let mut next = place;
            if planted!(TruncationByOffset) {
                next.index = next.index.max(self.store.reach().1.index);
            }
            self.part = Some(Part { stream: stream.clone(), tip: ledger.tip(), next, synced: next });
        }
    }

    /// What a faulty builder sends for a far epoch would never be let go.
    fn is_near(&self, place: Place) -> bool {
        place >= self.floor && place.epoch <= self.floor.epoch.saturating_add(1)
    }

    /// Later items never crowd out the one that the ledger waits for.
    fn has_room_for(&self, place: Place, held: usize) -> bool {
        self.is_near(place) && (held < AHEAD || place == self.floor)
    }

    /// A repeat is echoed again, since the first echo may be lost.
    fn echo(&mut self, place: Place, digest: Digest) -> Option<AcceptorEffect<I>> {
        if !self.echoed.contains_key(&place) && !self.has_room_for(place, self.echoed.len()) {
            return None;
        }
        let first = *self.echoed.entry(place).or_insert(digest);
        let echo =
            Echo { place, digest: if planted!(SecondEcho) { digest } else { first }, process: self.process };
        self.echoes.insert(echo);
        Some(AcceptorEffect::Echo(echo))
    }

    /// A repeat is acknowledged again.
    fn keep(&mut self, item: I) -> Option<AcceptorEffect<I>> {
        let place = item.place();
        if let Some(part) = self.part.as_ref().filter(|part| place < part.synced) {
            return Some(self.ack(part, part.synced));
        }
        let is_accepted = self.part.as_ref().is_some_and(|part| place < part.next);
        if !is_accepted && self.has_room_for(place, self.offered.len()) {
            self.offered.insert(place, item);
        }
        None
    }

    fn accept(
        &mut self,
        ledger: &impl Ledger<Item = I, Tip = T>,
        effects: &mut Vec<AcceptorEffect<I>>,
    ) -> Option<()> {
        let part = self.part.as_mut().filter(|part| part.stream.id > self.stopped)?;
        let (place, item) = (part.next, self.offered.get(&part.next)?);
        let (digest, members) = (item.digest(), &part.stream.members);
        let echoers = members
            .values()
            .flatten()
            .filter(|&&process| self.echoes.contains(&Echo { place, digest, process }));
        (echoers.count() >= majority(members.len()) || planted!(NoEchoes)).then_some(())?;
        match ledger.admit(&mut part.tip, item) {
            Ok(()) => {}
            Err(_) if planted!(Unchecked) => {}
            Err(Hold::NotYet) => return None,
            Err(Hold::Invalid(reason)) => {
                self.offered.remove(&place);
                effects.push(AcceptorEffect::Refuse(place, reason));
                return None;
            }
        }
        assert!(item.end() > place, "an item must move the tip");
        part.next = item.end();
        let (stream, end, record) =
            (part.stream.id, part.next, Record::Accepted(part.stream.id, item.clone()));
        self.store.apply(record.clone());
        effects.push(AcceptorEffect::Write(record));
        if planted!(EarlyAck) {
            effects.extend(self.acknowledge(stream, end));
        }
        Some(())
    }

    /// It may do so after a stop, since its tail had these items.
    fn acknowledge(&mut self, stream: StreamId, end: Place) -> Option<AcceptorEffect<I>> {
        let part = self.part.as_mut().filter(|part| part.stream.id == stream && part.synced < end)?;
        assert!(end <= part.next, "that was never accepted");
        let from = std::mem::replace(&mut part.synced, end);
        self.part.as_ref().map(|part| self.ack(part, from))
    }

    fn ack(&self, Part { stream, synced, .. }: &Part<T>, from: Place) -> AcceptorEffect<I> {
        let items = self.store.items(stream.id, from).take_while(|item| item.place() < *synced);
        AcceptorEffect::Ack(Ack {
            stream: stream.id,
            voters: stream.members.len(),
            process: self.process,
            end: *synced,
            items: items.cloned().collect(),
        })
    }
}
