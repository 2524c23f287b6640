//! A shard's trie as its holder keeps it: the upper levels in memory, over buckets of leaves that are
//! fetched and hashed again whenever they are touched.

use crate::{
    Access, BucketHasher, Section,
    access::leaves_after,
    hashing::{Node, Placed, Plan, join_pairs},
    node::{Kind, Leaf, prefix, split},
    witness::{Tag, Writer},
};
use alloy_primitives::B256;
use std::hint::black_box;

/// Where a [`Tree`]'s leaves are. Bucket `n` holds the paths that continue the shard's prefix with `n`.
pub trait Buckets {
    type Error;

    /// The leaves of one bucket, in order of path.
    fn leaves(&mut self, bucket: usize) -> Result<Vec<Leaf<'_>>, Self::Error>;

    /// Says that the buckets of these few are about to be read.
    fn expect(&self, _accesses: &[Access]) {}
}

/// Memory is fetched for up to this many keys at once, and for this many of the lowest levels of each.
const KEYS_AHEAD: usize = 48;
const LEVELS_AHEAD: usize = 6;
const USUAL_BYTES_PER_KEY: usize = 384;

/// The hashes of one subtree of a chain, down to its buckets. They take 64 bytes a bucket.
///
/// After an error from its [`Buckets`] a tree is half updated, and must be discarded.
#[derive(Clone, Debug)]
pub struct Tree {
    shard_bits: u8,
    /// The root is at 1, the children of `n` are at `2n` and `2n + 1`, and the buckets fill the second half.
    nodes: Vec<B256>,
}

impl Tree {
    /// From the root of each bucket, in order.
    ///
    /// # Panics
    /// If their number is not a power of two.
    pub fn new(shard_bits: u8, bucket_roots: Vec<B256>) -> Self {
        let buckets = bucket_roots.len();
        assert!(buckets.is_power_of_two(), "a shard has a power of two of buckets");
        let mut nodes = bucket_roots;
        nodes.reserve_exact(buckets);
        nodes.extend_from_within(..);
        let mut tree = Self { shard_bits, nodes };
        tree.rehash_above((buckets..2 * buckets).collect());
        tree
    }

    pub fn root(&self) -> B256 {
        self.nodes[1]
    }

    /// How many leading bits of a path choose its bucket, the shard's included.
    pub fn bucket_bits(&self) -> u8 {
        self.shard_bits + self.buckets().ilog2() as u8
    }

    /// Applies the accesses of a block that fall in this tree. `state` is as before the block.
    pub fn apply<B: Buckets>(&mut self, accesses: &[Access], state: &mut B) -> Result<Section, B::Error> {
        let (root, mut lone_leaf) = (self.root(), None);
        if Kind::of(&root) == Kind::Leaf {
            lone_leaf = state
                .leaves(self.bucket_of_lone_leaf(1))?
                .first()
                .map(|leaf| (*leaf.path, leaf.value.into()));
        }
        if accesses.is_empty() {
            return Ok(Section { root, nodes: Writer::default(), lone_leaf });
        }
        let mut update = Update {
            witness: Some(Writer::with_capacity(accesses.len() * USUAL_BYTES_PER_KEY)),
            plan: Plan::for_keys(accesses.len()),
            ..Update::default()
        };
        update.upper(self, state, 1, accesses)?;
        update.flush(self);
        self.rehash_above(update.written);
        Ok(Section { root, nodes: update.witness.unwrap_or_default(), lone_leaf })
    }

    /// Makes the tree match `state`, from which it differs only in `stale`, an ascending list of buckets.
    pub fn refresh<B: Buckets>(&mut self, stale: &[usize], state: &mut B) -> Result<(), B::Error> {
        let mut hasher = BucketHasher::default();
        for &bucket in stale {
            hasher.push(self.bucket_bits(), state.leaves(bucket)?);
        }
        self.set_bucket_roots(stale.iter().copied().zip(hasher.finish()));
        Ok(())
    }

    pub fn bucket_root(&self, bucket: usize) -> B256 {
        self.nodes[self.buckets() + bucket]
    }

    /// The roots of the subtrees that lie `depth` levels down, in order. That must not be below the buckets.
    pub fn level(&self, depth: u8) -> &[B256] {
        &self.nodes[1 << depth..2 << depth]
    }

    /// Gives some buckets new roots. If one is named twice, the later root stands.
    pub fn set_bucket_roots(&mut self, roots: impl IntoIterator<Item = (usize, B256)>) {
        let mut written = Vec::new();
        for (bucket, root) in roots {
            let node = self.buckets() + bucket;
            self.nodes[node] = root;
            written.push(node);
        }
        written.sort();
        self.rehash_above(written);
    }

    fn buckets(&self) -> usize {
        self.nodes.len() / 2
    }

    /// Brings the nodes above these keys into the processor's cache, so that it waits for them all at once.
    fn touch(&self, accesses: &[Access]) {
        let (bits, buckets) = (self.bucket_bits(), self.buckets());
        let lowest = accesses.iter().map(|access| buckets + prefix(&access.path, bits) as usize % buckets);
        let nodes = lowest.flat_map(|node| (0..LEVELS_AHEAD).map(move |level| node >> level));
        black_box(nodes.fold(0, |sum, node| sum ^ self.nodes[node][0]));
    }

