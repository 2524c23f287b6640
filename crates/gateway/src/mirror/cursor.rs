//! Where a filter or a subscription has got to.
//!
//! A cursor names a record by hash, not by height, so it notices a reorg however late it is polled and
//! however far the new branch has grown.

use super::Mirror;
use crate::{
    block::{Block, Stage},
    error::RpcError,
};
use flotilla_protocol::{Chain, RecordHash, Slot};

#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    chain: Chain,
    slot: Slot,
    record: RecordHash,
}

pub struct Step {
    pub block: Block,
    /// The cursor had passed this block, and a reorg has abandoned it.
    pub removed: bool,
}

impl Cursor {
    /// At the newest sealed slot.
    pub async fn now(mirror: &Mirror, chain: Chain) -> Result<Self, RpcError> {
        mirror.catch_up().await?;
        let ledger = mirror.ledger()?;
        Ok(Self { chain, slot: ledger.heights().sealed, record: ledger.open_env().parent })
    }

    /// Moves one block back along an abandoned branch, or else one sealed block forward.
    /// Fails with [`RpcError::UnknownFilter`] if its branch was abandoned too long ago.
    pub async fn step(&mut self, mirror: &Mirror) -> Result<Option<Step>, RpcError> {
        let next = mirror.block(self.chain, self.slot + 1).await?;
        match next.filter(|next| next.header.record.env.parent == self.record) {
            Some(open) if open.header.stage == Stage::Open => Ok(None),
            Some(block) => {
                (self.slot, self.record) = (self.slot + 1, block.header.hash);
                Ok(Some(Step { block, removed: false }))
            }
            None => {
                let abandoned = mirror.ledger()?.abandoned_block(&self.record, self.chain);
                let block = abandoned.ok_or(RpcError::UnknownFilter)?;
                (self.slot, self.record) = (self.slot - 1, block.header.record.env.parent);
                Ok(Some(Step { block, removed: true }))
            }
        }
    }
}
