//! Who the network's nodes are, as one process knows.
//!
//! The log holds the list, and its leader's word overrides all else. A config's list goes out of date, so only this
//! module has it. It founds the network and makes first contact, and gives a machine's own way to reach another.

mod roll;

pub use roll::{Address, Entries, Hints, Member, Roll};

use flotilla_protocol::{
    Holder, Placement,
    cluster::{Cluster, NodeSpec, Role},
};
use std::collections::BTreeMap;
use tokio::sync::watch;

/// Clones share it.
#[derive(Clone, Default)]
pub struct Roster(watch::Sender<State>);

#[derive(Default)]
struct State {
    config: Vec<NodeSpec>,
    learned: Learned,
}

#[derive(Clone, Default, PartialEq)]
struct Learned {
    roll: Roll,
    /// As a leader last said, in the order of their ids.
    voters: Vec<NodeSpec>,
    /// Those, any that is becoming one, and any that has been named as one since.
    candidates: BTreeMap<String, Address>,
}

impl State {
    fn listed(&self, name: &str) -> Option<&NodeSpec> {
        self.config.iter().find(|node| node.name == name)
    }

    /// Those of the config, and then the others.
    fn select(&self, roll: &Roll, is_wanted: impl Fn(&str, Role) -> bool) -> Vec<NodeSpec> {
        let mut others =
            BTreeMap::from_iter(roll.entries.iter().filter(|(name, it)| is_wanted(name, it.role)));
        let listed = self.config.iter().filter(|it| is_wanted(&it.name, it.role));
        let mut all =
            Vec::from_iter(listed.filter_map(|it| describe(&it.name, Some(it), others.remove(&it.name))));
        all.extend(others.into_iter().filter_map(|(name, entry)| describe(name, None, Some(entry))));
        all
    }

    fn with_role(&self, roll: &Roll, wanted: Role) -> Vec<NodeSpec> {
        self.select(roll, |name, role| role == wanted && roll.admits(name))
    }
}

/// The address is the config's, if it has one. Connections [follow a node](Roster::address_of) that has left that.
fn describe(name: &str, listed: Option<&NodeSpec>, entry: Option<&Member>) -> Option<NodeSpec> {
    let mut spec = listed.cloned().or_else(|| entry.map(|entry| entry.address.spec(name, entry.role)))?;
    if let Some(entry) = entry {
        (spec.zone, spec.sends_only) = (entry.zone.clone(), entry.sends_only);
    }
    Some(NodeSpec { voter: false, shards: Vec::new(), ..spec })
}

fn addresses<'a>(nodes: impl IntoIterator<Item = &'a NodeSpec>) -> BTreeMap<String, Address> {
    nodes.into_iter().map(|node| (node.name.clone(), Address::of(node))).collect()
}

/// Changes.
impl Roster {
    /// Only the first config counts.
    pub fn start_from(&self, config: &Cluster) {
        self.0.send_if_modified(|state| {
            let is_first = state.config.is_empty();
            if is_first {
                let voters = Vec::from_iter(config.founders().cloned());
                state.learned.candidates = addresses(&voters);
                (state.config, state.learned.voters) = (config.nodes.clone(), voters);
            }
            is_first
        });
    }

    fn learn(&self, change: impl FnOnce(&mut Learned)) {
        self.0.send_if_modified(|State { learned, .. }| {
            let old = learned.clone();
            change(learned);
            *learned != old
        });
    }

    /// Takes a leader's word for who the nodes are.
    pub fn adopt(&self, mut roll: Roll) {
        self.learn(|learned| {
            for (name, entry) in learned.roll.entries.iter().filter(|_| !roll.is_recorded) {
                roll.entries.entry(name.clone()).or_insert_with(|| entry.clone());
            }
            learned.roll = roll;
        });
    }

    /// Takes a leader's word for who votes, and who will `next`.
    pub fn adopt_voters(&self, voters: Vec<NodeSpec>, next: &[NodeSpec]) {
        let candidates = addresses(voters.iter().chain(next));
        self.0.send_if_modified(|State { learned, .. }| {
            let is_news = (&learned.voters, &learned.candidates) != (&voters, &candidates);
            (learned.voters, learned.candidates) = (voters, candidates);
            is_news
        });
    }

    /// Takes any other word. That can add nodes and addresses, but takes none away.
    pub fn merge(&self, hints: Hints) {
        self.learn(|Learned { roll, candidates, .. }| {
            candidates.extend(hints.voters);
            for (name, told) in hints.entries {
                let known = roll.entries.entry(name).or_insert_with(|| told.clone());
                if told.revision > known.revision {
                    *known = Member { revision: told.revision, ..known.amended(&told) };
                }
            }
        });
    }

    /// Takes a node's own word.
    pub fn hear(&self, name: &str, word: Member) {
        self.learn(|Learned { roll, .. }| {
            roll.entries.entry(name.into()).and_modify(|known| *known = known.amended(&word)).or_insert(word);
        });
    }
}

