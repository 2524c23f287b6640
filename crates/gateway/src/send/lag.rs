//! How far the gateway's follower is behind the log.

use crate::limits::{FEED_STALL, FOLLOWER_LAG};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

/// Probes overlap, so the lag is overestimated by this much at most.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBES_AT_ONCE: usize = 2 + (FOLLOWER_LAG.as_millis() / PROBE_INTERVAL.as_millis()) as usize;
/// A frame takes up to this long to reach the follower and be applied, with no backlog at all.
const USUAL: Duration = Duration::from_millis(100);
/// A follower that stays under [`FOLLOWER_LAG`] for this many probes has caught up as far as it can.
const SETTLING_PROBES: u32 = 20;

pub struct Lag {
    /// Whether the follower has worked off the backlog that it started with.
    has_caught_up: AtomicBool,
    is_far_behind: AtomicBool,
    /// What the last probe found.
    latest: Mutex<Duration>,
    probed_at: Mutex<Option<Instant>>,
    /// The follower has applied everything that the log had committed at this time.
    current_at: Mutex<Instant>,
}

impl Default for Lag {
    fn default() -> Self {
        Self {
            has_caught_up: false.into(),
            is_far_behind: false.into(),
            latest: Mutex::default(),
            probed_at: Mutex::default(),
            current_at: Instant::now().into(),
        }
    }
}

impl Lag {
    /// Until then its lag is no sign of overload, and clients are better served by another gateway.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Relaxed)
    }

    /// Whether it is known to be over [`FOLLOWER_LAG`].
    pub fn is_long(&self) -> bool {
        *self.latest.lock() >= FOLLOWER_LAG
    }

    /// Whether a probe has just ended, so that the log is not silent. A lag that is near the limit is neither short nor long.
    pub fn is_measured(&self) -> bool {
        self.probed_at.lock().is_some_and(|at| at.elapsed() < FOLLOWER_LAG / 2)
    }

    /// Whether it is known to be over [`FEED_STALL`].
    pub fn is_far_behind(&self) -> bool {
        self.is_far_behind.load(Relaxed)
    }

    /// Whether the last probe found it so.
    pub fn is_under(&self, limit: Duration) -> bool {
        *self.latest.lock() < limit
    }

    /// The part of it that is a backlog of load. The first one is not.
    pub fn excess(&self) -> Duration {
        if self.has_caught_up() { self.latest.lock().saturating_sub(USUAL) } else { Duration::ZERO }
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
        tokio::select! {
            biased;
            never = self.watch_near(&ask) => never,
            never = self.watch_far(&ask) => never,
        }
    }

    /// Those probes give up too soon to tell a long lag, so this follows one to its end.
    async fn watch_far<Asked, Reached>(&self, ask: impl Fn() -> Asked) -> Infallible
    where
        Asked: Future<Output = Option<Reached>>,
        Reached: Future<Output = ()>,
    {
        loop {
            sleep(FOLLOWER_LAG).await;
            if self.is_long()
                && let Some(reached) = ask().await
            {
                // In steps, so that a pause of the process counts for one.
                let (mut reached, mut lag) = (pin!(reached), Duration::ZERO);
                while timeout(FOLLOWER_LAG, &mut reached).await.is_err() {
                    lag += FOLLOWER_LAG;
                    self.is_far_behind.fetch_or(lag >= FEED_STALL, Relaxed);
                }
                self.is_far_behind.store(lag >= FEED_STALL, Relaxed);
            }
            self.is_far_behind.fetch_and(self.is_long(), Relaxed);
        }
    }

    async fn watch_near<Asked, Reached>(&self, ask: impl Fn() -> Asked) -> Infallible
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
        let mut short_in_a_row = 0;
        loop {
            if let Some((started, lag)) = probes.next().await.flatten() {
                (*self.latest.lock(), *self.probed_at.lock()) = (lag, Some(Instant::now()));
                if lag < FOLLOWER_LAG {
                    *self.current_at.lock() = started;
                }
                if !self.has_caught_up() {
                    short_in_a_row = if lag < FOLLOWER_LAG { short_in_a_row + 1 } else { 0 };
                    self.has_caught_up.store(lag <= USUAL / 2 || short_in_a_row == SETTLING_PROBES, Relaxed);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It starts 3 s behind, and gains a second each second until its lag is the least that it can have.
    #[tokio::test(start_paused = true)]
    async fn a_follower_has_caught_up_once_its_backlog_is_gone_or_stays_short() {
        for (least, expected) in [(10, Some(3)), (300, Some(4)), (1_100, None)] {
            let (lag, began) = (Lag::default(), Instant::now());
            let behind =
                || Duration::from_secs(3).saturating_sub(began.elapsed()).max(Duration::from_millis(least));
            let caught_up = async {
                while !lag.has_caught_up() {
                    assert_eq!(lag.excess(), Duration::ZERO);
                    sleep(Duration::from_millis(7)).await;
                }
                began.elapsed().as_secs()
            };
            tokio::select! {
                never = lag.watch(|| async { Some(sleep(behind())) }) => match never {},
                seconds = timeout(Duration::from_secs(60), caught_up) => assert_eq!(seconds.ok(), expected),
            }
        }
    }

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

    #[tokio::test(start_paused = true)]
    async fn a_follower_is_far_behind_only_while_its_lag_is_over_ten_seconds() {
        let (lag, behind) = (Lag::default(), Mutex::new(Duration::ZERO));
        let check = async {
            for (seconds, is_far) in [(5, false), (12, true), (5, false), (40, true), (0, false)] {
                *behind.lock() = Duration::from_secs(seconds);
                sleep(Duration::from_secs(60)).await;
                assert_eq!(lag.is_far_behind(), is_far, "{seconds} s");
            }
        };
        tokio::select! {
            never = lag.watch(|| async { Some(sleep(*behind.lock())) }) => match never {},
            () = check => {}
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lag_that_is_neither_short_nor_long_is_told_from_a_silent_log() {
        let (lag, began, silent_from) = (Lag::default(), Instant::now(), Duration::from_secs(5));
        let check = async {
            sleep(2 * FOLLOWER_LAG).await;
            while lag.is_short() {
                sleep(Duration::from_millis(7)).await;
            }
            assert!(!lag.is_long() && lag.is_measured() && began.elapsed() < silent_from);
            sleep(silent_from).await;
            assert!(!lag.is_measured());
        };
        let ask = || async { (began.elapsed() < silent_from).then(|| sleep(Duration::from_millis(980))) };
        tokio::select! {
            never = lag.watch(ask) => match never {},
            () = check => {}
        }
    }
}
