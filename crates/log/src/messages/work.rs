//! What verifiers ask of the leader.

use super::NotLeader;
use crate::ledger::Unverified;
use flotilla_protocol::{BlockSummary, ChainSet, RecordHash, Totals, request};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

#[derive(Serialize, Deserialize)]
pub struct GetWork {
    pub seen_version: Option<u64>,
    pub cores: u16,
    pub workload: Workload,
}
request!(GetWork, "log.work", Result<Work, NotLeader>);

/// What a verifier says of itself when it asks for work.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Workload {
    /// The chains that it is at work on.
    pub begun: Vec<(RecordHash, ChainSet)>,
    /// The [cost](Unverified::cost) of the last chains that it finished, and the time that they took.
    pub last_finished: Option<(Duration, Duration)>,
    /// It lacks some shard's witnesses. It is then never idle, and is not busy either.
    pub is_stuck: bool,
    /// Its leases go to others at once.
    pub is_stopping: bool,
}

/// What there is for verifiers to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// The oldest few records that are not verified, oldest first.
    pub records: Vec<Unverified>,
    /// For each of those, the chains that are leased to the caller.
    pub leased: Vec<ChainSet>,
    /// The verifiers that keep up, each with its cores, the least busy first.
    pub verifiers: Vec<(Arc<str>, u16)>,
    /// The version of the placement, which says what witnesses these records have.
    pub placement: u64,
    pub version: u64,
}

impl Unverified {
    /// Roughly what these chains take one core: signatures, execution, and proofs for the keys that they list.
    pub fn cost(&self, chains: ChainSet) -> Duration {
        let cost =
            |block: &BlockSummary| execution_cost(&block.totals).saturating_add(block.bytes / 20 + 100);
        chains.iter().map(|chain| Duration::from_micros(cost(&self.header.blocks[chain.index()]))).sum()
    }
}

/// Roughly the microseconds that signatures and execution take.
pub fn execution_cost(totals: &Totals) -> u64 {
    totals.home.saturating_mul(25).saturating_add(totals.gas_used / 1_500)
}
