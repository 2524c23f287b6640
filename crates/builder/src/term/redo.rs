//! A term's part in a redo: its frames, its seals, and when new transactions get a turn.

use super::{Term, build::RETRY_GAP};
use crate::{
    budget::Reserve,
    effect::{Effect, Packing},
    executor::Executor,
    head::Head,
    lobby::Dismissal,
    pending::{Pending, Sender},
    pool::Pool,
    redo::{
        Chunk, FeeRecipient, OwedKeys, Pass, Passing, Progress, RedoQueue, RedoStart, Returned, Setting,
        Slots,
    },
    trial::Finding,
    turns::{Entry, Manner, Plan},
};
use flotilla_engine::{Limits, Order, Outcome};
use flotilla_machine::Env;
use flotilla_protocol::{Refusal, Rules, Settings, Slot, SlotEnv, TX_GAS_CAP, Transaction};
use flotilla_view::View;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// How long one of a redo's frames may execute.
const FRAME_TIME: Duration = Duration::from_millis(50);
/// A redo that has not moved for this long is stalled, as by a shard that is down. Nothing new waits for it then.
const STALL: Duration = Duration::from_secs(3);

pub struct Redoing {
    queue: RedoQueue,
    slots: Slots,
    /// Then the plain machine [checks](crate::checked) every result.
    after_invalid_record: bool,
    /// When its first attempt since the last frame of new transactions began.
    turn_began: Option<Instant>,
    /// The last frame of new transactions would have written an owed key. Only the sequencer can run one again without that.
    pub has_clashed: bool,
    /// When to try again, after an attempt that got nowhere.
    retry_at: Option<Instant>,
    moved_at: Instant,
    /// A slot that has no room for its next transaction.
    overfilled: Option<Slot>,
}

impl Redoing {
    pub fn new(start: &RedoStart, head: &Head, now: Instant) -> Self {
        Self {
            queue: RedoQueue::new(start, head.redo_budget, now),
            slots: Slots::of(&start.redo),
            after_invalid_record: start.redo.after_invalid_record,
            turn_began: None,
            has_clashed: false,
            retry_at: None,
            moved_at: now,
            overfilled: None,
        }
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        now >= self.moved_at + STALL
    }

    /// Whether it goes before new transactions that are also due.
    pub fn has_turn(&self, turn: Duration, now: Instant) -> bool {
        self.turn_began.is_none_or(|began| now < began + turn)
    }

    /// Notes a frame of new transactions.
    pub fn end_turn(&mut self) {
        self.turn_began = None;
    }

    /// Whether its next transaction belongs in this slot. If so the slot stays open, and otherwise it ends at once.
    pub fn needs_slot(&self, env: &SlotEnv) -> bool {
        self.slots.has_come(self.queue.cursor(), env) && self.overfilled != Some(env.slot)
    }

    /// For a slot that opens now.
    pub fn opening(&self, slot: Slot) -> (u64, Option<Settings>) {
        self.slots.opening(self.queue.cursor(), slot)
    }

    /// Those that its next transaction had.
    pub fn rules(&self, open: &SlotEnv) -> Rules {
        self.slots.rules(self.queue.cursor(), open)
    }

    pub fn due(&self, head: &Head, now: Instant) -> Option<Instant> {
        let is_blocked = self.queue.blocked_on().iter().any(|key| head.cold.is_wanted(key));
        (self.queue.is_ready(head.redo_cursor) && !is_blocked).then(|| self.retry_at.unwrap_or(now))
    }

    pub fn is_heavy(&self) -> bool {
        self.queue.is_heavy()
    }

    /// Whether a worker can take its next transactions.
    pub fn can_lend(&self, head: &Head) -> bool {
        self.queue.can_lend(head.redo_cursor, self.slot_end())
    }

    /// The first place that belongs in a later slot than its next.
    fn slot_end(&self) -> u64 {
        self.slots.around(self.queue.cursor()).end
    }
}

impl Term {
    pub fn wants_redo(&self) -> bool {
        self.run.redo.as_ref().is_some_and(|redo| redo.queue.wants_more())
    }

    pub fn redo_loaded(&mut self, head: &mut Head, mut chunk: Chunk, now: Instant) {
        head.cold.warm(&head.view, std::mem::take(&mut chunk.keys), now);
        if let Some(redo) = &mut self.run.redo {
            self.run.budget.inherit(chunk.inherited_weight);
            redo.queue.extend(chunk);
        }
    }

