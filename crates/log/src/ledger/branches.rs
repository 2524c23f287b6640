//! Which branches the log's final slots are on.
//!
//! No hash links the log to an archive that ends long before it. But histories that part at a restore or a vouch go on
//! from distant, random branches. So a few slots' branches tell another history's records from its own.

use super::Ledger;
use flotilla_protocol::{Branch, Slot, SlotEnv};
use serde::{Deserialize, Serialize};

/// Branches this close differ by reorgs alone.
const CLOSE: Branch = 256;

/// Some final slots with their branches, in order. A slot between two of them is on a branch between theirs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalBranches(Vec<(Slot, Branch)>);

impl FinalBranches {
    /// Slots must come in order.
    pub fn note(&mut self, slot: Slot, branch: Branch) {
        if let [.., (_, before), (_, last)] = self.0[..]
            && (before..=branch).contains(&last)
            && branch - before <= CLOSE
        {
            self.0.pop();
        }
        self.0.push((slot, branch));
    }

    /// Whether a record with this environment is of another history. Slots outside those noted are not judged.
    pub fn exclude(&self, env: &SlotEnv) -> bool {
        let before = self.0[..self.0.partition_point(|(slot, _)| *slot <= env.slot)].last();
        let after = self.0.get(self.0.partition_point(|(slot, _)| *slot < env.slot));
        before
            .zip(after)
            .is_some_and(|((_, low), (_, high))| !(low.min(high)..=low.max(high)).contains(&&env.branch))
    }
}

impl Ledger {
    pub fn final_branches(&self) -> &FinalBranches {
        &self.final_branches
    }

    /// For a restored ledger.
    pub fn set_final_branches(&mut self, branches: FinalBranches) {
        self.final_branches = branches;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::{Params, RecordHeader};

    #[test]
    fn few_slots_are_kept_and_they_exclude_only_other_histories() {
        let branch_of = |slot: Slot| slot / 10 + ((slot / 4000) << 30);
        let (mut branches, genesis) = (FinalBranches::default(), RecordHeader::genesis(&Params::default()));
        (5..10_000).for_each(|slot| branches.note(slot, branch_of(slot)));
        assert!(branches.0.len() < 16);
        let excludes = |slot, branch| branches.exclude(&SlotEnv { slot, branch, ..genesis.env.clone() });
        for slot in 0..11_000 {
            assert!(!excludes(slot, branch_of(slot)));
            assert_eq!(excludes(slot, branch_of(slot) ^ 1 << 30), (5..10_000).contains(&slot), "slot {slot}");
        }
    }
}
