//! One gateway's windows: how much work it may have in flight for each line.
//!
//! A window has no limit until its line is overloaded at some stage. From then on a place is free only once a
//! transaction has its answer, so admissions keep pace with the slowest stage even if no report arrives. The reports
//! only move the limit, to where the line's wait is the target.
//!
//! The limit moves relative to what is in flight. So work that waits for something other than its turn, such as an early
//! nonce or a distant log, widens the window by as much as it takes of it.
//!
//! A [surge](Surge) that the stages are too slow to report shuts every window.

use crate::{Tuning, lines::choose_line, surge::Surge};
use flotilla_protocol::{
    Overload,
    rpc::builder::{Backlog, Lane, LineId},
};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

pub struct Windows {
    tuning: Tuning,
    windows: BTreeMap<LineId, Window>,
    /// The lanes that come under [`LineId::Overflow`], in ascending order.
    overflow: Vec<Lane>,
    followed: Option<Instant>,
    surge: Surge,
    is_surging: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Window {
    in_flight: usize,
    /// Since the last report, and lately, per second.
    served: usize,
    rate: f64,
    limit: Option<Limit>,
    /// Its lane has left for the common line. It is kept until its transactions have their answers.
    is_retired: bool,
}

#[derive(Clone, Copy, Debug)]
struct Limit {
    places: f64,
    /// The stage that was slowest when the wait was last over the target.
    reason: Overload,
    /// For how long the wait has been under the target, with nothing refused.
    short_for: Duration,
    /// For how long the line has had no backlog at all, with a prompt path.
    idle_for: Duration,
    /// How much of that does not count. A line that deadlines have just emptied has not shown that it keeps up.
    unproven_for: Duration,
    /// The line is overloaded now, so not even the places that come free are given out.
    is_shut: bool,
}

impl Limit {
    fn at(in_flight: usize, reason: Overload) -> Self {
        let [short_for, idle_for, unproven_for] = [Duration::ZERO; 3];
        Self { places: in_flight as f64, reason, short_for, idle_for, unproven_for, is_shut: false }
    }
}

impl Windows {
    pub fn new(tuning: Tuning) -> Self {
        let windows = [(LineId::Common, Window::default())].into();
        Self {
            tuning,
            windows,
            overflow: Vec::new(),
            followed: None,
            surge: Surge::default(),
            is_surging: false,
        }
    }

    /// Takes a place for a new transaction, and says in which window.
    pub fn admit(&mut self, lane: Lane) -> Result<LineId, Overload> {
        let is_open = |line| self.windows.get(&line).is_some_and(|window: &Window| !window.is_retired);
        let line = choose_line(lane, self.overflow.binary_search(&lane).is_ok(), is_open);
        let window = self.windows.entry(line).or_default();
        match &mut window.limit {
            Some(limit) if self.is_surging || limit.is_shut || window.in_flight as f64 >= limit.places => {
                // The wait is short only because of the limit, and lifting that would start the surge again.
                if window.rate >= 1.0 || !self.surge.is_path_prompt() {
                    limit.short_for = Duration::ZERO;
                }
                // A window that is nearly shut, or full of early nonces, serves too little to grow by its rate. So refusals
                // beside an idle line make room too, and the more the longer it has been idle.
                if self.surge.is_path_prompt() {
                    let idle_for = limit.idle_for.saturating_sub(limit.unproven_for);
                    limit.places += (idle_for.div_duration_f64(self.tuning.response).exp2() - 1.0) / 8.0;
                }
                Err(limit.reason)
            }
            _ => {
                window.in_flight += 1;
                Ok(line)
            }
        }
    }

    /// Frees the place of a transaction that has its answer. `was_served` is false for a refusal.
    pub fn release(&mut self, line: LineId, was_served: bool) {
        let window = self.windows.get_mut(&line).expect("a window outlasts its transactions");
        window.in_flight -= 1;
        window.served += usize::from(was_served);
        if was_served {
            self.surge.served();
        }
    }

    /// Takes away the place of a transaction that met its deadline in line, since the next to take it would too.
    pub fn shrink(&mut self, line: LineId) {
        if let Some(limit) = self.windows.get_mut(&line).and_then(|window| window.limit.as_mut()) {
            limit.places = (limit.places - 1.0).max(1.0);
            limit.unproven_for = self.tuning.memory;
        }
    }

