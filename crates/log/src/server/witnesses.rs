//! Whom a voter [in doubt](super::guard) must hear from. No I/O.
//!
//! A log that has gone back has an old roster. So every node that the voter has heard of counts too, and only the log's
//! own word excuses one.

use crate::messages::Reach;
use flotilla_net::Roster;
use flotilla_protocol::{Holder, Placement, cluster::Role};
use std::collections::BTreeSet;

impl Reach {
    /// `None` if there are none, or there may be others.
    pub(super) fn all_builders(&self, roster: &Roster) -> Option<BTreeSet<String>> {
        let heard_of = roster.everyone().into_iter().map(|node| (node.name, node.role));
        let all = heard_of.chain(self.enrolled.clone().unwrap_or_default());
        let builders = all.filter(|(_, role)| *role == Role::Builder).map(|(name, _)| name);
        let (retired, names): (BTreeSet<_>, BTreeSet<_>) =
            builders.partition(|name| self.retired.contains(name));
        // With no record, nothing shows who has replaced a retired one.
        let is_whole = (self.enrolled.is_some() || retired.is_empty())
            && self.builder.as_ref().map_or(!self.has_builder, |active| names.contains(active));
        (is_whole && !names.is_empty()).then_some(names)
    }

    /// Every chain node, with the shards that the log gives it, and those in the config unless that is the older.
    pub(super) fn chain_nodes(&self, roster: &Roster, config_age: Option<u64>) -> Vec<Holder> {
        let placement = self.placement.as_deref();
        let is_replaced = placement.zip(config_age).is_some_and(|(placed, age)| placed.version >= age);
        let mut holders =
            placement.map_or_else(Vec::new, |it| roster.addressed(Placement::clone(it)).holders);
        // A later node may have a retired one's name.
        holders.retain(|holder| !holder.shards.is_empty() || !self.retired.contains(&holder.name));
        for mut listed in
            roster.first_placement().holders.into_iter().filter(|it| !self.retired.contains(&it.name))
        {
            listed.shards.retain(|_| !is_replaced);
            match holders.iter_mut().find(|holder| holder.name == listed.name) {
                Some(holder) => holder.shards.extend(listed.shards),
                None => holders.push(listed),
            }
        }
        holders
    }

    /// Chain nodes that have run, though this log has no record of them. Shards may have moved there since.
    pub(super) fn later_chain_nodes(&self, roster: &Roster) -> Vec<String> {
        let Some(enrolled) = &self.enrolled else { return Vec::new() };
        let chain_nodes = roster.hints().entries.into_iter().filter(|(_, entry)| entry.role == Role::Chain);
        let names = chain_nodes.map(|(name, _)| name);
        names.filter(|name| !enrolled.contains_key(name) && !self.retired.contains(name)).collect()
    }
}
