//! What a verifier tells the operator about the oldest record that is not verified.

use crate::FetchError;
use flotilla_protocol::{Chain, ChainSet, Shard, Slot, request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The answer is `None` if every sealed record is verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReport;
request!(GetReport, "verifier.report", Option<Report>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub slot: Slot,
    /// The chains that have no verdict yet.
    pub missing: ChainSet,
    pub disputed: bool,
    /// Whether this verifier is at work on it.
    pub working: bool,
    pub obstacles: Vec<Obstacle>,
}

/// The last failure to get something that the verifier still lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Obstacle {
    /// The shard whose witness it lacks, or `None` if it was the log that failed.
    pub shard: Option<Shard>,
    pub error: String,
}

/// One record's obstacles: at most one for each chain, and one for the log. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Obstacles(Arc<Mutex<BTreeMap<Option<Chain>, Noted>>>);

struct Noted {
    obstacle: Obstacle,
    /// It is a shard's, and more than lateness.
    is_lasting: bool,
}

impl Obstacles {
    pub fn note(&self, error: &FetchError) {
        let shard = error.shard();
        let obstacle = Obstacle { shard, error: error.to_string() };
        let noted = Noted { obstacle, is_lasting: shard.is_some() && !error.is_early() };
        self.0.lock().insert(shard.map(|shard| shard.chain), noted);
    }

    pub fn clear(&self, chain: Option<Chain>) {
        self.0.lock().remove(&chain);
    }

    pub fn list(&self) -> Vec<Obstacle> {
        self.0.lock().values().map(|noted| noted.obstacle.clone()).collect()
    }

    /// Whether no copy of some shard gives a witness, and not because it has yet to reach the record.
    pub fn lacks_a_shard(&self) -> bool {
        self.0.lock().values().any(|noted| noted.is_lasting)
    }
}
