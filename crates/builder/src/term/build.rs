//! When to execute a frame and when to seal.

use super::{Term, is_window_full, redo::Redoing};
use crate::{
    effect::{Effect, Job},
    executor::Executor,
    head::Head,
    lobby::SHED_RETRY,
    redo::LENT_TRANSACTIONS,
    turns::Manner,
};
use flotilla_protocol::{Overload, Refusal, SlotEnv};
use std::time::{Duration, Instant};

/// A frame costs every node much however small it is. So one that is not full waits until the log has confirmed the
/// others, but only this long after the last began. A slow log stretches that, to keep about so many frames on their way.
const OVERLAP_AFTER: Duration = Duration::from_millis(4);
const OVERLAPPING: u32 = 8;
/// The pause after an attempt that made no frame.
pub const RETRY_GAP: Duration = Duration::from_millis(1);
/// How far the builder runs ahead of the log: so many steps at most, and only a few once the oldest is overdue. A slow
/// log then leaves its backlog in the pool, where it is measured and has deadlines.
const MAX_UNCONFIRMED: usize = 64;
const MAX_OVERDUE: usize = 8;
const OVERDUE: Duration = Duration::from_millis(200);
/// A shorter slot lasts up to this long while a long call runs that has lost a result to a seal.
const HELD_SLOT: Duration = Duration::from_secs(1);

/// What a step does.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Next {
    Seal,
    Redo,
    New,
}

impl Term {
    /// When [`Self::step`] next has work that no new input brings, apart from expiring waits.
    pub fn due(&self, head: &Head, now: Instant) -> Option<Instant> {
        let can_start = self.next(head, now).is_some();
        let frames = self.redo_due(head, now).into_iter().chain(self.new_due(head, now));
        frames
            .chain(self.seal_due(head, now))
            .filter(|due| can_start || *due > now)
            .chain(self.chase.has_work().then_some(now))
            .chain(self.log_holds_until(head, now))
            .min()
    }

    /// The first of what is due, unless that must wait for frames that workers have.
    fn next(&self, head: &Head, now: Instant) -> Option<Next> {
        let is_due = |due: Option<Instant>| due.is_some_and(|due| due <= now);
        let (redo, flights) = (self.run.redo.as_ref(), &self.run.flights);
        let [has_redo, has_new] = [self.redo_due(head, now), self.new_due(head, now)].map(is_due);
        let (next, can_run_ahead) = if is_due(self.seal_due(head, now)) {
            (Next::Seal, false)
        } else if has_redo && (!has_new || redo.is_some_and(|redo| redo.has_turn(self.redo_turn(now), now))) {
            (Next::Redo, redo.is_some_and(|redo| redo.can_lend(head)))
        } else if redo.is_some() {
            (has_new.then_some(Next::New)?, self.can_pass_on_worker(head, now))
        } else {
            (has_new.then_some(Next::New)?, self.is_worth_joining())
        };
        let can_join = can_run_ahead && self.manner(head) == Manner::Ahead && flights.has_room(head.workers);
        (flights.is_empty() || can_join).then_some(next)
    }

    pub fn feeds_workers(&self, head: &Head) -> bool {
        head.workers > 0 && (self.run.redo.is_none() || !self.run.flights.is_empty())
    }

    fn redo_due(&self, head: &Head, now: Instant) -> Option<Instant> {
        let (redo, env) = (self.run.redo.as_ref()?, self.open_slot(head, now)?);
        redo.due(head, now).filter(|_| redo.needs_slot(env))
    }

    fn new_due(&self, head: &Head, now: Instant) -> Option<Instant> {
        let env = self.open_slot(head, now)?;
        let may_be_stale = self.run.redo.as_ref().is_some_and(|redo| redo.needs_slot(env));
        (self.pool.has_work()
            && (may_be_stale || self.is_recent(head, env, now))
            && !self.is_blocked_by_redo()
            // Its limits would not count the other's.
            && !(self.run.redo.is_some() && self.run.flights.has_pass()))
        .then(|| self.run.retry_at.max(self.log_holds_until(head, now)).unwrap_or(now))
    }

    /// Until when a frame of new transactions would wait for the log, if it would.
    pub fn log_holds_until(&self, head: &Head, now: Instant) -> Option<Instant> {
        let (oldest, newest) = self.run.flights.began().unzip();
        let began = newest.unwrap_or(self.run.frame_began);
        let on_their_way = began.saturating_duration_since(self.outbox.waiting_since().or(oldest)?);
        let until = began + (on_their_way.min(OVERDUE) / OVERLAPPING).max(OVERLAP_AFTER);
        (now < until && self.pool.lines.ready() < self.frame_sizes(head).0).then_some(until)
    }

