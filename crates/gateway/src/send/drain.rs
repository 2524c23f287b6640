//! How a gateway stops: it gives its callers time to go elsewhere, and then sees its pending sends through.

use super::Sender;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{sleep, timeout};

/// How long it serves while it is not ready. Load balancers and sending gateways notice that meanwhile.
const NOTICE: Duration = Duration::from_secs(2);
/// A send that takes longer is waiting for an earlier nonce, or for the end of a fault.
const LONGEST_DRAIN: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(10);
/// For the last outcomes to be written.
const LINGER: Duration = Duration::from_millis(250);

impl Sender {
    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    pub async fn drain(&self) {
        sleep(NOTICE).await;
        self.is_draining.store(true, Relaxed);
        let emptied = async {
            // A committed send is no longer pending, but its receipt may yet wait for the log to name its branch.
            while self.pending().len() > 0 || Arc::strong_count(&self.answering) > 1 {
                sleep(POLL).await;
            }
        };
        _ = timeout(LONGEST_DRAIN, emptied).await;
        sleep(LINGER).await;
    }
}
