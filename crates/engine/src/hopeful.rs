//! Lets a program run on past keys that are not in memory, so that one run names them all.

use flotilla_protocol::{Chain, Key, StateReader, Value};
use std::cell::RefCell;

/// A program's whole run is short, so it may guess more keys than the machine does at first.
pub const MAX_GUESSES: usize = 256;

/// A state in which a missing key is noted and taken to be absent, as a new one is. A run that has missed any has no result.
pub struct Hopeful<'a, S> {
    state: &'a S,
    most: usize,
    missing: RefCell<Vec<(Chain, Key)>>,
}

impl<'a, S> Hopeful<'a, S> {
    /// Past the first `most`, missing keys stay missing.
    pub fn new(state: &'a S, most: usize) -> Self {
        Self { state, most, missing: RefCell::default() }
    }

    /// Those since it was last asked, in ascending order, if there are any.
    pub fn take_missing(&self) -> Option<Vec<(Chain, Key)>> {
        let mut keys = Some(self.missing.take()).filter(|keys| !keys.is_empty())?;
        keys.sort_unstable();
        keys.dedup();
        Some(keys)
    }
}

impl<S: StateReader> StateReader for Hopeful<'_, S> {
    #[inline(always)]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.state.get(chain, key).or_else(|| {
            let mut missing = self.missing.borrow_mut();
            (missing.len() < self.most).then(|| missing.push((chain, *key))).map(|()| Value::Absent)
        })
    }
}
