//! A frame of new transactions, from its offer until that is settled.
//!
//! A worker executes it. The sequencer does so itself if it has none, and in a redo that it cannot lend either.

use super::{
    Term,
    build::RETRY_GAP,
    flights::Flight,
    gait::{Footing, Gait},
};
use crate::{
    assembler::Submitters,
    effect::{Effect, Job, Packing},
    executor::Executor,
    head::Head,
    pending::Pending,
    pool::{FRAME_TRANSACTIONS, Offer, is_chasing},
    redo::FeeRecipient,
    stage::Stage,
    turns::{Done, Entry, Made, Manner, Plan, Summary},
};
use flotilla_engine::{LeftOut, Limits, Load, Outcome};
use flotilla_probe::threshold;
use flotilla_protocol::{Batch, Overload, SlotEnv};
use flotilla_view::ChainKey;
use std::{
    mem::take,
    ops::Range,
    time::{Duration, Instant},
};

/// How long one frame may execute, or commit if it is drafted ahead.
const FRAME_TIME: Duration = Duration::from_millis(10);
/// A frame that runs ahead does not wait for the log once it has this many transactions. To join several that are out, it
/// needs as many for each: those are short of cores or waiting for their turns, and every node pays for each frame.
const AHEAD: usize = 512;
/// It takes more only up to this much gas, going by the last frame, since one thread must draft and commit them in time.
const AHEAD_GAS: u64 = 128_000_000;
/// How many [staggered](Gait::Staggered) frames may be out. Drafting one takes about twice as long as committing it.
const STAGGERED: usize = 3;
/// While the workers are not busy, a frame of such a size is done sooner with the engine's helpers. More is a backlog.
const WORTH_HELPERS: Range<usize> = 96..1024;
/// One included transaction in this many has its wait recorded.
const SAMPLE_EVERY: usize = 61;

/// What an offer has come to.
struct Fate {
    began: Instant,
    /// Most keys that it missed were then only withheld.
    passes: bool,
    frame: Option<(Entry, Packing)>,
    left_out: Vec<(usize, LeftOut)>,
    wanted: Vec<ChainKey>,
}

impl Term {
    /// Of the next frame that a worker takes. While verifiers set the pace, each must know what the last has used.
    pub(super) fn manner(&self, head: &Head) -> Manner {
        let runs_ahead = match self.gait {
            gait if let Some(redo) = &self.run.redo => gait == Gait::Smooth || redo.is_heavy(),
            _ if head.pace.is_on() => false,
            Gait::Smooth => {
                self.crowd.is_busy() || self.has_backlog() || self.pool.lines.ready() < WORTH_HELPERS.start
            }
            Gait::Staggered(_) => true,
            Gait::Single(_) => false,
        };
        if runs_ahead && head.workers > 1 { Manner::Ahead } else { Manner::Alone }
    }

    fn has_backlog(&self) -> bool {
        self.pool.lines.ready() >= threshold(WORTH_HELPERS.end)
    }

    /// How many new transactions fill a frame, and the most that it takes.
    pub(super) fn frame_sizes(&self, head: &Head) -> (usize, usize) {
        match self.manner(head) {
            Manner::Ahead if self.run.redo.is_none() => (threshold(AHEAD).max(2), self.most_ahead()),
            _ => (FRAME_TRANSACTIONS, FRAME_TRANSACTIONS),
        }
    }

    fn most_ahead(&self) -> usize {
        let fitting = if self.gait == Gait::Smooth { AHEAD_GAS.checked_div(self.gas_each) } else { None };
        (fitting.unwrap_or(0) as usize).clamp(AHEAD, FRAME_TRANSACTIONS)
    }

    /// Whether a frame of new transactions gains from running beside those that are out.
    pub(super) fn is_worth_joining(&self) -> bool {
        match self.run.flights.len() {
            ..=1 => true,
            out if self.gait != Gait::Smooth => out < STAGGERED,
            out => self.pool.lines.ready() >= threshold((AHEAD * out).min(self.most_ahead())),
        }
    }

