//! What a node takes from one chain's block.

use crate::{
    blocks::Block,
    error::Result,
    history::{Batch, IndexKey},
    index::{Row, prefix_of},
};
use alloy_primitives::TxHash;
use flotilla_protocol::{
    Chain, EncodedPart, Shard, Slot, Totals,
    rpc::shard::{Location, StoredPart},
};
use flotilla_trie::Accesses;
use rayon::prelude::*;
use std::collections::BTreeMap;

const PARTS_IN_JOB: usize = 16;

pub struct Taken {
    pub accesses: Accesses,
    /// If the node holds the shard that stores the block.
    pub stored: Option<Block>,
    pub rows: Rows,
}

/// The rows of the index that wait for a slot to become final.
#[derive(Default)]
pub struct Rows {
    index: Vec<(IndexKey, Location)>,
    /// The frame of each listing of a dropped transaction.
    drops: BTreeMap<TxHash, Vec<u32>>,
}

impl Rows {
    /// The earlier slots must be stored.
    pub fn add_to(self, batch: &mut Batch, chain: Chain, slot: Slot) -> Result<()> {
        self.index.into_iter().for_each(|(key, location)| batch.index(key, location));
        self.drops.iter().try_for_each(|(hash, frames)| batch.drops(chain, hash, slot, frames))
    }

    /// As the archive has them, for each series.
    pub fn into_series(self, slot: Slot) -> [Vec<Row>; 2] {
        let entry = |(key, location): (IndexKey, _)| Row {
            key: key.order().to_be_bytes(),
            locations: vec![location],
        };
        let listings = |(hash, frames): (_, Vec<u32>)| Row {
            key: prefix_of(&hash),
            locations: frames.into_iter().map(|frame| Location { slot, frame }).collect(),
        };
        [self.index.into_iter().map(entry).collect(), self.drops.into_iter().map(listings).collect()]
    }
}

/// Reads a block for some shards of its chain, and the rows of those `indexed`. It skips a part that does not decode: verifiers will reject
/// the record, and until then the node has only to stay up.
pub fn read(shards: &[Shard], indexed: &[Shard], slot: Slot, block: &[EncodedPart]) -> Taken {
    let chain = shards[0].chain;
    let mut stored =
        shards.iter().any(|&shard| shard == Shard::of_block(chain, shard.bits, slot)).then(Block::new);
    let (mut rows, mut changes, mut before) = (Rows::default(), Vec::new(), Totals::default());
    let outline = |encoded: &EncodedPart| {
        encoded.outline_with_reads().map(|part| (part.frame, part.changes, part.entries, part.dropped))
    };
    let outlines: Vec<_> = block.par_iter().with_min_len(PARTS_IN_JOB).map(outline).collect();
    for (encoded, outline) in block.iter().zip(outlines) {
        let (frame, changed, entries, dropped) = match outline {
            Ok(part) => part,
            Err(error) => {
                tracing::warn!(%chain, slot, %error, "skipping a part that does not decode");
                continue;
            }
        };
        let is_ours = |hash: &&TxHash| indexed.iter().any(|shard| shard.contains(hash));
        for hash in entries.iter().map(|entry| &entry.context.hash).filter(is_ours) {
            rows.index.push((IndexKey::new(chain, hash, 0), Location { slot, frame }));
        }
        for hash in dropped.iter().filter(is_ours) {
            rows.drops.entry(*hash).or_default().push(frame);
        }
        if let Some(stored) = &mut stored {
            stored.push((frame, StoredPart { before, part: encoded.clone() }));
            entries.iter().for_each(|entry| before += entry.totals);
        }
        changes.push(changed);
    }
    // Rows in order are cheaper to insert. Of two with one key, the later stays.
    rows.index.reverse();
    rows.index.par_sort_by_key(|(key, _)| key.order());
    rows.index.dedup_by_key(|(key, _)| *key);
    Taken { accesses: Accesses::new(&changes), stored, rows }
}
