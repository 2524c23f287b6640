//! Reads a frame's parts, which is most of the work of following and needs no order.
//!
//! A frame usually comes while the log is still ordering it, and is read meanwhile.

use crate::Error;
use flotilla_protocol::{EncodedPart, Frame, Outline, PartInfo};
use futures::{
    FutureExt,
    future::{BoxFuture, ready, try_join_all},
};
use parking_lot::Mutex;
use std::{
    ops::Range,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

/// A smaller frame takes less time to read than to hand to another thread.
const SMALL_FRAME_BYTES: u64 = 32 << 10;
/// A frame is shared out among threads in runs of about this size, which take a millisecond each.
const RUN_BYTES: u32 = 128 << 10;
/// The follower reads a frame of one run itself, for as long as that takes one part in this many of its time.
const OWN_TIME_PARTS: u32 = 3;
/// The most frames that are read ahead of their commits, and the most bytes in each.
const EARLY_FRAMES: usize = 16;
const EARLY_FRAME_BYTES: u64 = 1 << 20;
/// One that has not been committed in this time gives up its place.
const EARLY_LIFETIME: Duration = Duration::from_secs(1);

type Reading = BoxFuture<'static, Result<Vec<Outline>, Error>>;

pub struct Outliners {
    /// Its threads read what the follower has no time for, oldest first. They are few, so that a redo's frames leave
    /// cores for the sockets.
    pool: Handle,
    /// Until then the follower itself reads only small frames.
    rested_at: Mutex<Instant>,
    /// They are known by address, so a committed frame gets only what was read from its own bytes.
    early: Mutex<Vec<(Weak<Frame>, Instant, Reading)>>,
}

impl Outliners {
    pub fn on(pool: Handle) -> Self {
        Self { pool, rested_at: Instant::now().into(), early: Mutex::default() }
    }

    /// Starts on a frame that may never be committed.
    pub fn expect(&self, frame: &Arc<Frame>) {
        if frame.header.body_bytes() <= EARLY_FRAME_BYTES {
            let mut early = self.early.lock();
            early.retain(|(_, came, _)| came.elapsed() < EARLY_LIFETIME);
            if early.len() < EARLY_FRAMES {
                early.push((Arc::downgrade(frame), Instant::now(), self.read(frame)));
            }
        }
    }

    fn read(&self, frame: &Arc<Frame>) -> Reading {
        let (bytes, began) = (frame.header.body_bytes(), Instant::now());
        if bytes < SMALL_FRAME_BYTES || bytes <= RUN_BYTES.into() && began >= *self.rested_at.lock() {
            let outlines = outline_run(frame, 0..frame.body.len());
            *self.rested_at.lock() = began + OWN_TIME_PARTS * began.elapsed();
            return ready(Ok(outlines)).boxed();
        }
        let start = |run| {
            let frame = frame.clone();
            self.pool.spawn_blocking(move || outline_run(&frame, run))
        };
        let started = try_join_all(runs(&frame.header.parts).map(start));
        started.map(|runs| Ok(runs.or(Err(Error::FollowerPanicked))?.into_iter().flatten().collect())).boxed()
    }

    fn take_early(&self, frame: &Arc<Frame>) -> Option<Reading> {
        let mut early = self.early.lock();
        let place = early.iter().position(|(read, ..)| read.as_ptr() == Arc::as_ptr(frame))?;
        Some(early.swap_remove(place).2)
    }

    /// Starts at once, without being polled.
    pub fn outline(&self, frame: Arc<Frame>) -> Reading {
        self.take_early(&frame).unwrap_or_else(|| self.read(&frame))
    }
}

fn runs(parts: &[PartInfo]) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let (start, mut bytes) = (end, 0u32);
        while bytes < RUN_BYTES && end < parts.len() {
            bytes = bytes.saturating_add(parts[end].bytes);
            end += 1;
        }
        (start < end).then_some(start..end)
    })
}

/// The log checks a part's hash but not its contents. A part that a faulty builder garbled counts as empty
/// until the verifiers have its record dropped.
fn outline_run(frame: &Frame, run: Range<usize>) -> Vec<Outline> {
    let position = frame.header.position;
    let outline = |(info, encoded): (&PartInfo, &EncodedPart)| {
        let fits = |part: &Outline| part.chain == info.chain && part.frame == position.index;
        encoded.outline().ok().filter(fits).unwrap_or_else(|| {
            tracing::error!(slot = position.slot, frame = position.index, chain = %info.chain, "garbled part");
            Outline::empty(info.chain, position.index)
        })
    };
    frame.header.parts.iter().zip(&frame.body).take(run.end).skip(run.start).map(outline).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_log::testing::made_up_frame;
    use flotilla_protocol::{Chain, Params, Part, RecordHeader, Tip};
    use futures::executor::block_on;

    #[test]
    fn a_committed_frame_gets_what_was_read_early_of_itself_and_not_of_a_rival() {
        let (params, chain) = (Params::default(), Chain::new(1).unwrap());
        let tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
        let rival = |_| {
            let dropped = (0..2_000).map(|_| rand::random::<[u8; 32]>().into()).collect();
            made_up_frame(
                &mut tip.clone(),
                1,
                0,
                [(chain, Part { dropped, ..Part::new(chain, 0) }.encode().1.0)],
            )
        };
        let pool = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (outliners, rivals) =
            (Outliners::on(pool.handle().clone()), Vec::from_iter((0..=EARLY_FRAMES).map(rival)));
        rivals.iter().for_each(|frame| outliners.expect(frame));
        for (earlier, frame) in rivals.into_iter().enumerate().rev() {
            assert_eq!(
                block_on(outliners.outline(frame.clone())).unwrap(),
                [frame.body[0].outline().unwrap()]
            );
            assert_eq!(outliners.early.lock().len(), earlier);
        }
    }
}
