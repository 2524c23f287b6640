//! What the open slot has room for. Every frame, of new work or of a redo, gets its limits here. No I/O.
//!
//! Half of each budget is open from the start of a slot, and the rest opens evenly until its seal. So traffic that
//! could fill a slot at once is slowed, and the pool's other lines keep their turns.

mod meter;
mod room;
mod seen;

pub use meter::{Meter, Usage};
pub use room::{Room, Spent};

use flotilla_engine::{Limits, Load};
use flotilla_protocol::{
    LEAST_GAS_PER_KEY, MAX_BLOCK_BYTES, MAX_CODE_BYTES_PER_GAS, MAX_FRAME_OVERHEAD, MAX_SLOT_BYTES,
    MAX_SLOT_CODE_BYTES, MAX_SLOT_FOOTPRINT, MAX_SLOT_WEIGHT, MAX_TX_CHAIN_WEIGHT, MAX_TX_CODE_BYTES,
    MAX_TX_KEYS, MAX_TX_WEIGHT, MAX_WEIGHT_PER_GAS, Params, RecordHeader, Settings, Slot, weight,
};
use std::{ops::Add, time::Duration};

/// Everyone waits while a budget is overdrawn. So when the heaviest transaction would overdraw one, those that ask
/// for more gas than this wait instead.
const LIGHT_GAS: u64 = 1_000_000;
const USABLE_CODE_BYTES: u64 = MAX_SLOT_CODE_BYTES - MAX_TX_CODE_BYTES;
/// The most in a frame.
const PARTS: u64 = flotilla_protocol::MAX_CHAINS as u64;

/// What the slot's frames have used, committed or not.
#[derive(Default)]
pub struct Budget {
    slot: Slot,
    settings: Option<Settings>,
    gas: u64,
    load: Load,
    /// Counts a key once for each frame that lists it.
    listings: u64,
    /// At least as many as the distinct ones.
    keys: u64,
    /// The slot's weight before each frame.
    weights: Vec<u64>,
    /// That of the frames from before this run, in a redo.
    inherited_weight: u64,
}

/// What a redo's abandoned frames used, so the rest of it will need as much again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reserve {
    pub gas: u64,
    pub weight: u64,
    pub listings: u64,
    /// At least as many as the distinct ones.
    pub keys: u64,
    pub code_bytes: u64,
    /// No chain's block gets more.
    pub block_bytes: u64,
    pub slot_bytes: u64,
}

impl Add for Reserve {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            gas: self.gas.saturating_add(other.gas),
            weight: self.weight + other.weight,
            listings: self.listings + other.listings,
            keys: self.keys + other.keys,
            code_bytes: self.code_bytes + other.code_bytes,
            block_bytes: self.block_bytes + other.block_bytes,
            slot_bytes: self.slot_bytes + other.slot_bytes,
        }
    }
}

impl Budget {
    /// The log does not say what another builder's frames have used, so they count as the most that they could.
    pub fn after(committed: &RecordHeader) -> Self {
        let gas = committed.gas_used();
        let frames = u64::from(committed.frames) * MAX_FRAME_OVERHEAD;
        let weight = gas.saturating_mul(MAX_WEIGHT_PER_GAS).saturating_add(frames);
        let load = Load { weight, code_bytes: gas.saturating_mul(MAX_CODE_BYTES_PER_GAS) };
        let keys = gas / LEAST_GAS_PER_KEY;
        Self { load, listings: keys, keys, ..Self::in_redo(committed) }
    }

    /// The rest of a redone slot has fitted beside its first frames before, and must not be crowded out by a guess at
    /// those. So they count only for their number, gas and stored bytes, which are the limits that readers apply.
    /// They are read before the next frame. Their weight then counts too, and their keys and code count against new
    /// transactions, as part of the [`Reserve`].
    pub fn in_redo(committed: &RecordHeader) -> Self {
        let load = Load { weight: u64::from(committed.frames) * weight::FRAME, code_bytes: 0 };
        let weights = vec![0; committed.frames as usize];
        Self {
            slot: committed.slot(),
            settings: committed.env.settings,
            gas: committed.gas_used(),
            load,
            weights,
            ..Self::default()
        }
    }

    /// Counts the weight that a slot's frames from before this run state, if it is still open.
    pub fn inherit(&mut self, (slot, weight): (Slot, u64)) {
        if slot == self.slot {
            self.inherited_weight = weight;
        }
    }

    pub fn next_slot(&mut self, settings: Option<Settings>) {
        *self = Self { slot: self.slot + 1, settings: self.settings.max(settings), ..Self::default() };
    }

    /// Whether any transaction could start a frame, however early in the slot.
    pub fn is_ample(&self, params: &Params, committed: &RecordHeader) -> bool {
        self.limits(params, committed, Duration::MAX).is_some_and(|limits| limits.transaction_gas > LIGHT_GAS)
    }

