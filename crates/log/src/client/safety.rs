//! Where a body's copies must be, so that they do not fail together.

use super::stores::Store;
use crate::{SYNCED_COPIES, ledger::StoreAddress};
use flotilla_protocol::cluster::{Cluster, Role};
use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

/// Which copies make a body as safe as Raft makes its header.
pub(crate) struct Safety {
    /// One more than the voters that may be lost.
    copies: usize,
    /// Whether each voter has its own machine. Then two copies on one count once.
    by_host: bool,
    /// Of the log nodes that have one, by name.
    zones: HashMap<String, String>,
    /// The zones without which the voters still have a quorum.
    losable: BTreeSet<String>,
}

impl Safety {
    pub fn of(cluster: &Cluster) -> Self {
        let voters = Vec::from_iter(crate::voters(cluster));
        let zones =
            cluster.with_role(Role::Log).filter_map(|node| Some((node.name.clone(), node.zone.clone()?)));
        let zones = HashMap::<_, _>::from_iter(zones);
        let outside = |zone| voters.iter().filter(|voter| voter.zone.as_ref() != Some(zone)).count();
        Self {
            copies: SYNCED_COPIES.max(voters.len() / 2 + 1),
            by_host: BTreeSet::from_iter(voters.iter().map(|voter| &voter.host)).len() == voters.len(),
            losable: zones.values().filter(|zone| outside(*zone) > voters.len() / 2).cloned().collect(),
            zones,
        }
    }

    /// Whether copies on these nodes, of `all`, outlast any minority of the voters and any zone that may be lost.
    pub fn is_met(&self, all: &[Arc<Store>], holds: impl Fn(&Store) -> bool) -> bool {
        let places = |holds: &dyn Fn(&Store) -> bool| {
            let addresses = all.iter().filter(|store| holds(store)).map(|store| &store.address);
            BTreeSet::from_iter(addresses.map(|it| if self.by_host { &it.host } else { &it.name })).len()
        };
        // A node that this config lacks may be in any zone.
        let zones = all.iter().filter(|store| holds(store)).filter_map(|store| self.zone(&store.address));
        places(&holds) >= self.copies.min(places(&|_| true))
            && self.losable.iter().all(|lost| zones.clone().any(|zone| zone != lost))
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
