//! Splits a large cluster's chain nodes into fixed groups, and says which member relays for each.
//!
//! A relay talks only to its own group, so the pairs of nodes that ever talk are few and all stay in use.

use crate::{relay::MAX_RELAYED, replicas::NodeId};
use parking_lot::Mutex;
use std::{ops::Range, time::Duration};
use tokio::time::Instant;

/// With no more nodes than this, each is a group by itself and nothing is relayed.
const MOST_UNGROUPED: usize = 32;
const MOST_GROUPS: usize = 16;
/// How long one member relays before the next does: many rounds, so that replies carry TCP's acknowledgements.
const SHIFT: Duration = Duration::from_millis(250);

/// How many nodes make a group. Neighbours go together: they share a machine, or hold the same shards.
pub(crate) fn group_size(nodes: usize) -> usize {
    if nodes <= MOST_UNGROUPED {
        return 1;
    }
    nodes.div_ceil(nodes.isqrt().min(MOST_GROUPS)).min(MAX_RELAYED)
}

/// Whose turn it is to relay for one group.
pub(crate) struct Rota {
    pub members: Range<NodeId>,
    pub first: NodeId,
    shift: Mutex<Shift>,
}

struct Shift {
    relay: NodeId,
    ends: Instant,
}

impl Rota {
    /// Callers that differ in `offset` start with different relays.
    pub fn new(members: Range<NodeId>, offset: usize) -> Self {
        let first = members.start + offset % members.len();
        Self { members, first, shift: Shift { relay: first, ends: Instant::now() }.into() }
    }

    /// The member on duty. Those that are not `fit` lose their turn, unless none is.
    pub fn relay(&self, now: Instant, fit: impl Fn(NodeId) -> bool) -> NodeId {
        let mut shift = self.shift.lock();
        if now >= shift.ends || !fit(shift.relay) {
            let next = self.after(shift.relay, 1);
            let mut in_turn = (0..self.members.len()).map(|steps| self.after(next, steps));
            *shift = Shift { relay: in_turn.find(|member| fit(*member)).unwrap_or(next), ends: now + SHIFT };
        }
        shift.relay
    }

    /// Ends the shift of a relay that did badly, if it is still on duty.
    pub fn relieve(&self, relay: NodeId, now: Instant) {
        let mut shift = self.shift.lock();
        if shift.relay == relay {
            shift.ends = now;
        }
    }

    /// The member that comes `steps` after `member`, round the group.
    pub fn after(&self, member: NodeId, steps: usize) -> NodeId {
        let size = self.members.len();
        self.members.start + (member - self.members.start + steps % size) % size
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

    #[test]
    fn fit_members_take_turns_and_a_relieved_one_ends_only_its_own() {
        let (rota, start) = (Rota::new(8..12, 7), Instant::now());
        let fit = |member| member != 10;
        let relays = [0, 1, 2, 3, 4, 5, 6].map(|halves| rota.relay(start + SHIFT / 2 * halves, fit));
        assert_eq!(relays, [8, 8, 9, 9, 11, 11, 8]);

        let now = start + SHIFT * 3;
        for _ in 0..2 {
            rota.relieve(8, now);
            assert_eq!(rota.relay(now, fit), 9);
        }
        assert_eq!([(); 2].map(|()| rota.relay(now, |_| false)), [10, 11]);
    }
}
