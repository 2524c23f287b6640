//! Keeps a revoked receipt from following the news of its reorg.
//!
//! A receipt may wait for its socket or its batch long after it was confirmed. So it carries a [`Pass`], which is checked
//! as it is written. That takes a lease: the log's word, at most [`LEASE`] old, that it had begun no later branch. A reorg
//! is acknowledged once each gateway has said that it knows of it, or else once every earlier lease has run out.

use crate::{block::BlockRef, limits};
use flotilla_commit::Lease;
use flotilla_log::{Confirmed, LogClient};
use flotilla_net::{Network, Router};
use flotilla_probe::{Bug, Step, is_planted, step};
use flotilla_protocol::{Branch, Slot, cluster::Role, request};
use futures::future::{join_all, ready};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout, timeout_at},
};

/// A gateway whose round trip to the log is longer gives no receipts.
const LEASE: Duration = limits::FOLLOWER_LAG;
/// For clocks that differ in rate, and for a write that has just passed its check.
const SLACK: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub struct Fence(Arc<(Mutex<Lease<Instant>>, Notify)>);

/// Lets one receipt be written until it may have been revoked.
pub struct Pass {
    fence: Fence,
    /// The newest branch on which it is known to stand.
    stands_on: Branch,
    ran_in: (Branch, Slot),
}

#[derive(Serialize, Deserialize)]
struct Raise(Branch);
request!(Raise, "gateway.fence", ());

impl Fence {
    pub fn raise(&self, branch: Branch) {
        self.0.0.lock().raise(branch);
    }

    pub fn renew(&self, Confirmed { branch, as_of }: Confirmed) {
        let life = if is_planted(Bug::StaleConfirmation) { 1000 * LEASE } else { LEASE };
        self.0.0.lock().renew(branch, as_of + life);
        self.0.1.notify_waiters();
    }

    pub fn level(&self) -> Branch {
        self.0.0.lock().level()
    }

    pub fn has_lease(&self) -> bool {
        self.0.0.lock().holds(Instant::now())
    }

    /// Waits a while for a lease, and says whether one came.
    pub async fn await_lease(&self) -> bool {
        let renewed = async {
            loop {
                let renewal = self.0.1.notified();
                if self.has_lease() {
                    return;
                }
                renewal.await;
            }
        };
        timeout(LEASE, renewed).await.is_ok()
    }

    /// For a receipt that was found to stand after the fence was at `level`. `None` if a reorg has come since.
    pub fn pass(&self, block: &BlockRef, level: Branch) -> Option<Pass> {
        let (stands_on, ran_in) = (level.max(block.branch), (block.branch, block.slot));
        (self.level() <= stands_on).then(|| Pass { fence: self.clone(), stands_on, ran_in })
    }

    pub fn route(&self, router: Router) -> Router {
        let fence = self.clone();
        router.route_operator(move |Raise(branch)| {
            fence.raise(branch);
            ready(())
        })
    }
}

impl Pass {
    /// Whether the receipt may be written now.
    pub fn admits(&self) -> bool {
        let lease = self.fence.0.0.lock();
        let admits = lease.admits(self.stands_on, Instant::now());
        if admits {
            step(Step::Written(self.ran_in.0, self.ran_in.1));
        }
        admits
    }
}

/// For the operator, once the reorg to `branch` has committed. Returns when no gateway writes a send a receipt that it
/// revoked any more.
pub async fn fence_gateways(net: &Network, log: &LogClient, branch: Branch) {
    let lapse = Instant::now() + LEASE + SLACK;
    let tell_all = async {
        // The config may lack a gateway that runs, and the log one that has just started.
        let mut gateways = net.roster.with_role_in(&log.roll().await.ok()?, Role::Gateway);
        let planned = net.roster.with_role(Role::Gateway);
        gateways.retain(|gateway| planned.iter().all(|other| other.name != gateway.name));
        let tell = |gateway| async move { net.peer(gateway).call(&Raise(branch), LEASE).await.ok() };
        join_all(gateways.iter().chain(&planned).map(tell)).await.into_iter().collect::<Option<()>>()
    };
    if timeout_at(lapse, tell_all).await != Ok(Some(())) && !is_planted(Bug::HastyReorg) {
        sleep_until(lapse).await;
    }
}
