//! A node's wall clock, which the operator can set wrong to test the rest of the cluster.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

#[derive(Clone, Default)]
pub struct WallClock {
    skew_seconds: Arc<AtomicI64>,
}

impl WallClock {
    /// Since the Unix epoch.
    pub fn now(&self) -> Duration {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Duration::new(
            now.as_secs().saturating_add_signed(self.skew_seconds.load(Relaxed)),
            now.subsec_nanos(),
        )
    }

    pub fn skew(&self, seconds: i64) {
        self.skew_seconds.store(seconds, Relaxed);
    }
}
