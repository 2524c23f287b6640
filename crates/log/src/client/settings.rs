//! How the operator changes the network's settings.

use crate::{
    LogClient, LogError, Select,
    ledger::{Command, Rejection},
};
use alloy_primitives::Address;
use flotilla_protocol::{Event, Priorities, PriorityCall, Settings, Slot};
use std::{collections::BTreeSet, mem::discriminant, str::FromStr};

/// One setting's new value. All but a pause are written as `KEY=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    BaseFee(u64),
    FeeRecipient(Option<Address>),
    SlotGasLimit(u64),
    Paused(bool),
    /// In ascending order.
    PriorityCalls(Vec<PriorityCall>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChange {
    #[error(
        "it must be KEY=VALUE, and only base_fee, fee_recipient, slot_gas_limit and priority_calls can change"
    )]
    Key,
    #[error("the value must be a whole number in decimal digits, under 2^64")]
    Number,
    #[error("the value must be `none`, or an address of 40 hex digits")]
    Address,
    #[error("the address has a wrong checksum, so it may be mistyped")]
    Checksum,
    #[error(
        "the value must be `none`, or CHAIN:ADDRESS:SELECTOR for each call with commas between: a chain's number from 1 \
         to 64, 40 hex digits and 8 hex digits"
    )]
    Call,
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
                Ok(Self::FeeRecipient(Some(address(value, BadChange::Address)?)))
            }
            Some(("priority_calls", "none" | "")) => Ok(Self::PriorityCalls(Vec::new())),
            Some(("priority_calls", value)) => {
                let calls: BTreeSet<_> = value.split(',').map(priority_call).collect::<Result<_, _>>()?;
                Ok(Self::PriorityCalls(calls.into_iter().collect()))
            }
            _ => Err(BadChange::Key),
        }
    }
}

fn address(text: &str, malformed: BadChange) -> Result<Address, BadChange> {
    let address: Address = text.parse().map_err(|_| malformed)?;
    let is_mixed = text.contains(|c| matches!(c, 'a'..='f')) && text.contains(|c| matches!(c, 'A'..='F'));
    if is_mixed && !address.to_checksum(None).ends_with(text) {
        Err(BadChange::Checksum)
    } else {
        Ok(address)
    }
}

fn priority_call(text: &str) -> Result<PriorityCall, BadChange> {
    let [chain, contract, selector] = Vec::from_iter(text.trim().split(':'))[..] else {
        return Err(BadChange::Call);
    };
    Ok(PriorityCall {
        chain: chain.parse().map_err(|_| BadChange::Call)?,
        address: address(contract, BadChange::Call)?,
        selector: selector.parse().map_err(|_| BadChange::Call)?,
    })
}

impl LogClient {
    /// For the operator. Makes all the changes or none, and gives the settings that result.
    pub async fn change_settings(&self, changes: &[Change]) -> Result<Settings, LogError> {
        let status = self.status().await?;
        let current = self.0.cluster.params.settings(status.settings);
        let (mut next, mut calls) = (current, &status.priorities.calls);
        for (place, change) in changes.iter().enumerate() {
            if changes[..place].iter().any(|earlier| discriminant(earlier) == discriminant(change)) {
                return Err(LogError::Refused(Rejection::Invalid("a key is given twice".into())));
            }
            match *change {
                Change::BaseFee(fee) => next.base_fee = fee,
                Change::FeeRecipient(recipient) => next.fee_recipient = recipient,
                Change::SlotGasLimit(limit) => next.slot_gas_limit = limit,
                Change::Paused(paused) => next.paused = paused,
                Change::PriorityCalls(ref named) => calls = named,
            }
        }
        next.version += u64::from(next != current);
        if *calls != status.priorities.calls {
            let priorities = Priorities { version: status.priorities.version + 1, calls: calls.clone() };
            self.propose(Command::Prioritise(priorities, (next != current).then_some(next))).await?;
        } else if next != current {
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