    /// Starts at most one frame, or seals the slot.
    pub fn step(
        &mut self,
        head: &mut Head,
        executor: &mut Executor,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) {
        self.follow_redo(head, now);
        self.follow_log(now);
        self.instruct_lobby(head, now);
        self.close_gaps();
        self.give_up_waits(head, now);
        self.pool.expire(now);
        match self.next(head, now).zip(self.run.env.clone()) {
            Some((Next::Seal, _)) => self.seal(head, now, effects),
            Some((Next::Redo, env)) => {
                self.build_redo(head, executor, env, now, effects);
                head.cold.hurry();
            }
            Some((Next::New, env)) => {
                self.build_new((head, executor), env, now, effects);
                self.run.redo.iter_mut().for_each(Redoing::end_turn);
                head.cold.hurry();
            }
            None => {}
        }
        self.gauge.unconfirmed_since = self.outbox.waiting_since();
        let pressure = self.gauge.read(&self.pool, head.pace.is_on(), self.admission.is_halted(), now);
        effects.extend(pressure.map(Effect::Report));
        let refusals = self.release_refusals(head, now);
        if !refusals.is_empty() {
            effects.push(Effect::Refuse { epoch: self.epoch, refusals });
        }
    }

    /// Refuses the transactions that have no room, and those whose wait has no end in sight.
    fn give_up_waits(&mut self, head: &Head, now: Instant) {
        let is_stalled = self.run.redo.as_ref().is_some_and(|redo| redo.is_stalled(now));
        let is_closed = self.is_closed(head);
        let blocks_all = is_stalled && (is_closed || self.is_blocked_by_redo());
        self.admission.tick(is_closed || blocks_all, now);
        let timestamp = self.run.env.as_ref().unwrap_or(head.tip.env()).timestamp;
        self.pool.time = head.clock.at(now);
        for expired in self.pool.evict_expired(timestamp, now) {
            self.outbox.refuse(expired, Refusal::Expired);
        }
        if head.is_paused() {
            let refusal = Overload::Paused.retry_in(SHED_RETRY);
            self.pool
                .evict_all()
                .into_iter()
                .for_each(|pending| self.outbox.refuse(pending, refusal.clone()));
        } else if is_stalled {
            let evicted =
                if blocks_all { self.pool.evict_all_but_early() } else { self.pool.evict_behind_redo() };
            self.shed(evicted, Overload::RedoStalled);
        } else if self.admission.has_given_up(now) && self.run.redo.is_none() {
            let evicted = self.pool.evict_all();
            self.shed(evicted, Overload::LogFull);
        }
        let evicted = self.pool.evict_early_excess(|pending| pending.may_be_funded(&head.view));
        self.shed(evicted, Overload::EarlyNonces);
    }

    pub fn report(&self) {
        metrics::gauge!("flotilla_builder_pool_transactions").set(self.pool.len() as f64);
        metrics::gauge!("flotilla_builder_pool_runnable").set(self.pool.runnable() as f64);
        metrics::gauge!("flotilla_builder_unconfirmed_frames").set(self.outbox.steps() as f64);
        metrics::gauge!("flotilla_builder_own_lines").set(self.pool.lines.own_lines() as f64);
    }

    /// Seals don't pile up while the log is stalled: each waits for the one before it. Nor while finality is, since
    /// every node holds the unfinal slots, and one that starts is sent them all.
    fn seal_due(&self, head: &Head, now: Instant) -> Option<Instant> {
        let env =
            self.run.env.as_ref().filter(|env| env.slot == head.tip.env().slot && !is_window_full(head))?;
        let is_held = self.run.is_slot_needed && self.run.redo.is_none() && self.pool.has_work();
        let end = self.slot_ends(head, env, now)?;
        Some(if is_held { end.max(head.opened + HELD_SLOT) } else { end })
    }

    /// The slot for the next frame, if the log can be sent one.
    fn open_slot(&self, head: &Head, now: Instant) -> Option<&SlotEnv> {
        let is_overdue = self.outbox.waiting_since().is_some_and(|since| now >= since + OVERDUE);
        // A redo's full frames are slow to commit, and it bounds them itself.
        let redone = self.run.redo_cursor.saturating_sub(head.redo_cursor) as usize / LENT_TRANSACTIONS;
        let most = if is_overdue { MAX_OVERDUE + redone } else { MAX_UNCONFIRMED };
        self.run
            .env
            .as_ref()
            .filter(|_| self.outbox.steps() + self.run.flights.len() < most && !self.is_closed(head))
    }

    fn seal(&mut self, head: &mut Head, now: Instant, effects: &mut Vec<Effect>) {
        head.view.seal();
        self.run.flights.turns.books().next_slot();
        self.run.env = None;
        let (next_timestamp, settings) = self.next_slot(head, now);
        self.run.budget.next_slot(settings);
        // Slots keep to the clock, but one that follows a long stall is not cut short by much.
        let slot = Duration::from_millis(head.params.slot_ms);
        self.run.seal_at = (self.run.seal_at.min(now) + slot).max(now + slot * 9 / 10);
        effects.push(Effect::Publish(Job::Seal {
            id: self.outbox.issue(Vec::new(), now),
            next_timestamp,
            settings,
            verified: head.verified,
            rules: self.run.redo.as_ref().map(|redo| redo.rules(head.tip.env())),
        }));
    }
}
