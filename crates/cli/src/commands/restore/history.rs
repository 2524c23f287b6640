//! Finds the newest unbroken run of records from which every shard can get its state, and checks it.

use super::{disk::Claim, gather::Pool, lineage::may_supersede};
use anyhow::{Result, bail};
use flotilla_chain::{
    Soundness, check_snapshot, snapshot_belongs_to, snapshot_folder, snapshot_slots, snapshot_sources,
};
use flotilla_log::{
    SlotInfo,
    server::{Archive, ArchiveError},
};
use flotilla_protocol::{ChainRoots, Shard, Slot, Split, cluster::Cluster};
use indicatif::ProgressBar;
use std::{collections::BTreeSet, ops::RangeInclusive};

pub struct History {
    /// The archive has every record from this slot to `newest`.
    pub first: Slot,
    pub newest: SlotInfo,
    /// Chain nodes need no record before this one, unless the history is incomplete.
    pub checked_from: Slot,
    /// How many records before `first` the archive lacks.
    pub missing: u64,
    /// Whether the archive alone can give every shard its state and its index.
    is_complete: bool,
}

/// Where shards can start from, within one run of records.
struct Bases {
    oldest_needed: Slot,
    is_complete: bool,
}

impl History {
    /// Gathers records into the archive as it goes.
    pub async fn find(cluster: &Cluster, pool: &mut Pool<'_>) -> Result<Self> {
        pool.leave_claims().await?;
        // Older records may have been moved off on purpose, so they come back only if they are needed.
        let mut gathered_from = pool.archived.first().copied().unwrap_or(1);
        pool.gather(gathered_from..).await?;
        let mut limit = Slot::MAX;
        loop {
            let run = newest_run(&pool.archived, limit);
            let bases = match &run {
                Some(run) => Bases::within(cluster, pool, run).await?,
                None => None,
            };
            if gathered_from > 1 && bases.as_ref().is_none_or(|bases| !bases.is_complete) {
                pool.gather(..std::mem::replace(&mut gathered_from, 1)).await?;
                limit = Slot::MAX;
                continue;
            }
            let Some(run) = run else {
                bail!(
                    "no history can be restored yet: that needs whole records from slot 1, from a snapshot of each shard \
                     or, with --force, from the chain nodes' state. Run this on every machine that has a disk left"
                );
            };
            let Some(Bases { oldest_needed, is_complete }) = bases else {
                limit = run.start() - 1;
                pool.end_at(limit).await?;
                continue;
            };
            match survey(pool, oldest_needed..=*run.end()).await? {
                Some(newest) if newest.header.slot() == *run.end() => {
                    let first = *run.start();
                    let missing = first - 1 - pool.archived.range(..first).count() as u64;
                    return Ok(Self { first, newest, checked_from: oldest_needed, missing, is_complete });
                }
                // The later records are of another history.
                linked => limit = linked.map_or(0, |newest| newest.header.slot()),
            }
        }
    }

    pub fn last(&self) -> Slot {
        self.newest.header.slot()
    }

    /// A record that is missing from before the run cannot be compared, and no state can go on from there.
    pub async fn has(&self, archive: &Archive, claim: &Claim) -> Result<bool> {
        Ok((self.first..=self.last()).contains(&claim.slot)
            && archive.hash_of(claim.slot).await? == Some(claim.record))
    }

    /// The last of the records before a gap that may be of a history that was given up: a disk's history ends in the
    /// gap, and the next record is on a later branch and too far on to show whether it descends from that.
    pub async fn unlinked(&self, pool: &Pool<'_>) -> Result<Option<Slot>> {
        let mut unlinked = None;
        for claim in pool.claims.iter().filter(|claim| claim.slot < self.first) {
            let next = pool.archived.range(claim.slot + 1..).next().unwrap_or(&self.first);
            if let (Some(env), Some(next)) = (&claim.env, pool.header(*next).await?)
                && may_supersede(&next.header.env, env)
            {
                unlinked = unlinked.max(pool.archived.range(..=claim.slot).next_back().copied());
            }
        }
        Ok(unlinked)
    }

    /// When chains were split into the config's shards, oldest first. Each record's roots tell how many there were.
    pub async fn splits(&self, cluster: &Cluster, pool: &Pool<'_>) -> Result<Vec<Split>> {
        let chains = cluster.params.all_chains();
        let now = Vec::from_iter(chains.iter().map(|chain| cluster.shard_bits(chain)));
        // A slot that cannot be read counts as one of the oldest, since every recent one has been checked.
        let bits_in = async |slot| {
            let header = pool.header(slot).await;
            let header = if slot < self.checked_from { header.unwrap_or(None) } else { header? };
            let roots = header.and_then(|info| info.roots);
            let bits = |roots: &ChainRoots| roots.shards.len().max(1).ilog2() as u8;
            anyhow::Ok(roots.map(|roots| Vec::from_iter(roots.iter().map(bits))))
        };
        let (mut splits, mut slot) = (Vec::new(), self.first);
        while slot <= self.last() {
            let Some(before) = bits_in(slot).await? else {
                slot += 1;
                continue;
            };
            let mut changed = self.last() + 1;
            while slot + 1 < changed {
                let middle = slot.midpoint(changed);
                *if bits_in(middle).await?.is_none_or(|bits| bits == before) {
                    &mut slot
                } else {
                    &mut changed
                } = middle;
            }
            let after =
                bits_in(changed).await?.filter(|_| changed <= self.last()).unwrap_or_else(|| now.clone());
            for ((chain, bits), (after, now)) in chains.iter().zip(before).zip(after.into_iter().zip(&now)) {
                splits.extend((bits < after.min(*now)).then_some(Split { chain, bits, through: slot }));
            }
            slot = changed;
        }
        Ok(splits)
    }

