//! How long the [lobby](crate::lobby) lets sends wait, and how a redo shares its time with them. No I/O.

use super::Term;
use crate::{head::Head, lobby::Terms, pool::FRAME_TRANSACTIONS};
use flotilla_protocol::Overload;
use std::time::{Duration, Instant};

/// A log that confirms nothing for this long may have stalled, as in an election.
const LOG_STALL: Duration = Duration::from_millis(400);
/// A redo counts as a fault for this long after its reorg. With the recovery, that ends inside promise 8's 10 s.
const FAULT: Duration = Duration::from_secs(6);
/// Gateways fall this far behind the log in a redo, and must catch up to pass a refusal on.
const GATEWAYS_LAG: Duration = Duration::from_millis(300);
/// A redo that has work to do gets this long between two frames of new transactions, which take a third of that.
const TURN: Duration = Duration::from_millis(30);
/// The same while sends queue. Many that try to pass must then run again after the redo.
const LONG_TURN: Duration = Duration::from_millis(200);

impl Term {
    pub(super) fn follow_redo(&mut self, head: &Head, now: Instant) {
        // Once the log has what its predecessor could have reached, a further reorg brings no suspect back.
        self.trusted =
            self.trusted.map(|trusted| if head.redo_left() <= trusted { u64::MAX } else { trusted });
        self.gauge.reorged_at = head.reorged_at;
        if self.run.redo.is_some() && head.reorged_at.is_some_and(|at| now < at + FAULT) {
            self.gauge.disturb(now);
        }
    }

    /// A log that confirms nothing has stalled if it has lost its leader, or has too little to do for load to be the cause.
    pub(super) fn follow_log(&mut self, now: Instant) {
        let silence = self.outbox.silence(now);
        let lost_leader = self.leaderless_at.is_some_and(|at| now <= at + silence);
        if silence >= LOG_STALL && !self.gauge.is_swamped(now) && (lost_leader || !self.is_log_loaded()) {
            self.gauge.disturb(now);
        }
    }

    pub fn instruct_lobby(&self, head: &Head, now: Instant) {
        self.lobby.set(Terms {
            deadline: self.deadline(now),
            is_recovering: self.gauge.is_recovering(now),
            bottleneck: self.bottleneck(head),
            reserving: self.reserving,
            through: head.index,
        });
    }

    /// How long a send may wait for its turn. What a redo or a loaded log is adding to each answer comes out of that.
    fn deadline(&self, now: Instant) -> Duration {
        if self.run.redo.is_some() && self.gauge.is_recovering(now) {
            return self.gauge.deadline(now).saturating_sub(GATEWAYS_LAG);
        }
        let slow_since = self.outbox.waiting_since().map(|since| since + self.gauge.tuning.prompt_path);
        let counted =
            slow_since.filter(|at| *at < now && !self.gauge.is_recovering(now) && self.is_log_loaded());
        self.gauge.deadline(now).saturating_sub(counted.map_or(Duration::ZERO, |at| now - at))
    }

    pub(super) fn bottleneck(&self, head: &Head) -> Overload {
        match () {
            () if self.is_blocked_by_redo() => Overload::RedoStalled,
            () if self.is_closed(head) => Overload::LogFull,
            () if head.pace.is_on() => Overload::Verification,
            () => Overload::Execution,
        }
    }

    fn is_log_loaded(&self) -> bool {
        self.outbox.transactions() >= FRAME_TRANSACTIONS
    }

    /// How long the redo goes before new transactions.
    pub(super) fn redo_turn(&self, now: Instant) -> Duration {
        // Promise 10 needs new sends served promptly.
        let is_successor = self.gauge.took_over_at.is_some_and(|at| now < at + self.gauge.tuning.recovery);
        match self.pool.lines.ready() {
            FRAME_TRANSACTIONS.. if !is_successor || self.trusted.is_none() => LONG_TURN,
            _ => TURN,
        }
    }
}
