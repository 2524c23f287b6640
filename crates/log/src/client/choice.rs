//! Which nodes a new body goes to.

use super::{
    Safety,
    stores::{Store, Stores},
};
use crate::{COPIES, ledger::StoreId};
use flotilla_protocol::FrameHash;
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// Every frame waits for the leader's disk, links and cores. With this many nodes it gets bodies only in another's stead.
const NODES_TO_SPARE_LEADER: usize = 6;
/// A node that owes this much more than others is slow, and is used last.
const BACKLOG_BYTES: usize = 2 << 20;

pub(super) struct Choice<'a> {
    pub stores: &'a Stores,
    pub safety: &'a Safety,
    pub leader: &'a str,
    pub frame: FrameHash,
    /// Counts frames, and spreads them over the nodes.
    pub turn: usize,
}

/// Lower is better.
pub(super) fn trouble(store: &Store) -> (bool, bool, bool) {
    (!store.has_room.load(Relaxed), store.is_silent() || !store.alive.load(Relaxed), store.is_suspect())
}

pub(super) fn is_well(store: &Store) -> bool {
    trouble(store) == (false, false, false)
}

impl Choice<'_> {
    /// Random, for each frame and node.
    pub fn lot(&self, store: &Store) -> u8 {
        self.frame[usize::from(store.id) % self.frame.len()]
    }

    pub fn is_safe(&self, holders: &[StoreId]) -> bool {
        self.safety.is_met(&self.stores.all(), |store| holders.contains(&store.id))
    }

    /// A frame names only [`COPIES`] nodes, which must be enough by themselves.
    pub fn holders(&self, mut synced: Vec<StoreId>, sending: Vec<StoreId>) -> Vec<StoreId> {
        for place in (0..synced.len()).rev() {
            if synced.len() > COPIES && self.is_safe(&[&synced[..place], &synced[place + 1..]].concat()) {
                synced.remove(place);
            }
        }
        synced.into_iter().chain(sending).take(COPIES).collect()
    }

    /// The best `count` nodes that have not been `tried`.
    pub fn choose(&self, count: usize, tried: impl Fn(StoreId) -> bool) -> Vec<Arc<Store>> {
        let all = self.stores.all();
        let mut in_turn = Vec::from_iter(all.iter().filter(|store| !store.is_retired()));
        let leader = in_turn.iter().position(|store| store.address.name == self.leader);
        let leader = leader.filter(|_| in_turn.len() >= NODES_TO_SPARE_LEADER).map(|at| in_turn.remove(at));
        let first = self.turn * COPIES % in_turn.len();
        in_turn.rotate_left(first);
        if self.safety.has_zones() {
            // Taking turns would favour the first node of each zone.
            in_turn.sort_by_key(|store| self.lot(store));
        }
        let is_spare = |store: &&Arc<Store>| !tried(store.id) && store.takes_more();
        let mut spare: Vec<_> = in_turn.into_iter().chain(leader).filter(is_spare).cloned().collect();
        let backlog = |store: &Store| store.uploading.load(Relaxed) / BACKLOG_BYTES;
        spare.sort_by_cached_key(|store| (trouble(store), backlog(store)));
        // Among nodes that are well, each machine and each zone gets a copy before any gets a second.
        let mut chosen = Vec::<Arc<Store>>::new();
        while chosen.len() < count {
            let used = all.iter().filter(|store| tried(store.id)).chain(&chosen);
            let used = Vec::from_iter(used.map(|store| &store.address));
            let rank = |&at: &usize| (trouble(&spare[at]), self.safety.crowding(&spare[at].address, &used));
            let Some(best) = (0..spare.len()).min_by_key(rank) else { break };
            chosen.push(spare.remove(best));
        }
        chosen
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::{LogNodes, StoreInfo};
    use flotilla_net::testing::{TestCluster, specs};
    use flotilla_protocol::{
        Params,
        cluster::{Cluster, NodeSpec, Role},
        codec::hash_bytes,
    };
    use std::collections::HashSet;

    fn stores_of(test: &TestCluster, cluster: &Cluster) -> Stores {
        let stores = cluster.nodes.iter().map(Into::into).collect();
        Stores::new(test.operator(), &LogNodes { stores, ..LogNodes::of(cluster.founders()) })
    }

    /// For five voters and one other node, with these zones and hosts.
    fn is_safe(zones: Option<[u8; 6]>, hosts: [u8; 6], holders: &[StoreId]) -> bool {
        let test = TestCluster::new(Params::default(), specs(Role::Log, 6));
        let mut cluster = (*test.cluster).clone();
        for (place, node) in cluster.nodes.iter_mut().enumerate() {
            node.zone = zones.map(|zones| zones[place].to_string());
            (node.voter, node.host) = (place < 5, format!("127.0.0.{}", hosts[place]));
        }
        let stores = stores_of(&test, &cluster);
        stores.safety().is_met(&stores.all(), |store| holders.contains(&store.id))
    }

    #[test]
    fn copies_are_enough_once_they_outlast_any_minority_and_any_zone_that_may_be_lost() {
        let apart = [1, 2, 3, 4, 5, 6];
        assert!(!is_safe(None, apart, &[0, 1]) && is_safe(None, apart, &[0, 1, 5]));
        assert!(!is_safe(None, [1, 2, 3, 4, 5, 1], &[0, 1, 5]), "two are on one machine");
        assert!(is_safe(None, [1; 6], &[0, 1, 5]), "there is no other machine");
        let zones = Some([0, 0, 1, 1, 2, 0]);
        assert!(!is_safe(zones, apart, &[0, 1, 5]) && is_safe(zones, apart, &[0, 1, 4]));
        assert!(is_safe(Some([0, 0, 0, 1, 1, 1]), apart, &[0, 1, 2]), "nothing survives that zone");
    }

    #[test]
    fn a_body_goes_to_three_machines_though_one_has_several_nodes() {
        let test = TestCluster::new(Params::default(), specs(Role::Log, 5));
        let mut cluster = (*test.cluster).clone();
        cluster
            .nodes
            .iter_mut()
            .zip([1, 2, 3, 3, 3])
            .for_each(|(node, at)| node.host = format!("127.0.0.{at}"));
        let stores = &stores_of(&test, &cluster);
        let safety = &stores.safety();
        for turn in 0..5 {
            let choice = Choice { stores, safety, leader: "log-0", frame: FrameHash::ZERO, turn };
            let holders = choice.choose(COPIES, |_| false);
            assert_eq!(HashSet::<_>::from_iter(holders.iter().map(|it| &it.address.host)).len(), 3);
        }
    }

    #[test]
    fn a_body_goes_to_three_zones_and_a_zone_s_nodes_share_its_copies() {
        let mut nodes = specs(Role::Log, 9);
        for (place, node) in nodes.iter_mut().enumerate() {
            node.zone = Some(format!("zone-{}", place / 3));
        }
        let test = TestCluster::new(Params::default(), nodes);
        let stores = stores_of(&test, &test.cluster);
        let safety = &stores.safety();
        let choose = |turn: usize| {
            let frame = hash_bytes(&turn.to_le_bytes());
            Choice { stores: &stores, safety, leader: "log-0", frame, turn }.choose(COPIES, |_| false)
        };
        let zones =
            |holders: &[Arc<Store>]| HashSet::<_>::from_iter(holders.iter().map(|it| it.id / 3)).len();
        let mut copies = [0; 9];
        for holders in (0..900).map(choose) {
            assert_eq!(zones(&holders), 3);
            holders.iter().for_each(|holder| copies[usize::from(holder.id)] += 1);
        }
        assert!(copies[0] == 0 && copies[1..].iter().all(|copies| *copies > 240), "{copies:?}");

        let info = |(place, node): (usize, &NodeSpec)| StoreInfo { alive: place < 6, ..node.into() };
        stores.update(&Vec::from_iter(test.cluster.nodes.iter().enumerate().map(info)));
        assert!(
            (0..100).map(choose).all(|holders| zones(&holders) == 2 && holders.iter().all(|it| it.id < 6))
        );
    }
}
