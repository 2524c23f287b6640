//! What the last restores saw, while none of their logs has served.
//!
//! They may have set disks and records aside. Those remain evidence, so a restore that is run again knows no less than
//! the first. No node runs on such a disk, so nothing counts on its state or its log.

use crate::{
    error::Result,
    round::{Inventory, Round},
};
use flotilla_archive::Stranded;
use flotilla_log::ledger::HistoryId;
use flotilla_protocol::{Branch, Slot};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Earlier {
    /// The histories that those restores began.
    pub histories: Vec<HistoryId>,
    /// Of the disks that have changed or gone since.
    pub inventories: Vec<Inventory>,
    pub records: BTreeMap<Slot, BTreeSet<Stranded>>,
}

impl Earlier {
    /// No log is known to have served on a later branch than `served`.
    pub async fn of(round: &Round<'_>, mut served: Branch) -> Result<Self> {
        let mut earlier = Self { inventories: round.displaced.clone(), ..Self::default() };
        // The first is the round that is open, in which a run may have failed.
        for number in (0..=round.plans).rev() {
            for copy in round.stranded_in(number).await? {
                earlier.records.entry(copy.slot).or_default().insert(copy);
            }
            let plans = round.plans_numbered(number).await?;
            let [plan] = &plans[..] else { break };
            let Some(history) = plan.mark.history.filter(|it| plan.ledger().is_some() && it.branch > served)
            else {
                break;
            };
            earlier.histories.push(history.id);
            // Release 0.6.0 did not note which.
            if plan.has_set_records_aside() && round.stranded_in(number.saturating_sub(1)).await?.is_empty() {
                let all = round.archive.all_stranded().await?.into_iter();
                for copy in all.filter(|copy| plan.mark.base.is_none_or(|end| copy.slot > end.slot)) {
                    earlier.records.entry(copy.slot).or_default().insert(copy);
                }
            }
            for inventory in round.gathered_in(number.saturating_sub(1)).await? {
                let mut known = round.inventories.values().chain(&earlier.inventories);
                if plan.rests_on(&inventory) && !known.any(|it| it.has_all_of(&inventory)) {
                    served = served.max(inventory.holdings.served_branch());
                    earlier.inventories.push(inventory);
                }
            }
        }
        Ok(earlier)
    }

    pub fn adds_evidence(&self) -> bool {
        !self.inventories.is_empty() || !self.records.is_empty()
    }
}
