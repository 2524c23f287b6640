//! `eth_getLogs`.

use super::{
    Api, Reply,
    feed::Feed,
    log_pages::{LogQuery, SUMMARIZED_BLOCK_LOGS, logs_of},
    log_summary::LogSummary,
    watch::Watch,
};
use crate::{
    block::{Block, Stage},
    clients::{Charge, Connection, hold},
    error::RpcError,
    history::{Candidates, LogSearch},
    ledger::{Offset, Reach, Step},
    limits,
    mirror::{Claim, Source},
    render::Array,
    workers::apart,
};
use alloy_eips::BlockNumberOrTag;
use alloy_rpc_types_eth::Filter;
use flotilla_protocol::{Chain, ChainSet, Slot};
use flotilla_view::SizedCache;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use std::{iter::once, ops::RangeInclusive, pin::pin, sync::Arc};
use tokio::time::timeout;

/// Final blocks that log queries fetched from the chain nodes. `None` for an empty one.
pub type Fetched = SizedCache<(Chain, Slot), Option<Block>>;

/// An upper estimate of the header that a block holds.
pub(super) const HEADER_BYTES: usize = 32 << 10;

/// The logs that a search may unpack before its first page, to summarize whole blocks. A slot with more is not summarized.
pub(super) const LOGS_AT_ONCE: u64 = 1 << 21;

/// As many as a chain node fetches from the archive.
const BLOCKS_AT_ONCE: usize = 32;

/// The slots that an index is asked for at once.
const CANDIDATES_AT_ONCE: usize = 1_024;

/// Each end is `latest` unless it is given.
pub(super) fn ends(filter: &Filter) -> Result<(BlockNumberOrTag, BlockNumberOrTag), RpcError> {
    let (from, to) = filter.block_option.as_range();
    let (from, to) = (from.copied().unwrap_or_default(), to.copied().unwrap_or_default());
    if from.is_pending() || to.is_pending() {
        return Err(RpcError::invalid_params("pending logs are not supported"));
    }
    Ok((from, to))
}

pub(super) fn reversed_range() -> RpcError {
    RpcError::invalid_params("invalid block range params")
}

fn too_many_blocks() -> RpcError {
    RpcError::Limit(format!("query exceeds max block range {}", limits::LOG_QUERY_BLOCKS))
}

/// A range's large old blocks can use up a chain node's turns by themselves, so the same query would only fail again.
async fn unless_too_wide(search: impl Future<Output = Reply>) -> Reply {
    match timeout(limits::LOG_QUERY_TIME, search).await {
        Err(_) | Ok(Err(RpcError::ChainNodeBusy(_))) => {
            // Ponder halves its range on the first four words.
            Err(RpcError::Limit("block range too large to search in time: narrow it".into()))
        }
        Ok(reply) => reply,
    }
}

