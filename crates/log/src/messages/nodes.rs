//! Which log nodes there are, which of them vote, and the steps that change that.

use super::NotLeader;
use crate::ledger::{Change, StoreAddress, StoreId};
use flotilla_protocol::{
    Slot,
    cluster::{Cluster, NodeSpec},
    request,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Linearizable.
#[derive(Serialize, Deserialize)]
pub struct ListStores;
request!(ListStores, "log.stores", Result<LogNodes, NotLeader>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogNodes {
    /// As in [`Members`](crate::ledger::Members).
    pub version: u64,
    pub change: Option<Change>,
    /// By id.
    pub stores: Vec<StoreInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreInfo {
    pub address: StoreAddress,
    pub zone: Option<String>,
    /// One that is being removed counts as dead.
    pub alive: bool,
    pub has_room: bool,
    pub votes: bool,
    pub is_retired: bool,
}

impl From<&NodeSpec> for StoreInfo {
    fn from(spec: &NodeSpec) -> Self {
        let (address, zone, votes) = (spec.into(), spec.zone.clone(), spec.voter);
        Self { address, zone, alive: true, has_room: true, votes, is_retired: false }
    }
}

impl LogNodes {
    /// Those that a log with these founders begins with.
    pub fn of<'a>(founders: impl IntoIterator<Item = &'a NodeSpec>) -> Self {
        Self { version: 0, change: None, stores: founders.into_iter().map(Into::into).collect() }
    }

    pub fn id_of(&self, name: &str) -> Option<StoreId> {
        (0..).zip(&self.stores).find(|(_, store)| store.address.name == name).map(|(id, _)| id)
    }

    pub fn voters(&self) -> impl Iterator<Item = &StoreInfo> {
        self.voters_after(None)
    }

    pub fn voters_after(&self, change: Option<Change>) -> impl Iterator<Item = &StoreInfo> {
        let votes = move |(id, store): &(StoreId, &StoreInfo)| {
            change == Some(Change::AddVoter(*id)) || store.votes && change != Some(Change::RemoveVoter(*id))
        };
        (0..).zip(&self.stores).filter(votes).map(|(_, store)| store)
    }

    /// Whether most of the voters, as they are after the change, pass this test.
    pub fn is_majority_after(&self, change: Option<Change>, passes: impl Fn(&StoreInfo) -> bool) -> bool {
        2 * self.voters_after(change).filter(|voter| passes(voter)).count()
            > self.voters_after(change).count()
    }

    /// `None` if there is no such node.
    pub fn subject(&self, change: Change) -> Option<&StoreInfo> {
        let (Change::AddVoter(id) | Change::RemoveVoter(id) | Change::RemoveStore(id)) = change;
        self.stores.get(usize::from(id))
    }

    pub fn has_made(&self, change: Change) -> bool {
        self.subject(change).is_some_and(|store| match change {
            Change::AddVoter(_) => store.votes,
            Change::RemoveVoter(_) => !store.votes,
            Change::RemoveStore(_) => store.is_retired,
        })
    }

    /// Makes the config say which nodes vote, and adds any of those that it lacks.
    pub fn impose_on(&self, cluster: &mut Cluster) {
        let unlisted = self.voters().filter(|voter| cluster.node(&voter.address.name).is_none());
        cluster.nodes.extend(Vec::from_iter(unlisted.map(|voter| voter.address.spec())));
        for node in &mut cluster.nodes {
            node.voter = self.voters().any(|voter| voter.address.name == node.name);
        }
    }
}

/// The leader ends a change that has had no step for this long.
pub const CHANGE_LEASE: Duration = Duration::from_secs(20);

/// The operator takes each change through these in order. Each may be repeated, at any leader.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Step {
    /// Checks the change and announces it, in place of any other.
    Begin,
    /// Most voters after the change have each earlier frame, which is unfinal or in a slot up to this one.
    Make(Slot),
    /// Whether or not it was made.
    End,
}

#[derive(Serialize, Deserialize)]
pub struct ChangeNodes {
    /// The one that the change has while it is under way.
    pub version: u64,
    pub change: Change,
    pub step: Step,
}
request!(ChangeNodes, "log.change_nodes", Result<Result<(), Obstacle>, NotLeader>);

/// For the operator: the log stops waiting for this node, which is not a log node.
#[derive(Serialize, Deserialize)]
pub struct Retire(pub String);
request!(Retire, "log.retire", Result<Result<(), Obstacle>, NotLeader>);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    Refused(String),
    NotYet(String),
}

impl From<NotLeader> for Obstacle {
    fn from(NotLeader: NotLeader) -> Self {
        Self::NotYet("the log's leader keeps changing".into())
    }
}
