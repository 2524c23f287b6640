//! Reads cold keys from the shards, and hands the answers to the sequencer.

use crate::{cold::MAX_KEYS, sequencer::Input, stage::Stage};
use flotilla_net::Alarm;
use flotilla_protocol::Slot;
use flotilla_view::{ChainKey, Fetched, Shards, Unfetched};
use foldhash::HashSet;
use futures::{Stream, StreamExt};
use std::{
    ops::RangeInclusive,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc, oneshot},
    time::sleep,
};

const REFETCH_PAUSE: Duration = Duration::from_millis(25);

/// Cheap to clone.
#[derive(Clone)]
pub struct Fetcher {
    runtime: Handle,
    alarm: Alarm,
    shards: Shards,
    answers: mpsc::Sender<Input>,
    /// One permit for each key that may be on its way because of a prediction.
    room: Arc<Semaphore>,
}

impl Fetcher {
    pub fn new(shards: Shards, answers: mpsc::Sender<Input>, alarm: Alarm) -> Self {
        Self { runtime: Handle::current(), alarm, shards, answers, room: Semaphore::new(MAX_KEYS / 2).into() }
    }

    /// Reads keys that the sequencer waits for. It hears of each, whether that comes or fails.
    pub fn fetch(&self, window: RangeInclusive<Slot>, keys: Vec<ChainKey>) {
        let this = self.clone();
        self.runtime.spawn(self.alarm.guard(async move { this.deliver(this.read(window, keys)).await }));
    }

    /// Reads predicted keys, unless too many are on their way. The receiver closes when the sequencer has been sent
    /// every answer, or else after `patience`, once it has been told which keys to expect.
    pub fn prefetch(
        &self,
        window: RangeInclusive<Slot>,
        keys: Vec<ChainKey>,
        patience: Duration,
    ) -> Option<oneshot::Receiver<()>> {
        let room = self.room.clone().try_acquire_many_owned(keys.len().try_into().ok()?).ok()?;
        let ((hold, held), this) = (oneshot::channel(), self.clone());
        self.runtime.spawn(self.alarm.guard(async move {
            let (_room, mut answers) = (room, pin!(this.read(window, keys.clone())));
            let prompt: Vec<_> = answers.as_mut().take_until(sleep(patience)).collect().await;
            let late = unanswered(keys, &prompt);
            // The engine will ask for a key that failed, if it is really needed.
            for fetched in join(prompt.into_iter().flatten()) {
                _ = this.answers.send(Input::Prefetched(fetched)).await;
            }
            if !late.is_empty() {
                _ = this.answers.send(Input::Requested(late)).await;
                drop(hold);
                this.deliver(answers).await;
            }
        }));
        Some(held)
    }

    fn read(
        &self,
        window: RangeInclusive<Slot>,
        keys: Vec<ChainKey>,
    ) -> impl Stream<Item = Result<Fetched, Unfetched>> {
        metrics::counter!("flotilla_builder_cold_keys_total").increment(keys.len() as u64);
        let started = Instant::now();
        self.shards.read(window, keys).inspect(move |answer| match answer {
            Ok(_) => Stage::ColdRead.record(started.elapsed()),
            Err(unfetched) => {
                tracing::debug!(error = %unfetched.error, "cannot read cold keys");
                metrics::counter!("flotilla_builder_failed_reads_total").increment(1);
            }
        })
    }

    async fn deliver(&self, answers: impl Stream<Item = Result<Fetched, Unfetched>>) {
        let deliver = async |answer: Result<_, Unfetched>| {
            let input = match answer {
                Ok(fetched) => Input::Fetched(fetched),
                Err(unfetched) => {
                    sleep(REFETCH_PAUSE).await;
                    Input::FetchFailed(unfetched.keys)
                }
            };
            _ = self.answers.send(input).await;
        };
        answers.for_each_concurrent(None, deliver).await;
    }
}

fn unanswered(mut keys: Vec<ChainKey>, answers: &[Result<Fetched, Unfetched>]) -> Vec<ChainKey> {
    let answered = answers.iter().map(|answer| answer.as_ref().map_or_else(|no| &no.keys, |yes| &yes.keys));
    if answered.clone().map(Vec::len).sum::<usize>() == keys.len() {
        return Vec::new();
    }
    let answered: HashSet<_> = answered.flatten().collect();
    keys.retain(|key| !answered.contains(key));
    keys
}

/// One answer for each slot that was read, which the view can install on several threads.
fn join(answers: impl Iterator<Item = Fetched>) -> Vec<Fetched> {
    let mut joined = Vec::<Fetched>::new();
    for answer in answers {
        match joined.iter_mut().find(|earlier| earlier.slot == answer.slot) {
            Some(earlier) => {
                earlier.keys.extend(answer.keys);
                earlier.values.extend(answer.values);
            }
            None => joined.push(answer),
        }
    }
    joined
}
