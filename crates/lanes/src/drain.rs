//! How long a queue's backlog will take to drain.

use crate::Tuning;
use std::time::{Duration, Instant};

/// Service is measured only while there is a backlog, when it is the queue's capacity. So neither a rise in load
/// that the queue can take, nor a stall, looks like overload.
#[derive(Clone, Copy, Debug, Default)]
pub struct Drain {
    /// The last turn, if it left something waiting.
    last_turn: Option<Instant>,
    /// For how long turns have done so.
    busy_for: Duration,
    /// That time and what was served in it, with older turns counting for less.
    seconds: f64,
    served: f64,
}

impl Drain {
    pub fn end_turn(&mut self, served: usize, left: usize, tuning: &Tuning, now: Instant) {
        if left == 0 {
            *self = Self::default();
        } else if let Some(last) = self.last_turn.replace(now) {
            // One long gap is a stall. Only a run of them is a slow stage.
            let longest = self.busy_for.clamp(tuning.memory / 2, 2 * tuning.memory);
            let elapsed = now.saturating_duration_since(last).min(longest);
            let kept = (-elapsed.div_duration_f64(2 * tuning.memory)).exp();
            self.busy_for += elapsed;
            self.seconds = self.seconds * kept + elapsed.as_secs_f64();
            self.served = self.served * kept + served as f64;
        }
    }

    pub fn busy_for(&self) -> Duration {
        self.busy_for
    }

    pub fn is_behind(&self, tuning: &Tuning) -> bool {
        self.busy_for >= tuning.standing
    }

    /// How long a newcomer would wait behind `waiting` others. Zero unless the queue is behind.
    pub fn wait(&self, waiting: usize, tuning: &Tuning) -> Duration {
        let each = if self.is_behind(tuning) { self.seconds / (self.served + 1.0) } else { 0.0 };
        Duration::from_secs_f64(each * waiting as f64)
    }
}
