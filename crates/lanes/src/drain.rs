//! How long a queue's backlog will take to drain.

use crate::Tuning;
use std::time::{Duration, Instant};

/// A wait is put at no more than this many times as long as the queue has been behind. One or two poor turns, as when
/// a thread loses its core, say little about the next.
const FORESIGHT: u32 = 7;

/// Service during a backlog is the queue's capacity, so a rise in load that it can take does not look like overload.
/// And its capacity is at least what it has lately served, so nor do a few turns without room.
#[derive(Clone, Copy, Debug, Default)]
pub struct Drain {
    last_turn: Option<Instant>,
    /// For how long turns have left something waiting, if the last one did.
    busy_for: Option<Duration>,
    /// In that time, and in all turns.
    backlogged: Service,
    lately: Service,
}

/// Older turns count for less.
#[derive(Clone, Copy, Debug, Default)]
struct Service {
    seconds: f64,
    served: f64,
}

impl Service {
    fn add(&mut self, served: usize, elapsed: Duration, tuning: &Tuning) {
        let kept = (-elapsed.div_duration_f64(2 * tuning.memory)).exp();
        self.seconds = self.seconds * kept + elapsed.as_secs_f64();
        self.served = self.served * kept + served as f64;
    }

    fn time_for(&self, items: usize) -> Duration {
        Duration::from_secs_f64(items as f64 * self.seconds / (self.served + 1.0))
    }
}

impl Drain {
    pub fn end_turn(&mut self, served: usize, left: usize, tuning: &Tuning, now: Instant) {
        // One long gap is a stall. Only a run of them is a slow stage.
        let longest = self.busy_for().clamp(tuning.memory / 2, 2 * tuning.memory);
        let since = |last| now.saturating_duration_since(last).min(longest);
        let elapsed = self.last_turn.replace(now).map_or(longest, since);
        self.lately.add(served, elapsed, tuning);
        match &mut self.busy_for {
            _ if left == 0 => self.emptied(),
            None => self.busy_for = Some(Duration::ZERO),
            Some(busy_for) => {
                *busy_for += elapsed;
                self.backlogged.add(served, elapsed, tuning);
            }
        }
    }

    pub fn emptied(&mut self) {
        (self.busy_for, self.backlogged) = Default::default();
    }

    /// It has more room from now on, so its service in this backlog says nothing of the rest.
    pub fn make_room(&mut self) {
        self.backlogged = Service::default();
    }

    pub fn busy_for(&self) -> Duration {
        self.busy_for.unwrap_or_default()
    }

    pub fn is_behind(&self, tuning: &Tuning) -> bool {
        self.busy_for() >= tuning.standing
    }

    /// How long `waiting` items take if service stays as it has been in this backlog. Zero unless the queue is behind.
    pub fn projected_wait(&self, waiting: usize, tuning: &Tuning) -> Duration {
        if self.is_behind(tuning) { self.backlogged.time_for(waiting) } else { Duration::ZERO }
    }

    /// As much of that as is sure enough to refuse work on.
    pub fn wait(&self, waiting: usize, tuning: &Tuning) -> Duration {
        let most = self.lately.time_for(waiting).min(FORESIGHT * self.busy_for());
        self.projected_wait(waiting, tuning).min(most)
    }
}
