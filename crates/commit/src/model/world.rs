//! Voters with the real cores, and all that can befall them.
//!
//! No message or proposal is ever forgotten, and each may take effect at any later time, or never. That covers loss,
//! delay, repeats and every change of leader. Raft is taken on trust: it has one ledger, which voters apply late.

use super::book::{Book, Frame, Kind, Tip};
use crate::{
    Acceptor, AcceptorEffect, AcceptorInput, Ack, Echo, Evidence, Item, Learner, Ledger, Record, Store,
    Stream, StreamId, Survey, Tail, Voter, majority, planted,
};
use std::{collections::BTreeSet, sync::Arc};

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Node {
    pub voter: Voter,
    pub acceptor: Acceptor<Frame, Tip>,
    pub book: Arc<Book>,
    pub disk: Vec<Record<Frame>>,
    pub unsynced: Vec<Record<Frame>>,
}

/// How a voter starts again. An old disk has only so many of its records.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Killed,
    Rebooted,
    /// Its disk looks old, but is not.
    Touched,
    Copied(usize),
    RolledBack(usize),
    /// It starts from a snapshot on another machine, while its old process runs on.
    Cloned(usize),
}

/// Numbers are places in [`World::nodes`].
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Hear(usize, Frame),
    Echo(usize, Echo),
    Offer(usize, Frame),
    Sync(usize),
    Apply(usize),
    Stop(usize, StreamId),
    Start(usize, Fate),
    /// The rest are Raft's commits. This stream leaves out these voters.
    Open(Vec<Voter>),
    Take(StreamId, Frame),
    /// By a survey that heard these.
    Close(StreamId, Vec<(Voter, Tail)>),
    Takeover,
    Reorg,
    MakeRoom,
    /// Adds this voter, or removes it.
    Change(Voter),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    pub book: Arc<Book>,
    pub streams: Vec<Stream>,
    /// By voter, and then the processes that have been replaced and run on.
    pub nodes: Vec<Arc<Node>>,
    pub echoes: BTreeSet<Echo>,
    pub acks: BTreeSet<Ack<Frame>>,
    /// Any leader may have proposed these.
    pub accepted: BTreeSet<(StreamId, Frame)>,
    pub tails: BTreeSet<(StreamId, Voter, Tail)>,
    synced: BTreeSet<(StreamId, Frame, Voter)>,
    /// What some learner may have given, and the ledger lacks.
    pub receipts: BTreeSet<(StreamId, Frame)>,
    /// The disks that have gone back since the last stream opened.
    old: BTreeSet<Voter>,
}

impl World {
    /// There is one more node, which does not vote yet.
    pub fn new(voters: Voter, room: u32) -> Self {
        let (register, tip, frames) = Default::default();
        let book = Arc::new(Book { register, tip, frames, room, voters: (0..voters).collect() });
        let node = |voter| {
            let (acceptor, record) = Acceptor::start(Store::default(), 1000 * (voter + 1), Evidence::Suspect);
            Arc::new(Node { voter, acceptor, book: book.clone(), disk: vec![record], unsynced: Vec::new() })
        };
        let nodes = (0..=voters).map(node).collect();
        let (streams, echoes, acks, accepted, tails, synced, receipts, old) = Default::default();
        Self { book, streams, nodes, echoes, acks, accepted, tails, synced, receipts, old }
    }

