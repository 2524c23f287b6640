//! What the operator can change while a network runs. Every slot names its own, so a record replays with nothing else.

use crate::{HISTORY_ADDRESS, Params, SlotEnv, TX_GAS_CAP};
use alloy_primitives::{Address, B256, U256};
use serde::{Deserialize, Serialize};
use std::{fmt, ops::RangeInclusive};

/// Any transaction fits in a slot.
pub const SLOT_GAS_LIMITS: RangeInclusive<u64> = TX_GAS_CAP..=1 << 50;
/// At the most, a plain payment costs 21 coins.
const BASE_FEES: RangeInclusive<u64> = 0..=1_000_000_000_000_000;

/// Of two, the later is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Settings {
    /// Counts the operator's changes.
    pub version: u64,
    /// In wei.
    pub base_fee: u64,
    /// It is paid each fee on the transaction's home chain. With none, fees are burned.
    pub fee_recipient: Option<Address>,
    /// The most gas that one slot may use on all chains together. Also every block's gas limit.
    pub slot_gas_limit: u64,
    /// Builders take no new transactions.
    pub paused: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSetting {
    #[error("{0} must be from {least} to {most}", least = .1.start(), most = .1.end())]
    Range(&'static str, RangeInclusive<u64>),
    #[error(
        "nobody could spend fees that are paid to {0}, which is reserved; `fee_recipient=none` burns them"
    )]
    Recipient(Address),
}

impl Settings {
    /// Checks the values that differ from those `before`.
    pub fn check(&self, before: &Self) -> Result<(), BadSetting> {
        for (key, value, old, range) in [
            ("base_fee", self.base_fee, before.base_fee, BASE_FEES),
            ("slot_gas_limit", self.slot_gas_limit, before.slot_gas_limit, SLOT_GAS_LIMITS),
        ] {
            if value != old && !range.contains(&value) {
                return Err(BadSetting::Range(key, range));
            }
        }
        // Precompiles and the system contract have addresses of two bytes.
        let is_reserved = |address: &Address| address[..18] == [0; 18] || *address == HISTORY_ADDRESS;
        self.fee_recipient.filter(is_reserved).map_or(Ok(()), |address| Err(BadSetting::Recipient(address)))
    }

    /// As in a [`SlotEnv`]'s encoding.
    pub(crate) fn to_words(self) -> [B256; 2] {
        let flags = u64::from(self.paused) | u64::from(self.fee_recipient.is_some()) << 1;
        let numbers = U256::from_limbs([self.version, self.base_fee, self.slot_gas_limit, flags]);
        [numbers.into(), self.fee_recipient.unwrap_or_default().into_word()]
    }

    pub(crate) fn from_words([numbers, recipient]: [B256; 2]) -> Self {
        let [version, base_fee, slot_gas_limit, flags] = U256::from_be_bytes(numbers.0).into_limbs();
        let fee_recipient = (flags & 2 != 0).then(|| Address::from_word(recipient));
        Self { version, base_fee, fee_recipient, slot_gas_limit, paused: flags & 1 != 0 }
    }
}

impl fmt::Display for Settings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { base_fee, fee_recipient, slot_gas_limit, paused, .. } = self;
        let fate = fee_recipient.map_or("burned".into(), |recipient| format!("paid to {recipient}"));
        write!(f, "base fee    {base_fee} wei, {fate}\ngas limit   {slot_gas_limit} a slot")?;
        if *paused {
            f.write_str("\npaused      new transactions are refused until `flotilla resume`")?;
        }
        Ok(())
    }
}

impl Params {
    /// The operator's, or else those of genesis.
    pub fn settings(&self, chosen: Option<Settings>) -> Settings {
        let Self { base_fee, slot_gas_limit, .. } = *self;
        chosen.unwrap_or(Settings {
            version: 0,
            base_fee,
            fee_recipient: None,
            slot_gas_limit,
            paused: false,
        })
    }

    pub fn settings_in(&self, slot: &SlotEnv) -> Settings {
        self.settings(slot.settings)
    }

    pub fn coinbase_in(&self, slot: &SlotEnv) -> Address {
        self.settings_in(slot).fee_recipient.unwrap_or(self.coinbase)
    }
}
