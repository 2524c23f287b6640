//! What the log's events say of the network's health. Ages are by this gateway's monotonic clock.

use super::freshness::STALE;
use crate::ledger::Heights;
use flotilla_protocol::{Event, FINALITY_DEPTH, Params, Shard, Slot, cluster::Role};
use serde::Serialize;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A takeover, or a seal's lateness, of up to this long is no stall.
const GRACE: Duration = Duration::from_secs(2);
const KEPT_REORGS: usize = 16;

#[derive(Clone)]
pub struct Progress {
    builder_heard: Instant,
    pub sealed_at: Instant,
    verified_at: Instant,
    /// Since it caught up.
    has_seen_seal: bool,
    /// Whether a verdict has followed that. Replayed events seem new, so until then the network may have long stood still.
    pub has_seen_progress: bool,
    /// Newest first.
    pub reorgs: VecDeque<SeenReorg>,
}

#[derive(Clone, Copy)]
pub struct SeenReorg {
    pub at: Instant,
    pub fork: Slot,
    pub records: usize,
    pub revoked: u64,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Stall {
    /// The role that the network waits for.
    pub role: Role,
    pub cause: String,
    pub seconds: u64,
}

impl Progress {
    pub fn new(now: Instant) -> Self {
        Self {
            builder_heard: now,
            sealed_at: now,
            verified_at: now,
            has_seen_seal: false,
            has_seen_progress: false,
            reorgs: VecDeque::new(),
        }
    }

    pub fn heard_builder(&mut self, now: Instant) {
        self.builder_heard = now;
    }

    pub fn observe(&mut self, event: &Event, now: Instant) {
        match event {
            Event::Heartbeat | Event::Epoch(_) => self.heard_builder(now),
            Event::Sealed { .. } => {
                (self.builder_heard, self.sealed_at, self.has_seen_seal) = (now, now, true)
            }
            Event::Verified { .. } => (self.verified_at, self.has_seen_progress) = (now, self.has_seen_seal),
            Event::CaughtUp { .. } => (self.has_seen_seal, self.has_seen_progress) = (false, false),
            _ => {}
        }
    }

    /// A follower has a new final slot. The first that finds it current may be the last of its backlog.
    pub fn advance(&mut self, is_current: bool, now: Instant) {
        let has_seen_progress = is_current && self.has_seen_seal;
        *self = Self { has_seen_seal: is_current, has_seen_progress, ..Self::new(now) };
    }

    pub fn add_reorg(&mut self, reorg: SeenReorg) {
        self.reorgs.push_front(reorg);
        self.reorgs.truncate(KEPT_REORGS);
    }

    /// No copy of the `silent` shard answers.
    pub fn stall(
        &self,
        params: &Params,
        heights: Heights,
        silent: Option<Shard>,
        now: Instant,
    ) -> Option<Stall> {
        let overdue = |since: Instant, allowed: Duration, role, cause| {
            let age = now.duration_since(since);
            (age > allowed).then_some(Stall { role, cause, seconds: age.as_secs() })
        };
        let a_slot = Duration::from_millis(params.slot_ms) + GRACE;
        let unverified = || {
            let (role, why) = match silent {
                Some(shard) => (Role::Chain, format!("no copy of {shard} answers this gateway")),
                None => (Role::Verifier, "every shard answers, but the verifiers have not passed it".into()),
            };
            let mut cause =
                format!("finality waits for slot {}: {why}", params.first_block.number(heights.verified + 1));
            if heights.sealed - heights.finalized >= params.max_unfinal_slots {
                cause += ", and new transactions are refused";
            }
            overdue(self.verified_at, a_slot, role, cause)
                .filter(|_| silent.is_some() || heights.sealed - heights.verified > FINALITY_DEPTH)
        };
        let unsealed =
            format!("the builder does not seal slot {}", params.first_block.number(heights.sealed + 1));
        overdue(self.builder_heard, GRACE, Role::Builder, "no builder is active".into())
            .or_else(unverified)
            .or_else(|| overdue(self.sealed_at, a_slot, Role::Builder, unsealed))
    }

    /// A follower sees only final slots, so it cannot tell which role they wait for. Its newest is this old.
    pub fn follower_stall(
        &self,
        params: &Params,
        is_current: bool,
        age: Duration,
        now: Instant,
    ) -> Option<Stall> {
        let waited = now.duration_since(self.sealed_at);
        let stall = |cause: &str, time: Duration| Stall {
            role: Role::Gateway,
            cause: cause.into(),
            seconds: time.as_secs(),
        };
        if !is_current {
            return Some(stall(STALE, age));
        }
        // One slot for finality's pace, and one for this node to verify the record.
        let allowed = Duration::from_millis(2 * params.slot_ms) + GRACE;
        (waited > allowed).then(|| stall("this follower has had no new final slot from its gateway", waited))
    }

    pub fn hears_builder(&self, now: Instant) -> bool {
        now.duration_since(self.builder_heard) <= GRACE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_is_no_sign_of_progress() {
        let now = Instant::now();
        let mut progress = Progress::new(now);
        let seen = [false, true, true, false].map(|is_current| {
            progress.advance(is_current, now);
            progress.has_seen_progress
        });
        assert_eq!(seen, [false, false, true, false]);
    }

    /// Finality goes on for four slots after the verifiers have stopped.
    #[test]
    fn a_follower_shows_any_outage_within_20_s() {
        let (params, last_final) = (Params::default(), Instant::now());
        let stall =
            |waited| Progress::new(last_final).follower_stall(&params, true, waited, last_final + waited);
        let slot = Duration::from_millis(params.slot_ms);
        assert_eq!(stall(2 * slot), None);
        assert!(stall(Duration::from_secs(19) - slot * FINALITY_DEPTH as u32).is_some());
    }

    #[test]
    fn a_stall_names_the_first_role_that_is_overdue() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let cause = |[builder, sealed, verified]: [u64; 3], unverified: u64| {
            let progress = Progress {
                builder_heard: at(builder),
                sealed_at: at(sealed),
                verified_at: at(verified),
                ..Progress::new(start)
            };
            let heights = Heights {
                sealed: 10 + unverified,
                verified: 10,
                finalized: 6,
                first_block: Default::default(),
            };
            progress
                .stall(&Params::default(), heights, None, at(60))
                .map(|stall| (stall.seconds, stall.cause))
        };
        assert_eq!(cause([59, 57, 56], 1), None);
        assert_eq!(cause([60, 60, 59], 8), None, "verifiers that lag still move finality");
        assert_eq!(cause([50, 50, 50], 1), Some((10, "no builder is active".into())));
        assert_eq!(cause([60, 50, 50], 0), Some((10, "the builder does not seal slot 11".into())));
        let waiting = "finality waits for slot 11: every shard answers, but the verifiers have not passed it";
        assert_eq!(cause([60, 60, 40], 8), Some((20, waiting.into())));
        assert_eq!(
            cause([60, 50, 0], 28),
            Some((60, format!("{waiting}, and new transactions are refused")))
        );
    }
}
