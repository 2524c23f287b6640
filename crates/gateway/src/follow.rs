//! Applies the log's events, in order, on a thread of its own.
//!
//! For each event the state and the ledger change first, then waiting sends hear of it, and only then is the
//! new position published. So a client that has a receipt can read its effects, and a refusal that waits for
//! a position cannot overtake a receipt.

use crate::{Error, mirror::Mirror, send::Sender};
use flotilla_log::{Follower, Select};
use flotilla_protocol::{EncodedPart, Event, Frame, LogIndex, Outline, PartInfo};
use futures::{FutureExt, StreamExt, future::ready, stream};
use std::{pin::pin, sync::Arc};
use tokio::{runtime::Handle, sync::oneshot};

/// A frame of this size is worth the wake-ups of reading it on another thread, ahead of its turn.
const LARGE_FRAME_BYTES: u64 = 128 << 10;
const EVENTS_AHEAD: usize = 8;

/// Dropping the future stops the thread.
pub async fn follow(mirror: Arc<Mirror>, sender: Arc<Sender>) -> Result<(), Error> {
    let (follower, runtime) = (mirror.log().follow(Select::Frames), Handle::current());
    let (mut failure, failed) = oneshot::channel();
    let run = move || {
        let error = runtime.block_on(async {
            tokio::select! {
                result = apply_all(follower, &mirror, &sender) => result.err(),
                () = failure.closed() => None,
            }
        });
        _ = error.map(|error| failure.send(error));
    };
    std::thread::Builder::new().name("follower".into()).spawn(run).map_err(Error::Threads)?;
    Err(failed.await.unwrap_or(Error::FollowerPanicked))
}

async fn apply_all(follower: Follower, mirror: &Mirror, sender: &Sender) -> Result<(), Error> {
    let events = stream::unfold(follower, async |mut follower| Some((follower.next().await, follower)));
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
            mirror.observe(&event);
            sender.observe(&event);
        }
        mirror.reached(index);
    }
    Ok(())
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
