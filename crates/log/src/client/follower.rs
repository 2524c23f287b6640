//! The log's events, in order.
//!
//! One loop takes the [notices](super::notices) that are pushed. Another gets the bodies of many frames at once, unless they
//! came [early](super::early), and hands the events over in order. Both are bounded, so a slow reader only falls behind, and if it falls too far it
//! starts again. It never passes from one history to another: a voter compares each stream with its own past, and a
//! new start is compared with the last final record.

use super::{
    LogClient, LogError, OtherHistory,
    chosen::{Chosen, News, Sealer},
    early::{Early, listen_to_all},
    notices::Notices,
    stores::Store,
};
use crate::{
    body::Body,
    ledger::{FrameRef, Notice, RESTORE_STRIDE},
    messages::{Acked, Cursor, FollowAcks, Gap, Lead},
};
use flotilla_protocol::{
    Epoch, Event, Extract, Frame, LogIndex, Origins, RecordHeader, Session, Slot, SlotEnv,
};
use futures::{FutureExt, Stream, StreamExt, future::Either, stream};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::{Semaphore, mpsc},
    time::{Instant, sleep},
};

const READY_EVENTS: usize = 64;
const QUEUED_NOTICES: usize = 4096;
/// The ledger gives an item whose acknowledgements are dropped.
const QUEUED_ACKS: usize = 256;
/// Bodies on their way share these places. One takes a place for each [`PLACE_BYTES`], and up to a 32nd of them.
/// A follower gets at most this many frames in a round trip, so it must be well over what a builder makes in one.
const FETCH_PLACES: u32 = 256;
const PLACE_BYTES: u64 = 128 << 10;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How long the leader's last push still shows that there is a leader.
const PULSE_LIFE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Select {
    /// Every event, starting from the newest final slot.
    Frames,
    /// The same, with this gateway's extract in place of each frame.
    Extracts(Session),
    /// No frames or heartbeats, starting from this final slot, however old.
    Records { after: Slot },
}

/// Follows the log in the background until dropped.
pub struct Follower {
    events: mpsc::Receiver<(LogIndex, Event)>,
    pulse: Arc<Mutex<Option<Pulse>>>,
    epoch: Epoch,
}

/// What the leader last said.
#[derive(Clone, Copy)]
struct Pulse {
    valid_until: Instant,
    epoch: Epoch,
    silence: Duration,
}

impl Follower {
    pub(super) fn start(log: LogClient, select: Select, is_ahead: bool) -> Self {
        let ((sender, events), (acked, acks)) = (mpsc::channel(READY_EVENTS), mpsc::channel(QUEUED_ACKS));
        let pulse = Arc::<Mutex<_>>::default();
        let alarm = log.0.alarm.clone();
        let feed = Feed {
            log,
            with_frames: !matches!(select, Select::Records { .. }),
            extracts: if let Select::Extracts(session) = select {
                Some((session, Arc::default()))
            } else {
                None
            },
            events: sender,
            pulse: pulse.clone(),
            early: Arc::default(),
            is_ahead,
        };
        tokio::spawn(alarm.guard(async move {
            tokio::select! {
                biased;
                () = feed.events.closed() => {}
                never = feed.log.read_leaders_clock(), if feed.with_frames && !feed.log.0.is_builder => match never {},
                other = feed.run(select, acks) => drop(feed.log.0.other_history.set(other)),
                () = feed.listen(), if feed.with_frames => {}
                () = feed.listen_for_acks(acked), if is_ahead => {}
            }
        }));
        Self { events, pulse, epoch: 0 }
    }

    /// Cancel-safe. Each live event has its own index. From a `Start` until its `CaughtUp` the index stays
    /// where it was, which at first is 0.
    pub async fn next(&mut self) -> (LogIndex, Event) {
        let Some((index, event)) = self.events.recv().await else { return std::future::pending().await };
        if let Event::Epoch(lease) | Event::CaughtUp { lease, .. } = &event {
            self.epoch = lease.epoch;
        }
        (index, event)
    }

    /// For how long the leader has heard nothing from the holder of the newest epoch that [`Self::next`] gave.
    /// Time without a leader does not count, and nor does this follower's own lag. `None` if the log has no
    /// leader, or has moved to a later epoch.
    pub fn builder_silence(&self) -> Option<Duration> {
        self.fresh_pulse().filter(|pulse| pulse.epoch == self.epoch).map(|pulse| pulse.silence)
    }

    fn fresh_pulse(&self) -> Option<Pulse> {
        self.pulse.lock().filter(|pulse| Instant::now() < pulse.valid_until)
    }
}

