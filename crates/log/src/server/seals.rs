//! What the leader checks of a seal before it proposes it.
//!
//! Neither the timestamp nor the rules ever go back, so a builder's mistake in either would last. The ledger cannot
//! check them: it has no clock, and must apply old entries as it always did.

use super::Voter;
use crate::{
    ledger::{Item, Ledger, Rejection},
    messages::NotLeader,
};
use flotilla_net::control::ReadClock;
use futures::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;

/// How far a timestamp may be ahead of every voter's clock.
const MAX_LEAD: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_millis(500);

pub(super) async fn vet(voter: &Voter, items: &[Item]) -> Result<Result<(), Rejection>, NotLeader> {
    for item in items {
        let timestamp = match *item {
            Item::Frame { .. } | Item::FrameAhead { .. } => continue,
            Item::Seal { next_timestamp, .. } => next_timestamp,
            Item::Upgrade { next_timestamp, rules, .. } | Item::SaltedSeal { next_timestamp, rules, .. } => {
                match rules.check() {
                    Ok(()) => next_timestamp,
                    Err(unknown) => return Ok(Err(Rejection::Invalid(unknown.to_string()))),
                }
            }
        };
        if timestamp > voter.feed.read(Ledger::latest_timestamp) && !has_come(voter, timestamp).await? {
            return Ok(Err(Rejection::Invalid(format!(
                "timestamp {timestamp} is ahead of the voters' clocks"
            ))));
        }
    }
    Ok(Ok(()))
}

/// Any one voter's word is enough, so a leader whose clock is behind holds nothing up. Builders ask more than one.
async fn has_come(voter: &Voter, timestamp: u64) -> Result<bool, NotLeader> {
    let mut clocks: FuturesUnordered<_> =
        voter.peers.iter().map(|peer| peer.call(&ReadClock, TIMEOUT)).collect();
    let mut behind = 0;
    while let Some(answer) = clocks.next().await {
        match answer {
            Ok(now) if timestamp <= now.saturating_add(MAX_LEAD).as_secs() => return Ok(true),
            Ok(_) => behind += 1,
            Err(_) => {}
        }
    }
    if behind > voter.peers.len() / 2 { Ok(false) } else { Err(NotLeader) }
}
