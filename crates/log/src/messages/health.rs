//! What nodes tell the voters, so that each job goes to a node that [can do it](flotilla_net::health).

use super::{LogNodes, NotLeader};
use flotilla_net::health::{Cores, Delays};
use flotilla_protocol::{Epoch, request};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// A caller's report, which it sends to every voter. The answers give it the times for the next, and who votes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundTrips {
    pub to_voters: ToVoters,
    /// If no other has come by then, the caller is gone.
    pub valid_for: Duration,
}
request!(RoundTrips, "log.round_trips", Result<LogNodes, NotLeader>);

/// By name.
pub type ToVoters = BTreeMap<String, Duration>;

/// A builder's delays. The answer has those of the holder of this epoch, if it has just told them.
#[derive(Serialize, Deserialize)]
pub struct CompareBuilders {
    pub epoch: Epoch,
    pub delays: Delays,
    /// If these beat the holder's, the answer has that as a long delay for its processor.
    #[serde(default)]
    pub cores: Option<Cores>,
}
request!(CompareBuilders, "log.compare_builders", Result<Option<Delays>, NotLeader>);
