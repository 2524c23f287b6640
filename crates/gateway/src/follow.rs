//! Applies the log's events, in order, on a thread of its own.
//!
//! For each event the state and the ledger change first, then waiting sends hear of it, and only then is the
//! new position published. So a client that has a receipt can read its effects, and a refusal that waits for
//! a position cannot overtake a receipt.

use crate::{Error, ledger::Inherited, mirror::Mirror, send::Sender};
use flotilla_log::{LogClient, LogError};
use flotilla_protocol::{
    EncodedPart, Event, Frame, FrameHash, LogIndex, Outline, PartInfo, Redo, RedoSource,
};
use futures::{FutureExt, StreamExt, future::ready, stream, stream::BoxStream};
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::{runtime::Handle, sync::oneshot};

/// A frame of this size is worth the wake-ups of reading it on another thread, ahead of its turn.
const LARGE_FRAME_BYTES: u64 = 128 << 10;
const EVENTS_AHEAD: usize = 8;
const ABANDONED_FRAMES_AHEAD: usize = 16;
const REREAD_PAUSE: Duration = Duration::from_millis(100);

pub type Events = BoxStream<'static, (LogIndex, Event)>;

/// Dropping the future stops the thread.
pub async fn follow(events: Events, mirror: Arc<Mirror>, sender: Arc<Sender>) -> Result<(), Error> {
    let runtime = Handle::current();
    let (mut failure, failed) = oneshot::channel();
    let run = move || {
        let error = runtime.block_on(async {
            tokio::select! {
                result = apply_all(events, &mirror, &sender) => result.err(),
                () = failure.closed() => None,
            }
        });
        _ = error.map(|error| failure.send(error));
    };
    std::thread::Builder::new().name("follower".into()).spawn(run).map_err(Error::Threads)?;
    Err(failed.await.unwrap_or(Error::FollowerPanicked))
}

async fn apply_all(events: Events, mirror: &Mirror, sender: &Sender) -> Result<(), Error> {
    let read = |(index, event): (LogIndex, Event)| {
        let parts = match event.clone() {
            Event::Frame(frame) if frame.header.body_bytes() >= LARGE_FRAME_BYTES => {
                tokio::task::spawn_blocking(move || Some(outline(&frame))).left_future()
            }
            _ => ready(Ok(None)).right_future(),
        };
        parts.map(move |parts| (index, event, parts))
    };
    let mut events = pin!(events.map(read).buffered(EVENTS_AHEAD));
    while let Some((index, event, parts)) = events.next().await {
        if let Event::Frame(frame) = &event {
            let slot = frame.header.position.slot;
            let parts = parts.map_err(|_| Error::FollowerPanicked)?.unwrap_or_else(|| outline(frame));
            sender.executed(&mirror.extend(frame, parts).map_err(|cause| Error::Frame { slot, cause })?);
        } else {
            if let Event::CaughtUp { redo: Some(redo), redo_cursor, .. } = &event {
                mirror.inherit(
                    revoked_by(redo, *redo_cursor, mirror.log()).await?,
                    redo.clone(),
                    *redo_cursor,
                );
            }
            mirror.observe(&event);
            sender.observe(&event);
        }
        mirror.reached(index);
    }
    Ok(())
}

/// The gateway answers nothing until it has these, since it would call them unknown, or even refused.
async fn revoked_by(redo: &Redo, cursor: u64, log: &LogClient) -> Result<Inherited, Error> {
    let frames = redo.remaining(cursor).filter_map(|source| match source {
        RedoSource::Abandoned { frame, .. } => Some(frame),
        RedoSource::Competing(_) => None,
    });
    let read = async |hash| match abandoned_frame(log, hash).await {
        Some(frame) => tokio::task::spawn_blocking(move || (hash, outline(&frame))).await,
        None => Ok((hash, Vec::new())),
    };
    let mut frames = pin!(stream::iter(frames).map(read).buffer_unordered(ABANDONED_FRAMES_AHEAD));
    let mut inherited = Inherited::default();
    while let Some(read) = frames.next().await {
        let (hash, parts) = read.map_err(|_| Error::FollowerPanicked)?;
        inherited.add(hash, &parts);
    }
    Ok(inherited)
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

/// The log checks a part's hash but not its contents. A part that a faulty builder garbled counts as empty
/// until the verifiers have its record dropped.
fn outline(frame: &Frame) -> Vec<Outline> {
    let position = frame.header.position;
    let outline = |(info, encoded): (&PartInfo, &EncodedPart)| {
        let fits = |part: &Outline| part.chain == info.chain && part.frame == position.index;
        encoded.outline().ok().filter(fits).unwrap_or_else(|| {
            tracing::error!(slot = position.slot, frame = position.index, chain = %info.chain, "garbled part");
            Outline::empty(info.chain, position.index)
        })
    };
    frame.header.parts.iter().zip(&frame.body).map(outline).collect()
}
