//! A leader that is far from the other voters hands over to one that is near them.
//!
//! Followers hear it however late, so none stands. But it has a lease for only part of the time, or for none.
//! While it serves at all, its heir must be one that its callers reach. It finds out by sending them to look for the
//! leader, which they do at every voter.

use super::{LEAD_EXPIRY, Raft, backoff::GetLag, network::Voters};
use crate::server::Voter;
use flotilla_net::Caller;
use flotilla_protocol::request;
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// The longest round trip at which leases follow each other with no gap.
const NEAR: Duration = Duration::from_millis(LEAD_EXPIRY.as_millis() as u64 / 2);
/// A leader stays up to this round trip. It serves well enough.
const FAR: Duration = Duration::from_millis(LEAD_EXPIRY.as_millis() as u64 * 4 / 5);
const CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// It looks for an heir after this many checks in a row.
const CHECKS: u32 = 4;
const ASK_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a far leader sends each caller to look for it.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// That, and the longest that a caller's poll then takes.
const SEARCH_MEMORY: Duration = Duration::from_secs(3);

/// The answer is `None` from a voter that is far from a quorum too, that one of these nodes has not reached, or that
/// is not fit to lead.
#[derive(Serialize, Deserialize)]
pub(super) struct MayInherit(pub Vec<String>);
request!(MayInherit, "raft.inherit", Option<()>);

/// When each node last looked for the leader at this voter.
#[derive(Default)]
pub(in crate::server) struct Searches {
    last: Mutex<BTreeMap<Arc<str>, Instant>>,
    are_wanted: AtomicBool,
}

impl Searches {
    pub fn note(&self, caller: &Caller) {
        self.last.lock().extend(caller.role.map(|_| (caller.name.clone(), Instant::now())));
    }

    /// Whether to turn the caller away, which costs it one search.
    pub fn is_due(&self, caller: &Caller) -> bool {
        self.are_wanted.load(Relaxed)
            && caller.role.is_some()
            && self.last.lock().get(&caller.name).is_none_or(|at| at.elapsed() >= SEARCH_INTERVAL)
    }

    fn recent(&self) -> Vec<String> {
        let mut last = self.last.lock();
        last.retain(|_, at| at.elapsed() < SEARCH_MEMORY);
        last.keys().map(|name| name.to_string()).collect()
    }
}

pub(super) async fn may_inherit(voter: &Voter, callers: &[String]) -> bool {
    let reached_by = voter.searches.recent();
    voter.is_fit_to_lead()
        && callers.iter().all(|name| reached_by.binary_search(name).is_ok())
        && reaches_a_quorum(voter, NEAR).await
}

async fn reaches_a_quorum(voter: &Voter, within: Duration) -> bool {
    let others = voter.peers.iter().filter(|peer| peer.name() != voter.name());
    let (calls, needed) =
        (FuturesUnordered::from_iter(others.map(|peer| peer.call(&GetLag, within))), voter.peers.len() / 2);
    calls.filter(|answer| ready(answer.is_ok())).take(needed).count().await == needed
}

pub(in crate::server) async fn hand_over_when_far(voter: &Voter, raft: &Raft, voters: &Voters) -> ! {
    let (mut far, mut idle) = (0, 0);
    loop {
        sleep(CHECK_INTERVAL).await;
        let leads = raft.metrics().borrow_watched().state.is_leader();
        far = if leads && !reaches_a_quorum(voter, FAR).await { far + 1 } else { 0 };
        idle = if far > 0 && !*voter.leading.borrow() { idle + 1 } else { 0 };
        voter.searches.are_wanted.store(far > 0, Relaxed);
        if far < CHECKS {
            continue;
        }
        // Any heir is better than a leader that serves nobody.
        let callers = if idle < CHECKS { voter.searches.recent() } else { Vec::new() };
        let others = (0..).zip(&voter.peers).filter(|(_, peer)| peer.name() != voter.name());
        let ask = async |(id, _)| {
            voters.link(id).call(MayInherit(callers.clone()), ASK_TIMEOUT).await.ok().map(|()| id)
        };
        match FuturesUnordered::from_iter(others.map(ask)).filter_map(ready).next().await {
            Some(heir) => {
                tracing::warn!(heir, "this leader is far from the other voters, and hands over");
                voter.succession.hand_over(raft, heir).await;
                far = 0;
            }
            None if far == CHECKS => tracing::warn!(
                "no voter that every caller reaches has a quorum within {NEAR:?} and back; the log is slow, and stops at {LEAD_EXPIRY:?}"
            ),
            None => {}
        }
    }
}
