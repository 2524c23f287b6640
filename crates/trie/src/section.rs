//! Joins the work of several trees, which hold equal parts of one shard, into the shard's witness.

use crate::{
    Access, Leaf, combine,
    node::{Kind, split},
    witness::{Tag, Writer},
};
use alloy_primitives::B256;

/// What one [`Tree`](crate::Tree) was before a block.
pub struct Section {
    pub(crate) root: B256,
    /// Its part of the witness, if the root was a branch and the block has keys under it.
    pub(crate) nodes: Writer,
    /// The path and value of its only leaf, if the root was one.
    pub(crate) lone_leaf: Option<(B256, Vec<u8>)>,
}

impl Section {
    /// That of a tree which the block does not touch, if its root is enough to give it.
    pub fn untouched(root: B256) -> Option<Self> {
        (Kind::of(&root) != Kind::Leaf).then(|| Self { root, nodes: Writer::default(), lone_leaf: None })
    }
}

/// A shard's witness, from the sections of all its trees in order, and all its accesses.
///
/// # Panics
/// If the number of sections is not a power of two.
pub fn witness(shard_bits: u8, sections: &[Section], accesses: &[Access]) -> Vec<u8> {
    let mut writer = Writer::with_capacity(sections.iter().map(|section| section.nodes.bytes() + 128).sum());
    write(&mut writer, shard_bits.into(), sections, accesses, true);
    writer.finish()
}

fn write(writer: &mut Writer, depth: usize, sections: &[Section], accesses: &[Access], at_root: bool) {
    let root = combine(&Vec::from_iter(sections.iter().map(|section| section.root)));
    match (Kind::of(&root), sections) {
        (Kind::Leaf, _) if at_root || !accesses.is_empty() => {
            let leaf = sections.iter().find_map(|section| section.lone_leaf.as_ref());
            writer.terminal(leaf.map(|(path, value)| Leaf { path, value }).as_ref(), accesses);
        }
        (Kind::Branch, [section]) if !accesses.is_empty() => writer.append(&section.nodes),
        (Kind::Branch, _) if !accesses.is_empty() => {
            writer.tag(Tag::Subtree);
            let halves = sections.chunks(sections.len() / 2);
            for (sections, accesses) in halves.zip(split(accesses, depth, |access| &access.path)) {
                write(writer, depth + 1, sections, accesses, false);
            }
        }
        _ => writer.sibling(&root),
    }
}
