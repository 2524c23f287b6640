//! Which timestamp and settings a slot gets, and when that ends it. No I/O.
//!
//! New transactions need a recent timestamp, and a redo's need the ones that they had. When both cannot be had, the
//! redo's win, and new ones run only if they do not read it.

use super::Term;
use crate::head::Head;
use flotilla_protocol::{Settings, SlotEnv};
use std::time::{Duration, Instant};

/// How much older than usual a timestamp may be for new transactions, while a redo keeps its old ones.
const REDO_GRACE: Duration = Duration::from_secs(3);

impl Term {
    /// Whether new transactions may run under this slot's timestamp.
    pub(super) fn is_recent(&self, head: &Head, env: &SlotEnv, now: Instant) -> bool {
        !head.clock.is_overdue(env, self.run.redo.as_ref().map_or(Duration::ZERO, |_| REDO_GRACE), now)
    }

    /// When the slot is to be sealed. One in which nothing may run any more ends early, at once if anything is waiting.
    pub(super) fn slot_ends(&self, head: &Head, env: &SlotEnv, now: Instant) -> Option<Instant> {
        let is_spent = match &self.run.redo {
            Some(redo) => return (!redo.needs_slot(env)).then_some(now),
            None if env.settings < head.settings => true,
            None if self.pool.has_work() => !self.is_recent(head, env, now),
            None => head.clock.is_overdue(env, Duration::from_millis(head.params.slot_ms), now),
        };
        Some(if is_spent { now } else { self.run.seal_at })
    }

    /// The timestamp and the settings for the slot after the log's open one.
    pub(super) fn next_slot(&self, head: &Head, now: Instant) -> (u64, Option<Settings>) {
        let old = self.run.redo.as_ref().map(|redo| redo.opening(head.tip.env().slot + 1));
        old.unwrap_or_else(|| (head.clock.timestamp(now), head.settings))
    }
}
