//! A node's wall clock, which the operator can set wrong to test the rest of the cluster.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};
use tokio::time::Instant;

/// Names one boot of this machine. All processes on it share their clocks, whatever they call their host. A sandbox may
/// hide it.
pub fn boot_id() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

#[derive(Clone, Default)]
pub struct WallClock {
    skew_seconds: Arc<AtomicI64>,
    /// When a simulated one showed [`SIMULATED_START`].
    origin: Option<Instant>,
}

const SIMULATED_START: Duration = Duration::from_secs(1_800_000_000);

impl WallClock {
    /// It keeps pace with Tokio's clock, which a test may have paused.
    pub fn simulated(origin: Instant) -> Self {
        Self { origin: Some(origin), ..Self::default() }
    }

    /// Since the Unix epoch.
    pub fn now(&self) -> Duration {
        let now = match self.origin {
            Some(origin) => SIMULATED_START + origin.elapsed(),
            None => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        };
        Duration::new(
            now.as_secs().saturating_add_signed(self.skew_seconds.load(Relaxed)),
            now.subsec_nanos(),
        )
    }

    pub fn skew(&self, seconds: i64) {
        self.skew_seconds.store(seconds, Relaxed);
    }
}
