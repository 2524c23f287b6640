//! Applies the log's events, in order, in three stages that overlap.
//!
//! 1. [`parts`] are read ahead of their turn.
//! 2. The follower adds a frame to the ledger, and gives waiting sends their receipts.
//! 3. The [`state`] thread applies its writes, and only then publishes the new position.
//!
//! The follower has a thread of its own, which also reads the voters' streams. So a usual frame goes from those to its
//! receipts with no hand-off, each of which would wait for a core, and busy sockets do not put the gateway behind the log.
//!
//! Reads wait for the log's committed position, so a client that has a receipt can read its effects. A refusal
//! waits for a position too, so it cannot overtake a receipt.

mod extracts;
mod parts;
mod state;

use crate::{Error, ledger::Inherited, mirror::Mirror, send::Sender};
use alloy_primitives::map::B256Set;
use flotilla_log::{LogClient, LogError, Reached, Select};
use flotilla_protocol::{Event, Frame, FrameHash, LogIndex, Origins, Redo, RedoSource};
use futures::{
    FutureExt, StreamExt,
    future::{OptionFuture, ready},
    stream,
    stream::BoxStream,
};
use parts::Outliners;
use state::StateThread;
use std::{
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};

const EVENTS_AHEAD: usize = 8;
const ABANDONED_FRAMES_AHEAD: usize = 16;
const REREAD_PAUSE: Duration = Duration::from_millis(100);

pub type Events = BoxStream<'static, (LogIndex, Event)>;

/// Follows the log, unless `events` are given. Dropping the future stops the thread.
pub async fn follow(
    events: Option<Events>,
    mirror: Arc<Mirror>,
    sender: Arc<Sender>,
    cores: usize,
) -> Result<(), Error> {
    let (main, (mut ending, ended)) = (Handle::current(), oneshot::channel());
    if events.is_none() {
        // From this runtime, so that they do not count the follower's work.
        sender.followed.report_round_trips();
    }
    let run = move || {
        flotilla_net::host_calls_on(main);
        let follow = || {
            let mut pool = Builder::new_current_thread();
            let pool = pool.thread_name("outline").max_blocking_threads(cores.div_ceil(2).max(2)).build();
            let (pool, own) = (pool?, Builder::new_current_thread().enable_all().build()?);
            let outliners = Outliners::on(pool.handle().clone());
            let task = own.spawn(apply(events, mirror, sender, outliners));
            let result = own.block_on(async {
                tokio::select! {
                    result = task => result.unwrap_or(Err(Error::FollowerPanicked)),
                    () = ending.closed() => Ok(()),
                }
            });
            own.shutdown_background();
            Ok(result)
        };
        let result = follow().map_err(Error::Threads).flatten();
        _ = ending.send(result);
    };
    std::thread::Builder::new().name("follower".into()).spawn(run).map_err(Error::Threads)?;
    ended.await.unwrap_or(Err(Error::FollowerPanicked))
}

async fn apply(
    events: Option<Events>,
    mirror: Arc<Mirror>,
    sender: Arc<Sender>,
    outliners: Outliners,
) -> Result<(), Error> {
    let select = if sender.upstream.is_some() { Select::Extracts(sender.session()) } else { Select::Frames };
    let events =
        noting_ledger(events.unwrap_or_else(|| log_events(&sender.followed, select)), sender.clone());
    if select != Select::Frames {
        return extracts::apply_all(events, mirror, sender).await;
    }
    let read_early = sender.followed.early_frames().for_each(|frame| {
        outliners.expect(&frame);
        ready(())
    });
    tokio::select! {
        // What is committed goes first.
        biased;
        result = apply_all(events, &mirror, &sender, &outliners) => result,
        () = read_early => unreachable!("the sender holds the client"),
    }
}

fn log_events(log: &LogClient, select: Select) -> Events {
    // It starts before the wait, so that the gateway holds the slots that become final faster than chain nodes store them.
    let (log, follower) = (log.clone(), log.follow_ahead(select));
    let events = async move {
        log.await_restored_slots().await;
        stream::unfold(follower, async |mut follower| Some((follower.next().await, follower)))
    };
    stream::once(events).flatten().boxed()
}

