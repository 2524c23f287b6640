//! The frames that workers have, from their offers until those are settled. No I/O.
//!
//! A signer's transactions are in at most one offer's queues at a time. Those that come meanwhile wait here.

use crate::{
    assembler::Encoded,
    effect::Effect,
    pending::Pending,
    pool::Offer,
    turns::{Done, Manner, Plan, Turns},
};
use alloy_primitives::Address;
use flotilla_probe::{Step, step};
use flotilla_protocol::Refusal;
use foldhash::HashMap;
use std::{
    collections::{VecDeque, hash_map::Entry},
    time::Instant,
};
use tokio::sync::oneshot;

pub struct Flights {
    pub turns: Turns,
    /// Oldest first.
    out: VecDeque<Flight>,
    /// The last turn in which each is on offer, by its [`print`].
    signers: HashMap<u64, u64>,
}

pub struct Flight {
    pub began: Instant,
    manner: Manner,
    /// `None` for a redo's frame.
    pub offer: Option<Offer>,
    /// Its signers' later transactions, each with its refusal if a trial has set it aside.
    pub held: Vec<(Pending, Option<Refusal>)>,
    pub encoded: oneshot::Receiver<Encoded>,
    done: Option<Box<Done>>,
}

/// It hashes faster than the address. Two signers that shared one would only share their waits.
fn print(signer: Address) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|at| signer[19 - at]))
}

impl Flights {
    pub fn new(turns: Turns) -> Self {
        Self { turns, out: VecDeque::new(), signers: HashMap::default() }
    }

    pub fn len(&self) -> usize {
        self.out.len()
    }

    pub fn is_empty(&self) -> bool {
        self.out.is_empty()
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
        self.signers.extend(offer.iter().flat_map(Offer::signers).map(|signer| (print(signer), turn)));
        let (task, encoded) = self.turns.task(plan);
        self.out.push_back(Flight { began: now, manner, offer, held: Vec::new(), encoded, done: None });
        effects.push(Effect::Execute(task.into()));
    }

    /// Where to put a transaction whose signer is on offer.
    pub fn holder_of(&mut self, pending: &Pending) -> Option<&mut Vec<(Pending, Option<Refusal>)>> {
        let turn = *self.signers.get(&print(pending.sender().1))?;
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
        for signer in flight.offer.iter().flat_map(Offer::signers) {
            if let Entry::Occupied(last) = self.signers.entry(print(signer))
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
