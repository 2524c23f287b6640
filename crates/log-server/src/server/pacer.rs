//! Keeps bulk reads out of the way of new frames.
//!
//! At each seal, every chain node and verifier asks for its share at once, which is several times the slot's
//! size. Served flat out, that would fill the node's threads, disk and network card. So reads take turns, and go
//! no faster than the recent demand calls for.

use flotilla_log::messages::StoreError;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep_until, timeout},
};

/// In bytes a second. The most is a little over half of what one small machine can send, and includes frames.
const LEAST_RATE: f64 = 40e6;
const MOST_RATE: f64 = 250e6;
/// Reads go this many times as fast as their average, so a slot's take about that fraction of a slot.
const HEADROOM: f64 = 4.0;
/// Over about how many seconds that average is taken.
const MEMORY: f64 = 3.0;
/// Small responses go at once, as long as the node is no further ahead of its pace than this.
const BURST: Duration = Duration::from_millis(2);
const READS_AT_ONCE: usize = 2;
/// Shorter than a reader's timeout, so that no work is done for one that has left.
const MAX_WAIT: Duration = Duration::from_secs(3);

pub(super) struct Pacer {
    turns: Semaphore,
    pace: Mutex<Pace>,
}

struct Pace {
    free_at: Instant,
    reads: Average,
    frames: Average,
}

/// A rate in which older bytes count for exponentially less.
struct Average {
    rate: f64,
    at: Instant,
}

impl Average {
    fn add(&mut self, now: Instant, bytes: usize) -> f64 {
        let age = now.saturating_duration_since(std::mem::replace(&mut self.at, now));
        self.rate = self.rate * (-age.as_secs_f64() / MEMORY).exp() + bytes as f64 / MEMORY;
        self.rate
    }
}

impl Pacer {
    pub fn new() -> Self {
        let now = Instant::now();
        let idle = || Average { rate: 0.0, at: now };
        Self {
            turns: Semaphore::new(READS_AT_ONCE),
            pace: Pace { free_at: now, reads: idle(), frames: idle() }.into(),
        }
    }

    /// Hold it while reading and pacing.
    pub async fn turn(&self) -> Result<SemaphorePermit<'_>, StoreError> {
        let turn = timeout(MAX_WAIT, self.turns.acquire()).await.ok().and_then(Result::ok);
        turn.ok_or_else(|| StoreError::Failed("too many reads are waiting".into()))
    }

    /// Counts bytes of new frames, which never wait.
    pub fn note_frames(&self, bytes: usize) {
        self.pace.lock().frames.add(Instant::now(), bytes);
    }

    /// Waits until this many bytes may be sent.
    pub async fn pace(&self, bytes: usize) {
        let now = Instant::now();
        let start = {
            let Pace { free_at, reads, frames } = &mut *self.pace.lock();
            let (reads, frames) = (reads.add(now, bytes), frames.add(now, 0));
            // When the load rises, frames show it a slot before reads do.
            let rate =
                (HEADROOM * reads.max(frames)).min((MOST_RATE - frames).max(MOST_RATE / 2.5)).max(LEAST_RATE);
            let start = now.max(*free_at);
            *free_at = start + Duration::from_secs_f64(bytes as f64 / rate);
            start
        };
        if bytes > 0 && start > now + BURST {
            sleep_until(start - BURST).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the last of several slots' reads took.
    async fn settled_burst(megabytes: usize) -> Duration {
        let (pacer, start, mut took) = (Pacer::new(), Instant::now(), Duration::ZERO);
        for slot in 0..8 {
            sleep_until(start + slot * Duration::from_millis(2500)).await;
            let sealed = Instant::now();
            for _ in 0..4 * megabytes {
                pacer.pace(250_000).await;
            }
            took = sealed.elapsed();
        }
        took
    }

    #[tokio::test(start_paused = true)]
    async fn a_slots_reads_are_spread_alike_until_they_need_the_whole_pace() {
        for megabytes in [30, 60, 90] {
            assert!((560..720).contains(&settled_burst(megabytes).await.as_millis()), "{megabytes} MB");
        }
        assert!((990..1050).contains(&settled_burst(250).await.as_millis()));
    }
}
