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
    redo::{Chunk, Claims, Phase, RedoQueue, RedoStart, Schedule, Settled, Times, Veil, refuse_orphans},
};
use flotilla_engine::{GasProbe, Limits, Order, Outcome};
use flotilla_protocol::{Key, Overload, Refusal, SlotEnv, StateReader, Transaction};
use flotilla_view::{ChainKey, View};
use foldhash::HashSet;
use rayon::prelude::*;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// How long one of a redo's frames may execute.
const FRAME_TIME: Duration = Duration::from_millis(25);
/// How many frames of new transactions may come between two of the redo's. That is about half the time.
const PASSING_FRAMES: u32 = 3;
/// A redo that has not moved for this long is stalled, as by a shard that is down. Nothing new waits for it then.
const STALL: Duration = Duration::from_secs(3);

pub struct Redoing {
    queue: RedoQueue,
    schedule: Schedule,
    pub times: Times,
    /// The pool knows whose transactions must wait, so the others may pass.
    is_surveyed: bool,
    /// Frames of new transactions since the last attempt at one of the redo's.
    pub passed: u32,
    /// When to try again, after an attempt that got nowhere.
    retry_at: Option<Instant>,
    moved_at: Instant,
    /// The last key that it missed on a chain whose keys were failing.
    failing: Option<ChainKey>,
    /// See [`Veil::pass`].
    drawn_on: HashSet<ChainKey>,
}

impl Redoing {
    pub fn new(start: &RedoStart, grace: Duration, now: Instant) -> Self {
        Self {
            queue: RedoQueue::new(start),
            schedule: Schedule::new(start, grace),
            times: Times::new(start),
            is_surveyed: false,
            passed: 0,
            retry_at: None,
            moved_at: now,
            failing: None,
            drawn_on: HashSet::default(),
        }
    }

    pub fn lets_others_pass(&self, now: Instant) -> bool {
        self.may_be_passed() && self.still_until(now).is_none()
    }

    /// Until when it may need the state kept still.
    pub fn still_until(&self, now: Instant) -> Option<Instant> {
        self.queue.solo.until(now)
    }

    /// Notes a frame of new work, or a seal. Either may move the keys that its transactions need.
    pub fn disturb(&mut self) {
        self.queue.disturb();
    }

    pub fn may_be_passed(&self) -> bool {
        self.is_surveyed && !self.queue.is_leading()
    }

    /// Whether its next transactions are competing ones, which are new.
    pub fn is_leading(&self) -> bool {
        self.queue.is_leading()
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        now >= self.moved_at + STALL
    }

    pub fn is_overdue(&self) -> bool {
        self.passed >= PASSING_FRAMES
    }

    /// Nothing steps out until it is known what must not pass it.
    fn phase(&self) -> Phase {
        if self.is_surveyed { self.schedule.phase() } else { Phase::InOrder }
    }

    pub fn due(&self, head: &Head, now: Instant) -> Option<Instant> {
        let is_blocked = self.queue.blocked_on(self.phase(), now).iter().any(|key| head.cold.is_wanted(key));
        (self.queue.is_ready(head.redo_reached) && !is_blocked).then(|| self.retry_at.unwrap_or(now))
    }
}

impl Term {
    pub fn wants_redo(&self) -> bool {
        self.run.redo.as_ref().is_some_and(|redo| redo.queue.wants_more())
    }

    /// Executes new transactions, on the state as whatever passes the redo may see it.
    pub(super) fn pass_redo(&mut self, view: &View, mut execute: impl FnMut(&Veil) -> Outcome) -> Outcome {
        let Some(redo) = &mut self.run.redo else { return execute(&Veil::new(view, None)) };
        Veil::new(view, Some((self.pool.claims(), redo.queue.cursor()))).pass(&mut redo.drawn_on, execute)
    }

