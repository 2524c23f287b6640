//! Gives elections more time while they fail.
//!
//! Raft's timeout is short and fixed, and a round takes several syncs. On slow disks each would be cut off by the next.

use super::{Raft, Wal};
use openraft::async_runtime::WatchReceiver;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// The least time that the second round in a row gets. Each later one gets twice as much, up to the limit.
const SECOND_ROUND: Duration = Duration::from_millis(600);
const MAX_DOUBLINGS: u32 = 3;

/// Lets this voter stand for election, whenever the last round has had its time. Never returns.
pub(in crate::server) async fn allow_elections(id: u64, raft: &Raft, wal: &Wal) {
    let term = || wal.standing().0.leader_id.term;
    let (mut newest, mut began, mut rounds) = (term(), Instant::now(), 0u32);
    loop {
        if term() != newest {
            (newest, began, rounds) = (term(), Instant::now(), rounds + 1);
        }
        if raft.metrics().borrow_watched().last_applied.is_some_and(|entry| entry.leader_id.term == newest) {
            rounds = 0;
        }
        // Voters differ, so that they do not all stand at once.
        let time = |doublings: u32| {
            (SECOND_ROUND * (1 << doublings.min(MAX_DOUBLINGS))).mul_f64(1.0 + id as f64 / 8.0)
        };
        raft.runtime_config().elect(began.elapsed() >= rounds.checked_sub(2).map_or(Duration::ZERO, time));
        sleep(CHECK_INTERVAL).await;
    }
}
