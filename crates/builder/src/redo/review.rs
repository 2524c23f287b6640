//! Deciding whether the transaction whose turn has come can run, and what becomes of it if not. No I/O.

use super::{
    OwedKeys,
    chunk::Item,
    cost::{DryRun, Ending},
};
use flotilla_engine::{Clock, Pulse};
use flotilla_machine::{Budget, Env, Error, Machine, Outcome, exit::is_plain_withdrawal};
use flotilla_protocol::{Chain, Key, StateReader, Value};
use flotilla_view::ChainKey;
use std::{
    cell::{OnceCell, RefCell},
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

pub enum Ruling {
    /// The engine is to execute it.
    Run,
    /// It gets this failed entry, which uses its nonce.
    Fail(Box<Outcome>),
    /// Another transaction has its nonce, it never had a receipt for one, or the rules have no failed entries.
    Drop,
    /// A ruling needs these keys, which are not in memory.
    Wait(Vec<ChainKey>),
}

#[derive(Default)]
pub struct Reviewer {
    machine: Box<Machine>,
    /// The CPU time of dry runs, for the caller to limit and reset.
    pub took: Duration,
    /// What the last ruling's run lacked.
    pub missed: Vec<ChainKey>,
    pub clock: Clock,
    /// Shows that a long dry run is not a hang.
    pub pulse: Pulse,
}

impl Reviewer {
    /// `state` must have every earlier transaction's changes.
    pub fn rule(
        &mut self,
        item: &mut Item,
        (env, state): (&Env, &impl StateReader),
        owed: Option<&mut OwedKeys>,
        dry_run: Option<DryRun>,
        is_budget_spent: bool,
    ) -> Ruling {
        self.missed.clear();
        if self.can_run(item, (env, state), owed, dry_run, is_budget_spent) {
            return Ruling::Run;
        }
        let transaction = item.transaction.as_ref().filter(|_| item.keeps_nonce);
        match transaction
            .map(|transaction| self.machine.fail_for_cause(env, state, transaction, item.revisions))
        {
            Some(Ok(Some(outcome))) => Ruling::Fail(outcome.into()),
            Some(Ok(None)) => {
                tracing::error!(place = item.place, "a transaction that may not fail has stopped the engine");
                (item.is_barred, item.hints, item.skips_engine) = (false, None, true);
                Ruling::Run
            }
            Some(Err(Error::Missing(keys))) => Ruling::Wait(keys),
            Some(Err(Error::Refused(_))) | None => Ruling::Drop,
        }
    }

    fn can_run(
        &mut self,
        item: &mut Item,
        (env, state): (&Env, &impl StateReader),
        owed: Option<&mut OwedKeys>,
        dry_run: Option<DryRun>,
        is_budget_spent: bool,
    ) -> bool {
        let Some(transaction) = item.runnable().cloned() else { return false };
        // With no gas, a dry run only checks that the transaction is valid.
        let DryRun { gas, assured_gas, call_gas, time } = dry_run.unwrap_or_default();
        let state = Recorded { state, found: RefCell::default(), first_missed: OnceCell::new() };
        let (began, started) = (self.clock.now(), self.clock.worked());
        let is_spent = || {
            self.pulse.beat();
            // The second clock is the one that counts, and the first is cheaper to read.
            self.clock.now() - began > time && self.clock.worked() - started > time
        };
        let budget = Budget { is_spent: &is_spent, precompile_gas: call_gas };
        let run = AssertUnwindSafe(|| {
            self.machine.gas_used_within(env, &state, &transaction, assured_gas..=gas, budget)
        });
        // The account that takes the fees need not be among the owed keys.
        let is_new = |key: &ChainKey| {
            key.1 != Key::Account(env.coinbase) && owed.as_ref().is_some_and(|owed| owed.until(key).used == 0)
        };
        let ending = match catch_unwind(run) {
            Ok(Ok(Some(gas_used))) => Ending::Finished { gas_used },
            Ok(Ok(None)) => Ending::Stopped,
            Ok(Err(Error::Missing(keys))) => {
                self.missed = keys;
                Ending::Missed { is_new: state.first_missed.get().is_some_and(is_new) }
            }
            Ok(Err(Error::Refused(_))) | Err(_) => return false,
        };
        if let Some(limits) = dry_run {
            let took = self.clock.worked() - started;
            self.took += took;
            item.cost.note_dry_run(limits, took, ending);
            // New work could otherwise keep moving the keys that it waits for, at its cost.
            if let Some(owed) = owed {
                state.found.take().iter().for_each(|key| owed.add_read(key, item.place + 1));
            }
        }
        // A competing transaction has no receipt to lose, and even new work waits for it.
        if item.cost.is_too_costly()
            && (is_budget_spent || !item.keeps_nonce)
            && !is_plain_withdrawal(&transaction, env.chain_ids)
        {
            tracing::warn!(transaction = %transaction.hash, "a transaction is too costly to redo");
            metrics::counter!("flotilla_builder_too_costly_total").increment(1);
            item.is_barred = true;
        }
        !item.is_barred
    }
}

/// Notes the keys that a run finds, and the first that it does not.
struct Recorded<'a, S> {
    state: &'a S,
    found: RefCell<Vec<ChainKey>>,
    first_missed: OnceCell<ChainKey>,
}

impl<S: StateReader> StateReader for Recorded<'_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let value = self.state.get(chain, key);
        match value {
            Some(_) => self.found.borrow_mut().push((chain, *key)),
            None => _ = self.first_missed.set((chain, *key)),
        }
        value
    }
}
