//! A map that forgets its oldest entries.

use foldhash::{HashMap, HashMapExt};
use std::hash::Hash;

/// Keeps at least the newest `least` entries, and at most twice as many. It never rehashes, which would stall sends.
pub struct Recent<K, V> {
    /// The newer is first.
    generations: [HashMap<K, V>; 2],
    least: usize,
    /// Into the newer. A removed entry may still take room.
    inserted: usize,
}

impl<K: Hash + Eq, V> Recent<K, V> {
    pub fn new(least: usize) -> Self {
        Self { generations: [least; 2].map(HashMap::with_capacity), least, inserted: 0 }
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.inserted >= self.least {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.inserted = 0;
        }
        self.inserted += usize::from(self.generations[0].insert(key, value).is_none());
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.generations.iter().find_map(|generation| generation.get(key))
    }

    pub fn remove(&mut self, key: &K) {
        self.generations.iter_mut().for_each(|generation| _ = generation.remove(key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_stay_and_the_oldest_go() {
        let mut recent = Recent::new(10);
        (0..31).for_each(|key| recent.insert(key, ()));
        assert!((0..31).filter(|key| recent.get(key).is_some()).eq(20..31));
    }
}
