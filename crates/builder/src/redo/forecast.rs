//! How long a redo, and the sends that queue behind it, will take. No I/O.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// The redo's rate is measured over this long.
const MEMORY: Duration = Duration::from_secs(1);
const SAMPLE_GAP: Duration = Duration::from_millis(50);
/// A new transaction takes as long as this many revoked ones, since its frame is smaller and its client gets a reply.
const NEW_COST: u64 = 2;

#[derive(Default)]
pub struct Forecast {
    /// How many places were left at each time. Only the first may be older than [`MEMORY`].
    samples: VecDeque<(Instant, u64)>,
    left: u64,
    /// In places a second.
    rate: Option<f64>,
}

impl Forecast {
    /// Once none is left, the last rate stands.
    pub fn observe(&mut self, left: u64, now: Instant) {
        if self.left == 0 && self.rate.is_some() {
            return;
        }
        if self.samples.back().is_none_or(|(last, _)| now >= *last + SAMPLE_GAP) {
            self.samples.push_back((now, left));
        }
        while self.samples.get(1).is_some_and(|(second, _)| now >= *second + MEMORY) {
            self.samples.pop_front();
        }
        let (since, left_then) = self.samples[0];
        let seconds = (now - since).max(SAMPLE_GAP).as_secs_f64();
        self.rate = (left == 0 || now >= since + MEMORY).then_some((left_then - left) as f64 / seconds);
        self.left = left;
    }

    /// Whether the rest of the redo, and then so many new transactions, fit in `time`. `None` if it is too soon to say.
    pub fn fits(&self, waiting: usize, time: Duration) -> Option<bool> {
        Some(((self.left + NEW_COST * waiting as u64) as f64) < self.rate? * time.as_secs_f64())
    }
}
