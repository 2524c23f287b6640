//! Long random runs with about five voters, in which each message travels alone. A real writer and learner take part,
//! and once the faults end they must finish.

use super::{
    Bug, PLANTED,
    book::{Frame, Kind},
    world::{Action, Fate, World},
};
use crate::{Item, Learner, Ledger, Place, Writer, WriterEffect, WriterInput};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use std::ops::Range;

const STEPS: usize = 6_000;
/// Most acknowledgements that arrive are among so many of the newest.
const RECENT: usize = 6;

type Outcome = Result<(), &'static str>;

struct Storm {
    world: World,
    random: StdRng,
    is_faulty: bool,
    writer: Writer<Frame>,
    previous: Kind,
    sent: Vec<Frame>,
    /// The writer's word for what will reach the ledger.
    chosen: Vec<Place>,
    learner: Learner<Frame>,
    /// How many of the ledger's frames the learner has met, and the ledger's place as it knows it.
    followed: (usize, Place),
    given: Vec<Frame>,
    /// How many of those it gave ahead of the ledger.
    early: usize,
}

impl Storm {
    fn new(seed: u64) -> Self {
        Self {
            world: World::new(5, 0),
            random: StdRng::seed_from_u64(seed),
            is_faulty: seed % 2 == 1,
            writer: Writer::new(Place::default()),
            previous: Kind::Plain,
            sent: Vec::new(),
            chosen: Vec::new(),
            learner: Learner::new(Place::default()),
            followed: Default::default(),
            given: Vec::new(),
            early: 0,
        }
    }

    /// `all` has the newest last.
    fn pick<T>(random: &mut StdRng, all: impl DoubleEndedIterator<Item = T>, recent: usize) -> Option<T> {
        let among = if random.random_ratio(1, 10) { usize::MAX } else { recent };
        all.rev().take(among).choose(random)
    }

    fn draw(&mut self) -> Option<Action> {
        let Self { world, random, sent, .. } = self;
        let (node, voters) = (random.random_range(0..world.nodes.len()), world.book.voters.len());
        let stream = Self::pick(random, world.streams.iter().map(|stream| stream.id), 1);
        let frame = Self::pick(random, sent.iter(), 2);
        let is_stopping = stream.is_some_and(|id| !world.tails_of(id).is_empty());
        Some(match random.random_range(0..1000) {
            0..100 => Action::Hear(node, *frame?),
            100..600 => {
                let place = frame?.place;
                Action::Echo(node, *world.echoes.iter().filter(|echo| echo.place == place).choose(random)?)
            }
            600..730 => Action::Offer(node, *frame?),
            730..810 => Action::Sync(node),
            810..870 => Action::Apply(node),
            870..895 => Action::MakeRoom,
            895..900 => {
                let next = world.accepted.iter().filter(|(_, frame)| frame.place == world.book.place());
                next.choose(random).map(|&(id, frame)| Action::Take(id, frame))?
            }
            900 => Action::Stop(node, stream?),
            901..945 if is_stopping => Action::Stop(node, stream?),
            945..970 => {
                let tails = world.tails_of(stream?).into_iter().filter(|_| random.random_ratio(4, 5));
                Action::Close(stream?, tails.collect())
            }
            970..985 => Action::Open((0..6).filter(|_| random.random_ratio(1, 10)).collect()),
            985..987 => Action::Takeover,
            987..989 => Action::Reorg,
            992..995 => Some(node as u64 % 6)
                .filter(|it| voters > 4 || !world.book.voters.contains(it))
                .map(Action::Change)?,
            995.. => {
                let kept = world.nodes[node].disk.len().saturating_sub(random.random_range(0..4));
                let old = [Fate::Copied(kept), Fate::RolledBack(kept), Fate::Cloned(kept)];
                Action::Start(
                    node,
                    [Fate::Killed, Fate::Rebooted, Fate::Touched].into_iter().chain(old).choose(random)?,
                )
            }
            _ => return None,
        })
    }

    fn act(&mut self, action: Action) -> Outcome {
        // What these do is seen at the next check.
        let is_checked =
            !matches!(action, Action::Hear(..) | Action::Echo(..) | Action::Offer(..) | Action::Apply(_));
        self.world.act(action).filter(|()| is_checked).and_then(|()| self.world.flaw()).map_or(Ok(()), Err)
    }

    fn write(&mut self, input: WriterInput<Frame>) {
        for effect in self.writer.step(input) {
            match effect {
                WriterEffect::Send(frame) => self.sent.push(frame),
                WriterEffect::Chosen(end) => self.chosen.push(end),
                WriterEffect::Ended => {
                    (self.writer, self.previous) =
                        (Writer::new(self.world.book.place()), self.world.book.tip.1)
                }
            }
        }
    }

    fn append(&mut self) {
        let frame = Frame { place: self.writer.next(), kind: Kind::Plain, previous: self.previous };
        self.previous = frame.kind;
        self.write(WriterInput::Append(frame));
        if self.is_faulty && self.random.random_ratio(1, 2) {
            let kind = if self.random.random_ratio(1, 5) { Kind::Invalid } else { Kind::Rival };
            self.sent.push(Frame { kind, ..frame });
        }
    }

    /// Gives the learner the ledger's next event.
    fn follow(&mut self) -> Outcome {
        let (book, (met, place)) = (&self.world.book, &mut self.followed);
        let taken = match book.frames.get(*met) {
            Some(frame) if frame.place == *place => {
                (*met, *place) = (*met + 1, frame.end());
                self.learner.meet(frame).map(|is_new| self.given.extend(is_new.then_some(frame)))
            }
            None if book.place() == *place => Ok(()),
            next => {
                *place = next.map_or(book.place(), |frame| frame.place);
                self.learner.turn(*place)
            }
        };
        taken.or(Err("the learner gave what the ledger lacks"))
    }

