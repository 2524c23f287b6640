//! A map that keeps its order and is cheap to empty.

use foldhash::HashMap;
use std::{
    hash::Hash,
    ops::{Index, IndexMut},
};

/// Up to this many rows, a scan beats hashing. Most transactions never have more.
const SCANNED_ROWS: usize = 12;
const KEPT_ROWS: usize = 100;

/// Rows are only ever added, so an index stays valid for the whole transaction.
pub(crate) struct Table<K, V> {
    rows: Vec<(K, V)>,
    /// The rows after the first [`SCANNED_ROWS`].
    later: HashMap<K, usize>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { rows: Vec::new(), later: HashMap::default() }
    }
}

impl<K: Copy + Eq + Hash, V> Table<K, V> {
    pub fn find(&self, key: &K) -> Option<usize> {
        let early = self.rows.iter().take(SCANNED_ROWS).position(|(held, _)| held == key);
        early.or_else(|| self.later.get(key).copied())
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.find(key).map(|row| &self[row])
    }

    pub fn find_or_add(&mut self, key: K, value: impl FnOnce() -> V) -> usize {
        self.find(&key).unwrap_or_else(|| {
            let row = self.rows.len();
            self.rows.push((key, value()));
            if row >= SCANNED_ROWS {
                self.later.insert(key, row);
            }
            row
        })
    }

    pub fn key(&self, row: usize) -> &K {
        &self.rows[row].0
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.rows.iter().map(|(key, value)| (key, value))
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (K, V)> {
        self.clear_later();
        self.rows.drain(..)
    }

    pub fn clear(&mut self) {
        self.clear_later();
        self.rows.clear();
    }

    /// Clearing a map takes time in proportion to its room.
    fn clear_later(&mut self) {
        if !self.later.is_empty() {
            self.later.clear();
            self.later.shrink_to(KEPT_ROWS);
        }
    }
}

impl<K, V> Index<usize> for Table<K, V> {
    type Output = V;

    fn index(&self, row: usize) -> &V {
        &self.rows[row].1
    }
}

impl<K, V> IndexMut<usize> for Table<K, V> {
    fn index_mut(&mut self, row: usize) -> &mut V {
        &mut self.rows[row].1
    }
}
