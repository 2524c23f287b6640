//! Bounds the wait of one line's sends, wherever they wait.
//!
//! By Little's law, sends take as long as it takes to serve as many as are in flight. So a gateway that holds no more than it
//! serves in one span gives its receipts in that time, and needs to hear from no stage. That covers the waits that nothing
//! measures, as for a core or a link, and the sum of those that are each short.
//!
//! Nothing is refused until sends are late, so any rise in load that the network can take is served from its first moment.

use crate::{Path, Tuning};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A cohort has at least this many sends, so that one which is served out of turn shows nothing.
const COHORT: usize = 16;
/// A line may always have this many in flight, and starts to refuse only at twice that, or at `MANY` while it is served.
const FEW: f64 = 64.0;
/// And this many more than it serves in a span, times its weight, or half a span's more if that is less. That moves the rates of
/// lines that all have more than they may take towards the ratio of their weights.
const MANY: f64 = 512.0;
/// During a fault, what is in flight may grow this many times as fast as sends were served before it.
const HEADROOM: u32 = 2;
/// How slowly the usual rate falls, and the usual wait rises.
const PEAK_MEMORY: Duration = Duration::from_secs(10);
const PATH_MEMORY: Duration = Duration::from_secs(20);

#[derive(Clone, Default)]
pub struct Flight {
    /// Oldest first. Once half of one has been served, it and all before it are dropped: their other sends have been
    /// overtaken, so they wait for something other than their turn.
    cohorts: VecDeque<Cohort>,
    dropped: u64,
    /// The sends in those, and how many of them may be waiting for an earlier nonce or a redo.
    counted: usize,
    parked: usize,
    /// Since it last followed: how many were served, and the sum of their waits.
    served: u32,
    waited: Duration,
    served_at: Option<Instant>,
    /// Per second.
    rate: f64,
    usual_rate: f64,
    /// The part of the rate's memory in which sends were being served. It is small just after a standing start.
    in_service: f64,
    /// What a send takes with no backlog.
    usual_wait: Option<Duration>,
    is_prompt: bool,
    is_late: bool,
    is_stalled: bool,
    /// How long what is in flight may take before anything is refused.
    allowed: Duration,
    /// Only while it is refusing.
    limit: Option<Limit>,
}

#[derive(Clone, Copy)]
struct Cohort {
    first_at: Instant,
    last_at: Instant,
    served: usize,
    waiting: usize,
}

#[derive(Clone, Copy)]
struct Limit {
    places: f64,
    refused_at: Instant,
}

impl Flight {
    /// For a line that has just left this one.
    pub fn branch(&self) -> Self {
        Self { usual_rate: self.usual_rate, usual_wait: self.usual_wait, ..Self::default() }
    }

    /// Whether it has no room for a send, which then counts as refused.
    pub fn refuses(&mut self, now: Instant) -> bool {
        let queued = self.counted.saturating_sub(self.parked) as f64;
        let least = if self.is_stalled { 2.0 * FEW } else { MANY };
        let is_full = match self.limit {
            Some(limit) => queued >= limit.places,
            None => self.is_late && queued >= least.max(FEW + self.best_rate() * self.allowed.as_secs_f64()),
        };
        if is_full {
            self.limit.get_or_insert(Limit { places: queued, refused_at: now }).refused_at = now;
        }
        is_full
    }

    /// Gives the number of the send's cohort.
    pub fn admit(&mut self, tuning: &Tuning, now: Instant) -> u64 {
        let is_closed = |it: &Cohort| it.served + it.waiting >= COHORT && now >= it.first_at + tuning.report;
        if self.cohorts.back().is_none_or(is_closed) {
            self.cohorts.push_back(Cohort { first_at: now, last_at: now, served: 0, waiting: 0 });
        }
        let newest = self.cohorts.len() - 1;
        self.cohorts[newest].last_at = now;
        self.cohorts[newest].waiting += 1;
        self.counted += 1;
        self.dropped + newest as u64
    }

