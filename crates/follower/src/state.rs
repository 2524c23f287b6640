//! One chain's trie: its upper levels in memory, and its leaves in the store.

use crate::{Error, Store};
use alloy_primitives::B256;
use fjall::Slice;
use flotilla_protocol::{Chain, Shard, Value};
use flotilla_trie::{BucketHasher, Buckets, Leaf, Tree, witness};
use flotilla_verifier::{Block, Witnessed};

/// A tree is built with at most this many leaves to a bucket, so it takes 8 to 16 bytes a key.
const LEAVES_PER_BUCKET: usize = 8;
/// It is built again once its buckets may be this many times as full.
const GROWTH: usize = 4;
const LEAST_BUCKETS: usize = 1 << 10;

pub struct ChainState {
    pub chain: Chain,
    tree: Tree,
    /// At least as many as there are.
    leaves: usize,
}

struct StoredBuckets<'a> {
    store: &'a Store,
    chain: Chain,
    bits: u8,
    last: Vec<(B256, Slice)>,
}

impl Buckets for StoredBuckets<'_> {
    type Error = Error;

    fn leaves(&mut self, bucket: usize) -> Result<Vec<Leaf<'_>>, Error> {
        self.last = self.store.leaves(self.chain, self.bits, bucket as u64).collect::<Result<_, _>>()?;
        Ok(self.last.iter().map(|(path, value)| Leaf { path, value }).collect())
    }
}

impl ChainState {
    /// Reads and hashes every leaf.
    pub fn load(store: &Store, chain: Chain) -> Result<Self, Error> {
        let leaves = store.leaves(chain, 0, 0).try_fold(0usize, |count, leaf| leaf.map(|_| count + 1))?;
        let bits = leaves.div_ceil(LEAVES_PER_BUCKET).max(LEAST_BUCKETS).next_power_of_two().ilog2() as u8;
        let (mut buckets, mut hasher) =
            (StoredBuckets { store, chain, bits, last: Vec::new() }, BucketHasher::default());
        for bucket in 0..1 << bits {
            hasher.push(bits, buckets.leaves(bucket)?);
        }
        Ok(Self { chain, tree: Tree::new(0, hasher.finish()), leaves })
    }

    pub fn root(&self) -> B256 {
        self.tree.root()
    }

    /// Moves the tree past a block. The store must be as before it, and must take it before the next.
    pub fn apply(&mut self, store: &Store, block: Block) -> Result<Witnessed, Error> {
        let (chain, accesses) = (self.chain, block.accesses.all());
        if self.leaves > (GROWTH * LEAVES_PER_BUCKET) << self.tree.bucket_bits() {
            *self = Self::load(store, chain)?;
        }
        let mut buckets = StoredBuckets { store, chain, bits: self.tree.bucket_bits(), last: Vec::new() };
        let witness = witness(0, &[self.tree.apply(accesses, &mut buckets)?], accesses);
        let transition = flotilla_trie::verify(Shard { chain, bits: 0, index: 0 }, &witness, &block.accesses);
        let transition = transition.or(Err(Error::DamagedState(chain)))?;
        let old_values = transition.old.iter().zip(accesses).filter(|(_, access)| access.write.is_some());
        self.leaves += old_values.filter(|((_, old), _)| *old == Value::Absent).count();
        Ok(Witnessed::new(block, vec![transition]))
    }
}
