//! Lets concurrent readers share the rounds that show them the log's present state.
//!
//! A round costs the same for one reader as for a thousand. A lone reader's starts at once, and a crowd's are spaced,
//! so the cost of reads has a bound however many there are.

use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

/// Between the starts of a crowd's rounds.
const LEAST_GAP: Duration = Duration::from_millis(1);

type Round<T> = Shared<BoxFuture<'static, Option<T>>>;

pub struct Rounds<T>(Arc<Inner<T>>);

struct Inner<T> {
    state: Mutex<State<T>>,
    turns: Semaphore,
}

struct State<T> {
    /// The one that has yet to start, and whether a second reader has joined it.
    next: Option<(Round<T>, bool)>,
    last_start: Instant,
    /// The last was shared, or is still running.
    is_crowded: bool,
}

impl<T: Clone + Send + Sync + 'static> Rounds<T> {
    /// With only one `at_once`, a reader would wait for the rest of a round before its own began.
    pub fn new(at_once: usize) -> Self {
        let state = State { next: None, last_start: Instant::now(), is_crowded: false };
        Self(Inner { state: state.into(), turns: Semaphore::new(at_once) }.into())
    }

    /// The result of a round that starts after this call. It is `None` if the runtime is ending.
    pub fn join<F>(&self, round: impl FnOnce() -> F) -> Round<T>
    where
        F: Future<Output = T> + Send + 'static,
    {
        let mut state = self.0.state.lock();
        if let Some((next, is_shared)) = &mut state.next {
            *is_shared = true;
            return next.clone();
        }
        let due = state.is_crowded.then(|| state.last_start + LEAST_GAP).filter(|due| *due > Instant::now());
        // Only its own task takes a turn. Readers that queued for one would wake one by one.
        let next = tokio::spawn(self.0.clone().run(due, round())).map(Result::ok).boxed().shared();
        state.next = Some((next.clone(), false));
        next
    }
}

impl<T> Inner<T> {
    async fn run(self: Arc<Self>, due: Option<Instant>, round: impl Future<Output = T>) -> T {
        if let Some(due) = due {
            sleep_until(due).await;
        }
        let (_turn, start) = (self.turns.acquire().await, Instant::now());
        let was_shared = {
            let mut state = self.state.lock();
            (state.last_start, state.is_crowded) = (start, true);
            state.next.take().is_some_and(|(_, is_shared)| is_shared)
        };
        let result = round.await;
        let mut state = self.state.lock();
        state.is_crowded &= was_shared || state.last_start != start;
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use std::collections::BTreeSet;

    /// Each reader reads `count` times. A round gives when it started, and takes no time.
    async fn starts(readers: usize, count: usize) -> Vec<Instant> {
        let rounds = &Rounds::new(4);
        let read = async |_| {
            let mut starts = Vec::new();
            for _ in 0..count {
                let asked = Instant::now();
                starts.push(rounds.join(|| async { Instant::now() }).await.unwrap());
                assert!(starts.last() >= Some(&asked));
            }
            starts
        };
        join_all((0..readers).map(read)).await.concat()
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_reader_never_waits_and_a_crowd_shares_spaced_rounds() {
        let began = Instant::now();
        assert_eq!(starts(1, 50).await, [began; 50]);
        let crowds = Vec::from_iter(BTreeSet::from_iter(starts(64, 50).await));
        assert_eq!(crowds.len(), 50);
        assert!(crowds.windows(2).all(|pair| pair[1] == pair[0] + LEAST_GAP));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_never_gets_a_round_that_had_started() {
        let rounds = Rounds::new(4);
        let slow = |number| async move { tokio::time::sleep(50 * LEAST_GAP).map(|()| number).await };
        let first = rounds.join(|| slow(1));
        tokio::time::sleep(LEAST_GAP).await;
        let (second, third) = (rounds.join(|| slow(2)), rounds.join(|| slow(3)));
        assert_eq!(join_all([first, second, third]).await, [1, 2, 2].map(Some));
    }
}
