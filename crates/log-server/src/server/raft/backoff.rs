//! Gives elections more time while disks are slow, rounds fail, or a leader hands over.
//!
//! Raft's timeout is short and fixed, and a round takes several syncs. On slow disks each would be cut off by the next.

use super::{Raft, Rejoin, Wal, turn_of};
use flotilla_net::Peer;
use flotilla_protocol::request;
use futures::{StreamExt, stream::FuturesUnordered};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, time::Duration};
use tokio::time::{Instant, sleep};

const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// The least time that the second round in a row gets. Each later one gets twice as much, up to the limit.
const SECOND_ROUND: Duration = Duration::from_millis(600);
const MAX_DOUBLINGS: u32 = 3;
pub(super) const LONGEST_ROUND: Duration = SECOND_ROUND.saturating_mul(1 << MAX_DOUBLINGS);
/// Both sides store the vote, and then comes the first entry. A checkpoint may take two more.
pub(super) const SYNCS_IN_ROUND: u32 = 5;
/// An heir needs up to four round trips, and may be nearly a lease away.
const HEIRS_ROUND: Duration = Duration::from_secs(1);

/// The newest handover: the term that it ends, and when it began. No voter stands until the heir has had its time.
#[derive(Default)]
pub(in crate::server) struct Succession(Mutex<Option<(u64, Instant)>>);

impl Succession {
    pub async fn hand_over(&self, raft: &Raft, heir: u64) {
        // If the heir fails, the others get a round before this voter, whose log may be the longest.
        self.begin_at(raft.metrics().borrow_watched().current_term, Instant::now() + SECOND_ROUND);
        _ = raft.trigger().transfer_leader(heir).await;
    }

    pub(super) fn begin(&self, term: u64) {
        self.begin_at(term, Instant::now());
    }

    fn begin_at(&self, term: u64, time: Instant) {
        let mut newest = self.0.lock();
        if newest.is_none_or(|(known, _)| known < term) {
            *newest = Some((term, time));
        }
    }

    /// Followers vote for an heir within the leader's lease, and the request to stand may reach it however late. So a
    /// term has no lease once a handover has begun, even one that Raft has given up.
    pub fn voids_lease(&self, term: u64) -> bool {
        self.0.lock().is_some_and(|(ended, _)| term <= ended)
    }

    /// `applied` is the term of this voter's newest applied entry.
    fn is_open(&self, applied: Option<u64>) -> bool {
        self.0.lock().is_some_and(|(term, began)| applied <= Some(term) && began.elapsed() < HEIRS_ROUND)
    }
}

/// How long the voter's last write took.
#[derive(Serialize, Deserialize)]
pub(super) struct GetLag;
request!(GetLag, "raft.lag", Duration);

/// Lets this voter stand for election, whenever the last round has had its time. Never returns.
pub(in crate::server) async fn allow_elections(
    id: u64,
    raft: &Raft,
    wal: &Wal,
    rejoin: &Rejoin,
    succession: &Succession,
) {
    let term = || wal.standing().0.leader_id.term;
    let (mut newest, mut began, mut rounds) = (term(), Instant::now(), 0u32);
    let (mut asking, mut own_lag, mut lags) = (FuturesUnordered::new(), Duration::ZERO, Vec::new());
    loop {
        if term() != newest {
            (newest, began, rounds) = (term(), Instant::now(), rounds + 1);
            (own_lag, lags) = (wal.lag(), Vec::new());
            let ask = |voter: Peer| async move {
                let start = rejoin.incarnations.newest(voter.name());
                (voter.call(&GetLag, SECOND_ROUND).await.unwrap_or_default(), voter, start)
            };
            asking = rejoin.others().into_iter().map(ask).collect();
        }
        let applied = raft.metrics().borrow_watched().last_applied.map(|entry| entry.leader_id.term);
        if applied == Some(newest) {
            (rounds, own_lag, lags) = (0, Duration::ZERO, Vec::new());
        }
        // A process that has been succeeded has no part in this round.
        lags.retain(|(_, voter, start): &(_, Peer, _)| rejoin.incarnations.newest(voter.name()) == *start);
        let mut all = Vec::from_iter(lags.iter().map(|(lag, ..)| *lag).chain([own_lag]));
        all.sort_by_key(|lag| Reverse(*lag));
        let [slowest, second] =
            [0, 1].map(|nth| all.get(nth).map_or(Duration::ZERO, |lag| lag.saturating_mul(SYNCS_IN_ROUND)));
        let doubled = |doublings: u32| SECOND_ROUND * (1 << doublings.min(MAX_DOUBLINGS));
        let backoff = rounds.checked_sub(2).map_or(Duration::ZERO, doubled);
        // One slow sync says little, so it counts in full only as rounds go on failing, or if another voter's was as slow.
        let longest = LONGEST_ROUND * rounds.clamp(1, SYNCS_IN_ROUND);
        let time = slowest.clamp(backoff, longest).max(second.min(LONGEST_ROUND * SYNCS_IN_ROUND));
        // Voters differ, so that they do not all stand at once.
        let is_due = began.elapsed() >= time.mul_f64(1.0 + turn_of(id) as f64 / 8.0);
        raft.runtime_config().elect(is_due && !succession.is_open(applied));
        tokio::select! {
            biased;
            Some(lag) = asking.next() => lags.push(lag),
            () = sleep(CHECK_INTERVAL) => {}
        }
    }
}
