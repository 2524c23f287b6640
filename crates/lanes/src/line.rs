//! One line, and what its past turns say about its next.

use crate::{Drain, Tuning};
use std::time::Instant;

/// A quota that has grown past this is lifted.
const LARGEST_QUOTA: usize = 4_096;
/// An overloaded line that has had no room for this many turns takes its place among the others for one.
const MOST_TURNS_PASSED: u32 = 3;

/// What one turn did for one line.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turn {
    pub offered: usize,
    /// Those that have left the line.
    pub finished: usize,
    /// Those of them that missed keys. They will be back, so they do not count as served.
    pub missed: usize,
    /// Those that came back because their contract had used its share of the turn.
    pub throttled: usize,
    /// Those that are in line but need no room: they are being worked on, or have only just joined.
    pub underway: usize,
    /// Those that came [too late](crate::Lines::is_turn_running) for it.
    pub latecomers: usize,
}

pub struct Line<Q> {
    pub queue: Q,
    pub waiting: usize,
    /// The most that a turn takes. Workers run all that is offered, so offering a throttled contract more than
    /// it can take would waste everybody's time.
    pub quota: usize,
    /// The last turn took the whole quota.
    had_room: bool,
    pub turn: Turn,
    /// Orders the lines that are behind. Zero for one that was emptied when it last had the room.
    pub place: u64,
    /// It was behind, or its lane was separated, since the last tick.
    pub is_needed: bool,
    pub drain: Drain,
    /// Since it was last emptied, it has had too long a wait, or has been behind for good.
    pub is_overloaded: bool,
    /// For how many turns running it has been behind and got nothing.
    turns_passed: u32,
}

impl<Q: Default> Default for Line<Q> {
    fn default() -> Self {
        Self {
            queue: Q::default(),
            waiting: 0,
            quota: usize::MAX,
            had_room: false,
            turn: Turn::default(),
            place: 0,
            is_needed: false,
            drain: Drain::default(),
            is_overloaded: false,
            turns_passed: 0,
        }
    }
}

impl<Q> Line<Q> {
    /// Lines that keep up go first, and those that never do last.
    pub fn rank(&self) -> (bool, u64) {
        (self.place > 0 && self.is_overloaded && self.turns_passed < MOST_TURNS_PASSED, self.place)
    }

    /// How many this turn had no room for.
    pub fn left(&self) -> usize {
        self.waiting.saturating_sub(self.turn.underway + self.turn.latecomers)
    }

    pub fn end_turn(&mut self, tuning: &Tuning, now: Instant) {
        let left = self.left();
        let Turn { offered, finished, missed, throttled, .. } = std::mem::take(&mut self.turn);
        if left == 0 {
            self.place = 0;
        }
        self.is_needed |= left > 0;
        self.turns_passed = if left > 0 && finished + throttled == 0 { self.turns_passed + 1 } else { 0 };
        self.drain.end_turn(finished - missed, left, tuning, now);
        let is_long = self.drain.projected_wait(left, tuning) > tuning.calm.overload;
        self.is_overloaded =
            left > 0 && (self.is_overloaded || is_long || self.drain.busy_for() > 2 * tuning.linger);
        if throttled > 0 || offered >= self.quota {
            self.move_quota(offered, throttled);
        }
    }

    /// One slow frame throttles a contract that is no storm. So a quota falls by steps, and is soon lifted again.
    fn move_quota(&mut self, offered: usize, throttled: usize) {
        let taken = offered.saturating_sub(throttled);
        let had_room = std::mem::replace(&mut self.had_room, throttled == 0);
        let quota = match throttled {
            0 if had_room => 4 * taken,
            0 => taken + taken / 2,
            _ => (taken + taken / 8).max(offered / 2),
        };
        self.quota = if quota >= LARGEST_QUOTA { usize::MAX } else { quota + 1 };
    }
}
