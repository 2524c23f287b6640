//! Writes a record again to an archive that has lost or damaged it, or has another history's in its place.
//!
//! The copy comes from the log's disks, the other archive or the chain nodes, and is checked against the log's hash.

use super::{
    Archive, ArchiveError,
    ownership::{self, Unproved},
};
use flotilla_log::{LogClient, LogError, SlotInfo, messages::GetFinalHeader};
use flotilla_net::{Node, Peer};
use flotilla_protocol::{
    BlockSummary, Chain, EncodedPart, Holder, Record, RecordHash, RecordHeader, Shard, Slot,
    rpc::shard::Parts,
};
use futures::future::join_all;
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const HEADER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("no archive or node that answers has a copy; put it back from a backup")]
    NoCopy,
    #[error("it has another history's record there, which stays until it has the log's next one")]
    OtherHistory,
    #[error(transparent)]
    Unproved(#[from] Unproved),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Outcome {
    Whole,
    Mended,
    Failed,
}

pub(super) struct Mender {
    pub node: Node,
    pub log: LogClient,
}

impl Mender {
    /// Reads all of an archived record in each of the `copies`, and writes it again where need be. A failure is counted.
    pub async fn ensure_whole(&self, copies: &[Archive], slot: Slot) -> Outcome {
        self.mend(copies, slot).await.unwrap_or_else(|error| {
            metrics::counter!("flotilla_log_archive_failures_total").increment(1);
            tracing::error!(slot, %error, "the archive lacks a record");
            Outcome::Failed
        })
    }

    async fn mend(&self, copies: &[Archive], slot: Slot) -> Result<Outcome, Failure> {
        let (hash, mut lacking, mut failure) = (self.own_hash(slot).await?, Vec::new(), None);
        let checks = join_all(Vec::from_iter(copies.iter().map(|copy| copy.check_exact(slot)))).await;
        for (copy, check) in copies.iter().zip(checks) {
            match check {
                Ok(found) if found.header.hash() == hash => {}
                // Unless the archive goes on with this log's history, the log may be the one that was given up.
                Ok(_) => match copy.info_if(slot + 1, |child| child.env.parent == hash).await {
                    Ok(_) => lacking.push(copy),
                    Err(_) => failure = Some(Failure::OtherHistory),
                },
                Err(error) if error.needs_mending() => lacking.push(copy),
                Err(error) => failure = Some(error.into()),
            }
        }
        if !lacking.is_empty() {
            let (info, record) = self.find_copy(slot, hash).await?;
            let archived = self.log.status().await?.archived;
            for archive in &lacking {
                if let Err(error) = ownership::prove(&self.node, &self.log, copies, archive, archived).await {
                    failure = Some(error.into());
                    continue;
                }
                archive.replace(info.clone(), record.clone()).await?;
                metrics::counter!("flotilla_log_archive_mended_total").increment(1);
                tracing::warn!(slot, %archive, "the archive lacked a record, which has been written again");
            }
        }
        failure.map_or(Ok(if lacking.is_empty() { Outcome::Whole } else { Outcome::Mended }), Err)
    }

    /// The child names a record even if that is lost.
    async fn own_hash(&self, slot: Slot) -> Result<RecordHash, LogError> {
        Ok(match self.log.header(slot + 1).await {
            Ok(Some(child)) => child.header.env.parent,
            _ => self.log.header(slot).await?.ok_or(LogError::NotFound)?.header.hash(),
        })
    }

    async fn find_copy(&self, slot: Slot, hash: RecordHash) -> Result<(SlotInfo, Record), Failure> {
        if let Some(copy) = self.copy_on_log(slot, hash).await {
            return Ok(copy);
        }
        let holders = self.log.placement().await?.holders;
        self.copy_on_chain_nodes(&holders, slot, hash).await.ok_or(Failure::NoCopy)
    }

    /// From the log's disks, or any archive.
    async fn copy_on_log(&self, slot: Slot, hash: RecordHash) -> Option<(SlotInfo, Record)> {
        let record = self.log.read_record(slot, hash, self.node.cluster.params.all_chains()).await.ok()?;
        Some((self.log.header(slot).await.ok()?.filter(|info| info.header == record.header)?, record))
    }

    async fn copy_on_chain_nodes(
        &self,
        holders: &[Holder],
        slot: Slot,
        hash: RecordHash,
    ) -> Option<(SlotInfo, Record)> {
        let peer = |holder: &Holder| self.node.net.peer(&holder.spec());
        let peers = Vec::from_iter(holders.iter().map(peer));
        let info = header_on_chain_nodes(&peers, slot, |header| header.hash() == hash).await?;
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

/// A final slot's header that `is_own` accepts, from the first chain node that has it.
pub(super) async fn header_on_chain_nodes(
    chain_nodes: &[Peer],
    slot: Slot,
    is_own: impl Fn(&RecordHeader) -> bool,
) -> Option<SlotInfo> {
    for peer in chain_nodes {
        if let Ok(Some(info)) = peer.call(&GetFinalHeader(slot), HEADER_TIMEOUT).await
            && is_own(&info.header)
        {
            return Some(info);
        }
    }
    None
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
