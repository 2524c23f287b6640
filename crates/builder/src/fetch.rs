//! Reads cold keys from the shards, and hands the answers to the sequencer.

use crate::sequencer::Input;
use flotilla_net::Alarm;
use flotilla_protocol::Slot;
use flotilla_view::{Answers, ChainKey, Fetched, Shards, Unfetched, Urgency};
use std::{ops::RangeInclusive, time::Duration};
use tokio::{runtime::Handle, sync::mpsc, time::sleep};

const REFETCH_PAUSE: Duration = Duration::from_millis(25);
/// How many answers are taken together.
pub const ANSWERS_AT_ONCE: usize = 1024;

/// Cheap to clone.
#[derive(Clone)]
pub struct Fetcher {
    runtime: Handle,
    alarm: Alarm,
    shards: Shards,
    sequencer: mpsc::Sender<Input>,
}

impl Fetcher {
    pub fn new(shards: Shards, sequencer: mpsc::Sender<Input>, alarm: Alarm) -> Self {
        Self { runtime: Handle::current(), alarm, shards, sequencer }
    }

    /// Reads keys that the sequencer waits for. It hears of each, whether that comes or fails.
    pub fn fetch(&self, window: RangeInclusive<Slot>, keys: Vec<ChainKey>) {
        let this = self.clone();
        self.runtime.spawn(self.alarm.guard(async move {
            let ((reader, mut answers), mut batch) = (mpsc::unbounded_channel(), Vec::new());
            this.ask(window, keys, Urgency::Now, reader);
            while answers.recv_many(&mut batch, ANSWERS_AT_ONCE).await > 0 {
                this.deliver(std::mem::take(&mut batch)).await;
            }
        }));
    }

    pub fn ask(&self, window: RangeInclusive<Slot>, keys: Vec<ChainKey>, urgency: Urgency, reader: Answers) {
        metrics::counter!("flotilla_builder_cold_keys_total").increment(keys.len() as u64);
        self.shards.ask_for(window, keys, urgency, reader);
    }

    /// Tells the sequencer of keys that are on their way. Their answers must then be [delivered](Self::deliver).
    pub async fn announce(&self, keys: Vec<ChainKey>) {
        _ = self.sequencer.send(Input::Requested(keys)).await;
    }

    pub async fn deliver(&self, answers: Vec<Result<Fetched, Unfetched>>) {
        let mut failed = Vec::new();
        for answer in answers {
            match answer {
                Ok(fetched) => _ = self.sequencer.send(Input::Fetched(fetched)).await,
                Err(Unfetched { keys, error }) => {
                    if failed.is_empty() {
                        tracing::debug!(%error, "cannot read cold keys");
                    }
                    failed.extend(keys);
                }
            }
        }
        if !failed.is_empty() {
            metrics::counter!("flotilla_builder_failed_reads_total").increment(1);
            let sequencer = self.sequencer.clone();
            tokio::spawn(async move {
                sleep(REFETCH_PAUSE).await;
                _ = sequencer.send(Input::FetchFailed(failed)).await;
            });
        }
    }
}
