//! What gateways are told of the builder's backlog, and how long a transaction may wait. No I/O.

use crate::{pending::Pending, pool::Pool};
use flotilla_lanes::Tuning;
use flotilla_protocol::rpc::builder::Pressure;
use std::{
    ops::Range,
    time::{Duration, Instant},
};

/// Gathering a round and fetching its keys takes up to this long with no backlog at all.
const USUAL_INTAKE: Duration = Duration::from_millis(40);
/// An offer shows a cold builder if one transaction in so many missed keys, and at least the second figure did.
const COLD_OFFER: (usize, usize) = (8, 16);

pub struct Gauge {
    pub tuning: Tuning,
    pub reorged_at: Option<Instant>,
    /// When it followed another builder.
    pub took_over_at: Option<Instant>,
    recovers_at: Instant,
    /// The least that a batch has lately taken to reach the pool, and when that one did.
    intake: (Duration, Instant),
    /// When a batch last took too long for that.
    swamped_at: Option<Instant>,
    /// From the first of the latest run of cold offers to the last.
    cold: Option<Range<Instant>>,
    /// When the oldest step that the log has not confirmed was issued.
    pub unconfirmed_since: Option<Instant>,
    /// When the last report was made, and whether it had nothing to say.
    reported: Option<(Instant, bool)>,
}

impl Gauge {
    pub fn new(tuning: Tuning, now: Instant) -> Self {
        Self {
            tuning,
            reorged_at: None,
            took_over_at: None,
            recovers_at: now,
            intake: (Duration::ZERO, now),
            swamped_at: None,
            cold: None,
            unconfirmed_since: None,
            reported: None,
        }
    }

    /// Notes a takeover, a reorg or a stall of the log. The backlog that it leaves is given time to drain.
    pub fn disturb(&mut self, now: Instant) {
        self.recovers_at = now + self.tuning.recovery;
    }

    /// Whether the builder is slow to read what it is sent. The log's answers are then late through no fault of the log.
    pub fn is_swamped(&self, now: Instant) -> bool {
        self.swamped_at.is_some_and(|at| now < at + self.tuning.linger)
    }

    pub fn is_recovering(&self, now: Instant) -> bool {
        now < self.recovers_at
    }

    pub fn deadline(&self, now: Instant) -> Duration {
        self.tuning.patience(self.is_recovering(now)).deadline
    }

    pub fn submitted(&mut self, batch: &[Pending], now: Instant) {
        let Some(newest) = batch.last() else { return };
        let wait = now.saturating_duration_since(newest.arrived);
        if wait > self.tuning.prompt_path {
            self.swamped_at = Some(now);
        }
        if wait <= self.intake.0 || now >= self.intake.1 + self.tuning.heartbeat {
            self.intake = (wait, now);
        }
    }

    /// Notes how many of an offer were dealt with, and how many of those missed keys.
    pub fn settled(&mut self, dealt_with: usize, missed: usize, now: Instant) {
        if missed >= (dealt_with / COLD_OFFER.0).max(COLD_OFFER.1) {
            self.cold = Some(self.cold_since(now).unwrap_or(now)..now);
        }
    }

    fn cold_since(&self, now: Instant) -> Option<Instant> {
        self.cold.as_ref().filter(|cold| now < cold.end + self.tuning.linger).map(|cold| cold.start)
    }

    /// A builder that goes on missing keys is as fast as it will get.
    fn is_warming(&self, now: Instant) -> bool {
        self.cold_since(now).is_some_and(|since| now < since + self.tuning.recovery)
    }

    /// A report, if one is due.
    pub fn read(&mut self, pool: &Pool, is_paced: bool, is_halted: bool, now: Instant) -> Option<Pressure> {
        let since = |(at, _)| now.saturating_duration_since(at);
        if self.reported.is_some_and(|last| since(last) < self.tuning.report) {
            return None;
        }
        let mut backlog = pool.lines.backlog();
        if now < self.intake.1 + self.tuning.memory {
            let before_pool = self.intake.0.saturating_sub(USUAL_INTAKE);
            backlog.waits.iter_mut().for_each(|(_, wait)| *wait += before_pool);
        }
        // The rate in a fault's first moments says nothing of how long its backlog will wait.
        if let Some(since_fault) =
            self.reorged_at.max(self.took_over_at).map(|at| now.saturating_duration_since(at))
        {
            backlog.waits.iter_mut().for_each(|(_, wait)| *wait = since_fault.min(*wait));
        }
        let is_quiet = !is_halted && backlog.waits.iter().all(|(_, wait)| wait.is_zero());
        if is_quiet && self.reported.is_some_and(|last| last.1 && since(last) < self.tuning.heartbeat) {
            return None;
        }
        self.reported = Some((now, is_quiet));
        let parked = pool.came_early() + pool.behind_redo();
        Some(Pressure {
            backlog,
            is_recovering: self.is_recovering(now),
            is_paced,
            is_halted,
            parked: parked.try_into().unwrap_or(u32::MAX),
            commit_wait: now.saturating_duration_since(self.unconfirmed_since.unwrap_or(now)),
            is_warming: self.is_warming(now),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_builder_is_warming_only_while_many_misses_are_new() {
        let (start, pool) = (Instant::now(), Pool::default());
        let (mut gauge, mut tenths) = (Gauge::new(Tuning::default(), start), 0);
        // For how many of so many tenths of a second it says so.
        let mut warming = |count, missed| {
            let mut is_warming = |_: &_| {
                tenths += 1;
                let now = start + Duration::from_millis(100) * tenths;
                gauge.settled(1_000, missed, now);
                gauge.read(&pool, false, false, now).unwrap().is_warming
            };
            (0..count).filter(&mut is_warming).count()
        };
        assert_eq!([(10, 50), (3, 700), (10, 0), (100, 700)].map(|it| warming(it.0, it.1)), [0, 3, 4, 30]);
    }
}
