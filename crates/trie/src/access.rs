//! The keys that one block touches, in the order of the trie.

use crate::{
    Leaf,
    hashing::{Placed, Plan, paths},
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
        let mut last_writes = HashMap::<&Key, Option<&Value>>::default();
        for changes in block {
            for key in &changes.reads {
                last_writes.entry(key).or_default();
            }
            last_writes.extend(changes.writes.iter().map(|(key, value)| (key, Some(value))));
        }
        let access = |((key, write), path): ((&&Key, &Option<&Value>), B256)| Access {
            path,
            key: **key,
            write: write.map(|value| value.leaf_bytes().unwrap_or_default()),
        };
        let paths = paths(last_writes.keys().map(|key| **key));
        let mut accesses: Vec<_> = last_writes.iter().zip(paths).map(access).collect();
        accesses.sort_by_cached_key(|access| (crate::prefix(&access.path, 63), access.path));
        Self(accesses)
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
