//! One slot's transactions in memory.

use super::{
    Revising,
    index::{Index, Place},
    owed::Mention,
};
use crate::block::BlockRef;
use alloy_primitives::{TxHash, map::B256Map};
use flotilla_protocol::{
    Chain, ChainIds, ChainSet, EncodedPart, FirstBlock, FrameHash, Outline, Slot, SlotEnv, Totals,
    rpc::shard::StoredPart,
};
use std::{collections::BTreeMap, sync::Arc};

pub struct HeldSlot {
    /// By chain index.
    blocks: Vec<HeldBlock>,
    pub(super) index: Index,
    /// The frame and the home chain of each listing of a dropped transaction.
    dropped: B256Map<Vec<(u32, Chain)>>,
    pub(super) frames: Vec<FrameHash>,
    /// The frames that redo or drop revoked transactions.
    pub(super) revising: BTreeMap<u32, Arc<Revising>>,
    part_bytes: usize,
}

struct HeldBlock {
    block: BlockRef,
    /// With their frame numbers, which ascend.
    parts: Vec<(u32, StoredPart)>,
}

impl HeldSlot {
    /// The index starts with room for `expected` transactions.
    pub(super) fn new(env: &SlotEnv, chains: u8, expected: usize, ids: ChainIds, first: FirstBlock) -> Self {
        let empty = |chain| HeldBlock { block: BlockRef::new(env, chain, ids, first), parts: Vec::new() };
        Self {
            blocks: ChainSet::first(chains).iter().map(empty).collect(),
            index: Index::new(expected),
            dropped: B256Map::default(),
            frames: Vec::new(),
            revising: BTreeMap::new(),
            part_bytes: 0,
        }
    }

    pub(super) fn add(&mut self, part: &Outline, encoded: &EncodedPart, before: Totals) {
        let frame = part.frame;
        for hash in &part.dropped {
            self.dropped.entry(*hash).or_default().push((frame, part.chain));
        }
        self.part_bytes += encoded.0.len();
        self.blocks[part.chain.index()].parts.push((frame, StoredPart { before, part: encoded.clone() }));
    }

    pub(super) fn bytes(&self) -> usize {
        self.part_bytes + self.index.bytes()
    }

    pub(super) fn transactions(&self) -> usize {
        self.index.len()
    }

    #[inline]
    pub fn place(&self, hash: &TxHash) -> Option<Place> {
        self.index.place(hash)
    }

    /// The home chain, once for each time that the slot lists the transaction as dropped.
    pub(super) fn drops(&self, hash: &TxHash) -> impl Iterator<Item = Chain> {
        self.dropped.get(hash).into_iter().flatten().map(|(_, home)| *home)
    }

    /// What the slot says of a transaction, given that it has been abandoned.
    pub(super) fn mentions(&self, hash: &TxHash) -> impl Iterator<Item = Mention> {
        let hash_of = |frame: u32| self.frames[frame as usize];
        let entry =
            self.place(hash).map(|place @ Place { frame, rank, home, chains, revisions, .. }| Mention {
                frame: hash_of(frame),
                place: rank,
                home,
                chains,
                listed_on: place.listed_on(),
                receipts: revisions.saturating_add(1),
            });
        let listings = self.dropped.get(hash).into_iter().flatten();
        listings.map(move |&(frame, home)| Mention::dropped(hash_of(frame), home)).chain(entry)
    }

    pub fn slot(&self) -> Slot {
        self.blocks[0].block.slot
    }

    pub fn block(&self, chain: Chain) -> BlockRef {
        self.blocks[chain.index()].block
    }

    pub fn parts(&self, chain: Chain) -> Vec<StoredPart> {
        self.blocks[chain.index()].parts.iter().map(|(_, stored)| stored.clone()).collect()
    }

    /// With their frame numbers, which ascend.
    pub(super) fn framed_parts(&self, chain: Chain) -> &[(u32, StoredPart)] {
        &self.blocks[chain.index()].parts
    }

    pub fn part(&self, chain: Chain, frame: u32) -> Option<&StoredPart> {
        let parts = &self.blocks[chain.index()].parts;
        Some(&parts[parts.binary_search_by_key(&frame, |(frame, _)| *frame).ok()?].1)
    }
}
