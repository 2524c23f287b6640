//! What a node takes from one chain's block.

use crate::{
    blocks::Block,
    index::{Listing, Prefix, Row, Series, buckets, prefix_of, prefixes_in},
};
use alloy_primitives::TxHash;
use flotilla_protocol::{
    Chain, EncodedPart, Shard, Slot, Totals,
    rpc::shard::{Location, StoredPart},
};
use flotilla_trie::Accesses;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

const PARTS_IN_JOB: usize = 16;

pub struct Taken {
    pub accesses: Accesses,
    /// If the node holds the shard that stores the block.
    pub stored: Option<Block>,
    pub rows: Rows,
}

/// What one block adds to the index of some shards.
pub struct Rows {
    pub chain: Chain,
    pub shards: Vec<Shard>,
    pub slot: Slot,
    /// The frame of each transaction's entry.
    pub entries: Vec<(Prefix, u32)>,
    /// The frame of each listing of a dropped transaction.
    pub drops: BTreeMap<Prefix, Vec<u32>>,
}

impl Rows {
    pub fn len(&self) -> usize {
        self.entries.len() + self.drops.len()
    }

    fn listings(&self) -> impl Iterator<Item = Listing> {
        let slot = self.slot;
        let listing = move |series, &key, &frame| Listing { series, key, location: Location { slot, frame } };
        let drops = self.drops.iter().flat_map(|(key, frames)| frames.iter().map(move |frame| (key, frame)));
        let entries = self.entries.iter().map(move |(key, frame)| listing(Series::Entries, key, frame));
        entries.chain(drops.map(move |(key, frame)| listing(Series::Drops, key, frame)))
    }

    /// The listings of each of its shards' buckets, with the slot.
    pub fn by_bucket(&self) -> impl Iterator<Item = (Shard, Slot, Vec<Listing>)> {
        let mut listings = vec![Vec::new(); 256];
        self.listings().for_each(|listing| listings[usize::from(listing.key[0])].push(listing));
        let all = BTreeSet::from_iter(self.shards.iter().copied().flat_map(buckets)).into_iter();
        all.map(move |bucket| (bucket, self.slot, std::mem::take(&mut listings[usize::from(bucket.index)])))
    }

    /// For each series, a row for each listing in one shard.
    pub fn series(&self, shard: Shard) -> [Vec<Row>; 2] {
        let (mut rows, keys) = ([Vec::new(), Vec::new()], prefixes_in(shard));
        for Listing { series, key, location } in self.listings().filter(|it| keys.contains(&it.key)) {
            rows[series as usize].push(Row { key, locations: vec![location] });
        }
        rows
    }
}

/// Reads a block for some shards of its chain, and the rows of those `indexed`. It skips a part that does not decode: verifiers will reject
/// the record, and until then the node has only to stay up.
pub fn read(shards: &[Shard], indexed: &[Shard], slot: Slot, block: &[EncodedPart]) -> Taken {
    let chain = shards[0].chain;
    let mut stored =
        shards.iter().any(|&shard| shard == Shard::of_block(chain, shard.bits, slot)).then(Block::new);
    let mut rows = Rows { chain, shards: indexed.into(), slot, entries: Vec::new(), drops: BTreeMap::new() };
    let (mut changes, mut before) = (Vec::new(), Totals::default());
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
            rows.entries.push((prefix_of(hash), frame));
        }
        for hash in dropped.iter().filter(is_ours) {
            rows.drops.entry(prefix_of(hash)).or_default().push(frame);
        }
        if let Some(stored) = &mut stored {
            stored.push((frame, StoredPart { before, part: encoded.clone() }));
            entries.iter().for_each(|entry| before += entry.totals);
        }
        changes.push(changed);
    }
    // Rows in order are cheaper to insert. Of two with one key, the later stays.
    rows.entries.reverse();
    rows.entries.par_sort_by_key(|(key, _)| u128::from_be_bytes(*key));
    rows.entries.dedup_by_key(|(key, _)| *key);
    Taken { accesses: Accesses::new(&changes), stored, rows }
}