    /// `None` if that cannot happen now. Nothing has changed then.
    pub fn act(&mut self, action: Action) -> Option<()> {
        let is_open = self.book.register.stream().is_some();
        match action {
            Action::Hear(node, frame) => self.step(node, AcceptorInput::Heard(frame.place, frame.digest())),
            Action::Echo(node, echo) => self.step(node, AcceptorInput::Echoed(echo)),
            Action::Offer(node, frame) => self.step(node, AcceptorInput::Offered(frame)),
            Action::Sync(node) => self.sync(node)?,
            Action::Apply(node) => {
                (self.nodes[node].book != self.book).then_some(())?;
                Arc::make_mut(&mut self.nodes[node]).book = self.book.clone();
                self.step(node, AcceptorInput::Applied);
            }
            Action::Stop(node, id) => {
                let (voter, survey) = (self.nodes[node].voter, self.survey(id, true));
                let (_, question) = survey.questions().find(|(asked, _)| *asked == voter)?;
                self.tails.insert((
                    id,
                    voter,
                    Arc::make_mut(&mut self.nodes[node]).acceptor.answer(question),
                ));
            }
            Action::Start(node, fate) => self.start(node, fate)?,
            Action::Open(absent) if !is_open => self.open(&absent),
            Action::Take(id, frame) => {
                let mut book = Book::clone(&self.book);
                (book.register.takes_from(id) && book.extend(&frame)).then(|| self.book = book.into())?;
                self.receipts.retain(|(_, given)| *given != frame);
            }
            Action::Close(id, tails) => {
                let (mut survey, mut book) = (self.survey(id, true), Book::clone(&self.book));
                tails.into_iter().for_each(|(voter, tail)| survey.hear(voter, tail));
                book.register.close(id, survey.is_over().then(|| survey.longest().end)?, book.tip.0);
                (book != *self.book).then(|| self.book = book.into())?;
                self.tails.clear();
            }
            Action::Takeover if !is_open => Arc::make_mut(&mut self.book).tip.0.epoch += 1,
            Action::Reorg if !is_open => {
                let (place, previous) = &mut Arc::make_mut(&mut self.book).tip;
                (place.branch, place.index, *previous) = (place.branch + 1, 0, Kind::Plain);
            }
            Action::MakeRoom => Arc::make_mut(&mut self.book).room += 1,
            Action::Change(voter) if !is_open || planted!(OpenChange) => {
                let voters = &mut Arc::make_mut(&mut self.book).voters;
                _ = voters.remove(&voter) || voters.insert(voter);
            }
            Action::Open(_) | Action::Takeover | Action::Reorg | Action::Change(_) => return None,
        }
        Some(())
    }

    pub fn survey(&self, id: StreamId, stops: bool) -> Survey {
        Survey::new(self.streams[id as usize - 1].clone(), stops)
    }

    fn open(&mut self, absent: &[Voter]) {
        let process =
            |voter| (!absent.contains(&voter)).then(|| self.nodes[voter as usize].acceptor.process());
        let members = self.book.voters.iter().map(|&voter| (voter, process(voter))).collect();
        let stream = Stream { id: self.book.register.next_id(), members };
        assert!(Arc::make_mut(&mut self.book).register.open(&stream));
        self.streams.push(stream);
        self.old.clear();
        let voters = (0..).zip(&self.nodes).take_while(|(place, node)| node.voter == *place).count();
        self.nodes.truncate(voters);
    }

    fn step(&mut self, node: usize, input: AcceptorInput<Frame>) {
        let Node { acceptor, book, .. } = Arc::make_mut(&mut self.nodes[node]);
        for effect in acceptor.step(input, &**book) {
            match effect {
                AcceptorEffect::Echo(echo) => _ = self.echoes.insert(echo),
                AcceptorEffect::Write(record) => {
                    let Record::Accepted(id, frame) = record else {
                        unreachable!("only a start writes others")
                    };
                    self.accepted.insert((id, frame));
                    Arc::make_mut(&mut self.nodes[node]).unsynced.push(record);
                }
                AcceptorEffect::Ack(ack) => self.send(ack),
                AcceptorEffect::Refuse(..) => {}
            }
        }
    }

    /// Has a learner at each place hear all that was ever sent.
    fn send(&mut self, ack: Ack<Frame>) {
        self.acks.insert(ack);
        let unsettled = self.accepted.iter().filter(|(_, frame)| !self.book.frames.contains(frame));
        for place in BTreeSet::from_iter(unsettled.map(|(_, frame)| frame.place)) {
            let mut learner = Learner::new(place);
            for ack in self.acks.iter().filter(|ack| ack.end > place) {
                learner.hear(ack.clone());
                let given = learner.clone().take().filter(|frame| !self.book.frames.contains(frame));
                self.receipts.extend(given.map(|frame| (ack.stream, frame)));
            }
        }
    }

