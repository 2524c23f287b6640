//! The frames that workers have, from their offers until those are settled. No I/O.
//!
//! The transactions of one [strand](Pending::strand) wait for any offer that has earlier ones in its queues.

use crate::{
    assembler::Encoded,
    effect::Effect,
    pending::Pending,
    pool::Offer,
    turns::{Done, Manner, Plan, Turns},
};
use flotilla_probe::{Step, step};
use flotilla_protocol::Refusal;
use foldhash::{HashMap, quality::RandomState};
use std::{
    collections::{VecDeque, hash_map::Entry},
    hash::BuildHasher,
    time::Instant,
};
use tokio::sync::oneshot;

pub struct Flights {
    pub turns: Turns,
    /// Oldest first.
    out: VecDeque<Flight>,
    /// The last turn in which each is on offer, by its hash. Two that shared one would only share their waits.
    strands: HashMap<u64, u64>,
    printer: RandomState,
}

pub struct Flight {
    pub began: Instant,
    manner: Manner,
    /// `None` for a redo's frame.
    pub offer: Option<Offer>,
    /// Its offer passes a redo.
    pub passes: bool,
    /// Its strands' later transactions, each with its refusal if a trial has set it aside.
    pub held: Vec<(Pending, Option<Refusal>)>,
    pub encoded: oneshot::Receiver<Encoded>,
    done: Option<Box<Done>>,
}

impl Flights {
    pub fn new(turns: Turns) -> Self {
        Self { turns, out: VecDeque::new(), strands: HashMap::default(), printer: RandomState::default() }
    }

    pub fn len(&self) -> usize {
        self.out.len()
    }

    pub fn is_empty(&self) -> bool {
        self.out.is_empty()
    }

    pub fn has_pass(&self) -> bool {
        self.out.iter().any(|flight| flight.passes)
    }

    /// When the oldest began, and the newest.
    pub fn began(&self) -> Option<(Instant, Instant)> {
        Some((self.out.front()?.began, self.out.back()?.began))
    }

    /// Whether a frame that runs ahead can join those that are out.
    pub fn has_room(&self, workers: usize) -> bool {
        self.out.len() < workers && self.out.back().is_none_or(|last| last.manner == Manner::Ahead)
    }

    pub fn start(&mut self, plan: Plan, offer: Option<Offer>, now: Instant, effects: &mut Vec<Effect>) {
        let (manner, turn) = (plan.manner, self.turns.next());
        metrics::counter!("flotilla_builder_offers_ahead_total")
            .increment(u64::from(manner == Manner::Ahead));
        if let Some(last) = self.out.back() {
            assert!([last.manner, manner] == [Manner::Ahead; 2], "a frame with helpers runs alone");
            step(Step::Reached("frames ahead"));
        }
        self.strands.extend(
            offer.iter().flat_map(Offer::strands).map(|strand| (self.printer.hash_one(strand), turn)),
        );
        let (task, encoded) = self.turns.task(plan);
        let passes = task.passes();
        self.out.push_back(Flight {
            began: now,
            manner,
            offer,
            passes,
            held: Vec::new(),
            encoded,
            done: None,
        });
        effects.push(Effect::Execute(task.into()));
    }

    /// Where to put a transaction whose strand is on offer.
    pub fn holder_of(&mut self, pending: &Pending) -> Option<&mut Vec<(Pending, Option<Refusal>)>> {
        let turn = *self.strands.get(&self.printer.hash_one(pending.strand()))?;
        Some(&mut self.flight(turn).held)
    }

    pub fn note(&mut self, done: Box<Done>) {
        let earlier = self.flight(done.turn).done.replace(done);
        assert!(earlier.is_none(), "each offer is settled once");
    }

    /// The oldest, if it is done.
    pub fn land(&mut self) -> Option<(Flight, Done)> {
        let mut flight = self.out.pop_front_if(|flight| flight.done.is_some())?;
        let done = *flight.done.take()?;
        for strand in flight.offer.iter().flat_map(Offer::strands) {
            if let Entry::Occupied(last) = self.strands.entry(self.printer.hash_one(strand))
                && *last.get() == done.turn
            {
                last.remove();
            }
        }
        self.turns.settle(&done);
        Some((flight, done))
    }

    /// Oldest first. The turns must be closed.
    pub fn abandon(self) -> VecDeque<Flight> {
        self.out
    }

    fn flight(&mut self, turn: u64) -> &mut Flight {
        let place = turn.checked_sub(self.turns.next() - self.out.len() as u64);
        &mut self.out[place.expect("each offer is settled once") as usize]
    }
}
