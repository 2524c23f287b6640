//! One slot's transactions in memory.

use crate::block::BlockRef;
use alloy_primitives::{TxHash, map::B256Map};
use flotilla_protocol::{
    Chain, ChainSet, EncodedPart, Outline, Slot, SlotEnv, Totals, rpc::shard::StoredPart,
};

pub struct HeldSlot {
    /// By chain index.
    blocks: Vec<HeldBlock>,
    index: B256Map<Place>,
    part_bytes: usize,
}

struct HeldBlock {
    block: BlockRef,
    /// With their frame numbers, which ascend.
    parts: Vec<(u32, StoredPart)>,
}

/// Where in its slot a transaction is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub frame: u32,
    pub home: Chain,
    /// The chains that have an entry for it.
    pub chains: ChainSet,
    pub revisions: u16,
    /// The frame did not execute it, but lists it as revoked and no longer valid.
    pub dropped: bool,
}

impl HeldSlot {
    /// Growing the index would stall receipts, so it starts with room for `expected` transactions.
    pub(super) fn new(env: &SlotEnv, chains: u8, expected: usize) -> Self {
        let empty = |chain| HeldBlock { block: BlockRef::new(env, chain), parts: Vec::new() };
        Self {
            blocks: ChainSet::first(chains).iter().map(empty).collect(),
            index: B256Map::with_capacity_and_hasher(expected, Default::default()),
            part_bytes: 0,
        }
    }

    /// `revisions_of` says how often a dropped transaction was revoked, which parts do not record.
    pub(super) fn add(
        &mut self,
        part: &Outline,
        encoded: &EncodedPart,
        before: Totals,
        revisions_of: impl Fn(&TxHash) -> u16,
    ) {
        let frame = part.frame;
        for hash in &part.dropped {
            let (home, revisions) = (part.chain, revisions_of(hash));
            let dropped = Place { frame, home, chains: ChainSet::only(home), revisions, dropped: true };
            self.index.entry(*hash).or_insert(dropped);
        }
        for entry in &part.entries {
            let home = entry.context.home;
            let executed = Place { frame, home, chains: ChainSet::EMPTY, revisions: 0, dropped: false };
            let place = self.index.entry(entry.context.hash).or_insert(executed);
            if place.dropped {
                *place = executed;
            }
            place.chains.insert(part.chain);
            place.revisions = entry.revisions.unwrap_or(place.revisions);
        }
        self.part_bytes += encoded.0.len();
        self.blocks[part.chain.index()].parts.push((frame, StoredPart { before, part: encoded.clone() }));
    }

    pub(super) fn bytes(&self) -> usize {
        self.part_bytes + self.index.capacity() * size_of::<(TxHash, Place)>()
    }

    pub(super) fn transactions(&self) -> usize {
        self.index.len()
    }

    pub(super) fn place(&self, hash: &TxHash) -> Option<Place> {
        self.index.get(hash).copied()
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

    pub fn part(&self, chain: Chain, frame: u32) -> Option<&StoredPart> {
        let parts = &self.blocks[chain.index()].parts;
        Some(&parts[parts.binary_search_by_key(&frame, |(frame, _)| *frame).ok()?].1)
    }
}
