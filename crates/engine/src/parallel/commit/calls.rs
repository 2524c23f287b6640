//! Running a transaction on the true state with programs for single calls.

use super::{Committer, MAX_TRACED_GAS, commit};
use crate::{
    LeftOut,
    cells::{Current, Noting, Trail},
    found::Found,
    library::Fork,
    parallel::{
        guess::{Guess, Scratch},
        shares::target,
    },
};
use flotilla_machine::Outcome;
use flotilla_protocol::{StateReader, Transaction, weight};
use std::sync::Arc;

impl<'a, S: StateReader> Committer<'_, 'a, S> {
    /// Falls back on the machine. `fork` is where a whole program is lacking.
    pub(super) fn by_calls(
        &mut self,
        transaction: &'a Arc<Transaction>,
        guess: &mut Guess,
        mut fork: Option<Fork>,
        scratch: &mut Scratch,
    ) -> Result<(), LeftOut> {
        let was_guessed = !matches!(guess, Guess::Unguessed);
        let was_scheduled = matches!(guess, Guess::Trailed(..));
        let stale = std::mem::take(guess);
        if let Guess::Trailed(stale, _) = stale {
            self.notes.garbage.push(*stale);
        } else if let Guess::Plain(stale, _) = stale {
            // The path that is lacking there is the one that the worker took, which the true one need not be.
            match fork.take().filter(|_| stale.gas_spent <= MAX_TRACED_GAS[1]) {
                None => self.notes.garbage.push(*stale),
                fork => self.notes.unlearned.push(([None, fork], self.buffers.index, stale.access)),
            }
        }
        if self.setting.uncovered.contains(&target(transaction)) {
            *self.notes.in_vain.entry(target(transaction)).or_default() += usize::from(was_guessed);
            return self.by_machine(transaction, guess, [None; 2], None, scratch);
        }
        let outcome = match self.commit_calls(transaction, fork.is_some(), scratch) {
            Ok(committed) => committed?,
            Err(route) => {
                if route.is_none_or(|route| self.setting.library.has_given_up(route)) {
                    *self.notes.in_vain.entry(target(transaction)).or_default() += usize::from(was_guessed);
                    *self.notes.uncovered.entry(target(transaction)).or_default() += 1;
                }
                return self.by_machine(transaction, guess, [route, fork], None, scratch);
            }
        };
        self.stats.composed += 1;
        self.notes.rerun_gas += outcome.executed.gas_used;
        // A guess has at least done the work of any precompiles.
        if was_guessed && (was_scheduled || scratch.calls.precompile_gas == 0) {
            *self.notes.in_vain.entry(target(transaction)).or_default() += 1;
        }
        *guess = Guess::Plain(Box::new(outcome), [None, fork]);
        Ok(())
    }

    /// Commits a scheduled run, or else gives a key that it saw wrongly.
    pub(super) fn by_trail(
        &mut self,
        transaction: &Transaction,
        (outcome, trail): (&Outcome, &Trail),
    ) -> Result<Option<Found>, LeftOut> {
        if let Err(stale) = self.cells.check(trail, &mut self.buffers.reads) {
            return Ok(Some(*stale));
        }
        self.yield_to_reservation(transaction, trail.written_keys())?;
        let (state, executed) = (self.setting.state, &outcome.executed);
        let used = (executed.gas_used, weight::entries(transaction, executed));
        commit((&mut self.cells, &mut self.roll), state, used, outcome.access.tip, |cells| {
            cells.commit_trail(&mut self.buffers.reads, trail, state)
        })?;
        self.stats.speculated += 1;
        Ok(None)
    }

    /// Listing the touches takes time, so the outcome has them only if they are needed.
    fn commit_calls(
        &mut self,
        transaction: &'a Transaction,
        needs_touches: bool,
        scratch: &mut Scratch,
    ) -> Result<Result<Outcome, LeftOut>, Option<Fork>> {
        let (state, mut reads) = (self.setting.state, std::mem::take(&mut self.buffers.reads));
        reads.clear();
        let source = Noting(&self.cells, state, (&mut reads).into());
        let (mut outcome, facts) =
            self.setting.with_calls(transaction, scratch, |calls, facts, regs, buffers| {
                Ok((calls.run_in_place(facts, &source, regs, buffers, true)?, *facts))
            })?;
        let (ran, gas_used) = (&scratch.calls.state, outcome.executed.gas_used);
        let committed =
            if needs_touches || ran.has_opened_a_proxy() || self.aside.reservation.holder().is_some() {
                outcome.access.touches =
                    ran.touches(&facts, &Current(&self.cells, state), gas_used).ok_or(None)?;
                self.commit_plain(transaction, &outcome)
            } else {
                let weight = weight::entries(transaction, &outcome.executed);
                commit(
                    (&mut self.cells, &mut self.roll),
                    state,
                    (gas_used, weight),
                    outcome.access.tip,
                    |cells| cells.commit_calls(&mut reads, ran.writes(&facts, gas_used), ran.codes(), state),
                )
            };
        self.buffers.reads = reads;
        Ok(committed.map(|()| outcome))
    }
}
