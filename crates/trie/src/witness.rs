//! The encoding of a witness: the part of a shard's subtree that lies along a block's keys.
//!
//! ```text
//! version: u8 | tag bytes: varint | tags | data
//! ```
//!
//! Nodes are in pre-order. Each has a two-bit [`Tag`], four to a byte from the low end, and unused bits
//! are zero. The reader has the keys, so it knows which of them lie under each node. A subtree with none
//! is given only by its hash. That is all that a delete needs too, because a hash says whether it is a
//! leaf's, and a leaf keeps its hash as it moves up.
//!
//! One exception: a shard whose whole subtree is one leaf always shows it. [`combine`](crate::combine)
//! lifts such a leaf out of its shard, so only its path can prove which shard it is in.
//!
//! There is exactly one valid witness for a given state and set of keys.

use crate::{
    Access,
    hashing::{Node, value_hash},
    node::{Kind, Leaf},
};
use alloy_primitives::B256;
use flotilla_protocol::codec::DecodeError;

/// The first byte of a witness.
pub const WITNESS_VERSION: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WitnessError {
    #[error("witness version {0} is not supported; this release reads version {WITNESS_VERSION}")]
    Version(u8),
    #[error("the witness ends early")]
    Truncated,
    #[error("the witness goes on past its last node")]
    Trailing,
    #[error("the witness is not a trie along the block's keys: {0}")]
    Shape(&'static str),
    #[error("the witness holds a bad value: {0}")]
    Value(#[from] DecodeError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tag {
    /// No data.
    Empty,
    /// Above a key, no data: both children follow. Elsewhere, the subtree's hash.
    Subtree,
    /// The leaf of one of the keys under this node: which, as a varint, if there are several; then the
    /// value's length as a varint, and the value.
    Listed,
    /// The leaf of some other key: its path, and the hash of its value.
    Unlisted,
}

#[derive(Default)]
pub(crate) struct Writer {
    tags: Vec<u8>,
    count: usize,
    data: Vec<u8>,
    /// Hashes that are not known yet, with their offsets in `data`.
    blanks: Vec<(usize, Node)>,
}

impl Writer {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { data: Vec::with_capacity(bytes), ..Self::default() }
    }

    /// Adds the nodes of another writer, which has no blanks left.
    pub fn append(&mut self, other: &Self) {
        let used = self.count % 4 * 2;
        for &tags in &other.tags {
            let [low, high] = (u16::from(tags) << used).to_le_bytes();
            match self.tags.last_mut().filter(|_| used > 0) {
                Some(last) => {
                    *last |= low;
                    self.tags.push(high);
                }
                None => self.tags.push(low),
            }
        }
        self.count += other.count;
        self.tags.truncate(self.count.div_ceil(4));
        self.data.extend_from_slice(&other.data);
    }

    pub fn tag(&mut self, tag: Tag) {
        if self.count.is_multiple_of(4) {
            self.tags.push(0);
        }
        self.tags[self.count / 4] |= (tag as u8) << (self.count % 4 * 2);
        self.count += 1;
    }

    /// A subtree that the block does not touch.
    pub fn sibling(&mut self, hash: &B256) {
        if Kind::of(hash) == Kind::Empty {
            return self.tag(Tag::Empty);
        }
        self.tag(Tag::Subtree);
        self.data.extend_from_slice(hash.as_slice());
    }

    /// The same, with a hash that [`fill`](Self::fill) will supply.
    pub fn planned_sibling(&mut self, node: Node) {
        if node.kind == Kind::Empty {
            return self.tag(Tag::Empty);
        }
        self.blanks.push((self.data.len(), node));
        self.sibling(&B256::repeat_byte(1));
    }

    pub fn fill(&mut self, hash: &dyn Fn(Node) -> B256) {
        for (offset, node) in self.blanks.drain(..) {
            self.data[offset..][..32].copy_from_slice(hash(node).as_slice());
        }
    }

    /// A subtree of at most one leaf, at which the paths of `accesses` end.
    pub fn terminal(&mut self, leaf: Option<&Leaf>, accesses: &[Access]) {
        let Some(leaf) = leaf else { return self.tag(Tag::Empty) };
        if let Some(listed) = accesses.iter().position(|access| access.path == *leaf.path) {
            self.tag(Tag::Listed);
            if accesses.len() > 1 {
                put_varint(&mut self.data, listed);
            }
            put_varint(&mut self.data, leaf.value.len());
            self.data.extend_from_slice(leaf.value);
        } else {
            self.tag(Tag::Unlisted);
            self.data.extend_from_slice(leaf.path.as_slice());
            self.data.extend_from_slice(value_hash(leaf.value).as_slice());
        }
    }

    pub fn bytes(&self) -> usize {
        self.tags.len() + self.data.len()
    }

    pub fn finish(mut self) -> Vec<u8> {
        let mut head = vec![WITNESS_VERSION];
        put_varint(&mut head, self.tags.len());
        self.data.splice(..0, head.into_iter().chain(self.tags));
        self.data
    }
}

fn put_varint(bytes: &mut Vec<u8>, number: usize) {
    postcard::to_io(&number, bytes).expect("a vector takes any number");
}

pub(crate) struct Reader<'a> {
    tags: &'a [u8],
    count: usize,
    data: &'a [u8],
}

impl<'a> Reader<'a> {
    pub fn new(witness: &'a [u8]) -> Result<Self, WitnessError> {
        let mut reader = Self { tags: &[], count: 0, data: witness };
        match reader.take(1)?[0] {
            WITNESS_VERSION => reader.tags = reader.bytes()?,
            version => return Err(WitnessError::Version(version)),
        }
        Ok(reader)
    }

    pub fn tag(&mut self) -> Result<Tag, WitnessError> {
        let bits = self.tags.get(self.count / 4).ok_or(WitnessError::Truncated)? >> (self.count % 4 * 2);
        self.count += 1;
        Ok([Tag::Empty, Tag::Subtree, Tag::Listed, Tag::Unlisted][usize::from(bits & 3)])
    }

    pub fn varint(&mut self) -> Result<usize, WitnessError> {
        let (number, rest) = postcard::take_from_bytes(self.data).map_err(|_| WitnessError::Truncated)?;
        match self.take(self.data.len() - rest.len())? {
            [_, .., 0] => Err(WitnessError::Shape("a number is padded")),
            _ => Ok(number),
        }
    }

    /// A length, and that many bytes.
    pub fn bytes(&mut self) -> Result<&'a [u8], WitnessError> {
        let length = self.varint()?;
        self.take(length)
    }

    pub fn hash(&mut self) -> Result<B256, WitnessError> {
        self.take(32).map(B256::from_slice)
    }

    pub fn finish(self) -> Result<(), WitnessError> {
        let spent = match &self.tags[self.count / 4..] {
            [] => true,
            [last] => !self.count.is_multiple_of(4) && last >> (self.count % 4 * 2) == 0,
            _ => false,
        };
        if spent && self.data.is_empty() { Ok(()) } else { Err(WitnessError::Trailing) }
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8], WitnessError> {
        self.data.split_off(..length).ok_or(WitnessError::Truncated)
    }
}
