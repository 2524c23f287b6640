//! The `[[fault]]` tables of a workload file.

use alloy_primitives::Address;
use flotilla_protocol::{Chain, Rules};
use serde::Deserialize;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Seconds from the start of the load.
    pub at: f64,
    /// Counts `at` from when the fault before is over and every node is ready instead.
    #[serde(default)]
    pub follows: bool,
    pub kind: FaultKind,
    pub target: Option<Target>,
    /// How long until it is undone. Omitted: not until the load has ended.
    pub seconds: Option<f64>,
    /// How many sealed records a reorg drops. Poison that has a depth comes as the competing transaction of such a reorg.
    pub depth: Option<u64>,
    /// Whether a swap goes first on a reorg's new branch. Omitted: one does.
    pub competitor: Option<bool>,
    /// For `set_params`.
    pub params: Option<NewParams>,
    /// For `rolling_upgrade`: `bench` begins the network under these rules, and holds its nodes to them until then.
    pub from_rules: Option<Rules>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewParams {
    pub base_fee: Option<u64>,
    pub fee_recipient: Option<Address>,
    pub slot_gas_limit: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    Partition,
    /// Sends SIGTERM, and restarts the node once it has ended and `seconds` have passed.
    Stop,
    /// Lets the node run for a few milliseconds in every 200, which is enough for its heartbeats.
    Starve,
    /// Stops every node in turn by SIGTERM, and starts its program anew with no limit on the rules.
    RollingUpgrade,
    SetParams,
    /// The operator's `pause`, and `resume` after `seconds`.
    PauseSends,
    /// Kills the node and restarts it with an empty data directory.
    Wipe,
    /// Kills the node and restarts it with a copy of its data directory from some seconds earlier.
    OldDisk,
    Reorg,
    /// The builder publishes a value that execution did not write.
    WrongWrite,
    /// The builder gives a receipt with more gas than its transaction used.
    WrongReceipt,
    /// The builder publishes one half of a cross-chain call.
    HalfCall,
    /// Sends a transaction that aborts any builder that executes it.
    Poison,
    /// Reorgs and [targeted](Self::TARGETED) faults, drawn from the seed, one after another for `seconds`.
    Random,
    /// Kills and restarts every node in turn, each once the one before is ready. Each is down for `seconds`.
    RollingRestart,
    /// Replaces the log's leader as a voter.
    ChangeVoters,
    /// Every node of the target's zone falls silent, and restarts after `seconds`.
    LoseZone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Target {
    Builder,
    Standby,
    LogLeader,
    LogFollower,
    Gateway,
    Verifier,
    /// One node that holds this chain.
    Chain(Chain),
}

impl Fault {
    pub(super) fn stretch(&mut self, factor: f64) {
        self.at *= factor;
        if self.kind == FaultKind::Random {
            self.seconds = self.seconds.map(|seconds| seconds * factor);
        }
    }
}

impl FaultKind {
    /// The kinds with a `target` that `random` draws.
    pub const TARGETED: [Self; 5] = [Self::Kill, Self::Pause, Self::Partition, Self::Wipe, Self::OldDisk];

    pub fn needs_target(self) -> bool {
        Self::TARGETED.contains(&self) || matches!(self, Self::Stop | Self::Starve)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::Partition => "partition",
            Self::Stop => "stop",
            Self::Starve => "starve",
            Self::RollingUpgrade => "rolling_upgrade",
            Self::SetParams => "set_params",
            Self::PauseSends => "pause_sends",
            Self::Wipe => "wipe",
            Self::OldDisk => "old_disk",
            Self::Reorg => "reorg",
            Self::WrongWrite => "wrong_write",
            Self::WrongReceipt => "wrong_receipt",
            Self::HalfCall => "half_call",
            Self::Poison => "poison",
            Self::Random => "random",
            Self::RollingRestart => "rolling_restart",
            Self::ChangeVoters => "change_voters",
            Self::LoseZone => "lose_zone",
        }
    }
}

impl Target {
    /// Every target but `chain:N`.
    pub const ROLES: [Self; 6] =
        [Self::Builder, Self::Standby, Self::LogLeader, Self::LogFollower, Self::Gateway, Self::Verifier];
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Builder => "builder",
            Self::Standby => "standby",
            Self::LogLeader => "log_leader",
            Self::LogFollower => "log_follower",
            Self::Gateway => "gateway",
            Self::Verifier => "verifier",
            Self::Chain(chain) => return write!(f, "chain:{chain}"),
        })
    }
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if let Some(number) = text.strip_prefix("chain:") {
            return number.parse().map(Self::Chain).map_err(|error| error.to_string());
        }
        Self::ROLES.into_iter().find(|role| role.to_string() == text).ok_or_else(|| {
            let roles = Self::ROLES.map(|role| role.to_string()).join(", ");
            format!("unknown target `{text}`, expected one of {roles} or chain:N")
        })
    }
}
