//! Bounds the blocking work of a public port, and shares it among clients' addresses.

use std::{
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    sync::Arc,
};
use tokio::{
    sync::{Mutex, Semaphore},
    task::{JoinError, spawn_blocking},
};

const LINES: usize = 1024;

/// A stochastic fair queue. Each address hashes to a line, and only a line's first request asks for a thread.
pub(crate) struct Turns {
    hasher: RandomState,
    lines: Vec<Arc<Mutex<()>>>,
    threads: Arc<Semaphore>,
}

impl Turns {
    pub fn new(threads: usize) -> Self {
        let lines = (0..LINES).map(|_| Arc::default()).collect();
        Self { hasher: RandomState::new(), lines, threads: Semaphore::new(threads).into() }
    }

    /// Work that has begun keeps its place until it ends, even if its client leaves.
    pub async fn run<T: Send + 'static>(
        &self,
        client: IpAddr,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let line = self.line_of(client).clone().lock_owned().await;
        let thread = self.threads.clone().acquire_owned().await;
        spawn_blocking(move || {
            let _place = (line, thread);
            work()
        })
        .await
    }

    fn line_of(&self, client: IpAddr) -> &Arc<Mutex<()>> {
        &self.lines[self.hasher.hash_one(client) as usize % LINES]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    #[tokio::test]
    async fn a_flood_from_one_address_delays_another_by_one_request() {
        let (turns, done) = (Arc::new(Turns::new(1)), Arc::new(AtomicUsize::new(0)));
        let mut addresses = (0..=255).map(|last| IpAddr::from([127, 0, 0, last]));
        let flooder = addresses.next().unwrap();
        let other = addresses.find(|it| !Arc::ptr_eq(turns.line_of(*it), turns.line_of(flooder))).unwrap();
        let (busy, mut requests) = (turns.threads.acquire().await, Vec::new());
        for client in [flooder; 100].into_iter().chain([other]) {
            let (turns, done) = (turns.clone(), done.clone());
            requests.push(tokio::spawn(
                async move { turns.run(client, move || done.fetch_add(1, SeqCst)).await },
            ));
            tokio::task::yield_now().await;
        }
        drop(busy);
        assert_eq!(requests.pop().unwrap().await.unwrap().unwrap(), 1);
    }
}
