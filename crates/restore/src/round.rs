//! Gathering: what the machines leave for each other in the archive.
//!
//! | Folder | Holds |
//! |---|---|
//! | `disks-<plans so far>-<newest archived slot>` | An [`Inventory`] for each disk. A new plan or record ends that round. |
//! | `boots-disks-…` | The boot of the machine that made each of those gatherings. |
//! | `choices-<plans so far>` | Each [`Intent`] of a deciding run. What that does to the records ends no round. |
//! | `remembered-<plans so far>` | The [revocations](crate::revocations) of nodes that store nothing else. |
//! | `stranded-<plans so far>` | The records that deciding runs have set aside. |
//! | `pieces` | The [`Remains`] that inventories name. |
//! | `plans` | Each restore's [`Plan`]. |
//! | `void-<history>` | The [`Gap`](crate::owed::Gap) of the restore that began it. |
//! | `replaces-<history>` | The histories of the restores just before, whose logs never served. |

use crate::{
    disk::{Disk, node_of},
    error::Result,
    holdings::Holdings,
    plan::Plan,
    remains::Remains,
    tree::Point,
};
use flotilla_archive::{Archive, Stranded};
use flotilla_log::ledger::Ledger;
use flotilla_log_server::server::offline::unused_branch;
use flotilla_protocol::{Branch, Slot};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

pub const PIECES: &str = "pieces";
const PLANS: &str = "plans";
/// How many whole records are in memory at once.
pub const RECORDS_AT_ONCE: usize = 8;
const RECORDS_IN_A_NOTE: usize = 256;

/// All that one disk has and the archive's records do not.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inventory {
    /// The disk's [name](Disk::name). Before release 0.6.0, it was its node's.
    pub disk: String,
    pub holdings: Holdings,
    /// A voter's, encoded.
    pub ledger: Option<Vec<u8>>,
    /// The name of its remains of each slot.
    pub pieces: BTreeMap<Slot, String>,
    /// No log has had this branch. It is drawn here so that the same inventories always give the same plan.
    pub unused_branch: Branch,
}

impl Inventory {
    pub fn has_all_of(&self, other: &Self) -> bool {
        (&self.holdings, &self.ledger) == (&other.holdings, &other.ledger)
            && other.pieces.iter().all(|(slot, name)| self.pieces.get(slot) == Some(name))
    }
}

fn disks_folder(plans: u64, began_at: Slot) -> String {
    format!("disks-{plans}-{began_at}")
}

fn choices_folder(plans: u64) -> String {
    format!("choices-{plans}")
}

fn stranded_folder(plans: u64) -> String {
    format!("stranded-{plans}")
}

/// What a run is about to make of the archive's records.
#[derive(Serialize, Deserialize)]
struct Intent {
    end: Point,
    /// What the operator named the history by.
    named: Option<Point>,
    /// The gatherings up to this one left out records that the run sets aside, so they serve only its history.
    narrows: u64,
}

pub struct Round<'a> {
    pub archive: &'a Archive,
    /// The newest of each disk.
    pub inventories: BTreeMap<String, Inventory>,
    /// Those whose place a gathering in another boot took. That may have been a clone's, so they remain witnesses.
    pub displaced: Vec<Inventory>,
    /// By a gathering's number and disk.
    boots: BTreeMap<(u64, String), String>,
    /// The plans with the highest number.
    pub last_plans: Vec<Plan>,
    pub newest_archived: Slot,
    /// The same, before any run that failed changed the records.
    began_at: Slot,
    /// How many there have been.
    pub plans: u64,
    gatherings: u64,
    /// By disk, the numbers of its gatherings.
    numbers: BTreeMap<String, Vec<u64>>,
    intents: Vec<Intent>,
}

