//! Runs that can be cut short. Gas says little about time, so whoever cares about time has to watch it.

use crate::{Env, Error, Machine, Outcome, frame::Run, tx::Tx};
use flotilla_protocol::{StateReader, Transaction};
use std::ops::RangeInclusive;

/// A budget is consulted at every frame, and otherwise after this much gas.
pub(crate) const POLL_GAS: u64 = 16_000;
/// Recovering an authorization's signer is the work of the precompile that costs this much.
pub(crate) const RECOVERY_GAS: u64 = 3_000;

#[derive(Clone, Copy)]
pub struct Budget<'a> {
    /// The run stops once this says so.
    pub is_spent: &'a dyn Fn() -> bool,
    /// It also stops before a call to a precompile that would cost more, since that could not be cut short.
    pub precompile_gas: u64,
}

impl Budget<'_> {
    pub(crate) const UNLIMITED: Self = Self { is_spent: &|| false, precompile_gas: u64::MAX };
}

impl Machine {
    /// Gives what [`Self::execute`] would, or `None` if the budget did not last. A run that has missed keys by then
    /// reports those.
    pub fn execute_within(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        transaction: &Transaction,
        budget: Budget,
    ) -> Result<Option<Outcome>, Error> {
        let tx = Tx::signed(env, transaction);
        let mut run = self.start(env, state, tx.context(env), tx.base_fee);
        run.budget = budget;
        let outcome = run.transact(&tx)?;
        Ok((!run.is_stopped).then_some(outcome))
    }

    /// The gas that the transaction would use, or `None` if it was stopped. That happens once its code has spent more than
    /// the end of `gas`, or both the start of `gas` and the budget.
    pub fn gas_used_within(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        transaction: &Transaction,
        gas: RangeInclusive<u64>,
        budget: Budget,
    ) -> Result<Option<u64>, Error> {
        let tx = Tx::signed(env, transaction);
        let mut run = self.start(env, state, tx.context(env), tx.base_fee);
        (run.budget, (run.assured_gas, run.gas_to_burn)) = (budget, gas.into_inner());
        run.transact(&tx).map(|outcome| (!run.is_stopped).then_some(outcome.executed.gas_used))
    }
}

impl Run<'_> {
    /// Stops the run if recovering this many signers, which cannot be cut short either, would take too long.
    pub(crate) fn affords_recoveries(&mut self, count: usize) -> bool {
        self.is_stopped |= count as u64 * RECOVERY_GAS > self.budget.precompile_gas;
        !self.is_stopped
    }

    pub(crate) fn burn(&mut self, gas: u64) {
        self.is_stopped |= gas > self.gas_to_burn;
        self.gas_to_burn = self.gas_to_burn.saturating_sub(gas);
        self.assured_gas = self.assured_gas.saturating_sub(gas);
    }

    /// Once this is true, every frame ends as if out of gas, and the result is thrown away.
    pub(crate) fn must_stop(&mut self) -> bool {
        self.is_stopped = self.is_stopped || ((self.budget.is_spent)() && self.assured_gas == 0);
        self.is_stopped
    }
}
