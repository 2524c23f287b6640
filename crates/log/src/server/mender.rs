//! Makes sure that the archive has the records that the log counts as archived, and writes those that it lacks again.
//!
//! It may have been moved, or put back from a backup. The copies come from the log's disks or the chain nodes'.

use super::{Archive, ArchiveError, Error};
use crate::{
    LogClient, LogError, SlotInfo,
    messages::{CheckArchived, GetFinalHeader},
};
use flotilla_net::{Node, Peer};
use flotilla_protocol::{
    BlockSummary, Chain, EncodedPart, Holder, Record, RecordHash, Shard, Slot, rpc::shard::Parts,
};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::sleep;

const ROUND: Duration = Duration::from_secs(1);
/// In one round, of new slots and of old ones each.
const PROBES: u64 = 32;
/// How many slots a starting voter looks back. No node that has an archive keeps older copies.
const LOOK_BACK: u64 = 1 << 16;
const FAILURE_PAUSE: Duration = Duration::from_secs(3);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("{0} can read it, so the two do not share one archive")]
    Unshared(String),
    #[error("no node that answers has a copy; put it back from an earlier archive or a backup")]
    NoCopy,
}

/// The slots after `oldest` and up to `newest` have been looked for.
struct Searched {
    oldest: Slot,
    newest: Slot,
    missing: BTreeSet<Slot>,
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
        let (mut searched, mut turn) = (None, Slot::MAX);
        loop {
            sleep(ROUND).await;
            let Ok(status) = self.log.status().await else { continue };
            let start =
                Searched { oldest: status.archived, newest: status.archived, missing: BTreeSet::new() };
            let searched = searched.get_or_insert(start);
            if let Err(error) = self.search(searched, status.archived).await {
                tracing::debug!(%error, "cannot look for archived records");
                continue;
            }
            let (mender, missing) = (&self, searched.missing.len());
            let mend = |slot| async move {
                let Err(error) = mender.mend(slot).await else { return true };
                metrics::counter!("flotilla_log_archive_failures_total").increment(1);
                tracing::error!(slot, missing, %error, "the archive lacks a record");
                false
            };
            mend_round(&mut searched.missing, &mut turn, mend).await;
            if !searched.missing.is_empty() {
                sleep(FAILURE_PAUSE).await;
            }
        }
    }

    async fn search(&self, searched: &mut Searched, archived: Slot) -> Result<(), ArchiveError> {
        let Searched { oldest, newest, missing } = searched;
        let (back_to, up_to) = (oldest.saturating_sub(PROBES), archived.clamp(*newest, *newest + PROBES));
        let back_to = back_to.max(archived.saturating_sub(LOOK_BACK)).min(*oldest);
        // The newest is looked for again. If it has gone, so may any.
        let slots = BTreeSet::from_iter((back_to + 1..=*oldest).chain((*newest).max(1)..=up_to));
        let present = BTreeSet::from_iter(self.archive.present(slots.iter().copied()).await?);
        let has_gone = *newest > *oldest && !present.contains(newest) && !missing.contains(newest);
        missing.extend(slots.difference(&present));
        (*oldest, *newest) = (if has_gone { *newest } else { back_to }, up_to);
        Ok(())
    }

    async fn mend(&self, slot: Slot) -> Result<(), Failure> {
        self.archive.check_mounted().await?;
        if self.archive.hash_of(slot).await?.is_some() {
            return Ok(());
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
