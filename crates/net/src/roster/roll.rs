//! The list of a network's nodes, as the log records it and as nodes pass it on. No I/O.

use flotilla_protocol::cluster::{NodeSpec, Role};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MAX_FORMER_ADDRESSES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl Address {
    pub fn of(spec: &NodeSpec) -> Self {
        Self { host: spec.host.clone(), port: spec.port }
    }

    /// Enough to call a node by.
    pub fn spec(&self, name: &str, role: Role) -> NodeSpec {
        NodeSpec::at(name.into(), role, self.host.clone(), self.port)
    }
}

/// What other nodes need to know of one. It is in the log's entries, so it may gain no field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Rises with each change that the node has announced.
    pub revision: u64,
    pub role: Role,
    pub address: Address,
    /// Those that it has left, and that old configs may still have.
    pub former: BTreeSet<Address>,
    pub zone: Option<String>,
    pub sends_only: bool,
}

impl Member {
    pub fn of(spec: &NodeSpec) -> Self {
        let NodeSpec { role, zone, sends_only, .. } = spec.clone();
        Self { revision: 0, role, address: Address::of(spec), former: BTreeSet::new(), zone, sends_only }
    }

    /// Where to call the node, for a machine whose config has this address.
    pub fn instead_of(&self, listed: Address) -> Address {
        if self.former.contains(&listed) { self.address.clone() } else { listed }
    }

    /// This entry, once its node has said that it is as in `word`.
    pub fn amended(&self, word: &Self) -> Self {
        let earlier = [&self.address].into_iter().chain(&self.former).chain(&word.former);
        let former = earlier.filter(|it| **it != word.address).take(MAX_FORMER_ADDRESSES).cloned().collect();
        let mut next = Self { revision: self.revision, former, ..word.clone() };
        next.revision = self.revision.saturating_add((next != *self).into());
        next
    }
}

/// By name.
pub type Entries = BTreeMap<String, Member>;

/// The roster, as the log's leader gives it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    pub entries: Entries,
    /// The nodes that have left for good. They may still have entries.
    pub retired: BTreeSet<String>,
    /// Whether the log has recorded the entries. Until it has, they are what the leader has heard, and may be too few.
    pub is_recorded: bool,
}

impl Roll {
    /// False if this shows that the node is not in the network.
    pub(super) fn admits(&self, name: &str) -> bool {
        !self.retired.contains(name) && (!self.is_recorded || self.entries.contains_key(name))
    }
}

/// What a node keeps on its disk, and tells others while it finds no leader. It shows whom to ask, and may be old.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hints {
    pub entries: Entries,
    /// By name, those that may vote.
    pub voters: BTreeMap<String, Address>,
}
