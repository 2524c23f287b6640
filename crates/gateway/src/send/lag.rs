//! How far the gateway's follower is behind the log.

use crate::limits::FOLLOWER_LAG;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use std::{convert::Infallible, pin::pin, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// Probes overlap, so the lag is overestimated by this much at most.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBES_AT_ONCE: usize = 2 + (FOLLOWER_LAG.as_millis() / PROBE_INTERVAL.as_millis()) as usize;
/// A frame takes up to this long to reach the follower and be applied, with no backlog at all.
const USUAL: Duration = Duration::from_millis(100);

pub struct Lag {
    /// What the last probe found.
    latest: Mutex<Duration>,
    /// The follower has applied everything that the log had committed at this time.
    current_at: Mutex<Instant>,
}

impl Default for Lag {
    fn default() -> Self {
        Self { latest: Mutex::default(), current_at: Instant::now().into() }
    }
}

impl Lag {
    /// Whether it is known to be over [`FOLLOWER_LAG`].
    pub fn is_long(&self) -> bool {
        *self.latest.lock() >= FOLLOWER_LAG
    }

    /// The part of it that is a backlog.
    pub fn excess(&self) -> Duration {
        self.latest.lock().saturating_sub(USUAL)
    }

    /// Whether it is known to be under that. While the log does not answer, neither is known.
    pub fn is_short(&self) -> bool {
        self.unconfirmed() <= FOLLOWER_LAG
    }

    /// How long ago the follower was last known to be current.
    pub fn unconfirmed(&self) -> Duration {
        self.current_at.lock().elapsed()
    }

    /// `ask` asks the log for its position, and gives a future that ends when the follower has reached it.
    pub async fn watch<Asked, Reached>(&self, ask: impl Fn() -> Asked) -> Infallible
    where
        Asked: Future<Output = Option<Reached>>,
        Reached: Future<Output = ()>,
    {
        let probe = |()| {
            let (started, asked) = (Instant::now(), ask());
            async move {
                let (reached, answered) = (asked.await?, Instant::now());
                _ = timeout(FOLLOWER_LAG, reached).await;
                Some((started, answered.elapsed()))
            }
        };
        let ticks = stream::repeat(PROBE_INTERVAL).then(sleep);
        let mut probes = pin!(ticks.map(probe).buffered(PROBES_AT_ONCE));
        loop {
            if let Some((started, lag)) = probes.next().await.flatten() {
                *self.latest.lock() = lag;
                if lag < FOLLOWER_LAG {
                    *self.current_at.lock() = started;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lag_counts_as_short_until_it_nears_the_limit() {
        for (millis, is_short) in [(10, true), (850, true), (1_100, false)] {
            let lag = Lag::default();
            let check = async {
                sleep(2 * FOLLOWER_LAG).await;
                for _ in 0..500 {
                    assert_eq!((lag.is_short(), lag.is_long()), (is_short, !is_short), "{millis} ms");
                    sleep(Duration::from_millis(7)).await;
                }
            };
            tokio::select! {
                never = lag.watch(|| async { Some(sleep(Duration::from_millis(millis))) }) => match never {},
                () = check => {}
            }
        }
    }
}
