//! Lets a frame's turn begin before the view has the writes of the frames before it.

use crate::redo::Pass;
use flotilla_engine::Writes;
use flotilla_protocol::{Batch, Chain, Key, StateReader, Value};
use flotilla_view::{ChainKey, Writer};
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use std::{
    hash::BuildHasher,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

/// What one frame has committed.
pub struct Layer {
    pub writes: Writes,
    /// Of their places. It is made in the turn, so it copies nothing.
    index: HashTable<u32>,
    hasher: RandomState,
    is_in_view: AtomicBool,
}

/// Oldest first.
pub type Layers = Vec<Arc<Layer>>;

/// The view, and from a frame's turn on the layers that it still lacked then.
pub struct Overlay<'a> {
    cells: &'a Writer,
    layers: OnceLock<Layers>,
    pass: Option<&'a Pass>,
}

impl Layer {
    pub fn new(writes: Writes) -> Arc<Self> {
        let (mut index, hasher) = (HashTable::with_capacity(writes.len()), RandomState::default());
        let hash = |place: &u32| {
            let (chain, key, _) = &writes[*place as usize];
            hasher.hash_one((chain, key))
        };
        (0..writes.len() as u32).for_each(|place| _ = index.insert_unique(hash(&place), place, hash));
        Arc::new(Self { writes, index, hasher, is_in_view: false.into() })
    }

    fn get(&self, chain: Chain, key: &Key) -> Option<&Value> {
        let write = |place: &u32| &self.writes[*place as usize];
        let is_it = |place: &u32| write(place).0 == chain && write(place).1 == *key;
        self.index.find(self.hasher.hash_one((&chain, key)), is_it).map(|place| &write(place).2)
    }

    /// Whether it has just the writes that this batch lists.
    pub fn matches(&self, batch: &Batch) -> bool {
        let listed =
            || batch.changes.iter().flat_map(|(chain, it)| it.writes.iter().map(|write| (*chain, write)));
        listed().count() == self.writes.len()
            && listed().all(|(chain, (key, value))| self.get(chain, key) == Some(value))
    }

    /// The view must have all earlier ones too.
    pub fn retire(&self) {
        self.is_in_view.store(true, Ordering::Release);
    }
}

impl<'a> Overlay<'a> {
    pub fn new(cells: &'a Writer, pass: Option<&'a Pass>) -> Self {
        Self { cells, pass, layers: OnceLock::new() }
    }

    /// Gives those that are still needed.
    pub fn cover(&self, mut layers: Layers) -> Layers {
        // An older layer must go with a newer one, whose values it would hide.
        let retired = layers.iter().rposition(|layer| layer.is_in_view.load(Ordering::Acquire));
        layers.drain(..retired.map_or(0, |newest| newest + 1));
        self.layers.get_or_init(|| layers).clone()
    }
}

#[inline(never)]
fn newest(layers: &Layers, chain: Chain, key: &Key) -> Option<Value> {
    layers.iter().rev().find_map(|layer| layer.get(chain, key)).cloned()
}

impl StateReader for Overlay<'_> {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        if self.pass.is_some_and(|pass| pass.withholds(chain, key)) {
            return None;
        }
        if let Some(value) = self.layers.get().and_then(|layers| newest(layers, chain, key)) {
            return Some(value);
        }
        self.cells.get(chain, key)
    }

    fn prefetch(&self, keys: &[ChainKey]) {
        self.cells.prefetch(keys);
    }
}
