//! The bridge as genesis has it, for a program with no node to call. It runs the code, so it suits every version.

use crate::{BRIDGE, Error, HOME, Result};
use alloy_primitives::{Bytes, U256, keccak256};
use flotilla_machine::{Env, Machine, Status, Unsigned};
use flotilla_protocol::{
    Account, Chain, Key, Params, RecordHeader, StateReader, Value,
    genesis::{Genesis, GenesisAccount},
};
use std::cell::RefCell;

pub(crate) struct Contract {
    pub account: GenesisAccount,
    env: Env,
}

impl Contract {
    /// It is empty if genesis has none.
    pub fn of(genesis: &Genesis, params: &Params) -> Self {
        let listed = genesis.listed(HOME).find(|(address, _)| **address == BRIDGE);
        let account = listed.map(|(_, account)| account.clone()).unwrap_or_default();
        Self { account, env: Env::new(params, &RecordHeader::genesis(params).env) }
    }

    /// For a function that reads nothing but the storage which `word` gives.
    pub fn call(&self, input: Bytes, word: impl FnMut(U256) -> Result<U256>) -> Result<Bytes> {
        let state = State { code: &self.account.code, word: RefCell::new(word), failure: RefCell::default() };
        let outcome = Machine::new().call(&self.env, &state, &Unsigned::new(HOME, BRIDGE.into(), input));
        match (state.failure.into_inner(), outcome) {
            (Some(failure), _) => Err(failure),
            (None, Ok(outcome)) if outcome.status == Status::Success => Ok(outcome.executed.output),
            _ => Err(Error::NoAnswer),
        }
    }
}

struct State<'a, F> {
    code: &'a Bytes,
    word: RefCell<F>,
    failure: RefCell<Option<Error>>,
}

impl<F: FnMut(U256) -> Result<U256>> StateReader for State<'_, F> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        Some(match (chain, *key) {
            (HOME, Key::Account(BRIDGE)) => Value::account(Account {
                nonce: 1,
                code_hash: Some(keccak256(self.code)),
                ..Account::default()
            }),
            (HOME, Key::Code(_)) => Value::Code(self.code.clone()),
            // The machine goes on with a guess, to learn of further keys.
            (HOME, Key::Storage(BRIDGE, _)) if self.failure.borrow().is_some() => return None,
            (HOME, Key::Storage(BRIDGE, place)) => Value::word(
                self.word.borrow_mut()(place).map_err(|error| self.failure.replace(Some(error))).ok()?,
            ),
            _ => Value::Absent,
        })
    }
}
