//! Brings what this machine's disks hold into the archive.
//!
//! A final record goes there as soon as it is whole. Anything else is left beside the records, for another machine's
//! run to complete. So nothing that is needed stays only on a disk that is about to be renamed.

use super::{
    disk::{Claim, Disk},
    lineage::supersedes,
};
use anyhow::Result;
use flotilla_log::{
    SlotInfo,
    server::{
        Archive, ArchiveError,
        restore::{Framed, LastLedger, Redone, Remains},
    },
};
use flotilla_protocol::{RecordHash, RecordHeader, Slot, SlotEnv, cluster::Cluster};
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
    sync::Arc,
};

const BRANCHES: &str = "branches";
const LEDGERS: &str = "ledgers";
const CLAIMS: &str = "claims";
const FORGONE: &str = "forgone";
const REMAINS: &str = "remains";
const PARALLEL_READS: usize = 32;

/// The archive, this machine's disks, and what runs on any machine have left.
pub struct Pool<'a> {
    cluster: &'a Cluster,
    pub archive: &'a Archive,
    disks: &'a [Disk<'a>],
    /// The slots that the archive has a record for, less those `given_up`.
    pub archived: BTreeSet<Slot>,
    /// The newest slots, if their records in the archive are of a history that a later restore gave up.
    pub given_up: BTreeSet<Slot>,
    /// The first final slot of each branch, on any disk, that is not known to have been given up.
    branches: Vec<SlotEnv>,
    /// None is known to have been given up. Some may be from an earlier restore.
    pub claims: Vec<Claim>,
    /// The names of each slot's remains.
    left: BTreeMap<Slot, Vec<String>>,
    /// Whether a record may be archived without its parent.
    force: bool,
}

