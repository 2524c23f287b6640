//! Keeps encoding and decoding off tokio's threads.

use futures::FutureExt;
use tokio::task::spawn_blocking;

/// Starts `work` at once, on a thread that sleeps between jobs. Rayon's spin, which costs more than a small
/// frame does.
pub fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> impl Future<Output = T> {
    spawn_blocking(work).then(|joined| async {
        match joined.map_err(|error| error.try_into_panic()) {
            Ok(done) => done,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down.
            Err(Err(_)) => std::future::pending().await,
        }
    })
}

#[cfg(test)]
mod tests {
    #[tokio::test]
    #[should_panic(expected = "as planned")]
    async fn a_panic_in_the_work_reaches_the_task_that_waits_for_it() {
        super::offload(|| panic!("as planned")).await
    }
}
