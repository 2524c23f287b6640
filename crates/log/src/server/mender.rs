//! Makes sure that the archive has the records that the log counts as archived, and writes lost or damaged ones again.
//!
//! It may have been moved, or put back from a backup. The copies come from the log's disks or the chain nodes'.

use super::{Archive, ArchiveError, Error};
use crate::{
    LogClient, LogError, SlotInfo,
    messages::{CheckArchived, GetFinalHeader},
};
use flotilla_archive::BULK_TIMEOUT;
use flotilla_net::{Node, Peer};
use flotilla_protocol::{
    BlockSummary, Chain, EncodedPart, Holder, Record, RecordHash, Shard, Slot, rpc::shard::Parts,
};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{sleep, timeout};

const ROUND: Duration = Duration::from_secs(1);
/// How many newly archived slots a round probes.
const NEW_PROBES: u64 = 32;
/// How far back each sweep goes, and how many slots it probes in a round. Young records come up most often, since a busy
/// network's copies soon expire. No node that has an archive keeps older copies than the last one reaches.
const SWEEPS: [(u64, u64); 3] = [(1 << 8, 8), (1 << 12, 8), (1 << 16, 32)];
const FAILURE_PAUSE: Duration = Duration::from_secs(3);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("{0} can read it, so the two do not share one archive")]
    Unshared(String),
    #[error("no node that answers has a copy; put it back from an earlier archive or a backup")]
    NoCopy,
}

/// How far the search has come.
#[derive(Clone, Copy)]
struct Sweeps {
    /// Later slots have never been probed.
    newest: Slot,
    /// Each sweep goes down from here, and begins again at its end.
    next: [Slot; SWEEPS.len()],
}

impl Sweeps {
    fn from(newest: Slot) -> Self {
        Self { newest, next: [newest; SWEEPS.len()] }
    }

    /// The slots of one round. The newest so far is among them.
    fn advance(&mut self, archived: Slot) -> BTreeSet<Slot> {
        let from = self.newest.max(1);
        self.newest = archived.clamp(self.newest, self.newest + NEW_PROBES);
        let mut slots = BTreeSet::from_iter(from..=self.newest);
        for (next, (depth, probes)) in self.next.iter_mut().zip(SWEEPS) {
            let end = archived.saturating_sub(depth);
            let top = if *next > end { *next } else { archived };
            *next = top.saturating_sub(probes).max(end);
            slots.extend(*next + 1..=top);
        }
        slots
    }
}

/// Goes from the newest to the oldest, since a record vouches for its parent. One whose child is missing too may have a
/// header on the log, but seldom does. So those take turns, below `turn`, and only one of them fails in a round.
async fn mend_round<F: Future<Output = bool>>(
    missing: &mut BTreeSet<Slot>,
    turn: &mut Slot,
    mend: impl Fn(Slot) -> F,
) {
    let mut below = std::mem::replace(turn, Slot::MAX);
    for slot in Vec::from_iter(missing.iter().rev().copied()) {
        let lacks_child = missing.contains(&(slot + 1));
        if lacks_child && slot >= below {
            continue;
        }
        if mend(slot).await {
            missing.remove(&slot);
        } else if lacks_child {
            (*turn, below) = (slot, 0);
        }
    }
}

pub(super) struct Mender {
    pub node: Node,
    pub log: LogClient,
    pub archive: Archive,
}

impl Mender {
    pub async fn run(self) -> Result<(), Error> {
        let (mut sweeps, mut missing, mut turn) = (None, BTreeSet::new(), Slot::MAX);
        loop {
            sleep(ROUND).await;
            let Some(status) = self.log.status().await.ok().filter(|status| status.archived > 0) else {
                continue;
            };
            let sweeps = sweeps.get_or_insert(Sweeps::from(status.archived));
            if let Err(error) = self.search(sweeps, &mut missing, status.archived).await {
                metrics::counter!("flotilla_log_archive_failures_total").increment(1);
                tracing::error!(%error, "cannot look for archived records");
                sleep(FAILURE_PAUSE).await;
                continue;
            }
            mend_round(&mut missing, &mut turn, |slot| self.ensure_whole(slot)).await;
            if !missing.is_empty() {
                sleep(FAILURE_PAUSE).await;
            }
        }
    }

    async fn search(
        &self,
        sweeps: &mut Sweeps,
        missing: &mut BTreeSet<Slot>,
        archived: Slot,
    ) -> Result<(), ArchiveError> {
        let mut advanced = *sweeps;
        let slots = Vec::from_iter(advanced.advance(archived).difference(missing).copied());
        let (count, mut failed) = (slots.len(), self.archive.probe_all(slots).await?);
        // Then the fault is not with single records.
        if failed.len() == count
            && !failed.iter().any(|(_, error)| error.is_loss())
            && let Some((_, error)) = failed.pop()
        {
            return Err(error);
        }
        // If the newest has gone, so may any.
        if failed.iter().any(|(slot, error)| *slot == sweeps.newest && error.is_loss()) {
            advanced = Sweeps::from(advanced.newest);
        }
        missing.extend(failed.iter().map(|(slot, _)| slot));
        *sweeps = advanced;
        Ok(())
    }

    /// Reads all of an archived record, and writes it again if need be. False, and counted, if that fails.
    pub async fn ensure_whole(&self, slot: Slot) -> bool {
        let outcome = timeout(BULK_TIMEOUT, self.mend(slot)).await;
        let Err(error) = outcome.unwrap_or(Err(ArchiveError::Silent.into())) else { return true };
        metrics::counter!("flotilla_log_archive_failures_total").increment(1);
        tracing::error!(slot, %error, "the archive lacks a record");
        false
    }