impl Api {
    /// Gives the whole range or an error. A receipt usually names the open block, so either end may.
    pub(super) async fn logs(&self, chain: Chain, filter: Filter) -> Reply {
        let (watch, mut logs) =
            (Watch::Logs(LogQuery::standard(filter.clone())?, Reach::Sealed), Array::new());
        if let Some(hash) = filter.get_block_hash() {
            let block = self.mirror.block_by_id(chain, hash.into()).await?;
            let block = block.ok_or_else(|| RpcError::Execution("unknown block".into()))?;
            self.add_logs(&watch, block, &mut logs, usize::MAX).await?;
            return Ok(logs.finish());
        }
        // Both ends are resolved at one moment, after one check with the log.
        let (from, to) = ends(&filter)?;
        if from.as_number().zip(to.as_number()).is_some_and(|(first, last)| first > last)
            && self.mirror.is_before_genesis(to)
        {
            return Err(reversed_range());
        }
        self.mirror.source.check(Claim::of(from))?;
        self.mirror
            .resolve(if self.mirror.is_before_genesis(to) { BlockNumberOrTag::Earliest } else { to })
            .await?;
        let heights = self.mirror.ledger()?.heights();
        let [first, last, open] = [from, to, BlockNumberOrTag::Pending].map(|tag| heights.slot_of(tag));
        if first.max(last) > open {
            return Err(RpcError::invalid_params("block range extends beyond current head block"));
        }
        // `latest` moves on with the seal, so it does not come before the open block.
        if first > last && !to.is_latest() {
            return Err(reversed_range());
        }
        if first.max(last) == open {
            return Err(RpcError::Unsealed(open));
        }
        let (stored, is_long) =
            (self.mirror.ledger()?.stored_through(), last - first >= limits::LOG_QUERY_BLOCKS);
        if is_long && self.mirror.source.view().is_some() {
            return Err(too_many_blocks());
        }
        let recent = self.mirror.blocks(chain, first.max(stored + 1)..=last)?;
        let old = self.slots_to_search(&watch, chain, first.max(1)..=last.min(stored), is_long);
        let old = old.map_ok(|slot| self.stored_block(chain, slot));
        let recent = recent.map_ok(|block| Some((block, Connection::current().charge(0))));
        let mut blocks = pin!(old.try_buffered(BLOCKS_AT_ONCE).chain(recent));
        let search = async |most| {
            while let Some(block) = blocks.try_next().await? {
                if let Some((block, _charge)) = block {
                    self.add_logs(&watch, block, &mut logs, most).await?;
                }
            }
            Ok(logs.finish())
        };
        // A client cannot ask for less than one block.
        if first == last {
            return search(usize::MAX).await;
        }
        unless_too_wide(search(limits::LOG_REPLY_BYTES)).await
    }

    /// The stored slots in which a chain may have something for `watch`, in order. A long range needs an index.
    fn slots_to_search(
        &self,
        watch: &Watch,
        chain: Chain,
        slots: RangeInclusive<Slot>,
        is_long: bool,
    ) -> impl Stream<Item = Result<Slot, RpcError>> {
        let page = move |slots: RangeInclusive<Slot>| async move {
            if slots.is_empty() {
                return Ok(None);
            }
            let (found, through) = match self
                .candidates(watch, ChainSet::only(chain), slots.clone(), CANDIDATES_AT_ONCE)
                .await?
            {
                Some(found) => (Vec::from_iter(found.blocks.iter().map(|(slot, _)| *slot)), found.through),
                None if is_long => return Err(too_many_blocks()),
                None => (slots.clone().collect(), *slots.end()),
            };
            let found = found.into_iter().filter(move |slot| self.may_hold(watch, chain, *slot));
            Ok(Some((stream::iter(found.map(Ok)), through + 1..=*slots.end())))
        };
        stream::try_unfold(slots, page).try_flatten()
    }

    /// What a history's index says of some stored slots, if it has one that helps.
    pub(super) async fn candidates(
        &self,
        watch: &Watch,
        chains: ChainSet,
        slots: RangeInclusive<Slot>,
        most: usize,
    ) -> Result<Option<Candidates>, RpcError> {
        let (Source::Local(local), Watch::Logs(query, _), false) =
            (&self.mirror.source, watch, slots.is_empty())
        else {
            return Ok(None);
        };
        let addresses = Vec::from_iter(query.filter.address.iter().map(|address| address.into_word()));
        let topics = query.filter.topics.iter().map(|any| any.iter().copied().collect());
        let mut words = Vec::from_iter(once(addresses).chain(topics));
        words.iter_mut().for_each(|words| words.sort_unstable());
        local.read(ChainSet::EMPTY, move |it| it.candidates(&LogSearch { chains, slots, words, most })).await
    }

    /// False if an earlier search has shown that a final block has nothing for `watch`.
    pub(super) fn may_hold(&self, watch: &Watch, chain: Chain, slot: Slot) -> bool {
        let Watch::Logs(query, _) = watch else { return true };
        self.log_summaries.get(&(chain, slot)).is_none_or(|(summary, _)| summary.may_match(&query.filter))
    }

