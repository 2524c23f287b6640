//! What the leader checks of a seal before it proposes it.
//!
//! Neither the timestamp nor the rules ever go back, so a builder's mistake in either would last. The ledger cannot
//! check them: it has no clock, and must apply old entries as it always did.

use super::{Voter, time};
use flotilla_log::{
    ledger::{Item, Ledger, Rejection},
    messages::NotLeader,
};
use flotilla_protocol::Seal;
use std::time::Duration;

/// How far a timestamp may be ahead of the network's time.
pub(super) const MAX_LEAD: Duration = Duration::from_secs(5);

pub(super) async fn vet(voter: &Voter, items: &[Item]) -> Result<Result<(), Rejection>, NotLeader> {
    for item in items {
        let timestamp = match *item {
            Item::SentFrame { .. } => continue,
            Item::Frame { .. }
            | Item::FrameAhead { .. }
            | Item::SentFrameV5 { .. }
            | Item::SealV1 { .. }
            | Item::SealV2 { .. }
            | Item::SealV3 { .. } => {
                return Ok(Err(Rejection::Invalid("the item is in an earlier release's form".into())));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestLog;
    use flotilla_log::{LogError, ledger::Command};
    use flotilla_net::testing::specs;
    use flotilla_protocol::{Params, RecordHeader, Tip, cluster::Role};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_seal_with_no_salt_in_the_first_releases_form_is_refused() {
        let log = TestLog::start(Params::default(), specs(Role::Builder, 1)).await;
        let (builder, params) = (log.client("builder-0"), &log.nodes.cluster.params);
        let epoch = builder.take_epoch(0).await.unwrap().epoch;
        let position = Tip::open(RecordHeader::genesis(params).child(0, 0), params.chains).position();
        let items = vec![Item::SealV1 { position, next_timestamp: 0 }];
        let answer = builder.propose(Command::Append { epoch, items }).await;
        assert!(matches!(answer, Err(LogError::Refused(Rejection::Invalid(_)))), "{answer:?}");
        assert_eq!(builder.status().await.unwrap().sealed, 0);
    }
}
