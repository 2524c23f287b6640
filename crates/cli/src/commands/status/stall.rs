//! Whether finality is overdue, and what it waits for.

use crate::operator::NodeState;
use flotilla_log::Status;
use flotilla_protocol::{
    Chain, FINALITY_DEPTH, Shard, Slot,
    cluster::{Cluster, NodeSpec, Role},
};
use flotilla_verifier::Report;
use serde::Serialize;
use std::{fmt, time::Duration};

/// Allows for whole-second timestamps and a takeover.
const GRACE: Duration = Duration::from_secs(5);

#[derive(Debug, PartialEq, Serialize)]
pub struct Stall {
    /// The slot that is not yet verified, or not yet sealed.
    pub slot: Slot,
    /// Since the oldest unverified slot opened or, failing that, the newest sealed one.
    pub seconds: u64,
    pub role: Role,
    pub cause: String,
    /// The chains that have no verdict.
    pub chains: Vec<Chain>,
    /// The shards that give no witness.
    pub shards: Vec<Shard>,
    pub last_error: Option<String>,
    pub refusing_transactions: bool,
}

/// What the cluster's nodes have said.
pub struct Facts<'a> {
    pub cluster: &'a Cluster,
    pub status: &'a Status,
    /// How long ago the [`telling_slot`] opened.
    pub age: Duration,
    /// Whether the log knows the time.
    pub has_time: bool,
    pub states: &'a [(&'a NodeSpec, NodeState)],
    pub full_log_nodes: &'a [String],
    /// By verifier.
    pub reports: &'a [(&'a str, Report)],
}

fn awaits_verdicts(status: &Status) -> bool {
    status.sealed - status.verified > FINALITY_DEPTH
}

/// The slot whose age shows whether finality is overdue.
pub fn telling_slot(status: &Status) -> Slot {
    if awaits_verdicts(status) { status.verified + 1 } else { status.sealed }
}

impl Facts<'_> {
    pub fn stall(&self) -> Option<Stall> {
        let (status, params) = (self.status, &self.cluster.params);
        let due = Duration::from_millis(params.slot_ms * (FINALITY_DEPTH + 2)) + GRACE;
        // Genesis and the slot that opens with it may be of any age.
        if self.age <= due || (status.sealed <= 1 && self.ready_builder().is_some()) {
            return None;
        }
        let (role, cause) = self.why_unsealed();
        let unsealed = Stall {
            slot: status.sealed + 1,
            seconds: self.age.as_secs(),
            role,
            cause,
            chains: Vec::new(),
            shards: Vec::new(),
            last_error: None,
            refusing_transactions: status.sealed - status.finalized >= params.max_unfinal_slots,
        };
        Some(if awaits_verdicts(status) { self.unverified(unsealed) } else { unsealed })
    }

    fn ready(&self) -> impl Iterator<Item = &NodeSpec> {
        self.states.iter().filter(|(_, state)| state.is_ready()).map(|(node, _)| *node)
    }

    fn ready_builder(&self) -> Option<&NodeSpec> {
        self.ready().find(|node| Some(&node.name) == self.status.lease.holder.as_ref())
    }

    fn why_unsealed(&self) -> (Role, String) {
        match (self.ready_builder(), self.full_log_nodes) {
            _ if !self.has_time => (Role::Log, "the log does not know the time".into()),
            (None, _) => (Role::Builder, "no builder is active".into()),
            (Some(builder), []) => (Role::Builder, format!("{} does not seal it", builder.name)),
            (Some(_), full) => (Role::Log, format!("the disks of {} are nearly full", full.join(", "))),
        }
    }

    fn unverified(&self, stall: Stall) -> Stall {
        let slot = self.status.verified + 1;
        let reports = || self.reports.iter().filter(|(_, report)| report.slot == slot);
        let obstacles =
            || reports().flat_map(|(name, report)| report.obstacles.iter().map(move |one| (name, one)));
        let chains = self.cluster.params.all_chains();
        let disputed = reports().any(|(_, report)| report.disputed);
        let missing =
            reports().filter(|_| !disputed).fold(chains, |all, (_, report)| all.intersection(report.missing));

        let shards = missing.iter().flat_map(|chain| Shard::all(chain, self.cluster.shard_bits(chain)));
        let is_down = |shard: &Shard| !self.ready().any(|node| node.shards.contains(shard));
        let fails = |shard: &Shard| obstacles().any(|(_, obstacle)| obstacle.shard == Some(*shard));
        let shards = Vec::from_iter(shards.filter(|shard| is_down(shard) || fails(shard)));
        let working =
            Vec::from_iter(reports().filter(|(_, report)| report.working).map(|(name, _)| *name)).join(", ");

        let first = shards.iter().find(|shard| is_down(shard)).or(shards.first());
        let obstacle = obstacles().min_by_key(|(_, obstacle)| obstacle.shard.as_ref() != first);
        let (role, cause) = match first {
            _ if !self.ready().any(|node| node.role == Role::Verifier) => {
                (Role::Verifier, "no verifier is ready".into())
            }
            Some(shard) => {
                let holders = self.states.iter().filter(|(node, _)| node.shards.contains(shard));
                let holders =
                    Vec::from_iter(holders.map(|(node, state)| format!("{} is {state}", node.name)));
                (Role::Chain, format!("{shard} gives no witness ({})", holders.join(", ")))
            }
            None if obstacles().any(|(_, obstacle)| obstacle.shard.is_none()) => {
                (Role::Log, "verifiers cannot read it or post verdicts".into())
            }
            None if disputed => {
                (Role::Verifier, "it is disputed, and two verifiers must replay all of it and agree".into())
            }
            None if working.is_empty() => (Role::Verifier, "no verifier has taken it".into()),
            None => (Role::Verifier, format!("it is still being replayed by {working}")),
        };
        let last_error = obstacle.map(|(name, obstacle)| format!("{name}: {}", obstacle.error));
        Stall { slot, role, cause, chains: missing.iter().collect(), shards, last_error, ..stall }
    }
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "finality waits for slot {}: {}", self.slot, self.cause)?;
        if !self.chains.is_empty() {
            let chains = Vec::from_iter(self.chains.iter().map(Chain::to_string));
            write!(f, "\nchains with no verdict after {} s: {}", self.seconds, chains.join(" "))?;
        }
        if let Some(error) = &self.last_error {
            write!(f, "\nlast error: {error}")?;
        }
        if self.refusing_transactions {
            write!(f, "\nnew transactions are refused until it moves")?;
        }
        Ok(())
    }
}
