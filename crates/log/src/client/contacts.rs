//! Where the voters are. The config only says whom to ask first: the leader knows who votes, and other log nodes say
//! who may.

use crate::{ledger::StoreAddress, messages::LogNodes};
use flotilla_net::{Network, Peer};
use flotilla_protocol::cluster::{Cluster, Role};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

pub(crate) struct Contacts {
    network: Network,
    cluster: Arc<Cluster>,
    /// As a leader last said. Never empty.
    voters: Mutex<Arc<[Peer]>>,
    /// By name: those, any that is becoming one, and any that has been named as one since.
    candidates: Mutex<BTreeMap<String, StoreAddress>>,
}

impl Contacts {
    pub fn new(network: Network, cluster: Arc<Cluster>) -> Self {
        let first = LogNodes::of(&cluster);
        let contacts = Self { network, cluster, voters: Mutex::new([].into()), candidates: Mutex::default() };
        contacts.adopt(&first);
        contacts
    }

    pub fn adopt(&self, nodes: &LogNodes) {
        assert!(nodes.voters().next().is_some(), "a cluster needs a voting log node");
        *self.voters.lock() = nodes.voters().map(|voter| self.peer(&voter.address)).collect();
        let candidates = nodes.voters().chain(nodes.voters_after(nodes.change));
        *self.candidates.lock() =
            candidates.map(|it| (it.address.name.clone(), it.address.clone())).collect();
    }

    pub fn hear_of(&self, voters: Vec<StoreAddress>) {
        self.candidates.lock().extend(voters.into_iter().map(|voter| (voter.name.clone(), voter)));
    }

    /// The config decides for the nodes that it lists, since a machine may have its own way to reach them.
    pub fn peer(&self, address: &StoreAddress) -> Peer {
        self.network.peer(self.cluster.node(&address.name).unwrap_or(&address.spec()))
    }

    pub fn voters(&self) -> Arc<[Peer]> {
        self.voters.lock().clone()
    }

    pub fn candidates(&self) -> Vec<StoreAddress> {
        self.candidates.lock().values().cloned().collect()
    }

    pub fn is_candidate(&self, name: &str) -> bool {
        self.candidates.lock().contains_key(name)
    }

    /// Every log node of the config.
    pub fn listed(&self) -> Vec<StoreAddress> {
        self.cluster.with_role(Role::Log).map(Into::into).collect()
    }
}
