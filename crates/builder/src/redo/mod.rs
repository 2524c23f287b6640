//! Executing a reorg's transactions again, in their old order and slots. Only `load` does I/O.
//!
//! The only durable progress is each frame's cursor in the log. So a builder that takes over, or that loses frames to a
//! second reorg, simply starts a new queue from what is owed.
//!
//! A new transaction passes only if its keys do not conflict with what is owed. So only a competing transaction, or a
//! read of fresh randomness, can change a revoked one's result. `journal/ordered-redo.md` has the reasons.

mod chunk;
mod cost;
mod fees;
mod halfway;
mod kept;
mod lent;
mod load;
mod owed;
mod passing;
mod probation;
mod queue;
mod review;
mod slots;
mod survey;
#[cfg(test)]
mod tests;

pub use chunk::{Chunk, Source};
pub use cost::TIME_BUDGET;
pub use fees::FeeRecipient;
pub use halfway::Halfway;
pub use kept::{Keepsake, Kept};
pub use lent::{Lent, Returned};
pub use load::Loader;
pub use owed::OwedKeys;
pub use passing::{Pass, Passing};
pub use queue::{LENT_TRANSACTIONS, Progress, RUN_AHEAD, RedoQueue, Setting};
pub use slots::Slots;
pub use survey::Survey;

use flotilla_protocol::{FrameHash, Redo, RedoSource};
use std::sync::Arc;

#[derive(Clone)]
pub struct RedoStart {
    pub redo: Arc<Redo>,
    pub cursor: u64,
    /// How many transactions, from the cursor on, may be what stopped the previous builder.
    pub suspects: u64,
    /// Those that the open slot has already.
    pub open_frames: Vec<FrameHash>,
    pub fee_recipient: Option<FeeRecipient>,
}

impl RedoStart {
    /// The place after the last competing transaction. A restore or a further reorg can put some after abandoned frames.
    fn competing_until(&self) -> u64 {
        let competing = self.redo.placed().filter(|(_, source)| matches!(source, RedoSource::Competing(_)));
        competing.last().map_or(0, |(places, _)| places.end)
    }

    /// The sources that are left, each with its first place.
    pub fn sources(&self) -> impl Iterator<Item = (u64, RedoSource)> {
        self.redo.remaining(self.cursor)
    }

    /// The sources that list the keys of those. A slot lists each read once, perhaps in a frame that is already redone.
    pub fn key_sources(&self) -> impl Iterator<Item = (u64, RedoSource)> {
        let first = Slots::of(&self.redo).around(self.cursor).start;
        self.redo.placed().filter_map(move |(places, source)| {
            let has_keys = matches!(source, RedoSource::Competing(_) | RedoSource::Abandoned { .. });
            (has_keys && places.start >= first).then(|| (places.start, source.clone()))
        })
    }
}
