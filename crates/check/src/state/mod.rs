//! The judge's own copy of each chain's state: what has been written, over what genesis holds.

mod root;
mod table;

pub use root::RootTracker;
pub use table::Table;

use alloy_primitives::{Address, B256, U256, map::HashMap};
use flotilla_protocol::{Account, Chain, Key, Value};
use std::sync::Arc;

/// Gives the genesis value of any key that is too much to hold, and [`Value::Absent`] for every other.
pub type ColdFormula = Arc<dyn Fn(Chain, &Key) -> Value + Send + Sync>;

/// One chain's state at slot 0.
#[derive(Clone)]
pub struct Origin {
    pub chain: Chain,
    pub table: Arc<Table>,
    pub cold: Option<ColdFormula>,
}

impl Origin {
    pub fn get(&self, key: &Key) -> Value {
        self.table
            .get(key)
            .or_else(|| self.cold.as_ref().map(|cold| cold(self.chain, key)))
            .unwrap_or_default()
    }
}

pub struct ChainState {
    origin: Origin,
    // Typed maps take half the memory of one from `Key` to `Value`.
    accounts: HashMap<Address, Account>,
    words: HashMap<(Address, U256), U256>,
    code: HashMap<B256, Value>,
    /// What each key held before its first write since [`Self::take_changes`].
    replaced: HashMap<Key, Value>,
}

/// A key's value at two points, which may be the same.
pub struct Change {
    pub key: Key,
    pub before: Value,
    pub after: Value,
}

impl ChainState {
    pub fn new(origin: Origin) -> Self {
        let (accounts, words, code, replaced) = Default::default();
        Self { origin, accounts, words, code, replaced }
    }

    pub fn chain(&self) -> Chain {
        self.origin.chain
    }

    pub fn get(&self, key: &Key) -> Value {
        let written = match *key {
            Key::Account(address) => self.accounts.get(&address).copied().map(Value::account),
            Key::Storage(address, slot) => self.words.get(&(address, slot)).copied().map(Value::word),
            Key::Code(hash) => self.code.get(&hash).cloned(),
        };
        written.unwrap_or_else(|| self.origin.get(key))
    }

    /// Returns what the key held.
    pub fn set(&mut self, key: Key, value: Value) -> Value {
        let before = self.get(&key);
        if before == value {
            return before;
        }
        self.replaced.entry(key).or_insert_with(|| before.clone());
        match key {
            Key::Account(address) => drop(self.accounts.insert(address, value.as_account())),
            Key::Storage(address, slot) => drop(self.words.insert((address, slot), value.as_word())),
            Key::Code(hash) => drop(self.code.insert(hash, value)),
        }
        before
    }

    /// The net effect of the writes since the last call, on the keys written and on `also`.
    pub fn take_changes<'a>(&mut self, also: impl IntoIterator<Item = &'a Key>) -> Vec<Change> {
        let mut replaced = std::mem::take(&mut self.replaced);
        for key in also {
            replaced.entry(*key).or_insert_with(|| self.get(key));
        }
        replaced.into_iter().map(|(key, before)| Change { key, before, after: self.get(&key) }).collect()
    }
}