struct Feed {
    log: LogClient,
    with_frames: bool,
    /// It gives what a stream has chosen, ahead of the ledger.
    is_ahead: bool,
    events: mpsc::Sender<(LogIndex, Event)>,
    pulse: Arc<Mutex<Option<Pulse>>>,
    early: Arc<Early<Body>>,
    extracts: Option<(Session, Arc<Early<Extract>>)>,
}

/// With when it was heard of, unless it is a replay of the past.
type Queued = (LogIndex, News, Option<Instant>);

/// What the reader has been given.
#[derive(Clone)]
struct Progress {
    index: LogIndex,
    /// The final slot to start from, unless that is always the newest.
    base: Option<Slot>,
    /// From the newest final one on.
    records: BTreeMap<Slot, Arc<RecordHeader>>,
    /// When it last caught up.
    epoch: Option<Epoch>,
}

impl Progress {
    fn note(&mut self, index: LogIndex, event: &Event) {
        self.index = index;
        match event {
            Event::Start { base, .. } => self.records = [(base.slot(), base.clone())].into(),
            Event::Sealed { record, .. } => _ = self.records.insert(record.slot(), record.clone()),
            Event::CaughtUp { lease, .. } => self.epoch = Some(lease.epoch),
            Event::Final { slot } => {
                self.base = self.base.map(|_| *slot);
                self.records = self.records.split_off(slot);
            }
            _ => {}
        }
    }
}

impl Feed {
    async fn run(&self, select: Select, mut acks: mpsc::Receiver<Acked>) -> OtherHistory {
        let base = match select {
            Select::Frames | Select::Extracts(_) => None,
            Select::Records { after } => Some(after),
        };
        let mut progress = Progress { index: 0, base, records: BTreeMap::new(), epoch: None };
        loop {
            let (notices, queued) = mpsc::channel(QUEUED_NOTICES);
            let (given, acks) = (progress.clone(), &mut acks);
            let receive = async move {
                if let Err(other) = self.receive(&given, acks, &notices).await {
                    return other;
                }
                // The other loop ends once it has handed over what is queued.
                drop(notices);
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = self.deliver(queued, &mut progress) => {}
                other = receive => return other,
            }
            tracing::warn!("this follower fell too far behind the log, and starts again");
            metrics::counter!("flotilla_log_follower_restarts_total").increment(1);
        }
    }

    /// Returns when the leader no longer has the next notice.
    async fn receive(
        &self,
        given: &Progress,
        acks: &mut mpsc::Receiver<Acked>,
        out: &mpsc::Sender<Queued>,
    ) -> Result<(), OtherHistory> {
        let (reached, mut chosen) = self.introduce(given, out).await?;
        let pushes = Notices::new(&self.log, self.with_frames, reached);
        let mut pushes =
            std::pin::pin!(stream::unfold(pushes, |mut it| async { Some((it.next().await, it)) }));
        loop {
            while let Some((index, news, end)) = chosen.take() {
                self.log.0.leader.seen.lock().1 = end;
                for news in news {
                    _ = out.send((index, news, Some(Instant::now()))).await;
                }
            }
            let push = tokio::select! {
                biased;
                Some(push) = pushes.next() => push,
                Some(Acked(ack)) = acks.recv() => {
                    chosen.hear(ack);
                    continue;
                }
            };
            let (notices, lead) = match push {
                Ok(news) => news,
                Err(Gap::TooFarBehind) => return Ok(()),
                Err(Gap::OtherHistory) => return Err(OtherHistory::Events),
            };
            if let Some(Lead { epoch, silence, confirmed }) = lead {
                *self.pulse.lock() = Some(Pulse { valid_until: Instant::now() + PULSE_LIFE, epoch, silence });
                self.log.0.confirmations.lock().pushed = confirmed;
            }
            let heard = Some(Instant::now());
            for (index, notice) in notices {
                let notice = chosen.notice(index, notice).or(Err(OtherHistory::Events))?;
                _ = out.send((index, News::Notice(notice), heard)).await;
            }
        }
    }

    /// Fails unless a new start goes on from what the reader has been `given`.
    async fn compare(&self, given: &Progress, replay: &[Notice]) -> Result<(), OtherHistory> {
        let (
            Some(Notice::Other(Event::Start { base, .. })),
            Some(Notice::Other(Event::CaughtUp { lease, .. })),
        ) = (replay.first(), replay.last())
        else {
            return Err(OtherHistory::Events);
        };
        if let Some(last_final) = given.records.values().next().filter(|&last| last != base) {
            self.log.confirm_final(last_final.slot(), last_final.hash()).await?;
        }
        // Even a restore that loses no final slot starts the placement's versions again.
        let is_restored =
            given.epoch.is_some_and(|epoch| epoch / RESTORE_STRIDE != lease.epoch / RESTORE_STRIDE);
        if is_restored { Err(OtherHistory::Restored) } else { Ok(()) }
    }

