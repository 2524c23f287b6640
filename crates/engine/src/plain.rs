//! Execution by the machine itself, within budgets of time and of guessed keys.

use crate::{Clock, LeftOut, Pulse};
use flotilla_machine::{Budget, Env, Error, Machine, Outcome};
use flotilla_protocol::{Chain, Key, KeyStart, SYSTEM_ADDRESS, StateReader, Transaction, Value};
use std::{
    cell::{Cell, RefCell},
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

/// Past its first missing key a run only guesses. It may miss this many keys, and one more for each that it had read.
/// So the rounds of fetching for independent keys double in size, and those for a chain of dependent keys stay small.
const FREE_GUESSES: usize = 32;
/// A run that may take this long beats the pulse.
const HOLD_UP: Duration = Duration::from_millis(20);
/// A precompile cannot be interrupted, so its time is foreseen from its gas, at about the slowest's rate.
const PRECOMPILE_NANOS_PER_GAS: u128 = 50;

/// Why a run has no result.
pub enum Stopped {
    LeftOut(LeftOut),
    /// It needs more time. It had read these keys.
    Long(Vec<(Chain, Key)>),
}

/// What every run in one call shares.
#[derive(Clone, Copy)]
pub struct Plain<'a> {
    pub env: &'a Env,
    pub clock: &'a Clock,
    pub pulse: &'a Pulse,
}

impl Plain<'_> {
    /// Stops after about `time`.
    pub fn execute_within(
        self,
        machine: &mut Machine,
        state: &impl StateReader,
        transaction: &Transaction,
        time: Duration,
    ) -> Result<Outcome, Stopped> {
        let state = Watched { state, found: RefCell::default(), missed: Cell::new(0) };
        let (started, worked) = (self.clock.now(), (time != Duration::MAX).then(|| self.clock.worked()));
        let is_spent = || {
            if time >= HOLD_UP {
                self.pulse.beat();
            }
            // The second clock is the one that counts, and the first is cheaper to read.
            let is_late = self.clock.now() - started >= time
                && worked.is_some_and(|worked| self.clock.worked() - worked >= time);
            is_late || state.has_guessed_enough()
        };
        let precompile_gas = u64::try_from(time.as_nanos() / PRECOMPILE_NANOS_PER_GAS).unwrap_or(u64::MAX);
        let budget = Budget { is_spent: &is_spent, precompile_gas };
        // A machine starts each transaction afresh, so a panic leaves nothing behind in it.
        let run = AssertUnwindSafe(|| machine.execute_within(self.env, &state, transaction, budget));
        match catch_unwind(run) {
            Ok(Ok(Some(outcome))) => Ok(outcome),
            Ok(Ok(None)) => Err(Stopped::Long(state.found.take())),
            Ok(Err(Error::Refused(refusal))) => Err(Stopped::LeftOut(LeftOut::Refused(refusal))),
            Ok(Err(Error::Missing(keys))) => Err(Stopped::LeftOut(LeftOut::Missing(keys))),
            Err(_) => Err(Stopped::LeftOut(LeftOut::Panicked)),
        }
    }

    /// Takes as long as the transaction does.
    pub fn execute(
        self,
        machine: &mut Machine,
        state: &impl StateReader,
        transaction: &Transaction,
    ) -> Result<Outcome, LeftOut> {
        self.execute_within(machine, state, transaction, Duration::MAX).map_err(|stopped| match stopped {
            Stopped::LeftOut(why) => why,
            Stopped::Long(_) => unreachable!("it had all the time"),
        })
    }
}

/// Notes what a run reads.
struct Watched<'a, S> {
    state: &'a S,
    /// The keys before the first that was missing.
    found: RefCell<Vec<(Chain, Key)>>,
    missed: Cell<usize>,
}

impl<S> Watched<'_, S> {
    fn has_guessed_enough(&self) -> bool {
        self.missed.get() > FREE_GUESSES + self.found.borrow().len()
    }
}

impl<S: StateReader> StateReader for Watched<'_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let value = self.state.get(chain, key);
        match (&value, self.missed.get()) {
            (Some(_), 0) => self.found.borrow_mut().push((chain, *key)),
            (Some(_), _) => {}
            (None, missed) => self.missed.set(missed + 1),
        }
        value
    }
}

/// A state in which a transaction's nonce is its sender's next, for running it ahead of its turn.
pub struct AsIfNext<'a, S>(pub &'a S, pub &'a Transaction);

impl<S> AsIfNext<'_, S> {
    /// What it gives for a key that really has this value, if that is something else.
    #[inline]
    pub fn advanced(&self, (chain, key): (Chain, &Key), value: &Value) -> Option<Value> {
        let Self(_, transaction) = self;
        let may_be_leaf = match *key {
            Key::Account(address) => address == transaction.signer,
            Key::Storage(address, _) => address == SYSTEM_ADDRESS,
            Key::Code(_) => false,
        };
        let sender = (may_be_leaf && chain == transaction.home).then(|| transaction.sender())?;
        let is_behind = sender.nonce_leaf() == *key
            && sender.next_nonce_in(KeyStart::Zero, &value.as_account(), value) < transaction.nonce();
        is_behind.then(|| sender.leaf_with_nonce(value, transaction.nonce()))
    }
}

impl<S: StateReader> StateReader for AsIfNext<'_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let value = self.0.get(chain, key)?;
        Some(self.advanced((chain, key), &value).unwrap_or(value))
    }
}
