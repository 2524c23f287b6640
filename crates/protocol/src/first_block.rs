//! Block numbers, which go on from an imported chain's height.
//!
//! Records, disks and messages between nodes count slots from 0. The EVM and JSON-RPC show each as [`FirstBlock::number`].

use crate::Slot;
use serde::{Deserialize, Serialize};

/// The number of the genesis blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FirstBlock(pub u64);

impl FirstBlock {
    /// Contracts keep block numbers in 48 bits, and this leaves them room.
    pub const MAX: u64 = 1 << 40;

    pub fn number(self, slot: Slot) -> u64 {
        self.0.saturating_add(slot)
    }

    /// `None` before genesis.
    pub fn slot(self, number: u64) -> Option<Slot> {
        number.checked_sub(self.0)
    }

    /// For an end of a range: genesis, which has no transactions, stands for all that is before it.
    pub fn nearest_slot(self, number: u64) -> Slot {
        number.saturating_sub(self.0)
    }

    pub fn is_zero(&self) -> bool {
        self.0 == 0
    }
}
