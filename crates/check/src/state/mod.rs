//! The judge's own copy of each chain's state, in layers: genesis, the slots since, the earlier pieces of
//! this slot, and the piece under way.

mod root;
mod settled;
mod table;

pub use root::RootTracker;
pub use settled::{Settled, SlotWrites};
pub use table::Table;

use crate::Evidence;
use alloy_primitives::map::HashMap;
use flotilla_protocol::{Chain, Key, Value};
use rayon::prelude::*;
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
    pub fn all(Evidence { params, genesis, cold, .. }: &Evidence<'_>) -> Vec<Self> {
        let chains: Vec<Chain> = params.all_chains().iter().collect();
        let origin = |chain| Self { chain, table: Table::build(*genesis, chain).into(), cold: cold.clone() };
        chains.into_par_iter().map(origin).collect()
    }

    pub fn get(&self, key: &Key) -> Value {
        self.table
            .get(key)
            .or_else(|| self.cold.as_ref().map(|cold| cold(self.chain, key)))
            .unwrap_or_default()
    }
}

/// One chain's state as one piece of a slot sees and changes it.
pub struct ChainState {
    settled: Arc<Settled>,
    slot: Arc<SlotWrites>,
    piece: usize,
    /// The newest value of every key that the piece has used.
    used: HashMap<Key, Value>,
    /// What each key held before its first write since [`Self::take_changes`].
    replaced: HashMap<Key, Value>,
}

/// A key's value before a frame, after its replay, and after its published writes. They may be the same.
pub struct Change {
    pub key: Key,
    pub before: Value,
    pub after: Value,
    pub claimed: Value,
}

impl ChainState {
    pub fn new(settled: Arc<Settled>, slot: Arc<SlotWrites>, piece: usize) -> Self {
        Self { settled, slot, piece, used: HashMap::default(), replaced: HashMap::default() }
    }

    pub fn chain(&self) -> Chain {
        self.settled.chain()
    }

    pub fn get(&mut self, key: Key) -> &Value {
        self.held(key)
    }

    fn held(&mut self, key: Key) -> &mut Value {
        let at_start =
            || self.slot.before(self.piece, &key).cloned().unwrap_or_else(|| self.settled.get(&key));
        self.used.entry(key).or_insert_with(at_start)
    }

    /// Returns what the key held.
    pub fn set(&mut self, key: Key, value: Value) -> Value {
        let held = self.held(key);
        if *held == value {
            return value;
        }
        let before = std::mem::replace(held, value);
        self.replaced.entry(key).or_insert_with(|| before.clone());
        before
    }

    /// Every key that was written since the last call, or that `claimed` writes.
    pub fn take_changes(&mut self, claimed: &[(Key, Value)]) -> Vec<Change> {
        let claimed: HashMap<Key, &Value> = claimed.iter().map(|(key, value)| (*key, value)).collect();
        let mut changes = Vec::with_capacity(claimed.len());
        for (key, claimed) in claimed {
            let after = self.get(key).clone();
            let before = self.replaced.remove(&key).unwrap_or_else(|| after.clone());
            changes.push(Change { key, before, after, claimed: claimed.clone() });
        }
        for (key, before) in self.replaced.drain() {
            changes.push(Change { key, claimed: before.clone(), before, after: self.used[&key].clone() });
        }
        changes
    }
}