    fn step(&mut self) -> Outcome {
        let ack = Self::pick(&mut self.random, self.world.acks.iter(), RECENT).cloned();
        match self.random.random_range(0..1000) {
            0..30 if self.writer.in_flight() < 2 => self.append(),
            30..40 => self.write(WriterInput::Applied(self.world.book.place())),
            40..45 => self.write(WriterInput::Stalled),
            45..70 => ack.into_iter().for_each(|ack| self.write(WriterInput::Acked(ack))),
            70..170 => ack.into_iter().for_each(|ack| self.learner.hear(ack)),
            170..200 => self.follow()?,
            200 if self.random.random_ratio(1, 5) => {
                (0..6).try_for_each(|node| self.act(Action::Start(node, Fate::Rebooted)))?
            }
            _ => self.draw().map_or(Ok(()), |action| self.act(action))?,
        }
        let early = Vec::from_iter(std::iter::from_fn(|| self.learner.take()));
        self.early += early.len();
        self.given.extend(early);
        Ok(())
    }

    /// As a leader does, when every voter answers.
    fn close(&mut self) -> Outcome {
        let Some(id) = self.world.book.register.stream().map(|stream| stream.id) else { return Ok(()) };
        let (mut survey, mut tails) = (self.world.survey(id, true), Vec::new());
        for (voter, question) in Vec::from_iter(survey.questions()) {
            self.act(Action::Stop(voter as usize, id))?;
            let tail = self.world.nodes[voter as usize].acceptor.store().tail(question);
            survey.hear(voter, tail);
            tails.push((voter, tail));
        }
        survey.is_over().then_some(()).ok_or("no finding")?;
        let holder = self.world.nodes[survey.longest().holders[0] as usize].clone();
        for frame in holder.acceptor.store().items(id, self.world.book.place()) {
            self.act(Action::Take(id, *frame))?;
        }
        self.act(Action::Close(id, tails))?;
        self.world.book.register.stream().is_none().then_some(()).ok_or("the stream stays open")
    }

    /// A sound builder goes on in a new stream, and resends what is in flight. A faulty one is replaced.
    fn calm(&mut self) -> Outcome {
        self.close()?;
        if std::mem::take(&mut self.is_faulty) {
            self.act(Action::Takeover)?;
        }
        self.write(WriterInput::Applied(self.world.book.place()));
        self.append();
        (0..self.writer.next().index).try_for_each(|_| self.act(Action::MakeRoom))?;
        self.act(Action::Open(Vec::new()))?;
        (0..6).try_for_each(|node| self.act(Action::Apply(node)))?;
        self.sent.clear();
        self.write(WriterInput::Stalled);
        for frame in self.sent.clone() {
            (0..6).try_for_each(|node| self.act(Action::Hear(node, frame)))?;
            for node in 0..6 {
                let echoes = self.world.echoes.iter().filter(|echo| echo.place == frame.place);
                let echoes = Vec::from_iter(echoes.map(|echo| Action::Echo(node, *echo)));
                echoes.into_iter().chain([Action::Offer(node, frame)]).try_for_each(|it| self.act(it))?;
            }
        }
        for node in 0..6 {
            while self.world.act(Action::Sync(node)).is_some() {}
        }
        self.world.acks.clone().into_iter().for_each(|ack| self.write(WriterInput::Acked(ack)));
        (self.writer.in_flight() == 0).then_some(()).ok_or("the writer is stuck")?;
        self.close()?;
        while self.followed != (self.world.book.frames.len(), self.world.book.place()) {
            self.follow()?;
        }
        let frames = &self.world.book.frames;
        let is_kept = |end: &Place| frames.iter().any(|frame| frame.end() == *end);
        (self.given == *frames && self.chosen.iter().all(is_kept)).then_some(()).ok_or("the ledger differs")
    }
}

/// Gives how many frames were given early, and how many streams there were.
fn run(seed: u64) -> Result<(usize, usize), &'static str> {
    let mut storm = Storm::new(seed);
    (0..STEPS).try_for_each(|_| storm.step())?;
    storm.calm().map(|()| (storm.early, storm.world.streams.len()))
}

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("MODEL_SEEDS") else { return 0..500 };
    let (first, end) = range.split_once("..").expect("MODEL_SEEDS is a range");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn five_voters_lose_nothing_in_storms_and_then_finish() {
    let runs = seeds().map(|seed| run(seed).unwrap_or_else(|flaw| panic!("seed {seed}: {flaw}")));
    let (early, streams) = runs.fold((0, 0), |sum, run| (sum.0 + run.0, sum.1 + run.1));
    println!("{early} frames were given early, in {streams} streams");
    assert!(early > seeds().count(), "the storms leave too little time to commit");
}

/// These lie too deep for a quick search of every order.
#[test]
fn storms_find_the_bugs_that_take_a_faulty_builder() {
    for bug in [Bug::SecondEcho, Bug::StaleItem, Bug::LateItem] {
        PLANTED.set(Some(bug));
        let found = (0..20_000).filter(|seed| seed % 2 == 1).find_map(|seed| Some((seed, run(seed).err()?)));
        println!("{bug:?}: {found:?}");
        assert!(found.is_some(), "{bug:?}");
    }
}
