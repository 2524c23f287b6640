//! One line, and what its past turns say about its next.

use crate::meter::{Meter, Window};

/// No backlog this short is overload. A throttled line's transactions cost far more each.
const SHORT: usize = 256;
const SHORT_THROTTLED: usize = 32;
/// A quota that has grown past this is lifted.
const LARGEST_QUOTA: usize = 4_096;

/// What one turn did for one line.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turn {
    pub offered: usize,
    /// Those that are gone for good.
    pub finished: usize,
    /// Those that came back because their contract had used its share of the turn.
    pub throttled: usize,
}

pub struct Line<Q> {
    pub queue: Q,
    pub waiting: usize,
    /// The most that a turn takes. Workers run all that is offered, so offering a throttled contract more than
    /// it can take would waste everybody's time.
    pub quota: usize,
    pub turn: Turn,
    /// Orders the lines that are behind. Zero for one that was emptied when it last had the room.
    pub place: u64,
    /// Its lane was heavy or throttled in this window.
    pub is_needed: bool,
    pub meter: Meter,
}

impl<Q: Default> Line<Q> {
    pub fn new(meter: Meter) -> Self {
        Self {
            queue: Q::default(),
            waiting: 0,
            quota: usize::MAX,
            turn: Turn::default(),
            place: 0,
            is_needed: false,
            meter,
        }
    }

    /// Lines that keep up go first, and those that are known to be overloaded last.
    pub fn rank(&self) -> (bool, u64) {
        (self.place > 0 && self.meter.is_on(), self.place)
    }

    pub fn is_restrained(&self) -> bool {
        self.quota <= self.waiting || self.meter.is_on()
    }

    pub fn end_turn(&mut self) {
        let Turn { offered, finished, throttled } = std::mem::take(&mut self.turn);
        if self.waiting == 0 {
            self.place = 0;
        }
        self.meter.record(finished, self.waiting);
        if throttled > 0 || offered >= self.quota {
            let taken = offered - throttled;
            let quota = taken + taken / if throttled > 0 { 8 } else { 2 } + 1;
            self.quota = if quota > LARGEST_QUOTA { usize::MAX } else { quota };
        }
    }

    /// Says whether the line is still in use.
    pub fn end_window(&mut self, window: Window) -> bool {
        if self.quota < SHORT_THROTTLED {
            // There is less doubt about a line that the engine holds back, and its backlog takes far longer to drain.
            self.meter.end_window(Window { grace: window.grace / 2, ..window }, SHORT_THROTTLED);
        } else {
            self.meter.end_window(window, SHORT);
        }
        std::mem::take(&mut self.is_needed) || self.waiting > 0 || self.meter.is_on()
    }
}