    pub fn redo_tried(&mut self, finding: Finding) {
        if let Some(redo) = &mut self.run.redo {
            // A walk may ask for thousands of keys in turn, and each failed entry takes a trial.
            redo.retry_at.take_if(|_| {
                matches!(finding, Finding::Asks(_) | Finding::Survived { ends_refused: true, .. })
            });
            redo.queue.tried(finding);
        }
    }

    pub fn owed_keys_loaded(&mut self, head: &Head, mut owed: OwedKeys) {
        if let Some(redo) = &mut self.run.redo {
            redo.queue.halfway.inherit(std::mem::take(&mut owed.inherited_writes));
            owed.measure_code(&head.view);
            self.run.budget.inherit(owed.inherited_weight);
            self.pool.owe(owed, redo.queue.cursor());
        }
    }

    /// The state as new transactions may see it.
    pub(super) fn passing<'a>(&'a self, view: &'a View) -> Passing<'a> {
        let owed = || &**self.pool.owed().expect("nothing passes until then");
        Passing::new(view, self.run.redo.as_ref().map(|redo| (owed(), &redo.queue)))
    }

    /// Whether a worker can take a frame of new transactions, among the redo's own.
    pub(super) fn can_pass_on_worker(&self, head: &Head, now: Instant) -> bool {
        self.run.redo.as_ref().zip(self.run.env.as_ref()).is_some_and(|(redo, env)| {
            !redo.has_clashed
                && redo.queue.is_calm()
                && !redo.queue.ends_halfway()
                && self.manner(head) == Manner::Ahead
                && self.is_recent(head, env, now)
        })
    }

    /// For such a frame. Its `limits` leave room for the loans that are out, since the cursor has yet to pass those.
    pub(super) fn pass(&self, limits: Limits) -> Option<Pass> {
        Some(Pass { cursor: self.run.redo.as_ref()?.queue.cursor(), owed: self.pool.owed()?.clone(), limits })
    }

    /// Executes new transactions in a slot that only the redo keeps open. Those that would see how old it is must wait.
    pub(super) fn execute_in_stale_slot(
        &mut self,
        view: &View,
        executor: &mut Executor,
        env: &SlotEnv,
        offer: &[Arc<Transaction>],
        limits: Limits,
    ) -> Outcome {
        let redo = self.run.redo.as_ref().expect("any other stale slot is sealed");
        self.pool.redo_slot_ends_at(redo.slot_end());
        let passing = Passing::new(view, self.pool.owed().map(|owed| (&**owed, &redo.queue)));
        passing.execute(|state| executor.for_stale_slots.execute(state, env, offer, limits))
    }

    /// Whether every new transaction waits for the redo: for its keys to be known, or for its competing transactions.
    pub(super) fn is_blocked_by_redo(&self) -> bool {
        self.run.redo.as_ref().is_some_and(|redo| self.pool.owed().is_none() || redo.queue.owes_competing())
    }

    /// What new transactions must leave in the open slot for the redo's to fit there again, and the most gas that one of
    /// those asks for.
    pub(super) fn reserve_for_redo(&self) -> Option<(Reserve, u64)> {
        self.run.redo.as_ref().zip(self.pool.owed()).map(|(redo, owed)| {
            let end = redo.slot_end();
            let asked = redo.queue.highest_gas_limit(end).unwrap_or(TX_GAS_CAP).min(TX_GAS_CAP);
            (owed.reserve(redo.queue.cursor()..end), asked)
        })
    }

    /// A refusal for cause waits until its transaction is known not to be in the rest of the redo. One for load does not,
    /// since gateways know revoked transactions by hash and never call one refused.
    pub(super) fn release_refusals(&mut self, head: &Head, now: Instant) -> Vec<Dismissal> {
        let is_owed = |it: &Pending| may_be_owed(head, &self.pool, (it.sender(), it.nonce));
        let dismiss = |(pending, refusal): (Pending, Refusal)| Dismissal {
            hash: pending.transaction.hash,
            sessions: pending.end(),
            refusal,
            through: head.index,
        };
        self.outbox
            .release(is_owed, now)
            .into_iter()
            .map(dismiss)
            .filter(|it| !it.sessions.is_empty())
            .collect()
    }