impl<'a> Round<'a> {
    pub async fn open(archive: &'a Archive) -> Result<Self> {
        let (all, newest_archived) = (archive.left(PLANS).await?, archive.newest_slot().await?);
        let (plans, inventories) = (all.last().map_or(0, |(number, _)| *number), BTreeMap::new());
        let mut round = Self {
            archive,
            inventories,
            displaced: Vec::new(),
            boots: BTreeMap::new(),
            last_plans: Vec::new(),
            newest_archived,
            began_at: newest_archived,
            plans,
            gatherings: 0,
            numbers: BTreeMap::new(),
            intents: Vec::new(),
        };
        round.last_plans = round.plans_numbered(plans).await?;
        let mut intents = Vec::<(Slot, Intent)>::new();
        for (from, name) in archive.left(&round.choices()).await? {
            intents.push((from, archive.take(&round.choices(), &name).await?));
        }
        if let Some((from, _)) = intents.iter().rfind(|(from, it)| newest_archived <= it.end.slot.max(*from))
        {
            round.began_at = *from;
        }
        round
            .intents
            .extend(intents.into_iter().filter(|(from, _)| *from == round.began_at).map(|(_, it)| it));
        for (number, name) in archive.left(&round.boots_folder()).await? {
            let (disk, boot) = archive.take(&round.boots_folder(), &name).await?;
            round.boots.insert((number, disk), boot);
        }
        for (number, name) in archive.left(&round.folder()).await? {
            round.gatherings = number;
            round.add(archive.take(&round.folder(), &name).await?);
        }
        Ok(round)
    }

    /// If a disk has changed since it was gathered, the nodes may have run. Then only those gathered again since count.
    fn add(&mut self, inventory: Inventory) {
        let Self { inventories, numbers, gatherings, displaced, boots, .. } = self;
        let boot = |number: Option<&u64>| boots.get(&(*number?, inventory.disk.clone()));
        let old = inventories.get(&inventory.disk).filter(|old| old.holdings != inventory.holdings);
        displaced
            .extend(old.filter(|old| boot(numbers[&old.disk].last()) != boot(Some(gatherings))).cloned());
        if inventories.get(&inventory.disk).is_some_and(|old| old.holdings != inventory.holdings) {
            let outdated = numbers[&inventory.disk].last();
            inventories.retain(|disk, _| numbers[disk][1..].last() > outdated);
        }
        numbers.entry(inventory.disk.clone()).or_default().push(*gatherings);
        inventories.insert(inventory.disk.clone(), inventory);
    }

    pub fn folder(&self) -> String {
        disks_folder(self.plans, self.began_at)
    }

    fn boots_folder(&self) -> String {
        format!("boots-{}", self.folder())
    }

    fn choices(&self) -> String {
        choices_folder(self.plans)
    }

    pub fn remembered(&self) -> String {
        format!("remembered-{}", self.plans)
    }

    /// Merged archives can have several.
    pub async fn plans_numbered(&self, number: u64) -> Result<Vec<Plan>> {
        let mut plans = Vec::new();
        for (_, name) in self.archive.left(PLANS).await?.iter().filter(|(of, _)| *of == number) {
            plans.push(self.archive.take(PLANS, name).await?);
        }
        Ok(plans)
    }

    /// What the deciding runs had after so many plans.
    pub async fn gathered_in(&self, plans: u64) -> Result<Vec<Inventory>> {
        let (intents, mut all) = (self.archive.left(&choices_folder(plans)).await?, Vec::new());
        for folder in
            BTreeSet::from_iter(intents.into_iter().map(|(began_at, _)| disks_folder(plans, began_at)))
        {
            for (_, name) in self.archive.left(&folder).await? {
                all.push(self.archive.take(&folder, &name).await?);
            }
        }
        Ok(all)
    }

    /// What those runs [set aside](Self::set_aside).
    pub async fn stranded_in(&self, plans: u64) -> Result<Vec<Stranded>> {
        let (folder, mut all) = (stranded_folder(plans), Vec::new());
        for (_, name) in self.archive.left(&folder).await? {
            all.extend(self.archive.take::<Vec<Stranded>>(&folder, &name).await?);
        }
        Ok(all)
    }

    /// Renames one archive's records of these slots, so that a later run can still find them.
    pub async fn set_aside(&self, copy: &Archive, slots: &[Slot]) -> Result<()> {
        let folder = stranded_folder(self.plans);
        for slots in slots.chunks(RECORDS_IN_A_NOTE) {
            let note = async |names| self.archive.leave(&folder, slots[0], &names).await.map(drop);
            copy.set_aside_noting(slots, note).await?;
        }
        Ok(())
    }

