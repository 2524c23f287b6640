//! Histories. Genesis, each cold start, each vouch and each restore begins one, which names its parent.
//!
//! Two logs that go on from the same disks or the same archive are therefore siblings, and never one history.

use super::{Applied, Effects, Ledger, Outcome};
use flotilla_protocol::{Branch, RecordHash, Slot, codec};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

/// Zero stands for whatever ran before histories had names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryId(u64);

impl HistoryId {
    /// `cause` must include a random number.
    pub fn of(cause: &impl Serialize) -> Self {
        let digest = codec::digest("history", cause);
        Self(u64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes")))
    }
}

impl fmt::Display for HistoryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub id: HistoryId,
    pub parent: HistoryId,
    /// The newest sealed record that it took over from its parent.
    pub fork: (Slot, RecordHash),
    /// Every record that it seals is on this branch or a later one.
    pub branch: Branch,
}

/// Drawn at random by the voter that raises the doubt.
pub type DoubtId = u64;

/// Doubts that are cleared, each with the least branch that the log may then serve on. That is zero unless a vouch may
/// have given up entries.
pub type Clearings = BTreeMap<DoubtId, Branch>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lineage {
    pub current: History,
    /// The doubts that have begun a history. Each does so once, whatever later leaders make of it.
    pub settled: BTreeSet<DoubtId>,
}

impl Ledger {
    pub fn history(&self) -> History {
        self.lineage.current
    }

    pub fn unsettled(&self, cleared: &Clearings) -> Clearings {
        let unsettled = cleared.iter().filter(|(doubt, _)| !self.lineage.settled.contains(doubt));
        unsettled.map(|(&doubt, &branch)| (doubt, branch)).collect()
    }

    pub(super) fn begin_history(&mut self, cleared: &Clearings, out: &mut Effects) -> Outcome {
        let unsettled = self.unsettled(cleared);
        let Some(&least) = unsettled.values().max() else { return Ok(Applied::Done) };
        self.reopen(least, out)?;
        let (parent, newest) = (self.lineage.current.id, self.sealed.back().expect("it is never empty"));
        self.lineage.current = History {
            id: HistoryId::of(&(parent, &unsettled)),
            parent,
            fork: (self.sealed_slot(), newest.hash),
            branch: self.branch(),
        };
        self.lineage.settled.extend(unsettled.into_keys());
        Ok(Applied::Done)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::Params;

    #[test]
    fn a_doubt_begins_one_history_and_the_first_leader_decides_its_branch() {
        let mut ledger = Ledger::genesis(Params::default(), Vec::new());
        let mut begin = |cleared: &[(DoubtId, Branch)]| {
            ledger.begin_history(&cleared.iter().copied().collect(), &mut Effects::default()).unwrap();
            ledger = Ledger::decode(&ledger.encode()).unwrap();
            (ledger.history(), ledger.branch())
        };
        let (first, _) = begin(&[(1, 0)]);
        assert_eq!(begin(&[(1, 50)]), (first, 0));
        let (second, branch) = begin(&[(1, 50), (2, 9)]);
        assert_eq!((second.parent, second.branch, branch), (first.id, 9, 9));
        assert!(second.id != first.id && first.id != first.parent);
    }
}