    /// The next frame's limits, or `None` if there is no room for one yet. `committed` is the log's open slot.
    pub fn limits(&self, params: &Params, committed: &RecordHeader, until_seal: Duration) -> Option<Limits> {
        self.room(params, committed, until_seal).limits()
    }

    pub fn room(&self, params: &Params, committed: &RecordHeader, until_seal: Duration) -> Room {
        let code = opened(USABLE_CODE_BYTES, params, until_seal).saturating_sub(self.load.code_bytes);
        self.room_with(params, committed, until_seal, Reserve::default(), code)
    }

    /// The same for new transactions in a redo, which must leave room for all that it `owes` this slot. None of that
    /// `asks` for more gas.
    pub fn limits_beside_redo(
        &self,
        params: &Params,
        committed: &RecordHeader,
        owes: Reserve,
        asks: u64,
    ) -> Option<Limits> {
        // Half of any other budget holds two of the heaviest transactions, so new ones get only the first half.
        let limits = self.room_with(params, committed, Duration::MAX, owes, u64::MAX).limits()?;
        let needed = owes.code_bytes + if asks > LIGHT_GAS { MAX_TX_CODE_BYTES } else { 1 };
        let spare = USABLE_CODE_BYTES.checked_sub(self.load.code_bytes + needed)?;
        let code_bytes = limits.load.code_bytes.min(spare / 16);
        let for_last = spare - code_bytes;
        let most_gas =
            if for_last >= MAX_TX_CODE_BYTES { u64::MAX } else { for_last / MAX_CODE_BYTES_PER_GAS };
        (most_gas >= LIGHT_GAS).then(|| Limits {
            gas: limits.gas.min(self.gas_left(params).saturating_sub(owes.gas.saturating_add(asks))),
            transaction_gas: limits.transaction_gas.min(most_gas),
            load: Load { code_bytes, ..limits.load },
            ..limits
        })
    }

    fn room_with(
        &self,
        params: &Params,
        committed: &RecordHeader,
        until_seal: Duration,
        owes: Reserve,
        code_bytes: u64,
    ) -> Room {
        let open = |most: u64, last_transaction: u64, used: u64| {
            opened(most - last_transaction, params, until_seal).saturating_sub(used)
        };
        let last_weight = MAX_TX_WEIGHT + MAX_FRAME_OVERHEAD;
        let last_footprint = weight::footprint(PARTS, MAX_TX_KEYS, MAX_TX_KEYS, MAX_TX_CODE_BYTES);
        let memory = open(
            MAX_SLOT_FOOTPRINT,
            last_footprint,
            self.footprint() + weight::footprint(0, owes.listings, owes.keys, owes.code_bytes),
        );
        let (in_block, in_slot) = self.stored(committed);
        let last_in_block = weight::most_bytes(MAX_TX_CHAIN_WEIGHT + MAX_FRAME_OVERHEAD);
        Room {
            gas: self.gas_left(params),
            memory,
            block_bytes: open(MAX_BLOCK_BYTES, last_in_block, in_block + owes.block_bytes),
            slot_bytes: open(MAX_SLOT_BYTES, weight::most_bytes(last_weight), in_slot + owes.slot_bytes),
            weight: open(
                MAX_SLOT_WEIGHT,
                last_weight,
                self.load.weight + self.inherited_weight + owes.weight,
            ),
            code_bytes,
        }
    }

    /// In the whole slot, which may be more than one frame can use.
    fn gas_left(&self, params: &Params) -> u64 {
        params.settings(self.settings).slot_gas_limit.saturating_sub(self.gas)
    }

    fn footprint(&self) -> u64 {
        weight::footprint(self.weights.len() as u64 * PARTS, self.listings, self.keys, self.load.code_bytes)
    }

    /// The most bytes that any chain's block can hold, and all together. A frame's weight stands for its bytes until
    /// the log has it.
    fn stored(&self, committed: &RecordHeader) -> (u64, u64) {
        let (blocks, frames) = match committed.slot() == self.slot {
            true => (&committed.blocks[..], committed.frames),
            false => (&[][..], 0),
        };
        let bytes = || blocks.iter().map(|block| block.bytes);
        let uncommitted = self.weights.get(frames as usize).map_or(0, |before| self.load.weight - before);
        let uncommitted = weight::most_bytes(uncommitted);
        (bytes().max().unwrap_or(0) + uncommitted, bytes().sum::<u64>() + uncommitted)
    }

    pub fn spend(&mut self, Usage { gas, load, listings, keys }: Usage) {
        self.weights.push(self.load.weight);
        (self.gas, self.load) = (self.gas + gas, self.load + load);
        (self.listings, self.keys) = (self.listings + listings, self.keys + keys);
    }
}

fn opened(usable: u64, params: &Params, until_seal: Duration) -> u64 {
    let left = until_seal.as_millis().min(params.slot_ms.into());
    usable - (u128::from(usable / 2) * left / u128::from(params.slot_ms.max(1))) as u64
}

#[cfg(test)]
mod tests;
