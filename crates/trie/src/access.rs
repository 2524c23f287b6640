//! The keys that one block touches, in the order of the trie.

use crate::{
    Leaf,
    hashing::{Placed, Plan, paths},
    prefix,
};
use alloy_primitives::{B256, U256};
use flotilla_protocol::{Changes, Key, Shard, Value};
use rayon::prelude::*;
use smallvec::SmallVec;
use std::{cmp::Reverse, ops::Range};

/// Fewer are not worth another thread.
const KEYS_IN_JOB: usize = 2_048;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    pub path: B256,
    /// The leaf bytes of the block's last write, if it has one. Empty for a delete.
    pub write: Option<SmallVec<[u8; 40]>>,
}

/// Those of some accesses, which are in order of path, that fall in one shard.
pub fn within(accesses: &[Access], shard: Shard) -> &[Access] {
    &accesses[places(accesses, shard)]
}

fn places(accesses: &[Access], shard: Shard) -> Range<usize> {
    let index = |access: &Access| Shard::of(shard.chain, shard.bits, &access.path).index;
    let start = accesses.partition_point(|access| index(access) < shard.index);
    start..accesses.partition_point(|access| index(access) <= shard.index)
}

/// Every key that a chain's block lists, once each and in order of path.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Accesses {
    all: Vec<Access>,
    /// One for each.
    keys: Vec<Key>,
}

impl Accesses {
    /// From the changes of the block's parts, in frame order.
    pub fn new<'a>(block: impl IntoIterator<Item = &'a Changes>) -> Self {
        let mut listed = Vec::new();
        for Changes { reads, writes } in block {
            listed.extend(reads.iter().map(|key| (key, None)));
            listed.extend(writes.iter().map(|(key, value)| (key, Some(value))));
        }
        let mut all_paths = vec![B256::ZERO; listed.len()];
        all_paths.par_chunks_mut(KEYS_IN_JOB).zip(listed.par_chunks(KEYS_IN_JOB)).for_each(
            |(out, listed)| {
                out.iter_mut()
                    .zip(paths(listed.iter().map(|(key, _)| **key)))
                    .for_each(|(out, path)| *out = path);
            },
        );
        // Of one key's places, the last write comes first.
        let rank = |place: usize| Reverse((listed[place].1.is_some(), place));
        let mut order = Vec::from_iter(all_paths.iter().map(|path| prefix(path, 63)).zip(0..));
        order.sort_unstable_by_key(|(prefix, _)| *prefix);
        for alike in order.chunk_by_mut(|a, b| a.0 == b.0).filter(|alike| alike.len() > 1) {
            alike.sort_unstable_by_key(|&(_, place)| (U256::from_be_bytes(all_paths[place].0), rank(place)));
        }
        order.dedup_by(|later, kept| later.0 == kept.0 && all_paths[later.1] == all_paths[kept.1]);
        let mut encoded = Vec::new();
        let access = |(_, place): (u64, usize)| {
            let (&key, write) = listed[place];
            let write = write.map(|value: &Value| {
                encoded.clear();
                value.put_leaf_bytes(&mut encoded);
                SmallVec::from_slice(&encoded)
            });
            (Access { path: all_paths[place], write }, key)
        };
        let (all, keys) = order.into_iter().map(access).unzip();
        Self { all, keys }
    }

    /// Those of a block that only reads.
    pub fn reading(keys: &[Key]) -> Self {
        Self::new([&Changes { reads: keys.to_vec(), writes: Vec::new() }])
    }

    pub fn all(&self) -> &[Access] {
        &self.all
    }

    pub fn into_all(self) -> Vec<Access> {
        self.all
    }

    /// Those that fall in one shard.
    pub fn of(&self, shard: Shard) -> &[Access] {
        within(&self.all, shard)
    }

    /// The key of each of those.
    pub fn keys(&self, shard: Shard) -> &[Key] {
        &self.keys[places(&self.all, shard)]
    }
}

/// Fills `leaves` with what a subtree of at most one leaf holds after these accesses.
pub(crate) fn leaves_after(
    mut old: Option<Placed>,
    accesses: &[Access],
    plan: &mut Plan,
    leaves: &mut Vec<Placed>,
) {
    leaves.clear();
    for Access { path, write } in accesses {
        let Some(value) = write else { continue };
        leaves.extend(old.take_if(|old| old.0 <= *path).filter(|old| old.0 != *path));
        if !value.is_empty() {
            leaves.push(plan.leaf(Leaf { path, value }));
        }
    }
    leaves.extend(old);
}
