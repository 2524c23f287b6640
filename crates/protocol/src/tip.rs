//! The end of the canonical chain. Builders, the log and its followers all advance it with this code.

use crate::{BlockSummary, FrameHeader, Position, RecordHeader, Rules, SlotEnv};
use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

/// The open slot, as far as its frames go.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    open: RecordHeader,
    previous: B256,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ExtendError {
    #[error("it does not extend the tip")]
    NotAtTip,
    #[error("its parts are not distinct chains of this network in ascending order")]
    BadParts,
}

impl Tip {
    /// A slot with no frames yet, in a network of `chains` chains.
    pub fn open(env: SlotEnv, chains: u8) -> Self {
        let blocks = vec![BlockSummary::default(); chains.into()];
        Self { previous: env.parent, open: RecordHeader { env, frames: 0, blocks } }
    }

    pub fn env(&self) -> &SlotEnv {
        &self.open.env
    }

    /// The record that a seal would make now.
    pub fn record(&self) -> &RecordHeader {
        &self.open
    }

    pub fn gas_used(&self) -> u64 {
        self.open.gas_used()
    }

    /// Where the next frame or the seal goes.
    pub fn position(&self) -> Position {
        let SlotEnv { branch, slot, .. } = self.open.env;
        Position { branch, slot, index: self.open.frames, previous: self.previous }
    }

    /// Adds a frame, or changes nothing.
    pub fn extend(&mut self, frame: &FrameHeader) -> Result<(), ExtendError> {
        if frame.position != self.position() {
            return Err(ExtendError::NotAtTip);
        }
        let ascending = frame.parts.is_sorted_by(|a, b| a.chain < b.chain);
        if !ascending || frame.parts.last().is_some_and(|last| last.chain.index() >= self.open.blocks.len()) {
            return Err(ExtendError::BadParts);
        }
        for part in &frame.parts {
            self.open.blocks[part.chain.index()].add(part);
        }
        self.open.frames += 1;
        self.previous = frame.hash();
        Ok(())
    }

    /// Turns the open slot into a record, and opens the next at `timestamp`.
    pub fn seal(&mut self, timestamp: u64) -> RecordHeader {
        self.seal_and_upgrade(timestamp, self.open.env.rules, B256::ZERO)
    }

    /// The same, but the next slot has `rules` if those are newer, and `salt`.
    pub fn seal_and_upgrade(&mut self, timestamp: u64, rules: Rules, salt: B256) -> RecordHeader {
        let next = self.open.child(self.open.env.branch, timestamp).upgraded(rules).salted(salt);
        let chains = self.open.blocks.len() as u8;
        std::mem::replace(self, Self::open(next, chains)).open
    }
}
