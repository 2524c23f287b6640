//! Applies the log's events, in order, on a thread of its own.
//!
//! For each event the state and the ledger change first, then waiting sends hear of it, and only then is the
//! new position published. So a client that has a receipt can read its effects, and a refusal that waits for
//! a position cannot overtake a receipt.

use crate::{Error, mirror::Mirror, send::Sender};
use flotilla_log::Select;
use flotilla_protocol::{EncodedPart, Event, Frame, LogIndex, Part, PartInfo};
use std::sync::Arc;
use tokio::sync::mpsc;

const EVENTS_AHEAD: usize = 64;

pub async fn follow(mirror: Arc<Mirror>, sender: Arc<Sender>) -> Result<(), Error> {
    let mut follower = mirror.log().follow(Select::Frames);
    let (events, mut queue) = mpsc::channel(EVENTS_AHEAD);
    let applier = tokio::task::spawn_blocking(move || {
        while let Some((index, event)) = queue.blocking_recv() {
            apply(&mirror, &sender, index, &event)?;
        }
        Ok(())
    });
    while events.send(follower.next().await).await.is_ok() {}
    applier.await?
}

fn apply(mirror: &Mirror, sender: &Sender, index: LogIndex, event: &Event) -> Result<(), Error> {
    match event {
        Event::Frame(frame) => {
            let slot = frame.header.position.slot;
            let parts = mirror.extend(frame, decode(frame)).map_err(|cause| Error::Frame { slot, cause })?;
            sender.executed(&parts);
        }
        event => {
            mirror.observe(event);
            sender.observe(event);
        }
    }
    mirror.reached(index);
    Ok(())
}

/// The log checks a part's hash but not its contents. A part that a faulty builder garbled counts as empty
/// until the verifiers have its record dropped.
fn decode(frame: &Frame) -> Vec<Part> {
    let position = frame.header.position;
    let decode = |(info, encoded): (&PartInfo, &EncodedPart)| {
        let fits = |part: &Part| part.chain == info.chain && part.frame == position.index;
        encoded.decode().ok().filter(fits).unwrap_or_else(|| {
            tracing::error!(slot = position.slot, frame = position.index, chain = %info.chain, "garbled part");
            Part::new(info.chain, position.index)
        })
    };
    frame.header.parts.iter().zip(&frame.body).map(decode).collect()
}
