//! Lets a frame's turn begin before the view has the writes of the frames before it.

use flotilla_protocol::{Chain, Key, StateReader, Value};
use flotilla_view::{ChainKey, Writer};
use foldhash::HashMap;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering},
};

/// What one frame has committed.
pub struct Layer {
    writes: HashMap<ChainKey, Value>,
    is_in_view: AtomicBool,
}

/// Oldest first.
pub type Layers = Vec<Arc<Layer>>;

/// The view, and from a frame's turn on the layers that it still lacked then.
pub struct Overlay<'a> {
    cells: &'a Writer,
    layers: OnceLock<Layers>,
}

impl Layer {
    pub fn new(writes: &[(Chain, Key, Value)]) -> Arc<Self> {
        let writes = writes.iter().map(|(chain, key, value)| ((*chain, *key), value.clone())).collect();
        Arc::new(Self { writes, is_in_view: false.into() })
    }

    /// The view must have all earlier ones too.
    pub fn retire(&self) {
        self.is_in_view.store(true, Ordering::Release);
    }
}

impl<'a> Overlay<'a> {
    pub fn new(cells: &'a Writer) -> Self {
        Self { cells, layers: OnceLock::new() }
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
fn newest(layers: &Layers, key: ChainKey) -> Option<Value> {
    layers.iter().rev().find_map(|layer| layer.writes.get(&key)).cloned()
}

impl StateReader for Overlay<'_> {
    #[inline]
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        if let Some(value) = self.layers.get().and_then(|layers| newest(layers, (chain, *key))) {
            return Some(value);
        }
        self.cells.get(chain, key)
    }

    fn prefetch(&self, keys: &[ChainKey]) {
        self.cells.prefetch(keys);
    }
}
