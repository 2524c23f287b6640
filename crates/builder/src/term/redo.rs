//! A term's part in a redo: its frames, and when new transactions may pass it.

use super::{
    SHED_RETRY, Term,
    build::{RETRY_GAP, changes},
};
use crate::{
    effect::Effect,
    executor::Executor,
    head::Head,
    pending::Pending,
    redo::{Chunk, Claims, LENIENCE, RedoQueue, RedoStart},
};
use flotilla_engine::{GasProbe, Order};
use flotilla_protocol::{Overload, RedoSource, Refusal, SlotEnv};
use std::time::{Duration, Instant};

/// How long one of a redo's frames may execute.
const FRAME_TIME: Duration = Duration::from_millis(25);
/// How many frames of new transactions may come between two of the redo's. That is about half the time.
const PASSING_FRAMES: u32 = 3;
/// A redo that has not moved for this long is stalled, as by a shard that is down. Nothing new waits for it then.
const STALL: Duration = Duration::from_secs(3);

/// A longer time between two attempts is the log's or a shard's doing, and not the next transaction's.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

pub struct Redoing {
    queue: RedoQueue,
    /// The pool knows whose transactions must wait, so the others may pass.
    is_surveyed: bool,
    /// How many competing transactions lead the branch. Nothing passes those.
    leading: u64,
    /// Frames of new transactions since the last attempt at one of the redo's.
    pub passed: u32,
    /// When to try again, after an attempt that got nowhere.
    retry_at: Option<Instant>,
    began_at: Instant,
    moved_at: Instant,
    tried_at: Instant,
    probe: GasProbe,
}

impl Redoing {
    pub fn new(start: &RedoStart, now: Instant) -> Self {
        let is_competing = |source: &&RedoSource| matches!(source, RedoSource::Competing(_));
        Self {
            leading: start.redo.sources.iter().take_while(is_competing).count() as u64,
            queue: RedoQueue::new(&start.redo, start.cursor),
            is_surveyed: false,
            passed: 0,
            retry_at: None,
            began_at: now,
            moved_at: now,
            tried_at: now,
            probe: GasProbe::default(),
        }
    }

    pub fn lets_others_pass(&self, now: Instant) -> bool {
        let needs_stillness = self.queue.is_contended() && !self.is_stalled(now);
        self.is_surveyed && self.queue.cursor() >= self.leading && !needs_stillness
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        now >= self.moved_at + STALL
    }

    pub fn is_overdue(&self) -> bool {
        self.passed >= PASSING_FRAMES
    }

    pub fn due(&self, head: &Head, now: Instant) -> Option<Instant> {
        let is_blocked = self.queue.blocked_on.iter().any(|key| head.cold.is_wanted(key));
        (self.queue.is_ready(head.redo_cursor) && !is_blocked).then(|| self.retry_at.unwrap_or(now))
    }
}

impl Term {
    pub fn wants_redo(&self) -> bool {
        self.run.redo.as_ref().is_some_and(|redo| redo.queue.wants_more())
    }

    pub fn redo_loaded(&mut self, head: &mut Head, mut chunk: Chunk, now: Instant) {
        head.cold.warm(&head.view, std::mem::take(&mut chunk.keys), now);
        if let Some(redo) = &mut self.run.redo {
            redo.queue.extend(chunk, head.params.slot_gas_limit);
        }
    }

    pub fn redo_surveyed(&mut self, claims: Claims) {
        if let Some(redo) = &mut self.run.redo {
            redo.is_surveyed = true;
            self.pool.claim(claims, self.run.redo_cursor);
        }
    }

    /// A refusal for load need not wait for the redo, once its transaction is known not to be in it. Any other may
    /// rest on what the redo has yet to write, so it becomes one for load if the redo stalls, or at its last deadline.
    /// After an invalid record the survey may have a false signer, but gateways know revoked transactions by hash and
    /// never call one refused.
    pub(super) fn release_during_redo(&mut self, head: &Head, now: Instant) -> Vec<(Pending, Refusal)> {
        let Some(redo) = self.run.redo.as_ref().filter(|redo| redo.is_surveyed) else { return Vec::new() };
        let (claims, is_stalled) = (self.pool.claims(), redo.is_stalled(now));
        let is_for_load = |refusal: &Refusal| matches!(refusal, Refusal::Overloaded { .. });
        let may_wait =
            |pending: &Pending| !is_stalled && now < pending.since + self.gauge.tuning.longest_wait;
        let mut released = self.outbox.release(|pending, refusal| {
            (may_wait(pending) && !is_for_load(refusal))
                || (claims.may_include(pending) && claims.until(pending) > head.redo_cursor)
        });
        for (_, refusal) in &mut released {
            // No redo frees a nonce, and the gateway must find out what used it.
            if !is_for_load(refusal) && !matches!(refusal, Refusal::NonceTooLow { .. }) {
                *refusal = Overload::RedoStalled.retry_in(SHED_RETRY);
            }
        }
        released
    }

    pub(super) fn build_redo(
        &mut self,
        head: &mut Head,
        executor: &mut Executor,
        env: &SlotEnv,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) {
        let limits = self.limits(head, FRAME_TIME, Order::Strict, now);
        let Some(Redoing { queue, passed, retry_at, began_at, moved_at, tried_at, probe, .. }) =
            &mut self.run.redo
        else {
            return;
        };
        queue.was_passed |= *passed > 0;
        let Some(limits) = limits else {
            (*passed, *retry_at) = (0, Some(now + RETRY_GAP));
            return;
        };
        if now >= *began_at + LENIENCE {
            let struck =
                queue.strike_costly(|next, gas| probe.burns_over((&head.params, env), &head.view, next, gas));
            metrics::counter!("flotilla_builder_too_costly_total").increment(struck);
        }
        let mut offer = queue.offer();
        let outcome = executor.execute(&head.view, env, &offer, limits, queue.after_invalid_record);
        let load = outcome.load;
        let (batch, missing) = queue.settle(&mut offer, outcome);
        effects.push(Effect::Free(Box::new(offer)));
        missing.into_iter().for_each(|key| head.cold.want(key, None, now));

        let (moved, is_finished) = (queue.cursor() - self.run.redo_cursor, queue.is_finished());
        (*passed, *retry_at) = (0, (moved == 0).then(|| now + RETRY_GAP));
        self.run.redo_cursor = queue.cursor();
        let since_last = now.saturating_duration_since(std::mem::replace(tried_at, now));
        if moved == 0 && !queue.blocked_on.iter().any(|key| head.cold.is_failing(key, now)) {
            queue.charge_turn(since_last.min(LONGEST_PAUSE));
        }
        if moved > 0 {
            *moved_at = now;
            metrics::counter!("flotilla_builder_redone_total").increment(moved);
            head.view.apply(changes(&batch));
            self.issue(head, (batch, load), Vec::new(), now, effects);
            self.pool.redo_reached(self.run.redo_cursor);
        }
        if is_finished {
            tracing::info!(transactions = self.run.redo_cursor, "redone");
            (self.run.redo, self.trusted) = (None, None);
            self.pool.claim(Claims::default(), 0);
            // One that passed the redo may have lacked only what the redo has now paid it.
            self.reconsider_refusals(head);
        }
    }
}
