//! Executing a reorg's transactions again, in their old order. Only `load` does I/O.
//!
//! The only durable progress is in the log: each frame's cursor, and the places that it deals with beyond that. So a
//! builder that takes over, or that loses frames to a second reorg, simply starts a new queue from what is owed.
//!
//! New transactions wait for the redo, but not for long. Once the competing transactions are done and the
//! redo's senders are known, the others' transactions get frames of their own between the redo's. So nobody
//! can cancel their own revoked transaction with a new one, and a long redo does not stop the network.

mod chunk;
mod claims;
mod effort;
mod load;
mod orphans;
mod pass;
mod queue;
mod schedule;
mod solo;
mod survey;
#[cfg(test)]
mod tests;
mod times;
mod veil;

pub use chunk::{Chunk, Source};
pub use claims::Claims;
pub use load::Loader;
pub use orphans::refuse_orphans;
pub use queue::{Hold, RUN_AHEAD, RedoQueue, Settled};
pub use schedule::{GRACE, Phase, Schedule};
#[cfg(test)]
pub use survey::Survey;
pub use times::Times;
pub use veil::Veil;

use alloy_primitives::map::B256Set;
use flotilla_protocol::{FrameHash, Redo, RedoSource};
use std::{sync::Arc, time::Duration};

/// How long after a reorg all new transactions wait for its redo.
const PATIENCE: Duration = Duration::from_millis(500);
/// A longer redo than this is unlikely to end in that time, so nothing is gained by waiting for it.
const SHORT_REDO: u64 = 1 << 16;

/// How long all new transactions wait for a redo that has this many left.
pub fn patience(transactions: u64) -> Duration {
    if transactions <= SHORT_REDO { PATIENCE } else { Duration::ZERO }
}

#[derive(Clone)]
pub struct RedoStart {
    pub redo: Arc<Redo>,
    pub cursor: u64,
    /// How many transactions, from the cursor on, may be what stopped the previous builder.
    pub suspects: u64,
    /// Whether the redo has outlived two builders, so that its trial gets more time.
    pub is_thorough: bool,
    /// Whether an earlier release may have built some of its frames. Those need not list who signed an authorization.
    pub may_be_old: bool,
    /// How much longer all new transactions wait.
    pub patience: Duration,
}

impl RedoStart {
    /// The sources that are left, each with its first place.
    pub fn sources(&self) -> impl Iterator<Item = (u64, RedoSource)> {
        self.redo.remaining(self.cursor)
    }

    /// How many abandoned frames those are of, which measures what they cost to build.
    fn frames(&self) -> u32 {
        B256Set::from_iter(self.sources().filter_map(|(_, source)| frame_of(&source))).len() as u32
    }
}

fn frame_of(source: &RedoSource) -> Option<FrameHash> {
    if let RedoSource::Abandoned { frame, .. } = source { Some(*frame) } else { None }
}
