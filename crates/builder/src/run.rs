//! The tasks behind one run of frames: publishing, heartbeats, and loading a redo.

use crate::{
    assembler::{Encoded, Linker},
    effect::{Job, Packing, RunStart},
    failover::{self, HEARTBEAT_INTERVAL},
    faults::Faults,
    offload::offload,
    redo::{Chunk, Loader, OwedKeys, RedoStart},
    sequencer::{RunNews, Standing, seal_id},
    trial::Attempt,
};
use flotilla_log::{AppendError, Appender, LogClient};
use flotilla_net::Alarm;
use flotilla_protocol::{Origins, Rules, Seal, Sealing, Settings, Slot};
use futures::{
    FutureExt, StreamExt,
    future::{pending, ready},
    stream,
};
use std::{sync::Arc, time::Instant};
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
    time::sleep,
};

/// How many chunks of a redo wait for the sequencer to want them.
const LOADED: usize = 2;
/// How many reports wait for the sequencer before a worker does.
const NEWS: usize = 64;
/// How many of the sequencer's own frames are encoded at once.
const ENCODING: usize = 6;

/// What every run needs.
#[derive(Clone)]
pub struct Runner {
    pub runtime: Handle,
    pub alarm: Alarm,
    pub log: LogClient,
    pub loader: Loader,
    pub faults: Arc<Faults>,
    pub standing: watch::Receiver<Standing>,
}

/// Dropping it stops the run's tasks, and discards their news.
pub struct Run {
    /// The term bounds this by how far it runs ahead of the log.
    pub jobs: mpsc::UnboundedSender<Job>,
    pub news: mpsc::Receiver<RunNews>,
    pub reporter: mpsc::Sender<RunNews>,
    pub redo: mpsc::Receiver<Chunk>,
    /// One at a time.
    pub attempts: Option<mpsc::UnboundedSender<Attempt>>,
    _tasks: JoinSet<()>,
}

/// The reading of a redo's owed keys, which is under way or done. Dropping it stops it.
pub struct KeyReading {
    keys: oneshot::Receiver<OwedKeys>,
    _task: JoinSet<()>,
}

/// A [`Job`] whose encoding is done.
enum Step {
    Frame { encoded: Encoded, origins: Origins, redo_cursor: u64 },
    Seal { next_timestamp: u64, verified: Slot, settings: Option<Settings>, rules: Option<Rules> },
}

async fn report_choices(appender: &Appender, reporter: &mpsc::Sender<RunNews>) -> std::convert::Infallible {
    let mut chosen = appender.chosen();
    while chosen.changed().await.is_ok() {
        let frame = *chosen.borrow_and_update();
        _ = reporter.send(RunNews::Chosen(frame)).await;
    }
    pending().await
}

impl Runner {
    pub fn read_owed_keys(&self, redo: RedoStart) -> KeyReading {
        let ((done, keys), reading, mut task) =
            (oneshot::channel(), self.loader.clone().owed_keys(redo), JoinSet::new());
        task.spawn_on(self.alarm.guard(async move { _ = done.send(reading.await) }), &self.runtime);
        KeyReading { keys, _task: task }
    }

    /// `ahead` is of the same redo, from this cursor or an earlier one.
    pub fn start(&self, start: RunStart, ahead: Option<KeyReading>) -> Run {
        let _runtime = self.runtime.enter();
        let RunStart { epoch, tip, redo } = start;
        let (jobs, queued) = mpsc::unbounded_channel();
        let ((reporter, news), (loader, chunks)) = (mpsc::channel(NEWS), mpsc::channel(LOADED));
        let (appender, linker) = (self.log.appender(epoch), Linker { epoch, tip });
        // The term hears this before it makes a frame, which would stick.
        let has_room = appender.has_room();
        _ = reporter.try_send(RunNews::LogHasRoom(has_room));
        let mut tasks = JoinSet::new();
        if let Some(redo) = redo {
            let (reading, reporter) =
                (ahead.unwrap_or_else(|| self.read_owed_keys(redo.clone())), reporter.clone());
            let (surveyor, open_frames) = (self.loader.clone(), redo.open_frames.clone());
            tasks.spawn(self.alarm.guard(async move {
                let KeyReading { keys, _task } = reading;
                let inherited = surveyor.survey(&open_frames).await;
                if let Ok(mut keys) = keys.await {
                    keys.inherit(&inherited);
                    _ = reporter.send(RunNews::OwedKeys(keys)).await;
                }
            }));
            tasks.spawn(self.alarm.guard(self.loader.clone().load(redo, loader)));
        }
        let attempts = self.loader.court.clone().map(|court| {
            let (attempts, queued) = mpsc::unbounded_channel();
            tasks.spawn(self.alarm.guard(court.try_redo(queued, reporter.clone())));
            attempts
        });
        let (runner, for_workers) = (self.clone(), reporter.clone());
        tasks.spawn(self.alarm.guard(async move {
            let error = tokio::select! {
                Err(error) = runner.publish(linker, &appender, queued, &reporter) => error,
                error = appender.failed() => error,
                never = report_choices(&appender, &reporter) => match never {},
                never = runner.beat(&appender, &reporter, has_room) => match never {},
            };
            // After a reorg or a fence the follower is about to say what comes next.
            if let AppendError::Invalid(_) = error {
                tracing::error!(%error, "giving the epoch up");
                _ = reporter.send(RunNews::Failed).await;
            }
        }));
        Run { jobs, news, reporter: for_workers, redo: chunks, attempts, _tasks: tasks }
    }