    /// What was final and cannot be brought back, given this machine's disks that do not fit.
    pub fn losses(&self, pool: &Pool, misfits: &[Claim]) -> Vec<String> {
        let (last, known, mut losses) = (self.last(), pool.newest_final(), Vec::new());
        if known > last {
            let holder = pool
                .claims
                .iter()
                .find(|claim| claim.slot == known)
                .map_or("a later record", |claim| &claim.node);
            losses.push(format!(
                "slots {} to {known} were final, as {holder} shows, but the archive lacks this history's slot {0}, and \
                 no disk has all of it",
                last + 1
            ));
        }
        for claim @ Claim { node, slot, .. } in misfits {
            if !pool.claims.contains(claim) {
                losses.push(format!(
                    "{node} has slot {slot} as final, in a history that a later restore gave up"
                ));
            } else if (self.first..=last).contains(slot) {
                losses.push(format!("{node} has another record as final in slot {slot}"));
            }
        }
        if !self.is_complete {
            losses.push(format!(
                "{} records before slot {} are missing. Their effects stay, but they cannot be read, and a chain node \
                 that loses its disk may be unable to rebuild it",
                self.missing, self.first
            ));
        }
        losses
    }
}

/// The last slots up to `limit` that have no gap between them.
fn newest_run(slots: &BTreeSet<Slot>, limit: Slot) -> Option<RangeInclusive<Slot>> {
    let last = *slots.range(..=limit).next_back()?;
    Some((1..=last).rev().take_while(|slot| slots.contains(slot)).last()?..=last)
}

/// Replaces damaged records from the disks. It goes on past one that it cannot replace, so that other machines' runs
/// get this one's part of them all.
async fn survey(pool: &mut Pool<'_>, slots: RangeInclusive<Slot>) -> Result<Option<SlotInfo>> {
    let read = async |archive: &Archive, from| {
        let bar = ProgressBar::new(*slots.end());
        let surveyed = archive.survey(from..=*slots.end(), |slot| bar.set_position(slot)).await;
        bar.finish_and_clear();
        surveyed
    };
    let mut from = *slots.start();
    loop {
        match read(pool.archive, from).await {
            Err(ArchiveError::Damaged { slot, .. }) => {
                pool.recover(slot).await?;
                from = slot + 1;
            }
            surveyed if from == *slots.start() => return Ok(surveyed?),
            _ => return Ok(read(pool.archive, *slots.start()).await?),
        }
    }
}

impl Bases {
    /// `None` if some shard has no way to its state.
    async fn within(cluster: &Cluster, pool: &Pool<'_>, run: &RangeInclusive<Slot>) -> Result<Option<Self>> {
        let (mut stored, mut bases) = (Vec::new(), Self { oldest_needed: *run.end(), is_complete: true });
        for claim in pool.claims.iter().filter(|claim| run.contains(&claim.slot)) {
            if pool.hash_of(claim.slot).await? == Some(claim.record) {
                stored.extend(&claim.shards);
                bases.oldest_needed = bases.oldest_needed.min(claim.slot);
            }
        }
        for shard in
            cluster.params.all_chains().iter().flat_map(|chain| Shard::all(chain, cluster.shard_bits(chain)))
        {
            let (from, soundness) = snapshot_within(pool, shard, run).await?;
            if soundness == Soundness::Whole {
                bases.oldest_needed = bases.oldest_needed.min(from);
                continue;
            }
            if soundness == Soundness::StateOnly {
                println!(
                    "some of the index of {shard} is lost; chain nodes will make it again from the records"
                );
            }
            let has_state = soundness == Soundness::StateOnly || shard.is_covered_by(&stored);
            if *run.start() > 1 && !has_state {
                return Ok(None);
            }
            bases = Self { oldest_needed: *run.start(), is_complete: *run.start() == 1 };
        }
        Ok(Some(bases))
    }
}

/// The snapshot that a chain node would start from: the first record that it then needs, and how sound it is.
async fn snapshot_within(
    pool: &Pool<'_>,
    shard: Shard,
    run: &RangeInclusive<Slot>,
) -> Result<(Slot, Soundness)> {
    let mut dated = Vec::new();
    for source in snapshot_sources(shard) {
        let names = pool.archive.list_objects(&snapshot_folder(source)).await?.into_iter();
        let of_source =
            BTreeSet::from_iter(names.filter_map(|name| Some((snapshot_slots(&name)?, name, source))));
        dated.extend(of_source.into_iter().rev());
    }
    for ((slot, indexed), ref name, shard) in dated {
        let from = indexed.max(1);
        if run.contains(&slot)
            && run.contains(&from)
            && pool.header(slot).await?.is_some_and(|info| snapshot_belongs_to(name, &info.header))
        {
            match check_snapshot(pool.archive, shard, name).await? {
                Soundness::Useless => {
                    println!("the snapshot of {shard} at slot {slot} is damaged, and is passed over")
                }
                soundness => return Ok((from, soundness)),
            }
        }
    }
    Ok((1, Soundness::Useless))
}
