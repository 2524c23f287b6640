//! Splits a large cluster's chain nodes into fixed groups, and says which member relays for each.
//!
//! A reader keeps to one relay while that does well. So the connections in use are few and busy, and their requests
//! carry TCP's acknowledgements.

use crate::{
    pacing::{MAX_PARTS, Queue},
    replicas::{Latency, NodeId, Replica},
};
use parking_lot::Mutex;
use std::{ops::Range, time::Duration};
use tokio::time::Instant;

/// With no more nodes than this, each is a group by itself and nothing is relayed.
const MOST_UNGROUPED: usize = 32;
const MOST_GROUPS: usize = 16;
/// How many members a reader chooses its relay from, while they are up. Any other would first have to connect.
pub(crate) const RELAYS: usize = 3;

/// How many nodes make a group. Neighbours go together: they share a machine, or hold the same shards.
pub(crate) fn group_size(nodes: usize) -> usize {
    if nodes <= MOST_UNGROUPED {
        return 1;
    }
    nodes.div_ceil(nodes.isqrt().min(MOST_GROUPS)).min(MAX_PARTS)
}

/// Nodes whose reads travel together.
pub(crate) struct Group {
    pub members: Range<NodeId>,
    pub queue: Mutex<Queue>,
    /// The place among the members of the relay that this reader prefers.
    preferred: usize,
    /// Of relayed answers, which take two round trips.
    latency: Mutex<Latency>,
}

impl Group {
    /// Readers that differ in `seed` prefer different relays.
    pub fn new(members: Range<NodeId>, groups: usize, seed: usize) -> Self {
        let queue = Queue::new(groups, Instant::now()).into();
        Self { preferred: seed % members.len(), members, queue, latency: Mutex::default() }
    }

    /// The best member for the job. Callers that vary `turn` take each of those that are equally good.
    pub fn relay(&self, nodes: &[Replica], turn: usize) -> NodeId {
        let in_order = self.members.clone().cycle().skip(self.preferred).take(self.members.len());
        let (relays, now) =
            (in_order.filter(|member| !nodes[*member].is_down()).take(RELAYS), Instant::now());
        let best =
            relays.cycle().skip(turn % RELAYS).take(RELAYS).min_by_key(|id| nodes[*id].reluctance(now));
        best.unwrap_or(self.members.start + self.preferred)
    }

    pub fn patience(&self) -> Duration {
        self.latency.lock().patience(3)
    }

    pub fn took(&self, latency: Duration) {
        self.latency.lock().add(latency);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_cluster_is_not_grouped_and_a_large_one_has_few_groups() {
        assert!((1..=32).all(|nodes| group_size(nodes) == 1));
        for nodes in 33..=4096_usize {
            assert!((5..=16).contains(&nodes.div_ceil(group_size(nodes))), "{nodes} nodes");
        }
    }
}
