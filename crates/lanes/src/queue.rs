//! [`Lines`] of items that are finished as soon as they are taken.

use crate::{LONG_GAS, Lines, Tuning};
use flotilla_protocol::rpc::builder::{Backlog, Lane, LineId};
use std::{collections::VecDeque, time::Instant};

pub struct FairQueue<T> {
    lines: Lines<VecDeque<T>>,
}

impl<T> FairQueue<T> {
    pub fn new(tuning: Tuning) -> Self {
        Self { lines: Lines::new(tuning) }
    }

    pub fn len(&self) -> usize {
        self.lines.waiting()
    }

    pub fn is_empty(&self) -> bool {
        self.lines.waiting() == 0
    }

    /// Call it often, since it also keeps the lines' time.
    pub fn backlog(&mut self, now: Instant) -> Backlog {
        self.lines.tick(now);
        self.lines.backlog()
    }

    /// Nothing is executed here, so no item is a long call.
    pub fn push(&mut self, lane: Lane, gas: u64, item: T) {
        self.lines.arrive(lane, gas.min(LONG_GAS));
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

    /// Removes the late items from the front of each line. `is_late` is told whether that is [congested](Lines::congested).
    pub fn take_late(&mut self, is_late: impl Fn(&T, bool) -> bool) -> Vec<T> {
        let (mut late, congested) = (Vec::new(), self.lines.congested());
        for (line, _) in self.lines.order() {
            while let Some(item) =
                self.lines.queue(line).pop_front_if(|item| is_late(item, congested.contains(&line)))
            {
                self.lines.leave(line, 1);
                late.push(item);
            }
        }
        late
    }

    /// One turn: hands items to `take` for as long as it says that it has room for another.
    pub fn serve(&mut self, now: Instant, mut take: impl FnMut(T) -> bool) {
        let (mut has_room, mut served) = (true, [0; 2]);
        for (line, _) in self.lines.order() {
            let (queue, mut taken) = (self.lines.queue(line), 0);
            while has_room && let Some(item) = queue.pop_front() {
                has_room = take(item);
                taken += 1;
            }
            self.lines.leave(line, taken);
            self.lines.turn(line).finished = taken;
            served[usize::from(line != LineId::Priority)] += taken as u64;
        }
        self.lines.worked(served[0], served[1]);
        self.lines.end_turn(now);
    }
}
