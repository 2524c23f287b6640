//! What a follower of the settlement log sees, in the order committed.

use crate::{ChainRoots, Epoch, Frame, FrameHash, RecordHash, RecordHeader, Slot, SlotEnv, UnknownRules};
use alloy_primitives::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A place in the log's committed order. It only grows, reorgs included.
pub type LogIndex = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// Comes first, and again if the follower fell too far behind to continue: forget all that is not final.
    /// `base` is final, and `open` is the slot on top of it. The events that lead from there to the log's
    /// present follow, and then [`Event::CaughtUp`].
    Start {
        base: Arc<RecordHeader>,
        open: SlotEnv,
    },
    /// The follower has seen everything that was committed when it started. `redo` is the current
    /// branch's, if that is not finished, and `redo_cursor` is how far it has got.
    CaughtUp {
        lease: Lease,
        redo: Option<Arc<Redo>>,
        redo_cursor: u64,
    },
    /// A builder took over, or the log fenced one.
    Epoch(Lease),
    /// The builder is alive.
    Heartbeat,
    Frame(Arc<Frame>),
    Sealed {
        record: Arc<RecordHeader>,
        next: SlotEnv,
    },
    /// Every chain of this slot and of all earlier ones is verified. `roots` is by chain index.
    Verified {
        slot: Slot,
        roots: Arc<[ChainRoots]>,
    },
    Final {
        slot: Slot,
    },
    Reorg(Arc<Reorg>),
}

impl Event {
    /// Fails if it opens a slot whose rules this release does not know.
    pub fn check_rules(&self) -> Result<(), UnknownRules> {
        match self {
            Self::Start { open, .. } | Self::Sealed { next: open, .. } => open.rules.check(),
            Self::Reorg(reorg) => reorg.open.rules.check(),
            _ => Ok(()),
        }
    }
}

/// The right to append frames and seals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub epoch: Epoch,
    /// The builder's node name. `None` at genesis and after a fence.
    pub holder: Option<String>,
}

/// Abandons the open slot and every record after `fork`, on all chains in one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reorg {
    /// The newest record that stays.
    pub fork: Arc<RecordHeader>,
    /// The slot that opens on top of it, on the new branch.
    pub open: SlotEnv,
    /// The abandoned records, oldest first.
    pub dropped: Vec<RecordHash>,
    pub redo: Arc<Redo>,
}

/// The transactions that a new branch must deal with, in order. Frames count their way through them, and a
/// frame that leaves the count where it was holds new transactions, of other senders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redo {
    /// Competing transactions, the abandoned frames, and then what an earlier redo had not reached.
    pub sources: Vec<RedoSource>,
    /// Verifiers found a record invalid. Builders distrust their views, check every result, and
    /// recover every signature themselves.
    pub after_invalid_record: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RedoSource {
    /// A signed transaction.
    Competing(Bytes),
    /// `count` transactions of an abandoned frame, after its first `skip`.
    Abandoned { frame: FrameHash, skip: u64, count: u64 },
}

impl RedoSource {
    pub fn transactions(&self) -> u64 {
        match self {
            Self::Competing(_) => 1,
            Self::Abandoned { count, .. } => *count,
        }
    }
}

impl Redo {
    pub fn transactions(&self) -> u64 {
        self.sources.iter().map(RedoSource::transactions).sum()
    }

    /// What is left once `cursor` transactions are dealt with.
    pub fn remaining(&self, mut cursor: u64) -> impl Iterator<Item = RedoSource> {
        self.sources.iter().filter_map(move |source| {
            let done = cursor.min(source.transactions());
            cursor -= done;
            match *source {
                _ if done == source.transactions() => None,
                RedoSource::Abandoned { frame, skip, count } => {
                    Some(RedoSource::Abandoned { frame, skip: skip + done, count: count - done })
                }
                RedoSource::Competing(_) => Some(source.clone()),
            }
        })
    }
}
