//! What verifiers ask of the leader.

use super::NotLeader;
use crate::ledger::Unverified;
use flotilla_protocol::request;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct GetWork {
    pub seen_version: Option<u64>,
    pub cores: u16,
}
request!(GetWork, "log.work", Result<Work, NotLeader>);

/// What there is for verifiers to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// The oldest few records that are not verified, oldest first.
    pub records: Vec<Unverified>,
    /// The verifiers that asked for work in the last second or so, sorted, each with its cores.
    pub verifiers: Vec<(String, u16)>,
    /// The version of the placement, which says what witnesses these records have.
    pub placement: u64,
    pub(crate) version: u64,
}
