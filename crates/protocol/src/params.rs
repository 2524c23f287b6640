//! The constants that genesis fixes for a network's lifetime.

use crate::ChainSet;
use alloy_primitives::{Address, address};
use serde::{Deserialize, Serialize};

/// A verified record is final once this many more are sealed on top of it.
pub const FINALITY_DEPTH: u64 = 4;
/// The most gas that one transaction may ask for (EIP-7825).
pub const TX_GAS_CAP: u64 = 1 << 24;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Params {
    /// The network has chains 1 to `chains`.
    pub chains: u8,
    pub slot_ms: u64,
    /// Slot 0's timestamp, in seconds since the Unix epoch.
    pub timestamp: u64,
    /// In wei. It never changes, and is burned as on Ethereum.
    pub base_fee: u64,
    /// Receives priority fees, on each transaction's home chain.
    pub coinbase: Address,
    /// The most gas that one slot may use on all chains together. Also every block's gas limit.
    pub slot_gas_limit: u64,
    /// The log takes no more frames while this many sealed slots are not yet final.
    pub max_unfinal_slots: u64,
}

impl Default for Params {
    fn default() -> Self {
        Self {
            chains: 64,
            slot_ms: 2_500,
            timestamp: 0,
            base_fee: 1_000_000,
            coinbase: address!("0x000000000000000000000000000000000000fee5"),
            slot_gas_limit: 100_000_000_000,
            max_unfinal_slots: 32,
        }
    }
}

impl Params {
    pub fn all_chains(&self) -> ChainSet {
        ChainSet::first(self.chains)
    }
}