    fn sync(&mut self, node: usize) -> Option<()> {
        let Record::Accepted(id, frame) = *self.nodes[node].unsynced.first()? else { return None };
        let Node { voter, disk, unsynced, .. } = Arc::make_mut(&mut self.nodes[node]);
        disk.push(unsynced.remove(0));
        self.synced.insert((id, frame, *voter));
        self.step(node, AcceptorInput::Synced(id, frame.end()));
        Some(())
    }

    /// Within one stream, either one disk goes back, or a minority that all show it.
    fn start(&mut self, node: usize, fate: Fate) -> Option<()> {
        let before = Some(self.nodes[node].clone()).filter(|it| it.voter == node as Voter)?;
        let (evidence, kept) = match fate {
            Fate::Killed => (Evidence::Proven, None),
            Fate::Rebooted => (Evidence::Original, None),
            Fate::Touched => (Evidence::Suspect, None),
            Fate::Copied(kept) => (Evidence::Suspect, Some(kept)),
            Fate::RolledBack(kept) | Fate::Cloned(kept) => (Evidence::Original, Some(kept)),
        };
        if kept.is_some() {
            let mut old = self.old.clone();
            old.insert(before.voter);
            let voters = self.streams.last().map_or(0, |stream| stream.members.len());
            let is_minority = old.len() + majority(voters) <= voters;
            is_minority.then(|| self.old = old)?;
        }
        let (mut disk, mut store) =
            (before.disk[..kept.unwrap_or(before.disk.len())].to_vec(), Store::default());
        disk.iter().for_each(|record| store.apply(record.clone()));
        let process = before.acceptor.process() + u64::from(!planted!(ForgottenFence));
        let (acceptor, record) = Acceptor::start(store, process, evidence);
        disk.push(record);
        self.nodes[node] =
            Node { acceptor, disk, unsynced: Vec::new(), book: before.book.clone(), ..*before }.into();
        self.nodes.extend(matches!(fate, Fate::Cloned(_)).then_some(before));
        Some(())
    }

    /// The first invariant that does not hold.
    pub fn flaw(&self) -> Option<&'static str> {
        let open = self.book.register.stream();
        for &(id, frame) in &self.receipts {
            if open.is_none_or(|open| open.id != id) || frame.place < self.book.place() {
                return Some("the ledger has gone on without a receipt");
            }
            let copies = self.book.voters.iter().filter(|&&voter| self.synced.contains(&(id, frame, voter)));
            if copies.count() < majority(self.book.voters.len()) {
                return Some("a receipt is on a minority");
            }
        }
        let survey = self.survey(open?.id, false);
        let tail = |(voter, question)| (voter, self.nodes[voter as usize].acceptor.tail(question));
        let tails = Vec::from_iter(survey.questions().map(tail));
        let finding = |mask: usize| {
            let mut survey = survey.clone();
            subset(&tails, mask).for_each(|(voter, tail)| survey.hear(voter, tail));
            survey.finding()
        };
        let given = self.receipts.iter().map(|(_, frame)| frame.end()).max();
        if given.is_some() && (0..1 << tails.len()).filter_map(finding).any(|it| Some(it.end) < given) {
            return Some("a read would miss a receipt");
        }
        let mut stop = self.survey(open?.id, true);
        for (voter, tail) in Vec::from_iter(stop.questions().map(tail)) {
            stop.hear(voter, tail);
        }
        let Some(whole) = stop.is_over().then(|| stop.longest()) else { return Some("no survey can end") };
        let reaches = |holder: &Voter| {
            let mut book = Book::clone(&self.book);
            let store = self.nodes[*holder as usize].acceptor.store();
            store
                .items(open.map_or(0, |open| open.id), book.place())
                .for_each(|frame| _ = book.extend(frame));
            book.place() >= whole.end
        };
        (whole.end > self.book.place() && !whole.holders.iter().all(reaches))
            .then_some("the stream cannot close")
    }

    pub fn tails_of(&self, id: StreamId) -> Vec<(Voter, Tail)> {
        self.tails.iter().filter(|it| it.0 == id).map(|&(_, voter, tail)| (voter, tail)).collect()
    }
}

/// Those whose bits are set.
pub fn subset<T: Copy>(all: &[T], mask: usize) -> impl Iterator<Item = T> {
    all.iter().enumerate().filter(move |(bit, _)| mask >> bit & 1 == 1).map(|(_, it)| *it)
}
