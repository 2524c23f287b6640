//! What one chain's slots have written.

use super::Origin;
use alloy_primitives::{Address, B256, U256, map::HashMap};
use flotilla_protocol::{Account, Chain, Key, Value};
use std::iter::successors;

/// The state after the slots so far.
pub struct Settled {
    origin: Origin,
    // Typed maps take half the memory of one from `Key` to `Value`.
    accounts: HashMap<Address, Account>,
    words: HashMap<(Address, U256), U256>,
    code: HashMap<B256, Value>,
}

impl Settled {
    pub fn new(origin: Origin) -> Self {
        let (accounts, words, code) = Default::default();
        Self { origin, accounts, words, code }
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

    pub fn apply(&mut self, slot: &SlotWrites) {
        for (key, value) in slot.net() {
            match *key {
                Key::Account(address) => drop(self.accounts.insert(address, value.as_account())),
                Key::Storage(address, slot) => drop(self.words.insert((address, slot), value.as_word())),
                Key::Code(hash) => drop(self.code.insert(hash, value.clone())),
            }
        }
    }
}

/// The last value that each piece of one slot gave each key.
#[derive(Default)]
pub struct SlotWrites {
    /// Each key's newest version.
    newest: HashMap<Key, u32>,
    versions: Vec<Version>,
}

struct Version {
    piece: u32,
    earlier: Option<u32>,
    value: Value,
}

impl SlotWrites {
    /// Takes the writes in order.
    pub fn add(&mut self, piece: usize, key: Key, value: Value) {
        let (piece, next) = (piece as u32, self.versions.len() as u32);
        let newest = self.newest.entry(key).or_insert(next);
        match self.versions.get_mut(*newest as usize) {
            Some(version) if version.piece == piece => version.value = value,
            version => {
                let earlier = version.map(|_| std::mem::replace(newest, next));
                self.versions.push(Version { piece, earlier, value });
            }
        }
    }

    /// The last value that the pieces before this one gave the key.
    pub fn before(&self, piece: usize, key: &Key) -> Option<&Value> {
        let version = |at: u32| &self.versions[at as usize];
        let mut versions =
            successors(self.newest.get(key).copied().map(version), |newer| newer.earlier.map(version));
        versions.find(|version| (version.piece as usize) < piece).map(|version| &version.value)
    }

    /// Each key once, with its last value.
    pub fn net(&self) -> impl Iterator<Item = (&Key, &Value)> {
        self.newest.iter().map(|(key, at)| (key, &self.versions[*at as usize].value))
    }
}