    /// Sends everything from `Start` to `CaughtUp`, and returns where that leads.
    async fn introduce(
        &self,
        given: &Progress,
        out: &mpsc::Sender<Queued>,
    ) -> Result<(Cursor, Chosen), OtherHistory> {
        let (index, base) = (given.index, given.base);
        let send = async |event| _ = out.send((index, News::Notice(Notice::Other(event)), None)).await;
        let (replay, reached) = persist(|| self.log.replay(self.with_frames)).await;
        self.compare(given, &replay).await?;
        let chosen = Chosen::after(&replay, reached.index);
        for notice in replay {
            match notice {
                Notice::Other(Event::Start { base: newest, open }) => match base {
                    Some(base) if base != newest.slot() => {
                        self.history(base, &newest, open, out, index).await?
                    }
                    _ => send(Event::Start { base: newest, open }).await,
                },
                Notice::Other(Event::CaughtUp { .. }) => {
                    _ = out.send((reached.index, News::Notice(notice), Some(Instant::now()))).await
                }
                _ => _ = out.send((index, News::Notice(notice), None)).await,
            }
        }
        Ok((reached, chosen))
    }

    /// Starts at `base`, and leads through each final slot to `newest`, on top of which `open` opens.
    async fn history(
        &self,
        base: Slot,
        newest: &RecordHeader,
        open: SlotEnv,
        out: &mpsc::Sender<Queued>,
        index: LogIndex,
    ) -> Result<(), OtherHistory> {
        if base > newest.slot() {
            return Err(OtherHistory::Ahead { slot: base, finalized: newest.slot() });
        }
        let read =
            |slot| persist(move || async move { self.log.header(slot).await?.ok_or(LogError::NotFound) });
        let mut slots = std::pin::pin!(stream::iter(base..=newest.slot()).map(read).buffered(8).peekable());
        while let Some(info) = slots.next().await {
            let next = slots.as_mut().peek().await.map_or(&open, |next| &next.header.env).clone();
            let slot = info.header.slot();
            let events = match info.roots {
                Some(roots) if slot > base => vec![
                    Event::Sealed { record: info.header, next },
                    Event::Verified { slot, roots },
                    Event::Final { slot },
                ],
                _ => vec![Event::Start { base: info.header, open: next }],
            };
            for event in events {
                _ = out.send((index, News::Notice(Notice::Other(event)), None)).await;
            }
        }
        Ok(())
    }

    /// Returns when the notices end, a body is no longer on the log, or a seal is not the ledger's.
    async fn deliver(&self, mut notices: mpsc::Receiver<Queued>, progress: &mut Progress) {
        let (origins, mut sealer) = (Mutex::new(Arc::default()), Sealer::default());
        let complete = |(index, news, heard)| {
            let of_next = if let News::Notice(Notice::Other(Event::Origins(of_next))) = &news {
                of_next.clone()
            } else {
                Arc::default()
            };
            let origins = std::mem::replace(&mut *origins.lock(), of_next);
            async move {
                let notice = match news {
                    News::Notice(notice) => notice,
                    News::Seal(seal) => return Some((index, Either::Right(seal), heard)),
                };
                let event = match (notice, &self.extracts) {
                    (Notice::Frame(frame), None) => Event::Frame(self.frame(&frame, heard).await?),
                    (Notice::Frame(frame), Some(_)) => {
                        Event::Extract(self.extract(&frame, origins, heard).await?.into())
                    }
                    (Notice::Other(event), _) => event,
                };
                Some((index, Either::Left(event), heard))
            }
        };
        let bytes = |(_, news, _): &Queued| {
            if let News::Notice(Notice::Frame(frame)) = news { frame.bytes } else { 0 }
        };
        let notices = stream::poll_fn(|context| notices.poll_recv(context));
        let mut events = std::pin::pin!(fetch_ahead(notices, bytes, complete));
        while let Some(Some((index, event, heard))) = events.next().await {
            let event = match event {
                Either::Right(seal) => sealer.seal(seal),
                Either::Left(Event::Sealed { record, .. }) if sealer.has_sealed(record.slot()) => {
                    (progress.records.get(&record.slot()) == Some(&record)).then_some(Event::Heartbeat)
                }
                Either::Left(event) => Some(event).inspect(|event| {
                    if self.is_ahead {
                        sealer.pass(event)
                    }
                }),
            };
            let Some(event) = event else { return };
            self.early.note_progress(heard);
            self.extracts.iter().for_each(|(_, early)| early.note_progress(heard));
            if let (Event::Frame(_) | Event::Extract(_), Some(heard)) = (&event, heard) {
                metrics::histogram!("flotilla_log_body_wait_seconds").record(heard.elapsed());
            }
            progress.note(index, &event);
            if let Event::Final { slot } = event {
                self.log.0.unfinal.lock().release(slot);
            }
            _ = self.events.send((index, event)).await;
        }
    }

