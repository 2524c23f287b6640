//! How a node's shards are cut into tablets, and how its `cache_mib` is spent.
//!
//! The leaves themselves are cached by the operating system, which gives that memory back when it is needed.

use crate::state::Size;
use flotilla_protocol::{MAX_SHARD_BITS, Shard};

/// A node has up to this many tablets, unless it has more shards.
const TABLETS: usize = 128;
/// A bucket's two hashes in the tree, and its offset in the table.
const BYTES_PER_BUCKET: u64 = 72;
/// Fewer leaves than this in a bucket would save little hashing.
const BUCKET_LEAVES: u64 = 4;
/// Leaves a small tablet room to grow until its table is next written.
const MIN_LEVELS: u32 = 9;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    bytes: u64,
    /// A tablet has this many more bits than its shard, if a shard could have so many.
    tablet_bits: u8,
    /// The size of all the node's state.
    state_bytes: u64,
}

impl Budget {
    pub fn new(cache_mib: u64, shards: usize) -> Self {
        Self { bytes: cache_mib.max(1).saturating_mul(1 << 20), tablet_bits: 0, state_bytes: 0 }
            .for_shards(shards)
    }

    /// The budget of a node that has this many shards.
    pub fn for_shards(self, shards: usize) -> Self {
        Self { tablet_bits: (TABLETS / shards.max(1)).max(1).ilog2() as u8, ..self }
    }

    /// The budget of a node that has this much state.
    pub fn holding(self, state_bytes: u64) -> Self {
        Self { state_bytes, ..self }
    }

    /// The budget once the node has this much more.
    pub fn adding(self, bytes: u64) -> Self {
        self.holding(self.state_bytes + bytes)
    }

    /// The equal parts in which a new shard is stored, in order. Each is named as a shard of a finer division.
    pub fn tablets_of(&self, shard: Shard) -> impl ExactSizeIterator<Item = Shard> + use<> {
        shard.parts((shard.bits + self.tablet_bits).min(MAX_SHARD_BITS))
    }

    /// A tablet gets `2^levels` buckets. The trees share at most 5/8 of the budget, by the size of their tablets.
    pub fn levels(&self, tablet: Size) -> u8 {
        let wanted = tablet.leaves.div_ceil(BUCKET_LEAVES).next_power_of_two().ilog2();
        let share = tablet.bytes as f64 / self.state_bytes.max(tablet.bytes).max(1) as f64;
        let affordable = ((self.bytes / 8 * 5 / BYTES_PER_BUCKET) as f64 * share) as u64;
        wanted.min(affordable.max(1).ilog2()).max(MIN_LEVELS) as u8
    }

    /// Whether the state is too large for the page cache, which is taken to be twice the budget.
    pub fn is_cold(&self) -> bool {
        self.state_bytes / 2 > self.bytes
    }

    /// For writes that have left the read window and are not yet in a table.
    pub fn settled_writes(&self) -> u64 {
        self.bytes / 4
    }

    /// For old blocks from the log, and a quarter as much for the archived index. It comes on top, but only while
    /// clients read those.
    pub fn recalled_blocks(&self) -> u64 {
        (self.bytes / 8).max(64 << 20)
    }

    pub fn history_cache(&self) -> u64 {
        self.bytes / 16
    }

    /// For each of the history database's two large write buffers.
    pub fn history_buffer(&self) -> u64 {
        (self.bytes / 32).clamp(1 << 20, 64 << 20)
    }
}
