//! How a node's `cache_mib` is spent.
//!
//! The leaves themselves are cached by the operating system, which gives that memory back when it is needed.

/// A bucket's two hashes in the tree, and its offset in the table.
const BYTES_PER_BUCKET: u64 = 72;
/// Fewer leaves than this in a bucket would save little hashing.
const BUCKET_LEAVES: u64 = 4;
/// Leaves a small shard room to grow until its table is next written.
const MIN_LEVELS: u32 = 10;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    bytes: u64,
    shards: u64,
}

impl Budget {
    pub fn new(cache_mib: u64, shards: usize) -> Self {
        Self { bytes: cache_mib.max(1).saturating_mul(1 << 20), shards: shards.max(1) as u64 }
    }

    /// A shard of this many leaves gets `2^levels` buckets. All the trees take at most a third of the
    /// budget, which leaves room for the second tree that a checkpoint makes.
    pub fn levels(&self, leaves: u64) -> u8 {
        let wanted = leaves.div_ceil(BUCKET_LEAVES).next_power_of_two().ilog2();
        let affordable = (self.bytes / 3 / self.shards / BYTES_PER_BUCKET).max(1).ilog2();
        wanted.min(affordable).max(MIN_LEVELS) as u8
    }

    /// For writes that have left the read window and are not yet in a table.
    pub fn settled_writes(&self) -> u64 {
        self.bytes / 4
    }

    pub fn history_cache(&self) -> u64 {
        self.bytes / 16
    }

    /// For each of the history database's three large write buffers.
    pub fn history_buffer(&self) -> u64 {
        (self.bytes / 32).clamp(1 << 20, 64 << 20)
    }
}
