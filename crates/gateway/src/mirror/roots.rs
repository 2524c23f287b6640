//! The state root that a block shows.

use super::Mirror;
use crate::{
    block::{Block, Stage},
    error::RpcError,
};
use alloy_primitives::B256;
use flotilla_protocol::{Chain, Slot, rpc::shard::Prove};
use flotilla_trie::{Accesses, combine, verify};
use futures::future::try_join_all;

impl Mirror {
    /// Looks the root up, unless the ledger gave it with the block. The ledger has every root that is not final, so no
    /// reorg can come between.
    pub async fn with_state_root(&self, block: Block) -> Result<Block, RpcError> {
        let Block { chain, ref header, state_root, .. } = block;
        if state_root.is_some() || header.stage == Stage::Open || header.awaits_own_roots() {
            return Ok(block);
        }
        let slot = header.record.state_root_slot();
        if let Some(own) = header.roots_of(chain).filter(|_| slot == header.slot()) {
            return Ok(Block { state_root: Some(own.after), ..block });
        }
        let root = match self.verified_root(chain, slot).await? {
            Some(root) => root,
            None if slot == 0 => self.genesis_root(chain).await?,
            None => return Err(RpcError::unavailable(format!("the log lacks the roots of slot {slot}"))),
        };
        Ok(Block { state_root: Some(root), ..block })
    }

    /// The next slot starts from it, and is usually the block's own. So that header is at hand, even just after a gap.
    async fn verified_root(&self, chain: Chain, slot: Slot) -> Result<Option<B256>, RpcError> {
        if let Some(roots) = self.header(slot + 1).await?.as_ref().and_then(|next| next.roots_of(chain)) {
            return Ok(Some(roots.before));
        }
        Ok(self.header(slot).await?.and_then(|header| Some(header.roots_of(chain)?.after)))
    }

    /// Until slot 1 is verified, only the chain nodes know it. Their witnesses for that slot start from the same root.
    async fn genesis_root(&self, chain: Chain) -> Result<B256, RpcError> {
        let shards = self.shards()?;
        let root_of = async |shard| {
            let witness = shards.prove(&Prove { shard, slot: 0, keys: Vec::new() }).await?;
            verify(shard, &witness, &Accesses::reading(&[]))
                .map(|read| read.before)
                .map_err(RpcError::unavailable)
        };
        Ok(combine(&try_join_all(shards.of_chain(chain).map(root_of)).await?))
    }
}
