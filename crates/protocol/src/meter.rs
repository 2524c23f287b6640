//! Counts work for the simulation, which reports it by role. Without debug assertions nothing is counted.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

#[derive(Clone, Copy, Debug)]
pub enum Work {
    Allocations,
    /// By `memcpy` and `memmove`.
    CopiedBytes,
    /// By BLAKE3, and by Keccak in batches.
    HashedBytes,
    /// Of messages and stored values, and of parts once they are decompressed.
    DecodedBytes,
    /// Requests and responses to other nodes.
    Messages,
    SentBytes,
    Syncs,
}

impl Work {
    pub const ALL: [Self; 7] = [
        Self::Allocations,
        Self::CopiedBytes,
        Self::HashedBytes,
        Self::DecodedBytes,
        Self::Messages,
        Self::SentBytes,
        Self::Syncs,
    ];
}

/// An amount of each kind of [`Work`].
pub type Counts = [u64; Work::ALL.len()];

static IS_ON: AtomicBool = AtomicBool::new(false);
static COUNTS: [AtomicU64; Work::ALL.len()] = [const { AtomicU64::new(0) }; _];

#[inline(always)]
pub fn count(work: Work, amount: usize) {
    if cfg!(debug_assertions) && IS_ON.load(Relaxed) {
        COUNTS[work as usize].fetch_add(amount as u64, Relaxed);
    }
}

/// Starts or stops counting, and says whether it was on.
pub fn switch(is_on: bool) -> bool {
    IS_ON.swap(is_on, Relaxed)
}

/// What has been counted since this was last asked, unless counting is off.
pub fn take() -> Option<Counts> {
    IS_ON.load(Relaxed).then(|| COUNTS.each_ref().map(|count| count.swap(0, Relaxed)))
}
