//! State that follows a serial run of transactions.

use crate::{Access, Touch};
use flotilla_protocol::{Chain, Changes, Key, StateReader, Value};
use foldhash::HashMap;
use std::collections::BTreeMap;

/// The writes of some transactions over an unchanging base, and the keys that they read.
pub struct Overlay<'a, S: ?Sized> {
    base: &'a S,
    keys: HashMap<(Chain, Key), Seen>,
}

struct Seen {
    first: Value,
    written: Option<Value>,
}

impl Seen {
    /// Code is written blind, so new code counts as a write even if the chain already had it.
    fn net_write(&self, key: &Key) -> Option<&Value> {
        self.written.as_ref().filter(|last| **last != self.first || matches!(key, Key::Code(_)))
    }
}

impl<'a, S: StateReader + ?Sized> Overlay<'a, S> {
    pub fn new(base: &'a S) -> Self {
        Self::with_capacity(base, 0)
    }

    pub fn with_capacity(base: &'a S, keys: usize) -> Self {
        Self { base, keys: HashMap::with_capacity_and_hasher(keys, Default::default()) }
    }

    /// Applies the next transaction.
    ///
    /// # Panics
    ///
    /// If the base lacks the coinbase. It cannot if the transaction ran on this overlay, because the
    /// machine would have reported the key as missing.
    pub fn commit(&mut self, access: &Access) {
        self.note(access, |_| true);
    }

    /// The same at less cost, but its changes will leave out some reads.
    pub fn commit_writes(&mut self, access: &Access) {
        self.note(access, |touch| touch.after.is_some());
    }

    fn note(&mut self, access: &Access, is_noted: impl Fn(&&Touch) -> bool) {
        for touch in access.touches.iter().filter(is_noted) {
            let first_touch = || Seen { first: touch.before.clone(), written: None };
            let seen = self.keys.entry((touch.chain, touch.key)).or_insert_with(first_touch);
            if touch.after.is_some() {
                seen.written.clone_from(&touch.after);
            }
        }
        if let Some(tip) = &access.tip {
            let seen = self.keys.entry((tip.chain, tip.key())).or_insert_with(|| Seen {
                first: self.base.get(tip.chain, &tip.key()).expect("the machine found the coinbase"),
                written: None,
            });
            seen.written = Some(tip.credit(seen.written.as_ref().unwrap_or(&seen.first)));
        }
    }

    /// Whether [`Self::into_changes`] would give this chain these writes, and no other chain any.
    pub fn has_net_writes(&self, chain: Chain, writes: &[(Key, Value)]) -> bool {
        let is_written = |(key, value): &(Key, Value)| {
            self.keys.get(&(chain, *key)).and_then(|seen| seen.net_write(key)) == Some(value)
        };
        let count = self.keys.iter().filter(|((_, key), seen)| seen.net_write(key).is_some()).count();
        count == writes.len() && writes.is_sorted_by(|a, b| a.0 < b.0) && writes.iter().all(is_written)
    }

    /// Each chain's net writes and its other reads, sorted by key.
    pub fn into_changes(self) -> BTreeMap<Chain, Changes> {
        let mut chains = BTreeMap::<Chain, Changes>::new();
        for ((chain, key), seen) in &self.keys {
            let changes = chains.entry(*chain).or_default();
            match seen.net_write(key) {
                Some(last) => changes.writes.push((*key, last.clone())),
                None => changes.reads.push(*key),
            }
        }
        for changes in chains.values_mut() {
            changes.reads.sort_unstable();
            changes.writes.sort_unstable_by_key(|(key, _)| *key);
        }
        chains
    }
}

impl<S: StateReader + ?Sized> StateReader for Overlay<'_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        match self.keys.get(&(chain, *key)) {
            Some(seen) => Some(seen.written.as_ref().unwrap_or(&seen.first).clone()),
            None => self.base.get(chain, key),
        }
    }
}

/// The whole state of a network, in memory. A key that it does not hold is absent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryState(HashMap<(Chain, Key), Value>);

impl MemoryState {
    pub fn value(&self, chain: Chain, key: &Key) -> Value {
        self.0.get(&(chain, *key)).cloned().unwrap_or_default()
    }

    pub fn set(&mut self, chain: Chain, key: Key, value: Value) {
        match value {
            Value::Absent => self.0.remove(&(chain, key)),
            value => self.0.insert((chain, key), value),
        };
    }

    /// Applies the next transaction.
    pub fn commit(&mut self, access: &Access) {
        for (chain, key, value) in access.writes() {
            self.set(chain, *key, value.clone());
        }
        if let Some(tip) = &access.tip {
            self.set(tip.chain, tip.key(), tip.credit(&self.value(tip.chain, &tip.key())));
        }
    }

    /// The keys that are present, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (Chain, &Key, &Value)> {
        self.0.iter().map(|((chain, key), value)| (*chain, key, value))
    }
}

impl StateReader for MemoryState {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        Some(self.value(chain, key))
    }
}
