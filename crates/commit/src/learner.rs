//! Finds what is chosen from the acceptors' own words, ahead of the ledger.

use crate::{Digest, Item, Place, Process, StreamId, majority, planted};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// A learner that is this far behind leaves the rest to the ledger.
const KEPT: usize = 1024;

/// Each item before `end` is on this process's disk, or in the ledger. Only a process that the stream names sends one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ack<I> {
    pub stream: StreamId,
    /// So a learner need not know of the stream.
    pub voters: usize,
    pub process: Process,
    pub end: Place,
    /// Those that are new in this. A learner may be sent only some, or only what it needs of each.
    pub items: Vec<I>,
}

/// Those of the newest stream. All that an earlier one chose is in the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Acks {
    stream: StreamId,
    ends: BTreeMap<Process, Place>,
    /// Every item before this is chosen, or in the ledger.
    pub chosen: Place,
}

impl Acks {
    /// Says whether it is of the newest stream.
    pub fn hear<I>(&mut self, ack: &Ack<I>) -> bool {
        if ack.stream > self.stream {
            self.stream = ack.stream;
            self.ends.retain(|_, _| planted!(MixedStreams));
        }
        if ack.stream == self.stream {
            let end = self.ends.entry(ack.process).or_default();
            *end = ack.end.max(*end);
            let mut ends = Vec::from_iter(self.ends.values().copied());
            ends.sort_unstable_by(|a, b| b.cmp(a));
            let quorum = majority(ack.voters) - usize::from(planted!(SmallQuorum));
            self.chosen = ends.get(quorum - 1).map_or(self.chosen, |end| self.chosen.max(*end));
        }
        ack.stream == self.stream
    }
}

/// The ledger has gone on without an item that was chosen. That takes more old disks than are tolerated, or a vouch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lost(pub Place);

/// Gives each item once and in order, from whichever is first: the acceptors or the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Learner<I> {
    acks: Acks,
    /// Of the newest stream, from `next` on.
    items: BTreeMap<Place, I>,
    next: Place,
    /// What it has given that the ledger has yet to.
    ahead: VecDeque<(Place, Digest)>,
}

impl<I: Item> Learner<I> {
    /// For one whose ledger is at this place.
    pub fn new(next: Place) -> Self {
        Self { acks: Acks::default(), items: BTreeMap::new(), next, ahead: VecDeque::new() }
    }

    pub fn hear(&mut self, ack: Ack<I>) {
        if ack.stream > self.acks.stream {
            // This one may choose others for their places.
            self.items.retain(|_, _| planted!(StaleItem));
        }
        if self.acks.hear(&ack) {
            for item in ack.items.into_iter().filter(|item| item.place() >= self.next) {
                self.items.entry(item.place()).or_insert(item);
            }
            while self.items.len() > KEPT {
                self.items.pop_last();
            }
        }
    }

    /// The next item, if it is known to be chosen.
    pub fn take(&mut self) -> Option<I> {
        (self.next < self.acks.chosen && self.next.shares_run_with(self.acks.chosen)).then_some(())?;
        let item = self.items.remove(&self.next)?;
        self.ahead.push_back((self.next, item.digest()));
        self.next = item.end();
        Some(item)
    }

    /// The ledger has taken this item. Says whether it is yet to be given.
    pub fn meet(&mut self, item: &impl Item) -> Result<bool, Lost> {
        match self.ahead.pop_front() {
            Some(given) if given == (item.place(), item.digest()) => Ok(false),
            Some((place, _)) => Err(Lost(place)),
            None => self.turn(item.end()).map(|()| true),
        }
    }

    /// The ledger has moved to this place by anything but an item that this learner could have given.
    pub fn turn(&mut self, next: Place) -> Result<(), Lost> {
        if let Some((place, _)) = self.ahead.front() {
            return Err(Lost(*place));
        }
        self.next = next;
        self.items = self.items.split_off(&next);
        Ok(())
    }
}
