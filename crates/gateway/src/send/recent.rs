//! A set that forgets its oldest entries.

use foldhash::{HashSet, HashSetExt};
use std::hash::Hash;

/// Keeps at least the newest `least` entries, and at most twice as many. It never rehashes, which would stall sends.
pub struct Recent<K> {
    /// The newer is first.
    generations: [HashSet<K>; 2],
    least: usize,
}

impl<K: Hash + Eq> Recent<K> {
    pub fn new(least: usize) -> Self {
        Self { generations: [least; 2].map(HashSet::with_capacity), least }
    }

    pub fn insert(&mut self, key: K) {
        if self.generations[0].len() >= self.least {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        self.generations[0].insert(key);
    }

    pub fn contains(&self, key: &K) -> bool {
        self.generations.iter().any(|generation| generation.contains(key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_stay_and_the_oldest_go() {
        let mut recent = Recent::new(10);
        (0..31).for_each(|key| recent.insert(key));
        assert!((0..31).filter(|key| recent.contains(key)).eq(20..31));
    }
}
