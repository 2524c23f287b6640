//! Who helps with a block that would hold its record up. The log's leader [leases](flotilla_log::Work) the blocks.

use flotilla_log::Unverified;
use flotilla_protocol::{Chain, ChainSet};
use std::time::Duration;

pub use flotilla_log::execution_cost;

/// The owner of a block keeps about a fifth of its work, so more would wait for that.
pub const MOST_HELPERS: usize = 6;

/// Not unless it would take over half a slot on these cores, since lending has a cost.
pub fn needs_help(record: &Unverified, chain: Chain, cores: usize, slot: Duration) -> bool {
    record.cost(ChainSet::only(chain)) / cores.max(1) as u32 > slot / 2
}
