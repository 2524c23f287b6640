//! One chain's trie: its upper levels in memory, and its leaves in the store.

use crate::{
    Error, Store,
    proof::SUBTREE_BITS,
    store::{Leaves, Row},
};
use alloy_primitives::B256;
use flotilla_protocol::{Chain, Shard, Slot, Value};
use flotilla_trie::{BucketHasher, Buckets, Leaf, Tree, witness};
use flotilla_verifier::{Block, Witnessed};

/// A tree is built with at most this many leaves to a bucket, so it takes 8 to 16 bytes a key.
const LEAVES_PER_BUCKET: usize = 8;
/// It is built again once its buckets may be this many times as full.
const GROWTH: usize = 4;
const LEAST_BUCKETS: usize = 1 << SUBTREE_BITS;

pub struct ChainState {
    pub chain: Chain,
    tree: Tree,
    /// At least as many as there are.
    leaves: usize,
}

/// `read` gives one bucket's leaves.
pub struct StoredBuckets<R> {
    read: R,
    last: Leaves,
}

impl<R: FnMut(u64) -> Result<Leaves, Error>> StoredBuckets<R> {
    pub fn new(read: R) -> Self {
        Self { read, last: Vec::new() }
    }
}

impl<R: FnMut(u64) -> Result<Leaves, Error>> Buckets for StoredBuckets<R> {
    type Error = Error;

    fn leaves(&mut self, bucket: usize) -> Result<Vec<Leaf<'_>>, Error> {
        self.last = (self.read)(bucket as u64)?;
        Ok(self.last.iter().map(|(path, value)| Leaf { path, value }).collect())
    }
}

/// `read` gives the leaves whose paths have a bucket's number as their first `bits`.
pub fn tree_of(bits: u8, read: impl FnMut(u64) -> Result<Leaves, Error>) -> Result<Tree, Error> {
    let (mut buckets, mut hasher) = (StoredBuckets::new(read), BucketHasher::default());
    for bucket in 0..1 << bits {
        hasher.push(bits, buckets.leaves(bucket)?);
    }
    Ok(Tree::new(0, hasher.finish()))
}

impl ChainState {
    /// Reads and hashes every leaf.
    pub fn load(store: &Store, chain: Chain) -> Result<Self, Error> {
        let leaves = store.leaves(chain, 0, 0).try_fold(0usize, |count, leaf| leaf.map(|_| count + 1))?;
        let bits = leaves.div_ceil(LEAVES_PER_BUCKET).max(LEAST_BUCKETS).next_power_of_two().ilog2() as u8;
        let tree = tree_of(bits, |bucket| store.leaves(chain, bits, bucket).collect())?;
        Ok(Self { chain, tree, leaves })
    }

    pub fn root(&self) -> B256 {
        self.tree.root()
    }

    /// The present roots of some top subtrees, as those after `slot`.
    pub fn subtree_rows<'a>(
        &self,
        store: &'a Store,
        slot: Slot,
        subtrees: impl IntoIterator<Item = u64>,
    ) -> impl Iterator<Item = Row<'a>> {
        let roots = self.tree.level(SUBTREE_BITS);
        subtrees
            .into_iter()
            .map(move |subtree| store.subtree_row(self.chain, subtree, slot, &roots[subtree as usize]))
    }

    /// Moves the tree past a block. The store must be as before it, and must take it before the next.
    pub fn apply(&mut self, store: &Store, block: Block) -> Result<Witnessed, Error> {
        let (chain, accesses) = (self.chain, block.accesses.all());
        if self.leaves > (GROWTH * LEAVES_PER_BUCKET) << self.tree.bucket_bits() {
            *self = Self::load(store, chain)?;
        }
        let bits = self.tree.bucket_bits();
        let mut buckets = StoredBuckets::new(|bucket| store.leaves(chain, bits, bucket).collect());
        let witness = witness(0, &[self.tree.apply(accesses, &mut buckets)?], accesses);
        let transition = flotilla_trie::verify(Shard { chain, bits: 0, index: 0 }, &witness, &block.accesses);
        let transition = transition.or(Err(Error::DamagedState(chain)))?;
        let old_values = transition.old.iter().zip(accesses).filter(|(_, access)| access.write.is_some());
        self.leaves += old_values.filter(|((_, old), _)| *old == Value::Absent).count();
        Ok(Witnessed::new(block, vec![transition]))
    }
}
