//! The transaction index.
//!
//! A node's database has a shard's rows after the last slot of its [`Manifest`], and the manifest's runs, which are in
//! the archive, have the rest. Runs are merged as they pile up, so their number grows with the logarithm of the
//! network's age. The node's disk caches the smallest. With a lone archive, it also has a [filter] of each chunk.
//!
//! A transaction is called unknown only if both parts are proved whole. Each read of the database must match its
//! [tallies](tally). A run is written only from rows that do, and each read of it is checked against its hash. Whatever
//! is not proved is made again from the records, unless those were [moved off](moved_off).

mod cells;
mod filter;
mod lending;
mod lookup;
mod moved_off;
mod rebuild;
mod recent;
mod run;
mod table;
mod tally;
#[cfg(test)]
mod tests;
mod upkeep;

pub use lending::lend_filters;
pub use lookup::{Finder, Suspect};
pub use recent::Recent;
pub use run::{CHUNK_ROWS, Chunk, Prefix, Row, prefix_of, prefixes_in};
pub use table::{Listing, Table};
pub use tally::{Digest, buckets};
pub use upkeep::Archiver;

use flotilla_protocol::{Shard, Slot};
use run::Run;
use serde::{Deserialize, Serialize};

/// Status queries ask for drops alone, and those are few, so they have runs of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Series {
    Entries,
    Drops,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub through: Slot,
    /// For each series, oldest first.
    runs: [Vec<Run>; 2],
    /// A release before 0.4.0 began it, so it may lack rows, or be of a history that a restore gave up.
    #[serde(skip)]
    pub is_unproved: bool,
}

impl Manifest {
    /// About how many transactions it has.
    pub fn entries(&self) -> u64 {
        self.runs[Series::Entries as usize].iter().map(Run::rows).sum()
    }

    pub fn has(&self, chunk: &Chunk) -> bool {
        self.chunks().any(|own| own == chunk)
    }

    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.runs.iter().flatten().flat_map(|run| &run.0)
    }

    /// What a part of its shard needs of it.
    pub fn within(&self, shard: Shard) -> Self {
        let within = |runs: &Vec<Run>| runs.iter().map(|run| run.within(shard)).collect();
        Self { runs: self.runs.each_ref().map(within), ..*self }
    }
}
