//! Turns executed batches into frames, and frames into a record. No I/O.
//!
//! Only [`Lister`] and [`Linker`] must see frames in order, and they do little. The costly step between them,
//! [`Draft::encode`], runs for several frames at once.

use crate::{faults::Faults, stage::Stage};
use flotilla_protocol::{
    Batch, Chain, EncodedPart, Epoch, Frame, FrameHeader, Key, PartInfo, Position, SlotEnv, Tip,
};
use foldhash::HashSet;
use rayon::prelude::*;
use std::time::Instant;

/// A frame with this many transactions would take one thread milliseconds, which every receipt waits for.
const PARALLEL_ENCODING: usize = 200;

/// Numbers a slot's frames, and lists each key that is read only once in the slot.
pub struct Lister {
    frame: u32,
    listed: HashSet<(Chain, Key)>,
}

pub struct Draft {
    batch: Batch,
    frame: u32,
}

pub type Body = Vec<(PartInfo, EncodedPart)>;

/// Chains frames and seals to the tip.
pub struct Linker {
    pub epoch: Epoch,
    pub tip: Tip,
}

impl Lister {
    pub fn new(tip: &Tip) -> Self {
        Self { frame: tip.position().index, listed: HashSet::default() }
    }

    pub fn draft(&mut self, mut batch: Batch) -> Draft {
        for (chain, changes) in &mut batch.changes {
            changes.reads.retain(|key| self.listed.insert((*chain, *key)));
        }
        self.frame += 1;
        Draft { batch, frame: self.frame - 1 }
    }

    pub fn next_slot(&mut self) {
        self.frame = 0;
        self.listed.clear();
    }
}

impl Draft {
    pub fn encode(self, faults: &Faults) -> Body {
        let (started, is_large) = (Instant::now(), self.batch.transactions.len() >= PARALLEL_ENCODING);
        let mut parts = self.batch.into_parts(self.frame);
        faults.corrupt(&mut parts);
        let body = if is_large {
            parts.into_par_iter().map(|part| part.encode()).collect()
        } else {
            parts.into_iter().map(|part| part.encode()).collect()
        };
        Stage::Encoding.record(started.elapsed());
        body
    }
}

impl Linker {
    pub fn frame(&mut self, body: Body, redo_cursor: u64) -> Frame {
        let (parts, body) = body.into_iter().unzip();
        let header = FrameHeader { epoch: self.epoch, position: self.tip.position(), redo_cursor, parts };
        self.tip.extend(&header).expect("the frame was made for this tip");
        Frame { header, body }
    }

    /// Returns the seal's place, and the slot that it opens.
    pub fn seal(&mut self, timestamp: u64) -> (Position, SlotEnv) {
        let position = self.tip.position();
        self.tip.seal(timestamp);
        (position, self.tip.env().clone())
    }
}
