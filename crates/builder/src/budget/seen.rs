//! Counts a slot's distinct keys, or a few more, with one access to memory for each key listed.

use flotilla_protocol::{Chain, Key};
use foldhash::quality::RandomState;
use std::hash::BuildHasher;

/// About as many keys as fit in a slot.
const PLACES: usize = 1 << 22;

/// Each place has a fingerprint of the last key to land there. A key that is pushed out only counts again.
#[derive(Default)]
pub struct Seen {
    fingerprints: Vec<u32>,
    hasher: RandomState,
    hashes: Vec<u64>,
}

impl Seen {
    /// Under a new hash, the old fingerprints match nothing.
    pub fn emptied(self) -> Self {
        Self { hasher: RandomState::default(), ..self }
    }

    pub fn count_new<'a>(&mut self, chain: Chain, keys: impl Iterator<Item = &'a Key>) -> u64 {
        if self.fingerprints.is_empty() {
            self.fingerprints = vec![0; PLACES];
        }
        // Hashing comes first, so that the cache misses overlap.
        self.hashes.extend(keys.map(|key| self.hasher.hash_one((chain, key))));
        let is_new = |hash: u64| {
            let fingerprint = (hash >> 32) as u32;
            std::mem::replace(&mut self.fingerprints[hash as usize % PLACES], fingerprint) != fingerprint
        };
        self.hashes.drain(..).map(is_new).map(u64::from).sum()
    }
}