/// Frames and seals that come ahead of the ledger leave the index where it was. Any voter may have told of them.
fn noting_ledger(events: Events, sender: Arc<Sender>) -> Events {
    let mut last = 0;
    let note = move |(index, event): &(LogIndex, Event)| {
        let may_be_ahead =
            matches!(event, Event::Frame(_) | Event::Extract(_) | Event::Origins(_) | Event::Sealed { .. });
        if std::mem::replace(&mut last, *index) != *index || !may_be_ahead {
            sender.hear_ledger();
        }
    };
    events.inspect(note).boxed()
}

async fn apply_all(
    events: Events,
    mirror: &Arc<Mirror>,
    sender: &Arc<Sender>,
    outliners: &Outliners,
) -> Result<(), Error> {
    let state = StateThread::start(mirror.clone(), sender.clone())?;
    let frame_seconds = metrics::histogram!("flotilla_gateway_stage_seconds", "stage" => "frame");
    let read = |(index, event): (LogIndex, Event)| {
        let arrived = Instant::now();
        let parts =
            if let Event::Frame(frame) = &event { Some(outliners.outline(frame.clone())) } else { None };
        OptionFuture::from(parts).map(move |parts| (index, event, parts, arrived))
    };
    let mut events = pin!(events.map(read).buffered(EVENTS_AHEAD));
    let (mut origins, mut reached) = (Arc::<Origins>::default(), Reached::default());
    while let Some((index, event, parts, arrived)) = events.next().await {
        reached.pass(index, &event);
        if let (Event::Frame(frame), Some(parts)) = (&event, parts) {
            let slot = frame.header.position.slot;
            let parts = mirror.extend(frame, parts?).map_err(|cause| Error::Frame { slot, cause })?;
            sender.executed(&parts, std::mem::take(&mut origins).as_ref());
            frame_seconds.record(arrived.elapsed());
            state.write(reached, parts).await?;
        } else if let Event::Origins(of_next) = event {
            origins = of_next;
        } else {
            origins = Arc::default();
            event.check_rules()?;
            if let Event::CaughtUp { redo: Some(redo), redo_cursor, .. } = &event {
                let revoked = revoked_by(redo, *redo_cursor, mirror.log(), outliners).await?;
                mirror.inherit(revoked, redo.clone(), *redo_cursor);
            }
            state.observe(reached, event).await?;
        }
    }
    Ok(())
}

/// The gateway answers nothing until it has these, since it would call them unknown, or even refused.
async fn revoked_by(
    redo: &Redo,
    cursor: u64,
    log: &LogClient,
    outliners: &Outliners,
) -> Result<Inherited, Error> {
    let frames = frames_owed(redo, cursor);
    let read = |hash| async move {
        let frame = abandoned_frame(log, hash).await?;
        Some((hash, outliners.outline(frame.clone()).await, frame))
    };
    let mut frames = pin!(stream::iter(frames).map(read).buffer_unordered(ABANDONED_FRAMES_AHEAD));
    let mut inherited = Inherited::default();
    while let Some(read) = frames.next().await {
        let Some((hash, parts, frame)) = read else { continue };
        inherited.add(hash, &parts?);
        inherited
            .parts
            .extend(frame.header.parts.iter().map(|info| info.chain).zip(frame.body.iter().cloned()));
    }
    Ok(inherited)
}

fn frames_owed(redo: &Redo, cursor: u64) -> B256Set {
    B256Set::from_iter(redo.remaining(cursor).filter_map(|(_, source)| match source {
        RedoSource::Abandoned { frame, .. } => Some(frame),
        _ => None,
    }))
}

/// `None` once the redo is final, when each of the frame's transactions has a new outcome.
async fn abandoned_frame(log: &LogClient, hash: FrameHash) -> Option<Arc<Frame>> {
    loop {
        match log.read_frame(hash).await {
            Ok(frame) => return Some(frame),
            Err(LogError::NotFound) => return None,
            Err(error) => tracing::warn!(%error, frame = %hash, "cannot read an abandoned frame"),
        }
        tokio::time::sleep(REREAD_PAUSE).await;
    }
}
