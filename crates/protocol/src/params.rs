//! The constants that genesis fixes for a network's lifetime.

use crate::{ChainSet, Rules};
use alloy_primitives::{Address, address};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A verified record is final once this many more are sealed on top of it.
pub const FINALITY_DEPTH: u64 = 4;
/// The most gas that one transaction may ask for (EIP-7825).
pub const TX_GAS_CAP: u64 = 1 << 24;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct Params {
    /// The network has chains 1 to `chains`.
    pub chains: u8,
    pub slot_ms: u64,
    /// When the network was planned, in seconds since the Unix epoch. It tells networks apart.
    pub timestamp: u64,
    /// In wei. It never changes, and is burned as on Ethereum.
    pub base_fee: u64,
    /// Receives priority fees, on each transaction's home chain.
    pub coinbase: Address,
    /// The most gas that one slot may use on all chains together. Also every block's gas limit.
    pub slot_gas_limit: u64,
    /// The log takes no more frames while this many sealed slots are not yet final.
    pub max_unfinal_slots: u64,
    /// Those with which the network began. The log records each later change. Files of release 0.1.0 name none.
    #[serde(default = "first_rules", skip_serializing_if = "are_first_rules")]
    pub rules: Rules,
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
            rules: Rules::NEWEST,
        }
    }
}

impl Params {
    pub fn all_chains(&self) -> ChainSet {
        ChainSet::first(self.chains)
    }
}

fn first_rules() -> Rules {
    Rules::V1
}

fn are_first_rules(rules: &Rules) -> bool {
    *rules == Rules::V1
}

impl Serialize for Params {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let Self { chains, slot_ms, timestamp, base_fee, coinbase, slot_gas_limit, max_unfinal_slots, rules } =
            self;
        (chains, rules.pack(*slot_ms), timestamp, base_fee, coinbase, slot_gas_limit, max_unfinal_slots)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Params {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (chains, packed, timestamp, base_fee, coinbase, slot_gas_limit, max_unfinal_slots) =
            Deserialize::deserialize(deserializer)?;
        let (rules, slot_ms) = Rules::unpack(packed);
        Ok(Self { chains, slot_ms, timestamp, base_fee, coinbase, slot_gas_limit, max_unfinal_slots, rules })
    }
}