    /// It hides every account that one of those may have had to wait for.
    pub(super) fn veil<'a>(&'a self, view: &'a View) -> Veil<'a> {
        Veil::new(view, self.run.redo.as_ref().map(|redo| (self.pool.claims(), redo.queue.cursor())))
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
            self.pool.claim(claims, redo.queue.next_place());
        }
    }

    /// Refuses what has waited too long for the redo, given sender by sender. A nonce that would be early even after
    /// the redo waits for the gap instead, as at any other time.
    pub(super) fn shed_for_redo(
        &mut self,
        head: &Head,
        evicted: impl IntoIterator<Item = Pending>,
        now: Instant,
    ) {
        let is_foreseen = self.run.redo.as_ref().is_some_and(Redoing::may_be_passed);
        let mut evicted = evicted.into_iter().peekable();
        while let Some(first) = evicted.peek() {
            let sender = first.sender();
            let known = nonce_after_redo(head, self.pool.claims(), first).filter(|_| is_foreseen);
            let (mut expected, mut early) = (known.unwrap_or(u64::MAX), VecDeque::new());
            while let Some(pending) = evicted.next_if(|next| next.sender() == sender) {
                if pending.nonce > expected {
                    early.push_back(pending);
                } else {
                    expected = expected.max(pending.nonce.saturating_add(1));
                    self.shed([pending], Overload::RedoStalled);
                }
            }
            for (pending, refusal) in self.pool.keep_early(early, expected, now) {
                self.outbox.refuse(pending, refusal);
            }
        }
    }

    /// A refusal for load need not wait for the redo, once its transaction is known not to be in it. Any other may
    /// rest on what the redo has yet to write, so it becomes one for load if the redo stalls, or at its deadline.
    /// After an invalid record the survey may have a false signer, but gateways know revoked transactions by hash and
    /// never call one refused.
    pub(super) fn release_during_redo(&mut self, head: &Head, now: Instant) -> Vec<(Pending, Refusal)> {
        let Some(redo) = self.run.redo.as_ref().filter(|redo| redo.is_surveyed) else { return Vec::new() };
        let (claims, is_stalled) = (self.pool.claims(), redo.is_stalled(now));
        let is_for_load = |refusal: &Refusal| matches!(refusal, Refusal::Overloaded { .. });
        let stays_early = |pending: &Pending, refusal: &Refusal| {
            matches!(refusal, Refusal::NonceTooHigh { .. })
                && redo.may_be_passed()
                && nonce_after_redo(head, claims, pending).is_some_and(|next| pending.nonce > next)
        };
        let deadline = self.gauge.deadline(now);
        let may_wait = |pending: &Pending| !is_stalled && now < pending.since + deadline;
        self.outbox.review_held(now);
        let mut released = self.outbox.release(|pending, refusal| {
            (may_wait(pending) && !is_for_load(refusal) && !stays_early(pending, refusal))
                || (claims.may_include(pending) && claims.until(pending) > head.redo_cursor)
        });
        for (pending, refusal) in &mut released {
            // No redo frees a nonce, and the gateway must find out what used it.
            let stands = matches!(refusal, Refusal::NonceTooLow { .. }) || stays_early(pending, refusal);
            if !is_for_load(refusal) && !stands {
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
        let Some(redo) = &mut self.run.redo else { return };
        (redo.passed, redo.retry_at) = (0, Some(now + RETRY_GAP));
        let Some(limits) = limits else { return };
        let is_shard_down = redo.failing.is_some_and(|key| head.cold.is_failing(&key, now));
        redo.schedule.advance(redo.queue.is_next_costly(), is_shard_down, now);
        let phase = redo.phase();
        let Redoing { queue, times, retry_at, moved_at, failing, .. } = redo;
        queue.prepare(phase, now, |trials| burn_over(head, env, trials));
        let veil = Veil::new(&head.view, Some((self.pool.claims(), queue.cursor())));
        let (end, is_wanted) = (times.end_of(env.timestamp), |key: &_| head.cold.is_wanted(key));
        let mut offer = queue.offer(phase, end, now, is_wanted, |key| veil.created_in(key));
        let limits = Limits { order: offer.order, ..limits };
        let outcome = veil.execute(queue, &mut offer, |state, offer| {
            let mut outcome =
                executor.execute(state, env, &offer.transactions, limits, queue.after_invalid_record);
            refuse_orphans(&head.view, &offer.transactions, &mut outcome);
            outcome
        });
        let (load, mut garbage) = (outcome.load, Vec::new());
        let Settled { batch, places, ahead, missing, holds } =
            queue.settle(offer, outcome, now, &mut garbage);
        effects.push(Effect::Free(Box::new(garbage)));
        *failing = missing.iter().copied().find(|key| head.cold.is_failing(key, now)).or(*failing);
        missing.into_iter().for_each(|key| head.cold.want(key, None, now));
        holds.into_iter().for_each(|hold| self.pool.hold(hold));
        self.pool.redo_reached(queue.next_place());
        times.reach(queue.next_place());

        let is_finished = queue.is_finished();
        if places > 0 || is_finished {
            (*moved_at, *retry_at) = (now, None);
            (self.run.redo_cursor, self.run.redo_ahead) = (queue.cursor(), ahead);
            metrics::counter!("flotilla_builder_redone_total").increment(places as u64);
            head.view.apply(changes(&batch));
            self.issue(head, (batch, load), Vec::new(), now, effects);
        }
        if is_finished {
            tracing::info!(transactions = self.run.redo_cursor, "redone");
            (self.run.redo, self.trusted) = (None, None);
            self.pool.end_claims();
            // One that passed the redo may have lacked only what the redo has now paid it.
            self.reconsider_refusals(head);
        }
    }
}

/// The highest that a sender's next nonce can be when the redo ends. `None` if its account is not in memory, or
/// delegates to code, whose creations take nonces too.
fn nonce_after_redo(head: &Head, claims: &Claims, pending: &Pending) -> Option<u64> {
    let (home, signer) = pending.sender();
    let account = head.view.get(home, &Key::Account(signer))?.as_account();
    account.code_hash.is_none().then(|| account.nonce.max(claims.next_nonce(pending).unwrap_or(0)))
}

/// Whether each transaction would now spend more than so much gas.
fn burn_over(head: &Head, env: &SlotEnv, trials: &[(&Transaction, u64)]) -> Vec<bool> {
    let (params, view) = (&head.params, &head.view);
    let burns_over = |probe: &mut GasProbe, &(transaction, gas): &_| {
        probe.burns_over((params, env), view, transaction, gas)
    };
    trials.par_iter().map_init(GasProbe::default, burns_over).collect()
}
