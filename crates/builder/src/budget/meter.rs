//! Counts what each frame adds to its slot. It must see them in order.

use super::seen::Seen;
use flotilla_engine::Load;
use flotilla_protocol::{Batch, Chain, Charge, Key, StateReader, weight};
use foldhash::HashSet;

/// These take a fiftieth of a slot's footprint even if all count as distinct, so a quiet network does not tell them apart.
pub const FEW_LISTINGS: u64 = 1 << 17;

#[derive(Default)]
pub struct Meter {
    listings: u64,
    seen: Seen,
    codes: HashSet<(Chain, Key)>,
}

/// What one frame adds.
#[derive(Clone, Copy)]
pub struct Usage {
    pub gas: u64,
    /// Of code, only what no earlier frame of the slot has run.
    pub(super) load: Load,
    pub(super) listings: u64,
    /// At least as many as are new to the slot.
    pub(super) keys: u64,
}

impl Meter {
    /// `state` must have the frame's changes. If it has let some of the code go, the engine's count is no less.
    pub fn measure(&mut self, batch: &Batch, load: Load, state: &impl StateReader) -> Usage {
        let (before, mut keys, mut code_bytes) = (self.listings, 0, Some(0));
        for (chain, changes) in &batch.changes {
            let listed = (changes.reads.len() + changes.writes.len()) as u64;
            self.listings += listed;
            keys += if self.listings < FEW_LISTINGS {
                listed
            } else {
                self.seen.count_new(*chain, changes.keys())
            };
            // Code sorts last.
            let is_code = |key: &&Key| matches!(key, Key::Code(_));
            let written = changes.writes.iter().rev().map(|(key, _)| key).take_while(is_code);
            let codes = changes.reads.iter().rev().take_while(is_code).chain(written);
            // Nearly every frame runs the same few contracts, and a witness holds each once.
            for key in codes.filter(|key| self.codes.insert((*chain, **key))) {
                code_bytes =
                    code_bytes.and_then(|sum| Some(sum + state.get(*chain, key)?.as_code().len() as u64));
            }
        }
        Usage {
            gas: batch.transactions.iter().map(|included| included.executed.gas_used).sum(),
            load: Load {
                weight: load.weight + weight::frame(batch.dropped.len()),
                code_bytes: code_bytes.unwrap_or(load.code_bytes),
            },
            listings: self.listings - before,
            keys,
        }
    }

    pub fn next_slot(&mut self) {
        *self = Self { seen: std::mem::take(&mut self.seen).emptied(), ..Self::default() };
    }
}

impl Usage {
    /// For its frame to state. `load` is the engine's.
    pub fn charge(&self, load: Load) -> Charge {
        let stated = |amount: u64| amount.try_into().unwrap_or(u32::MAX);
        Charge { weight: stated(load.weight), listings: stated(self.listings) }
    }
}
