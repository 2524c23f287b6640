//! What every node asks of the leader: the roster, the placement, the rules and the revoked keys.

use super::NotLeader;
use alloy_primitives::B256;
use flotilla_net::{Address, Member, ProcessId, Revocations, Roll, Roster, health::shared_interval};
use flotilla_protocol::{Placement, Rules, cluster::Role, request};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The longest that the leader holds a [`GetPlacement`].
pub const PLACEMENT_POLL: Duration = Duration::from_secs(2);
/// The longest that the leader holds an [`Attend`] or an [`Enrol`].
pub const ATTEND_POLL: Duration = Duration::from_secs(2);

/// Linearizable.
#[derive(Serialize, Deserialize)]
pub struct GetRoll;
request!(GetRoll, "log.roll", Result<Roll, NotLeader>);

/// Gives the log's placement, if it has one. With no `after` it is linearizable, and otherwise waits for a later version.
#[derive(Serialize, Deserialize)]
pub struct GetPlacement {
    pub after: Option<u64>,
}
request!(GetPlacement, "log.placement", Result<Option<Arc<Placement>>, NotLeader>);

/// Every node's regular sign of life. Gives the network's rules, and the revocations unless the caller has them.
#[derive(Serialize, Deserialize)]
pub struct Attend {
    pub release: Release,
    /// The version that the caller last got. The answer waits for another.
    pub revocations: Option<u64>,
    /// How long after the answer it will call again.
    pub pause: Duration,
}
request!(Attend, "log.attend", Result<(Rules, Option<Revocations>), NotLeader>);

/// Puts the caller on the roster, and gives that with its digest, unless the caller has it.
#[derive(Serialize, Deserialize)]
pub struct Enrol {
    pub own: Member,
    pub process: ProcessId,
    /// The digest that the caller last got. The answer waits for another.
    pub seen: Option<B256>,
}
request!(Enrol, "log.enrol", Result<Result<Option<(B256, Roll)>, Twin>, NotLeader>);

/// Where another process with the caller's key answers.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("another process with this node's key is running at {}:{}; stop that one first, or leave this one off", .0.host, .0.port)]
pub struct Twin(pub Address);

/// Chain nodes share a fixed number of calls a second.
pub fn attend_pause(roster: &Roster, role: Role) -> Duration {
    let sharers = if role == Role::Chain { roster.with_role(role).len() } else { 1 };
    shared_interval(ATTEND_POLL / 8, sharers).saturating_sub(ATTEND_POLL)
}

/// What a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub version: String,
    /// The newest that it follows.
    pub rules: Rules,
}

impl Release {
    pub fn this() -> Self {
        Self { version: env!("CARGO_PKG_VERSION").into(), rules: Rules::NEWEST }
    }
}

#[derive(Serialize, Deserialize)]
pub struct GetReleases;
request!(GetReleases, "log.releases", Result<Releases, NotLeader>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Releases {
    /// The open slot's.
    pub rules: Rules,
    /// The newest that every node follows, unless some are absent or the leader is new.
    pub agreed: Option<Rules>,
    /// Those that the leader has heard lately, by name.
    pub nodes: BTreeMap<String, Release>,
    /// The others that a change of rules waits for.
    pub absent: Vec<String>,
    /// All on the roster that it has not heard lately. `None` while it is too new to know.
    #[serde(default)]
    pub silent: Option<Vec<String>>,
}

/// Linearizable.
#[derive(Serialize, Deserialize)]
pub struct GetRevocations;
request!(GetRevocations, "log.revocations", Result<Revocations, NotLeader>);

/// The [version](Revocations::version) that the leader has copied to every archive, or `None` if there is no archive.
#[derive(Serialize, Deserialize)]
pub struct GetArchivedRevocations;
request!(GetArchivedRevocations, "log.archived_revocations", Result<Option<u64>, NotLeader>);
