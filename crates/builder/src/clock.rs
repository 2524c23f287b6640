//! The network's time, as the builder knows it. No I/O.
//!
//! The builder never reads its own wall clock. It is told the voters' time, and counts on from there.

use flotilla_protocol::SlotEnv;
use std::time::{Duration, Instant};

/// Nothing new runs under an older timestamp. Users are promised 15 s, which leaves room for clocks that differ a little.
pub const MAX_AGE: Duration = Duration::from_secs(10);

/// The time since the Unix epoch, and when it was that.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub time: Duration,
    pub read_at: Instant,
    /// The machine's uptime then, which unlike an [`Instant`] runs on while it is suspended.
    pub uptime: Duration,
}

impl Clock {
    /// For a machine that starts now.
    pub fn new(time: Duration, now: Instant) -> Self {
        Self { time, read_at: now, uptime: Duration::ZERO }
    }

    /// Counts any suspension since it was read.
    pub fn advance(&mut self, uptime: Duration, now: Instant) {
        *self =
            Self { time: self.time.saturating_add(uptime.saturating_sub(self.uptime)), read_at: now, uptime };
    }

    pub fn at(&self, now: Instant) -> Duration {
        self.time.saturating_add(now.saturating_duration_since(self.read_at))
    }

    /// For a slot that opens now.
    pub fn timestamp(&self, now: Instant) -> u64 {
        self.at(now).as_secs()
    }

    /// Whether a slot has a timestamp that was too old already `grace` ago.
    pub fn is_overdue(&self, env: &SlotEnv, grace: Duration, now: Instant) -> bool {
        let age = Duration::from_secs(self.timestamp(now).saturating_sub(env.timestamp));
        age > MAX_AGE + grace
    }
}