    /// Fetches a block, and summarizes its logs for later searches.
    /// It runs apart, since the query stands still whenever its client has no room for more logs.
    pub(super) fn stored_block(
        &self,
        chain: Chain,
        slot: Slot,
    ) -> impl Future<Output = Result<Option<(Block, Charge)>, RpcError>> {
        let (mirror, fetched, connection) =
            (self.mirror.clone(), self.fetched.clone(), Connection::current());
        let (workers, summaries, mut charge) =
            (self.workers.clone(), self.log_summaries.clone(), connection.charge(0));
        apart(connection.scope(async move {
            let fetch = async {
                let block = pin!(mirror.blocks(chain, slot..=slot)?).try_next().await?;
                let bytes = block.as_ref().map_or(0, |block| block.stored_bytes() + HEADER_BYTES);
                Ok::<_, RpcError>((block, bytes))
            };
            let (block, bytes) = fetched.get_or_insert_async(&(chain, slot), fetch).await?;
            charge.try_grow(bytes)?;
            if let Some(block) = block.clone().filter(|_| !summaries.contains_key(&(chain, slot)))
                && block.header.record.blocks.iter().map(|it| it.totals.logs).sum::<u64>() <= LOGS_AT_ONCE
            {
                let summary =
                    workers.run(move || Ok(LogSummary::of(&block, |part| Ok(logs_of(part)?.0))?)).await?;
                summaries.insert((chain, slot), (summary.clone(), summary.bytes()));
            }
            Ok(block.map(|block| (block, charge)))
        }))
    }

    /// The same for a large sealed block that has no such summary. The first search that names anything makes one.
    async fn may_hold_recent(&self, watch: &Watch, block: &Block) -> Result<bool, RpcError> {
        let (Block { chain, header, .. }, Watch::Logs(query, _)) = (block, watch) else { return Ok(true) };
        if header.stage == Stage::Open
            || query.terms() == 0
            || !SUMMARIZED_BLOCK_LOGS.contains(&header.totals(*chain).logs)
            || self.log_summaries.contains_key(&(*chain, header.slot()))
        {
            return Ok(true);
        }
        let summary = match self.part_logs.summary(&header.block(*chain)) {
            Some(summary) => summary,
            None => {
                let (cache, block) = (self.part_logs.clone(), block.clone());
                self.workers.run(move || Ok(cache.summarize(&block)?)).await?
            }
        };
        Ok(summary.may_match(&query.filter))
    }

    async fn add_logs(
        &self,
        watch: &Watch,
        block: Block,
        logs: &mut Array,
        most: usize,
    ) -> Result<(), RpcError> {
        let Block { chain, header, .. } = &block;
        let is_ruled_out = header.stage == Stage::Final && !self.may_hold(watch, *chain, header.slot());
        if is_ruled_out || header.totals(*chain).logs == 0 || !self.may_hold_recent(watch, &block).await? {
            return Ok(());
        }
        let chains = ChainSet::only(block.chain);
        let step = Arc::new(Step::through(block.header.clone(), Offset::START, chains, vec![block])?);
        let mut feed = Feed { watch: watch.clone(), chains, cursor: step.from };
        while let Some(items) = feed.page(self, &step).await? {
            let bytes = items.json_bytes();
            if logs.bytes() + bytes > most {
                let most = most >> 20;
                // Ponder halves its range only on words that it knows, such as the last four.
                return Err(RpcError::Limit(format!(
                    "query returned more than {most} MiB of logs: narrow it (query exceeds max results)"
                )));
            }
            hold(bytes)?;
            items.list.into_iter().for_each(|item| logs.push(item));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::rpc::shard::ShardError;
    use flotilla_view::FetchError;

    #[tokio::test]
    async fn a_range_that_finds_a_chain_node_busy_is_told_to_narrow_and_a_failure_is_not() {
        for (error, code) in [(ShardError::Busy, -32005), (ShardError::Failed("disk".into()), -32002)] {
            let error = RpcError::from(FetchError::Refused { node: "chain-0".into(), error });
            assert_eq!(error.code(), -32002);
            assert_eq!(unless_too_wide(async { Err(error) }).await.err().map(|it| it.code()), Some(code));
        }
    }
}
