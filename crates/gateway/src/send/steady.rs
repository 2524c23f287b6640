//! Whether this process has just stood still for so long that clients may have given up the requests that it now reads.

use parking_lot::Mutex;
use std::{
    ops::Range,
    time::{Duration, Instant},
};

/// Stock viem gives up after 10 s, and a read may take half of that to catch up.
const LONG_PAUSE: Duration = Duration::from_secs(5);
/// Time enough to read what came meanwhile.
const BACKLOG: Duration = Duration::from_secs(3);

/// The times at which it has not.
pub struct Steady(Mutex<Range<Instant>>);

impl Steady {
    pub fn since(now: Instant) -> Self {
        Self(Mutex::new(now..now + LONG_PAUSE))
    }

    pub fn tick(&self, now: Instant) {
        let mut steady = self.0.lock();
        if now >= steady.end {
            steady.start = now + BACKLOG;
        }
        steady.end = now + LONG_PAUSE;
    }

    pub fn holds_at(&self, now: Instant) -> bool {
        self.0.lock().contains(&now)
    }
}
