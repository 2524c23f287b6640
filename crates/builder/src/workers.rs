//! Threads for one kind of work, such as decoding or encoding, which keep it off tokio's.
//!
//! A job goes to the thread that finished last, whose core has that work's code, buffers and free memory in its cache.
//! Tokio's blocking threads take turns instead, and rayon's spin. `journal/builder-threads.md` has what each costs.

use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    io,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{Arc, Weak, mpsc},
    thread,
};
use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// Jobs start in order. The threads end when the last clone is dropped.
#[derive(Clone)]
pub struct Workers(Arc<Mutex<Queues>>);

/// One of the two is empty.
#[derive(Default)]
struct Queues {
    jobs: VecDeque<Job>,
    idle: Vec<mpsc::SyncSender<Job>>,
}

impl Workers {
    pub fn start(name: &str, threads: usize) -> io::Result<Self> {
        let workers = Self(Arc::default());
        for _ in 0..threads.max(1) {
            let queues = Arc::downgrade(&workers.0);
            let work = move || std::iter::from_fn(|| next_job(&queues)).for_each(|job| job());
            thread::Builder::new().name(name.into()).spawn(work)?;
        }
        Ok(workers)
    }

    /// Starts `work` whether or not the future is awaited. A panic in it continues in the future.
    pub fn run<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
        &self,
        work: W,
    ) -> impl Future<Output = T> + use<T, W> {
        let (done, result) = oneshot::channel();
        let job = Box::new(|| _ = done.send(catch_unwind(AssertUnwindSafe(work))));
        let mut queues = self.0.lock();
        match queues.idle.pop() {
            Some(thread) => {
                drop(queues);
                _ = thread.send(job);
            }
            None => queues.jobs.push_back(job),
        }
        let kept = self.clone();
        async move {
            let _kept = kept;
            result.await.expect("the threads outlive their jobs").unwrap_or_else(|panic| resume_unwind(panic))
        }
    }

    /// Drops `garbage` on one of the threads.
    pub fn free(&self, garbage: impl Send + 'static) {
        drop(self.run(|| drop(garbage)));
    }
}

fn next_job(queues: &Weak<Mutex<Queues>>) -> Option<Job> {
    let (thread, job) = mpsc::sync_channel(1);
    {
        let queues = queues.upgrade()?;
        let mut queues = queues.lock();
        if let Some(job) = queues.jobs.pop_front() {
            return Some(job);
        }
        queues.idle.push(thread);
    }
    job.recv().ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{FutureExt, future::join_all};
    use std::sync::Barrier;

    #[tokio::test]
    async fn jobs_run_side_by_side_and_a_panic_costs_no_thread() {
        let workers = Workers::start("test", 3).unwrap();
        assert!(AssertUnwindSafe(workers.run(|| panic!("planted"))).catch_unwind().await.is_err());
        let all = Arc::new(Barrier::new(3));
        let meet = |number| {
            let all = all.clone();
            workers.run(move || (all.wait(), number).1)
        };
        let jobs = Vec::from_iter((0..9).map(meet));
        drop(workers);
        assert_eq!(join_all(jobs).await, Vec::from_iter(0..9));
    }
}
