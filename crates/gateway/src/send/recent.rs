//! A map that forgets its oldest entries.

use foldhash::{HashMap, HashMapExt};
use std::hash::Hash;

/// Keeps at least the newest `least` entries, and at most twice as many. It never rehashes, which would stall sends.
pub struct Recent<K, V> {
    /// The newer is first.
    generations: [HashMap<K, V>; 2],
    least: usize,
}

impl<K: Hash + Eq, V> Recent<K, V> {
    pub fn new(least: usize) -> Self {
        Self { generations: [least; 2].map(HashMap::with_capacity), least }
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.generations[0].len() >= self.least {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        self.generations[0].insert(key, value);
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.generations.iter().find_map(|generation| generation.get(key))
    }

    pub fn remove(&mut self, key: &K) {
        self.generations.iter_mut().filter(|map| !map.is_empty()).for_each(|map| _ = map.remove(key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_stay_and_the_oldest_go() {
        let mut recent = Recent::new(10);
        (0..31).for_each(|key| recent.insert(key, ()));
        recent.remove(&25);
        assert!((0..31).filter(|key| recent.get(key).is_some()).eq((20..31).filter(|key| *key != 25)));
    }
}
