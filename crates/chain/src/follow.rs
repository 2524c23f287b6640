//! Keeps a ledger up with the log. A task fetches records, a little ahead of the thread that applies them.

use crate::{
    Ledger, bookmark::Seen, error::Result, in_thread, intake::Intake, keeper::Keeper, ledger::block::Share,
    stored::Stored,
};
use flotilla_log::{Follower, LogClient, LogError, OtherHistory, RecordReader, Select};
use flotilla_protocol::{ChainRoots, ChainSet, Event, MAX_CHAINS, RecordHash, RecordHeader, Slot};
use flotilla_workers::Workers;
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{mpsc, watch},
    time::{sleep, timeout_at},
};

/// A slot takes three steps, so about two records wait at most.
const QUEUED_STEPS: usize = 6;
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);

enum Step {
    /// The log says that this record is final, and the steps so far have reached it.
    Base(Slot, RecordHash),
    CaughtUp,
    Apply(Arc<RecordHeader>, Vec<Share>),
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
    keeper: &Keeper,
    caught_up: watch::Sender<bool>,
    applied: watch::Sender<Slot>,
    publisher: Publisher,
    pause: impl Future<Output = Result<T>>,
) -> Result<(Ledger, T)> {
    if ledger.shards().is_empty() {
        return pause.await.map(|reason| (ledger, reason));
    }
    let (steps, queue) = mpsc::channel(QUEUED_STEPS);
    let workers = ledger.workers.clone();
    applied.send_replace(ledger.final_slot());
    let feed = Feed {
        log: &keeper.log,
        seen: &keeper.seen,
        records: RecordReader::new(keeper.log.clone()),
        intake: Intake::new(keeper, ledger.shards(), workers.clone()),
        workers,
        steps,
        applied: applied.clone(),
        final_slot: ledger.final_slot(),
        is_live: false,
    };
    // The thread stops once the feed is dropped.
    let fed = async {
        tokio::select! {
            never = feed.run() => match never {},
            reason = pause => reason,
        }
    };
    tokio::try_join!(in_thread(move || take_steps(ledger, queue, &applied, &caught_up, &publisher)), fed)
}

fn take_steps(
    mut ledger: Ledger,
    mut queue: mpsc::Receiver<Step>,
    applied: &watch::Sender<Slot>,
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
            Step::Apply(header, shares) => {
                ledger.apply_shares(&header, shares)?;
                applied.send_replace(header.slot());
                publisher.send_modify(|_| {});
                metrics::gauge!("flotilla_chain_sealed_slot").set(header.slot() as f64);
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

struct Feed<'a> {
    log: &'a LogClient,
    seen: &'a Seen,
    records: RecordReader,
    intake: Intake<'a>,
    workers: Arc<Workers>,
    steps: mpsc::Sender<Step>,
    /// The last slot that the ledger applied.
    applied: watch::Sender<Slot>,
    /// The ledger's, once it has taken the steps sent so far.
    final_slot: Slot,
    /// Whether events now come as they happen.
    is_live: bool,
}

impl Feed<'_> {
    /// A record may be abandoned before it is fetched. Following afresh then gives the branch that replaced it.
    async fn run(mut self) -> Infallible {
        loop {
            let Err(error) = self.follow().await;
            tracing::warn!(%error, final_slot = self.final_slot, "cannot read the next record from the log or its archive; following the log again");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn follow(&mut self) -> Result<Infallible, LogError> {
        let (mut follower, mut next) = (self.log.follow(Select::Records { after: self.final_slot }), None);
        loop {
            let event = match next.take() {
                Some(event) => event,
                None => follower.next().await.1,
            };
            if let Event::Sealed { record, .. } = &event {
                self.seen.note_seal(record);
                next = self.await_turn(record, &mut follower).await?;
            }
            self.observe(event).await?;
        }
    }

    /// Earlier slots become final meanwhile. Any other event ends the wait, and is returned.
    async fn await_turn(
        &mut self,
        header: &RecordHeader,
        follower: &mut Follower,
    ) -> Result<Option<Event>, LogError> {
        let is_late = !self.is_live || *self.applied.borrow() + 1 < header.slot();
        self.workers.begin(header.slot(), header.bytes(ChainSet::first(MAX_CHAINS)), is_late);
        let turn = self.intake.turn(header);
        if is_late || turn.is_zero() {
            return Ok(None);
        }
        let turn = tokio::time::Instant::now() + turn;
        while let Ok((_, event)) = timeout_at(turn, follower.next()).await {
            match event {
                Event::Verified { slot, .. } | Event::Final { slot } if slot < header.slot() => {
                    self.observe(event).await?
                }
                other => return Ok(Some(other)),
            }
        }
        Ok(None)
    }

    async fn observe(&mut self, event: Event) -> Result<(), LogError> {
        match event {
            Event::Start { base, .. } => {
                self.is_live = false;
                self.send(Step::Base(base.slot(), base.hash())).await
            }
            Event::CaughtUp { .. } => {
                self.is_live = true;
                self.send(Step::CaughtUp).await
            }
            Event::Sealed { record, .. } => {
                let shares = self.intake.take(&mut self.records, &record, !self.is_live).await?;
                self.send(Step::Apply(record, shares)).await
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
            | Event::Origins(_)
            | Event::Configured(_)
            | Event::Prioritised(_)
            | Event::Extract(_) => {}
        }
        Ok(())
    }

    /// If the ledger has stopped, its error ends the node.
    async fn send(&self, step: Step) {
        _ = self.steps.send(step).await;
    }
}
