//! A builder's ordered, pipelined stream of frames and seals.
//!
//! Bodies are uploaded in parallel. As each item's turn comes it is proposed, without waiting for earlier answers. If a
//! proposal falls short, later ones repeat all items that are not yet acknowledged, until one is taken whole. So
//! proposals may be lost, pass each other or be repeated, and the log still takes each item once and in order.

use super::{
    LogClient, LogError,
    choice::Choice,
    stores::Store,
    upload::{Hedging, Upload},
};
use crate::{
    body::Body,
    ledger::{Applied, Command, Item, Rejection},
    messages::{ItemPlace, StoresUnder},
};
use flotilla_probe::{Step, step};
use flotilla_protocol::{Branch, Epoch, ExtendError, Frame, Lease, Origins, Seal};
use futures::{
    StreamExt, TryStreamExt,
    future::join_all,
    stream::{self, FuturesOrdered, FuturesUnordered},
};
use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, mpsc, oneshot, watch},
    time::{Instant, sleep},
};

const QUEUE: usize = 16;
/// The most items that are being uploaded or proposed at once.
const WINDOW: usize = 64;
const MAX_PROPOSALS: usize = 8;
/// How often a frame that met a full log is offered again.
const FULL_PAUSE: Duration = Duration::from_millis(25);
/// Any proposal shows that the builder is alive, so a heartbeat this soon after one is left out.
const JUST_HEARD: Duration = Duration::from_millis(15);
const REFRESH_STORES: Duration = Duration::from_millis(250);
/// A builder that cannot store a body for this long stops its heartbeats, so that a standby tries instead.
const STALL: Duration = Duration::from_secs(3);
/// After this long it asks whether the nodes answer at all. If too few do, their disks are not to blame, and it stops
/// its heartbeats at once.
const DOUBT: Duration = Duration::from_millis(400);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// Why an [`Appender`] has stopped. Items that it had queued may or may not be in the log; a follower tells.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    #[error("fenced by epoch {}", .0.epoch)]
    Fenced(Lease),
    /// The epoch still holds. Continue the new branch with a new appender.
    #[error("a reorg has begun branch {0}")]
    Reorged(Branch),
    #[error("the log refused an append: {0}")]
    Invalid(String),
}

impl From<LogError> for AppendError {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Refused(Rejection::Fenced(lease)) => Self::Fenced(lease),
            LogError::Refused(Rejection::Reorged(branch)) => Self::Reorged(branch),
            other => Self::Invalid(other.to_string()),
        }
    }
}

enum Input {
    Append(Unstored),
    Flush(oneshot::Sender<()>),
}

enum Unstored {
    Frame(Arc<Frame>, Arc<Origins>),
    Seal(Item),
}

/// Appends in one epoch. It rides out leader changes and full logs, and stops for good at its first error.
/// Dropping the last clone abandons whatever is still queued.
#[derive(Clone)]
pub struct Appender {
    inputs: mpsc::Sender<Input>,
    error: watch::Receiver<Option<AppendError>>,
    signals: Arc<Signals>,
}

struct Signals {
    heartbeat: Notify,
    window_has_room: AtomicBool,
    disks_have_room: AtomicBool,
}

impl Appender {
    pub(super) fn start(log: LogClient, epoch: Epoch, large_body: usize) -> Self {
        let (inputs, queued) = mpsc::channel(QUEUE);
        let (failure, error) = watch::channel(None);
        let safety = log.0.stores.safety();
        let disks_have_room = safety.is_met(&log.0.stores.all(), |store| store.has_room.load(Relaxed)).into();
        let signals = Signals { heartbeat: Notify::new(), window_has_room: true.into(), disks_have_room };
        let pipeline = Pipeline {
            log,
            epoch,
            large_body,
            hedging: Default::default(),
            signals: signals.into(),
            stalled_since: Default::default(),
            cut_off_since: Default::default(),
            last_proposal: Default::default(),
        };
        let own_inputs = inputs.downgrade();
        let appender = Self { inputs, error, signals: pipeline.signals.clone() };
        tokio::spawn(async move {
            let ended = tokio::select! {
                biased;
                () = failure.closed() => return,
                ended = pipeline.append(queued) => ended,
                ended = pipeline.beat() => ended,
                ended = pipeline.watch_stores() => ended,
                never = pipeline.confirm_changes(own_inputs) => match never {},
                never = pipeline.watch_reach() => match never {},
            };
            failure.send_replace(ended.err());
        });
        appender
    }

    /// Queues a frame, waiting only if the pipeline is full.
    pub async fn frame(&self, frame: Arc<Frame>) -> Result<(), AppendError> {
        self.sent_frame(frame, Origins::default()).await
    }

    /// The same, for a frame whose followers are to learn its origins.
    pub async fn sent_frame(&self, frame: Arc<Frame>, origins: Origins) -> Result<(), AppendError> {
        self.queue(Input::Append(Unstored::Frame(frame, origins.into()))).await
    }

