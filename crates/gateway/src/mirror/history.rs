//! Slots and blocks: recent ones from the ledger, older ones from the log and the chain nodes.

use super::Mirror;
use crate::{
    block::{Block, SlotHeader, Stage},
    limits::BLOCKS_FETCHED_AT_ONCE,
    rpc::RpcError,
};
use alloy_eips::{BlockId, BlockNumberOrTag};
use flotilla_protocol::{Chain, ChainSet, Record, Slot, SlotEnv, slot_of_block_hash};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use std::ops::RangeInclusive;

impl Mirror {
    /// The slot that a number or tag names. `latest` is the newest sealed slot and `pending` the open one.
    /// A number is passed through, whether or not the slot exists.
    pub async fn resolve(&self, tag: BlockNumberOrTag) -> Result<Slot, RpcError> {
        match tag {
            BlockNumberOrTag::Number(slot) if slot <= self.ledger()?.heights().finalized => {}
            _ => self.catch_up().await?,
        }
        self.slot_of(tag)
    }

    /// Like [`Self::resolve`], for a caller that has caught up.
    pub fn slot_of(&self, tag: BlockNumberOrTag) -> Result<Slot, RpcError> {
        let heights = self.ledger()?.heights();
        Ok(match tag {
            BlockNumberOrTag::Number(slot) => slot,
            BlockNumberOrTag::Earliest => 0,
            BlockNumberOrTag::Finalized => heights.finalized,
            BlockNumberOrTag::Safe => heights.verified,
            BlockNumberOrTag::Latest => heights.sealed,
            BlockNumberOrTag::Pending => heights.sealed + 1,
        })
    }

    /// The only slot that can hold the block.
    pub async fn resolve_id(&self, id: BlockId) -> Result<Slot, RpcError> {
        self.resolve(match id {
            BlockId::Hash(hash) => slot_of_block_hash(&hash.block_hash).into(),
            BlockId::Number(tag) => tag,
        })
        .await
    }

    pub async fn header(&self, slot: Slot) -> Result<Option<SlotHeader>, RpcError> {
        {
            let ledger = self.ledger()?;
            if slot > ledger.stored_through() {
                return Ok(ledger.slot(slot).map(|(header, _)| header));
            }
        }
        self.final_header(slot).await.map(Some)
    }

    pub async fn env(&self, slot: Slot) -> Result<SlotEnv, RpcError> {
        let open = self.ledger()?.open_env().clone();
        if open.slot == slot {
            return Ok(open);
        }
        Ok(self.header(slot).await?.ok_or(RpcError::Superseded)?.record.env.clone())
    }

    pub(super) async fn final_header(&self, slot: Slot) -> Result<SlotHeader, RpcError> {
        let fetch = async {
            let found = self.log.header(slot).await.map_err(RpcError::unavailable)?;
            let found = found.filter(|found| found.is_final);
            let found =
                found.ok_or_else(|| RpcError::unavailable("the log does not have that final slot"))?;
            Ok(SlotHeader { roots: found.roots, ..SlotHeader::new(found.header, Stage::Final) })
        };
        self.headers.get_or_insert_async(&slot, fetch).await
    }

    pub async fn block_by_id(&self, chain: Chain, id: BlockId) -> Result<Option<Block>, RpcError> {
        let block = self.block(chain, self.resolve_id(id).await?).await?;
        if block.is_none() && matches!(id, BlockId::Number(tag) if !tag.is_number()) {
            return Err(RpcError::Superseded);
        }
        Ok(block.filter(|block| id.as_block_hash().is_none_or(|hash| hash == block.header.block(chain).hash)))
    }

    pub async fn block(&self, chain: Chain, slot: Slot) -> Result<Option<Block>, RpcError> {
        {
            let ledger = self.ledger()?;
            if slot > ledger.stored_through() {
                return Ok(ledger.block(chain, slot));
            }
        }
        let header = self.final_header(slot).await?;
        let parts = match header.record.blocks[chain.index()].bytes {
            0 => Vec::new(),
            _ => self.view.shards().parts(chain, slot, None).await?,
        };
        Ok(Some(Block { chain, header, parts }))
    }

    /// The sealed blocks in a range, all on one branch, in order. Empty ones may be left out.
    pub fn blocks(
        &self,
        chain: Chain,
        slots: RangeInclusive<Slot>,
    ) -> Result<impl Stream<Item = Result<Block, RpcError>> + Send + '_, RpcError> {
        let ledger = self.ledger()?;
        let (first, last) = (*slots.start().max(&1), ledger.heights().sealed.min(*slots.end()));
        let stored = ledger.stored_through();
        let held: Vec<_> =
            (first.max(stored + 1)..=last).filter_map(|slot| ledger.block(chain, slot)).collect();
        let fetch = move |slot| async move {
            let parts = self.view.shards().parts(chain, slot, None).await?;
            if parts.is_empty() {
                return Ok(None);
            }
            Ok(Some(Block { chain, header: self.final_header(slot).await?, parts }))
        };
        let fetched = stream::iter(first..=last.min(stored)).map(fetch).buffered(BLOCKS_FETCHED_AT_ONCE);
        Ok(fetched.try_filter_map(async |block| Ok(block)).chain(stream::iter(held).map(Ok)))
    }

    /// Some chains' blocks of one slot, with its stage. For the open slot, the record so far.
    pub async fn record(&self, slot: Slot, chains: ChainSet) -> Result<Option<(Record, Stage)>, RpcError> {
        {
            let ledger = self.ledger()?;
            if slot > ledger.stored_through() {
                return Ok(ledger.slot(slot).map(|(header, held)| {
                    let parts = |chain| held.parts(chain).into_iter().map(|stored| stored.part).collect();
                    let blocks = chains.iter().map(|chain| (chain, parts(chain))).collect();
                    (Record { header: header.record, blocks }, header.stage)
                }));
            }
        }
        let header = self.final_header(slot).await?;
        let record = if header.record.frames == 0 {
            Record { header: header.record, blocks: chains.iter().map(|chain| (chain, Vec::new())).collect() }
        } else {
            self.log.read_record(slot, header.hash, chains).await.map_err(RpcError::unavailable)?
        };
        Ok(Some((record, Stage::Final)))
    }
}
