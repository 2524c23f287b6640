//! A builder's ordered, pipelined stream of frames and seals.
//!
//! A frame's shares are [spread](super::spread) with its offer to the [stream](flotilla_commit), whose choice lets the
//! builder go on. The frame is proposed too. No offer is repeated: the leader closes a stream that misses an item, and Raft
//! then orders that.
//!
//! While a stream chooses the items, no receipt waits for the ledger. So those that come while a proposal is on its way
//! share the next one, and its entry and syncs. Otherwise a proposal does not wait for earlier answers.
//!
//! The leader holds the proposal until it has rebuilt the body. If a proposal falls short, later ones repeat all items that
//! are not yet acknowledged, until one is taken whole. So proposals may be lost, pass each other or be repeated, and the
//! log still takes each item once and in order.
//!
//! No frame is taken on while most voters are too far behind to be sent its shares.

use super::{
    ATTEMPT_TIMEOUT, LogClient, LogError, early,
    spread::{self, spread},
    stores::Store,
};
use crate::{
    body::{Body, MAX_FRAME_BYTES},
    ledger::{Applied, Command, Item, MAX_COMMAND_BYTES, Rejection},
    messages::{Acked, FollowAcks, ItemPlace, Offer, PutBody, StoreError},
};
use bytes::Bytes;
use flotilla_commit::{Ack, Place, Span, Writer, WriterEffect, WriterInput};
use flotilla_probe::{Step, step};
use flotilla_protocol::{Branch, Epoch, ExtendError, Frame, FrameHash, Lease, Origins, Seal, codec};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use std::{
    collections::VecDeque,
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, mpsc, oneshot, watch},
    time::{Instant, sleep, timeout},
};

const QUEUE: usize = 16;
/// The most items that are neither chosen nor committed, and the most in one proposal.
const WINDOW: usize = 64;
/// The most that a proposal's items may take. The rest is for the command around them.
const PROPOSAL_BYTES: usize = MAX_COMMAND_BYTES - 64;
/// The most that the ledger lacks. That outlasts an election.
const MAX_OPEN: usize = 256;
const QUEUED_ACKS: usize = 256;
const MAX_PROPOSALS: usize = 16;
/// So many items are proposed without waiting, so that a slow ledger still keeps up.
const FULL_PROPOSAL: usize = 4;
/// Each waits for its commit, so these must outlast the longest write. Otherwise slow disks would look like silence.
const MAX_BEATS: usize = 512;
/// How often a frame that met a full log is offered again.
const FULL_PAUSE: Duration = Duration::from_millis(25);
/// How often it looks whether the voters have caught up with its shares.
const SHARES_PAUSE: Duration = Duration::from_millis(2);
/// Any proposal shows that the builder is alive, so a heartbeat this soon after one is left out.
const JUST_HEARD: Duration = Duration::from_millis(15);
const REFRESH_STORES: Duration = Duration::from_millis(250);
/// A builder whose frame the leader cannot take for this long gives up. No seal can pass that frame, so only a new epoch
/// lets finality go on.
const STALL: Duration = Duration::from_secs(3);
const RESENDS_AT_ONCE: usize = 4;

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
    Frame(Arc<Frame>, Arc<Origins>),
    Seal(Item),
    Flush(oneshot::Sender<()>),
}

/// An item that is not known to be committed, with its frame's hash and body.
struct Open {
    item: Item,
    body: Option<(FrameHash, Bytes)>,
    /// What the item takes in a proposal.
    bytes: usize,
}

impl Open {
    fn new(item: Item, body: Option<(FrameHash, Bytes)>) -> Self {
        Self { bytes: codec::encoded_len(&item), item, body }
    }
}

/// How many of these go in one proposal. That is at least one, which the leader may then refuse.
fn fitting<'a>(items: impl Iterator<Item = &'a Open>) -> usize {
    let mut bytes = 0;
    let fits = |(nth, item): &(usize, &Open)| {
        bytes += item.bytes;
        *nth == 0 || bytes <= PROPOSAL_BYTES
    };
    items.take(WINDOW).enumerate().take_while(fits).count()
}

/// Since when one leader has taken neither an item nor a body.
#[derive(Default)]
struct Stall(Option<(String, Instant)>);

