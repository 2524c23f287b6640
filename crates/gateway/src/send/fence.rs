//! Keeps a revoked receipt from following the news of its reorg.
//!
//! A receipt is confirmed a moment before it goes out, and the log may reorg in that moment. So whoever tells of a reorg
//! first raises the gateway's fence, and a receipt from below that is looked up again.

use crate::limits;
use flotilla_net::{Network, Router};
use flotilla_protocol::{Branch, cluster::NodeSpec, request};
use futures::future::{join_all, ready};
use serde::{Deserialize, Serialize};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};
use tokio::time::{Instant, sleep_until};

/// The newest branch that anyone has been told of.
#[derive(Clone, Default)]
pub struct Fence(Arc<AtomicU64>);

#[derive(Serialize, Deserialize)]
struct Raise(Branch);
request!(Raise, "gateway.fence", ());

impl Fence {
    pub fn raise(&self, branch: Branch) {
        self.0.fetch_max(branch, SeqCst);
    }

    pub fn level(&self) -> Branch {
        self.0.load(SeqCst)
    }

    /// Whether a receipt of `branch` may have been revoked since the fence was at `level`.
    pub fn stops(&self, branch: Branch, level: Branch) -> bool {
        self.level() > level.max(branch)
    }

    pub fn route(&self, router: Router) -> Router {
        let fence = self.clone();
        router.route_operator(move |Raise(branch)| {
            fence.raise(branch);
            ready(())
        })
    }
}

/// Returns once these gateways give sends no receipt that the reorg to `branch` has revoked, and names those that did not
/// say so. For them it waits until what they had confirmed is too old to use.
pub async fn fence_gateways<'a>(
    net: &Network,
    gateways: impl Iterator<Item = &'a NodeSpec>,
    branch: Branch,
) -> Vec<&'a NodeSpec> {
    let lapse = Instant::now() + limits::FOLLOWER_LAG;
    let tell = async |gateway| {
        let answer = net.peer(gateway).call(&Raise(branch), limits::FOLLOWER_LAG).await;
        if answer.is_err() {
            sleep_until(lapse).await;
        }
        answer.err().map(|_| gateway)
    };
    join_all(gateways.map(tell)).await.into_iter().flatten().collect()
}
