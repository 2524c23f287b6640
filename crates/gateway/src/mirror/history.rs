//! Slots and blocks: recent ones from the ledger, older ones from the log and the chain nodes.

use super::Mirror;
use crate::{
    block::{Block, SlotHeader, Stage},
    clients::hold,
    error::RpcError,
    ledger::Heights,
    limits::BLOCKS_FETCHED_AT_ONCE,
};
use alloy_eips::{BlockId, BlockNumberOrTag};
use flotilla_protocol::{
    Chain, ChainRoots, ChainSet, Record, RecordHeader, Slot, SlotEnv, slot_of_block_hash,
};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use std::{ops::RangeInclusive, sync::Arc};

/// Checks an `id` that has led to the open slot. That slot still grows, so it is served under no lasting name.
pub(super) fn only_as_pending(id: BlockId, open: Slot) -> Result<(), RpcError> {
    match id {
        BlockId::Number(BlockNumberOrTag::Pending) => Ok(()),
        BlockId::Number(BlockNumberOrTag::Number(_)) | BlockId::Hash(_) => Err(RpcError::Unsealed(open)),
        // The tag named a sealed slot, and a reorg has since reopened its number.
        BlockId::Number(_) => Err(RpcError::Superseded),
    }
}

/// Refuses a chain node's parts unless they are the ones that the log's header names.
fn checked(block: Block) -> Result<Block, RpcError> {
    let parts = Vec::from_iter(block.parts.iter().map(|stored| stored.part.clone()));
    let is_right = block.header.record.blocks[block.chain.index()].commits_to(&parts);
    is_right.then_some(block).ok_or_else(|| RpcError::unavailable("a chain node's block is not the log's"))
}

impl Heights {
    /// A number before genesis gives genesis.
    pub fn slot_of(&self, tag: BlockNumberOrTag) -> Slot {
        match tag {
            BlockNumberOrTag::Number(number) => self.first_block.nearest_slot(number),
            BlockNumberOrTag::Earliest => 0,
            BlockNumberOrTag::Finalized => self.finalized,
            BlockNumberOrTag::Safe => self.verified,
            BlockNumberOrTag::Latest => self.sealed,
            BlockNumberOrTag::Pending => self.sealed + 1,
        }
    }
}

impl Mirror {
    /// What clients call a slot.
    pub fn number(&self, slot: Slot) -> u64 {
        self.params.first_block.number(slot)
    }

    pub fn is_before_genesis(&self, tag: BlockNumberOrTag) -> bool {
        tag.as_number().is_some_and(|number| self.params.first_block.slot(number).is_none())
    }

    /// The slot that a number or tag names. `latest` is the newest sealed slot and `pending` the open one.
    /// A number may be of a slot that does not exist yet.
    pub async fn resolve(&self, tag: BlockNumberOrTag) -> Result<Slot, RpcError> {
        let tag = self.source.meant_by(tag)?;
        match tag {
            _ if self.is_before_genesis(tag) => return Err(RpcError::BeforeGenesis(self.number(0))),
            BlockNumberOrTag::Number(number) if number <= self.number(self.ledger()?.heights().finalized) => {
            }
            _ => self.catch_up().await?,
        }
        self.slot_of(tag)
    }

    /// Like [`Self::resolve`], but only `pending` may give the open slot.
    pub async fn resolve_sealed(&self, tag: BlockNumberOrTag) -> Result<Slot, RpcError> {
        let slot = self.resolve(tag).await?;
        if slot == self.slot_of(BlockNumberOrTag::Pending)? {
            only_as_pending(tag.into(), slot)?;
        }
        Ok(slot)
    }

    /// Like [`Self::resolve`], for a caller that has caught up.
    pub fn slot_of(&self, tag: BlockNumberOrTag) -> Result<Slot, RpcError> {
        Ok(self.ledger()?.heights().slot_of(tag))
    }

