//! Brings what this machine's disks hold into the archive.
//!
//! A final record goes there as soon as it is whole. Anything else is left beside the records, for another machine's
//! run to complete. So nothing that is needed stays only on a disk that is about to be renamed.

use super::disk::{Claim, Disk};
use anyhow::Result;
use flotilla_log::{
    SlotInfo,
    server::{
        Archive, ArchiveError,
        restore::{Framed, Remains},
    },
};
use flotilla_protocol::{RecordHash, RecordHeader, Slot, cluster::Cluster};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
};

const CLAIMS: &str = "claims";
const REMAINS: &str = "remains";

/// The archive, this machine's disks, and what runs on any machine have left.
pub struct Pool<'a> {
    cluster: &'a Cluster,
    pub archive: &'a Archive,
    disks: &'a [Disk<'a>],
    /// The slots that the archive has a record for.
    pub archived: BTreeSet<Slot>,
    /// Some may be from an earlier restore.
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
        let (mut claims, mut left) =
            (Vec::from_iter(disks.iter().filter_map(Disk::claim)), BTreeMap::<_, Vec<_>>::new());
        for (_, name) in archive.left(CLAIMS).await? {
            claims.push(archive.take(CLAIMS, &name).await?);
        }
        for (slot, name) in archive.left(REMAINS).await? {
            left.entry(slot).or_default().push(name);
        }
        Ok(Self { cluster, archive, disks, archived: archive.slots().await?, claims, left, force })
    }

    /// By anyone's word.
    pub fn newest_final(&self) -> Slot {
        self.claims.iter().map(|claim| claim.slot).chain(self.archived.last().copied()).max().unwrap_or(0)
    }

    pub async fn leave_claims(&self) -> Result<()> {
        for claim in self.disks.iter().filter_map(Disk::claim) {
            self.archive.leave(CLAIMS, claim.slot, &claim).await?;
        }
        Ok(())
    }

    /// Deals with each of these slots that the archive lacks, oldest first.
    pub async fn gather(&mut self, slots: impl RangeBounds<Slot>) -> Result<()> {
        let known = self.disks.iter().flat_map(Disk::slots).chain(self.left.keys().copied());
        let wanted = |slot: &Slot| *slot > 0 && slots.contains(slot) && !self.archived.contains(slot);
        for slot in BTreeSet::from_iter(known.filter(wanted)) {
            self.recover(slot).await?;
        }
        Ok(())
    }

    /// Whether the slot's record has been archived, in place of any damaged one.
    pub async fn recover(&mut self, slot: Slot) -> Result<bool> {
        let (parent, child) = (self.hash_of(slot - 1).await?, self.header(slot + 1).await?);
        let mut remains = self.local(slot).await;
        remains.merge(self.left_of(slot).await?);
        if let Some(child) = &child {
            remains.headers.retain(|info| info.header.hash() == child.header.env.parent);
        }
        // Branches only rise within a history, so a lower one than an earlier record's was given up.
        if let Some(&earlier) = self.archived.range(..slot).next_back()
            && let Some(earlier) = self.header(earlier).await?
        {
            remains.headers.retain(|info| info.header.env.branch >= earlier.header.env.branch);
        }
        // With neither neighbour it could be of any history, and is of use only if some state starts there.
        let is_placed = parent.is_some() || child.is_some() || self.force && slot <= self.newest_state();
        if let Some(info) = remains.header(parent).filter(|info| info.is_final && is_placed)
            && let Some(record) = remains.record(&info.header)
        {
            if !self.archived.insert(slot) {
                self.archive.set_aside(slot).await?;
            }
            self.archive.write(info.clone(), record).await?;
            return Ok(true);
        }
        let local = self.local(slot).await;
        if !local.is_empty() {
            let name = self.archive.leave(REMAINS, slot, &local).await?;
            self.left.entry(slot).or_default().push(name);
        }
        Ok(false)
    }

    /// The whole records that follow the newest final one. Verifiers will judge them again.
    pub async fn sealed_after(&self, newest: &SlotInfo) -> Result<Vec<Framed>> {
        let (mut sealed, mut parent) = (Vec::new(), newest.header.hash());
        for slot in (newest.header.slot() + 1..).take(self.cluster.params.max_unfinal_slots as usize) {
            let remains = self.left_of(slot).await?;
            let Some(SlotInfo { header, .. }) = remains.header(Some(parent)) else { break };
            let info = SlotInfo { header: header.clone(), roots: None, is_final: false };
            let Some(framed) =
                remains.record(header).and_then(|record| Framed::new(self.cluster, info, record))
            else {
                break;
            };
            parent = header.hash();
            sealed.push(framed);
        }
        Ok(sealed)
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
        if slot == 0 {
            return Ok(Some(RecordHeader::genesis(&self.cluster.params).hash()));
        }
        Ok(self.header(slot).await?.map(|info| info.header.hash()))
    }
}
