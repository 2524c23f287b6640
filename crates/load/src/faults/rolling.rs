//! Restarts every node in turn, as an operator does for an upgrade.

use super::{AIM_INTERVAL, FaultError, Injector, Victim};
use crate::{
    history::{Item, Micros},
    workload::{Fault, FaultKind, Target},
};
use flotilla_log::Status;
use flotilla_net::control::Probe;
use flotilla_protocol::cluster::{NodeSpec, Role};

const DEFAULT_DOWN_SECONDS: f64 = 0.5;
const READY_PATIENCE: Micros = 60_000_000;

impl<'a> Injector<'a> {
    /// The history gets one `kill` for each node.
    pub(super) async fn restart_each(&self, turn: u64, fault: &Fault) -> Result<(), FaultError> {
        self.roll(turn, &Fault { kind: FaultKind::Kill, ..*fault }).await
    }

    /// The history gets one `stop` for each node. It is over once the network has the rules that all its nodes know.
    pub(super) async fn upgrade_each(&self, turn: u64, fault: &Fault) -> Result<(), FaultError> {
        self.roll(turn, &Fault { kind: FaultKind::Stop, seconds: fault.seconds.or(Some(0.0)), ..*fault })
            .await?;
        let deadline = self.shared.now() + READY_PATIENCE;
        while self.shared.now() < deadline {
            let releases = self.log.releases().await?;
            if releases.absent.is_empty() && releases.nodes.values().any(|node| node.rules == releases.rules)
            {
                self.announce(format_args!("the network has rules {}", releases.rules));
                return Ok(());
            }
            tokio::time::sleep(AIM_INTERVAL).await;
        }
        Err(FaultError::NotUpgraded)
    }

    /// Hits each node with this fault.
    async fn roll(&self, turn: u64, fault: &Fault) -> Result<(), FaultError> {
        let status = self.log.status().await?;
        let mut nodes: Vec<_> = self.operator.cluster.nodes.iter().collect();
        // The last two change hands only once this way. The builder's heir has only just started, which is the hardest case.
        nodes.sort_by_key(|node| match target_of(node, &status) {
            Some(Target::Standby) => 1,
            Some(Target::Builder) => 2,
            Some(Target::LogLeader) => 3,
            _ => 0,
        });
        self.sleep_until((fault.at * 1e6) as Micros).await;
        for node in nodes {
            let victim = self.await_ready(node).await?;
            let hit = Fault {
                target: target_of(node, &self.log.status().await?),
                seconds: fault.seconds.or(Some(DEFAULT_DOWN_SECONDS)),
                ..*fault
            };
            let note = self.hit(turn, &hit, self.shared.now(), &victim).await?;
            self.shared.history.write(&[Item::Fault(note)])?;
            self.await_ready(node).await?;
        }
        Ok(())
    }

    pub(super) async fn await_ready(&self, node: &'a NodeSpec) -> Result<Victim<'a>, FaultError> {
        let deadline = self.shared.now() + READY_PATIENCE;
        while self.shared.now() < deadline {
            match self.operator.call(node, &Probe).await {
                Ok(health) if health.ready => return Ok(Victim { node, pid: health.pid }),
                _ => tokio::time::sleep(AIM_INTERVAL).await,
            }
        }
        Err(FaultError::NotReady(node.name.clone()))
    }
}

/// What the node is doing now. A chain node goes by its first shard's chain.
pub(super) fn target_of(node: &NodeSpec, status: &Status) -> Option<Target> {
    Some(match node.role {
        Role::Builder if status.lease.holder.as_ref() == Some(&node.name) => Target::Builder,
        Role::Builder => Target::Standby,
        Role::Log if status.leader == node.name => Target::LogLeader,
        Role::Log => Target::LogFollower,
        Role::Gateway => Target::Gateway,
        Role::Verifier => Target::Verifier,
        Role::Chain => Target::Chain(node.shards.first()?.chain),
    })
}
