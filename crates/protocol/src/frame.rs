//! Frames: the pieces in which a builder streams a slot to the log.

use crate::{Branch, EncodedPart, Epoch, PartInfo, Slot, codec};
use alloy_primitives::B256;
use serde::{Deserialize, Serialize};

pub type FrameHash = B256;

/// The place that a frame or a seal claims. The log accepts it only if that is the [`Tip`](crate::Tip).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub branch: Branch,
    pub slot: Slot,
    /// How many frames of the slot come before it.
    pub index: u32,
    /// The hash of the previous frame, or of the parent record at the start of a slot.
    pub previous: B256,
}

/// The part of a frame that Raft orders. Bodies are stored apart, under the header's hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameHeader {
    pub epoch: Epoch,
    pub position: Position,
    /// How many transactions of this branch's [`Redo`](crate::Redo) are dealt with, this frame included.
    pub redo_cursor: u64,
    /// In strictly ascending order of chain.
    pub parts: Vec<PartInfo>,
}

impl FrameHeader {
    pub fn hash(&self) -> FrameHash {
        codec::digest("frame", self)
    }

    pub fn transactions(&self) -> u64 {
        self.parts.iter().fold(0, |sum, part| sum.saturating_add(part.totals.home))
    }

    pub fn gas_used(&self) -> u64 {
        self.parts.iter().fold(0, |sum, part| sum.saturating_add(part.totals.gas_used))
    }

    pub fn body_bytes(&self) -> u64 {
        self.parts.iter().map(|part| u64::from(part.bytes)).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    pub header: FrameHeader,
    /// One for each of `header.parts`.
    pub body: Vec<EncodedPart>,
}

impl Frame {
    /// Whether the body is the one that the header names.
    pub fn is_intact(&self) -> bool {
        let named = self.header.parts.iter().map(|info| (info.hash, info.bytes as usize));
        named.eq(self.body.iter().map(|part| (part.hash(), part.0.len())))
    }
}
