//! How the operator changes the network's settings.

use crate::{
    LogClient, LogError, Select,
    ledger::{Command, Rejection},
};
use alloy_primitives::Address;
use flotilla_protocol::{Event, Settings, Slot};
use std::{mem::discriminant, str::FromStr};

/// One setting's new value. All but a pause are written as `KEY=VALUE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    BaseFee(u64),
    FeeRecipient(Option<Address>),
    SlotGasLimit(u64),
    Paused(bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChange {
    #[error("it must be KEY=VALUE, and only base_fee, fee_recipient and slot_gas_limit can change")]
    Key,
    #[error("the value must be a whole number in decimal digits, under 2^64")]
    Number,
    #[error("the value must be `none`, or an address of 40 hex digits")]
    Address,
    #[error("the address has a wrong checksum, so it may be mistyped")]
    Checksum,
}

impl FromStr for Change {
    type Err = BadChange;

    fn from_str(text: &str) -> Result<Self, BadChange> {
        let number = |value: &str| value.parse().map_err(|_| BadChange::Number);
        match text.split_once('=') {
            Some(("base_fee", value)) => number(value).map(Self::BaseFee),
            Some(("slot_gas_limit", value)) => number(value).map(Self::SlotGasLimit),
            Some(("fee_recipient", "none")) => Ok(Self::FeeRecipient(None)),
            Some(("fee_recipient", value)) => {
                let address: Address = value.parse().map_err(|_| BadChange::Address)?;
                let is_mixed =
                    value.contains(|c| matches!(c, 'a'..='f')) && value.contains(|c| matches!(c, 'A'..='F'));
                if is_mixed && !address.to_checksum(None).ends_with(value) {
                    return Err(BadChange::Checksum);
                }
                Ok(Self::FeeRecipient(Some(address)))
            }
            _ => Err(BadChange::Key),
        }
    }
}

impl LogClient {
    /// For the operator. Makes all the changes or none, and gives the settings that result.
    pub async fn change_settings(&self, changes: &[Change]) -> Result<Settings, LogError> {
        let current = self.0.cluster.params.settings(self.status().await?.settings);
        let mut next = current;
        for (place, change) in changes.iter().enumerate() {
            if changes[..place].iter().any(|earlier| discriminant(earlier) == discriminant(change)) {
                return Err(LogError::Refused(Rejection::Invalid("a key is given twice".into())));
            }
            match *change {
                Change::BaseFee(fee) => next.base_fee = fee,
                Change::FeeRecipient(recipient) => next.fee_recipient = recipient,
                Change::SlotGasLimit(limit) => next.slot_gas_limit = limit,
                Change::Paused(paused) => next.paused = paused,
            }
        }
        if next != current {
            next.version += 1;
            self.propose(Command::Configure(next)).await?;
        }
        Ok(next)
    }

    /// Waits for a slot that has these settings or later ones. Its builder has seen them, and so has any successor.
    pub async fn slot_with(&self, settings: Settings) -> Result<Slot, LogError> {
        let mut follower = self.follow(Select::Records { after: self.status().await?.finalized });
        loop {
            let open = match follower.next().await.1 {
                Event::Start { open, .. } | Event::Sealed { next: open, .. } => open,
                _ => continue,
            };
            if self.0.cluster.params.settings_in(&open) >= settings {
                return Ok(open.slot);
            }
        }
    }
}