    async fn frame(&self, frame: &FrameRef, heard: Option<Instant>) -> Option<Arc<Frame>> {
        if let Some(own) = self.log.0.unfinal.lock().get(&frame.hash) {
            return Some(own.frame);
        }
        let fetch = async {
            self.early.overdue(frame, heard).await;
            Some(self.fetch(frame, || self.log.fetch_body(frame)).await?.frame)
        };
        tokio::select! {
            biased;
            body = self.early.claim(frame.hash) => {
                self.log.0.unfinal.lock().insert(frame.hash, &body);
                Some(body.frame)
            }
            fetched = fetch => fetched,
        }
    }

    async fn extract(
        &self,
        frame: &FrameRef,
        origins: Arc<Origins>,
        heard: Option<Instant>,
    ) -> Option<Extract> {
        let (session, early) = self.extracts.as_ref()?;
        let pushed =
            early.claim(frame.hash).map(|extract| origins.agree_with(&extract, *session).then_some(extract));
        let fetch = async {
            early.overdue(frame, heard).await;
            self.fetch(frame, || self.log.fetch_extract(frame, origins.clone(), *session, heard.is_none()))
                .await
        };
        tokio::select! {
            biased;
            Some(extract) = pushed => Some(extract),
            fetched = fetch => fetched,
        }
    }

    async fn listen_for_acks(&self, acked: mpsc::Sender<Acked>) {
        let listen = |store: Arc<Store>| {
            let (early, acked, request) =
                (self.early.clone(), acked.clone(), FollowAcks { with_items: true });
            async move { early.subscribe(&store, request, |ack| _ = acked.try_send(ack)).await }
        };
        listen_to_all(&self.log, listen).await
    }

    async fn listen(&self) {
        match &self.extracts {
            Some((session, early)) => {
                listen_to_all(&self.log, |store| early.clone().listen(store, *session)).await
            }
            None => {
                let assembler = Arc::<Mutex<_>>::default();
                listen_to_all(&self.log, |store| {
                    self.early.clone().listen(store, assembler.clone(), self.log.clone())
                })
                .await
            }
        }
    }

    /// `None` once the frame is no longer on the log.
    async fn fetch<T, F: Future<Output = Result<T, LogError>>>(
        &self,
        frame: &FrameRef,
        attempt: impl Fn() -> F,
    ) -> Option<T> {
        loop {
            if let Ok(fetched) = attempt().await {
                return Some(fetched);
            }
            // The ledger may have yet to list a frame that came ahead of it.
            let is_due = !self.is_ahead || self.log.status().await.is_ok_and(|it| it.sealed >= frame.slot);
            if is_due && let Ok(None) = self.log.locate(frame.hash).await {
                return None;
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Gives what `fetch` makes of each item, in order, with as many under way as have places.
fn fetch_ahead<T, F: Future>(
    items: impl Stream<Item = T>,
    bytes: impl Fn(&T) -> u64,
    fetch: impl Fn(T) -> F,
) -> impl Stream<Item = F::Output> {
    let places = Arc::new(Semaphore::new(FETCH_PLACES as usize));
    // Places are taken in order, so that later items cannot hold those that the next one needs.
    let placed = items.then(move |item| {
        let count = bytes(&item).div_ceil(PLACE_BYTES).clamp(1, (FETCH_PLACES / 32).into());
        places.clone().acquire_many_owned(count as u32).map(|held| (item, held))
    });
    let fetching = placed.map(move |(item, held)| fetch(item).map(|fetched| (fetched, held)));
    fetching.buffered(FETCH_PLACES as usize).map(|(fetched, _held)| fetched)
}

pub(super) async fn persist<T, F: Future<Output = Result<T, LogError>>>(attempt: impl Fn() -> F) -> T {
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => tracing::warn!(%error, "cannot follow the log; trying again"),
        }
        sleep(RETRY_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_far_follower_outruns_a_builders_small_frames_and_fetches_few_large_ones_at_once() {
        const ROUND_TRIP: Duration = Duration::from_millis(250);
        for (bytes, at_once) in [(1_000, 256), (8 << 20, 32)] {
            let started = Instant::now();
            let fetched =
                fetch_ahead(stream::iter(0..1_024), |_| bytes, |nth| sleep(ROUND_TRIP).map(move |()| nth));
            assert!(fetched.collect::<Vec<_>>().await.into_iter().eq(0..1_024));
            assert_eq!(started.elapsed().as_millis() / ROUND_TRIP.as_millis(), 1_024 / at_once);
        }
    }
}
