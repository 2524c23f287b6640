//! `eth_getLogs`.

use super::{Api, Reply, feed::Feed, log_pages::LogQuery, watch::Watch};
use crate::{
    block::Block,
    clients::{Charge, Connection, hold},
    error::RpcError,
    ledger::{Offset, Reach, Step},
    limits,
    render::Array,
    workers::apart,
};
use alloy_eips::BlockNumberOrTag;
use alloy_rpc_types_eth::Filter;
use flotilla_protocol::{Chain, ChainSet, Slot};
use flotilla_view::SizedCache;
use futures::{StreamExt, TryStreamExt, stream};
use std::{pin::pin, sync::Arc};

/// Final blocks that log queries fetched from the chain nodes. `None` for an empty one.
pub type Fetched = SizedCache<(Chain, Slot), Option<Block>>;

/// An upper estimate of the header that a block holds.
pub(super) const HEADER_BYTES: usize = 32 << 10;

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

impl Api {
    /// Gives the whole range or an error. A receipt usually names the open block, so either end may.
    pub(super) async fn logs(&self, chain: Chain, filter: Filter) -> Reply {
        let (watch, mut logs) =
            (Watch::Logs(LogQuery::standard(filter.clone())?, Reach::Sealed), Array::new());
        if let Some(hash) = filter.get_block_hash() {
            let block = self.mirror.block_by_id(chain, hash.into()).await?;
            let block = block.ok_or_else(|| RpcError::Execution("unknown block".into()))?;
            self.add_logs(&watch, block, &mut logs).await?;
            return Ok(logs.finish());
        }
        // Both ends are resolved at one moment, after one check with the log.
        let (from, to) = ends(&filter)?;
        self.mirror.resolve(to).await?;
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
        if last - first >= limits::LOG_QUERY_BLOCKS {
            return Err(RpcError::Limit(format!(
                "query exceeds max block range {}",
                limits::LOG_QUERY_BLOCKS
            )));
        }
        let stored = self.mirror.ledger()?.stored_through();
        let recent = self.mirror.blocks(chain, first.max(stored + 1)..=last)?;
        let old = stream::iter(first..=last.min(stored)).map(|slot| self.stored_block(chain, slot));
        let mut old =
            pin!(old.buffered(limits::BLOCKS_FETCHED_AT_ONCE).try_filter_map(async |block| Ok(block)));
        while let Some((block, _charge)) = old.try_next().await? {
            self.add_logs(&watch, block, &mut logs).await?;
        }
        let mut recent = pin!(recent);
        while let Some(block) = recent.try_next().await? {
            self.add_logs(&watch, block, &mut logs).await?;
        }
        Ok(logs.finish())
    }

    /// It runs apart, since the query stands still whenever its client has no room for more logs.
    pub(super) fn stored_block(
        &self,
        chain: Chain,
        slot: Slot,
    ) -> impl Future<Output = Result<Option<(Block, Charge)>, RpcError>> {
        let (mirror, fetched, mut charge) =
            (self.mirror.clone(), self.fetched.clone(), Connection::current().charge(0));
        apart(async move {
            let fetch = async {
                let block = pin!(mirror.blocks(chain, slot..=slot)?).try_next().await?;
                let bytes = block.as_ref().map_or(0, |block| block.stored_bytes() + HEADER_BYTES);
                Ok::<_, RpcError>((block, bytes))
            };
            let (block, bytes) = fetched.get_or_insert_async(&(chain, slot), fetch).await?;
            charge.try_grow(bytes)?;
            Ok(block.map(|block| (block, charge)))
        })
    }

    async fn add_logs(&self, watch: &Watch, block: Block, logs: &mut Array) -> Result<(), RpcError> {
        if block.header.totals(block.chain).logs == 0 {
            return Ok(());
        }
        let (chains, most) = (ChainSet::only(block.chain), limits::LOG_REPLY_BYTES);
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
