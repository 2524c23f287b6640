//! Execution by the machine itself.

use crate::LeftOut;
use flotilla_machine::{Env, Error, Machine, Outcome};
use flotilla_protocol::{Account, Chain, Key, StateReader, Transaction, Value};
use std::panic::{AssertUnwindSafe, catch_unwind};

pub fn execute(
    machine: &mut Machine,
    env: &Env,
    state: &impl StateReader,
    transaction: &Transaction,
) -> Result<Outcome, LeftOut> {
    // A machine starts each transaction afresh, so a panic leaves nothing behind in it.
    match catch_unwind(AssertUnwindSafe(|| machine.execute(env, state, transaction))) {
        Ok(Ok(outcome)) => Ok(outcome),
        Ok(Err(Error::Refused(refusal))) => Err(LeftOut::Refused(refusal)),
        Ok(Err(Error::Missing(keys))) => Err(LeftOut::Missing(keys)),
        Err(_) => Err(LeftOut::Panicked),
    }
}

/// A state in which a transaction's nonce is its sender's next, for running it ahead of its turn.
pub struct AsIfNext<'a, S>(pub &'a S, pub &'a Transaction);

impl<S: StateReader> StateReader for AsIfNext<'_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let Self(state, transaction) = self;
        let value = state.get(chain, key)?;
        if (chain, *key) != (transaction.home, Key::Account(transaction.signer)) {
            return Some(value);
        }
        let account = value.as_account();
        Some(Value::account(Account { nonce: account.nonce.max(transaction.nonce()), ..account }))
    }
}
