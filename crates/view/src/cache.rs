//! A cache that is bounded in bytes.

use quick_cache::{Weighter, sync::Cache};
use std::hash::Hash;

/// Each value comes with its size.
pub type SizedCache<K, V> = Cache<K, (V, usize), BySize>;

#[derive(Clone)]
pub struct BySize;

impl<K, V> Weighter<K, (V, usize)> for BySize {
    fn weight(&self, _: &K, (_, bytes): &(V, usize)) -> u64 {
        // An item of no weight would never be evicted.
        (*bytes).max(1024) as u64
    }
}

pub fn sized_cache<K: Eq + Hash, V: Clone>(bytes: u64) -> SizedCache<K, V> {
    // An item must fit in one of the cache's shards. Promising few items keeps them few and large.
    Cache::with_weighter(32, bytes, BySize)
}
