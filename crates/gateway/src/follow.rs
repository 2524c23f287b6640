//! Applies the log's events, in order, on a thread of its own.
//!
//! For each event the state and the ledger change first, then waiting sends hear of it, and only then is the
//! new position published. So a client that has a receipt can read its effects, and a refusal that waits for
//! a position cannot overtake a receipt.

use crate::{Error, mirror::Mirror, send::Sender};
use flotilla_log::Select;
use flotilla_protocol::{EncodedPart, Event, Frame, LogIndex, Part, PartInfo};
use std::sync::Arc;
use tokio::{runtime::Handle, sync::oneshot};

/// Dropping the future stops the thread.
pub async fn follow(mirror: Arc<Mirror>, sender: Arc<Sender>) -> Result<(), Error> {
    let (mut follower, runtime) = (mirror.log().follow(Select::Frames), Handle::current());
    let (mut failure, failed) = oneshot::channel();
    let run = move || {
        let error = runtime.block_on(async {
            loop {
                let (index, event) = tokio::select! {
                    next = follower.next() => next,
                    () = failure.closed() => return None,
                };
                if let Err(error) = apply(&mirror, &sender, index, &event) {
                    return Some(error);
                }
            }
        });
        _ = error.map(|error| failure.send(error));
    };
    std::thread::Builder::new().name("follower".into()).spawn(run).map_err(Error::Threads)?;
    Err(failed.await.unwrap_or(Error::FollowerPanicked))
}

fn apply(mirror: &Mirror, sender: &Sender, index: LogIndex, event: &Event) -> Result<(), Error> {
    match event {
        Event::Frame(frame) => {
            let slot = frame.header.position.slot;
            let parts = mirror.extend(frame, decode(frame)).map_err(|cause| Error::Frame { slot, cause })?;
            sender.executed(parts);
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
