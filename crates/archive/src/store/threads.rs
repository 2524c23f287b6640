//! Bounds the blocking threads that one archive takes, since the node's own disk needs the same pool of 512.

use crate::ArchiveError;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};

const USUAL_THREADS: usize = 32;
/// Calls to a mount that was detached may never return. So while all threads are taken, more are allowed, ever more
/// slowly, and one of those finds the next mount. These last for six hours.
const EXTRA_THREADS: u32 = 96;
const TURN_WAIT: Duration = Duration::from_secs(5);

pub struct Threads {
    turns: Arc<Semaphore>,
    /// How many extra threads are allowed, and when the next may be.
    extra: Mutex<(u32, Option<Instant>)>,
}

impl Default for Threads {
    fn default() -> Self {
        Self { turns: Semaphore::new(USUAL_THREADS).into(), extra: Mutex::default() }
    }
}

impl Threads {
    /// The call keeps its turn until it returns, though the caller gives up.
    pub async fn run<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> Result<T, ArchiveError> + Send + 'static,
    ) -> Result<T, ArchiveError> {
        let turn = self.turn().await.ok_or(ArchiveError::Silent)?;
        tokio::task::spawn_blocking(move || (call(), turn).0).await?
    }

    async fn turn(&self) -> Option<OwnedSemaphorePermit> {
        if let Ok(turn) = timeout(TURN_WAIT, self.turns.clone().acquire_owned()).await {
            return turn.ok();
        }
        let (count, next) = &mut *self.extra.lock();
        if *count < EXTRA_THREADS && next.is_none_or(|next| next <= Instant::now()) {
            *count += 1;
            *next = Some(Instant::now() + *count * TURN_WAIT);
            self.turns.add_permits(1);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn calls_that_never_return_take_few_threads_and_leave_the_next_mount_a_turn() {
        let (threads, start, mut hung) = (Threads::default(), Instant::now(), Vec::new());
        while start.elapsed() < Duration::from_hours(24) {
            hung.extend(threads.turn().await.map(|turn| (turn, start.elapsed().as_secs())));
        }
        assert_eq!(hung.len(), 128);
        assert!(hung.iter().any(|(_, second)| (3600..3900).contains(second)));
    }
}
