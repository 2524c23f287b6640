//! Hashing many nodes at once, which SIMD makes several times cheaper than one by one.

use crate::node::{EMPTY_ROOT, Kind, LEAF_FLAG, Leaf, split};
use alloy_primitives::B256;
use blake3::{IncrementCounter, platform::Platform};
use flotilla_protocol::{
    Key,
    codec::hash_bytes,
    meter::{self, Work},
};

/// BLAKE3's initial state, and its flags for a message of one block.
const IV: [u32; 8] =
    [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19];
const CHUNK_START_END_ROOT: u8 = 0b1011;

/// A plan is worth running at this many nodes: enough to fill the vector lanes, and still in cache.
const FULL_PLAN: usize = 4096;
const NODES_FOR_KEY: usize = 12;

/// The BLAKE3 hash of each block.
fn hash_blocks(blocks: &[[u8; 64]]) -> Vec<[u8; 32]> {
    meter::count(Work::HashedBytes, size_of_val(blocks));
    let inputs: Vec<_> = blocks.iter().collect();
    let mut hashes = vec![[0; 32]; blocks.len()];
    let out = hashes.as_flattened_mut();
    Platform::detect().hash_many(&inputs, &IV, 0, IncrementCounter::No, CHUNK_START_END_ROOT, 0, 0, out);
    hashes
}

/// Hashes each block into a node of the given kind.
fn hash_nodes(blocks: &[[u8; 64]], kind: Kind) -> impl Iterator<Item = B256> + use<> {
    let flag = if kind == Kind::Leaf { LEAF_FLAG } else { 0 };
    hash_blocks(blocks).into_iter().map(move |mut hash| {
        hash[0] = hash[0] & !LEAF_FLAG | flag;
        hash.into()
    })
}

/// The [path](Key::path) of each key.
pub fn paths(keys: impl IntoIterator<Item = Key>) -> impl Iterator<Item = B256> {
    hash_blocks(&Vec::from_iter(keys.into_iter().map(|key| key.padded()))).into_iter().map(B256::new)
}

/// A value of up to this length is hashed as one block.
const SHORT_VALUE: usize = 63;

/// Puts a short value and its length into a block of zeros.
fn pad(value: &[u8], block: &mut [u8; 64]) {
    block[..value.len()].copy_from_slice(value);
    block[SHORT_VALUE] = value.len() as u8;
}

/// What a leaf commits to. A long value gains a byte, so that it cannot be taken for a padded one.
pub(crate) fn value_hash(value: &[u8]) -> B256 {
    if value.len() > SHORT_VALUE {
        meter::count(Work::HashedBytes, value.len());
        return B256::new(blake3::Hasher::new().update(value).update(&[0]).finalize().into());
    }
    let mut block = [0; 64];
    pad(value, &mut block);
    hash_bytes(&block)
}

fn block(left: &B256, right: &B256) -> [u8; 64] {
    let mut block = [0; 64];
    block[..32].copy_from_slice(left.as_slice());
    block[32..].copy_from_slice(right.as_slice());
    block
}

/// The parent of each pair of siblings.
pub(crate) fn join_pairs<'a>(pairs: impl Iterator<Item = &'a [B256; 2]> + Clone) -> Vec<B256> {
    let blocks: Vec<_> = pairs.clone().map(|[left, right]| block(left, right)).collect();
    let parent = |(pair, branch): (&[B256; 2], B256)| {
        Kind::collapse(pair.each_ref().map(Kind::of)).map_or(branch, |only| pair[only])
    };
    pairs.zip(hash_nodes(&blocks, Kind::Branch)).map(parent).collect()
}

/// A node of a [`Plan`]. Its kind is known at once, and its hash when the plan has run.
#[derive(Clone, Copy)]
pub(crate) struct Node {
    index: u32,
    /// How many rounds of hashing come before this node is known.
    height: u16,
    pub kind: Kind,
}

impl Node {
    pub const EMPTY: Self = Self { index: 0, height: 0, kind: Kind::Empty };
}

/// A leaf's node, with its path.
pub(crate) type Placed = (B256, Node);

/// Nodes to be hashed, gathered into rounds whose members do not depend on each other.
pub(crate) struct Plan {
    hashes: Vec<B256>,
    leaves: Vec<u32>,
    /// Each leaf's path and the hash of its value.
    leaf_blocks: Vec<[u8; 64]>,
    /// The places among `leaves` of those whose value is still to be hashed, and those values.
    unhashed: Vec<u32>,
    value_blocks: Vec<[u8; 64]>,
    /// By height: a branch's index, and its children's.
    branches: Vec<Vec<[u32; 3]>>,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            hashes: vec![EMPTY_ROOT],
            leaves: Vec::new(),
            leaf_blocks: Vec::new(),
            unhashed: Vec::new(),
            value_blocks: Vec::new(),
            branches: Vec::new(),
        }
    }
}