    /// Queues a seal.
    pub async fn seal(&self, seal: Seal) -> Result<(), AppendError> {
        self.queue(Input::Append(Unstored::Seal(Item::Seal(seal)))).await
    }

    /// Tells the log that the builder is alive, ahead of anything queued.
    pub fn heartbeat(&self) {
        self.signals.heartbeat.notify_one();
    }

    /// Waits until everything queued so far is committed.
    pub async fn flush(&self) -> Result<(), AppendError> {
        let (done, flushed) = oneshot::channel();
        self.queue(Input::Flush(done)).await?;
        match flushed.await {
            Ok(()) => Ok(()),
            Err(_) => Err(self.failed().await),
        }
    }

    /// False while too many slots are not final or too few log nodes are alive with room on their disks.
    /// Then make no frames, but
    /// go on sealing and sending heartbeats. A frame that meets a full log waits, and so does all behind it.
    pub fn has_room(&self) -> bool {
        self.signals.window_has_room.load(Relaxed) && self.signals.disks_have_room.load(Relaxed)
    }

    /// Waits for the appender to stop.
    pub async fn failed(&self) -> AppendError {
        let error = self.error.clone().wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        error.unwrap_or_else(|| AppendError::Invalid("the runtime is shutting down".into()))
    }

    async fn queue(&self, input: Input) -> Result<(), AppendError> {
        match self.inputs.send(input).await {
            Ok(()) => Ok(()),
            Err(_) => Err(self.failed().await),
        }
    }
}

struct Pipeline {
    log: LogClient,
    epoch: Epoch,
    large_body: usize,
    hedging: parking_lot::Mutex<Hedging>,
    signals: Arc<Signals>,
    /// Since when the oldest upload has been the oldest.
    stalled_since: parking_lot::Mutex<Option<Instant>>,
    /// The start of the last stall in which too few nodes answered.
    cut_off_since: parking_lot::Mutex<Option<Instant>>,
    last_proposal: parking_lot::Mutex<Option<Instant>>,
}

impl Pipeline {
    async fn append(&self, mut inputs: mpsc::Receiver<Input>) -> Result<(), AppendError> {
        // A change of voters counts on each later epoch to store by it from the start.
        while self.log.log_nodes().await.is_err() {
            sleep(FULL_PAUSE).await;
        }
        let (mut uploads, mut proposals) = (FuturesOrdered::new(), FuturesUnordered::new());
        // Items are numbered from 0. `stored` holds those from number `committed` on that are ready to propose.
        let (mut stored, mut flushes) = (VecDeque::new(), VecDeque::new());
        let (mut taken, mut committed, mut proposed) = (0, 0, 0usize);
        let mut fell_short = false;
        loop {
            while let Some((_, done)) = flushes.pop_front_if(|(needed, _)| *needed <= committed) {
                _ = oneshot::Sender::send(done, ());
            }
            let news = proposed < committed + stored.len();
            if news && proposals.len() < MAX_PROPOSALS || !stored.is_empty() && proposals.is_empty() {
                let skipped = if fell_short || proposals.is_empty() { 0 } else { proposed - committed };
                let after = skipped.checked_sub(1).map(|last| ItemPlace::of(self.epoch, &stored[last]));
                let (first, items) = (committed + skipped, stored.range(skipped..).cloned().collect());
                proposed = committed + stored.len();
                *self.last_proposal.lock() = Some(Instant::now());
                proposals.push(async move {
                    self.propose(after, items).await.map(|accepted| (first..proposed, accepted))
                });
            }
            tokio::select! {
                biased;
                Some(answer) = proposals.next() => {
                    let (items, accepted) = answer?;
                    fell_short = accepted < items.len();
                    // Each item names the one before, so the log has all that come before one that it has.
                    let reached = if accepted > 0 { items.start + accepted } else { 0 };
                    committed += stored.drain(..reached.saturating_sub(committed)).count();
                }
                Some(item) = uploads.next() => {
                    stored.push_back(item?);
                    *self.stalled_since.lock() = (!uploads.is_empty()).then(Instant::now);
                }
                input = inputs.recv(), if taken - committed < WINDOW => match input {
                    None => return Ok(()),
                    Some(Input::Flush(done)) => flushes.push_back((taken, done)),
                    Some(Input::Append(input)) => {
                        self.stalled_since.lock().get_or_insert_with(Instant::now);
                        uploads.push_back(self.store(input, taken));
                        taken += 1;
                    }
                },
            }
        }
    }

