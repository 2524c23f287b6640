//! Turns executed batches into frames, and frames into a record. No I/O.

use crate::faults::Faults;
use flotilla_protocol::{Batch, Epoch, Frame, FrameHeader, Key, Part, Position, SlotEnv, Tip};
use foldhash::HashSet;
use rayon::prelude::*;
use std::sync::Arc;

/// A frame of fewer transactions is encoded on one thread.
const PARALLEL_FROM: usize = 512;

pub struct Assembler {
    epoch: Epoch,
    tip: Tip,
    /// By chain index, the keys that this run has listed in the open slot.
    listed: Vec<HashSet<Key>>,
    faults: Arc<Faults>,
}

impl Assembler {
    pub fn new(epoch: Epoch, tip: Tip, faults: Arc<Faults>) -> Self {
        let listed = vec![HashSet::default(); tip.record().blocks.len()];
        Self { epoch, tip, listed, faults }
    }

    pub fn frame(&mut self, batch: Batch, redo_cursor: u64) -> Frame {
        let position = self.tip.position();
        let parts_per_job = if batch.transactions.len() < PARALLEL_FROM { usize::MAX } else { 4 };
        let mut parts = batch.into_parts(position.index);
        self.faults.corrupt(&mut parts);

        let mut parts = parts.into_iter().peekable();
        let with_listed =
            self.listed.iter_mut().enumerate().filter_map(|(index, listed)| {
                Some((parts.next_if(|part| part.chain.index() == index)?, listed))
            });
        let encode = |(mut part, listed): (Part, &mut HashSet<Key>)| {
            part.changes.reads.retain(|key| listed.insert(*key));
            listed.extend(part.changes.writes.iter().map(|(key, _)| *key));
            part.encode()
        };
        let (parts, body) =
            with_listed.collect::<Vec<_>>().into_par_iter().with_min_len(parts_per_job).map(encode).unzip();

        let header = FrameHeader { epoch: self.epoch, position, redo_cursor, parts };
        self.tip.extend(&header).expect("the frame was made for this tip");
        Frame { header, body }
    }

    /// Returns the seal's place, and the slot that it opens.
    pub fn seal(&mut self, timestamp: u64) -> (Position, SlotEnv) {
        let position = self.tip.position();
        self.tip.seal(timestamp);
        self.listed.iter_mut().for_each(HashSet::clear);
        (position, self.tip.env().clone())
    }
}