impl<'a> Pool<'a> {
    /// Only reads.
    pub async fn open(
        cluster: &'a Cluster,
        archive: &'a Archive,
        disks: &'a [Disk<'a>],
        force: bool,
    ) -> Result<Self> {
        let mut left = BTreeMap::<_, Vec<_>>::new();
        for (slot, name) in archive.left(REMAINS).await? {
            left.entry(slot).or_default().push(name);
        }
        let (archived, given_up, mut branches) =
            (archive.slots().await?, BTreeSet::new(), take_all(archive, BRANCHES).await?);
        for disk in disks {
            branches.extend(disk.branches().await);
        }
        let mut pool =
            Self { cluster, archive, disks, archived, given_up, branches, claims: Vec::new(), left, force };
        let mut current = Vec::new();
        for first in &pool.branches {
            if !current.contains(first) && !pool.is_given_up(first).await? {
                current.push(first.clone());
            }
        }
        pool.branches = current;
        pool.split_off_given_up().await?;
        let forgone = BTreeMap::<RecordHash, SlotEnv>::from_iter(take_all(archive, FORGONE).await?);
        for claim in disks.iter().flat_map(Disk::claims).chain(take_all(archive, CLAIMS).await?) {
            if !matches!(claim.env.as_ref().or(forgone.get(&claim.record)), Some(env) if pool.is_given_up(env).await?)
            {
                pool.claims.push(claim);
            }
        }
        Ok(pool)
    }

    /// A machine that missed a restore may have been the first to fill the archive.
    async fn split_off_given_up(&mut self) -> Result<()> {
        let mut oldest = Slot::MAX;
        for &slot in self.archived.iter().rev() {
            match self.header(slot).await? {
                Some(info) if self.branches.iter().any(|first| supersedes(first, &info.header.env)) => {
                    oldest = slot
                }
                Some(_) => break,
                None => {}
            }
        }
        self.given_up = self.archived.split_off(&oldest);
        Ok(())
    }

    /// Whether any disk, or the nearest readable record on either side, shows a later history without this slot.
    pub async fn is_given_up(&self, env: &SlotEnv) -> Result<bool> {
        let before = self.first_header(self.archived.range(..=env.slot).rev()).await?;
        let after = self.first_header(self.archived.range(env.slot + 1..)).await?;
        let nearest = before.iter().chain(&after).map(|info| &info.header.env);
        Ok(nearest.chain(&self.branches).any(|later| supersedes(later, env)))
    }

    async fn first_header(&self, slots: impl Iterator<Item = &Slot>) -> Result<Option<SlotInfo>> {
        for &slot in slots {
            if let Some(info) = self.header(slot).await? {
                return Ok(Some(info));
            }
        }
        Ok(None)
    }

    async fn drop_given_up(&self, remains: &mut Remains) -> Result<()> {
        for info in std::mem::take(&mut remains.headers) {
            if !self.is_given_up(&info.header.env).await? {
                remains.headers.push(info);
            }
        }
        Ok(())
    }

    /// By anyone's word.
    pub fn newest_final(&self) -> Slot {
        self.claims.iter().map(|claim| claim.slot).chain(self.archived.last().copied()).max().unwrap_or(0)
    }

    /// Lets other machines tell which history is the current one.
    pub async fn leave_branches(&self) -> Result<()> {
        for first in &self.branches {
            self.archive.leave(BRANCHES, first.slot, first).await?;
        }
        Ok(())
    }

    /// Leaves what each disk has as final, each voter's ledger, and the frames that redos need.
    pub async fn leave_claims(&mut self) -> Result<()> {
        self.leave_branches().await?;
        for claim in self.disks.iter().flat_map(Disk::claims) {
            self.archive.leave(CLAIMS, claim.slot, &claim).await?;
        }
        for ledger in self.disks.iter().filter_map(Disk::last_ledger) {
            self.archive.leave(LEDGERS, 0, &ledger).await?;
        }
        let ledgers = take_all::<LastLedger>(self.archive, LEDGERS).await?;
        for slot in BTreeSet::from_iter(ledgers.iter().flat_map(LastLedger::redone_slots)) {
            self.leave_remains(slot).await?;
        }
        Ok(())
    }

    /// A claim with no header names no history. One that is given up gets the branch of the `newest` slot that is kept, so
    /// that the restored log's slots supersede it like any other.
    pub async fn forgo_claims_after(&self, newest: &SlotEnv) -> Result<()> {
        for claim in self.claims.iter().filter(|claim| claim.env.is_none() && claim.slot > newest.slot) {
            let env = SlotEnv { slot: claim.slot, ..newest.clone() };
            self.archive.leave(FORGONE, claim.slot, &(claim.record, env)).await?;
        }
        Ok(())
    }

    /// Deals with each of these slots whose header the archive lacks or has damaged, oldest first. Its neighbours are
    /// placed by it.
    pub async fn gather(&mut self, slots: impl RangeBounds<Slot>) -> Result<()> {
        let known = self.disks.iter().flat_map(Disk::slots).chain(self.left.keys().copied());
        let known = BTreeSet::from_iter(known.filter(|slot| *slot > 0 && slots.contains(slot)));
        // An archived record may not be needed, so it stops nothing here. The survey reads those that are.
        let lacks = async |slot| matches!(self.header(slot).await, Ok(None)).then_some(slot);
        let wanted: Vec<_> = stream::iter(known).map(lacks).buffered(PARALLEL_READS).collect().await;
        for slot in wanted.into_iter().flatten() {
            let is_damaged = self.archived.contains(&slot);
            match self.recover(slot).await {
                Err(error) if is_damaged => {
                    println!("cannot mend the archived record of slot {slot}: {error:#}")
                }
                recovered => recovered?,
            }
        }
        Ok(())
    }

    /// Archives the slot's record, in place of any damaged one, or else leaves this machine's part of it.
    pub async fn recover(&mut self, slot: Slot) -> Result<()> {
        let (before, child) = (self.record_header(slot - 1).await?, self.header(slot + 1).await?);
        let parent = before.as_ref().map(|before| before.hash());
        let mut remains = self.local(slot).await;
        remains.merge(self.left_of(slot).await?);
        before.iter().for_each(|before| self.rehead(before, &mut remains));
        if let Some(child) = &child {
            remains.headers.retain(|info| info.header.hash() == child.header.env.parent);
        }
        self.drop_given_up(&mut remains).await?;
        // With neither neighbour it could be of any history, and is of use only if some state starts there.
        let is_placed = parent.is_some() || child.is_some() || self.force && slot <= self.newest_state();
        if let Some(info) = remains.header(parent).filter(|info| info.is_final && is_placed)
            && let Some(record) = remains.record(&info.header)
        {
            let is_damaged = !self.archived.insert(slot);
            if is_damaged {
                self.archive.set_aside(slot).await?;
            }
            self.archive.write(info.clone(), record).await?;
            if is_damaged {
                println!("the archived record of slot {slot} was damaged, and has been written again");
            }
            return Ok(());
        }
        self.leave_remains(slot).await
    }

    async fn leave_remains(&mut self, slot: Slot) -> Result<()> {
        let local = self.local(slot).await;
        if !local.is_empty() {
            let name = self.archive.leave(REMAINS, slot, &local).await?;
            self.left.entry(slot).or_default().push(name);
        }
        Ok(())
    }

    /// The whole records that follow the newest final one, and that no reorg dropped. Verifiers will judge them again.
    pub async fn sealed_after(&self, newest: &SlotInfo) -> Result<Vec<Framed>> {
        let (mut sealed, mut parent) = (Vec::new(), newest.header.clone());
        for slot in (newest.header.slot() + 1..).take(self.cluster.params.max_unfinal_slots as usize) {
            let mut remains = self.left_of(slot).await?;
            self.rehead(&parent, &mut remains);
            self.drop_given_up(&mut remains).await?;
            let Some(SlotInfo { header, .. }) = remains.header(Some(parent.hash())) else { break };
            let info = SlotInfo { header: header.clone(), roots: None, is_final: false };
            let Some(framed) =
                remains.record(header).and_then(|record| Framed::new(self.cluster, info, record))
            else {
                break;
            };
            parent = header.clone();
            sealed.push(framed);
        }
        let (ledgers, last) = (take_all(self.archive, LEDGERS).await?, parent);
        let mut parent = &newest.header;
        let dropped = sealed.iter().map(|framed| &framed.listing.info.header).position(|next| {
            let parent = std::mem::replace(&mut parent, next);
            LastLedger::owed_after(&ledgers, parent).is_some_and(|owed| owed.gives_up(next, &last))
        });
        sealed.truncate(dropped.unwrap_or(sealed.len()));
        Ok(sealed)
    }

    /// What a voter had after this record, as far as its frames are left.
    pub async fn redone_after(&self, newest: &RecordHeader) -> Result<Option<Redone>> {
        let ledgers = take_all(self.archive, LEDGERS).await?;
        let Some(owed) = LastLedger::owed_after(&ledgers, newest) else { return Ok(None) };
        let mut remains = Remains::default();
        for slot in BTreeSet::from_iter(owed.slots()) {
            remains.merge(self.left_of(slot).await?);
        }
        Ok(Redone::new(self.cluster, owed, &remains))
    }

    fn newest_state(&self) -> Slot {
        self.claims.iter().filter(|claim| !claim.shards.is_empty()).map(|claim| claim.slot).max().unwrap_or(0)
    }

    async fn local(&self, slot: Slot) -> Remains {
        let mut remains = Remains::default();
        for disk in self.disks {
            remains.merge(disk.remains(slot).await);
        }
        remains
    }

    async fn left_of(&self, slot: Slot) -> Result<Remains> {
        let mut remains = Remains::default();
        for name in self.left.get(&slot).into_iter().flatten() {
            remains.merge(self.archive.take(REMAINS, name).await?);
        }
        Ok(remains)
    }

    /// `None` if the archive lacks it, or has it damaged.
    pub async fn header(&self, slot: Slot) -> Result<Option<SlotInfo>> {
        if !self.archived.contains(&slot) {
            return Ok(None);
        }
        match self.archive.info(slot).await {
            Err(ArchiveError::Damaged { .. }) => Ok(None),
            info => Ok(Some(info?)),
        }
    }

    pub async fn hash_of(&self, slot: Slot) -> Result<Option<RecordHash>> {
        Ok(self.record_header(slot).await?.map(|header| header.hash()))
    }

    async fn record_header(&self, slot: Slot) -> Result<Option<Arc<RecordHeader>>> {
        if slot == 0 {
            return Ok(Some(RecordHeader::genesis(&self.cluster.params).into()));
        }
        Ok(self.header(slot).await?.map(|info| info.header))
    }

    /// Adds the header that chain nodes of earlier releases did not keep, unless another disk says as much.
    fn rehead(&self, parent: &RecordHeader, remains: &mut Remains) {
        let is_final = remains.unheaded.iter().any(|piece| piece.is_final);
        if remains.header(Some(parent.hash())).is_none_or(|info| is_final && !info.is_final) {
            remains.headers.extend(flotilla_chain::rehead(&self.cluster.params, parent, &remains.unheaded));
        }
    }
}

async fn take_all<T: DeserializeOwned>(archive: &Archive, folder: &str) -> Result<Vec<T>> {
    let mut all = Vec::new();
    for (_, name) in archive.left(folder).await? {
        all.push(archive.take(folder, &name).await?);
    }
    Ok(all)
}
