//! One chain's whole state in memory, for tests and tools.

use crate::{Accesses, BucketHasher, Buckets, Leaf, Tree, prefix, witness};
use alloy_primitives::B256;
use flotilla_protocol::{Key, Shard, Value, codec};
use std::{collections::BTreeMap, convert::Infallible};

/// Simple rather than fast: each root and witness hashes its whole shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryState {
    leaves: BTreeMap<B256, Vec<u8>>,
}

impl MemoryState {
    pub fn get(&self, key: &Key) -> Value {
        let decode = |bytes: &Vec<u8>| codec::decode(bytes).expect("leaves are encoded values");
        self.leaves.get(&key.path()).map(decode).unwrap_or_default()
    }

    /// The chain's root.
    pub fn root(&self) -> B256 {
        self.tree(0, 0).root()
    }

    pub fn shard_root(&self, shard: Shard) -> B256 {
        self.tree(shard.bits, shard.index).root()
    }

    /// One shard's witness for a block that is not applied yet.
    pub fn witness(&self, shard: Shard, accesses: &Accesses) -> Vec<u8> {
        let mut bucket = OneBucket(self.under(shard.bits, shard.index).collect());
        let Ok(section) = self.tree(shard.bits, shard.index).apply(accesses.of(shard), &mut bucket);
        witness(shard.bits, &[section], accesses.of(shard))
    }

    /// Makes a block's writes.
    pub fn apply(&mut self, accesses: &Accesses) {
        for access in accesses.all() {
            match &access.write {
                Some(value) if value.is_empty() => self.leaves.remove(&access.path),
                Some(value) => self.leaves.insert(access.path, value.to_vec()),
                None => None,
            };
        }
    }

    /// Every leaf, in order of path.
    pub fn leaves(&self) -> impl Iterator<Item = Leaf<'_>> {
        self.leaves.iter().map(|(path, value)| Leaf { path, value })
    }

    fn under(&self, bits: u8, index: u8) -> impl Iterator<Item = Leaf<'_>> {
        self.leaves().filter(move |leaf| prefix(leaf.path, bits) == u64::from(index))
    }

    fn tree(&self, bits: u8, index: u8) -> Tree {
        let mut hasher = BucketHasher::default();
        hasher.push(bits, self.under(bits, index));
        Tree::new(bits, hasher.finish())
    }
}

impl FromIterator<(Key, Value)> for MemoryState {
    fn from_iter<I: IntoIterator<Item = (Key, Value)>>(state: I) -> Self {
        let leaf = |(key, value): (Key, Value)| Some((key.path(), value.leaf_bytes()?));
        Self { leaves: state.into_iter().filter_map(leaf).collect() }
    }
}

struct OneBucket<'a>(Vec<Leaf<'a>>);

impl Buckets for OneBucket<'_> {
    type Error = Infallible;

    fn leaves(&mut self, _: usize) -> Result<Vec<Leaf<'_>>, Infallible> {
        Ok(self.0.clone())
    }
}
