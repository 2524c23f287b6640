//! A block together with the state that it claims at the start of each of its frames.
//!
//! That state is the witness plus the writes published by earlier frames. So frames can be replayed in
//! parallel: if each reproduces its own writes from there, then by induction the whole block is right.

use crate::{Block, Fault};
use alloy_primitives::map::HashMap;
use flotilla_protocol::{Chain, ChainRoots, Key, StateReader, Value};
use flotilla_trie::Transition;
use std::ops::Range;

pub struct Witnessed {
    pub block: Block,
    /// What the witnesses prove, provided that `before` is the root that the previous record left.
    pub roots: ChainRoots,
    versions: HashMap<Key, Versions>,
    /// Each published write as (part, place in the part's writes), grouped by key and then in frame order.
    writes: Vec<(u32, u32)>,
}

struct Versions {
    witnessed: Value,
    writes: Range<u32>,
}

impl Witnessed {
    /// `shards` holds what each of the chain's witnesses gave, in order. Their number is a power of two.
    pub fn new(block: Block, shards: Vec<Transition>) -> Self {
        let (before, after): (Vec<_>, Vec<_>) =
            shards.iter().map(|shard| (shard.before, shard.after)).unzip();
        let (before, shard_roots) = (flotilla_trie::combine(&before), after);
        let roots = ChainRoots { before, after: flotilla_trie::combine(&shard_roots), shards: shard_roots };

        let mut versions = HashMap::default();
        versions.reserve(block.accesses.all().len());
        let old = shards.into_iter().flat_map(|shard| shard.old);
        versions.extend(old.map(|(key, witnessed)| (key, Versions { witnessed, writes: 0..0 })));
        let writes = index_writes(&block, &mut versions);
        Self { block, roots, versions, writes }
    }

    /// `None` for a key that the block does not list.
    pub(crate) fn before_frame(&self, frame: u32, key: &Key) -> Option<&Value> {
        let Versions { witnessed, writes } = self.versions.get(key)?;
        let writes = &self.writes[writes.start as usize..writes.end as usize];
        let parts = &self.block.parts;
        let earlier = &writes[..writes.partition_point(|(part, _)| parts[*part as usize].frame < frame)];
        let published = |&(part, place): &(u32, u32)| &parts[part as usize].changes.writes[place as usize].1;
        Some(earlier.last().map_or(witnessed, published))
    }

    /// Checks that the block's writes in `frame` leave the state as `replayed` does.
    pub(crate) fn check_writes(&self, frame: u32, replayed: &[(Key, Value)]) -> Result<(), Fault> {
        let parts = &self.block.parts;
        let part = parts.binary_search_by_key(&frame, |part| part.frame).ok();
        let published = part.map_or(&[][..], |part| &parts[part].changes.writes);
        let published_by_key: HashMap<_, _> = published.iter().map(|(key, value)| (key, value)).collect();
        if published_by_key.len() != published.len() {
            return Err(Fault::Malformed("a part writes one key twice"));
        }
        let replayed_by_key: HashMap<_, _> = replayed.iter().map(|(key, value)| (key, value)).collect();

        for (key, _) in published.iter().chain(replayed) {
            let [published, replayed] = [&published_by_key, &replayed_by_key]
                .map(|writes| writes.get(key).copied().or_else(|| self.before_frame(frame, key)));
            if published != replayed {
                let [published, replayed] =
                    [published, replayed].map(|value| Box::new(value.cloned().unwrap_or_default()));
                return Err(Fault::WrongWrite { frame, key: Box::new(*key), published, replayed });
            }
        }
        Ok(())
    }
}

/// A counting sort of the block's writes by key.
fn index_writes(block: &Block, versions: &mut HashMap<Key, Versions>) -> Vec<(u32, u32)> {
    let all = || {
        let parts = (0..).zip(&block.parts);
        parts.flat_map(|(at, part)| (0..).zip(&part.changes.writes).map(move |(n, (key, _))| (key, (at, n))))
    };
    for (key, _) in all() {
        versions.entry(*key).and_modify(|versions| versions.writes.end += 1);
    }
    let mut total = 0;
    for Versions { writes, .. } in versions.values_mut() {
        (*writes, total) = (total..total, total + writes.end);
    }
    let mut sorted = vec![(0, 0); total as usize];
    for (key, write) in all() {
        versions.entry(*key).and_modify(|Versions { writes, .. }| {
            sorted[writes.end as usize] = write;
            writes.end += 1;
        });
    }
    sorted
}

/// The state of some chains at the start of one frame.
pub(crate) struct FrameStart<'a> {
    /// In ascending order of chain.
    pub chains: &'a [Witnessed],
    pub frame: u32,
}

impl StateReader for FrameStart<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let at = self.chains.binary_search_by_key(&chain, |witnessed| witnessed.block.chain).ok()?;
        self.chains[at].before_frame(self.frame, key).cloned()
    }
}
