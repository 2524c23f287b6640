//! What the ledger keeps of the cluster's nodes. Which of them vote is in Raft's own entries.

use super::{Applied, Ledger, Outcome, Rejection, StoreAddress, StoreId};
use flotilla_net::Entries;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MAX_STORES: usize = 1024;

/// A change to the log's nodes. At most one is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    AddVoter(StoreId),
    RemoveVoter(StoreId),
    RemoveStore(StoreId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// Rises when a change begins or ends. The voters change only in between.
    pub version: u64,
    pub change: Option<Change>,
    /// How many voters the log began with, once a change has begun. They are the first stores.
    pub founders: Option<usize>,
    /// Nodes of any role that have left for good. A log node keeps its id.
    pub retired: BTreeSet<String>,
    /// Of log nodes, by name.
    pub zones: BTreeMap<String, String>,
}

/// Only the leader proposes these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MembersCommand {
    /// Replaces the change of the version before. The log has this many `voters`.
    Change {
        version: u64,
        change: Option<Change>,
        voters: usize,
    },
    Retire(String),
    Zone(String, Option<String>),
    /// Adds these to the roster, in place of earlier revisions.
    Enrol(Entries),
}

/// Adds a log node under the next id, or changes its address. False if there is no room.
pub fn join(stores: &mut Vec<StoreAddress>, address: StoreAddress) -> bool {
    match stores.iter().position(|known| known.name == address.name) {
        Some(id) => stores[id] = address,
        None if stores.len() < MAX_STORES => stores.push(address),
        None => return false,
    }
    true
}

impl Ledger {
    pub fn members(&self) -> &Members {
        &self.members
    }

    pub fn roster(&self) -> Option<&Entries> {
        self.roster.as_ref()
    }

    pub(super) fn join(&mut self, address: StoreAddress) -> Outcome {
        let is_added = join(&mut self.stores, address);
        is_added
            .then_some(Applied::Done)
            .ok_or_else(|| Rejection::Invalid("the log has too many nodes".into()))
    }

    pub(super) fn change_members(&mut self, command: MembersCommand) -> Outcome {
        let members = &mut self.members;
        match command {
            MembersCommand::Change { version, change, voters } => {
                if version != members.version + 1 && (version, change) != (members.version, members.change) {
                    return Err(Rejection::Invalid("another change of the log's nodes has begun".into()));
                }
                (members.version, members.change) = (version, change);
                members.founders.get_or_insert(voters);
            }
            MembersCommand::Retire(name) => _ = members.retired.insert(name),
            MembersCommand::Zone(name, Some(zone)) => _ = members.zones.insert(name, zone),
            MembersCommand::Zone(name, None) => _ = members.zones.remove(&name),
            MembersCommand::Enrol(mut entries) => {
                let roster = self.roster.get_or_insert_default();
                entries
                    .retain(|name, entry| roster.get(name).is_none_or(|old| old.revision < entry.revision));
                roster.extend(entries);
            }
        }
        Ok(Applied::Done)
    }
}