/// Queries.
impl Roster {
    /// Those in the network now. The list may be old, so it never shows that nobody is missing.
    pub fn members(&self) -> Vec<NodeSpec> {
        let state = self.0.borrow();
        state.select(&state.learned.roll, |name, _| state.learned.roll.admits(name))
    }

    pub fn with_role(&self, role: Role) -> Vec<NodeSpec> {
        let state = self.0.borrow();
        state.with_role(&state.learned.roll, role)
    }

    /// The same, as of this roll.
    pub fn with_role_in(&self, roll: &Roll, role: Role) -> Vec<NodeSpec> {
        self.0.borrow().with_role(roll, role)
    }

    /// Every node that it has heard of, though some may have left.
    pub fn everyone(&self) -> Vec<NodeSpec> {
        let state = self.0.borrow();
        state.select(&state.learned.roll, |_, _| true)
    }

    /// One of those.
    pub fn get(&self, name: &str) -> Option<NodeSpec> {
        let state = self.0.borrow();
        describe(name, state.listed(name), state.learned.roll.entries.get(name))
    }

    /// Waits until `query` has an answer.
    pub async fn wait_for<T>(&self, mut query: impl FnMut(&Self) -> Option<T>) -> T {
        let mut changes = self.0.subscribe();
        loop {
            match query(self) {
                Some(answer) => return answer,
                None => _ = changes.changed().await,
            }
        }
    }

    /// The spec's own, unless the node has left that.
    pub fn address_of(&self, spec: &NodeSpec) -> Address {
        match self.0.borrow().learned.roll.entries.get(&spec.name) {
            Some(entry) => entry.instead_of(Address::of(spec)),
            None => Address::of(spec),
        }
    }

    /// As last heard, or else as planned.
    pub fn entry(&self, name: &str) -> Option<Member> {
        let state = self.0.borrow();
        state.learned.roll.entries.get(name).cloned().or_else(|| state.listed(name).map(Member::of))
    }

    /// As a leader last said, or else the founders.
    pub fn voters(&self) -> Vec<NodeSpec> {
        self.0.borrow().learned.voters.clone()
    }

    /// Those that may vote, by anyone's word since a leader's.
    pub fn candidates(&self) -> Vec<NodeSpec> {
        self.0.borrow().learned.candidates.iter().map(|(name, at)| at.spec(name, Role::Log)).collect()
    }

    pub fn is_candidate(&self, name: &str) -> bool {
        self.0.borrow().learned.candidates.contains_key(name)
    }

    pub fn hints(&self) -> Hints {
        let Learned { roll, candidates, .. } = self.0.borrow().learned.clone();
        Hints { entries: roll.entries, voters: candidates }
    }

    /// The voters that a new log begins with, in the order of their ids.
    pub fn founders(&self) -> Vec<NodeSpec> {
        self.0.borrow().config.iter().filter(|node| node.is_founder()).cloned().collect()
    }

    /// The names that a new roster begins with.
    pub fn planned(&self) -> Vec<String> {
        self.0.borrow().config.iter().map(|node| node.name.clone()).collect()
    }

    /// The config's, which counts until the log has one.
    pub fn first_placement(&self) -> Placement {
        let state = self.0.borrow();
        let holders = state.config.iter().filter(|node| node.role == Role::Chain).map(Holder::of).collect();
        Placement { version: 0, holders, splits: Vec::new() }
    }

    /// With the addresses by which this machine reaches the holders.
    pub fn addressed(&self, mut placement: Placement) -> Placement {
        for holder in &mut placement.holders {
            if let Some(spec) = self.get(&holder.name) {
                (holder.host, holder.port) = (spec.host, spec.port);
            }
        }
        placement
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{cluster, spec, specs};

    fn at(port: u16) -> NodeSpec {
        NodeSpec { port, ..spec("builder-0", Role::Builder) }
    }

    #[test]
    fn only_an_address_that_a_node_has_left_gives_way() {
        let roster = Roster::default();
        [1, 2, 2].into_iter().for_each(|port| roster.hear("builder-0", Member::of(&at(port))));
        assert_eq!([1, 2, 3].map(|port| roster.address_of(&at(port)).port), [2, 2, 3]);
        assert_eq!(roster.entry("builder-0").unwrap().revision, 1);

        let older = [("builder-0".into(), Member::of(&at(1)))].into();
        roster.merge(Hints { entries: older, ..Hints::default() });
        assert_eq!(roster.entry("builder-0").unwrap().address.port, 2);
    }

    #[test]
    fn the_config_counts_only_until_the_log_has_recorded_the_nodes() {
        let roster = Roster::default();
        roster.start_from(&cluster(Default::default(), specs(Role::Builder, 2)));
        let names = |is_recorded| {
            let entries = [("builder-2".into(), Member::of(&at(1)))].into();
            roster.adopt(Roll { entries, retired: ["builder-0".into()].into(), is_recorded });
            Vec::from_iter(roster.with_role(Role::Builder).into_iter().map(|node| node.name))
        };
        assert_eq!(names(false), ["builder-1", "builder-2"]);
        assert_eq!(names(true), ["builder-2"]);
    }
}
