//! When to execute a frame and when to seal.

use super::{Term, execute::Turn, is_window_full, redo::Redoing};
use crate::{
    assembler::Submitters,
    effect::{Effect, Job},
    executor::Executor,
    head::Head,
    overlap::Inbox,
    pending::Pending,
    pool::{Delay, FRAME_TRANSACTIONS},
    stage::Stage,
};
use flotilla_engine::{Limits, Outcome};
use flotilla_protocol::{Batch, Overload, Refusal, SlotEnv};
use std::time::{Duration, Instant};

/// How long one frame may execute.
const FRAME_TIME: Duration = Duration::from_millis(10);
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
/// One included transaction in this many has its wait recorded.
const SAMPLE_EVERY: usize = 61;

impl Term {
    /// When [`Self::step`] next has work that no new input brings, apart from expiring waits.
    pub fn due(&self, head: &Head, now: Instant) -> Option<Instant> {
        let frames = self.redo_due(head, now).into_iter().chain(self.new_due(head, now));
        frames
            .chain(self.seal_due(head, now))
            .chain(self.chase.has_work().then_some(now))
            .chain(self.log_holds_until(now))
            .min()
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
            && !self.is_blocked_by_redo())
        .then(|| self.run.retry_at.max(self.log_holds_until(now)).unwrap_or(now))
    }

    /// Until when a frame of new transactions would wait for the log, if it would.
    pub fn log_holds_until(&self, now: Instant) -> Option<Instant> {
        let on_their_way = self.run.frame_began.saturating_duration_since(self.outbox.waiting_since()?);
        let until = self.run.frame_began + (on_their_way.min(OVERDUE) / OVERLAPPING).max(OVERLAP_AFTER);
        (now < until && !self.has_full_frame()).then_some(until)
    }

    pub fn has_full_frame(&self) -> bool {
        self.pool.lines.ready() >= FRAME_TRANSACTIONS
    }

    /// Issues at most one frame or seal.
    pub fn step(
        &mut self,
        head: &mut Head,
        executor: &mut Executor,
        inbox: &mut Inbox,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) {
        self.follow_redo(head, now);
        self.follow_log(now);
        self.give_up_waits(head, now);
        self.pool.expire(now);
        if self.seal_due(head, now).is_some_and(|due| due <= now) {
            self.seal(head, now, effects);
        } else {
            self.build(head, executor, inbox, now, effects);
        }
        self.gauge.unconfirmed_since = self.outbox.waiting_since();
        let pressure = self.gauge.read(&self.pool, head.pace.is_on(), self.admission.is_halted(), now);
        effects.extend(pressure.map(Effect::Report));
        let refusals = self.release_refusals(head, now);
        if !refusals.is_empty() {
            effects.push(Effect::Refuse { epoch: self.epoch, through: head.index, refusals });
        }
    }

    /// Refuses the transactions that have no room, and those whose wait has gone on too long or has no end in sight.
    fn give_up_waits(&mut self, head: &Head, now: Instant) {
        let is_stalled = self.run.redo.as_ref().is_some_and(|redo| redo.is_stalled(now));
        let is_closed = self.is_closed(head);
        let blocks_all = is_stalled && (is_closed || self.is_blocked_by_redo());
        self.admission.tick(is_closed || blocks_all, now);
        let timestamp = self.run.env.as_ref().unwrap_or(head.tip.env()).timestamp;
        for expired in self.pool.evict_expired(timestamp, now) {
            self.outbox.refuse(expired, Refusal::Expired);
        }
        if head.is_paused() {
            let refusal = Overload::Paused.retry_in(super::SHED_RETRY);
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
        if let Some(cutoff) = now.checked_sub(self.deadline(now)) {
            self.refuse_late(head, cutoff, now);
        }
        let evicted = self.pool.evict_early_excess(|pending| pending.may_be_funded(&head.view));
        self.shed(evicted, Overload::EarlyNonces);
    }

    /// The reason is whatever kept each waiting.
    fn refuse_late(&mut self, head: &Head, cutoff: Instant, now: Instant) {
        let is_blocked = self.is_blocked_by_redo();
        for (delay, late) in self.pool.evict_late(cutoff, now) {
            match delay {
                Delay::Redo => self.shed(late, Overload::RedoStalled),
                Delay::Chase => self.shed(late, Overload::ColdReads),
                Delay::Shard => self.shed(late, Overload::ShardUnavailable),
                Delay::Turn if is_blocked => self.shed(late, Overload::RedoStalled),
                Delay::Turn if self.is_closed(head) => self.shed(late, Overload::LogFull),
                Delay::Turn if head.pace.is_on() => self.shed(late, Overload::Verification),
                Delay::Turn => self.shed(late, Overload::Execution),
            }
        }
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
        let redone = self.run.redo_cursor.saturating_sub(head.redo_cursor) as usize / FRAME_TRANSACTIONS;
        let most = if is_overdue { MAX_OVERDUE + redone } else { MAX_UNCONFIRMED };
        self.run.env.as_ref().filter(|_| self.outbox.steps() < most && !self.is_closed(head))
    }

    fn seal(&mut self, head: &mut Head, now: Instant, effects: &mut Vec<Effect>) {
        head.view.seal();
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

    fn build(
        &mut self,
        head: &mut Head,
        executor: &mut Executor,
        inbox: &mut Inbox,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) {
        let [has_redo, has_new] =
            [self.redo_due(head, now), self.new_due(head, now)].map(|due| due.is_some_and(|due| due <= now));
        let Some(env) = self.run.env.clone().filter(|_| has_redo || has_new) else { return };
        if has_redo
            && (!has_new
                || self.run.redo.as_ref().is_some_and(|redo| redo.has_turn(self.favours_redo(), now)))
        {
            self.build_redo(head, executor, &env, now, effects);
        } else {
            let is_stalled =
                self.build_new(head, executor, inbox, &env, now, effects) == 0 || head.pace.room(now) == 0;
            self.run.retry_at = is_stalled.then_some(now + RETRY_GAP);
            self.run.redo.iter_mut().for_each(Redoing::end_turn);
        }
        head.cold.hurry();
    }

    /// Returns how many transactions it executed, refused or set aside for their keys.
    fn build_new(
        &mut self,
        head: &mut Head,
        executor: &mut Executor,
        inbox: &mut Inbox,
        env: &SlotEnv,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) -> usize {
        let gas = head.pace.room(now);
        let Some(limits) = self.limits(head, now).filter(|_| gas > 0) else {
            self.pool.lines.end_turn(now);
            return 0;
        };
        let mut offer = Stage::Offer.time(|| self.pool.offer(gas));
        if executor.will_schedule(offer.transactions.len()) {
            offer.interleave();
        }
        let gas_before = self.run.budget.gas();
        let (Outcome { batch, wanted, .. }, Turn { mut settled, submitters, arrivals }) =
            self.execute((head, executor, inbox), (offer, env, limits), now, effects);
        (self.reserving, self.run.is_slot_needed) = (executor.reserving(), executor.needs_slot());
        let dealt_with =
            settled.included.len() + settled.refused.len() + settled.shed.len() + settled.missing.len();
        metrics::counter!("flotilla_builder_cold_misses_total").increment(settled.missing.len() as u64);

        for pending in settled.included.iter().step_by(SAMPLE_EVERY) {
            Stage::BeforeExecution.record(now - pending.arrived);
        }
        debug_assert!(settled.included.iter().all(|it| env.timestamp < it.expires_at_ms.div_ceil(1000)));
        if !settled.included.is_empty() {
            let asked = settled.included.iter().map(|pending| u64::from(pending.gas_limit)).sum();
            head.pace.spend(asked, self.run.budget.gas() - gas_before);
            self.pool.note_gas(&settled.included, &batch);
            self.issue(batch, (settled.included, submitters), now, effects);
        }
        for (pending, refusal) in settled.refused {
            self.outbox.refuse(pending, refusal);
        }
        settled.shed.into_iter().for_each(|(reason, evicted)| self.shed(evicted, reason));
        if self.run.redo.is_none() && !settled.missing.is_empty() {
            executor.form_convoys(&head.view, env, &mut self.pool, &mut settled.missing);
        }
        for (waiter, keys) in settled.missing {
            if let Some(until) = self.passing(&head.view).withheld_until(&keys) {
                head.cold.warm(&head.view, keys, now);
                self.pool.await_redo(waiter, until);
            } else if !head.cold.can_wait_for(&keys, now) {
                // These show when the shards are back.
                head.cold.warm(&head.view, keys, now);
                self.key_failed(waiter);
            } else {
                keys.into_iter().for_each(|key| head.cold.want(key, Some(waiter), now));
            }
        }
        head.cold.warm(&head.view, settled.needed_later, now);
        head.cold.warm(&head.view, wanted, now);
        let room = self.room(head);
        arrivals.into_iter().for_each(|pending| self.consider(pending, room));
        dealt_with
    }

    /// For a frame of new transactions, or `None` while the slot has no room for one.
    fn limits(&self, head: &Head, now: Instant) -> Option<Limits> {
        let (budget, params, committed) = (&self.run.budget, &head.params, head.tip.record());
        let limits = match self.reserve_for_redo() {
            Some((owes, asks)) => budget.limits_beside_redo(params, committed, owes, asks),
            None => budget.limits(params, committed, self.run.seal_at.saturating_duration_since(now)),
        };
        Some(Limits { time: FRAME_TIME, ..limits? })
    }

    /// The view and the budget must have the batch.
    pub(super) fn issue(
        &mut self,
        mut batch: Batch,
        (included, submitters): (Vec<Pending>, Submitters),
        now: Instant,
        effects: &mut Vec<Effect>,
    ) {
        batch.charge = Some(self.run.budget.last_charge());
        self.pool.note_nonces(&included, &batch, now);
        self.run.frame_began = now;
        let id = self.outbox.issue(included, now);
        effects.push(Effect::Publish(Job::Frame {
            id,
            batch,
            submitters,
            redo_cursor: self.run.redo_cursor,
        }));
    }
}
