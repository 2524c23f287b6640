//! Gathering: what the machines leave for each other in the archive.
//!
//! | Folder | Holds |
//! |---|---|
//! | `disks-<plans so far>-<newest archived slot>` | An [`Inventory`] for each node. A new plan or record ends that round. |
//! | `filling-<plans so far>` | The slots that a deciding run began to archive. Those records end no round. |
//! | `pieces` | The [`Remains`] that inventories name. |
//! | `plans` | Each restore's [`Plan`]. |

use crate::{disk::Disk, error::Result, holdings::Holdings, plan::Plan, remains::Remains};
use flotilla_archive::Archive;
use flotilla_log::ledger::Ledger;
use flotilla_log_server::server::offline::unused_branch;
use flotilla_protocol::{Branch, Slot};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub const PIECES: &str = "pieces";
const PLANS: &str = "plans";
/// How many whole records are in memory at once.
pub const RECORDS_AT_ONCE: usize = 8;

/// All that one disk has and the archive's records do not.
#[derive(Serialize, Deserialize)]
pub struct Inventory {
    pub node: String,
    pub holdings: Holdings,
    /// A voter's, encoded.
    pub ledger: Option<Vec<u8>>,
    /// The name of its remains of each slot.
    pub pieces: BTreeMap<Slot, String>,
    /// No log has had this branch. It is drawn here so that the same inventories always give the same plan.
    pub unused_branch: Branch,
}

pub struct Round<'a> {
    pub archive: &'a Archive,
    /// The newest of each node.
    pub inventories: BTreeMap<String, Inventory>,
    /// The plans with the highest number.
    pub last_plans: Vec<Plan>,
    pub newest_archived: Slot,
    /// The same, before any run that failed added records.
    began_at: Slot,
    plans: u64,
    gatherings: u64,
    /// By node, the numbers of its gatherings.
    numbers: BTreeMap<String, Vec<u64>>,
}

async fn newest_archived(archive: &Archive) -> Result<Slot> {
    Ok(archive.slots().await?.last().copied().unwrap_or(0))
}

impl<'a> Round<'a> {
    pub async fn open(archive: &'a Archive) -> Result<Self> {
        let (all, newest_archived) = (archive.left(PLANS).await?, newest_archived(archive).await?);
        let (plans, inventories) = (all.last().map_or(0, |(number, _)| *number), BTreeMap::new());
        let mut round = Self {
            archive,
            inventories,
            last_plans: Vec::new(),
            newest_archived,
            began_at: newest_archived,
            plans,
            gatherings: 0,
            numbers: BTreeMap::new(),
        };
        for (_, name) in all.iter().filter(|(number, _)| *number == plans) {
            round.last_plans.push(archive.take(PLANS, name).await?);
        }
        for (from, name) in archive.left(&round.fillings()).await? {
            if (from..=archive.take(&round.fillings(), &name).await?).contains(&newest_archived) {
                round.began_at = from;
            }
        }
        for (number, name) in archive.left(&round.folder()).await? {
            round.gatherings = number;
            round.add(archive.take(&round.folder(), &name).await?);
        }
        Ok(round)
    }

    /// If a disk has changed since it was gathered, the nodes may have run. Then only those gathered again since count.
    fn add(&mut self, inventory: Inventory) {
        let Self { inventories, numbers, gatherings, .. } = self;
        if inventories.get(&inventory.node).is_some_and(|old| old.holdings != inventory.holdings) {
            let outdated = numbers[&inventory.node].last();
            inventories.retain(|node, _| numbers[node][1..].last() > outdated);
        }
        numbers.entry(inventory.node.clone()).or_default().push(*gatherings);
        inventories.insert(inventory.node.clone(), inventory);
    }

    fn folder(&self) -> String {
        format!("disks-{}-{}", self.plans, self.began_at)
    }

    fn fillings(&self) -> String {
        format!("filling-{}", self.plans)
    }

    /// Lets the round outlast a run that fails while it archives records up to `end`. A machine may be lost by then.
    pub async fn begin_filling(&self, end: Slot) -> Result<()> {
        if end > self.newest_archived {
            self.archive.leave(&self.fillings(), self.began_at, &end).await?;
        }
        Ok(())
    }

    /// The last plan, if nothing has been archived or gathered since.
    pub fn standing_plan(&self) -> Option<&Plan> {
        let [plan] = &self.last_plans[..] else { return None };
        (self.inventories.is_empty() && plan.newest_archived == self.newest_archived).then_some(plan)
    }

    fn has(&self, disk: &Disk) -> bool {
        self.inventories.get(&disk.node.name).is_some_and(|inventory| inventory.holdings == disk.holdings)
    }

    /// Leaves the round with each of these disks as it is. With `afresh`, it gathers those that it has too.
    pub async fn gather(&mut self, disks: &[Disk<'_>], afresh: bool) -> Result<()> {
        // A disk that has changed can put the ones before it out of date.
        for afresh in [afresh, false] {
            for disk in disks {
                if afresh || !self.has(disk) {
                    self.gather_one(disk).await?;
                }
            }
        }
        Ok(())
    }

    async fn gather_one(&mut self, disk: &Disk<'_>) -> Result<()> {
        let archive = self.archive;
        let leave = async |slot| {
            let mut remains: Remains = disk.remains(slot).await;
            if let Ok(archived) = archive.check_whole(slot).await {
                remains.leave_out(&archived.header);
            }
            match remains.is_empty() {
                true => Ok(None),
                false => archive.leave(PIECES, slot, &remains).await.map(|name| Some((slot, name))),
            }
        };
        let pieces: Vec<_> =
            stream::iter(disk.slots()).map(leave).buffered(RECORDS_AT_ONCE).try_collect().await?;
        let inventory = Inventory {
            node: disk.node.name.clone(),
            holdings: disk.holdings.clone(),
            ledger: disk.ledger().map(Ledger::encode),
            pieces: pieces.into_iter().flatten().collect(),
            unused_branch: unused_branch(),
        };
        self.gatherings += 1;
        archive.leave(&self.folder(), self.gatherings, &inventory).await?;
        self.add(inventory);
        Ok(())
    }

    /// Ends the round. The archive's records must be as the plan leaves them.
    pub async fn close(&self, plan: &mut Plan) -> Result<()> {
        plan.newest_archived = newest_archived(self.archive).await?;
        self.archive.leave(PLANS, self.plans + 1, plan).await?;
        Ok(())
    }
}
