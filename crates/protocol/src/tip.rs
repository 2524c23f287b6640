//! The end of the canonical chain. Builders, the log and its followers all advance it with this code.

use crate::{FrameHeader, Position, RecordHeader, Rules, Sealing, Settings, SlotEnv};
use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

/// The open slot, as far as its frames go.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    open: RecordHeader,
    previous: B256,
}

/// Closes the slot that ends at `position`, and opens the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub position: Position,
    pub next_timestamp: u64,
    /// The next slot's, if they are newer.
    pub rules: Rules,
    /// Its salt is the next slot's too.
    pub sealing: Sealing,
    /// The next slot's, if they are newer.
    pub settings: Option<Settings>,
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
        Self { previous: env.parent, open: RecordHeader::empty(env, chains) }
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

    /// A seal for this tip that keeps the rules and settings, has no salt, and names only genesis as verified.
    pub fn plain_seal(&self, next_timestamp: u64) -> Seal {
        Seal {
            position: self.position(),
            next_timestamp,
            rules: self.open.env.rules,
            sealing: Sealing::default(),
            settings: None,
        }
    }

    /// Applies a [plain seal](Self::plain_seal).
    pub fn seal(&mut self, next_timestamp: u64) -> RecordHeader {
        self.apply_seal(self.plain_seal(next_timestamp))
    }

    /// Turns the open slot into a record, and opens the next.
    pub fn apply_seal(
        &mut self,
        Seal { position, next_timestamp, rules, sealing, settings }: Seal,
    ) -> RecordHeader {
        assert_eq!(position, self.position(), "the seal is for another tip");
        if self.open.env.rules >= Rules::V4 {
            self.open.sealing = sealing;
        }
        let next = self
            .open
            .child(position.branch, next_timestamp)
            .upgraded(rules)
            .configured(settings)
            .salted(sealing.salt);
        let chains = self.open.blocks.len() as u8;
        std::mem::replace(self, Self::open(next, chains)).open
    }
}