    async fn mend(&self, slot: Slot) -> Result<(), Failure> {
        self.archive.check_mounted().await?;
        match self.archive.check_whole(slot).await {
            Err(error) if error.is_loss() => {}
            found => return Ok(found.map(drop)?),
        }
        let hash = match self.log.header(slot).await {
            Ok(Some(info)) => info.header.hash(),
            _ => self.log.header(slot + 1).await?.ok_or(LogError::NotFound)?.header.env.parent,
        };
        // A node whose mount is missing must not copy the history to its own disk.
        for store in self.log.0.stores.all().iter().filter(|store| store.peer.name() != self.node.spec.name) {
            if let Ok(Ok(())) = store.peer.call(&CheckArchived(slot, hash, None), CALL_TIMEOUT).await {
                return Err(Failure::Unshared(store.peer.name().into()));
            }
        }
        let (info, record) = match self.copy_on_log(slot, hash).await {
            Some(copy) => copy,
            None => {
                let holders = self.log.placement().await?.addressed_by(&self.node.cluster).holders;
                self.copy_on_chain_nodes(&holders, slot, hash).await.ok_or(Failure::NoCopy)?
            }
        };
        // Another node may have mended it meanwhile, or be about to.
        if let Err(ArchiveError::Damaged { .. }) = self.archive.check(slot, hash).await {
            match self.archive.set_aside(slot).await {
                Err(error) if !error.is_not_found() => return Err(error.into()),
                _ => tracing::warn!(slot, "a damaged record has been set aside in the archive"),
            }
        }
        self.archive.add(info, record).await?;
        tracing::warn!(slot, "the archive lacked a record, which has been written again");
        Ok(())
    }

    async fn copy_on_log(&self, slot: Slot, hash: RecordHash) -> Option<(SlotInfo, Record)> {
        let record = self.log.read_record(slot, hash, self.node.cluster.params.all_chains()).await.ok()?;
        Some((self.log.header(slot).await.ok()??, record))
    }

    async fn copy_on_chain_nodes(
        &self,
        holders: &[Holder],
        slot: Slot,
        hash: RecordHash,
    ) -> Option<(SlotInfo, Record)> {
        let peer = |holder: &Holder| self.node.net.peer(&holder.spec());
        let header = async |holder| {
            let info = peer(holder).call(&GetFinalHeader(slot), CALL_TIMEOUT).await.ok()??;
            (info.header.hash() == hash).then_some(info)
        };
        let info = first_of(holders.iter().map(header)).await?;
        let mut record = Record { header: info.header.clone(), blocks: Default::default() };
        for (chain, summary) in self.node.cluster.params.all_chains().iter().zip(&info.header.blocks) {
            let stores = |shard: &Shard| *shard == Shard::of_block(chain, shard.bits, slot);
            let keepers = holders.iter().filter(|holder| holder.shards.iter().any(stores));
            let parts = match summary.commits_to(&[]) {
                true => Vec::new(),
                false => first_of(keepers.map(|holder| block(peer(holder), chain, slot, summary))).await?,
            };
            record.blocks.insert(chain, parts);
        }
        Some((info, record))
    }
}

/// Makes one attempt after another, until one gives something.
async fn first_of<T>(attempts: impl Iterator<Item = impl Future<Output = Option<T>>>) -> Option<T> {
    for attempt in attempts {
        if let found @ Some(_) = attempt.await {
            return found;
        }
    }
    None
}

async fn block(peer: Peer, chain: Chain, slot: Slot, summary: &BlockSummary) -> Option<Vec<EncodedPart>> {
    let (mut parts, mut next) = (Vec::new(), Some(0));
    while let Some(from) = next {
        let page =
            peer.call(&Parts { chain, slot, frames: from..=u32::MAX }, CALL_TIMEOUT).await.ok()?.ok()?;
        parts.extend(page.parts.into_iter().map(|stored| stored.part));
        next = page.next.filter(|next| *next > from);
    }
    summary.commits_to(&parts).then_some(parts)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{cell::RefCell, future::ready};

    #[test]
    fn every_slot_in_reach_is_probed_again_and_again_while_new_ones_come() {
        let (mut sweeps, mut probed) = (Sweeps::from(100_000), vec![0; 110_000]);
        for archived in 100_001..110_000 {
            sweeps.advance(archived).into_iter().for_each(|slot| probed[slot as usize] = archived);
        }
        for (depth, probes) in SWEEPS {
            let stalest = probed[110_000 - depth as usize..].iter().min().unwrap();
            assert!(110_000 - stalest <= 2 * depth / probes, "{depth} slots back: {stalest}");
        }
    }

    #[tokio::test]
    async fn a_record_that_failed_is_tried_in_the_next_round_and_one_that_is_lost_holds_up_no_other() {
        let (mut missing, mut turn) = (BTreeSet::from_iter(1..=1000), Slot::MAX);
        // Slot 1000 is lost, and the log has the header of 997.
        let headers = RefCell::new(BTreeSet::from([997]));
        for round in 0..5 {
            let mend = |slot: Slot| {
                let is_mended = headers.borrow().contains(&slot) && (slot != 500 || round > 3);
                headers.borrow_mut().extend(is_mended.then_some(slot - 1));
                ready(is_mended)
            };
            mend_round(&mut missing, &mut turn, mend).await;
        }
        assert_eq!(missing, [998, 999, 1000].into());
    }
}