impl Plan {
    /// With room for the nodes that so many keys usually need, so that its lists seldom have to move.
    pub fn for_keys(keys: usize) -> Self {
        let (mut plan, nodes) = (Self::default(), keys.saturating_mul(NODES_FOR_KEY).min(FULL_PLAN));
        plan.hashes.reserve(nodes + nodes / 8);
        let leaves = nodes * 3 / 4;
        plan.leaves.reserve(leaves);
        plan.leaf_blocks.reserve(leaves);
        plan.unhashed.reserve(leaves);
        plan.value_blocks.reserve(leaves);
        plan
    }

    fn push(&mut self, hash: B256, kind: Kind, height: u16) -> Node {
        self.hashes.push(hash);
        Node { index: self.hashes.len() as u32 - 1, height, kind }
    }

    pub fn known(&mut self, hash: B256) -> Node {
        self.push(hash, Kind::of(&hash), 0)
    }

    pub fn leaf(&mut self, Leaf { path, value }: Leaf) -> Placed {
        if value.len() > SHORT_VALUE {
            return self.hashed_leaf(path, &value_hash(value));
        }
        self.unhashed.push(self.leaves.len() as u32);
        pad(value, self.value_blocks.push_mut([0; 64]));
        self.hashed_leaf(path, &B256::ZERO)
    }

    pub fn hashed_leaf(&mut self, path: &B256, value_hash: &B256) -> Placed {
        let leaf = self.push(EMPTY_ROOT, Kind::Leaf, 0);
        self.leaves.push(leaf.index);
        self.leaf_blocks.push(block(path, value_hash));
        (*path, leaf)
    }

    pub fn join(&mut self, children: [Node; 2]) -> Node {
        if let Some(only) = Kind::collapse(children.map(|child| child.kind)) {
            return children[only];
        }
        let [left, right] = children;
        let round = left.height.max(right.height);
        let branch = self.push(EMPTY_ROOT, Kind::Branch, round + 1);
        if self.branches.len() <= round.into() {
            self.branches.push(Vec::new());
        }
        self.branches[usize::from(round)].push([branch.index, left.index, right.index]);
        branch
    }

    /// The subtree of these leaves, which are distinct, in order, and alike in their first `depth` bits.
    pub fn subtree(&mut self, depth: usize, leaves: &[Placed]) -> Node {
        match leaves {
            [] => Node::EMPTY,
            [(_, leaf)] => *leaf,
            _ => {
                let children = split(leaves, depth, |leaf| &leaf.0).map(|half| self.subtree(depth + 1, half));
                self.join(children)
            }
        }
    }

    pub fn is_full(&self) -> bool {
        self.hashes.len() >= FULL_PLAN
    }

    /// Hashes every node, lends `read` the results, and starts afresh.
    pub fn run<T>(&mut self, read: impl FnOnce(&dyn Fn(Node) -> B256) -> T) -> T {
        let Self { hashes, leaves, leaf_blocks: blocks, unhashed, value_blocks, branches } = self;
        for (place, hash) in unhashed.drain(..).zip(hash_blocks(value_blocks)) {
            blocks[place as usize][32..].copy_from_slice(&hash);
        }
        value_blocks.clear();
        for (index, hash) in leaves.drain(..).zip(hash_nodes(blocks, Kind::Leaf)) {
            hashes[index as usize] = hash;
        }
        for round in branches.iter_mut().filter(|round| !round.is_empty()) {
            blocks.clear();
            blocks.extend(round.iter().map(|&[_, l, r]| block(&hashes[l as usize], &hashes[r as usize])));
            for ([index, ..], hash) in round.drain(..).zip(hash_nodes(blocks, Kind::Branch)) {
                hashes[index as usize] = hash;
            }
        }
        let result = read(&|node| hashes[node.index as usize]);
        hashes.truncate(1);
        blocks.clear();
        result
    }
}

/// Hashes whole subtrees, one after another.
#[derive(Default)]
pub struct BucketHasher {
    plan: Plan,
    leaves: Vec<Placed>,
    pending: Vec<Node>,
    roots: Vec<B256>,
}

impl BucketHasher {
    /// Adds the subtree of these leaves, which are distinct, in order, and alike in their first `depth` bits.
    pub fn push<'a>(&mut self, depth: u8, leaves: impl IntoIterator<Item = Leaf<'a>>) {
        self.leaves.clear();
        self.leaves.extend(leaves.into_iter().map(|leaf| self.plan.leaf(leaf)));
        self.pending.push(self.plan.subtree(depth.into(), &self.leaves));
        if self.plan.is_full() {
            self.flush();
        }
    }

    /// The root of each subtree.
    pub fn finish(mut self) -> Vec<B256> {
        self.flush();
        self.roots
    }

    fn flush(&mut self) {
        self.plan.run(|hash| self.roots.extend(self.pending.drain(..).map(hash)));
    }
}
