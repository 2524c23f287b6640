//! A block together with the state that its witnesses prove.

use crate::{Block, chain_replay::Frames, versions::Versions};
use flotilla_protocol::{ChainRoots, Key, Value};
use flotilla_trie::Transition;

pub struct Witnessed {
    pub block: Block,
    /// What the witnesses prove, provided that `before` is the root that the previous record left.
    pub roots: ChainRoots,
    versions: Versions,
}

impl Witnessed {
    /// `shards` holds what each of the chain's witnesses gave, in order. Their number is a power of two.
    pub fn new(block: Block, shards: Vec<Transition>) -> Self {
        let (before, after): (Vec<_>, Vec<_>) =
            shards.iter().map(|shard| (shard.before, shard.after)).unzip();
        let (before, shard_roots) = (flotilla_trie::combine(&before), after);
        let roots = ChainRoots { before, after: flotilla_trie::combine(&shard_roots), shards: shard_roots };
        let old = shards.into_iter().flat_map(|shard| shard.old);
        let versions = Versions::new(&block.parts, block.accesses.all().len(), old);
        Self { block, roots, versions }
    }

    /// A key's values before the block and after it, if the block lists it.
    pub fn ends_of(&self, key: &Key) -> Option<[&Value; 2]> {
        Some([self.frames().before_frame(0, key)?, self.frames().before_frame(u32::MAX, key)?])
    }

    pub(crate) fn frames(&self) -> Frames<'_> {
        Frames { chain: self.block.chain, parts: &self.block.parts, versions: &self.versions, observer: None }
    }
}
