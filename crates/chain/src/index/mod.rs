//! The old part of the transaction index, which is in the archive.
//!
//! A node's database has a shard's rows after the last slot of its [`Manifest`], and the manifest's runs have the rest.
//! Runs are merged as they pile up, so their number grows with the logarithm of the network's age. The node's disk
//! caches the smallest. If the archive loses a chunk, the shard's runs are made again from the records.

mod doubt;
mod lookup;
mod rebuild;
mod run;
#[cfg(test)]
mod tests;
mod upkeep;

pub use doubt::clear_doubts;
pub use lookup::{Finder, Suspect};
pub use run::{CHUNK_ROWS, Chunk, Prefix, Row, prefix_of, prefixes_in};
pub use upkeep::Archiver;

use flotilla_protocol::{Shard, Slot, rpc::shard::ShardError};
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
    /// An earlier release wrote it, and it [may be of a history that was given up](doubt).
    #[serde(skip)]
    pub is_doubted: bool,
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

    /// Fails if it must not be used.
    pub fn check_trusted(&self) -> Result<(), ShardError> {
        let cause = "its old index may be from before a restore, and is being rebuilt from the records";
        if self.is_doubted { Err(ShardError::Failed(cause.into())) } else { Ok(()) }
    }

    /// What a part of its shard needs of it.
    pub fn within(&self, shard: Shard) -> Self {
        let within = |runs: &Vec<Run>| runs.iter().map(|run| run.within(shard)).collect();
        Self { runs: self.runs.each_ref().map(within), ..*self }
    }
}
