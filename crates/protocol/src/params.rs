//! The constants that genesis fixes for a network's lifetime.

use crate::{ChainIds, ChainSet, FirstBlock, Rules};
use alloy_primitives::{Address, B256, address};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
    ser::SerializeTuple,
};
use std::fmt;

/// A verified record is final once this many more are sealed on top of it.
pub const FINALITY_DEPTH: u64 = 4;
/// The most gas that one transaction may ask for (EIP-7825).
pub const TX_GAS_CAP: u64 = 1 << 24;

/// Set in the binary form of `slot_ms` if `genesis` follows the other fields. Params without it keep their bytes and hash.
const HAS_GENESIS: u64 = 1 << 47;
/// The same for `chain_ids`, which follows `genesis`.
const HAS_CHAIN_IDS: u64 = 1 << 46;
/// The same for `first_block`, which follows `chain_ids`.
const HAS_FIRST_BLOCK: u64 = 1 << 45;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct Params {
    /// The network has chains 1 to `chains`.
    pub chains: u8,
    #[serde(rename = "chain_id_base", default = "ChainIds::unnamed")]
    pub chain_ids: ChainIds,
    pub slot_ms: u64,
    /// When the network was planned, in seconds since the Unix epoch. It tells networks apart.
    pub timestamp: u64,
    /// The first of the [settings](Self::settings_in) of that name.
    pub base_fee: u64,
    /// [The coinbase](Self::coinbase_in) while there is no fee recipient.
    pub coinbase: Address,
    /// The first of the [settings](Self::settings_in) of that name.
    pub slot_gas_limit: u64,
    /// The log takes no more frames while this many sealed slots are not yet final.
    pub max_unfinal_slots: u64,
    /// Those with which the network began. The log records each later change. Files of release 0.1.0 name none.
    #[serde(default = "first_rules", skip_serializing_if = "are_first_rules")]
    pub rules: Rules,
    /// The hash of the genesis files. Networks of releases before 0.3.0 have none, and slot 1's roots bind them instead.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub genesis: Option<B256>,
    #[serde(skip_serializing_if = "FirstBlock::is_zero")]
    pub first_block: FirstBlock,
}

impl Default for Params {
    fn default() -> Self {
        Self {
            chains: 64,
            chain_ids: ChainIds::TEST,
            slot_ms: 2_500,
            timestamp: 0,
            base_fee: 1_000_000,
            coinbase: address!("0x000000000000000000000000000000000000fee5"),
            slot_gas_limit: 100_000_000_000,
            max_unfinal_slots: 32,
            rules: Rules::NEWEST,
            genesis: None,
            first_block: FirstBlock(0),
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
        let Self {
            chains,
            chain_ids,
            slot_ms,
            timestamp,
            base_fee,
            coinbase,
            slot_gas_limit,
            max_unfinal_slots,
            rules,
            genesis,
            first_block,
        } = self;
        let chain_ids = Some(chain_ids).filter(|ids| !ids.go_unnamed());
        let first_block = Some(first_block).filter(|first| !first.is_zero());
        let flags = genesis.map_or(0, |_| HAS_GENESIS)
            | chain_ids.map_or(0, |_| HAS_CHAIN_IDS)
            | first_block.map_or(0, |_| HAS_FIRST_BLOCK);
        let packed = rules.pack(slot_ms | flags);
        let fixed = (chains, packed, timestamp, base_fee, coinbase, slot_gas_limit, max_unfinal_slots);
        let mut fields = serializer.serialize_tuple(1 + flags.count_ones() as usize)?;
        fields.serialize_element(&fixed)?;
        genesis.iter().try_for_each(|genesis| fields.serialize_element(genesis))?;
        chain_ids.iter().try_for_each(|ids| fields.serialize_element(ids))?;
        first_block.iter().try_for_each(|first| fields.serialize_element(first))?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Params {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        deserializer.deserialize_tuple(4, BinaryParams)
    }
}

struct BinaryParams;

impl<'de> Visitor<'de> for BinaryParams {
    type Value = Params;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a network's parameters")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Params, A::Error> {
        let (chains, packed, timestamp, base_fee, coinbase, slot_gas_limit, max_unfinal_slots) =
            fields.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        let (rules, flagged) = Rules::unpack(packed);
        let genesis = if flagged & HAS_GENESIS == 0 { None } else { fields.next_element()? };
        let chain_ids = if flagged & HAS_CHAIN_IDS == 0 { None } else { fields.next_element()? };
        let chain_ids = chain_ids.unwrap_or(ChainIds::unnamed());
        let first_block = if flagged & HAS_FIRST_BLOCK == 0 { None } else { fields.next_element()? };
        let first_block = first_block.unwrap_or_default();
        let slot_ms = flagged & !(HAS_GENESIS | HAS_CHAIN_IDS | HAS_FIRST_BLOCK);
        Ok(Params {
            chains,
            chain_ids,
            slot_ms,
            timestamp,
            base_fee,
            coinbase,
            slot_gas_limit,
            max_unfinal_slots,
            rules,
            genesis,
            first_block,
        })
    }
}
