//! Who helps with a block that would hold its record up. The log's leader [leases](flotilla_log::Work) the blocks.

use flotilla_log::Unverified;
use flotilla_protocol::{Chain, ChainSet};
use std::time::Duration;

pub use flotilla_log::execution_cost;

/// The owner of a block keeps about a fifth of its work, so more would wait for that.
pub const MOST_HELPERS: usize = 6;

/// Lending has a cost. So a block is shared only if it would take its owner over a quarter of a slot, and longer than the
/// whole record would take `all_cores`.
pub fn needs_help(record: &Unverified, chain: Chain, cores: usize, all_cores: usize, slot: Duration) -> bool {
    let time = |chains, cores: usize| record.cost(chains) / cores.max(1) as u32;
    time(ChainSet::only(chain), cores) > time(record.missing, all_cores).max(slot / 4)
}
