//! Reading a witness, which may be hostile.

use crate::{
    Access, Accesses, Leaf,
    access::leaves_after,
    hashing::{Node, Placed, Plan},
    node::{Kind, PATH_BITS, goes_right, split},
    witness::{Reader, Tag, WitnessError},
};
use alloy_primitives::B256;
use flotilla_protocol::{Key, Shard, Value, codec};

/// What a block did to one shard, according to a witness.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transition {
    /// Each of the block's keys in this shard, with its value before the block.
    pub old: Vec<(Key, Value)>,
    /// The shard's subtree root before the block.
    pub before: B256,
    /// The same after the block's writes.
    pub after: B256,
}

/// Reads one shard's witness for the block that made `accesses`, in time linear in their sizes.
/// It hashes as it goes, so beside its result it needs only a fixed amount of memory.
///
/// The result is true **if** the `before` roots of the chain's shards [`combine`](crate::combine) into a
/// root that the caller trusts. A changed witness gives either an error or another `before`.
pub fn verify(shard: Shard, witness: &[u8], accesses: &Accesses) -> Result<Transition, WitnessError> {
    let old = accesses.keys(shard).iter().map(|key| (*key, Value::Absent)).collect();
    let accesses = accesses.of(shard);
    let mut walk = Walk {
        shard,
        reader: Reader::new(witness)?,
        plan: Plan::for_keys(accesses.len()),
        old,
        visited: 0,
        leaves: vec![],
        waiting: vec![],
    };
    let Subtree { before, after, .. } = walk.visit(shard.bits.into(), accesses)?;
    walk.reader.finish()?;
    Ok(walk.plan.run(|hash| Transition { old: walk.old, before: hash(before), after: hash(after) }))
}

struct Walk<'a> {
    shard: Shard,
    reader: Reader<'a>,
    plan: Plan,
    old: Vec<(Key, Value)>,
    /// How many keys lie under the nodes that are read.
    visited: usize,
    leaves: Vec<Placed>,
    /// The subtrees that are read, and whose parents are not.
    waiting: Vec<Subtree>,
}

#[derive(Clone, Copy)]
struct Subtree {
    before: Node,
    after: Node,
    written: bool,
}

impl Subtree {
    fn unchanged(node: Node) -> Self {
        Self { before: node, after: node, written: false }
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), WitnessError> {
    if holds { Ok(()) } else { Err(WitnessError::Shape(otherwise)) }
}

impl Walk<'_> {
    fn visit(&mut self, depth: usize, accesses: &[Access]) -> Result<Subtree, WitnessError> {
        let at_root = depth == usize::from(self.shard.bits);
        let start = self.visited;
        let tag = self.reader.tag()?;
        if tag != Tag::Subtree {
            self.visited += accesses.len();
        }
        let leaf = match tag {
            Tag::Subtree if accesses.is_empty() => return self.sibling(at_root),
            Tag::Subtree => return self.branch(depth, accesses),
            Tag::Empty => None,
            Tag::Listed => {
                let listed = if accesses.len() > 1 { self.reader.varint()? } else { 0 };
                require(listed < accesses.len(), "a leaf names a key that is not under it")?;
                let value = self.reader.bytes()?;
                self.old[start + listed].1 = codec::decode(value)?;
                Some(self.plan.leaf(Leaf { path: &accesses[listed].path, value }))
            }
            Tag::Unlisted => {
                let (path, value) = (self.reader.hash()?, self.reader.hash()?);
                let in_place = match accesses.first() {
                    Some(key) => (0..depth).all(|bit| goes_right(&key.path, bit) == goes_right(&path, bit)),
                    None => at_root && self.shard.contains(&path),
                };
                require(in_place, "a leaf is out of place")?;
                require(accesses.iter().all(|access| access.path != path), "a listed key's value is hidden")?;
                Some(self.plan.hashed_leaf(&path, &value))
            }
        };
        let before = self.plan.subtree(depth, leaf.as_slice());
        if accesses.iter().all(|access| access.write.is_none()) {
            return Ok(Subtree::unchanged(before));
        }
        leaves_after(leaf, accesses, &mut self.plan, &mut self.leaves);
        Ok(Subtree { before, after: self.plan.subtree(depth, &self.leaves), written: true })
    }

    /// Runs the plan, and starts the next with the nodes that are still needed.
    fn hash_waiting(&mut self) {
        let nodes = self.waiting.iter().map(|subtree| [subtree.before, subtree.after]);
        let hashes = self.plan.run(|hash| Vec::from_iter(nodes.map(|nodes| nodes.map(hash))));
        for (subtree, hashes) in self.waiting.iter_mut().zip(hashes) {
            [subtree.before, subtree.after] = hashes.map(|hash| self.plan.known(hash));
        }
    }

    fn sibling(&mut self, at_root: bool) -> Result<Subtree, WitnessError> {
        let node = self.plan.known(self.reader.hash()?);
        require(node.kind != Kind::Empty, "an empty subtree is given by its hash")?;
        require(!at_root || node.kind == Kind::Branch, "the shard's only leaf is hidden")?;
        Ok(Subtree::unchanged(node))
    }

    fn branch(&mut self, depth: usize, accesses: &[Access]) -> Result<Subtree, WitnessError> {
        require(depth < PATH_BITS, "a branch is below the end of a path")?;
        let [left, right] = split(accesses, depth, |access| &access.path);
        let left = self.visit(depth + 1, left)?;
        self.waiting.push(left);
        if self.plan.is_full() {
            self.hash_waiting();
        }
        let right = self.visit(depth + 1, right)?;
        let children = [self.waiting.pop().expect("the left child waits"), right];
        // Such a branch would hash like its leaf, wherever the witness chose to put that leaf.
        let too_few = Kind::collapse(children.map(|child| child.before.kind)).is_some();
        require(!too_few, "a branch has fewer than two leaves")?;
        let before = self.plan.join(children.map(|child| child.before));
        if children.iter().all(|child| !child.written) {
            return Ok(Subtree::unchanged(before));
        }
        Ok(Subtree { before, after: self.plan.join(children.map(|child| child.after)), written: true })
    }
}
