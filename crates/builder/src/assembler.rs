//! Turns executed batches into frames, and frames into a record. No I/O.
//!
//! Only [`Lister`] and [`Linker`] must see frames in order, and they do little. The costly step between them,
//! [`Draft::encode`], runs for several frames at once.

use crate::{faults::Faults, stage::Stage};
use flotilla_protocol::{
    Batch, Chain, EncodedPart, Epoch, Frame, FrameHeader, Key, Part, PartInfo, Position, SlotEnv, Tip,
};
use foldhash::HashSet;
use std::time::Instant;

/// A frame gets a thread for each so many entries, which take about a millisecond. Every receipt waits for all of them.
const ENTRIES_PER_THREAD: usize = 200;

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
        let started = Instant::now();
        let mut parts = self.batch.into_parts(self.frame);
        faults.corrupt(&mut parts);
        let mut shares = share_out(parts);
        let encode =
            |(parts, body): &mut (Vec<Part>, Body)| body.extend(parts.drain(..).map(|part| part.encode()));
        rayon::in_place_scope(|scope| {
            let mut shares = shares.iter_mut();
            let own = shares.next();
            shares.for_each(|share| scope.spawn(|_| encode(share)));
            own.into_iter().for_each(encode);
        });
        let body = shares.into_iter().flat_map(|(_, body)| body).collect();
        Stage::Encoding.record(started.elapsed());
        body
    }
}

/// Runs of parts with about as many entries each, and room for their encodings.
fn share_out(parts: Vec<Part>) -> Vec<(Vec<Part>, Body)> {
    let entries: usize = parts.iter().map(|part| part.entries.len()).sum();
    // The next frame is executing meanwhile, and waits for any helper that loses its core.
    let count = (entries / ENTRIES_PER_THREAD).clamp(1, rayon::current_num_threads().div_ceil(3));
    let (mut shares, mut dealt) = (vec![(Vec::new(), Vec::new()); count], 0);
    for part in parts {
        let middle = dealt + part.entries.len() / 2;
        dealt += part.entries.len();
        shares[middle * count / (entries + 1)].0.push(part);
    }
    shares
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