    /// Takes what the path to a receipt needs apart from the waits in lines, and the reason to give for a surge. Unlike
    /// [`Self::follow`], call it while the stages are silent too.
    pub fn follow_path(&mut self, delay: Duration, reason: Overload, now: Instant) {
        let in_flight = self.windows.values().map(|window| window.in_flight).sum();
        self.is_surging = self.surge.follow(delay, in_flight, &self.tuning, now);
        for window in self.windows.values_mut().filter(|_| self.is_surging) {
            window.limit.get_or_insert(Limit::at(window.in_flight, reason));
        }
    }

    pub fn is_surging(&self) -> bool {
        self.is_surging
    }

    /// Whether it is time to [follow](Self::follow) the stages again.
    pub fn is_due(&self, now: Instant) -> bool {
        self.followed.is_none_or(|at| now >= at + self.tuning.report)
    }

    /// Moves the limits, given each stage's backlog and the reason to give if it is the slowest.
    pub fn follow(&mut self, stages: &[(Overload, &Backlog)], is_recovering: bool, now: Instant) {
        let last = self.followed.replace(now).unwrap_or(now);
        let elapsed = now.saturating_duration_since(last).min(self.tuning.response);
        let overload = self.tuning.patience(is_recovering).overload;

        // Leaving an overloaded line is no way to escape its window.
        let opened = Window { limit: self.windows[&LineId::Common].limit, ..Window::default() };
        self.windows.values_mut().for_each(|window| window.is_retired = window.limit.is_none());
        self.overflow.clear();
        for (_, backlog) in stages {
            self.overflow.extend(&backlog.overflow);
            for (line, _) in &backlog.waits {
                self.windows.entry(*line).or_insert(opened).is_retired = false;
            }
        }
        self.overflow.sort_unstable();
        self.windows.retain(|line, window| {
            let waits = stages.iter().map(|(reason, backlog)| (backlog.wait(*line), *reason));
            if let Some((wait, reason)) = waits.max_by_key(|(wait, _)| *wait) {
                window.follow((wait, reason), overload, self.surge.is_path_prompt(), elapsed, &self.tuning);
            }
            *line == LineId::Common || !window.is_retired || window.in_flight > 0
        });
    }

    /// How many windows have a limit.
    pub fn limited(&self) -> usize {
        self.windows.values().filter(|window| window.limit.is_some()).count()
    }
}

impl Window {
    fn follow(
        &mut self,
        (wait, reason): (Duration, Overload),
        overload: Duration,
        is_path_prompt: bool,
        elapsed: Duration,
        tuning: &Tuning,
    ) {
        let memory = tuning.memory.as_secs_f64();
        let kept = (-elapsed.as_secs_f64() / memory).exp();
        self.rate = self.rate * kept + std::mem::take(&mut self.served) as f64 / memory;

        let (in_flight, is_shut) = (self.in_flight as f64, wait > overload);
        self.limit = self.limit.or(is_shut.then(|| Limit::at(self.in_flight, reason)));
        let Some(limit) = &mut self.limit else { return };
        limit.is_shut = is_shut;

        let target = self.rate * tuning.target_wait.as_secs_f64();
        // Each gateway aims for this many more than its part of the target. That favours small windows, so gateways
        // that all have more than they may take converge on equal rates.
        let extra = target.sqrt().max(1.0);
        if wait > tuning.target_wait {
            (limit.reason, limit.short_for) = (reason, Duration::ZERO);
            limit.places = limit.places.min(in_flight + target + extra);
        } else {
            limit.short_for += elapsed;
        }
        // The limit moves by the work that the error in the wait stands for, as FAST TCP's does. But half of the places
        // that come free are still given out, so a long wait is no blackout.
        let error = target + extra - self.rate * wait.as_secs_f64();
        let per_second = (error / tuning.response.as_secs_f64()).max(-self.rate / 2.0);
        limit.idle_for =
            if wait.is_zero() && is_path_prompt { limit.idle_for + elapsed } else { Duration::ZERO };
        limit.places = (limit.places + per_second * elapsed.as_secs_f64()).max(1.0);
        self.limit.take_if(|limit| limit.short_for >= tuning.linger);
    }
}