    /// Whether the archive had no record when the round began.
    pub fn began_empty(&self) -> bool {
        self.began_at == 0
    }

    /// Lets the round outlast a run that fails while it changes the records. A machine may be lost by then.
    pub async fn note_choice(&self, end: Point, named: Option<Point>, has_rivals: bool) -> Result<()> {
        let intent = Intent { end, named, narrows: if has_rivals { self.gatherings } else { 0 } };
        self.archive.leave(&self.choices(), self.began_at, &intent).await?;
        Ok(())
    }

    /// The disks whose inventories lack what a failed run has set aside, unless the history that it chose `is_kept`.
    pub fn incomplete(&self, is_kept: impl Fn(Point, Option<Point>) -> bool) -> Vec<String> {
        let given_up = self.intents.iter().filter(|it| !is_kept(it.end, it.named));
        let narrowed = given_up.map(|it| it.narrows).max();
        let is_narrowed =
            |disk: &String| self.numbers.get(disk).and_then(|all| all.last().copied()) <= narrowed;
        let disks = self.inventories.values().map(|inventory| inventory.disk.clone());
        disks.filter(|disk| narrowed.is_some() && is_narrowed(disk)).collect()
    }

    /// A node's only disk goes by the node's name from here on.
    pub fn shorten_names(&mut self) {
        for disk in Vec::from_iter(self.inventories.keys().cloned()) {
            if self.inventories.keys().filter(|other| node_of(other) == node_of(&disk)).count() == 1
                && let Some(inventory) = self.inventories.remove(&disk)
            {
                self.inventories.insert(node_of(&disk).into(), inventory);
            }
        }
    }

    /// The last plan, if nothing has been archived or gathered since.
    pub fn standing_plan(&self) -> Option<&Plan> {
        let [plan] = &self.last_plans[..] else { return None };
        (self.inventories.is_empty() && plan.newest_archived == self.newest_archived).then_some(plan)
    }

    fn has(&self, disk: &Disk) -> bool {
        self.inventories.get(&disk.name).is_some_and(|inventory| inventory.holdings == disk.holdings)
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
            disk: disk.name.clone(),
            holdings: disk.holdings.clone(),
            ledger: disk.ledger().map(Ledger::encode),
            pieces: pieces.into_iter().flatten().collect(),
            unused_branch: unused_branch(),
        };
        self.gatherings += 1;
        archive.leave(&self.boots_folder(), self.gatherings, &(&disk.name, &disk.boot)).await?;
        self.boots.insert((self.gatherings, disk.name.clone()), disk.boot.clone());
        archive.leave(&self.folder(), self.gatherings, &inventory).await?;
        self.add(inventory);
        Ok(())
    }

    /// Ends the round. The archive's records must be as the plan leaves them.
    pub async fn close(&self, plan: &mut Plan) -> Result<()> {
        plan.newest_archived = self.archive.newest_slot().await?;
        self.archive.leave(PLANS, self.plans + 1, plan).await?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::earlier::Earlier;
    use flotilla_log_server::testing::archive_in;
    use flotilla_net::testing::{cluster, specs};
    use flotilla_protocol::cluster::Role;

    #[tokio::test]
    async fn a_gathering_that_a_clone_replaces_is_still_a_witness() {
        let (dir, cluster) = (tempfile::tempdir().unwrap(), cluster(Default::default(), specs(Role::Log, 1)));
        let archive = archive_in(&[dir.path()], &cluster.params);
        for (boot, sealed, witnesses) in [("a", 9, 0), ("a", 8, 0), ("b", 8, 0), ("c", 5, 1), ("c", 4, 1)] {
            let mut disk = Disk::read(&cluster, &cluster.nodes[0], dir.path().join("data")).await.unwrap();
            (disk.boot, disk.holdings.sealed) = (boot.into(), (0, sealed));
            Round::open(&archive).await.unwrap().gather(&[disk], true).await.unwrap();
            let earlier = Earlier::of(&Round::open(&archive).await.unwrap(), 0).await.unwrap();
            assert_eq!(
                Vec::from_iter(earlier.inventories.iter().map(|it| it.holdings.sealed.1)),
                vec![8; witnesses]
            );
        }
    }
}
