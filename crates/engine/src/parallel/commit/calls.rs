//! Running a transaction on the true state with programs for single calls.

use super::{Committer, Drafted, commit};
use crate::{
    LeftOut,
    calls::Purpose,
    cells::{Current, Hints, Noting, Trail},
    found::Found,
    hopeful::{Hopeful, MAX_GUESSES},
    library::Fork,
    parallel::{
        guess::{Guess, Scratch},
        postponed::{Job, writes_only_its_sender},
        shares::target,
    },
};
use alloy_consensus::Transaction as _;
use flotilla_machine::Outcome;
use flotilla_protocol::{StateReader, Transaction, weight};
use std::sync::Arc;

/// A rerun that spends less takes no longer than postponing it.
const LEAST_POSTPONED_GAS: u64 = 60_000;

impl<'a, S: StateReader> Committer<'_, 'a, '_, S> {
    /// It reuses the guess's lookups and hashes, and falls back on the machine.
    pub(super) fn by_calls(
        &mut self,
        transaction: &'a Arc<Transaction>,
        guess: &mut Guess,
        drafted: &mut Drafted,
        scratch: &mut Scratch,
    ) -> Result<(), LeftOut> {
        // What is lacking there is on the path that the worker took, which the true one need not be.
        self.learn_from(transaction, guess);
        let was_guessed = !matches!(guess, Guess::Unguessed);
        let (mut hints, mut fork, stale) =
            (drafted.hints(self.setting.library), None, &mut drafted.verdicts.stale);
        match std::mem::take(guess) {
            Guess::Trailed(outcome, trail, _) => {
                trail.hashes.iter().for_each(|hashed| scratch.regs.hashes.learn(hashed));
                hints = stale.push_mut((outcome, trail)).1.hints();
            }
            Guess::Plain(outcome, _) => stale.push((outcome, Trail::default())),
            Guess::Skipped(lacking) => fork = lacking,
            _ => drafted.hashes.iter().for_each(|hashed| scratch.regs.hashes.learn(hashed)),
        }
        if self.setting.uncovered.contains(&target(transaction)) {
            *self.notes.in_vain.entry(target(transaction)).or_default() += usize::from(was_guessed);
            return self.by_machine(transaction, guess, [None; 2], None, scratch);
        }
        let outcome = match self.commit_calls(transaction, hints, fork.is_some(), scratch) {
            Ok(committed) => committed?,
            Err(route) => {
                if self.is_unlearnable(route) {
                    *self.notes.in_vain.entry(target(transaction)).or_default() += usize::from(was_guessed);
                    *self.notes.uncovered.entry(target(transaction)).or_default() += 1;
                }
                return self.by_machine(transaction, guess, [route, fork], None, scratch);
            }
        };
        self.stats.composed += 1;
        self.notes.rerun_gas += outcome.executed.gas_used;
        // A plain guess has at least done the work of any precompiles.
        let was_forecast = hints.is_guessed.iter().skip(1).any(|is| *is);
        if was_guessed && (was_forecast || scratch.calls.precompile_gas == 0) {
            *self.notes.in_vain.entry(target(transaction)).or_default() += 1;
        }
        *guess = if outcome.access.touches.is_empty() {
            drafted.verdicts.reruns.append(&scratch.calls.state.record);
            Guess::Rerun(outcome.executed)
        } else {
            Guess::Plain(Box::new(outcome), [None, fork])
        };
        Ok(())
    }

    /// Says whether it has [postponed](crate::parallel::postponed) the rerun of a stale guess.
    pub(super) fn postpone(&mut self, transaction: &'a Arc<Transaction>, guess: &mut Guess) -> bool {
        let Guess::Trailed(outcome, trail, _) = guess else { return false };
        let (setting, index) = (self.setting, self.buffers.index);
        let may_leave_out =
            setting.isolate && self.roll.is_free() && self.aside.reservation.holder().is_none();
        let is_worth_it = outcome.gas_spent >= LEAST_POSTPONED_GAS && setting.options.threads.get() > 1;
        let is_alone = || writes_only_its_sender(outcome, trail) && self.cells.find(trail.marks[0]).is_none();
        if !(may_leave_out && is_worth_it && is_alone()) || setting.setbacks.contains(transaction) {
            return false;
        }
        // Its sender's next transaction would be refused for its nonce.
        let last = &mut self.buffers.last_indexes;
        if last.is_empty() {
            last.extend((index..).zip(&self.offer[index..]).map(|(at, it)| ((it.home, it.signer), at)));
        }
        if last[&(transaction.home, transaction.signer)] != index {
            return false;
        }
        self.learn_from(transaction, guess);
        let Guess::Trailed(outcome, trail, _) = std::mem::take(guess) else {
            unreachable!("it was just one")
        };
        self.roll.reserve(transaction.envelope.gas_limit());
        self.postponed.push(Job {
            index,
            point: self.cells.table.point(),
            transaction,
            run: Ok((outcome, trail)).into(),
        });
        true
    }

    /// Commits a worker's run, or else gives a key that it saw wrongly.
    pub(super) fn by_trail(
        &mut self,
        transaction: &Transaction,
        (outcome, trail): (&Outcome, &mut Trail),
    ) -> Result<Option<Found>, LeftOut> {
        if let Err(stale) = self.cells.check(trail, &mut self.buffers.reads, &mut self.buffers.shifts) {
            return Ok(Some(*stale));
        }
        self.yield_to_reservation(transaction, trail.written_keys())?;
        trail.shift(&self.buffers.shifts);
        let (state, used) = (self.setting.state, (outcome.executed.gas_used, trail.weight));
        commit((&mut self.cells, &mut self.roll), state, used, outcome.access.tip, |cells| {
            cells.commit_trail(&mut self.buffers.reads, trail, state)
        })?;
        self.stats.speculated += 1;
        self.stats.shifted += u64::from(!self.buffers.shifts.is_empty());
        Ok(None)
    }

    /// Listing the touches takes time, so the outcome is complete only if they are needed.
    fn commit_calls(
        &mut self,
        transaction: &'a Transaction,
        hints: Hints,
        needs_touches: bool,
        scratch: &mut Scratch,
    ) -> Result<Result<Outcome, LeftOut>, Option<Fork>> {
        let (state, mut reads) = (self.setting.state, std::mem::take(&mut self.buffers.reads));
        reads.clear();
        let (current, hints) = (Current(&self.cells, state), (hints, 0.into()));
        let noting = Noting { current, hints, reads: (&mut reads).into() };
        let source = Hopeful::new(&noting, MAX_GUESSES);
        let ran = self.setting.with_calls(transaction, scratch, |calls, facts, regs, buffers| {
            Ok((calls.run_in_place(facts, &source, regs, buffers, Purpose::Result)?, *facts))
        });
        if let Some(keys) = source.take_missing() {
            self.buffers.reads = reads;
            return Ok(Err(LeftOut::Missing(keys)));
        }
        let (mut outcome, facts) = ran?;
        let (ran, gas_used) = (&scratch.calls.state, outcome.executed.gas_used);
        let committed =
            if needs_touches || ran.has_opened_a_proxy() || self.aside.reservation.holder().is_some() {
                scratch.calls.complete(&facts, &Current(&self.cells, state), &mut outcome).ok_or(None)?;
                self.commit_plain(transaction, &outcome)
            } else {
                let weight = weight::signed(transaction.raw.len()) + ran.weight();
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
