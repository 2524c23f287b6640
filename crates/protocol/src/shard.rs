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

    pub fn stores_block(self, slot: Slot) -> bool {
        self == Self::of_block(self.chain, self.bits, slot)
    }

    pub fn all(chain: Chain, bits: u8) -> impl Iterator<Item = Self> {
        (0..1u16 << bits).map(move |index| Self { chain, bits, index: index as u8 })
    }

    pub fn contains(&self, path: &B256) -> bool {
        Self::of(self.chain, self.bits, path) == *self
    }

    /// The shard that this one is part of, in a division that is no finer.
    pub fn ancestor(self, bits: u8) -> Self {
        Self { bits, index: (u16::from(self.index) >> (self.bits - bits)) as u8, ..self }
    }

    /// Its parts in a division that is no coarser, in order.
    pub fn parts(self, bits: u8) -> impl ExactSizeIterator<Item = Self> + Clone + use<> {
        let (first, count) = (u16::from(self.index) << (bits - self.bits), 1 << (bits - self.bits));
        (first..first + count).map(move |index| Self { bits, index: index as u8, ..self })
    }

    /// Whether `other` is this shard or a part of it.
    pub fn includes(self, other: Self) -> bool {
        self.bits <= other.bits && other.bits <= MAX_SHARD_BITS && other.ancestor(self.bits) == self
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.includes(other) || other.includes(self)
    }

    /// Whether each of its keys is in one of `shards`, whatever their sizes.
    pub fn is_covered_by(self, shards: &[Self]) -> bool {
        shards.iter().any(|shard| shard.includes(self))
            || shards.iter().any(|shard| self.includes(*shard))
                && self.parts(self.bits + 1).all(|half| half.is_covered_by(shards))
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "shard {} of {} of chain {}", u16::from(self.index) + 1, 1u16 << self.bits, self.chain)
    }
}