    async fn publish(
        &self,
        mut linker: Linker,
        appender: &Appender,
        mut jobs: mpsc::UnboundedReceiver<Job>,
        reporter: &mpsc::Sender<RunNews>,
    ) -> Result<(), AppendError> {
        let agreed_rules = self.log.agreed_rules(linker.tip.env().rules);
        let prepare = |job| match job {
            Job::Frame { id, packing, submitters, redo_cursor } => {
                let (encoded, origins) = (self.encode(packing), submitters.into_origins());
                encoded.map(move |encoded| (id, Step::Frame { encoded, origins, redo_cursor })).left_future()
            }
            Job::Seal { id, next_timestamp, verified, settings, rules } => {
                ready((id, Step::Seal { next_timestamp, verified, settings, rules })).right_future()
            }
        };
        let mut encoded = stream::poll_fn(|context| jobs.poll_recv(context)).map(prepare).buffered(ENCODING);
        while let Some((id, step)) = encoded.next().await {
            match step {
                Step::Frame { encoded: Encoded { body, digests, keepsake }, mut origins, redo_cursor } => {
                    origins.add_digests(&digests);
                    let frame = linker.frame(body, redo_cursor);
                    _ = id.set(frame.header.hash());
                    keepsake.into_iter().for_each(|keepsake| self.loader.kept.keep(&frame.header, *keepsake));
                    metrics::counter!("flotilla_builder_frames_total").increment(1);
                    metrics::counter!("flotilla_builder_frame_bytes_total")
                        .increment(frame.header.body_bytes());
                    appender.sent_frame(frame.into(), origins).await?;
                }
                Step::Seal { next_timestamp, verified, settings, rules } => {
                    let old_rules = linker.tip.env().rules;
                    let sealing = Sealing { salt: rand::random::<[u8; 32]>().into(), verified };
                    let (position, rules) = (linker.tip.position(), rules.unwrap_or(*agreed_rules.borrow()));
                    let seal = Seal { position, next_timestamp, rules, sealing, settings };
                    linker.tip.apply_seal(seal);
                    let next = linker.tip.env().clone();
                    if next.rules != old_rules {
                        tracing::info!(slot = next.slot, rules = %next.rules, "moving to newer execution rules");
                    }
                    _ = id.set(seal_id(&next));
                    _ = reporter.send(RunNews::SlotOpened(next)).await;
                    appender.seal(seal).await?;
                }
            }
        }
        Ok(())
    }

    /// Starts at once.
    fn encode(&self, packing: Packing) -> impl Future<Output = Encoded> + use<> {
        let encoded = match packing {
            Packing::Begun(encoded) => encoded,
            Packing::Due(draft) => {
                let ((done, encoded), faults) = (oneshot::channel(), self.faults.clone());
                tokio::spawn(
                    self.alarm.guard(offload(move || draft.encode(&faults, None, |it| _ = done.send(it)))),
                );
                encoded
            }
        };
        // A panic stops the builder.
        async { if let Ok(encoded) = encoded.await { encoded } else { pending().await } }
    }

    async fn beat(
        &self,
        appender: &Appender,
        reporter: &mpsc::Sender<RunNews>,
        mut had_room: bool,
    ) -> std::convert::Infallible {
        loop {
            let has_room = appender.has_room();
            let mut standing = self.standing.borrow().clone();
            // Waiting for a full log is no sign of being stuck.
            standing.waiting_since.take_if(|_| !has_room);
            if failover::is_healthy(&standing, Instant::now()) {
                appender.heartbeat();
            }
            if has_room != had_room && reporter.try_send(RunNews::LogHasRoom(has_room)).is_ok() {
                had_room = has_room;
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }
}
