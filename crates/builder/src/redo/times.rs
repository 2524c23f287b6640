//! The timestamps that a redo's transactions ran under, which they get again. No I/O.
//!
//! So neither a deadline nor a time lock fails only because of a reorg. One that has stepped out gets a later time.

use super::RedoStart;
use flotilla_protocol::RedoSource;

pub struct Times {
    /// From which place on each timestamp holds.
    changes: Vec<(u64, u64)>,
    /// How far the first pass has come, and where it ends.
    place: u64,
    total: u64,
}

impl Times {
    pub fn new(start: &RedoStart) -> Self {
        let change =
            |(place, source)| if let RedoSource::Time(time) = source { Some((place, time)) } else { None };
        let changes = start.redo.timed(start.cursor).filter_map(change).collect();
        Self { changes, place: start.cursor, total: start.redo.transactions() }
    }

    pub fn reach(&mut self, place: u64) {
        self.place = self.place.max(place);
    }

    /// The least timestamp for the next transaction, until the first pass is over.
    pub fn next(&self) -> Option<u64> {
        let passed = self.changes.iter().take_while(|(place, _)| *place <= self.place);
        (self.place < self.total).then(|| passed.map(|(_, time)| *time).max().unwrap_or(0))
    }

    /// The first place that needs a later timestamp than this.
    pub fn end_of(&self, timestamp: u64) -> u64 {
        let later =
            self.changes.iter().find(|(_, time)| *time > timestamp).filter(|_| self.place < self.total);
        later.map_or(u64::MAX, |(place, _)| *place)
    }
}