    /// The only slot that can hold the block.
    pub async fn resolve_id(&self, id: BlockId) -> Result<Slot, RpcError> {
        self.resolve(match id {
            BlockId::Hash(hash) => self.number(slot_of_block_hash(&hash.block_hash)).into(),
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
        Ok(self.env_and_record(slot).await?.0)
    }

    /// The open slot has no record.
    pub async fn env_and_record(&self, slot: Slot) -> Result<(SlotEnv, Option<Arc<RecordHeader>>), RpcError> {
        let open = self.ledger()?.open_env().clone();
        if open.slot == slot {
            return Ok((open, None));
        }
        let record = self.header(slot).await?.ok_or(RpcError::Superseded)?.record;
        Ok((record.env.clone(), Some(record)))
    }

    pub async fn final_header(&self, slot: Slot) -> Result<SlotHeader, RpcError> {
        let header = self.logged_header(slot).await?;
        if slot > 0 {
            return Ok(header);
        }
        // Nobody verifies genesis. Its roots are those from which slot 1 started.
        let held = {
            let ledger = self.ledger()?;
            ledger.slot(1).map(|(header, _)| header)
        };
        let first = match held {
            Some(first) => first,
            None => self.logged_header(1).await?,
        };
        let start =
            |roots: &ChainRoots| ChainRoots { before: roots.before, after: roots.before, shards: Vec::new() };
        Ok(SlotHeader { roots: first.roots.map(|roots| roots.iter().map(start).collect()), ..header })
    }

    async fn logged_header(&self, slot: Slot) -> Result<SlotHeader, RpcError> {
        let fetch = async {
            let found = self.source.header(slot).await?;
            let found =
                found.ok_or_else(|| RpcError::unavailable("the log does not have that final slot"))?;
            Ok(SlotHeader {
                roots: found.roots,
                ..SlotHeader::new(found.record, Stage::Final, self.params.chain_ids, self.params.first_block)
            })
        };
        self.headers.get_or_insert_async(&slot, fetch).await
    }

    pub async fn block_by_id(&self, chain: Chain, id: BlockId) -> Result<Option<Block>, RpcError> {
        if matches!(id, BlockId::Number(tag) if self.is_before_genesis(tag)) {
            return Ok(None);
        }
        let block = self.block(chain, self.resolve_id(id).await?).await?;
        if block.is_none() && matches!(id, BlockId::Number(tag) if !tag.is_number()) {
            return Err(RpcError::Superseded);
        }
        let block = block
            .filter(|block| id.as_block_hash().is_none_or(|hash| hash == block.header.block(chain).hash));
        if let Some(open) = block.as_ref().filter(|block| block.header.stage == Stage::Open) {
            only_as_pending(id, open.header.slot())?;
        }
        Ok(block)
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
            bytes => {
                hold(bytes as usize)?;
                self.source.parts(chain, slot, None).await?
            }
        };
        checked(Block { chain, header, state_root: None, parts }).map(Some)
    }

    /// A range of sealed blocks, all on one branch, in order. Empty ones may be left out.
    pub fn blocks(
        &self,
        chain: Chain,
        slots: RangeInclusive<Slot>,
    ) -> Result<impl Stream<Item = Result<Block, RpcError>> + Send + '_, RpcError> {
        let ledger = self.ledger()?;
        let (first, last) = (*slots.start().max(&1), *slots.end());
        if last > ledger.heights().sealed {
            return Err(RpcError::Superseded);
        }
        let stored = ledger.stored_through();
        let held: Vec<_> =
            (first.max(stored + 1)..=last).filter_map(|slot| ledger.block(chain, slot)).collect();
        let fetch = move |slot| async move {
            let parts = self.source.parts(chain, slot, None).await?;
            // Only another history has a block empty that is not, and no node of one is believed.
            if parts.is_empty() {
                return Ok(None);
            }
            checked(Block { chain, header: self.final_header(slot).await?, state_root: None, parts })
                .map(Some)
        };
        let fetched = stream::iter(first..=last.min(stored)).map(fetch).buffered(BLOCKS_FETCHED_AT_ONCE);
        Ok(fetched.try_filter_map(async |block| Ok(block)).chain(stream::iter(held).map(Ok)))
    }

    /// Some chains' blocks of one slot, with its stage. For the open slot, the record so far.
    pub async fn record(&self, slot: Slot, chains: ChainSet) -> Result<Option<(Record, Stage)>, RpcError> {
        self.record_within(slot, chains, hold).await
    }

    /// The same, but what must be fetched is counted by `reserve`, and not against the client.
    pub async fn record_within(
        &self,
        slot: Slot,
        chains: ChainSet,
        reserve: fn(usize) -> Result<(), RpcError>,
    ) -> Result<Option<(Record, Stage)>, RpcError> {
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
            reserve(header.record.bytes(chains) as usize)?;
            self.source.record(header.record, chains).await?
        };
        Ok(Some((record, Stage::Final)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{HOME, Story, crossing};

    #[test]
    fn a_block_is_refused_unless_it_has_just_its_headers_parts() {
        let [kept, lost] = [0, 1].map(|nonce| {
            let mut story = Story::new(1 << 20);
            story.execute(vec![crossing(nonce, true)]);
            story.execute(vec![crossing(2, true)]);
            story.seal();
            story.ledger.block(HOME, 1).unwrap()
        });
        assert!(checked(kept.clone()).is_ok());
        for parts in [lost.parts, kept.parts[..1].to_vec(), Vec::new()] {
            assert!(checked(Block { parts, ..kept.clone() }).is_err());
        }
    }
}
