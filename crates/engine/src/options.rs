//! How a parallel engine is set up, and what it counts.

use std::{num::NonZeroUsize, time::Duration};

/// None of these can change a result.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Workers, the calling thread included. A few more threads trace and run long transactions.
    pub threads: NonZeroUsize,
    /// Without programs, workers guess with the machine and the committer reruns whatever is stale.
    pub use_programs: bool,
    /// Without whole programs, only those for single calls are learned. Tests use that to exercise them.
    pub use_whole_programs: bool,
    /// Whether a program takes both arms of a short branch instead of guarding one.
    pub merge_branches: bool,
    /// Whether every function has joins, and not only those whose paths multiply. Tests use that to exercise them.
    pub join_at_once: bool,
    pub forecasts: Forecasts,
    /// How many transactions may find no program at one place before the next is traced.
    pub patience: u32,
    /// The memory for whole programs. Those for single calls have as much again.
    pub library_bytes: usize,
}

/// Which transactions are guessed on the state that earlier ones are expected to leave. Tests have all be, to exercise that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forecasts {
    IfNeeded,
    Always,
}

impl Options {
    pub fn new(threads: NonZeroUsize) -> Self {
        Self {
            threads,
            use_programs: true,
            use_whole_programs: true,
            merge_branches: true,
            join_at_once: false,
            forecasts: Forecasts::IfNeeded,
            patience: 1,
            library_bytes: 128 << 20,
        }
    }
}

/// Counts since the engine started. The first six say how included transactions got their results.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// A worker ran a program, and the committer at most its slice.
    pub redone: u64,
    /// The committer ran programs for single calls.
    pub composed: u64,
    /// A worker ran those or the machine, and nothing that it read had changed, apart from sums.
    pub speculated: u64,
    /// A worker ran programs for single calls again, once the rest of the call was committed.
    pub postponed: u64,
    /// The machine ran off to the side.
    pub aside: u64,
    /// The committer ran the machine.
    pub serial: u64,
    /// Of those redone, how many by a second draft, made as if another transaction had been first in the slot.
    pub second_drafts: u64,
    /// And how many went on in another path, or with other keys, once their slices had failed.
    pub hopped: u64,
    /// Of those speculated, how many had sums that had moved.
    pub shifted: u64,
    /// How long the committer has been at its own work, by the wall clock.
    pub committing: Duration,
    pub programs: u64,
    /// The memory that those took when they were learned.
    pub program_bytes: u64,
    /// The size of the programs whose slices have been compiled again, in operations.
    pub recompiled: u64,
    /// Pieces of programs for single calls.
    pub fragments: u64,
    /// The memory that those have taken.
    pub fragment_bytes: u64,
    /// The fragments that start where paths meet again.
    pub joins: u64,
    /// Entries whose programs have had to make room for others.
    pub evicted: u64,
    /// Traces that did not reproduce the machine's result. Each is a bug, though a harmless one.
    pub rejected_traces: u64,
}