    pub(super) fn build_redo(
        &mut self,
        head: &mut Head,
        executor: &mut Executor,
        env: SlotEnv,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) {
        let manner = self.manner(head);
        let Some(redo) = &mut self.run.redo else { return };
        redo.turn_began.get_or_insert(now);
        if let Some(engine) = executor.fork().filter(|_| manner == Manner::Ahead && redo.can_lend(head)) {
            let mut lent = redo.queue.lend(redo.slot_end(), now);
            let room = self.run.budget.room(&head.params, head.tip.record(), Duration::ZERO);
            let plain = redo.after_invalid_record.then(|| executor.plain().into());
            let (allowed, offer) = (lent.allowances(), lent.take_offer());
            let plan = Plan {
                offer,
                allowed,
                preferred: Vec::new(),
                lent: Some(lent),
                pass: None,
                plain,
                env,
                engine,
                manner,
                room,
                time: FRAME_TIME,
            };
            return self.run.flights.start(plan, None, now, effects);
        }
        let env = &env;
        redo.retry_at = Some(now + RETRY_GAP);
        let had_suspects = redo.queue.has_suspects();
        let Progress { places, batch, load, lacks_room, trial, garbage } =
            match self.run.budget.limits(&head.params, head.tip.record(), Duration::ZERO) {
                None => Progress { lacks_room: true, ..Progress::default() },
                Some(limits) => {
                    let limits = Limits { time: FRAME_TIME, order: Order::Strict, ..limits };
                    let (view, cold, owed) = (&head.view, &mut head.cold, self.pool.owed_mut());
                    let (end, is_checked) = (redo.slot_end(), redo.after_invalid_record);
                    let setting = Setting {
                        slot: env,
                        env: &Env::new(&head.params, env),
                        view,
                        cold,
                        owed,
                        end,
                        now,
                        pulse: executor.pulse(),
                        clock: executor.clock.clone(),
                    };
                    redo.queue.attempt(setting, |offer, allowed| {
                        let (mut outcome, long_runs) = match allowed {
                            Some(allowed) => {
                                executor.allow(allowed);
                                (
                                    executor.execute((view, view), env, offer, limits, is_checked),
                                    executor.long_runs(),
                                )
                            }
                            None => (executor.plain().execute(view, env, offer, limits), Default::default()),
                        };
                        FeeRecipient::mark_uses(&mut outcome, env);
                        (outcome, long_runs)
                    })
                }
            };
        effects.push(Effect::Free(Box::new(garbage)));
        effects.extend(trial.map(|attempt| Effect::Try(attempt.into())));
        effects.extend((had_suspects && !redo.queue.has_suspects()).then_some(Effect::EndTrial));

        if places == 0 && !redo.queue.is_finished() {
            // Frames count for more than they take until the log has them.
            if lacks_room && self.outbox.unconfirmed_since().is_none() {
                tracing::warn!(slot = env.slot, "the redo has overfilled a slot, and goes on in the next");
                redo.overfilled = Some(env.slot);
            }
            return;
        }
        self.gait.note_roughness(executor.roughness());
        let frame = self.apply(head, batch, load);
        self.issue_redone(frame, places, now, effects);
    }

    /// Takes back what a worker was lent when it `began`.
    pub(super) fn redo_returned(
        &mut self,
        returned: Returned,
        frame: Option<(Entry, Packing)>,
        began: Instant,
        effects: &mut Vec<Effect>,
    ) {
        let places =
            self.run.redo.as_mut().expect("it lasts while it has lent any").queue.take_back(returned);
        frame.into_iter().for_each(|frame| self.issue_redone(frame, places, began, effects));
    }

    fn issue_redone(
        &mut self,
        frame: (Entry, Packing),
        places: usize,
        began: Instant,
        effects: &mut Vec<Effect>,
    ) {
        let redo = self.run.redo.as_mut().expect("it has made the frame");
        let is_finished = redo.queue.is_finished();
        (redo.moved_at, redo.retry_at) = (began, None);
        self.run.redo_cursor = redo.queue.cursor();
        self.pool.redo_reached(self.run.redo_cursor);
        metrics::counter!("flotilla_builder_redone_total").increment(places as u64);
        self.issue(frame, Vec::new(), began, effects);
        if is_finished {
            tracing::info!(transactions = self.run.redo_cursor, "redone");
            (self.run.redo, self.trusted) = (None, None);
            effects.push(Effect::Free(Box::new(self.pool.end_redo())));
        }
    }
}

/// Whether the redo, as the log has it, may yet use this nonce.
pub(super) fn may_be_owed(head: &Head, pool: &Pool, nonce: (Sender, u64)) -> bool {
    match pool.owed() {
        Some(owed) => owed.may_include(nonce, head.params.key_start(), head.redo_cursor),
        None => head.redo.is_some(),
    }
}
