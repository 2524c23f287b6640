//! Splits a large cluster's chain nodes into fixed groups, and says which member relays for each.
//!
//! A reader keeps to a few relays, and gives a request to the quickest that is free. So the connections in use are few and
//! busy, no relay has all the load, and one that stalls holds up only one request.

use crate::{
    pacing::{MAX_PARTS, Queue},
    replicas::{Latency, NodeId, Replica},
};
use parking_lot::Mutex;
use std::{collections::HashSet, ops::Range, time::Duration};
use tokio::time::Instant;

/// With no more nodes than this, each is a group by itself and nothing is relayed.
const MOST_UNGROUPED: usize = 32;
const MOST_SLICES: usize = 16;
const RELAYS: usize = 3;
/// Of machines. With few nodes keys gather only briefly anyway, and nodes that share cores have none to spare.
const MOST_IN_NARROW_GROUPS: usize = 128;
const WIDE_SLICES: usize = 4;
const WIDE_RELAYS: usize = 16;
const WIDE_FAN_OUT: usize = 10;
/// Of a relayed answer's wait.
const FIRST_GUESS: Duration = Duration::from_millis(4);

/// How a reader divides the nodes. Neighbours go together: they share a machine, or hold the same shards.
///
/// For the same number of requests, keys gather for less time in fewer groups. But each relay must then keep connections
/// to more nodes. So only a large cluster's builders have wide groups, of several slices. See `journal/wide-groups.md`.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub groups: usize,
    /// How many nodes make a group. The last may have fewer.
    pub size: usize,
    /// In each group. A slice is polled at once.
    pub slices: usize,
    /// How many members a reader chooses its relay from, while they are up. Any other would first have to connect.
    pub relays: usize,
    /// The most nodes that one request is for. A relay may have one core, which asks them one after another.
    pub fan_out: usize,
}

impl Shape {
    pub fn of(nodes: usize, machines: usize, is_builder: bool) -> Self {
        let is_wide = is_builder && machines > MOST_IN_NARROW_GROUPS;
        let (slices, relays) = if is_wide { (WIDE_SLICES, WIDE_RELAYS) } else { (1, RELAYS) };
        let groups =
            if nodes > MOST_UNGROUPED { nodes.isqrt().min(MOST_SLICES).div_ceil(slices) } else { nodes };
        let size = nodes.div_ceil(groups.max(1)).clamp(1, MAX_PARTS * slices);
        let fan_out = if is_wide { WIDE_FAN_OUT.max(size / 12) } else { size };
        Self { groups: nodes.div_ceil(size), size, slices, relays, fan_out }
    }

    pub fn is_wide(&self) -> bool {
        self.slices > 1
    }
}

/// Nodes whose reads travel together.
pub(crate) struct Group {
    pub members: Range<NodeId>,
    pub queue: Mutex<Queue>,
    /// The members, in the order in which this reader prefers them as relays.
    preferred: Vec<NodeId>,
    shape: Shape,
    /// Of relayed answers, which take two round trips.
    latency: Mutex<Latency>,
}

impl Group {
    /// Readers that differ in `seed` prefer different relays.
    pub fn new(members: Range<NodeId>, serve_bulk: &HashSet<NodeId>, shape: Shape, seed: usize) -> Self {
        let queue = Queue::new(shape, Instant::now()).into();
        let mut preferred = Vec::from_iter(members.clone());
        preferred.rotate_left(seed % members.len());
        preferred.sort_by_key(|member| serve_bulk.contains(member));
        Self { preferred, members, queue, shape, latency: Latency(FIRST_GUESS).into() }
    }

    pub fn slice(&self, number: usize) -> Range<NodeId> {
        let start = |number| self.members.start + self.members.len() * number / self.shape.slices;
        start(number)..start(number + 1)
    }

    /// The best member to relay a read.
    pub fn relay(&self, nodes: &[Replica]) -> NodeId {
        let (patience, now) = (self.patience(), Instant::now());
        let rank = |id: &NodeId| nodes[*id].rank_as_relay(patience, now);
        self.relays(nodes).min_by_key(rank).unwrap_or(self.preferred[0])
    }

    /// Callers that vary `turn` take each of the relays that are equally good.
    pub fn relay_in_turn(&self, nodes: &[Replica], turn: usize) -> NodeId {
        let (count, now) = (self.shape.relays, Instant::now());
        let in_turn = self.relays(nodes).cycle().skip(turn % count).take(count);
        in_turn.min_by_key(|id| nodes[*id].reluctance(now)).unwrap_or(self.preferred[0])
    }

    fn relays(&self, nodes: &[Replica]) -> impl Iterator<Item = NodeId> + Clone {
        self.preferred.iter().copied().filter(|member| !nodes[*member].is_down()).take(self.shape.relays)
    }

    pub fn usual_wait(&self) -> Duration {
        self.latency.lock().0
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
        assert!((1..=32).all(|nodes| [false, true].map(|it| Shape::of(nodes, nodes, it).size) == [1, 1]));
        for nodes in 33..=4096_usize {
            assert!((5..=16).contains(&Shape::of(nodes, nodes, false).groups), "{nodes} nodes");
            assert!((3..=11).contains(&Shape::of(nodes, nodes, true).groups), "{nodes} nodes");
            assert!(!Shape::of(nodes, 22, true).is_wide());
        }
    }
}
