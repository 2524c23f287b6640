//! Threads for encoding and decoding, so that neither tokio nor the execution thread does it.

use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use std::{
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
};
use tokio::sync::oneshot;

/// Cheap to clone.
#[derive(Clone)]
pub struct Workers(Arc<ThreadPool>);

impl Workers {
    pub fn new(threads: usize) -> Result<Self, ThreadPoolBuildError> {
        let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "codec".into()).build()?;
        Ok(Self(pool.into()))
    }

    /// Starts `work` at once. Parallel iterators inside it use these threads.
    pub fn run<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (done, result) = oneshot::channel();
        self.0.spawn(move || _ = done.send(catch_unwind(AssertUnwindSafe(work))));
        async { result.await.expect("a pool finishes its work").unwrap_or_else(|panic| resume_unwind(panic)) }
    }

    pub fn free<T: Send + 'static>(&self, garbage: T) {
        self.0.spawn(move || drop(garbage));
    }
}
