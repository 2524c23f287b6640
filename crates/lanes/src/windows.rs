//! One gateway's windows: how much work it may have in flight for each line.
//!
//! Each has a [`Flight`], which bounds the whole wait by what the gateway sees for itself.
//!
//! Where the backlog stands in a queue that measures it, a second limit acts sooner and keeps that queue shorter, since
//! a sender's other transactions wait behind it. There is none until the line is overloaded there. From then on a place is
//! free only once a transaction has its answer, and the reports move the limit to where the queue's wait is the target. It
//! moves relative to what is in flight, so work that waits for an early nonce or a distant log cancels out.

use crate::{
    Tuning,
    flight::Flight,
    lines::choose_line,
    share::{sure_weight, weight},
};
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
    /// The one to give when the whole wait is too long.
    reason: Overload,
}

/// What the gateway knows of the way to a receipt, apart from its queues.
#[derive(Clone, Copy, Debug)]
pub struct Path {
    /// A takeover, a redo or a stall of the log is under way or has just ended.
    pub is_recovering: bool,
    /// The builder is far slower than it soon will be.
    pub is_warming: bool,
    /// The builder's last report is stale.
    pub is_silent: bool,
    /// At most so many sends wait at the builder for an earlier nonce or a redo.
    pub parked: usize,
    /// What the log takes over a frame.
    pub commit_wait: Duration,
    /// What is most likely to blame for a long wait.
    pub reason: Overload,
}

impl Default for Path {
    fn default() -> Self {
        Self {
            is_recovering: false,
            is_warming: false,
            is_silent: false,
            parked: 0,
            commit_wait: Duration::ZERO,
            reason: Overload::Execution,
        }
    }
}

/// What one send holds until it has its answer.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    line: LineId,
    cohort: u64,
    pub since: Instant,
}

