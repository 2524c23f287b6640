//! What a node takes from one chain's block.

use crate::{
    blocks::Block,
    index::{Listing, Prefix, Row, Series, buckets, prefix_of, prefixes_in},
    state::leaves,
};
use alloy_primitives::{B256, TxHash};
use flotilla_protocol::{
    Chain, EncodedPart, Shard, Slot, Totals, codec,
    rpc::shard::{Location, StoredPart},
};
use flotilla_trie::{Access, Accesses, within};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const PARTS_IN_JOB: usize = 16;

pub struct Taken {
    pub accesses: Accesses,
    /// If the node holds the shard that stores the block.
    pub stored: Option<Block>,
    pub rows: Rows,
}

/// What a ledger applies of one block. It may have the accesses of other shards too.
pub struct Share {
    pub accesses: Vec<Access>,
    pub stored: Option<Block>,
    pub rows: Rows,
}

/// What one shard needs of a block that it does not store: its keys' paths and last writes, and its rows of the index.
#[derive(Serialize, Deserialize)]
pub struct Extract<'a> {
    #[serde(borrow)]
    accesses: Vec<(B256, Option<&'a [u8]>)>,
    entries: Vec<(Prefix, u32)>,
    drops: Vec<(Prefix, Vec<u32>)>,
}

impl<'a> Extract<'a> {
    /// `None` unless its paths are in order, and all of it is of this shard.
    pub fn decode(shard: Shard, bytes: &'a [u8]) -> Option<Self> {
        let extract: Self = postcard::from_bytes(codec::strip_version(bytes).ok()?).ok()?;
        let (Self { accesses, entries, drops }, keys) = (&extract, prefixes_in(shard));
        let is_sound = accesses.is_sorted_by(|a, b| leaves::order(&a.0) < leaves::order(&b.0))
            && accesses.iter().all(|(path, _)| shard.contains(path))
            && entries
                .iter()
                .map(|it| &it.0)
                .chain(drops.iter().map(|it| &it.0))
                .all(|key| keys.contains(key));
        is_sound.then_some(extract)
    }
}

impl From<Taken> for Share {
    fn from(Taken { accesses, stored, rows }: Taken) -> Self {
        Self { accesses: accesses.into_all(), stored, rows }
    }
}

impl Share {
    /// The [`Extract`] for a shard of which it has everything.
    pub fn encode(&self, shard: Shard) -> Vec<u8> {
        let (Rows { entries, drops, .. }, keys) = (&self.rows, prefixes_in(shard));
        let entries = &entries[entries.partition_point(|(key, _)| key < keys.start())..];
        codec::encode(&Extract {
            accesses: within(&self.accesses, shard).iter().map(|it| (it.path, it.write.as_deref())).collect(),
            entries: entries[..entries.partition_point(|(key, _)| key <= keys.end())].into(),
            drops: drops.range(keys).map(|(key, frames)| (*key, frames.clone())).collect(),
        })
    }

    /// From the extracts of some shards of one chain, none of which overlap.
    pub fn unite(shards: &[Shard], slot: Slot, mut extracts: Vec<Extract>) -> Self {
        let (mut accesses, mut rows) = (Vec::new(), Rows::new(shards[0].chain, shards, slot));
        extracts.sort_by_key(|extract| extract.accesses.first().map(|(path, _)| *path));
        for extract in extracts {
            let access = |(path, write): (_, Option<&[u8]>)| Access { path, write: write.map(Into::into) };
            accesses.extend(extract.accesses.into_iter().map(access));
            rows.entries.extend(extract.entries);
            rows.drops.extend(extract.drops);
        }
        Self { accesses, stored: None, rows }
    }
}

pub fn of_chain(shards: &[Shard], chain: Chain) -> Vec<Shard> {
    shards.iter().copied().filter(|shard| shard.chain == chain).collect()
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
    fn new(chain: Chain, shards: &[Shard], slot: Slot) -> Self {
        Self { chain, shards: shards.into(), slot, entries: Vec::new(), drops: BTreeMap::new() }
    }

    /// Keeps only the rows of some of its shards' parts.
    pub fn narrow(&mut self, shards: Vec<Shard>) {
        let ranges = Vec::from_iter(shards.iter().copied().map(prefixes_in));
        let is_kept = |key: &Prefix| ranges.iter().any(|keys| keys.contains(key));
        self.entries.retain(|(key, _)| is_kept(key));
        self.drops.retain(|key, _| is_kept(key));
        self.shards = shards;
    }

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
    let mut stored = shards.iter().any(|shard| shard.stores_block(slot)).then(Block::new);
    let mut rows = Rows::new(chain, indexed, slot);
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
