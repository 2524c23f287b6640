//! Bounds the threads that one archive takes.
//!
//! A call to a mount may never return. So each mount has a pool of its own, and one that hangs takes nothing from the
//! node's disk or from the mount that replaces it.

use super::mounts::Mounts;
use crate::ArchiveError;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout},
};

const USUAL_THREADS: usize = 32;
/// A call may never return, though later ones would. So while all threads are taken, more are allowed, ever more
/// slowly. These last for six hours.
const EXTRA_THREADS: u32 = 96;
const TURN_WAIT: Duration = Duration::from_secs(5);
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

pub struct Threads {
    pool: Mutex<Arc<Pool>>,
    /// `None` for a bucket.
    mounts: Option<Arc<Mounts>>,
    replaced: Notify,
}

struct Pool {
    turns: Arc<Semaphore>,
    /// How many extra threads are allowed, and when the next may be.
    extra: Mutex<(u32, Option<Instant>)>,
    /// Only its blocking threads are used. A bucket's calls always end, so they use the node's.
    runtime: Option<Runtime>,
}

impl Threads {
    pub fn new(mounts: Option<Mounts>) -> Self {
        Self {
            pool: Pool::new(mounts.is_some()).into(),
            mounts: mounts.map(Arc::new),
            replaced: Notify::new(),
        }
    }

    /// The call keeps its turn until it returns, though it is given up, as it is once its mount has been replaced.
    pub async fn run<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> Result<T, ArchiveError> + Send + 'static,
    ) -> Result<T, ArchiveError> {
        let calling = async {
            let pool = self.pool();
            let (turn, mounts) = (pool.turn().await.ok_or(ArchiveError::Silent)?, self.mounts.clone());
            let call = move || {
                mounts.inspect(|mounts| mounts.resolve());
                (call(), turn).0
            };
            let threads = pool.runtime.as_ref().map_or_else(Handle::current, |own| own.handle().clone());
            threads.spawn_blocking(call).await?
        };
        tokio::select! {
            biased;
            outcome = calling => outcome,
            () = self.replaced.notified() => Err(ArchiveError::Silent),
            () = self.watch_mounts() => Err(ArchiveError::Silent),
        }
    }

    fn pool(&self) -> Arc<Pool> {
        self.pool.lock().clone()
    }

    /// Ends when it has found a new mount.
    async fn watch_mounts(&self) {
        let Some(mounts) = &self.mounts else { return std::future::pending().await };
        sleep(WATCH_INTERVAL).await;
        while !mounts.have_changed() {
            sleep(WATCH_INTERVAL).await;
        }
        *self.pool.lock() = Pool::new(true);
        self.replaced.notify_waiters();
    }
}

impl Pool {
    fn new(is_for_mount: bool) -> Arc<Self> {
        let runtime = || Builder::new_current_thread().build().expect("it has no driver that could fail");
        let turns = Semaphore::new(USUAL_THREADS).into();
        Arc::new(Self { turns, extra: Mutex::default(), runtime: is_for_mount.then(runtime) })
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

impl Drop for Pool {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn calls_that_never_return_take_few_threads_and_leave_the_next_mount_a_turn() {
        let (threads, start, mut hung) = (Threads::new(None), Instant::now(), Vec::new());
        while start.elapsed() < Duration::from_hours(24) {
            hung.extend(threads.pool().turn().await.map(|turn| (turn, start.elapsed().as_secs())));
        }
        assert_eq!(hung.len(), 128);
        assert!(hung.iter().any(|(_, second)| (3600..3900).contains(second)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_mount_serves_within_a_second_however_long_the_last_ones_hung() {
        assert_eq!(mounts_that_serve(30).await, 30);
    }

    #[test]
    fn a_call_that_hangs_takes_none_of_the_nodes_threads() {
        let node = Builder::new_current_thread().max_blocking_threads(1).enable_time().build().unwrap();
        let (threads, (_never, hung)) =
            (Threads::new(Some(Mounts::new("/absent".into(), "/".into()))), std::sync::mpsc::channel::<()>());
        node.block_on(async {
            assert!(timeout(Duration::from_millis(10), threads.run(move || Ok(hung.recv()))).await.is_err());
            assert!(timeout(Duration::from_secs(30), tokio::task::spawn_blocking(|| ())).await.is_ok());
        });
    }

    /// Each takes the place of one that has hung for hours.
    async fn mounts_that_serve(count: u32) -> u32 {
        let table = tempfile::NamedTempFile::new().unwrap();
        let mount = |own: u32, other: u32| {
            let lines = format!("1 0 8:1 / / rw\n{own} 1 0:9 / /my\\040nfs rw\n{other} 1 0:8 / /my rw\n");
            std::fs::write(&table, lines).unwrap()
        };
        mount(2, 100);
        let threads = Threads::new(Some(Mounts::new(table.path().into(), "/my nfs/archive".into())));
        for id in 2..2 + count {
            let start = Instant::now();
            while start.elapsed() < Duration::from_hours(7) {
                std::mem::forget(threads.pool().turn().await);
            }
            mount(id, 100 + id);
            assert!(timeout(TURN_WAIT / 2, threads.run(|| Ok(()))).await.is_err(), "another mount counted");
            mount(id + 1, 100 + id);
            let start = Instant::now();
            _ = threads.run(|| Ok(())).await;
            assert_eq!(start.elapsed(), WATCH_INTERVAL);
            if threads.run(|| Ok(())).await.is_err() {
                return id - 2;
            }
        }
        count
    }
}
