//! Keeps a ledger up with the log. A task fetches records, a little ahead of the thread that applies them.

use crate::{
    Ledger,
    error::{Error, Result},
    in_thread,
    stored::Stored,
};
use flotilla_log::{LogClient, LogError, Select};
use flotilla_net::Ready;
use flotilla_protocol::{ChainRoots, ChainSet, Event, Record, RecordHash, RecordHeader, Slot};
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

/// Returns only if the ledger fails.
pub async fn follow(
    ledger: Ledger,
    log: LogClient,
    chains: ChainSet,
    ready: Ready,
    publisher: watch::Sender<Option<Arc<Stored>>>,
) -> Result<()> {
    let (steps, queue) = mpsc::channel(QUEUED_STEPS);
    let feed = Feed { log, chains, steps, final_slot: ledger.final_slot() };
    tokio::select! {
        never = feed.run() => match never {},
        stopped = in_thread(move || take_steps(ledger, queue, &ready, &publisher)) => stopped,
    }
}

fn take_steps(
    mut ledger: Ledger,
    mut queue: mpsc::Receiver<Step>,
    ready: &Ready,
    publisher: &watch::Sender<Option<Arc<Stored>>>,
) -> Result<()> {
    let publish = |ledger: &Ledger| {
        metrics::gauge!("flotilla_chain_final_slot").set(ledger.final_slot() as f64);
        publisher.send_replace(Some(ledger.stored().into()));
    };
    publish(&ledger);
    while let Some(step) = queue.blocking_recv().filter(|_| !queue.is_closed()) {
        let started = Instant::now();
        match step {
            Step::Base(slot, record) if ledger.record_at(slot) != Some(record) => {
                return Err(Error::OtherNetwork(slot));
            }
            Step::Base(..) => ready.set(false),
            Step::CaughtUp => {
                tracing::info!(final_slot = ledger.final_slot(), "caught up with the log");
                ready.set(true);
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
                publish(&ledger);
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
    Ok(())
}

struct Feed {
    log: LogClient,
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
            Event::Sealed { record, .. } => self.send(Step::Apply(self.fetch(&record).await?)).await,
            Event::Verified { slot, roots } => self.send(Step::Check(slot, roots)).await,
            Event::Final { slot } => {
                while self.final_slot < slot {
                    self.send(Step::Finalize).await;
                    self.final_slot += 1;
                }
            }
            Event::Reorg(reorg) => self.send(Step::Rewind(reorg.fork.slot())).await,
            Event::Epoch(_) | Event::Heartbeat | Event::Frame(_) | Event::RedoneAhead(_) => {}
        }
        Ok(())
    }

    async fn fetch(&self, header: &Arc<RecordHeader>) -> Result<Record, LogError> {
        if self
            .chains
            .iter()
            .all(|chain| header.blocks.get(chain.index()).is_some_and(|block| block.bytes == 0))
        {
            let blocks = self.chains.iter().map(|chain| (chain, Vec::new())).collect();
            return Ok(Record { header: header.clone(), blocks });
        }
        self.log.read_record(header.slot(), header.hash(), self.chains).await
    }

    /// If the ledger has stopped, its error ends the node.
    async fn send(&self, step: Step) {
        _ = self.steps.send(step).await;
    }
}
