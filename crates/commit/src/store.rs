//! What a voter keeps on its disk for streams.

use crate::{Evidence, Item, Place, Process, Question, StreamId, Tail, planted};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// These are synced in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record<I> {
    /// With what the disk showed then, once its peers had said what they know against it.
    Started(Process, Evidence),
    Accepted(StreamId, I),
}

/// What follows from the records.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Store<I> {
    /// From the last that accepted anything, oldest first.
    starts: Vec<(Process, Evidence)>,
    /// The newest in which it accepted anything, and how far.
    stream: StreamId,
    end: Place,
    /// Those of that stream that the ledger may lack. They are consecutive from a place that the ledger has reached.
    items: VecDeque<I>,
}

impl<I> Default for Store<I> {
    fn default() -> Self {
        Self { starts: Vec::new(), stream: 0, end: Place::default(), items: VecDeque::new() }
    }
}

impl<I: Item> Store<I> {
    pub fn apply(&mut self, record: Record<I>) {
        match record {
            Record::Started(process, evidence) => self.starts.push((process, evidence)),
            Record::Accepted(stream, item) => {
                if stream != self.stream {
                    self.starts.drain(..self.starts.len().saturating_sub(1));
                }
                // Either the last stream has closed, or the ledger has passed all that was here.
                if (stream, item.place()) != (self.stream, self.end) {
                    self.items.clear();
                }
                (self.stream, self.end) = (stream, item.end());
                self.items.push_back(item);
            }
        }
    }

    /// Lets go of what a ledger at this place has.
    pub fn trim(&mut self, place: Place) {
        while self.items.pop_front_if(|item| item.place() < place).is_some() {}
    }

    /// Takes out the first item that a start finds without its body, and all after it. None of them was acknowledged,
    /// unless the disk has lost something.
    pub fn keep_whole(&mut self, has_body: impl Fn(&I) -> bool) -> Vec<I> {
        let Some(torn) = self.items.iter().position(|item| !has_body(item)) else { return Vec::new() };
        self.end = self.items[torn].place();
        self.items.split_off(torn).into()
    }

    /// What was accepted in this stream, from a place on.
    pub fn items(&self, stream: StreamId, from: Place) -> impl Iterator<Item = &I> {
        let first = self.items.partition_point(|item| stream != self.stream || item.place() < from);
        self.items.range(first..)
    }

    /// A disk is only as good as its weakest start since the stream named it, however the voter has caught up with Raft.
    pub(crate) fn tail(&self, Question { stream, named, .. }: Question) -> Tail {
        let since = self.starts.iter().position(|(process, _)| *process == named);
        let later = since.map(|since| self.starts[since + 1..].iter().map(|(_, evidence)| *evidence));
        let weakest = later.map(|mut all| if planted!(LastStartOnly) { all.next_back() } else { all.min() });
        Tail {
            // What an earlier stream left was never chosen, or is in the ledger.
            end: if self.stream >= stream { self.end } else { Place::default() },
            evidence: weakest.map_or(Evidence::Suspect, |it| it.unwrap_or(Evidence::Proven)),
        }
    }

    /// The newest stream in which it accepted anything, and how far. That only rises.
    pub fn reach(&self) -> (StreamId, Place) {
        (self.stream, self.end)
    }
}
