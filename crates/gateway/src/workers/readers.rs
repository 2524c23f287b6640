//! A runtime for the sockets and the long HTTP batches that only read.
//!
//! A task waits for a turn of every busy task on its runtime. So however many readers queue here, they hold up neither
//! the sockets that send nor the gateway's own links to the log and the builder.

use futures::future::BoxFuture;
use std::{future::poll_fn, io, sync::Arc, task::Poll};
use tokio::{
    runtime::{Builder, Runtime},
    sync::Semaphore,
};
use tokio_util::task::AbortOnDropHandle;

pub struct Readers {
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    /// Turns to take in a burst of requests.
    pub intake: Arc<Semaphore>,
}

impl Readers {
    pub fn start(threads: usize) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("readers")
            .enable_all()
            .build()?;
        Ok(Self { runtime: Some(runtime), intake: Semaphore::new(threads).into() })
    }

    pub fn spawn<F: Future<Output: Send> + Send + 'static>(&self, work: F) -> AbortOnDropHandle<F::Output> {
        AbortOnDropHandle::new(self.runtime.as_ref().expect("it is running").spawn(work))
    }

    /// Runs `work` here until it `has_sent`, and from then on in the caller's task.
    pub async fn host(&self, work: BoxFuture<'static, ()>, has_sent: impl Fn() -> bool + Send + 'static) {
        let mut work = Some(work);
        let while_reading = poll_fn(move |cx| match work.as_mut().map(|work| work.as_mut().poll(cx)) {
            Some(Poll::Pending) if has_sent() => Poll::Ready(work.take()),
            Some(Poll::Pending) => Poll::Pending,
            _ => Poll::Ready(None),
        });
        if let Ok(Some(rest)) = self.spawn(while_reading).await {
            rest.await;
        }
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use parking_lot::Mutex;

    #[tokio::test]
    async fn work_leaves_once_it_has_sent() {
        let on_readers = Arc::new(Mutex::new(Vec::new()));
        let (noted, seen) = (on_readers.clone(), on_readers.clone());
        let work = async move {
            for _ in 0..4 {
                noted.lock().push(std::thread::current().name() == Some("readers"));
                tokio::task::yield_now().await;
            }
        };
        Readers::start(1).unwrap().host(Box::pin(work), move || seen.lock().len() >= 2).await;
        assert_eq!(*on_readers.lock(), [true, true, false, false]);
    }
}
