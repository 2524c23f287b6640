//! Which chain nodes hold each shard, and which of them to ask.

use flotilla_net::{Network, Peer};
use flotilla_protocol::{
    Chain, Shard,
    cluster::{Cluster, Role},
};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// How long a node that was slow or failed is asked last.
const SHUN: Duration = Duration::from_secs(2);
/// Limits on how long a node gets before another is asked too.
const LEAST_PATIENCE: Duration = Duration::from_millis(10);
const MOST_PATIENCE: Duration = Duration::from_millis(250);

/// A chain node's place in [`Replicas::nodes`].
pub(crate) type NodeId = usize;

pub(crate) struct Replica {
    pub name: String,
    pub peer: Peer,
    health: Mutex<Health>,
}

struct Health {
    /// A moving average.
    latency: Duration,
    shunned_until: Instant,
}

impl Replica {
    pub fn answered(&self, latency: Duration) {
        let mut health = self.health.lock();
        health.latency = (health.latency * 7 + latency) / 8;
    }

    pub fn shun(&self) {
        self.health.lock().shunned_until = Instant::now() + SHUN;
    }

    pub fn welcome(&self) {
        self.health.lock().shunned_until = Instant::now();
    }

    pub fn patience(&self) -> Duration {
        (self.health.lock().latency * 4).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }
}

pub(crate) struct Replicas {
    pub nodes: Vec<Replica>,
    /// By chain index, then by shard index.
    holders: Vec<Vec<Vec<NodeId>>>,
}

impl Replicas {
    pub fn new(network: &Network, cluster: &Cluster) -> Self {
        let chains = cluster.params.all_chains().iter();
        let mut holders: Vec<_> =
            chains.map(|chain| vec![Vec::new(); 1 << cluster.shard_bits(chain)]).collect();
        let mut nodes = Vec::new();
        for (id, spec) in cluster.with_role(Role::Chain).enumerate() {
            for shard in &spec.shards {
                let chain = holders.get_mut(shard.chain.index());
                if let Some(copies) = chain.and_then(|shards| shards.get_mut(usize::from(shard.index))) {
                    copies.push(id);
                }
            }
            let health = Mutex::new(Health { latency: Duration::ZERO, shunned_until: Instant::now() });
            nodes.push(Replica { name: spec.name.clone(), peer: network.peer(spec), health });
        }
        Self { nodes, holders }
    }

    /// The chain has `2^bits` shards.
    pub fn bits(&self, chain: Chain) -> u8 {
        self.holders.get(chain.index()).map_or(0, |shards| shards.len().ilog2() as u8)
    }

    /// The holders of each shard of the network.
    pub fn by_shard(&self) -> impl Iterator<Item = &[NodeId]> {
        self.holders.iter().flatten().map(Vec::as_slice)
    }

    /// A holder of `shard` that is not in `tried`, and not shunned (or least recently). Callers that vary `turn`
    /// spread their requests over the copies. One turn picks the same node for shards with the same holders.
    pub fn choose(&self, shard: Shard, turn: usize, tried: &[NodeId]) -> Option<NodeId> {
        let holders = self.holders.get(shard.chain.index())?.get(usize::from(shard.index))?;
        let in_turn = holders.iter().cycle().skip(turn.checked_rem(holders.len())?).take(holders.len());
        let now = Instant::now();
        let welcome_from = |id: &NodeId| self.nodes[*id].health.lock().shunned_until.max(now);
        in_turn.copied().filter(|id| !tried.contains(id)).min_by_key(welcome_from)
    }
}