    pub(super) fn build_new(
        &mut self,
        (head, executor): (&mut Head, &mut Executor),
        env: SlotEnv,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) {
        let (gas, until_seal) = (head.pace.room(now), self.run.seal_at.saturating_duration_since(now));
        let (budget, params, committed) = (&self.run.budget, &head.params, head.tip.record());
        let until_seal = if self.run.redo.is_some() { Duration::ZERO } else { until_seal };
        let (room, manner) = (budget.room(params, committed, until_seal), self.manner(head));
        let is_for_worker =
            head.workers > 0 && (self.run.redo.is_none() || self.can_pass_on_worker(head, now));
        let limits = match self.reserve_for_redo() {
            Some((owes, asks)) => budget.limits_beside_redo(params, committed, owes, asks),
            None => room.limits(),
        };
        if manner == Manner::Alone && !self.run.flights.is_empty() {
            // The pace has just come on.
            return;
        }
        let Some(limits) = limits.filter(|_| gas > 0) else {
            self.pool.end_turn(now);
            self.run.retry_at = Some(now + RETRY_GAP);
            return;
        };
        let (_, most) = self.frame_sizes(head);
        if self.has_backlog() {
            self.crowd.fell_behind(now);
        }
        let mut offer = Stage::Offer.time(|| self.pool.offer_up_to(most, gas));
        let offered = take(&mut offer.transactions);
        let preferred = if self.reserving.is_some() { offer.priority_calls() } else { Vec::new() };
        if let Some(engine) = executor.fork().filter(|_| is_for_worker) {
            let plan = Plan {
                offer: offered,
                allowed: Default::default(),
                preferred,
                lent: None,
                plain: None,
                pass: self.pass(limits),
                env,
                engine,
                manner,
                room,
                time: FRAME_TIME,
            };
            return self.run.flights.start(plan, Some(offer), now, effects);
        }

        self.run.redo.iter_mut().for_each(|redo| redo.has_clashed = false);
        executor.prefer(preferred);
        let limits = Limits { time: FRAME_TIME, ..limits };
        let mut outcome = if self.run.redo.is_none() || self.is_recent(head, &env, now) {
            let passing = self.passing(&head.view);
            passing.execute(|state| executor.execute((state, state.view), &env, &offered, limits, false))
        } else {
            self.execute_in_stale_slot(&head.view, executor, &env, &offered, limits)
        };
        FeeRecipient::mark_uses(&mut outcome, &env);
        let Outcome { batch, left_out, load, wanted, .. } = outcome;
        let frame = (!batch.transactions.is_empty()).then(|| self.apply(head, batch, load));
        effects.push(Effect::Free(Box::new(offered)));
        (self.reserving, self.run.is_slot_needed) = (executor.reserving(), executor.needs_slot());
        self.settle(
            (head, executor),
            offer,
            Fate { began: now, passes: self.run.redo.is_some(), frame, left_out, wanted },
            now,
            effects,
        );
    }

    /// Gives the view and the books a batch that the sequencer has executed.
    pub(super) fn apply(&mut self, head: &mut Head, batch: Batch, load: Load) -> (Entry, Packing) {
        assert!(self.run.flights.is_empty(), "turns commit in order");
        Stage::Writes
            .time(|| head.view.apply(batch.changes.iter().map(|(chain, changes)| (*chain, changes))));
        let summary = Summary::of(&batch);
        let (draft, usage) = self.run.flights.turns.books().enter(batch, load, &head.view);
        (Entry { usage, summary }, Packing::Due(draft))
    }

