//! The builder's part in a stream. It needs to know of none, since each item has its place.

use crate::{Ack, Item, Place, learner::Acks};
use std::collections::VecDeque;

pub enum WriterInput<I> {
    /// It must follow the one before.
    Append(I),
    Acked(Ack<I>),
    /// The ledger has reached this place.
    Applied(Place),
    /// Nothing has been chosen for a while.
    Stalled,
}

#[derive(Debug, PartialEq, Eq)]
pub enum WriterEffect<I> {
    /// To every voter.
    Send(I),
    /// Every item before this place is certain to reach the ledger.
    Chosen(Place),
    /// A takeover or a reorg has ended its run. The ledger shows which of the items in flight it took.
    Ended,
}

/// For one epoch on one branch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Writer<I> {
    in_flight: VecDeque<I>,
    next: Place,
    acks: Acks,
}

impl<I: Item> Writer<I> {
    /// For a ledger that is at this place.
    pub fn new(next: Place) -> Self {
        Self { in_flight: VecDeque::new(), next, acks: Acks::default() }
    }

    pub fn next(&self) -> Place {
        self.next
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    pub fn step(&mut self, input: WriterInput<I>) -> Vec<WriterEffect<I>> {
        match input {
            WriterInput::Append(item) => {
                assert_eq!(item.place(), self.next, "an item is out of turn");
                self.next = item.end();
                self.in_flight.push_back(item.clone());
                vec![WriterEffect::Send(item)]
            }
            WriterInput::Acked(ack) if ack.end.shares_run_with(self.next) => {
                self.acks.hear(&ack);
                self.release(self.acks.chosen)
            }
            WriterInput::Applied(place) if place.shares_run_with(self.next) => self.release(place),
            WriterInput::Applied(place) if place > self.next => {
                self.in_flight.clear();
                vec![WriterEffect::Ended]
            }
            WriterInput::Acked(_) | WriterInput::Applied(_) => Vec::new(),
            WriterInput::Stalled => self.in_flight.iter().cloned().map(WriterEffect::Send).collect(),
        }
    }

    fn release(&mut self, end: Place) -> Vec<WriterEffect<I>> {
        let chosen = self.in_flight.partition_point(|item| item.place() < end);
        Vec::from_iter(
            self.in_flight.drain(..chosen).next_back().map(|last| WriterEffect::Chosen(last.end())),
        )
    }
}