    /// Updates the ancestors of `changed`, an ascending list of nodes on one level.
    fn rehash_above(&mut self, mut changed: Vec<usize>) {
        while changed.first().is_some_and(|&node| node > 1) {
            changed.iter_mut().for_each(|node| *node /= 2);
            changed.dedup();
            for parents in changed.chunks(512) {
                let children = self.nodes.as_chunks().0;
                let hashes = join_pairs(parents.iter().map(|&parent| &children[parent]));
                parents.iter().zip(hashes).for_each(|(&parent, hash)| self.nodes[parent] = hash);
            }
        }
    }

    /// The bucket that holds the only leaf under `node`.
    fn bucket_of_lone_leaf(&self, mut node: usize) -> usize {
        while node < self.buckets() {
            node = 2 * node + usize::from(Kind::of(&self.nodes[2 * node]) == Kind::Empty);
        }
        node - self.buckets()
    }
}

/// One walk along a block's keys, which writes the witness and the new roots of the buckets.
#[derive(Default)]
struct Update {
    /// `None` below the point at which the old trie ends.
    witness: Option<Writer>,
    /// The witness while it is set aside.
    paused: Option<Writer>,
    plan: Plan,
    /// New bucket roots that wait for the plan.
    pending: Vec<(usize, Node)>,
    written: Vec<usize>,
    leaves: Vec<Placed>,
    /// Whether the memory for the current subtree has been fetched.
    touched: bool,
}

impl Update {
    fn upper<B: Buckets>(
        &mut self,
        tree: &mut Tree,
        state: &mut B,
        node: usize,
        accesses: &[Access],
    ) -> Result<(), B::Error> {
        let depth = usize::from(tree.shard_bits) + node.ilog2() as usize;
        let kind = Kind::of(&tree.nodes[node]);
        let Some(witness) = &mut self.witness else {
            return self.descend(tree, state, node, depth, accesses);
        };
        if accesses.is_empty() {
            witness.sibling(&tree.nodes[node]);
            return Ok(());
        }
        match kind {
            Kind::Branch => return self.descend(tree, state, node, depth, accesses),
            Kind::Leaf => witness.terminal(state.leaves(tree.bucket_of_lone_leaf(node))?.first(), accesses),
            Kind::Empty => witness.terminal(None, accesses),
        }
        self.paused = self.witness.take();
        self.descend(tree, state, node, depth, accesses)?;
        self.witness = self.paused.take();
        Ok(())
    }

    fn descend<B: Buckets>(
        &mut self,
        tree: &mut Tree,
        state: &mut B,
        node: usize,
        depth: usize,
        accesses: &[Access],
    ) -> Result<(), B::Error> {
        if accesses.is_empty() {
            return Ok(());
        }
        if !self.touched && accesses.len() <= KEYS_AHEAD {
            tree.touch(accesses);
            state.expect(accesses);
            self.touched = true;
            self.descend(tree, state, node, depth, accesses)?;
            self.touched = false;
            return Ok(());
        }
        if node < tree.buckets() {
            self.record(|witness| witness.tag(Tag::Subtree));
            let [left, right] = split(accesses, depth, |access| &access.path);
            self.upper(tree, state, 2 * node, left)?;
            return self.upper(tree, state, 2 * node + 1, right);
        }
        let root = self.lower(depth, &state.leaves(node - tree.buckets())?, accesses);
        if accesses.iter().any(|access| access.write.is_some()) {
            self.pending.push((node, root));
            self.written.push(node);
        }
        if self.plan.is_full() {
            self.flush(tree);
        }
        Ok(())
    }

    /// Walks within a bucket, and returns the new subtree.
    fn lower(&mut self, depth: usize, leaves: &[Leaf], accesses: &[Access]) -> Node {
        if accesses.is_empty() {
            self.leaves.clear();
            self.leaves.extend(leaves.iter().map(|leaf| self.plan.leaf(*leaf)));
            let sibling = self.plan.subtree(depth, &self.leaves);
            self.record(|witness| witness.planned_sibling(sibling));
            return sibling;
        }
        if leaves.len() <= 1 {
            self.record(|witness| witness.terminal(leaves.first(), accesses));
            let old = leaves.first().map(|leaf| self.plan.leaf(*leaf));
            leaves_after(old, accesses, &mut self.plan, &mut self.leaves);
            return self.plan.subtree(depth, &self.leaves);
        }
        self.record(|witness| witness.tag(Tag::Subtree));
        let leaves = split(leaves, depth, |leaf| leaf.path);
        let accesses = split(accesses, depth, |access| &access.path);
        let children = [0, 1].map(|side| self.lower(depth + 1, leaves[side], accesses[side]));
        self.plan.join(children)
    }

    fn record(&mut self, write: impl FnOnce(&mut Writer)) {
        self.witness.as_mut().map(write);
    }

    fn flush(&mut self, tree: &mut Tree) {
        self.plan.run(|hash| {
            self.witness.iter_mut().chain(&mut self.paused).for_each(|witness| witness.fill(hash));
            self.pending.drain(..).for_each(|(node, root)| tree.nodes[node] = hash(root));
        });
    }
}
