//! Keeps a ledger up with the log. A task fetches records, a little ahead of the thread that applies them.

use crate::{Ledger, error::Result, in_thread, stored::Stored};
use flotilla_log::{LogClient, LogError, OtherHistory, RecordReader, Select};
use flotilla_protocol::{ChainRoots, ChainSet, Event, Record, RecordHash, Slot};
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::{mpsc, watch};

/// A slot takes three steps, so about two records wait at most.
const QUEUED_STEPS: usize = 6;
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);

enum Step {
    /// The log says that this record is final, and the steps so far have reached it.
    Base(Slot, RecordHash),
    CaughtUp,
    Apply(Record),
    Check(Slot, Arc<[ChainRoots]>),
    Finalize,
    Rewind(Slot),
}

pub type Publisher = watch::Sender<Option<Arc<Stored>>>;

pub fn publish(publisher: &Publisher, ledger: &Ledger) {
    metrics::gauge!("flotilla_chain_final_slot").set(ledger.final_slot() as f64);
    publisher.send_replace(Some(ledger.stored().into()));
}

/// Follows the log until `pause` ends, and gives the ledger back.
pub async fn follow<T>(
    ledger: Ledger,
    log: LogClient,
    caught_up: watch::Sender<bool>,
    publisher: Publisher,
    pause: impl Future<Output = Result<T>>,
) -> Result<(Ledger, T)> {
    if ledger.shards().is_empty() {
        return pause.await.map(|reason| (ledger, reason));
    }
    let (steps, queue) = mpsc::channel(QUEUED_STEPS);
    let chains = ledger.shards().iter().map(|shard| shard.chain).collect();
    let feed =
        Feed { records: RecordReader::new(log.clone()), log, chains, steps, final_slot: ledger.final_slot() };
    // The thread stops once the feed is dropped.
    let fed = async {
        tokio::select! {
            never = feed.run() => match never {},
            reason = pause => reason,
        }
    };
    tokio::try_join!(in_thread(move || take_steps(ledger, queue, &caught_up, &publisher)), fed)
}

fn take_steps(
    mut ledger: Ledger,
    mut queue: mpsc::Receiver<Step>,
    caught_up: &watch::Sender<bool>,
    publisher: &Publisher,
) -> Result<Ledger> {
    while let Some(step) = queue.blocking_recv().filter(|_| !queue.is_closed()) {
        let started = Instant::now();
        match step {
            Step::Base(slot, record) if ledger.record_at(slot) != Some(record) => {
                return Err(OtherHistory::Record(slot).into());
            }
            Step::Base(..) => _ = caught_up.send_replace(false),
            Step::CaughtUp => {
                ledger.remove_leftovers()?;
                tracing::info!(final_slot = ledger.final_slot(), "caught up with the log");
                caught_up.send_replace(true);
            }
            Step::Apply(record) => {
                ledger.apply(&record)?;
                publisher.send_modify(|_| {});
                metrics::gauge!("flotilla_chain_sealed_slot").set(record.header.slot() as f64);
                metrics::histogram!("flotilla_chain_apply_seconds").record(started.elapsed());
            }
            Step::Check(slot, roots) => ledger.check(slot, &roots)?,
            Step::Finalize => {
                ledger.finalize()?;
                publish(publisher, &ledger);
                metrics::histogram!("flotilla_chain_store_seconds").record(started.elapsed());
            }
            Step::Rewind(fork) => {
                ledger.rewind(fork)?;
                tracing::info!(
                    fork,
                    seconds = started.elapsed().as_secs_f64(),
                    "dropped the layers of a reorg"
                );
            }
        }
    }
    caught_up.send_replace(false);
    Ok(ledger)
}

struct Feed {
    log: LogClient,
    records: RecordReader,
    chains: ChainSet,
    steps: mpsc::Sender<Step>,
    /// The ledger's, once it has taken the steps sent so far.
    final_slot: Slot,
}

impl Feed {
    /// A record may be abandoned before it is fetched. Following afresh then gives the branch that replaced it.
    async fn run(mut self) -> Infallible {
        loop {
            let mut follower = self.log.follow(Select::Records { after: self.final_slot });
            let error = loop {
                if let Err(error) = self.observe(follower.next().await.1).await {
                    break error;
                }
            };
            tracing::warn!(%error, final_slot = self.final_slot, "cannot read a record; following the log again");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn observe(&mut self, event: Event) -> Result<(), LogError> {
        match event {
            Event::Start { base, .. } => self.send(Step::Base(base.slot(), base.hash())).await,
            Event::CaughtUp { .. } => self.send(Step::CaughtUp).await,
            Event::Sealed { record, .. } => {
                let record = self.records.read(&record, self.chains).await?;
                self.send(Step::Apply(record)).await
            }
            Event::Verified { slot, roots } => self.send(Step::Check(slot, roots)).await,
            Event::Final { slot } => {
                while self.final_slot < slot {
                    self.send(Step::Finalize).await;
                    self.final_slot += 1;
                }
            }
            Event::Reorg(reorg) => self.send(Step::Rewind(reorg.fork.slot())).await,
            Event::Epoch(_)
            | Event::Heartbeat
            | Event::Frame(_)
            | Event::RedoneAhead(_)
            | Event::Origins(_) => {}
        }
        Ok(())
    }

    /// If the ledger has stopped, its error ends the node.
    async fn send(&self, step: Step) {
        _ = self.steps.send(step).await;
    }
}
