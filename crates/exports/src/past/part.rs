//! One range of a chain's state, in memory.

use alloy_primitives::B256;
use flotilla_chain::leaves::order;
use flotilla_protocol::Shard;
use flotilla_trie::{Access, BucketHasher, Buckets, Leaf, Section, Tree, prefix};
use std::{collections::BTreeMap, convert::Infallible};

const LEAVES_PER_BUCKET: usize = 8;

pub struct Part<'a> {
    tree: Tree,
    leaves: Leaves<'a>,
}

struct Leaves<'a> {
    /// How many leading bits a bucket's paths share, and those of the first bucket.
    bits: u8,
    first: u64,
    loaded: Vec<Leaf<'a>>,
    /// An empty value is a delete.
    written: BTreeMap<B256, Vec<u8>>,
}

/// What some writes leave, in order of path.
fn outcome(mut writes: Vec<Leaf>) -> Vec<Leaf> {
    writes.sort_by_key(|leaf| order(leaf.path));
    writes.dedup_by(|later, kept| {
        let is_same = later.path == kept.path;
        if is_same {
            *kept = *later;
        }
        is_same
    });
    writes.retain(|leaf| !leaf.value.is_empty());
    writes
}

impl<'a> Part<'a> {
    /// From writes, oldest first. Those of other shards are left out.
    pub fn new(shard: Shard, mut writes: Vec<Leaf<'a>>) -> Self {
        writes.retain(|leaf| shard.contains(leaf.path));
        let loaded = outcome(writes);
        let levels = (loaded.len() / LEAVES_PER_BUCKET).next_power_of_two().ilog2() as u8;
        let (bits, first) = (shard.bits + levels, u64::from(shard.index) << levels);
        let (mut hasher, mut rest) = (BucketHasher::default(), &loaded[..]);
        for bucket in first..first + (1 << levels) {
            let count = rest.iter().take_while(|leaf| prefix(leaf.path, bits) == bucket).count();
            hasher.push(bits, rest[..count].iter().copied());
            rest = &rest[count..];
        }
        let leaves = Leaves { bits, first, loaded, written: BTreeMap::new() };
        Self { tree: Tree::new(shard.bits, hasher.finish()), leaves }
    }

    pub fn root(&self) -> B256 {
        self.tree.root()
    }

    /// Makes a block's writes, and gives this part of its witness.
    pub fn apply(&mut self, accesses: &[Access]) -> Section {
        let Ok(section) = self.tree.apply(accesses, &mut self.leaves);
        let writes =
            accesses.iter().filter_map(|access| Some((access.path, access.write.as_ref()?.to_vec())));
        self.leaves.written.extend(writes);
        section
    }
}

impl Buckets for Leaves<'_> {
    type Error = Infallible;

    fn leaves(&mut self, bucket: usize) -> Result<Vec<Leaf<'_>>, Infallible> {
        let (bits, bucket) = (self.bits, self.first + bucket as u64);
        let start_of = |bucket| self.loaded.partition_point(|leaf| prefix(leaf.path, bits) < bucket);
        let lowest = B256::right_padding_from(&bucket.unbounded_shl(64 - u32::from(bits)).to_be_bytes());
        let written = self.written.range(lowest..).take_while(|(path, _)| prefix(path, bits) == bucket);
        let loaded = self.loaded[start_of(bucket)..start_of(bucket + 1)].iter().copied();
        Ok(outcome(loaded.chain(written.map(|(path, value)| Leaf { path, value })).collect()))
    }
}
