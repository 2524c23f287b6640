//! One chain's state root, in NOMT's trie format, kept up to date as keys change.
//!
//! A subtree with no keys is the terminator, one with a single key is that key's leaf, and any other is the
//! hash of its two halves. The nodes above the buckets are stored; a bucket is rehashed whole when it changes.

use super::Table;
use alloy_primitives::B256;
use flotilla_protocol::{Key, Value};
use nomt_core::{
    hasher::{Blake3Hasher, NodeHasher, ValueHasher},
    trie::{InternalData, LeafData, Node, NodeKind, TERMINATOR},
};
use rayon::prelude::*;
use std::sync::Arc;

const JOINS_PER_JOB: usize = 1024;

pub struct RootTracker {
    genesis: Arc<Table>,
    /// For each bucket, the leaves of keys written since genesis. A deleted key's is the terminator.
    written: Vec<Vec<(B256, Node)>>,
    /// A complete binary tree: the root is at 1, the children of `n` at `2n` and `2n + 1`, the buckets last.
    nodes: Vec<Node>,
}

impl RootTracker {
    pub fn new(genesis: Arc<Table>) -> Self {
        let buckets = 1 << genesis.bits();
        let mut tracker =
            Self { genesis, written: vec![Vec::new(); buckets], nodes: vec![TERMINATOR; 2 * buckets] };
        tracker.rehash((0..buckets).collect());
        tracker
    }

    pub fn root(&self) -> B256 {
        self.nodes[1].into()
    }

    /// Takes each key at most once.
    pub fn apply<'a>(&mut self, writes: impl IntoIterator<Item = (&'a Key, &'a Value)>) {
        let hash = |(key, value): (&Key, &Value)| {
            let path = key.path();
            (path, value.leaf_bytes().map_or(TERMINATOR, |bytes| leaf(&path, &bytes)))
        };
        let mut leaves: Vec<_> = Vec::from_iter(writes).into_par_iter().map(hash).collect();
        leaves.par_sort_unstable_by_key(|(path, _)| self.genesis.bucket_of(path));
        let mut stale = Vec::new();
        for (path, node) in leaves {
            let bucket = self.genesis.bucket_of(&path);
            let written = &mut self.written[bucket];
            written.retain(|(other, _)| *other != path);
            written.reserve_exact(1);
            written.push((path, node));
            stale.push(bucket);
        }
        stale.dedup();
        self.rehash(stale);
    }

    /// Rehashes some buckets, given in ascending order, and everything above them.
    fn rehash(&mut self, buckets: Vec<usize>) {
        let mut hashes: Vec<Node> = buckets.par_iter().map(|&bucket| self.hash_bucket(bucket)).collect();
        let mut level: Vec<usize> = buckets.iter().map(|bucket| self.written.len() + bucket).collect();
        loop {
            level.iter().zip(hashes).for_each(|(&at, hash)| self.nodes[at] = hash);
            level.iter_mut().for_each(|at| *at /= 2);
            level.dedup();
            if level.first().is_none_or(|at| *at == 0) {
                return;
            }
            // Reading all halves before hashing any lets their cache misses overlap.
            let halves: Vec<_> =
                level.iter().map(|at| (self.nodes[2 * at], self.nodes[2 * at + 1])).collect();
            hashes = halves
                .into_par_iter()
                .with_min_len(JOINS_PER_JOB)
                .map(|(left, right)| join(left, right))
                .collect();
        }
    }

    fn hash_bucket(&self, bucket: usize) -> Node {
        let written = &self.written[bucket];
        let unwritten =
            self.genesis.bucket(bucket).filter(|(path, _)| written.iter().all(|(other, _)| other != *path));
        let mut leaves: Vec<_> = unwritten.map(|(path, bytes)| (*path, leaf(path, bytes))).collect();
        leaves.extend(written.iter().filter(|(_, node)| *node != TERMINATOR));
        leaves.sort_unstable_by_key(|(path, _)| *path);
        subtree(&leaves, self.genesis.bits() as usize)
    }
}

fn leaf(path: &B256, bytes: &[u8]) -> Node {
    let mut block = [0; 64];
    let value_hash = if bytes.len() < block.len() {
        block[..bytes.len()].copy_from_slice(bytes);
        block[63] = bytes.len() as u8;
        Blake3Hasher::hash_value(&block)
    } else {
        Blake3Hasher::hash_value(&[bytes, &[0]].concat())
    };
    Blake3Hasher::hash_leaf(&LeafData { key_path: path.0, value_hash })
}

fn join(left: Node, right: Node) -> Node {
    match (Blake3Hasher::node_kind(&left), Blake3Hasher::node_kind(&right)) {
        (NodeKind::Terminator | NodeKind::Leaf, NodeKind::Terminator) => left,
        (NodeKind::Terminator, NodeKind::Leaf) => right,
        _ => Blake3Hasher::hash_internal(&InternalData { left, right }),
    }
}

/// The node over sorted leaves whose paths agree in their first `depth` bits.
fn subtree(leaves: &[(B256, Node)], depth: usize) -> Node {
    match leaves {
        [] => TERMINATOR,
        [(_, only)] => *only,
        _ => {
            let middle = leaves.partition_point(|(path, _)| path[depth / 8] & (0x80 >> (depth % 8)) == 0);
            join(subtree(&leaves[..middle], depth + 1), subtree(&leaves[middle..], depth + 1))
        }
    }
}
