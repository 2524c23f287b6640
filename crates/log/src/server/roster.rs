//! Who the network's nodes are, as a log node knows. No I/O.
//!
//! A config may be older than the log, or newer than a log that has gone back. So a log node reads its list of nodes
//! only through this, which corrects it by what the log has recorded, and says when it cannot know.

use crate::{ledger::Ledger, messages::Reach};
use flotilla_protocol::{
    Holder, Placement,
    cluster::{Cluster, NodeSpec, Role},
};
use std::{collections::BTreeSet, sync::Arc};

pub(super) struct Roster<'a> {
    config: &'a Cluster,
    retired: &'a BTreeSet<String>,
    placement: Option<&'a Arc<Placement>>,
    /// The holder of the newest epoch.
    builder: Option<&'a str>,
}

impl<'a> Roster<'a> {
    pub fn of_ledger(config: &'a Cluster, ledger: &'a Ledger) -> Self {
        let builder = ledger.lease().holder.as_deref();
        Self { config, retired: &ledger.members().retired, placement: ledger.placement(), builder }
    }

    pub fn of_reach(config: &'a Cluster, reach: &'a Reach) -> Self {
        let builder = reach.builder.as_deref();
        Self { config, retired: &reach.retired, placement: reach.placement.as_ref(), builder }
    }

    pub fn is_retired(&self, name: &str) -> bool {
        self.retired.contains(name)
    }

    /// It lacks any that were added after the config was written.
    pub fn known(&self, role: Role) -> impl Iterator<Item = &'a NodeSpec> {
        self.config.with_role(role).filter(|node| !self.is_retired(&node.name))
    }

    /// `None` if there are none, or the log shows that the builders have changed since the config was written.
    pub fn all_builders(&self) -> Option<Vec<&'a str>> {
        let names = Vec::from_iter(self.config.with_role(Role::Builder).map(|node| node.name.as_str()));
        let has_changed = names.iter().any(|name| self.is_retired(name))
            || self.builder.is_some_and(|active| !names.contains(&active));
        (!has_changed && !names.is_empty()).then_some(names)
    }

    /// For a log node that has reported none.
    pub fn planned_zone(&self, name: &str) -> Option<&'a String> {
        self.config.node(name)?.zone.as_ref()
    }

    /// Every chain node, with the shards that the log gives it, and those in the config unless that is the older.
    pub fn chain_nodes(&self, config_age: Option<u64>) -> Vec<Holder> {
        let is_replaced = self.placement.zip(config_age).is_some_and(|(placed, age)| placed.version >= age);
        let placed = self.placement.map(|placed| Placement::clone(placed).addressed_by(self.config));
        let mut holders = placed.map_or_else(Vec::new, |placed| placed.holders);
        // A later node may have a retired one's name.
        holders.retain(|holder| !holder.shards.is_empty() || !self.is_retired(&holder.name));
        for mut listed in self.known(Role::Chain).map(Holder::of) {
            listed.shards.retain(|_| !is_replaced);
            match holders.iter_mut().find(|holder| holder.name == listed.name) {
                Some(holder) => holder.shards.extend(listed.shards),
                None => holders.push(listed),
            }
        }
        holders
    }
}
