//! One frame's way through the engine and into the view, and what the pool does meanwhile.

use super::Term;
use crate::{
    assembler::Submitters,
    budget::Budget,
    effect::Effect,
    executor::Executor,
    head::Head,
    overlap::Inbox,
    pending::Pending,
    pool::{Offer, Settled},
    redo::{FeeRecipient, Passing},
    sequencer::Input,
    stage::Stage,
};
use flotilla_engine::{Limits, Load, Outcome};
use flotilla_protocol::{Batch, SlotEnv};
use flotilla_view::{Fetched, View};
use parking_lot::Mutex;
use std::{cell::LazyCell, mem::take, time::Instant};
use tokio::sync::oneshot;

/// What became of the pool during a call to the engine.
pub struct Turn {
    pub settled: Settled,
    pub submitters: Submitters,
    /// New transactions of signers that were on offer. They have yet to be considered.
    pub arrivals: Vec<Pending>,
}

impl Term {
    /// Executes an offer and settles it. The view then has the outcome's changes.
    pub(super) fn execute(
        &mut self,
        (head, executor, inbox): (&mut Head, &mut Executor, &mut Inbox),
        (mut offer, env, limits): (Offer, &SlotEnv, Limits),
        now: Instant,
        effects: &mut Vec<Effect>,
    ) -> (Outcome, Turn) {
        let offered = take(&mut offer.transactions);
        let run = |executor: &mut Executor, state: Passing| {
            state.execute(|state| executor.execute((state, state.view), env, &offered, limits, false))
        };
        // In a redo the engine reads the pool's owed keys, so the two cannot overlap.
        let in_redo = self.run.redo.is_some().then(|| match self.is_recent(head, env, now) {
            true => run(executor, self.passing(&head.view)),
            false => self.execute_in_stale_slot(&head.view, executor, env, &offered, limits),
        });
        let (room, mut budget) = (self.room(head), take(&mut self.run.budget));
        let ((judged, verdicts), prefetched) = (oneshot::channel(), Mutex::new(Vec::new()));
        let on_state = || {
            let mut outcome = in_redo.unwrap_or_else(|| run(executor, Passing::new(&head.view, None)));
            FeeRecipient::mark_uses(&mut outcome, env);
            _ = judged.send(take(&mut outcome.left_out));
            if !outcome.batch.transactions.is_empty() {
                let prefetched = take(&mut *prefetched.lock());
                apply(&mut head.view, &mut budget, (&outcome.batch, outcome.load), &prefetched);
            }
            outcome
        };
        let on_pool = || {
            let (signers, mut arrivals) = (LazyCell::new(|| offer.signers()), Vec::new());
            let left_out = inbox.take_until(verdicts, |input| {
                match input {
                    Input::Prefetched(fetched) => prefetched.lock().push(fetched),
                    Input::Submitted { epoch, mut transactions }
                        if epoch == self.epoch && self.wants_transactions() =>
                    {
                        self.receive(&mut transactions, now);
                        for pending in transactions {
                            match signers.contains(&pending.sender().1) {
                                true => arrivals.push(pending),
                                false => self.consider(pending, room),
                            }
                        }
                    }
                    other => return Some(other),
                }
                None
            })?;
            drop(signers);
            let settled = self.pool.settle(offer, left_out, now);
            Some(Turn { submitters: Submitters::of(&settled.included), settled, arrivals })
        };
        let (outcome, turn) = head.overlap.join(offered.len(), on_state, on_pool);
        self.run.budget = budget;
        head.prefetched.extend(prefetched.into_inner());
        effects.push(Effect::Free(Box::new(offered)));
        (outcome, turn.expect("the engine has not panicked"))
    }
}

/// Gives a batch to the view and the budget.
pub fn apply(view: &mut View, budget: &mut Budget, (batch, load): (&Batch, Load), prefetched: &[Fetched]) {
    let changes = batch.changes.iter().map(|(chain, changes)| (*chain, changes));
    let code = Stage::Writes.time(|| view.apply_while(changes, prefetched, || budget.spend(batch, load)));
    code.charge(budget, view);
}
