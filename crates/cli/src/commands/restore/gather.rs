//! Brings what this machine's disks hold into the archive.
//!
//! A final record goes there as soon as it is whole, if the next record in the archive is known to descend from it.
//! Anything else is left beside the records, for another machine's run to complete.
//! So nothing that is needed stays only on a disk that is about to be renamed.

use super::{
    disk::{Claim, Disk},
    lineage::{descends, may_supersede, supersedes},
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
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
    sync::Arc,
};

const BRANCHES: &str = "branches";
const LEDGERS: &str = "ledgers";
const CLAIMS: &str = "claims";
const FORGONE: &str = "forgone";
const REMAINS: &str = "remains";
const RESTORES: &str = "restores";
const PARALLEL_READS: usize = 32;

/// The archive, this machine's disks, and what runs on any machine have left.
pub struct Pool<'a> {
    cluster: &'a Cluster,
    pub archive: &'a Archive,
    disks: &'a [Disk<'a>],
    /// The slots that the archive has a record for, less those `given_up`.
    pub archived: BTreeSet<Slot>,
    /// Those of them whose headers have not been found damaged.
    headed: RefCell<BTreeSet<Slot>>,
    /// The slots whose records in the archive are, or may be, of a history that a later restore gave up.
    pub given_up: BTreeSet<Slot>,
    /// The first final slot of each branch on any disk, and after each earlier restore, that is not known to have been given up.
    branches: Vec<SlotEnv>,
    /// None is known to have been given up. Some may be from an earlier restore.
    pub claims: Vec<Claim>,
    /// The slot of the oldest claim, of any history.
    oldest_claim: Slot,
    /// The names of each slot's remains.
    left: BTreeMap<Slot, Vec<String>>,
    /// Headers on the disks that the archive's next record is too far on to vouch for.
    unproven: BTreeMap<Slot, SlotInfo>,
    /// The records after this slot will be set aside, so none has to lead to them.
    horizon: Slot,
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
        let (archived, mut branches) = (archive.slots().await?, take_all(archive, BRANCHES).await?);
        for disk in disks {
            branches.extend(disk.branches().await);
        }
        let claims =
            disks.iter().flat_map(Disk::claims).chain(take_all(archive, CLAIMS).await?).collect::<Vec<_>>();
        let mut pool = Self {
            cluster,
            archive,
            disks,
            headed: archived.clone().into(),
            archived,
            given_up: BTreeSet::new(),
            branches,
            claims: Vec::new(),
            left,
            oldest_claim: claims.iter().map(|claim| claim.slot).min().unwrap_or(Slot::MAX),
            unproven: BTreeMap::new(),
            horizon: Slot::MAX,
            force,
        };
        for (sealed, _) in archive.left(RESTORES).await? {
            pool.branches.extend(pool.first_after(sealed).await?);
        }
        let mut current = Vec::new();
        for first in &pool.branches {
            if !current.contains(first) && !pool.is_given_up(first).await? {
                current.push(first.clone());
            }
        }
        pool.branches = current;
        pool.given_up = pool.find_given_up().await?;
        pool.archived.retain(|slot| !pool.given_up.contains(slot));
        pool.headed.get_mut().retain(|slot| !pool.given_up.contains(slot));
        let forgone = BTreeMap::<RecordHash, SlotEnv>::from_iter(take_all(archive, FORGONE).await?);
        for claim in claims {
            if !matches!(claim.env.as_ref().or(forgone.get(&claim.record)), Some(env) if pool.is_given_up(env).await?)
            {
                pool.claims.push(claim);
            }
        }
        Ok(pool)
    }

    /// The slots that a disk, on this machine or another, has given anything of.
    fn known(&self) -> impl Iterator<Item = Slot> {
        self.disks.iter().flat_map(Disk::slots).chain(self.left.keys().copied()).filter(|slot| *slot > 0)
    }

    /// A machine that missed a restore may have been the first to fill the archive. So this follows the headers back from
    /// the newest, past the oldest slot that a disk has. The records before a given-up one go with it, up to one that
    /// is shown to be of the later history.
    pub async fn find_given_up(&self) -> Result<BTreeSet<Slot>> {
        let oldest = self.known().fold(self.oldest_claim, Slot::min);
        let read = async |&slot| (slot, self.header(slot).await);
        let mut headers = stream::iter(self.archived.iter().rev()).map(read).buffered(PARALLEL_READS);
        let (mut given_up, mut damaged) = (BTreeSet::new(), Vec::new());
        let (mut kept, mut lost_branch) = (None, None);
        while let Some((slot, header)) = headers.next().await {
            match header {
                Ok(Some(SlotInfo { header, .. })) => {
                    let (env, later) = (&header.env, || kept.iter().chain(&self.branches));
                    let is_doubted = lost_branch.is_some_and(|lost| env.branch <= lost);
                    if later().any(|later| supersedes(later, env))
                        || is_doubted && !later().any(|later| descends(later, env))
                    {
                        given_up.extend(damaged.drain(..).chain([slot]));
                        lost_branch = Some(env.branch);
                    } else {
                        damaged.clear();
                        (kept, lost_branch) = (Some(env.clone()), None);
                    }
                }
                Ok(None) => damaged.push(slot),
                Err(error) if kept.is_none() || lost_branch.is_some() => return Err(error),
                // It may not be needed. The survey reads those that are.
                Err(_) => {}
            }
            if slot < oldest && kept.is_some() && lost_branch.is_none() {
                break;
            }
        }
        Ok(given_up)
    }

    /// Whether any disk, or the nearest readable record on either side, shows a later history without this slot.
    pub async fn is_given_up(&self, env: &SlotEnv) -> Result<bool> {
        let (before, after) = (self.last_up_to(env.slot).await?, self.first_after(env.slot).await?);
        Ok(before.iter().chain(&after).chain(&self.branches).any(|later| supersedes(later, env)))
    }

    async fn last_up_to(&self, slot: Slot) -> Result<Option<SlotEnv>> {
        self.witness(|headed| headed.range(..=slot).next_back()).await
    }

    async fn first_after(&self, slot: Slot) -> Result<Option<SlotEnv>> {
        self.witness(|headed| headed.range(slot + 1..).next()).await
    }

    /// The chosen one among the records whose headers are not damaged. An old one may be out of reach, as in cold
    /// storage, and the newest then stands in for it.
    async fn witness(&self, choose: impl Fn(&BTreeSet<Slot>) -> Option<&Slot>) -> Result<Option<SlotEnv>> {
        let mut has_failed = false;
        loop {
            let newest = self.headed.borrow().last().copied();
            let slot = if has_failed { newest } else { choose(&self.headed.borrow()).copied() };
            let Some(slot) = slot else { return Ok(None) };
            match self.header(slot).await {
                Ok(Some(info)) => return Ok(Some(info.header.env.clone())),
                Ok(None) => {}
                Err(error) if Some(slot) == newest => return Err(error),
                Err(_) => has_failed = true,
            }
        }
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

    /// Tells later restores where this one's branch begins, in case no disk is left to show it.
    pub async fn leave_fork(&self, sealed: Slot) -> Result<()> {
        self.archive.leave(RESTORES, sealed, &()).await?;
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

    /// Deals with each of these slots whose header the archive lacks or has damaged. It goes forward from the records
    /// before them, and then back from those after, which prove what the first pass could not.
    pub async fn gather(&mut self, slots: impl RangeBounds<Slot>) -> Result<()> {
        let known = BTreeSet::from_iter(self.known().filter(|slot| slots.contains(slot)));
        let forward = known.iter().map(|&slot| (slot, false));
        for (slot, is_last_try) in forward.chain(known.iter().rev().map(|&slot| (slot, true))) {
            if self.headed.get_mut().contains(&slot) {
                continue;
            }
            let is_damaged = self.archived.contains(&slot);
            match if is_last_try { self.recover(slot).await } else { self.write(slot).await.map(drop) } {
                // An archived record may not be needed, so it stops nothing here. The survey reads those that are.
                Err(error) if is_damaged && is_last_try => {
                    println!("cannot mend the archived record of slot {slot}: {error:#}")
                }
                Err(_) if is_damaged => {}
                recovered => recovered?,
            }
        }
        Ok(())
    }

    /// No history can include the records after `limit`. `--force` will set them aside, so they hold back no others.
    pub async fn end_at(&mut self, limit: Slot) -> Result<()> {
        let Some(&first) = self.unproven.keys().next().filter(|first| self.force && **first <= limit) else {
            return Ok(());
        };
        self.horizon = limit;
        self.unproven.clear();
        self.gather(first..=limit).await
    }

    /// Archives the slot's record, in place of any damaged one, or else leaves this machine's part of it.
    pub async fn recover(&mut self, slot: Slot) -> Result<()> {
        if self.write(slot).await? { Ok(()) } else { self.leave_remains(slot).await }
    }

    /// False if the record is not whole, or not known to be of the archive's history.
    async fn write(&mut self, slot: Slot) -> Result<bool> {
        let (before, child) = (self.record_header(slot - 1).await?, self.header(slot + 1).await?);
        let parent = before.as_ref().map(|before| before.hash());
        let mut remains = self.local(slot).await;
        remains.merge(self.left_of(slot).await?);
        let before = before.or_else(|| Some(self.unproven.get(&(slot - 1))?.header.clone()));
        before.iter().for_each(|before| self.rehead(before, &mut remains));
        if let Some(child) = &child {
            remains.headers.retain(|info| info.header.hash() == child.header.env.parent);
        }
        self.drop_given_up(&mut remains).await?;
        let Some(info) = remains.header(parent).filter(|info| info.is_final) else { return Ok(false) };
        let next = self.first_after(slot).await?.filter(|next| next.slot <= self.horizon);
        if next.as_ref().is_some_and(|next| may_supersede(next, &info.header.env)) {
            self.unproven.insert(slot, info.clone());
            return Ok(false);
        }
        // With neither neighbour it could be of any history, and is of use only if some state starts there.
        let is_placed = before.is_some() || child.is_some() || self.force && slot <= self.newest_state();
        let Some(record) = remains.record(&info.header).filter(|_| is_placed) else { return Ok(false) };
        let is_damaged = self.archived.contains(&slot);
        if is_damaged {
            self.archive.set_aside(slot).await?;
        }
        self.archive.write(info.clone(), record).await?;
        self.archived.insert(slot);
        self.headed.get_mut().insert(slot);
        if is_damaged {
            println!("the archived record of slot {slot} was damaged, and has been written again");
        }
        Ok(true)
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
        if !self.headed.borrow().contains(&slot) {
            return Ok(None);
        }
        match self.archive.info(slot).await {
            Err(ArchiveError::Damaged { .. }) => {
                self.headed.borrow_mut().remove(&slot);
                Ok(None)
            }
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
