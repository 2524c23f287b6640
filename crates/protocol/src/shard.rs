//! Shards: equal ranges of one chain's hashed keys.

use crate::{Chain, Slot};
use alloy_primitives::B256;
use serde::{Deserialize, Serialize};
use std::fmt;

/// A chain has at most `2^MAX_SHARD_BITS` shards.
pub const MAX_SHARD_BITS: u8 = 8;

/// The keys of `chain` whose path starts with the `bits`-bit number `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shard {
    pub chain: Chain,
    pub bits: u8,
    pub index: u8,
}

impl Shard {
    /// The shard that holds `path`, of a chain that has `2^bits` of them.
    pub fn of(chain: Chain, bits: u8, path: &B256) -> Self {
        Self { chain, bits, index: ((u16::from(path[0]) << bits) >> 8) as u8 }
    }

    /// The shard that stores the chain's block of `slot`.
    pub fn of_block(chain: Chain, bits: u8, slot: Slot) -> Self {
        Self { chain, bits, index: (slot % (1 << bits)) as u8 }
    }

    pub fn all(chain: Chain, bits: u8) -> impl Iterator<Item = Self> {
        (0..1u16 << bits).map(move |index| Self { chain, bits, index: index as u8 })
    }

    pub fn contains(&self, path: &B256) -> bool {
        Self::of(self.chain, self.bits, path) == *self
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "shard {} of {} of chain {}", u16::from(self.index) + 1, 1u16 << self.bits, self.chain)
    }
}
