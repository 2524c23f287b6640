//! How a node stops when it is asked to: it is no longer ready, gives its job away, and finishes what it has taken on.
//!
//! None of this is needed for safety, since any node may be killed at any time. It only spares clients a wait.

use super::{Need, Ready, UNSERVED};
use std::{convert::Infallible, future::pending, time::Duration};
use tokio::time::timeout;

/// A node that nobody relieves stops after this all the same.
pub const STOP_LIMIT: Duration = Duration::from_secs(5);

impl Ready {
    /// Returns when the process may end.
    pub async fn stop(&self) {
        let [running] = self.require(["running"]);
        running.fail("it is stopping");
        self.is_stopping.send_replace(true);
        if timeout(STOP_LIMIT, self.is_stopping.closed()).await.is_err() {
            tracing::warn!("stopping with work that no other node has taken over");
        }
    }

    pub fn is_stopping(&self) -> bool {
        *self.is_stopping.borrow()
    }

    /// Among a node's [`Delays`](super::Delays), this makes any fit rival beat one that is stopping.
    pub fn lifetime(&self) -> Option<(Need, Duration)> {
        self.is_stopping().then_some((Need::Lifetime, UNSERVED))
    }

    /// Runs `drain` once the node is stopping. The process does not end before that has.
    pub fn on_stop<F: Future>(&self, drain: F) -> impl Future<Output = Infallible> + use<F> {
        let mut is_stopping = self.is_stopping.subscribe();
        async move {
            if is_stopping.wait_for(|is_stopping| *is_stopping).await.is_ok() {
                drain.await;
            }
            drop(is_stopping);
            pending().await
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::{Instant, sleep};

    #[tokio::test(start_paused = true)]
    async fn a_stop_waits_for_every_drain_up_to_its_limit() {
        for (drains, expected) in [(&[][..], 0), (&[1, 3], 3), (&[1, 60], 5)] {
            let ready = Ready::default();
            for &seconds in drains {
                tokio::spawn(ready.on_stop(async move { sleep(Duration::from_secs(seconds)).await }));
            }
            sleep(Duration::from_secs(100)).await;
            let began = Instant::now();
            ready.stop().await;
            assert_eq!(began.elapsed().as_secs(), expected);
        }
    }
}