    /// `served` spans its wait, unless it was refused.
    pub fn release(&mut self, cohort: u64, served: Option<(Instant, Instant)>, tuning: &Tuning) {
        if let Some((since, now)) = served {
            (self.served, self.served_at) = (self.served + 1, Some(now));
            self.waited += now.saturating_duration_since(since).min(tuning.longest_span);
        }
        if let Some(limit) = &mut self.limit {
            // Half of the places that come free are still given out, unless their takers would be late.
            let is_prompt = served.is_some() && limit.places <= self.rate * self.allowed.as_secs_f64();
            limit.places = (limit.places - if is_prompt { 0.5 } else { 1.0 }).max(FEW);
        }
        let Some(at) = cohort.checked_sub(self.dropped).map(|at| at as usize) else { return };
        let cohort = &mut self.cohorts[at];
        (cohort.served, cohort.waiting) = (cohort.served + usize::from(served.is_some()), cohort.waiting - 1);
        (self.counted, self.parked) = (self.counted - 1, self.parked.saturating_sub(1));
        let mut overtaken = if cohort.served >= cohort.waiting.max(COHORT / 2) { at + 1 } else { 0 };
        while let Some(oldest) = self.cohorts.pop_front_if(|oldest| overtaken > 0 || oldest.waiting == 0) {
            (self.counted, self.dropped) = (self.counted - oldest.waiting, self.dropped + 1);
            overtaken = overtaken.saturating_sub(1);
        }
    }

    /// Call it often.
    pub fn follow(&mut self, path: Path, weight: f64, elapsed: Duration, tuning: &Tuning, now: Instant) {
        let kept = |memory| (-elapsed.div_duration_f64(memory)).exp();
        let (served, waited) = (std::mem::take(&mut self.served), std::mem::take(&mut self.waited));
        self.rate = self.rate * kept(tuning.span) + f64::from(served) / tuning.span.as_secs_f64();
        self.limit.take_if(|limit| now >= limit.refused_at + tuning.linger);
        // The builder stops counting a send before its answer is here. Until then it would pass for an old backlog.
        self.parked = self.parked.max(path.parked).min(self.counted);

        // A span that is shorter than the path would shrink the window with every round trip.
        let least_wait = self.usual_wait.unwrap_or_default().max(path.commit_wait);
        let span = least_wait.mul_f64(1.25).clamp(tuning.span, tuning.longest_span);
        // A fault says nothing of capacity.
        let is_disturbed = path.is_recovering || path.is_silent;
        let (age, is_stalled) = (self.age(now), self.served_at.is_none_or(|at| now >= at + span));
        let was_served = f64::from(!is_stalled && !self.is_stalled);
        self.in_service = was_served + (self.in_service - was_served) * kept(tuning.span);
        (self.is_prompt, self.is_stalled) = (age.max(path.commit_wait) <= tuning.prompt_path, is_stalled);
        if is_disturbed || is_stalled {
            self.is_late = age > 2 * tuning.span;
            let most = if is_stalled { tuning.longest_wait } else { tuning.held_span };
            self.allowed = (tuning.longest_span + HEADROOM * age).min(most);
        } else {
            (self.is_late, self.allowed) = (age > span, tuning.longest_span);
        }
        // Nor does a cold builder's rate, so only the wait itself counts.
        self.is_late &= !path.is_warming || age > tuning.longest_span;
        let is_held_up = is_disturbed || (is_stalled && !age.is_zero());
        self.usual_rate = self.rate.max(self.usual_rate * if is_held_up { 1.0 } else { kept(PEAK_MEMORY) });

        if let Some(wait) = waited.checked_div(served) {
            let usual = self.usual_wait.map_or(wait, |usual| usual.min(wait));
            // The limit's own queue is no part of the path.
            let rise = if is_disturbed || self.limit.is_some() { 0.0 } else { 1.0 - kept(PATH_MEMORY) };
            self.usual_wait = Some(usual + (wait - usual).mul_f64(rise));
        }
        if let Some(limit) = &mut self.limit {
            let [prompt, most] =
                [span, span.mul_f64(1.5).min(tuning.longest_span)].map(|time| self.rate * time.as_secs_f64());
            limit.places = limit.places.max(FEW + most.min(prompt + MANY * weight));
        }
    }

    fn best_rate(&self) -> f64 {
        self.usual_rate.max(self.rate / self.in_service.max(f64::EPSILON))
    }

    /// Of the oldest sends that are too many to be stragglers.
    pub fn age(&self, now: Instant) -> Duration {
        let mut older = 0;
        let oldest = self.cohorts.iter().find(|cohort| {
            older += cohort.waiting;
            older > self.parked + COHORT
        });
        oldest.map_or(Duration::ZERO, |cohort| now.saturating_duration_since(cohort.last_at))
    }

    pub fn is_prompt(&self) -> bool {
        self.is_prompt
    }

    pub fn is_refusing(&self) -> bool {
        self.limit.is_some()
    }
}
