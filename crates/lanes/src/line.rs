//! One line, and what its past turns say about its next.

use crate::meter::Meter;
use std::time::Duration;

/// A line that is no longer than this is never overloaded. A throttled line's transactions cost far more each.
const SHORT: usize = 256;
const SHORT_THROTTLED: usize = 32;
/// A quota that has grown past this is lifted.
const LARGEST_QUOTA: usize = 4_096;

/// Two marks on the scale of [`Line::lag`].
pub const BEHIND: u32 = 2;
pub const METERED: u32 = u32::MAX;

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
    /// For how many turns running it has been left with something.
    turns_behind: u16,
    /// Its lane was heavy or throttled in this window.
    pub is_needed: bool,
    pub meter: Meter,
}

impl<Q: Default> Default for Line<Q> {
    fn default() -> Self {
        Self {
            queue: Q::default(),
            waiting: 0,
            quota: usize::MAX,
            turn: Turn::default(),
            turns_behind: 0,
            is_needed: false,
            meter: Meter::default(),
        }
    }
}

impl<Q> Line<Q> {
    /// Ranks it by how badly it is keeping up.
    pub fn lag(&self) -> u32 {
        if self.meter.is_on() { METERED } else { self.turns_behind.into() }
    }

    pub fn is_restrained(&self) -> bool {
        self.quota <= self.waiting || self.meter.is_on()
    }

    pub fn allowance(&self) -> Option<usize> {
        self.meter.limit().map(|limit| limit.saturating_sub(self.waiting))
    }

    pub fn end_turn(&mut self) {
        let Turn { offered, finished, throttled } = std::mem::take(&mut self.turn);
        self.turns_behind = if self.waiting > 0 { self.turns_behind.saturating_add(1) } else { 0 };
        self.meter.record(finished, self.waiting);
        if throttled > 0 || offered >= self.quota {
            let taken = offered - throttled;
            let quota = taken + taken / if throttled > 0 { 8 } else { 2 } + 1;
            self.quota = if quota > LARGEST_QUOTA { usize::MAX } else { quota };
        }
    }

    /// Says whether the line is still in use.
    pub fn end_window(&mut self, elapsed: Duration, grace: Duration, is_draining: bool) -> bool {
        // There is less doubt about a line that the engine holds back, and its backlog takes far longer to drain.
        let (short, grace) =
            if self.quota < SHORT_THROTTLED { (SHORT_THROTTLED, grace / 2) } else { (SHORT, grace) };
        self.meter.end_window(elapsed, grace, short, is_draining);
        std::mem::take(&mut self.is_needed) || self.waiting > 0 || self.meter.is_on()
    }
}
