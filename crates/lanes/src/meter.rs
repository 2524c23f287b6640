//! Whether a line is overloaded, and how long it may then be.
//!
//! A long line is not overload: a burst, a takeover and a reorg each leave one, and it drains. Overload is a line
//! that stays long and does not shrink. Only then is it held to what has lately been served in [`TARGET_WAIT`],
//! so no rate or cost is assumed.

use std::time::Duration;

const TARGET_WAIT: Duration = Duration::from_millis(30);
/// Metering ends once nothing has been refused for this long.
const LINGER: Duration = Duration::from_millis(500);
/// The limit is at least this part of a short line, so that service is still there to be measured.
const LOWEST_LIMIT_PARTS: usize = 8;

#[derive(Default)]
pub struct Meter {
    served: usize,
    /// The fewest that a turn left waiting, in this window and in the one before.
    shortest: [Option<usize>; 2],
    growing_for: Duration,
    unpressed_for: Duration,
    limit: Option<usize>,
}

impl Meter {
    pub fn is_on(&self) -> bool {
        self.limit.is_some()
    }

    pub fn limit(&self) -> Option<usize> {
        self.limit
    }

    pub fn record(&mut self, served: usize, waiting: usize) {
        self.served += served;
        self.shortest[0] = Some(self.shortest[0].map_or(waiting, |shortest| shortest.min(waiting)));
    }

    pub fn press(&mut self) {
        self.unpressed_for = Duration::ZERO;
    }

    /// A line no longer than `short` is never overloaded. Nor is one that waits while others' backlog drains.
    pub fn end_window(&mut self, elapsed: Duration, grace: Duration, short: usize, is_draining: bool) {
        let [shortest, previous] = self.shortest;
        self.shortest = [None, shortest];
        let prompt =
            (std::mem::take(&mut self.served) as f64 * TARGET_WAIT.div_duration_f64(elapsed)) as usize;
        // `None`, for a window without a turn, is less than any length. Such a window says nothing of capacity.
        let is_growing = shortest > Some(prompt.max(short)) && shortest >= previous && !is_draining;
        self.growing_for =
            if is_growing { self.growing_for + elapsed.min(crate::WINDOW) } else { Duration::ZERO };
        self.unpressed_for += elapsed;
        if self.growing_for >= grace {
            self.press();
        } else if !self.is_on() || self.unpressed_for > LINGER {
            self.limit = None;
            return;
        }
        if shortest.is_some() {
            self.limit = Some(prompt.max(short / LOWEST_LIMIT_PARTS));
        }
    }
}
