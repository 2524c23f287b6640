//! The tasks behind one run of frames: publishing, heartbeats, and loading a redo.

use crate::{
    assembler::{Body, Linker, Lister, Share},
    effect::{Job, RunStart},
    failover::{self, HEARTBEAT_INTERVAL},
    faults::Faults,
    redo::{Chunk, Loader, OwedKeys, RedoStart},
    sequencer::{RunNews, Standing, seal_id},
    stage::Stage,
    trial::Attempt,
};
use flotilla_log::{AppendError, Appender, LogClient};
use flotilla_net::Alarm;
use flotilla_protocol::{Origins, Rules, Seal, Sealing, Settings, Slot};
use futures::{
    FutureExt, StreamExt,
    future::{join_all, ready},
    stream,
};
use std::{sync::Arc, time::Instant};
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot, watch},
    task::{JoinSet, spawn_blocking},
    time::sleep,
};

/// How many chunks of a redo wait for the sequencer to want them.
const LOADED: usize = 2;
/// How many frames are encoded at once.
const ENCODING: usize = 6;

/// What every run needs.
#[derive(Clone)]
pub struct Runner {
    pub runtime: Handle,
    pub alarm: Alarm,
    pub log: LogClient,
    pub loader: Loader,
    pub faults: Arc<Faults>,
    /// The most threads that encode one frame.
    pub encoders: usize,
    pub standing: watch::Receiver<Standing>,
}

/// Dropping it stops the run's tasks, and discards their news.
pub struct Run {
    /// The term bounds this by how far it runs ahead of the log.
    pub jobs: mpsc::UnboundedSender<Job>,
    pub news: mpsc::Receiver<RunNews>,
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
    Frame { body: Body, origins: Origins, redo_cursor: u64 },
    Seal { next_timestamp: u64, verified: Slot, settings: Option<Settings>, rules: Option<Rules> },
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
        let ((reporter, news), (loader, chunks)) = (mpsc::channel(4), mpsc::channel(LOADED));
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
        let runner = self.clone();
        tasks.spawn(self.alarm.guard(async move {
            let error = tokio::select! {
                Err(error) = runner.publish(linker, &appender, queued, &reporter) => error,
                error = appender.failed() => error,
                never = runner.beat(&appender, &reporter, has_room) => match never {},
            };
            // After a reorg or a fence the follower is about to say what comes next.
            if let AppendError::Invalid(_) = error {
                tracing::error!(%error, "giving the epoch up");
                _ = reporter.send(RunNews::Failed).await;
            }
        }));
        Run { jobs, news, redo: chunks, attempts, _tasks: tasks }
    }

    async fn publish(
        &self,
        mut linker: Linker,
        appender: &Appender,
        mut jobs: mpsc::UnboundedReceiver<Job>,
        reporter: &mpsc::Sender<RunNews>,
    ) -> Result<(), AppendError> {
        let mut lister = Lister::new(&linker.tip);
        let agreed_rules = self.log.agreed_rules(linker.tip.env().rules);
        let prepare = |job| match job {
            Job::Frame { id, batch, submitters, redo_cursor } => {
                let origins = submitters.into_origins(&batch);
                let shares = lister.draft(batch).share_out(&self.faults, self.encoders);
                encode(shares, origins)
                    .map(move |(body, origins)| (id, Step::Frame { body, origins, redo_cursor }))
                    .left_future()
            }
            Job::Seal { id, next_timestamp, verified, settings, rules } => {
                lister.next_slot();
                ready((id, Step::Seal { next_timestamp, verified, settings, rules })).right_future()
            }
        };
        let mut encoded = stream::poll_fn(|context| jobs.poll_recv(context)).map(prepare).buffered(ENCODING);
        while let Some((id, step)) = encoded.next().await {
            match step {
                Step::Frame { body, origins, redo_cursor } => {
                    let frame = linker.frame(body, redo_cursor);
                    _ = id.set(frame.header.hash());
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

/// Starts at once. The frame does not wait for its batch to be freed.
fn encode(shares: Vec<Share>, mut origins: Origins) -> impl Future<Output = (Body, Origins)> {
    let started = Instant::now();
    let start = |share: Share| {
        let (done, parts) = oneshot::channel();
        spawn_blocking(move || _ = done.send(share.encode()));
        parts
    };
    join_all(shares.into_iter().map(start)).map(move |shares| {
        Stage::Encoding.record(started.elapsed());
        let mut body = Body::new();
        for share in shares {
            let share = share.expect("an encoder has panicked");
            origins.add_digests(&share.digests);
            body.extend(share.body);
        }
        (body, origins)
    })
}