impl Stall {
    /// Notes a refusal that took this long to come, and says whether to give up. What a leader cannot have spent on it
    /// was an outage, which counts for nothing.
    fn is_too_long(&mut self, leader: &str, waited: Duration) -> bool {
        self.0.take_if(|(refuser, _)| refuser != leader || waited > ATTEMPT_TIMEOUT);
        self.0.get_or_insert_with(|| (leader.into(), Instant::now())).1.elapsed() > STALL
    }
}

enum Answer {
    /// So many of the proposal's items are in the log.
    Accepted(usize),
    /// The leader could not take its frames, and said so after this long.
    Unready(Rejection, Duration),
    /// No leader answered.
    Outage,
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
    chosen: watch::Sender<FrameHash>,
    window_has_room: AtomicBool,
    disks_have_room: AtomicBool,
}

impl Appender {
    pub(super) fn start(log: LogClient, epoch: Epoch, smallest_coded: usize) -> Self {
        let ((inputs, queued), (acked, acks)) = (mpsc::channel(QUEUE), mpsc::channel(QUEUED_ACKS));
        let (failure, error) = watch::channel(None);
        let disks_have_room = log.0.stores.is_majority(|store| store.has_room.load(Relaxed)).into();
        let signals = Signals {
            heartbeat: Notify::new(),
            chosen: Default::default(),
            window_has_room: true.into(),
            disks_have_room,
        };
        let pipeline = Pipeline {
            log,
            epoch,
            smallest_coded,
            signals: signals.into(),
            last_proposal: Default::default(),
        };
        let appender = Self { inputs, error, signals: pipeline.signals.clone() };
        tokio::spawn(async move {
            let ended = tokio::select! {
                biased;
                () = failure.closed() => return,
                ended = pipeline.append(queued, acks) => ended,
                ended = pipeline.beat() => ended,
                never = pipeline.watch_stores() => match never {},
                () = pipeline.listen_for_acks(acked) => return,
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
        self.queue(Input::Frame(frame, origins.into())).await
    }

    /// Queues a seal.
    pub async fn seal(&self, seal: Seal) -> Result<(), AppendError> {
        self.queue(Input::Seal(Item::Seal(seal))).await
    }

    /// Tells the log that the builder is alive, ahead of anything queued.
    pub fn heartbeat(&self) {
        self.signals.heartbeat.notify_one();
    }

    /// Has the newest frame that a stream has chosen. The ledger will take that, and all before it.
    pub fn chosen(&self) -> watch::Receiver<FrameHash> {
        self.signals.chosen.subscribe()
    }

    /// Waits until everything queued so far is in the ledger.
    pub async fn flush(&self) -> Result<(), AppendError> {
        let (done, flushed) = oneshot::channel();
        self.queue(Input::Flush(done)).await?;
        match flushed.await {
            Ok(()) => Ok(()),
            Err(_) => Err(self.failed().await),
        }
    }

    /// False while too many slots are not final or too few voters are alive with room on their disks. Then make no frames,
    /// but go on sealing and sending heartbeats. A frame that meets a full log waits, and so does all behind it.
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
    smallest_coded: usize,
    signals: Arc<Signals>,
    last_proposal: parking_lot::Mutex<Option<Instant>>,
}

impl Pipeline {
    async fn append(
        &self,
        mut inputs: mpsc::Receiver<Input>,
        mut acks: mpsc::Receiver<Acked>,
    ) -> Result<(), AppendError> {
        // Items are numbered from 0. `open` holds those from number `committed` on.
        let (mut open, mut flushes) = (VecDeque::<Open>::new(), VecDeque::new());
        let (mut committed, mut proposed, mut proposals) = (0, 0usize, FuturesUnordered::new());
        let (mut fell_short, mut stall, mut writer) =
            (false, Stall::default(), Writer::new(Place::default()));
        // At most one, which the next proposal waits for. It says whether the stall is over.
        let mut remedy = FuturesUnordered::new();
        // Whether a stream, and not the ledger, was the last to let an item go.
        let mut is_streaming = false;
        loop {
            while let Some((_, done)) = flushes.pop_front_if(|(needed, _)| *needed <= committed) {
                _ = oneshot::Sender::send(done, ());
            }
            let taken = committed + open.len();
            let has_room = writer.in_flight() < WINDOW && open.len() < MAX_OPEN;
            let is_held_up = has_room && !spread::has_room(&self.log);
            let is_gathering = !inputs.is_empty() && has_room && !is_held_up;
            // A repeat that cannot hold them all would bring no news.
            let can_overlap =
                proposals.len() < MAX_PROPOSALS && (!fell_short || fitting(open.iter()) == open.len());
            let is_sealing = open.back().is_some_and(|last| last.body.is_none());
            let is_awaited = !is_streaming || fell_short || is_sealing || !flushes.is_empty();
            let has_news = can_overlap && taken >= proposed + if is_awaited { 1 } else { FULL_PROPOSAL };
            if !is_gathering && remedy.is_empty() && (has_news || !open.is_empty() && proposals.is_empty()) {
                let skipped = if fell_short || proposals.is_empty() { 0 } else { proposed - committed };
                let after = skipped.checked_sub(1).map(|last| ItemPlace::of(self.epoch, &open[last].item));
                let count = fitting(open.range(skipped..));
                let items = Vec::from_iter(open.range(skipped..).take(count).map(|it| it.item.clone()));
                let numbers = committed + skipped..committed + skipped + items.len();
                (proposed, *self.last_proposal.lock()) = (numbers.end, Some(Instant::now()));
                let proposal = self.propose(after, items);
                proposals.push(async move { proposal.await.map(|answer| (numbers, answer)) });
                continue;
            }
            tokio::select! {
                biased;
                Some(answer) = proposals.next() => match answer? {
                    (numbers, Answer::Accepted(accepted)) => {
                        fell_short = accepted < numbers.len();
                        // Each item names the one before, so the log has all that come before one that it has.
                        if accepted > 0 && numbers.start + accepted > committed {
                            let last = open.drain(..numbers.start + accepted - committed).next_back();
                            let end = last.expect("it took some").item.span(self.epoch).end;
                            is_streaming &= writer.step(WriterInput::Applied(end)).is_empty();
                            (committed, stall) = (numbers.start + accepted, Stall::default());
                        }
                    }
                    (_, Answer::Outage) => (fell_short, stall) = (true, Stall::default()),
                    (_, Answer::Unready(why, waited)) => {
                        if stall.is_too_long(self.log.0.leader.last_known().name(), waited) {
                            return Err(LogError::Refused(why).into());
                        }
                        remedy.push(match why {
                            Rejection::Lacks(frames) => {
                                let bodies = open.iter().filter_map(|it| it.body.clone());
                                let lacked = bodies.filter(|(hash, _)| frames.contains(hash));
                                self.resend(lacked.map(|(_, packed)| packed).collect()).left_future()
                            }
                            _ => sleep(FULL_PAUSE).map(|()| Ok(false)).right_future(),
                        });
                        // Those behind it cannot succeed, and the next repeats them all.
                        proposals.clear();
                    }
                },
                Some(is_over) = remedy.next() => if is_over? {
                    stall = Stall::default();
                },
                Some(Acked(ack)) = acks.recv() => is_streaming |= self.hear(ack, &mut writer, &open),
                () = async { sleep(SHARES_PAUSE).await }, if is_held_up => {}
                input = inputs.recv(), if has_room && !is_held_up => {
                    let next = match input {
                        None => return Ok(()),
                        Some(Input::Flush(done)) => {
                            flushes.push_back((taken, done));
                            continue;
                        }
                        Some(Input::Seal(item)) => self.send_seal(item),
                        Some(Input::Frame(frame, origins)) => self.send(&frame, origins, taken)?,
                    };
                    // The first says where the run begins. The writer asserts that the others come in turn.
                    let span = next.item.span(self.epoch);
                    if taken == 0 {
                        writer = Writer::new(span.place);
                    }
                    writer.step(WriterInput::Append(span));
                    open.push_back(next);
                }
            }
        }
    }

    /// Says whether that has chosen an item.
    fn hear<I>(
        &self,
        Ack { stream, voters, process, end, .. }: Ack<I>,
        writer: &mut Writer<Span>,
        open: &VecDeque<Open>,
    ) -> bool {
        let ack = Ack { stream, voters, process, end, items: Vec::new() };
        let [WriterEffect::Chosen(end)] = writer.step(WriterInput::Acked(ack))[..] else { return false };
        self.log.0.leader.seen.lock().1 = end;
        let mut chosen = open.iter().rev().filter(|it| it.item.span(self.epoch).place < end);
        if let Some((frame, _)) = chosen.find_map(|it| it.body.as_ref()) {
            self.signals.chosen.send_replace(*frame);
        }
        true
    }

    async fn listen_for_acks(&self, acked: mpsc::Sender<Acked>) {
        let listen = |store: Arc<Store>| {
            let acked = acked.clone();
            async move {
                loop {
                    early::receive(&store, &FollowAcks { with_items: false }, |ack| _ = acked.try_send(ack))
                        .await;
                }
            }
        };
        early::listen_to_all(&self.log, listen).await
    }

    fn send_seal(&self, item: Item) -> Open {
        for voter in self.log.0.stores.all().iter().filter(|store| store.votes() && store.takes_more()) {
            tokio::spawn(voter.put(Offer(self.epoch, item.clone()), 0));
        }
        Open::new(item, None)
    }

    fn send(&self, frame: &Frame, origins: Arc<Origins>, turn: usize) -> Result<Open, AppendError> {
        step(Step::Built(frame));
        let (body, hash) = (Body::pack(frame), frame.header.hash());
        if body.packed.len() > MAX_FRAME_BYTES {
            return Err(AppendError::Invalid(format!("a frame may take {MAX_FRAME_BYTES} bytes")));
        }
        self.log.0.unfinal.lock().insert(hash, &body);
        let item = Item::SentFrame { header: frame.header.clone().into(), origins };
        let is_coded = body.packed.len() >= self.smallest_coded;
        spread(&self.log, hash, &body.packed, &Offer(self.epoch, item.clone()), turn, is_coded);
        Ok(Open::new(item, Some((hash, body.packed))))
    }

    /// Sends the leader these whole bodies, and says whether that starts a [`Stall`] afresh: it took one, or it has gone.
    async fn resend(&self, bodies: Vec<Bytes>) -> Result<bool, AppendError> {
        let (stores, target) = (self.log.0.stores.all(), self.log.0.leader.last_known());
        let Some(leader) = stores.iter().find(|store| store.address.name == target.name()) else {
            return Ok(false);
        };
        let put = |packed: Bytes| {
            metrics::counter!("flotilla_log_resent_bodies_total", "from" => "builder").increment(1);
            let bytes = packed.len();
            tokio::spawn(leader.put(PutBody(packed), bytes))
        };
        let mut answers = stream::iter(bodies).map(put).buffer_unordered(RESENDS_AT_ONCE);
        let gone = async {
            sleep(STALL / 10).await;
            while timeout(STALL / 3, self.log.0.leader.finds(&target)).await == Ok(true) {
                sleep(STALL / 60).await;
            }
        };
        let (mut is_taken, mut gone) = (false, pin!(gone));
        loop {
            tokio::select! {
                biased;
                answer = answers.next() => match answer {
                    Some(Ok(Ok(()))) => is_taken = true,
                    Some(Ok(Err(StoreError::Invalid(cause)))) => return Err(AppendError::Invalid(cause)),
                    _ => return Ok(is_taken),
                },
                () = &mut gone => return Ok(true),
            }
        }
    }

    async fn propose(&self, after: Option<ItemPlace>, items: Vec<Item>) -> Result<Answer, AppendError> {
        let started = (!items.is_empty()).then(Instant::now);
        let (accepted, stopped, has_room) =
            match self.log.propose_after(after, Command::Append { epoch: self.epoch, items }).await {
                Ok(Applied::Appended { accepted, stopped, has_room }) => (accepted, stopped, has_room),
                Ok(_) | Err(LogError::Refused(Rejection::OtherStream)) => return Ok(Answer::Accepted(0)),
                Err(LogError::Unavailable) => return Ok(Answer::Outage),
                Err(LogError::Refused(why @ (Rejection::Lacks(_) | Rejection::DisksFull))) => {
                    return Ok(Answer::Unready(why, started.map_or(Duration::ZERO, |it| it.elapsed())));
                }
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
        Ok(Answer::Accepted(accepted))
    }

    /// Heartbeats overlap, so that the leader keeps hearing them while its disk is slow.
    async fn beat(&self) -> Result<(), AppendError> {
        let beat = |()| async {
            if self.last_proposal.lock().is_none_or(|sent| sent.elapsed() >= JUST_HEARD) {
                self.propose(None, Vec::new()).await?;
            }
            Ok(())
        };
        let wanted = stream::repeat(()).then(|()| self.signals.heartbeat.notified());
        wanted.map(Ok).try_for_each_concurrent(MAX_BEATS, beat).await
    }

    async fn watch_stores(&self) -> Infallible {
        loop {
            if self.log.log_nodes().await.is_ok() {
                self.signals.disks_have_room.store(self.log.0.stores.is_majority(Store::is_usable), Relaxed);
            }
            sleep(REFRESH_STORES).await;
        }
    }
}
