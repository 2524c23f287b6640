//! A node's wall clock, which the operator can set wrong to test the rest of the cluster.

use serde::{Deserialize, Serialize};
use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};

#[derive(Clone)]
pub struct WallClock {
    skew_seconds: Arc<AtomicI64>,
    /// When the node started, by the wall clock and by the monotonic one.
    started: (Duration, Instant),
}

/// A wall clock, compared with the same node's monotonic clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    pub now: Duration,
    /// What it showed when the node started, which tells one of the node's runs from another.
    pub started: Duration,
    /// How far it has been set ahead since then.
    pub stepped_ms: i64,
}

impl Default for WallClock {
    fn default() -> Self {
        Self { skew_seconds: Arc::default(), started: (system_time(), Instant::now()) }
    }
}

impl WallClock {
    /// Since the Unix epoch.
    pub fn now(&self) -> Duration {
        let now = system_time();
        Duration::new(
            now.as_secs().saturating_add_signed(self.skew_seconds.load(Relaxed)),
            now.subsec_nanos(),
        )
    }

    pub fn read(&self) -> ClockReading {
        let (now, (started, since)) = (self.now(), self.started);
        let stepped_ms =
            (now.as_millis() as i64).saturating_sub((started + since.elapsed()).as_millis() as i64);
        ClockReading { now, started, stepped_ms }
    }

    pub(crate) fn skew(&self, seconds: i64) {
        self.skew_seconds.store(seconds, Relaxed);
    }
}

fn system_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
