//! Streams, their items, and the ledger's part in them.

use crate::planted;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Rises from 1.
pub type StreamId = u64;
pub type Voter = u64;
/// One start of a voter. It is drawn at random, so no other voter has it either.
pub type Process = u64;
/// Tells an item from any other for its place.
pub type Digest = [u8; 16];

/// Where an item goes. The ledger's only rises, through takeovers and reorgs too, so no place is ever used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    pub epoch: u64,
    pub branch: u64,
    pub slot: u64,
    pub index: u32,
}

impl Place {
    /// Whether both are of one builder's run on one branch, as all of a stream's items are.
    pub fn shares_run_with(self, other: Self) -> bool {
        (self.epoch, self.branch) == (other.epoch, other.branch)
    }
}

/// A frame or a seal.
pub trait Item: Clone {
    fn place(&self) -> Place;
    /// The next item's place.
    fn end(&self) -> Place;
    fn digest(&self) -> Digest;
}

/// An item with nothing in it.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub place: Place,
    pub end: Place,
    pub digest: Digest,
}

impl Item for Span {
    fn place(&self) -> Place {
        self.place
    }

    fn end(&self) -> Place {
        self.end
    }

    fn digest(&self) -> Digest {
        self.digest
    }
}

/// The log's state machine, as far as one voter has applied it.
pub trait Ledger {
    type Item: Item;
    /// What decides whether an item may come next.
    type Tip: Clone;

    fn register(&self) -> &Register;
    /// That of the next item.
    fn place(&self) -> Place;
    fn tip(&self) -> Self::Tip;

    /// Moves a tip that may be ahead of the ledger's, or leaves it unchanged.
    ///
    /// A yes is a promise: whatever else is applied while the stream is open, the ledger takes the item in its turn.
    fn admit(&self, tip: &mut Self::Tip, item: &Self::Item) -> Result<(), Hold>;
}

/// Why an item cannot come next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Hold {
    /// A later entry may allow it, as finality does when it makes room.
    NotYet,
    Invalid(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stream {
    pub id: StreamId,
    /// Every voter, and its process if that was up. No other process takes part, so none needs to recall an echo or a stop.
    pub members: BTreeMap<Voter, Option<Process>>,
}

impl Stream {
    pub fn names(&self, process: Process) -> bool {
        self.members.values().any(|named| *named == Some(process))
    }
}

/// The ledger keeps this. While a stream is open, it refuses all that would move its tip or change its voters, but for that
/// stream's items.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Register {
    newest: StreamId,
    open: Option<Stream>,
}

impl Register {
    pub fn stream(&self) -> Option<&Stream> {
        self.open.as_ref()
    }

    pub fn is_unused(&self) -> bool {
        self.newest == 0
    }

    pub fn next_id(&self) -> StreamId {
        self.newest + 1
    }

    /// Whether the ledger takes what was accepted in this stream. A later one may have chosen another item for the place.
    pub fn takes_from(&self, id: StreamId) -> bool {
        self.open.as_ref().is_some_and(|open| open.id == id || planted!(LateItem))
    }

    /// Says whether it is open now. Its members must be the voters.
    pub fn open(&mut self, stream: &Stream) -> bool {
        if self.open.is_none() && stream.id >= self.next_id() {
            (self.newest, self.open) = (stream.id, Some(stream.clone()));
        }
        self.open.as_ref() == Some(stream)
    }

    /// Says whether it is closed now. `end` is what a [`Survey`](crate::Survey) that stopped it found, and `place` is the ledger's.
    pub fn close(&mut self, id: StreamId, end: Place, place: Place) -> bool {
        self.open.take_if(|open| open.id == id && (place >= end || planted!(TailNotCopied)));
        id <= self.newest && self.open.as_ref().is_none_or(|open| open.id != id)
    }
}