    /// Takes a worker's report, and settles every offer that is done and follows none that is not.
    pub fn done(
        &mut self,
        (head, executor): (&mut Head, &mut Executor),
        done: Box<Done>,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) {
        self.run.flights.note(done);
        while let Some((Flight { began, offer, passes, held, encoded, .. }, done)) = self.run.flights.land() {
            let Done {
                frame,
                left_out,
                wanted,
                returned,
                has_clashed,
                reserving,
                needs_slot,
                roughness,
                needs_helpers,
                ..
            } = done;
            self.gait.note_roughness(roughness);
            self.crowd.landed(began, now);
            let frame = frame.map(|Made { written, entry }| {
                head.view.adopt(written);
                (entry, Packing::Begun(encoded))
            });
            if let Some(returned) = returned {
                self.redo_returned(returned, frame, began, effects);
            } else {
                assert!(
                    frame.is_some() || left_out.len() == offer.as_ref().map_or(0, Offer::len),
                    "it was void"
                );
                (self.reserving, self.run.is_slot_needed) = (reserving, needs_slot);
                metrics::counter!("flotilla_builder_clashes_total").increment(has_clashed.into());
                self.run.redo.iter_mut().for_each(|redo| redo.has_clashed = has_clashed);
                let has_throttled = left_out.iter().any(|(_, why)| matches!(why, LeftOut::Throttled { .. }));
                self.gait.note_footing(Footing {
                    needs_helpers,
                    has_throttled,
                    is_busy: self.crowd.is_busy(),
                });
                let offer = offer.expect("its transactions are the pool's");
                self.settle(
                    (head, executor),
                    offer,
                    Fate { began, passes, frame, left_out, wanted },
                    now,
                    effects,
                );
                self.reconsider(head, held);
            }
            head.cold.hurry();
        }
    }

    fn settle(
        &mut self,
        (head, executor): (&mut Head, &mut Executor),
        offer: Offer,
        Fate { began, passes, frame, left_out, wanted }: Fate,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) {
        let env = self.run.env.clone().expect("no slot is sealed while an offer is out");
        let mut settled = self.pool.settle(offer, left_out, now);
        let dealt_with = settled.included.len()
            + settled.refused.len()
            + settled.shed.len()
            + settled.late.len()
            + settled.missing.len();
        metrics::counter!("flotilla_builder_cold_misses_total").increment(settled.missing.len() as u64);
        if !passes {
            self.gauge.settled(dealt_with, settled.missing.len(), now);
        }

        for pending in settled.included.iter().step_by(SAMPLE_EVERY) {
            Stage::BeforeExecution.record(began.saturating_duration_since(pending.arrived));
        }
        debug_assert!(settled.included.iter().all(|it| env.timestamp < it.expires_at_ms.div_ceil(1000)));
        if let Some((entry, packing)) = frame {
            let asked = settled.included.iter().map(|pending| u64::from(pending.gas_limit)).sum();
            head.pace.spend(asked, entry.usage.gas);
            self.gas_each = entry.usage.gas / settled.included.len().max(1) as u64;
            self.pool.note_gas(&settled.included, &entry.summary.ran);
            self.issue((entry, packing), settled.included, began, effects);
        }
        for (pending, refusal) in settled.refused {
            self.outbox.refuse(pending, refusal);
        }
        settled.shed.into_iter().for_each(|(reason, evicted)| self.shed(evicted, reason));
        for late in settled.late {
            let reason = if is_chasing(&late[0]) { Overload::ColdReads } else { self.bottleneck(head) };
            self.shed(late, reason);
        }
        if !passes && !settled.missing.is_empty() {
            executor.form_convoys(&head.view, &env, &mut self.pool, &mut settled.missing);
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
                for key in keys {
                    // It may have come while a worker had the offer.
                    match began < now && head.view.contains(key.0, &key.1) {
                        true => self.pool.answer(waiter),
                        false => head.cold.want(key, Some(waiter), now),
                    }
                }
            }
        }
        head.cold.warm(&head.view, settled.needed_later, now);
        head.cold.warm(&head.view, wanted, now);
        let is_stalled = dealt_with == 0 || head.pace.room(now) == 0;
        self.run.retry_at = is_stalled.then_some(began + RETRY_GAP);
    }

    /// The view and the books must have the frame, which `began` to execute then.
    pub(super) fn issue(
        &mut self,
        (Entry { usage, summary }, packing): (Entry, Packing),
        included: Vec<Pending>,
        began: Instant,
        effects: &mut Vec<Effect>,
    ) {
        self.run.budget.spend(usage);
        self.pool.note_nonces(&summary.nonces, began);
        self.run.frame_began = began;
        let submitters = Submitters::of(&included, summary.ran);
        let (id, redo_cursor) = (self.outbox.issue(included, began), self.run.redo_cursor);
        effects.push(Effect::Publish(Job::Frame { id, packing, submitters, redo_cursor }));
    }
}
