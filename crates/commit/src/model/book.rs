//! A ledger with one rule of each kind: a chain of hashes, an item that is never valid, and one that must wait for room.

use crate::{Digest, Hold, Item, Ledger, Place, Register, Voter};
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    #[default]
    Plain,
    /// Another that is as valid.
    Rival,
    Invalid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Frame {
    pub place: Place,
    pub kind: Kind,
    pub previous: Kind,
}

impl Item for Frame {
    fn place(&self) -> Place {
        self.place
    }

    fn end(&self) -> Place {
        Place { index: self.place.index + 1, ..self.place }
    }

    fn digest(&self) -> Digest {
        (self.kind as u128 * 3 + self.previous as u128).to_le_bytes()
    }
}

/// The next place, and the kind of the frame before it.
pub type Tip = (Place, Kind);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Book {
    pub register: Register,
    pub tip: Tip,
    /// Of every branch.
    pub frames: Vec<Frame>,
    /// Frames from this index on must wait.
    pub room: u32,
    pub voters: BTreeSet<Voter>,
}

impl Book {
    /// Says whether it took the frame.
    pub fn extend(&mut self, frame: &Frame) -> bool {
        let mut tip = self.tip;
        let is_taken = self.admit(&mut tip, frame).is_ok();
        self.tip = tip;
        self.frames.extend(is_taken.then_some(frame));
        is_taken
    }
}

impl Ledger for Book {
    type Item = Frame;
    type Tip = Tip;

    fn register(&self) -> &Register {
        &self.register
    }

    fn place(&self) -> Place {
        self.tip.0
    }

    fn tip(&self) -> Tip {
        self.tip
    }

    fn admit(&self, tip: &mut Tip, frame: &Frame) -> Result<(), Hold> {
        if (frame.place, frame.previous) != *tip || frame.kind == Kind::Invalid {
            return Err(Hold::Invalid(String::new()));
        }
        if frame.place.index >= self.room {
            return Err(Hold::NotYet);
        }
        *tip = (frame.end(), frame.kind);
        Ok(())
    }
}
