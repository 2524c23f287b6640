//! Paths, leaves and the kinds of node.

use crate::hashing::join_pairs;
use alloy_primitives::B256;

/// The hash of a subtree with no leaves.
pub const EMPTY_ROOT: B256 = B256::ZERO;

pub(crate) const PATH_BITS: usize = 256;
pub(crate) const LEAF_FLAG: u8 = 0x80;

/// A key's path and its value's [`leaf_bytes`](flotilla_protocol::Value::leaf_bytes).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leaf<'a> {
    pub path: &'a B256,
    pub value: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Empty,
    Leaf,
    Branch,
}

impl Kind {
    #[inline]
    pub fn of(hash: &B256) -> Self {
        match hash {
            _ if hash[0] & LEAF_FLAG != 0 => Self::Leaf,
            _ if *hash == EMPTY_ROOT => Self::Empty,
            _ => Self::Branch,
        }
    }

    /// Which child stands for its parent, if there are too few leaves for a branch.
    pub fn collapse(children: [Self; 2]) -> Option<usize> {
        match children {
            [Self::Empty | Self::Leaf, Self::Empty] => Some(0),
            [Self::Empty, Self::Leaf] => Some(1),
            _ => None,
        }
    }
}

/// The first `bits` bits of a path, which are at most 63.
#[inline]
pub fn prefix(path: &B256, bits: u8) -> u64 {
    let head = u64::from_be_bytes(*path.first_chunk().expect("a path has 32 bytes"));
    head >> 1 >> (63 - bits)
}

#[inline]
pub(crate) fn goes_right(path: &B256, depth: usize) -> bool {
    path[depth / 8] & (0x80 >> (depth % 8)) != 0
}

/// Divides a subtree's items, which are in order of path, between its two children.
pub(crate) fn split<T>(items: &[T], depth: usize, path: impl Fn(&T) -> &B256) -> [&[T]; 2] {
    items.split_at(items.partition_point(|item| !goes_right(path(item), depth))).into()
}

/// A chain's root, from the roots of all its shards in order.
///
/// # Panics
/// If their number is not a power of two.
pub fn combine(shard_roots: &[B256]) -> B256 {
    assert!(shard_roots.len().is_power_of_two(), "a chain has a power of two of shards");
    let mut level = shard_roots.to_vec();
    while level.len() > 1 {
        level = join_pairs(level.as_chunks().0.iter());
    }
    level[0]
}
