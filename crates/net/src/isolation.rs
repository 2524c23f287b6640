//! An injected partition. As in a real one, traffic stalls without a word until connections are given up.

use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

#[derive(Clone, Default)]
pub(crate) struct Isolation {
    until: Arc<Mutex<Option<Instant>>>,
}

impl Isolation {
    /// It is polled, so that a later and shorter isolation ends an earlier one.
    pub const CHECK_INTERVAL: Duration = Duration::from_millis(10);

    pub fn start(&self, duration: Duration) {
        *self.until.lock() = Instant::now().checked_add(duration);
    }

    pub fn is_on(&self) -> bool {
        self.until.lock().is_some_and(|until| Instant::now() < until)
    }

    pub async fn wait_out(&self) {
        while self.is_on() {
            tokio::time::sleep(Self::CHECK_INTERVAL).await;
        }
    }
}
