//! Numbers a transaction's keys in the order in which it first uses them.

use alloy_primitives::U256;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use std::hash::{BuildHasher, Hasher};

/// A key is a small number, such as a chain's or an account's place, and a word.
#[derive(Default)]
pub struct Places {
    table: HashTable<u32>,
    keys: Vec<(usize, U256)>,
    hasher: RandomState,
}

/// Machine code has just written the word limb by limb, and any wider read of it would stall.
#[inline(always)]
fn hash(hasher: &RandomState, owner: usize, word: &U256) -> u64 {
    let mut hasher = hasher.build_hasher();
    word.as_limbs().iter().for_each(|limb| hasher.write_u64(*limb));
    hasher.write_usize(owner);
    hasher.finish()
}

impl Places {
    pub fn clear(&mut self) {
        self.table.clear();
        self.keys.clear();
    }

    /// A new key's place is the number of those before it.
    #[inline(always)]
    pub fn place(&mut self, owner: usize, word: &U256) -> usize {
        let Self { table, keys, hasher } = self;
        let own = hash(hasher, owner, word);
        if let Some(place) = table.find(own, |place| keys[*place as usize] == (owner, *word)) {
            return *place as usize;
        }
        table.insert_unique(own, keys.len() as u32, |place| {
            let (owner, word) = &keys[*place as usize];
            hash(hasher, *owner, word)
        });
        keys.push((owner, *word));
        keys.len() - 1
    }
}
