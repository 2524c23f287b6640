//! A leader that is far from the other voters hands over to one that is near them.
//!
//! Followers hear it however late, so none stands. But it has a lease for only part of the time, or for none.

use super::{LEAD_EXPIRY, Raft, backoff::GetLag, network::Voters};
use crate::server::Voter;
use flotilla_protocol::request;
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::sleep;

/// The longest round trip at which leases follow each other with no gap.
const NEAR: Duration = Duration::from_millis(LEAD_EXPIRY.as_millis() as u64 / 2);
/// A leader stays up to this round trip. It still serves, and callers may be unable to reach an heir.
const FAR: Duration = Duration::from_millis(LEAD_EXPIRY.as_millis() as u64 * 4 / 5);
const CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// It looks for an heir after this many checks in a row.
const CHECKS: u32 = 4;
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

/// The answer is `None` from a voter that is far from a quorum too, or is not fit to lead.
#[derive(Serialize, Deserialize)]
pub(super) struct IsNear;
request!(IsNear, "raft.near", Option<()>);

pub(super) async fn is_near_a_quorum(voter: &Voter) -> bool {
    reaches_a_quorum(voter, NEAR).await
}

async fn reaches_a_quorum(voter: &Voter, within: Duration) -> bool {
    let others = voter.peers.iter().filter(|peer| peer.name() != voter.name());
    let (calls, needed) =
        (FuturesUnordered::from_iter(others.map(|peer| peer.call(&GetLag, within))), voter.peers.len() / 2);
    calls.filter(|answer| ready(answer.is_ok())).take(needed).count().await == needed
}

pub(in crate::server) async fn hand_over_when_far(voter: &Voter, raft: &Raft, voters: &Voters) -> ! {
    let mut far = 0;
    loop {
        sleep(CHECK_INTERVAL).await;
        let leads = raft.metrics().borrow_watched().state.is_leader();
        far = if leads && !reaches_a_quorum(voter, FAR).await { far + 1 } else { 0 };
        if far < CHECKS {
            continue;
        }
        let others = (0..).zip(&voter.peers).filter(|(_, peer)| peer.name() != voter.name());
        let ask = async |(id, _)| voters.link(id).call(IsNear, ASK_TIMEOUT).await.ok().map(|()| id);
        match FuturesUnordered::from_iter(others.map(ask)).filter_map(ready).next().await {
            Some(heir) => {
                tracing::warn!(heir, "this leader is far from the other voters, and hands over");
                _ = raft.trigger().transfer_leader(heir).await;
                far = 0;
            }
            None if far == CHECKS => tracing::warn!(
                "no voter reaches a quorum within {NEAR:?} and back; the log is slow, and stops at {LEAD_EXPIRY:?}"
            ),
            None => {}
        }
    }
}
