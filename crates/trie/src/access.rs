//! The keys that one block touches, in the order of the trie.

use crate::{
    Leaf,
    hashing::{Placed, Plan, paths},
    prefix,
};
use alloy_primitives::{B256, map::HashMap};
use flotilla_protocol::{Changes, Key, Shard, Value};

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
        let block = Vec::from_iter(block);
        let listed = block.iter().map(|changes| changes.reads.len() + changes.writes.len()).sum();
        let mut last_writes =
            HashMap::<&Key, Option<&Value>>::with_capacity_and_hasher(listed, Default::default());
        for changes in block {
            for key in &changes.reads {
                last_writes.entry(key).or_default();
            }
            last_writes.extend(changes.writes.iter().map(|(key, value)| (key, Some(value))));
        }
        let last_writes = Vec::from_iter(last_writes);
        let paths = Vec::from_iter(paths(last_writes.iter().map(|(key, _)| **key)));
        let mut order = Vec::from_iter(paths.iter().map(|path| prefix(path, 63)).zip(0..));
        order.sort_unstable_by(|a: &(u64, usize), b| a.0.cmp(&b.0).then_with(|| paths[a.1].cmp(&paths[b.1])));
        let access = |(_, place): (u64, usize)| {
            let (key, write) = last_writes[place];
            Access {
                path: paths[place],
                key: *key,
                write: write.map(|value| value.leaf_bytes().unwrap_or_default()),
            }
        };
        Self(order.into_iter().map(access).collect())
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
