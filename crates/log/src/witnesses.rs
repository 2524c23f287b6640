//! Whom a voter in doubt must hear from. No I/O.
//!
//! A log that has gone back has an old roster. So every node that the voter has heard of counts too, and only the log's
//! own word excuses one.

use crate::messages::{Progress, Reach};
use flotilla_net::{Revocations, Roster};
use flotilla_protocol::{Holder, Placement, cluster::Role};
use std::collections::BTreeSet;

impl Reach {
    /// False for a new log, and for one that is just as a restore left it.
    pub fn has_served(&self) -> bool {
        !self.is_new && self.sealed.is_some()
    }

    /// A new log that should not be is refused as a [second genesis](Error::SecondGenesis).
    pub fn lacks_sealed(&self, node: &Progress) -> bool {
        match self.sealed {
            Some(sealed) => !self.is_new && node.sealed > (self.branch, sealed),
            // The restore has dealt with the seals of earlier histories.
            None => (1..=node.sealed.0).contains(&self.first_branch),
        }
    }

    /// A restore has dealt with the unsealed frames of earlier histories.
    pub fn lacks_events(&self, node: &Progress) -> bool {
        self.has_served() && node.bookmark > (self.branch, self.index)
    }

    /// `None` if there are none, or there may be others.
    pub fn all_builders(&self, roster: &Roster) -> Option<BTreeSet<String>> {
        let heard_of = roster.everyone().into_iter().map(|node| (node.name, node.role));
        let all = heard_of.chain(self.enrolled.clone().unwrap_or_default());
        let builders = all.filter(|(_, role)| *role == Role::Builder).map(|(name, _)| name);
        let (retired, names): (BTreeSet<_>, BTreeSet<_>) =
            builders.partition(|name| self.retired.contains(name));
        // With no record, nothing shows who has replaced a retired one.
        let is_whole = (self.enrolled.is_some() || retired.is_empty())
            && self.builder.as_ref().is_none_or(|active| names.contains(active));
        (is_whole && !names.is_empty()).then_some(names)
    }

    /// The builders, verifiers and gateways that have run and may still.
    pub fn bookmark_keepers(&self, roster: &Roster, revoked: &Revocations) -> BTreeSet<String> {
        let heard_of = roster.hints().entries.into_iter().map(|(name, entry)| (name, entry.role));
        let all = heard_of.chain(self.enrolled.clone().unwrap_or_default());
        let keepers = all.filter(|(_, role)| !matches!(role, Role::Log | Role::Chain)).map(|(name, _)| name);
        keepers.filter(|name| !self.retired.contains(name) && revoked.least(name) == 0).collect()
    }

    /// Every chain node, with the shards that the log gives it, and those in the config unless that is the older.
    pub fn chain_nodes(&self, roster: &Roster, config_age: Option<u64>) -> Vec<Holder> {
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
    pub fn later_chain_nodes(&self, roster: &Roster) -> Vec<String> {
        let Some(enrolled) = &self.enrolled else { return Vec::new() };
        let chain_nodes = roster.hints().entries.into_iter().filter(|(_, entry)| entry.role == Role::Chain);
        let names = chain_nodes.map(|(name, _)| name);
        names.filter(|name| !enrolled.contains_key(name) && !self.retired.contains(name)).collect()
    }
}
