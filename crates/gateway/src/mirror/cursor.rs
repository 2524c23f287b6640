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

/// A step that is not held.
#[derive(Clone, Copy, Debug)]
pub struct StepId {
    block: Cursor,
    removed: bool,
}

impl Step {
    pub fn id(&self) -> StepId {
        let Block { chain, header, .. } = &self.block;
        StepId {
            block: Cursor { chain: *chain, slot: header.slot(), record: header.hash },
            removed: self.removed,
        }
    }
}

impl StepId {
    /// The same step again, whatever has become of its block since.
    pub async fn recall(self, mirror: &Mirror) -> Result<Step, RpcError> {
        let Cursor { chain, slot, record } = self.block;
        let block = match mirror.block(chain, slot).await?.filter(|block| block.header.hash == record) {
            None => mirror.ledger()?.abandoned_block(&record, chain),
            current => current,
        };
        Ok(Step { block: block.ok_or(RpcError::UnknownFilter)?, removed: self.removed })
    }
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
