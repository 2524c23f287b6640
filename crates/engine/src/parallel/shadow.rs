//! A private copy of what some transactions have written, for guesses that follow one another.

use flotilla_machine::Access;
use flotilla_protocol::{Chain, Key, StateReader, Value};
use foldhash::HashMap;

pub struct Shadow<S> {
    pub base: S,
    written: HashMap<(Chain, Key), Value>,
}

impl<S> Shadow<S> {
    pub fn new(base: S) -> Self {
        Self { base, written: HashMap::default() }
    }

    pub fn write(&mut self, chain: Chain, key: Key, value: Value) {
        self.written.insert((chain, key), value);
    }

    pub fn commit(&mut self, access: &Access) {
        access.writes().for_each(|(chain, key, value)| self.write(chain, *key, value.clone()));
    }
}

impl<S: std::ops::Deref<Target: StateReader>> StateReader for Shadow<S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.written.get(&(chain, *key)).cloned().or_else(|| self.base.get(chain, key))
    }
}