#[derive(Clone, Default)]
struct Window {
    flight: Flight,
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
        Self { tuning, windows, overflow: Vec::new(), followed: None, reason: Overload::Execution }
    }

    /// Takes a place for a new transaction.
    pub fn admit(&mut self, lane: Lane, now: Instant) -> Result<Place, Overload> {
        let line = self.line_with_room(lane, now)?;
        let window = self.windows.get_mut(&line).expect("it has room");
        window.in_flight += 1;
        Ok(Place { line, cohort: window.flight.admit(&self.tuning, now), since: now })
    }

    /// The line in which it would have one. An error counts as a refusal.
    pub fn line_with_room(&mut self, lane: Lane, now: Instant) -> Result<LineId, Overload> {
        let is_open = |line| self.windows.get(&line).is_some_and(|window: &Window| !window.is_retired);
        let line = choose_line(lane, self.overflow.binary_search(&lane).is_ok(), is_open);
        // Those that wait in one queue are served in the ratio of their numbers. So while the common line is held to the
        // bottleneck's rate, this many are the line's share of that, however long they wait.
        let common = &self.windows[&LineId::Common];
        let share =
            if common.flight.is_refusing() { sure_weight(line) * common.in_flight as f64 } else { 0.0 };
        let window = self.windows.entry(line).or_default();
        if let Some(limit) = &mut window.limit
            && (limit.is_shut || window.in_flight as f64 >= limit.places)
        {
            // The wait is short only because of the limit, and lifting that would start the surge again.
            if window.rate >= 1.0 || !window.flight.is_prompt() {
                limit.short_for = Duration::ZERO;
            }
            // A window that is nearly shut, or full of early nonces, serves too little to grow by its rate. So refusals
            // beside an idle line make room too, and the more the longer it has been idle.
            let idle_for = limit.idle_for.saturating_sub(limit.unproven_for);
            limit.places += (idle_for.div_duration_f64(self.tuning.response).exp2() - 1.0) / 8.0;
            return Err(limit.reason);
        }
        if window.in_flight as f64 >= share && window.flight.refuses(now) {
            Err(self.reason)
        } else {
            Ok(line)
        }
    }

    /// Frees the place of a transaction that has its answer. A refused one has no `served_at`.
    pub fn release(&mut self, Place { line, cohort, since }: Place, served_at: Option<Instant>) {
        let window = self.windows.get_mut(&line).expect("a window outlasts its transactions");
        window.in_flight = window.in_flight.checked_sub(1).expect("a send ends once");
        window.served += usize::from(served_at.is_some());
        window.flight.release(cohort, served_at.map(|now| (since, now)), &self.tuning);
    }

    /// Takes away the place of a transaction that met its deadline in line, since the next to take it would too.
    pub fn shrink(&mut self, place: Place) {
        let Some(window) = self.windows.get_mut(&place.line) else { return };
        // Even the few places that a flight always keeps are too many for this line.
        if window.flight.is_refusing() {
            window.limit.get_or_insert(Limit::at(window.in_flight + 1, self.reason));
        }
        if let Some(limit) = &mut window.limit {
            limit.places = (limit.places - 1.0).max(1.0);
            limit.unproven_for = self.tuning.memory;
        }
    }

    /// Whether some line's whole wait has become too long.
    pub fn is_surging(&self) -> bool {
        self.windows.values().any(|window| window.flight.is_refusing())
    }

    /// Whether it is time to [follow](Self::follow) the stages again.
    pub fn is_due(&self, now: Instant) -> bool {
        self.followed.is_none_or(|at| now >= at + self.tuning.report)
    }

    /// Moves the limits, given each queue's backlog and the reason to give if it is the slowest.
    pub fn follow(&mut self, stages: &[(Overload, &Backlog)], path: Path, now: Instant) {
        let elapsed = now.saturating_duration_since(self.followed.replace(now).unwrap_or(now));
        self.reason = path.reason;
        for (line, window) in &mut self.windows {
            window.flight.follow(path, weight(*line), elapsed, &self.tuning, now);
        }
        // Silence says nothing of capacity. If the network was keeping up, sends wait for the next builder. If not, that
        // builder inherits no more than the windows hold.
        if path.is_silent {
            self.windows
                .values_mut()
                .flat_map(|it| &mut it.limit)
                .for_each(|it| it.idle_for = Duration::ZERO);
            return;
        }
        let elapsed = elapsed.min(self.tuning.response);
        let is_overloaded = |(stage, backlog): (Overload, &Backlog), line, age| {
            let is_warming = path.is_warming && stage == Overload::Execution;
            let overload = self.tuning.patience(path.is_recovering || is_warming).overload;
            // A line has little room until the common one has drained, and then much more than its forecast knows of.
            let common = backlog.wait(LineId::Common);
            let is_next = stage == Overload::Execution && !common.is_zero() && common.max(age) <= overload;
            backlog.wait(line) > overload && !is_next
        };

        // Leaving an overloaded line is no way to escape its window.
        let common = &self.windows[&LineId::Common];
        let opened = Window { limit: common.limit, flight: common.flight.branch(), ..Window::default() };
        self.windows.values_mut().for_each(|window| window.is_retired = !window.is_limited());
        self.overflow.clear();
        for (_, backlog) in stages {
            self.overflow.extend(&backlog.overflow);
            for (line, _) in &backlog.waits {
                let open = || if *line == LineId::Priority { Window::default() } else { opened.clone() };
                self.windows.entry(*line).or_insert_with(open).is_retired = false;
            }
        }
        self.overflow.sort_unstable();
        self.windows.retain(|line, window| {
            let age = window.flight.age(now);
            let waits = stages.iter().map(|it| (is_overloaded(*it, *line, age), it.1.wait(*line), it.0));
            if let Some(worst) = waits.max_by_key(|(is_overloaded, wait, _)| (*is_overloaded, *wait)) {
                window.follow(worst, elapsed, &self.tuning);
            }
            *line == LineId::Common || !window.is_retired || window.in_flight > 0
        });
    }

    /// How many windows have a limit.
    pub fn limited(&self) -> usize {
        self.windows.values().filter(|window| window.is_limited()).count()
    }
}

impl Window {
    fn is_limited(&self) -> bool {
        self.limit.is_some() || self.flight.is_refusing()
    }

    fn follow(
        &mut self,
        (is_shut, wait, reason): (bool, Duration, Overload),
        elapsed: Duration,
        tuning: &Tuning,
    ) {
        let memory = tuning.memory.as_secs_f64();
        let kept = (-elapsed.as_secs_f64() / memory).exp();
        self.rate = self.rate * kept + std::mem::take(&mut self.served) as f64 / memory;

        let in_flight = self.in_flight as f64;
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
            if wait.is_zero() && self.flight.is_prompt() { limit.idle_for + elapsed } else { Duration::ZERO };
        limit.places = (limit.places + per_second * elapsed.as_secs_f64()).max(1.0);
        self.limit.take_if(|limit| limit.short_for >= tuning.linger);
    }
}
