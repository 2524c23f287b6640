//! An injected partition. As in a real one, traffic stalls without a word until connections are given up.

use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

#[derive(Clone, Default)]
pub(crate) struct Isolation {
    until: Arc<Mutex<Option<Instant>>>,
}

impl Isolation {
    pub fn start(&self, duration: Duration) {
        *self.until.lock() = Instant::now().checked_add(duration);
    }

    pub async fn wait_out(&self) {
        // Polled, so that a later and shorter isolation ends this one.
        while self.until.lock().is_some_and(|until| Instant::now() < until) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}
