//! What the leader checks of a seal before it proposes it.
//!
//! Neither the timestamp nor the rules ever go back, so a builder's mistake in either would last. The ledger cannot
//! check them: it has no clock, and must apply old entries as it always did.

use super::{Voter, time};
use crate::{
    ledger::{Item, Ledger, Rejection},
    messages::NotLeader,
};
use flotilla_protocol::Seal;
use std::time::Duration;

/// How far a timestamp may be ahead of the network's time.
const MAX_LEAD: Duration = Duration::from_secs(5);

pub(super) async fn vet(voter: &Voter, items: &[Item]) -> Result<Result<(), Rejection>, NotLeader> {
    for item in items {
        let timestamp = match *item {
            Item::Frame { .. } | Item::FrameAhead { .. } => continue,
            Item::SealV1 { .. } | Item::SealV2 { .. } | Item::SealV3 { .. } => {
                return Ok(Err(Rejection::Invalid("the seal is in an earlier release's form".into())));
            }
            Item::Seal(Seal { next_timestamp, rules, .. }) => match rules.check() {
                Ok(()) => next_timestamp,
                Err(unknown) => return Ok(Err(Rejection::Invalid(unknown.to_string()))),
            },
        };
        if timestamp > voter.feed.read(Ledger::latest_timestamp) && !has_come(voter, timestamp).await? {
            return Ok(Err(Rejection::Invalid(format!(
                "timestamp {timestamp} is ahead of the network's time"
            ))));
        }
    }
    Ok(Ok(()))
}

async fn has_come(voter: &Voter, timestamp: u64) -> Result<bool, NotLeader> {
    Ok(time::tell(voter).await?.now().is_some_and(|now| timestamp <= now.saturating_add(MAX_LEAD).as_secs()))
}
