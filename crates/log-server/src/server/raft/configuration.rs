//! Raft's members, as some log has them. A member's id is its place among the ledger's stores, which never changes.

use super::{LogId, Raft};
use flotilla_commit::{Evidence, Inquiry};
use flotilla_log::{
    ledger::StoreAddress,
    messages::{Awaited, NotLeader},
};
use flotilla_probe::{Step, step};
use openraft::{EntryPayload, Membership, async_runtime::WatchReceiver, raft::Precondition};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What follows from every entry of a log, committed or not.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::server) struct Configuration {
    /// That log's newest entry,
    pub last: Option<LogId>,
    /// and the one that set its members.
    pub since: Option<LogId>,
    /// By id. Some are not members.
    pub nodes: Vec<StoreAddress>,
    pub voters: BTreeSet<u64>,
    pub learners: BTreeSet<u64>,
    /// How many of the nodes the log began with, as its voters.
    pub founders: usize,
}

impl Configuration {
    /// `None` unless it is a voter or a learner.
    pub fn member(&self, name: &str) -> Option<u64> {
        let mut members = self.voters.iter().chain(&self.learners).copied();
        members.find(|id| self.nodes.get(*id as usize).is_some_and(|node| node.name == name))
    }

    pub fn votes(&self, name: &str) -> bool {
        self.member(name).is_some_and(|id| self.voters.contains(&id))
    }

    pub fn addresses(&self) -> impl Iterator<Item = (u64, &StoreAddress)> {
        (0..).zip(&self.nodes).filter(|(id, _)| self.voters.contains(id))
    }

    /// Of its voters, given what each has shown, by name.
    pub fn inquiry(&self, shown: impl Fn(&str) -> Option<Evidence>) -> Inquiry<Awaited> {
        Inquiry::of_voters(self.addresses().map(|(_, it)| (Awaited::voter(&it.name), shown(&it.name))))
    }

    pub fn quorum(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// Takes that of a newer log.
    pub fn update(&mut self, other: &Self) {
        if other.last > self.last {
            self.clone_from(other);
        }
    }
}

/// For a leader that has no other membership on its way. Commits this one, unless it has it.
pub(in crate::server) async fn set_members(
    raft: &Raft,
    voters: BTreeSet<u64>,
    learner: Option<u64>,
) -> Result<(), NotLeader> {
    let now = raft.metrics().borrow_watched().membership_config.clone();
    // The metrics may be late. The precondition then fails too.
    if voters.symmetric_difference(&now.voter_ids().collect()).count() > 1 {
        return Err(NotLeader);
    }
    let next = Membership::new_with_defaults(vec![voters.clone()], learner);
    if *now.membership() != next {
        step(Step::VotersProposed(&voters));
        let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *now.log_id() };
        raft.append_membership(next, EntryPayload::Blank, [unchanged]).await.map_err(|_| NotLeader)?;
    }
    Ok(())
}
