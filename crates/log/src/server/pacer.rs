//! Keeps bulk reads out of the way of new frames.
//!
//! At each seal, every chain node and verifier asks for its share at once, which is several times the slot's
//! size. Served flat out, that would fill the node's threads, disk and network card. So reads take turns, and
//! are spread over time.

use crate::messages::StoreError;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep_until, timeout},
};

/// That is 250 MB/s, a little over half of what one small machine can send.
const NANOS_PER_BYTE: u64 = 4;
/// Small responses go at once, as long as the node is no further ahead of its pace than this.
const BURST: Duration = Duration::from_millis(2);
/// Frames put reads back by no more than this, so that reads never starve.
const MAX_YIELD: Duration = Duration::from_millis(20);
const READS_AT_ONCE: usize = 2;
/// Shorter than a reader's timeout, so that no work is done for one that has left.
const MAX_WAIT: Duration = Duration::from_secs(3);

pub(super) struct Pacer {
    turns: Semaphore,
    free_at: Mutex<Instant>,
}

impl Pacer {
    pub fn new() -> Self {
        Self { turns: Semaphore::new(READS_AT_ONCE), free_at: Instant::now().into() }
    }

    /// Hold it while reading and pacing.
    pub async fn turn(&self) -> Result<SemaphorePermit<'_>, StoreError> {
        let turn = timeout(MAX_WAIT, self.turns.acquire()).await.ok().and_then(Result::ok);
        turn.ok_or_else(|| StoreError::Failed("too many reads are waiting".into()))
    }

    /// Counts bytes that go out at once, so that reads get only what is left of the node's pace.
    pub fn make_way(&self, bytes: usize) {
        let (now, mut free_at) = (Instant::now(), self.free_at.lock());
        let later = now.max(*free_at) + Duration::from_nanos(bytes as u64 * NANOS_PER_BYTE);
        *free_at = later.min(now + MAX_YIELD).max(*free_at);
    }

    /// Waits until this many bytes may be sent.
    pub async fn pace(&self, bytes: usize) {
        if bytes == 0 {
            return;
        }
        let now = Instant::now();
        let start = {
            let mut free_at = self.free_at.lock();
            let start = now.max(*free_at);
            *free_at = start + Duration::from_nanos(bytes as u64 * NANOS_PER_BYTE);
            start
        };
        if start > now + BURST {
            sleep_until(start - BURST).await;
        }
    }
}
