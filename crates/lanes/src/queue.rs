//! [`Lines`] of items that are finished as soon as they are taken.

use crate::Lines;
use flotilla_protocol::rpc::builder::Lane;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

pub struct FairQueue<T> {
    lines: Lines<VecDeque<T>>,
}

impl<T> FairQueue<T> {
    /// `grace` is as for [`Lines::new`].
    pub fn new(grace: Duration) -> Self {
        Self { lines: Lines::new(grace) }
    }

    pub fn len(&self) -> usize {
        self.lines.waiting()
    }

    pub fn is_empty(&self) -> bool {
        self.lines.waiting() == 0
    }

    /// Whether this lane's line is neither overloaded nor `most` long.
    pub fn admits(&mut self, lane: Lane, most: usize, now: Instant) -> bool {
        self.lines.tick(now);
        self.lines.admits(lane, most)
    }

    pub fn push(&mut self, lane: Lane, gas: u64, item: T) {
        self.lines.arrive(lane, gas);
        let line = self.lines.line_of(lane);
        self.lines.queue(line).push_back(item);
        self.lines.join(line, 1);
    }

    /// Removes the items that are no longer wanted, which does not count as serving them.
    pub fn retain(&mut self, mut is_wanted: impl FnMut(&T) -> bool) {
        for (line, _) in self.lines.order() {
            let queue = self.lines.queue(line);
            let before = queue.len();
            queue.retain(&mut is_wanted);
            let removed = before - queue.len();
            self.lines.leave(line, removed);
        }
    }

    /// One turn: hands items to `take` for as long as it says that it has room for another.
    pub fn serve(&mut self, mut take: impl FnMut(T) -> bool) {
        let mut has_room = true;
        for (line, _) in self.lines.order() {
            let (queue, mut taken) = (self.lines.queue(line), 0);
            while has_room && let Some(item) = queue.pop_front() {
                has_room = take(item);
                taken += 1;
            }
            self.lines.leave(line, taken);
            self.lines.turn(line).finished = taken;
        }
        self.lines.end_turn();
    }
}
