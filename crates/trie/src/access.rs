//! The keys that one block touches, in the order of the trie.

use crate::{
    Leaf,
    hashing::{Placed, Plan, paths},
    prefix,
};
use alloy_primitives::B256;
use flotilla_protocol::{Changes, Key, Shard, Value};
use rayon::prelude::*;
use std::cmp::Reverse;

/// Fewer are not worth another thread.
const KEYS_IN_JOB: usize = 2_048;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    pub path: B256,
    pub key: Key,
    /// The leaf bytes of the block's last write, if it has one. Empty for a delete.
    pub write: Option<Vec<u8>>,
}

/// Every key that a chain's block lists, once each and in order of path.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Accesses(Vec<Access>);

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
        order.par_sort_unstable_by(|&(a_prefix, a), &(b_prefix, b)| {
            a_prefix.cmp(&b_prefix).then_with(|| (&all_paths[a], rank(a)).cmp(&(&all_paths[b], rank(b))))
        });
        order.dedup_by(|later, kept| later.0 == kept.0 && all_paths[later.1] == all_paths[kept.1]);
        let access = |(_, place): (u64, usize)| {
            let (&key, write) = listed[place];
            let write = write.map(|value: &Value| value.leaf_bytes().unwrap_or_default());
            Access { path: all_paths[place], key, write }
        };
        Self(order.into_par_iter().with_min_len(KEYS_IN_JOB).map(access).collect())
    }

    /// Those of a block that only reads.
    pub fn reading(keys: &[Key]) -> Self {
        Self::new([&Changes { reads: keys.to_vec(), writes: Vec::new() }])
    }

    pub fn all(&self) -> &[Access] {
        &self.0
    }

    /// Those that fall in one shard.
    pub fn of(&self, shard: Shard) -> &[Access] {
        let index = |access: &Access| Shard::of(shard.chain, shard.bits, &access.path).index;
        let start = self.0.partition_point(|access| index(access) < shard.index);
        &self.0[start..self.0.partition_point(|access| index(access) <= shard.index)]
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
    for Access { path, write, .. } in accesses {
        let Some(value) = write else { continue };
        leaves.extend(old.take_if(|old| old.0 <= *path).filter(|old| old.0 != *path));
        if !value.is_empty() {
            leaves.push(plan.leaf(Leaf { path, value }));
        }
    }
    leaves.extend(old);
}
