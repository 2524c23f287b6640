//! Whether a line is overloaded, and how long it may then be.
//!
//! A long line is not overload: a burst, a takeover and a reorg each leave one, and it drains. Overload is a line
//! that stays long and does not shrink. Only then is it held to what has lately been served in [`TARGET_WAIT`],
//! so no rate or cost is assumed.

use std::time::Duration;

const TARGET_WAIT: Duration = Duration::from_millis(30);
/// Those who admit from afar aim to correct the line's length over this long. It must exceed the time that their
/// transactions take to arrive, or the length swings.
const CORRECTION_TIME: Duration = Duration::from_millis(60);
/// Metering ends once nothing has been refused for this long.
const LINGER: Duration = Duration::from_millis(500);
/// However little was served, an empty line may be sent something and a line of one may not. Costly transactions
/// can fill a hundred lines at once, and even two in each would be a backlog of seconds.
const LOWEST_LIMIT: f64 = 1.0 / 3.0;
/// A line no longer than this is only waiting for its turn.
const IDLE_LENGTH: f64 = 2.0;

/// What a line's meter needs to know of a window, apart from that line.
#[derive(Clone, Copy)]
pub struct Window {
    pub elapsed: Duration,
    pub grace: Duration,
    /// The fewest that a turn left waiting, in this line and all that share its room.
    pub shortest: usize,
    /// A backlog is draining, so a line that grows may only be waiting for that.
    pub is_draining: bool,
}

#[derive(Default)]
pub struct Meter {
    served: usize,
    /// How many more of this window's turns emptied the line than served only a part of it.
    emptied: i32,
    /// The fewest that a turn left waiting, in this window and in the one before.
    shortest: [Option<usize>; 2],
    /// In this window it would have grown, but could hold no more.
    has_overflowed: bool,
    growing_for: Duration,
    unpressed_for: Duration,
    limit: Option<f64>,
}

impl Meter {
    /// For a new line that takes a part of this one's traffic.
    pub fn offshoot(&self) -> Self {
        Self { limit: self.limit.map(|_| LOWEST_LIMIT), ..Self::default() }
    }

    pub fn is_on(&self) -> bool {
        self.limit.is_some()
    }

    pub fn is_full(&self, waiting: usize) -> bool {
        self.limit.is_some_and(|limit| waiting as f64 >= limit)
    }

    /// The transactions a second that bring a metered line to its limit, and keep it there.
    pub fn rate(&self, waiting: usize) -> Option<u32> {
        let limit = self.limit?;
        let correction = (limit - waiting as f64) / CORRECTION_TIME.as_secs_f64();
        Some((limit / TARGET_WAIT.as_secs_f64() + correction) as u32)
    }

    pub fn shortest(&self) -> usize {
        self.shortest[0].unwrap_or(0)
    }

    pub fn record(&mut self, served: usize, waiting: usize) {
        self.served += served;
        // A turn that had no room for it does not show that it is long enough to use its share of the turns.
        self.emptied += if waiting == 0 { 1 } else { -i32::from(served > 0) };
        self.shortest[0] = Some(self.shortest[0].map_or(waiting, |shortest| shortest.min(waiting)));
    }

    pub fn press(&mut self) {
        self.unpressed_for = Duration::ZERO;
    }

    pub fn overflow(&mut self) {
        self.has_overflowed = true;
    }

    /// A backlog no longer than `short` is never overload.
    pub fn end_window(&mut self, window: Window, short: usize) {
        let [shortest, previous] = self.shortest;
        self.shortest = [None, shortest];
        let (served, emptied) = (std::mem::take(&mut self.served), std::mem::take(&mut self.emptied));
        let prompt = served as f64 * TARGET_WAIT.div_duration_f64(window.elapsed);
        // `None`, for a window without a turn, is less than any length. Such a window says nothing of capacity.
        let is_long = shortest > Some(prompt.max(IDLE_LENGTH) as usize) && window.shortest > short;
        let has_overflowed = std::mem::take(&mut self.has_overflowed);
        let is_growing = is_long && (has_overflowed || shortest >= previous && !window.is_draining);
        self.growing_for = if is_growing { self.growing_for + crate::WINDOW } else { Duration::ZERO };
        self.unpressed_for += window.elapsed;
        if self.growing_for >= window.grace {
            self.press();
        } else if !self.is_on() || self.unpressed_for > LINGER {
            self.limit = None;
            return;
        }
        // A line that is mostly empty has room to spare, however little of what it was sent could run. And one slow
        // window must not close a line, which would then have too little to show what it can take.
        let carried = self.limit.unwrap_or(0.0) * if emptied > 0 { 2.0 } else { 0.75 };
        self.limit = Some(prompt.max(carried).max(LOWEST_LIMIT));
    }
}
