//! The log's nodes, as this process's [roster](flotilla_net::Roster) has them.

use crate::{ledger::StoreAddress, messages::LogNodes};
use flotilla_net::{Address, Hints, Network, Peer};
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

pub struct Contacts(pub Network);

impl Contacts {
    pub fn adopt(&self, nodes: &LogNodes) {
        assert!(nodes.voters().next().is_some(), "a cluster needs a voting log node");
        let after = |change| Vec::from_iter(nodes.voters_after(change).map(|voter| voter.address.spec()));
        self.0.roster.adopt_voters(after(None), &after(nodes.change));
    }

    pub fn hear_of(&self, voters: Vec<StoreAddress>) {
        let voters =
            voters.into_iter().map(|StoreAddress { name, host, port }| (name, Address { host, port }));
        self.0.roster.merge(Hints { voters: voters.collect(), ..Hints::default() });
    }

    pub fn peer(&self, address: &StoreAddress) -> Peer {
        self.0.peer(&self.0.roster.get(&address.name).unwrap_or_else(|| address.spec()))
    }

    /// Never empty.
    pub fn voters(&self) -> Arc<[Peer]> {
        self.0.roster.voters().iter().map(|voter| self.peer(&voter.into())).collect()
    }

    pub fn candidates(&self) -> Vec<StoreAddress> {
        self.0.roster.candidates().iter().map(Into::into).collect()
    }

    pub fn is_candidate(&self, name: &str) -> bool {
        self.0.roster.is_candidate(name)
    }

    /// Every log node that it has heard of.
    pub fn listed(&self) -> Vec<StoreAddress> {
        self.0.roster.everyone().iter().filter(|node| node.role == Role::Log).map(Into::into).collect()
    }
}
