//! Gives elections more time while disks are slow, or rounds fail.
//!
//! Raft's timeout is short and fixed, and a round takes several syncs. On slow disks each would be cut off by the next.

use super::{Raft, Wal};
use flotilla_net::Peer;
use flotilla_protocol::request;
use futures::{StreamExt, stream::FuturesUnordered};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// The least time that the second round in a row gets. Each later one gets twice as much, up to the limit.
const SECOND_ROUND: Duration = Duration::from_millis(600);
const MAX_DOUBLINGS: u32 = 3;
const LONGEST_ROUND: Duration = SECOND_ROUND.saturating_mul(1 << MAX_DOUBLINGS);
/// Both sides store the vote and then its success, and then comes the first entry.
const SYNCS_IN_ROUND: u32 = 5;

/// How long the voter's last write took.
#[derive(Serialize, Deserialize)]
pub(super) struct GetLag;
request!(GetLag, "raft.lag", Duration);

/// Lets this voter stand for election, whenever the last round has had its time. Never returns.
pub(in crate::server) async fn allow_elections(id: u64, raft: &Raft, wal: &Wal, voters: &[Peer]) {
    let term = || wal.standing().0.leader_id.term;
    let (mut newest, mut began, mut rounds) = (term(), Instant::now(), 0u32);
    let (mut lags, mut slowest) = (FuturesUnordered::new(), Duration::ZERO);
    loop {
        if term() != newest {
            (newest, began, rounds, slowest) = (term(), Instant::now(), rounds + 1, wal.lag());
            let others = (0..).zip(voters).filter(|(other, _)| *other != id);
            lags = others.map(|(_, voter)| voter.call(&GetLag, SECOND_ROUND)).collect();
        }
        if raft.metrics().borrow_watched().last_applied.is_some_and(|entry| entry.leader_id.term == newest) {
            (rounds, slowest) = (0, Duration::ZERO);
        }
        let doubled = |doublings: u32| SECOND_ROUND * (1 << doublings.min(MAX_DOUBLINGS));
        let backoff = rounds.checked_sub(2).map_or(Duration::ZERO, doubled);
        let time = slowest.saturating_mul(SYNCS_IN_ROUND).clamp(backoff, LONGEST_ROUND);
        // Voters differ, so that they do not all stand at once.
        raft.runtime_config().elect(began.elapsed() >= time.mul_f64(1.0 + id as f64 / 8.0));
        tokio::select! {
            biased;
            Some(lag) = lags.next() => slowest = slowest.max(lag.unwrap_or_default()),
            () = sleep(CHECK_INTERVAL) => {}
        }
    }
}
