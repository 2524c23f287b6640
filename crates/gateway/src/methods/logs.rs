//! `eth_getLogs`, and what filters and subscriptions report of each block.

use super::{Api, Reply};
use crate::{
    block::{Block, LogPlace, Placed},
    limits,
    mirror::Step,
    render::{self, Contents, Json},
    rpc::RpcError,
};
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::B256;
use alloy_rpc_types_eth::Filter;
use flotilla_protocol::{Chain, Log, Slot, codec::DecodeError};
use flotilla_view::SizedCache;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use std::{pin::pin, sync::Arc};

/// The logs of sealed blocks, by block hash. Every filter and subscription of a chain reads the same new block.
pub type Logged = SizedCache<B256, Arc<[PlacedLog]>>;
/// Final blocks that log queries fetched from the chain nodes. `None` for an empty one.
pub type Fetched = SizedCache<(Chain, Slot), Option<Block>>;

/// An upper estimate of the header that a block holds.
const HEADER_BYTES: usize = 32 << 10;

pub struct PlacedLog {
    place: LogPlace,
    log: Log,
}

/// What a filter or a subscription is after.
#[derive(Clone)]
pub enum Watch {
    Logs(Arc<Filter>),
    BlockHashes,
    Headers,
    /// There is no public pool, so transactions are reported when their block is sealed.
    Transactions {
        in_full: bool,
    },
}

impl Watch {
    /// The logs of blocks yet to be sealed. Refuses a range that it could not keep to.
    pub fn new_logs(filter: Filter) -> Result<Self, RpcError> {
        use BlockNumberOrTag::{Earliest, Finalized, Number, Safe};
        match ends(&filter)? {
            (_, Earliest | Safe | Finalized) => Err(RpcError::invalid_params(
                "a filter reports blocks as they are sealed: end it at a number or latest",
            )),
            (Number(first), Number(last)) if first > last => Err(reversed_range()),
            _ => Ok(Self::Logs(Arc::new(filter))),
        }
    }
}

/// Each end is `latest` unless it is given.
fn ends(filter: &Filter) -> Result<(BlockNumberOrTag, BlockNumberOrTag), RpcError> {
    let (from, to) = filter.block_option.as_range();
    let (from, to) = (from.copied().unwrap_or_default(), to.copied().unwrap_or_default());
    if from.is_pending() || to.is_pending() {
        return Err(RpcError::invalid_params("pending logs are not supported"));
    }
    Ok((from, to))
}

fn reversed_range() -> RpcError {
    RpcError::invalid_params("invalid block range params")
}

impl Api {
    /// Gives the whole range or an error. A receipt usually names the open block, so either end may.
    pub(super) async fn logs(&self, chain: Chain, filter: Filter) -> Reply {
        if let Some(hash) = filter.get_block_hash() {
            let block = self.mirror.block_by_id(chain, hash.into()).await?;
            let block = block.ok_or_else(|| RpcError::Execution("unknown block".into()))?;
            return self.collect_logs(stream::iter([Ok(block)]), filter).await;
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
        let old = old.buffered(limits::BLOCKS_FETCHED_AT_ONCE).try_filter_map(async |block| Ok(block));
        self.collect_logs(old.chain(recent), filter).await
    }

    async fn stored_block(&self, chain: Chain, slot: Slot) -> Result<Option<Block>, RpcError> {
        let fetch = async {
            let block = pin!(self.mirror.blocks(chain, slot..=slot)?).try_next().await?;
            let parts = block.iter().flat_map(|block| &block.parts).map(|stored| stored.part.0.len());
            let bytes = parts.sum::<usize>() + block.as_ref().map_or(0, |_| HEADER_BYTES);
            Ok::<_, RpcError>((block, bytes))
        };
        Ok(self.fetched.get_or_insert_async(&(chain, slot), fetch).await?.0)
    }

    async fn collect_logs(
        &self,
        blocks: impl Stream<Item = Result<Block, RpcError>>,
        filter: Filter,
    ) -> Reply {
        let (mut blocks, watch) = (pin!(blocks), Watch::Logs(Arc::new(filter)));
        let (mut logs, mut bytes) = (Vec::new(), 0);
        while let Some(block) = blocks.try_next().await? {
            let found = self.report(&watch, Step { block, removed: false }).await?;
            bytes += found.iter().map(|log| log.as_str().len()).sum::<usize>();
            logs.extend(found);
            if bytes > limits::LOG_REPLY_BYTES {
                let limit = limits::LOG_REPLY_BYTES >> 20;
                return Err(RpcError::Limit(format!(
                    "query returned more than {limit} MiB of logs: narrow it"
                )));
            }
        }
        Ok(Json::array(logs))
    }

    /// What one block, added or removed, means to a watcher.
    pub(super) async fn report(
        &self,
        watch: &Watch,
        Step { block, removed }: Step,
    ) -> Result<Vec<Json>, RpcError> {
        let totals = block.header.totals(block.chain);
        let mut items = Vec::new();
        match watch.clone() {
            Watch::Logs(filter) if totals.logs > 0 && covers(&filter, &block) => {
                let cache = self.logged.clone();
                let select = move || {
                    let hash = block.header.block(block.chain).hash;
                    let (logs, _) = cache.get_or_insert_with(&hash, || logs_of(&block))?;
                    let wanted = |placed: &&PlacedLog| {
                        filter.matches_address(placed.log.address)
                            && filter.matches_topics(&placed.log.topics)
                    };
                    Ok(logs
                        .iter()
                        .filter(wanted)
                        .map(|placed| render::log(&placed.place, &placed.log, removed))
                        .collect())
                };
                return self.workers.run(select).await;
            }
            Watch::Transactions { in_full } if totals.listed > 0 && !removed => {
                let show = move |transaction: Placed| match in_full {
                    true => Json::of(&render::placed_transaction(&transaction)),
                    false => Json::of(&transaction.hash()),
                };
                let select = move || {
                    block.for_each_listed(|transaction| items.push(show(transaction)))?;
                    Ok(items)
                };
                return self.workers.run(select).await;
            }
            Watch::BlockHashes if !removed => items.push(Json::of(&block.header.block(block.chain).hash)),
            Watch::Headers if !removed => items.push(self.render_block(block, Contents::HeaderOnly).await?),
            _ => {}
        }
        Ok(items)
    }
}

fn logs_of(block: &Block) -> Result<(Arc<[PlacedLog]>, usize), DecodeError> {
    let (mut logs, mut bytes) = (Vec::new(), 0);
    block.for_each_listed(|transaction| {
        for (place, log) in transaction.logs() {
            bytes += size_of::<PlacedLog>() + size_of_val(&log.topics[..]) + log.data.len();
            logs.push(PlacedLog { place, log: log.clone() });
        }
    })?;
    Ok((logs.into(), bytes))
}

fn covers(filter: &Filter, block: &Block) -> bool {
    let slot = block.header.slot();
    filter.get_from_block().is_none_or(|from| from <= slot)
        && filter.get_to_block().is_none_or(|to| slot <= to)
        && filter.get_block_hash().is_none_or(|hash| hash == block.header.block(block.chain).hash)
}
