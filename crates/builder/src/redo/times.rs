//! The timestamps that a redo's transactions ran under, which they get again. No I/O.
//!
//! So neither a deadline nor a time lock fails only because of a reorg. One that has stepped out gets the time
//! that the redo has reached.

use super::RedoStart;
use flotilla_protocol::RedoSource;

pub struct Times {
    /// From which place on each timestamp holds.
    changes: Vec<(u64, u64)>,
    /// How far the first pass has come, and the last place.
    place: u64,
    last: u64,
}

impl Times {
    pub fn new(start: &RedoStart) -> Self {
        let change =
            |(place, source)| if let RedoSource::Time(time) = source { Some((place, time)) } else { None };
        let changes = start.redo.timed(start.cursor).filter_map(change).collect();
        Self { changes, place: start.cursor, last: start.redo.transactions().saturating_sub(1) }
    }

    pub fn reach(&mut self, place: u64) {
        self.place = self.place.max(place.min(self.last));
    }

    /// The least timestamp for the next transaction.
    pub fn next(&self) -> u64 {
        let passed = self.changes.iter().take_while(|(place, _)| *place <= self.place);
        passed.map(|(_, time)| *time).max().unwrap_or(0)
    }

    /// The first place that needs a later timestamp than this.
    pub fn end_of(&self, timestamp: u64) -> u64 {
        self.changes.iter().find(|(_, time)| *time > timestamp).map_or(u64::MAX, |(place, _)| *place)
    }
}