    async fn store(&self, input: Unstored, turn: usize) -> Result<Item, AppendError> {
        match input {
            Unstored::Frame(frame, origins) => {
                step(Step::Built(&frame));
                let (body, hash) = (Body::pack(&frame), frame.header.hash());
                self.log.0.unfinal.lock().insert(hash, &body);
                let started = Instant::now();
                let (stores, leader) = (&self.log.0.stores, self.log.0.leader.last_known());
                let choice =
                    Choice { stores, safety: &stores.safety(), leader: leader.name(), frame: hash, turn };
                let upload =
                    Upload { choice, hedging: &self.hedging, body: body.packed, origins: origins.clone() };
                let holders = upload.run(self.large_body).await;
                metrics::histogram!("flotilla_log_upload_seconds").record(started.elapsed());
                let (header, holders) = (frame.header.clone().into(), holders.map_err(AppendError::Invalid)?);
                Ok(match origins.is_empty() {
                    true => Item::Frame { header, holders },
                    false => Item::SentFrame { header, holders, origins },
                })
            }
            Unstored::Seal(seal) => Ok(seal),
        }
    }

    /// How many of the items are now known to be in the log.
    async fn propose(&self, after: Option<ItemPlace>, items: Vec<Item>) -> Result<usize, AppendError> {
        let started = (!items.is_empty()).then(Instant::now);
        let (accepted, stopped, has_room) =
            match self.log.propose_after(after, Command::Append { epoch: self.epoch, items }).await {
                Ok(Applied::Appended { accepted, stopped, has_room }) => (accepted, stopped, has_room),
                Ok(_) | Err(LogError::Unavailable) => return Ok(0),
                Err(error) => return Err(error.into()),
            };
        if let Some(started) = started {
            metrics::histogram!("flotilla_log_ordering_seconds").record(started.elapsed());
        }
        self.signals.window_has_room.store(has_room, Relaxed);
        match stopped {
            None => {}
            Some(Rejection::Extend(ExtendError::NotAtTip)) if after.is_some() => {}
            Some(Rejection::WindowFull) => sleep(FULL_PAUSE).await,
            Some(rejection) => return Err(LogError::Refused(rejection).into()),
        }
        Ok(accepted)
    }

    /// Heartbeats overlap, so that the leader keeps hearing them while its disk is slow.
    async fn beat(&self) -> Result<(), AppendError> {
        let beat = |()| async {
            let needless = self.last_proposal.lock().is_some_and(|sent| sent.elapsed() < JUST_HEARD);
            let is_stuck = self.is_stalled() || self.is_cut_off();
            if !needless && (!is_stuck || !self.signals.disks_have_room.load(Relaxed)) {
                self.propose(None, Vec::new()).await?;
            }
            Ok(())
        };
        let wanted = stream::repeat(()).then(|()| self.signals.heartbeat.notified());
        wanted.map(Ok).try_for_each_concurrent(WINDOW, beat).await
    }

    fn is_stalled(&self) -> bool {
        self.stalled_since.lock().is_some_and(|since| since.elapsed() > STALL)
    }

    fn is_cut_off(&self) -> bool {
        let stalled_since = *self.stalled_since.lock();
        stalled_since.is_some() && stalled_since == *self.cut_off_since.lock()
    }

    async fn watch_reach(&self) -> Infallible {
        loop {
            sleep(DOUBT / 4).await;
            let Some(since) = self.stalled_since.lock().filter(|since| since.elapsed() > DOUBT) else {
                continue;
            };
            let stores = self.log.0.stores.all();
            let answers = join_all(stores.iter().map(|store| store.answers(PROBE_TIMEOUT))).await;
            let is_reached =
                self.log.0.stores.safety().is_met(&stores, |store| answers[usize::from(store.id)]);
            *self.cut_off_since.lock() = (!is_reached).then_some(since);
        }
    }

    /// While the log's nodes are changing, tells the leader once all frames that were stored before that are committed.
    async fn confirm_changes(&self, inputs: mpsc::WeakSender<Input>) -> Infallible {
        loop {
            sleep(REFRESH_STORES).await;
            let (safety, (done, flushed)) = (self.log.0.stores.safety(), oneshot::channel());
            if let Some(inputs) = inputs.upgrade().filter(|_| safety.change.is_some())
                && inputs.send(Input::Flush(done)).await.is_ok()
                && flushed.await.is_ok()
            {
                let request = StoresUnder { epoch: self.epoch, version: safety.version };
                _ = self.log.0.leader.call(&request, Duration::ZERO).await;
            }
        }
    }

    /// Fails if a frame is stuck at full disks. No seal can pass it, so only a new epoch lets finality go on.
    async fn watch_stores(&self) -> Result<(), AppendError> {
        loop {
            if self.log.log_nodes().await.is_ok() {
                let has_room = |store: &Store| store.alive.load(Relaxed) && store.has_room.load(Relaxed);
                let enough = self.log.0.stores.safety().is_met(&self.log.0.stores.all(), has_room);
                self.signals.disks_have_room.store(enough, Relaxed);
                let are_alive = self
                    .log
                    .0
                    .stores
                    .safety()
                    .is_met(&self.log.0.stores.all(), |store| store.alive.load(Relaxed));
                if !enough && are_alive && self.is_stalled() {
                    return Err(AppendError::Invalid("too few of its nodes have room for a frame".into()));
                }
            }
            sleep(REFRESH_STORES).await;
        }
    }
}
