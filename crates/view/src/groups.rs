//! Splits a large cluster's chain nodes into fixed groups, and says which member relays for each.
//!
//! A reader keeps to a few relays, and gives a request to the first that is free. So the connections in use are few and
//! busy, no relay has all the load, and one that stalls holds up only one request.

use crate::{
    pacing::{MAX_PARTS, Queue},
    replicas::{Latency, NodeId, Replica},
};
use parking_lot::Mutex;
use std::{cmp::Reverse, collections::HashSet, ops::Range, time::Duration};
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
    nodes.div_ceil(crate::knob("G", 1) as usize)
}

/// Nodes whose reads travel together.
pub(crate) struct Group {
    pub members: Range<NodeId>,
    pub queue: Mutex<Queue>,
    /// The members, in the order in which this reader prefers them as relays.
    preferred: Vec<NodeId>,
    /// Of relayed answers, which take two round trips.
    latency: Mutex<Latency>,
}

impl Group {
    /// Readers that differ in `seed` prefer different relays.
    pub fn new(members: Range<NodeId>, serve_bulk: &HashSet<NodeId>, groups: usize, seed: usize) -> Self {
        let queue = Queue::new(groups, Instant::now()).into();
        let mut preferred = Vec::from_iter(members.clone());
        preferred.rotate_left(seed % members.len());
        preferred.sort_by_key(|member| serve_bulk.contains(member));
        Self { preferred, members, queue, latency: Mutex::default() }
    }

    /// The best member to relay a read: one that is free, or else the one that has been silent for the least time.
    pub fn relay(&self, nodes: &[Replica]) -> NodeId {
        let now = Instant::now();
        let rank = |id: &NodeId| (nodes[*id].reluctance(now), nodes[*id].owed(), nodes[*id].owes_since().map(Reverse), nodes[*id].relaying());
        self.relays(nodes).min_by_key(rank).unwrap_or(self.preferred[0])
    }

    /// Callers that vary `turn` take each of the relays that are equally good.
    pub fn relay_in_turn(&self, nodes: &[Replica], turn: usize) -> NodeId {
        let (in_turn, now) = (self.relays(nodes).cycle().skip(turn % RELAYS).take(RELAYS), Instant::now());
        in_turn.min_by_key(|id| nodes[*id].reluctance(now)).unwrap_or(self.preferred[0])
    }

    fn relays(&self, nodes: &[Replica]) -> impl Iterator<Item = NodeId> + Clone {
        self.preferred.iter().copied().filter(|member| !nodes[*member].is_down()).take((crate::knob("RELAYS", 48) / crate::knob("G", 1)) as usize)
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
