//! Where a body's copies must be, so that they do not fail together.

use super::stores::Store;
use crate::{
    SYNCED_COPIES,
    ledger::{Change, StoreAddress},
    messages::{LogNodes, StoreInfo},
};
use flotilla_probe::{Bug, is_planted};
use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

/// Which copies make a body as safe as Raft makes its header, both before and after any change that is under way.
pub struct Safety {
    /// That of the [`LogNodes`].
    pub version: u64,
    pub change: Option<Change>,
    rules: Vec<Rule>,
    /// Of the log nodes that have one, by name.
    zones: HashMap<String, String>,
}

/// What one set of voters calls for.
#[derive(PartialEq)]
struct Rule {
    /// One more than the voters that may be lost.
    copies: usize,
    /// Whether each voter has its own machine. Then two copies on one count once.
    by_host: bool,
    /// The zones outside which a quorum of the voters are known to be. So copies on any quorum meet the rule.
    losable: BTreeSet<String>,
}

impl Rule {
    fn of(voters: Vec<&StoreInfo>, zones: &HashMap<String, String>) -> Self {
        let outside = |lost| voters.iter().flat_map(|voter| &voter.zone).filter(|zone| *zone != lost).count();
        Self {
            copies: SYNCED_COPIES.max(voters.len().div_ceil(2)) - usize::from(is_planted(Bug::SmallQuorum)),
            by_host: BTreeSet::from_iter(voters.iter().map(|voter| &voter.address.host)).len()
                == voters.len(),
            losable: zones.values().filter(|zone| outside(*zone) > voters.len() / 2).cloned().collect(),
        }
    }
}

impl Safety {
    pub fn of(nodes: &LogNodes) -> Self {
        let remaining = nodes.stores.iter().filter(|node| !node.is_retired);
        let zones = remaining.filter_map(|node| Some((node.address.name.clone(), node.zone.clone()?)));
        let zones = HashMap::from_iter(zones.filter(|_| !is_planted(Bug::OneZone)));
        let mut rules =
            Vec::from([None, nodes.change].map(|it| Rule::of(nodes.voters_after(it).collect(), &zones)));
        rules.dedup();
        Self { version: nodes.version, change: nodes.change, rules, zones }
    }

    /// Whether copies on these nodes, of `all`, outlast any minority of the voters and any zone that may be lost.
    pub fn is_met(&self, all: &[Arc<Store>], holds: impl Fn(&Store) -> bool) -> bool {
        let staying =
            all.iter().filter(|it| !it.is_retired() && self.change != Some(Change::RemoveStore(it.id)));
        // A node that has yet to report may be in any zone.
        let zones =
            staying.clone().filter(|store| holds(store)).filter_map(|store| self.zone(&store.address));
        self.rules.iter().all(|rule| {
            let places = |holds: &dyn Fn(&Store) -> bool| {
                let addresses = staying.clone().filter(|store| holds(store)).map(|store| &store.address);
                BTreeSet::from_iter(addresses.map(|it| if rule.by_host { &it.host } else { &it.name })).len()
            };
            places(&holds) >= rule.copies.min(places(&|_| true))
                && rule.losable.iter().all(|lost| zones.clone().any(|zone| zone != lost))
        })
    }

    pub fn has_zones(&self) -> bool {
        !self.zones.is_empty()
    }

    /// Lower is better for one more copy: how many of the `others` share its machine, and how many its zone.
    pub fn crowding(&self, node: &StoreAddress, others: &[&StoreAddress]) -> (usize, usize) {
        let on_host = others.iter().filter(|other| other.host == node.host).count();
        let zone = self.zone(node);
        (on_host, others.iter().filter(|other| zone.is_none() || self.zone(other) == zone).count())
    }

    fn zone(&self, node: &StoreAddress) -> Option<&String> {
        self.zones.get(&node.name)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::stores::Stores, *};
    use flotilla_net::testing::{TestCluster, specs};
    use flotilla_protocol::cluster::Role;

    /// Zones are edited one node at a time, so any mix of them occurs.
    #[test]
    fn copies_on_any_quorum_are_enough_whichever_nodes_have_zones() {
        for (voters, is_retired) in [(3, false), (3, true), (4, false), (5, true)] {
            let test = TestCluster::new(Default::default(), specs(Role::Log, voters + 1));
            let mut nodes = LogNodes::of(test.cluster.founders());
            (nodes.stores[voters].votes, nodes.stores[voters].is_retired) = (false, is_retired);
            let all = Stores::new(test.operator(), &nodes).all();
            for mix in 0..4usize << (2 * voters) {
                for (id, node) in nodes.stores.iter_mut().enumerate() {
                    node.zone = [None, Some("a"), Some("b"), Some("c")][mix >> (2 * id) & 3].map(Into::into);
                }
                let safety = Safety::of(&nodes);
                for quorum in (0..1u32 << voters).filter(|set| set.count_ones() as usize > voters / 2) {
                    assert!(
                        safety.is_met(&all, |store| quorum >> store.id & 1 == 1),
                        "{quorum:b} of {nodes:?}"
                    );
                }
            }
        }
    }
}
