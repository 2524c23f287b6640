//! What is open of each budget at one moment, for a worker to take its frame's limits from.

use super::{LIGHT_GAS, PARTS};
use flotilla_engine::{Limits, Load, Order};
use flotilla_protocol::{
    FRAME_CODE_BYTES, FRAME_WEIGHT, MAX_FRAME_GAS, MAX_TX_CHAIN_WEIGHT, MAX_TX_CODE_BYTES, MAX_TX_KEYS,
    MAX_TX_WEIGHT, weight,
};
use std::{ops::Sub, time::Duration};

#[derive(Clone, Copy)]
pub struct Room {
    pub(super) gas: u64,
    pub(super) memory: u64,
    pub(super) block_bytes: u64,
    pub(super) slot_bytes: u64,
    pub(super) weight: u64,
    pub(super) code_bytes: u64,
}

/// The most that some frames have used, as known at their commits, before the [meter](super::Meter) has seen their keys.
#[derive(Clone, Copy, Default)]
pub struct Spent {
    frames: u64,
    gas: u64,
    weight: u64,
    code_bytes: u64,
}

impl Room {
    pub fn after(self, Spent { frames, gas, weight, code_bytes }: Spent) -> Self {
        let (keys, bytes) = (weight / weight::KEY, weight::most_bytes(weight));
        Self {
            gas: self.gas.saturating_sub(gas),
            memory: self.memory.saturating_sub(weight::footprint(frames * PARTS, keys, keys, code_bytes)),
            block_bytes: self.block_bytes.saturating_sub(bytes),
            slot_bytes: self.slot_bytes.saturating_sub(bytes),
            weight: self.weight.saturating_sub(weight),
            code_bytes: self.code_bytes.saturating_sub(code_bytes),
        }
    }

    /// The next frame's, or `None` if there is no room for one.
    pub fn limits(self) -> Option<Limits> {
        let Self { gas, memory, code_bytes: code, .. } = self;
        let (block, slot) =
            (weight::within(self.block_bytes), weight::within(self.slot_bytes).min(self.weight));
        let fits_any = memory >= weight::footprint(0, MAX_TX_KEYS, MAX_TX_KEYS, 0)
            && slot >= MAX_TX_WEIGHT
            && block >= MAX_TX_CHAIN_WEIGHT
            && code >= MAX_TX_CODE_BYTES;
        // The frame may have this much of both, even if all its weight is keys.
        let each = memory / weight::footprint(0, 1, 1, weight::KEY) * weight::KEY;
        let load = Load {
            weight: FRAME_WEIGHT.min(each).min(slot).min(block),
            code_bytes: FRAME_CODE_BYTES.min(each).min(code),
        };
        (load.weight > 0 && load.code_bytes > 0).then(|| Limits {
            gas: gas.min(MAX_FRAME_GAS),
            transaction_gas: if fits_any { u64::MAX } else { LIGHT_GAS },
            load,
            time: Duration::MAX,
            order: Order::Free,
        })
    }
}

impl Spent {
    /// The frame may yet get a [marker](crate::redo::FeeRecipient) in each part.
    pub fn and_frame(self, gas: u64, load: Load, dropped: usize) -> Self {
        Self {
            frames: self.frames + 1,
            gas: self.gas + gas,
            weight: self.weight + load.weight + weight::frame(dropped) + PARTS * weight::KEY,
            code_bytes: self.code_bytes + load.code_bytes,
        }
    }
}

impl Sub for Spent {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            frames: self.frames - earlier.frames,
            gas: self.gas - earlier.gas,
            weight: self.weight - earlier.weight,
            code_bytes: self.code_bytes - earlier.code_bytes,
        }
    }
}
