//! Which sends wait beyond their deadline. No I/O.
//!
//! Near a fault a refusal is promised in 2 s, and a receipt in 10 s. So a send waits past the first only if it is
//! expected to make the second, and is then not refused until its time is nearly up, whatever happens to the forecast.

use super::{Term, pressure::Gauge, redo::Redoing};
use crate::{head::Head, pending::Pending, pool::FRAME_TRANSACTIONS, redo::Forecast};
use std::time::{Duration, Instant};

/// A log that confirms nothing for this long may have stalled, as in an election.
const LOG_STALL: Duration = Duration::from_millis(400);
/// A backlog counts as a fault for this long after its reorg or takeover. With the recovery, that ends inside promise 8's 10 s.
const FAULT: Duration = Duration::from_secs(6);
/// A takeover's backlog is held while it would drain in this time. A successor is slowest at first, so it takes less.
const HELD_BACKLOG: Duration = Duration::from_secs(4);
/// A forecast must leave this much of the longest wait to spare.
const MARGIN: Duration = Duration::from_secs(1);
/// The oldest sends need the redo to end in time. The newest came later, so the backlog may take this much longer.
const LATE_BACKLOG: Duration = Duration::from_secs(2);
/// A redo that has work to do gets this long between two frames of new transactions, which take a third of that.
const TURN: Duration = Duration::from_millis(30);
/// The same while sends queue. Many that try to pass must then run again after the redo.
const LONG_TURN: Duration = Duration::from_millis(200);
/// And once so many queue that passing cannot keep up. One that passes costs as much as ten that wait for the redo's end.
const LONGEST_TURN: Duration = Duration::from_secs(1);
const LONG_QUEUE: usize = 4 * FRAME_TRANSACTIONS;

impl Term {
    /// Lets sends wait for a redo, and for the backlog that it or a takeover leaves, for as long as both will end in time.
    pub(super) fn follow_redo(&mut self, head: &Head, now: Instant) {
        // Once the log has what its predecessor could have reached, a further reorg brings no suspect back.
        self.trusted =
            self.trusted.map(|trusted| if head.redo_left() <= trusted { u64::MAX } else { trusted });
        let (left, tuning) = (self.run.redo.as_ref().map(Redoing::left), self.gauge.tuning);
        let is_drained = left.is_none() && self.pool.runnable() < FRAME_TRANSACTIONS;
        if is_drained && self.gauge.is_holding {
            // The last of the backlog must not meet their deadline just as their turn comes.
            self.spare(now.checked_sub(tuning.calm.deadline), now);
        }
        let current = &mut self.gauge.forecast;
        current.take_if(|(at, _)| is_drained || Some(*at) != head.reorged_at);
        if let Some(at) = head.reorged_at.filter(|_| left.is_some()) {
            current.get_or_insert_with(|| (at, Forecast::default()));
        }
        let (mut fits, mut is_served) = (Some(false), false);
        if let Some((reorged_at, forecast)) = current {
            forecast.observe(left.unwrap_or(0), now);
            let elapsed = now.saturating_duration_since(*reorged_at);
            let time = tuning.longest_wait.checked_sub(MARGIN + elapsed);
            let with_backlog = |time: Duration| (time + LATE_BACKLOG).min(tuning.longest_wait - MARGIN);
            fits = time.map_or(fits, |time| {
                Some(forecast.fits(0, time)? && forecast.fits(self.pool.len(), with_backlog(time))?)
            });
            // A backlog that may grow no further can still be served within each send's own time.
            is_served = time.is_some_and(|time| forecast.fits(0, time) == Some(true))
                && forecast.fits(self.pool.len(), tuning.longest_wait - MARGIN) == Some(true);
            if elapsed < FAULT {
                self.gauge.disturb(now);
            }
        } else if !is_drained && self.holds_takeover(now) {
            (fits, is_served) = (Some(true), true);
            self.gauge.disturb(now);
        }
        self.gauge.is_holding = fits != Some(false);
        self.spare(now.checked_sub(self.gauge.deadline(now)).filter(|_| is_served), now);
    }

    /// Whether the backlog is one that a takeover has left, and will drain in time.
    fn holds_takeover(&self, now: Instant) -> bool {
        self.gauge.took_over_at.is_some_and(|at| now < at + FAULT)
            && self.pool.lines.backlog().waits.iter().all(|(_, wait)| *wait <= HELD_BACKLOG)
    }

    /// A log that confirms nothing has stalled if it has lost its leader, or has too little to do for load to be the cause.
    pub(super) fn follow_log(&mut self, now: Instant) {
        let silence = self.outbox.silence(now);
        let lost_leader = self.leaderless_at.is_some_and(|at| now <= at + silence);
        if silence >= LOG_STALL && !self.gauge.is_swamped(now) && (lost_leader || !self.is_log_loaded()) {
            self.gauge.disturb(now);
        }
    }

    /// How long a send may wait for its turn. What a loaded log is adding to each commit comes out of that.
    pub(super) fn deadline(&self, now: Instant) -> Duration {
        let slow_since = self.outbox.waiting_since().map(|since| since + self.gauge.tuning.prompt_path);
        let counted =
            slow_since.filter(|at| *at < now && !self.gauge.is_recovering(now) && self.is_log_loaded());
        self.gauge.deadline(now).saturating_sub(counted.map_or(Duration::ZERO, |at| now - at))
    }

    fn is_log_loaded(&self) -> bool {
        self.outbox.transactions() >= FRAME_TRANSACTIONS
    }

    /// How long the redo goes before new transactions. Its turns stay long even once it is too late for those who wait.
    pub(super) fn redo_turn(&self, now: Instant) -> Duration {
        let Gauge { took_over_at, is_holding, tuning, .. } = &self.gauge;
        // Promise 10 needs new sends served promptly.
        let is_successor = took_over_at.is_some_and(|at| now < at + tuning.recovery);
        let has_let_pass = self.run.redo.as_ref().is_some_and(Redoing::has_let_pass);
        match self.pool.lines.ready() {
            LONG_QUEUE.. if *is_holding && has_let_pass && !is_successor => LONGEST_TURN,
            FRAME_TRANSACTIONS.. if !is_successor || self.trusted.is_none() => LONG_TURN,
            _ => TURN,
        }
    }

    /// If a fault has held a send up past even the longer deadline, a refusal would be late too. So it waits for any
    /// redo, or else its clock starts here. One that was only slow to come keeps its clock.
    pub(super) fn excuse(&mut self, pending: &mut Pending, now: Instant) {
        let (waited, tuning) = (now.saturating_duration_since(pending.since), self.gauge.tuning);
        let met_fault = pending.met_fault || self.gauge.is_recovering(pending.since);
        if waited < tuning.recovering.deadline || !met_fault {
            return;
        }
        if self.run.redo.is_some() && waited + tuning.recovering.deadline < tuning.longest_wait {
            self.spare(Some(pending.since), now);
        } else {
            pending.postpone(now);
        }
    }

    fn spare(&mut self, through: Option<Instant>, now: Instant) {
        if let Some(limit) = now.checked_sub(self.gauge.tuning.longest_wait) {
            self.pool.spare(limit, through);
        }
    }
}
