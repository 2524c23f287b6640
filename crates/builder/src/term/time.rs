//! Which timestamp the open slot needs. No I/O.
//!
//! New transactions need a recent one, and a redo's need the ones that they had. When both cannot be had, new ones win.

use super::Term;
use crate::{clock::MAX_AGE, head::Head};
use flotilla_protocol::SlotEnv;
use std::time::{Duration, Instant};

/// How much older than usual a timestamp may be for new transactions, while a redo keeps its old ones.
const REDO_GRACE: Duration = Duration::from_secs(3);

impl Term {
    /// The least timestamp for the redo's next transaction.
    fn old_time(&self) -> Option<u64> {
        self.run.redo.as_ref().map(|redo| redo.times.next())
    }

    /// What waits for a solo does not count, or the solo would stand idle in a slot that is too old for it.
    fn has_new_work(&self, now: Instant) -> bool {
        let redo = self.run.redo.as_ref();
        redo.is_some_and(|redo| redo.is_leading())
            || (self.pool.has_work() && redo.is_none_or(|redo| redo.lets_others_pass(now)))
    }

    pub(super) fn suits_new_work(&self, head: &Head, env: &SlotEnv, now: Instant) -> bool {
        !head.clock.is_overdue(env, self.old_time().map_or(Duration::ZERO, |_| REDO_GRACE), now)
    }

    pub(super) fn suits_redo(&self, head: &Head, env: &SlotEnv, now: Instant) -> bool {
        match self.old_time() {
            Some(time) if env.timestamp < time => false,
            Some(_) if !self.has_new_work(now) => true,
            _ => self.suits_new_work(head, env, now),
        }
    }

    /// A slot in which nothing may run any more ends early, at once if anything is waiting.
    pub(super) fn is_spent(&self, head: &Head, env: &SlotEnv, now: Instant) -> bool {
        match &self.run.redo {
            Some(_) => !self.suits_redo(head, env, now),
            None if self.pool.has_work() => !self.suits_new_work(head, env, now),
            None => head.clock.is_overdue(env, Duration::from_millis(head.params.slot_ms), now),
        }
    }

    pub(super) fn next_timestamp(&self, head: &Head, now: Instant) -> u64 {
        let present = head.clock.timestamp(now);
        // It suits new work for at least a second.
        let oldest = present.saturating_sub((MAX_AGE + REDO_GRACE).as_secs() - 1);
        self.old_time().map_or(present, |time| if self.has_new_work(now) { time.max(oldest) } else { time })
    }
}
