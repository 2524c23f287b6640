//! What a redo has written while it is halfway through an abandoned frame. No I/O.
//!
//! A frame lists net writes. So a key that one of its transactions changed, and a later one changed back, is owed only as
//! read. Between the two it has a value that the redo is going to overwrite, which no new transaction may see.

use super::{RedoStart, survey::fingerprint};
use flotilla_protocol::Batch;
use flotilla_view::ChainKey;
use foldhash::HashSet;
use std::ops::Range;

pub struct Halfway {
    /// The first place of each source, and the place after the last.
    boundaries: Vec<u64>,
    /// By fingerprint: all that has been written since the last boundary, and perhaps more.
    written: HashSet<u64>,
    /// Whether it is still in an abandoned frame that an earlier builder began.
    is_inherited: bool,
}

impl Halfway {
    pub fn new(RedoStart { redo, cursor, .. }: &RedoStart) -> Self {
        let starts = redo.placed().map(|(places, _)| places.start);
        let boundaries = Vec::from_iter(starts.chain([redo.transactions()]));
        Self { is_inherited: !boundaries.contains(cursor), boundaries, written: HashSet::default() }
    }

    /// The last that is not after this place.
    pub fn boundary_at(&self, place: u64) -> u64 {
        self.boundaries[self.boundaries.partition_point(|boundary| *boundary <= place) - 1]
    }

    pub fn is_boundary(&self, place: u64) -> bool {
        self.boundary_at(place) == place
    }

    /// Notes a frame that has moved the cursor so far, with its [writes](Self::writes_of).
    pub fn advance(&mut self, moved: Range<u64>, writes: impl IntoIterator<Item = u64>) {
        if self.boundary_at(moved.end) > moved.start {
            (self.written, self.is_inherited) = Default::default();
        }
        if !self.is_boundary(moved.end) {
            self.written.extend(writes);
        }
    }

    /// Takes what the open slot's frames from before this run wrote.
    pub fn inherit(&mut self, writes: Vec<u64>) {
        if self.is_inherited {
            self.written.extend(writes);
        }
    }

    pub fn writes_of(batch: &Batch) -> impl Iterator<Item = u64> {
        let chains = batch.changes.iter();
        chains.flat_map(|(chain, changes)| changes.writes.iter().map(|(key, _)| fingerprint(&(*chain, *key))))
    }

    #[inline]
    pub fn has_written(&self, key: &ChainKey) -> bool {
        !self.written.is_empty() && self.written.contains(&fingerprint(key))
    }
}
