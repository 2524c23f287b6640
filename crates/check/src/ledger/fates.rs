//! Every final transaction, in about 72 bytes each, found by its hash.

use super::Point;
use crate::{
    evm::{Cost, SlotReads},
    findings::{Tally, report},
    record::{Published, PublishedFrame},
};
use alloy_primitives::{B256, FixedBytes, TxHash};
use flotilla_load::history::{LogsDigest, Receipt, SignerDigest};
use flotilla_protocol::Slot;
use rayon::prelude::*;
use std::ops::Index;

/// The directory has about one entry for this many transactions.
const PER_DIRECTORY_ENTRY: usize = 8;

/// A place in the final order.
pub type FateId = u32;

/// Where a transaction is final, and with what result at home.
#[derive(Clone, Copy, Debug)]
pub struct Fate {
    /// The first half of its hash, which is enough to tell it from every other.
    pub hash: FixedBytes<16>,
    /// As the record has it.
    pub signer: SignerDigest,
    pub slot: Slot,
    /// The last point without it.
    pub before: Point,
    /// Its place in its frame.
    pub rank: u32,
    index: u32,
    pub success: bool,
    gas_used: u32,
    logs: u64,
    pub revisions: u16,
    /// If only another share replays it, all that it could have read.
    pub slot_reads: SlotReads,
    /// `None` if it could not have run, or was not replayed.
    pub cost: Option<Cost>,
}

#[derive(Default)]
pub struct Fates {
    pub all: Vec<Fate>,
    /// The leading bits of each hash, with its fate, in ascending order.
    sorted: Vec<(u32, FateId)>,
    /// Where each equal range of leading bits starts in `sorted`, and then where the last one ends.
    directory: Vec<u32>,
}

impl Fates {
    pub fn enter(&mut self, slot: Slot, start: Point, frames: &[PublishedFrame]) {
        self.all.par_extend(frames.par_iter().enumerate().flat_map_iter(|(earlier, frame)| {
            let fate = move |(rank, published)| Fate::new(slot, start + earlier as Point, rank, published);
            (0..).zip(&frame.transactions).map(fate)
        }));
    }

    /// Makes them ready to be found, once all are in, and reports any transaction that is there twice.
    pub fn index(&mut self, tally: &Tally) {
        self.sorted =
            self.all.par_iter().enumerate().map(|(id, fate)| (leading(&fate.hash), id as FateId)).collect();
        self.sorted.par_sort_unstable();
        self.directory = vec![0; self.all.len() / PER_DIRECTORY_ENTRY + 2];
        for at in 0..self.sorted.len() {
            let range = self.range_of(self.sorted[at].0);
            self.directory[range + 1] += 1;
        }
        (1..self.directory.len()).for_each(|range| self.directory[range] += self.directory[range - 1]);

        self.sorted.par_windows(2).filter(|pair| pair[0].0 == pair[1].0).for_each(|pair| {
            let (id, Fate { hash, slot, .. }) = (pair[1].1, self[pair[1].1]);
            if let Some(first) = self.find_half(&hash).filter(|first| *first != id) {
                report!(tally, AppliedTwice, "{hash}… is in slots {} and {slot}", self[first].slot);
            }
        });
    }

    /// The transaction's first fate.
    pub fn find(&self, hash: &TxHash) -> Option<FateId> {
        self.find_half(&half(hash))
    }

    pub fn find_half(&self, hash: &FixedBytes<16>) -> Option<FateId> {
        let (wanted, range) = (leading(hash), self.range_of(leading(hash)));
        let near = &self.sorted[self.directory[range] as usize..self.directory[range + 1] as usize];
        near.iter().find(|(bits, id)| *bits == wanted && self[*id].hash == *hash).map(|(_, id)| *id)
    }

    fn range_of(&self, leading: u32) -> usize {
        ((u64::from(leading) * (self.directory.len() as u64 - 1)) >> u32::BITS) as usize
    }
}

impl Index<FateId> for Fates {
    type Output = Fate;

    fn index(&self, id: FateId) -> &Fate {
        &self.all[id as usize]
    }
}

fn half(hash: &TxHash) -> FixedBytes<16> {
    FixedBytes::from_slice(&hash[..16])
}

fn leading(hash: &FixedBytes<16>) -> u32 {
    u32::from_be_bytes(*hash.first_chunk().expect("it has 16 bytes"))
}

impl Fate {
    fn new(slot: Slot, before: Point, rank: u32, published: &Published) -> Self {
        let (listed, _, gas_used, revisions) = published.at_home();
        let mut logs = LogsDigest::default();
        listed.entry.logs.iter().for_each(|log| logs.add(&log.address, &log.topics, &log.data));
        let (slot_reads, cost) =
            published.replayed.lock().unwrap_or((SlotReads { randomness: true, timestamp: true }, None));
        Self {
            hash: half(&listed.entry.context.hash),
            signer: listed.entry.context.signer.into(),
            slot,
            before,
            rank,
            index: listed.index,
            success: listed.entry.context.success,
            gas_used: gas_used.try_into().unwrap_or(u32::MAX),
            logs: logs.finish(),
            revisions,
            slot_reads,
            cost,
        }
    }

    pub fn is_failed_entry(&self) -> bool {
        self.gas_used == 0
    }

    /// The receipt that a client should hold, given the hash of its block.
    pub fn receipt(&self, block_hash: B256) -> Receipt {
        let Self { slot, index, success, gas_used, logs, .. } = *self;
        Receipt { slot, block_hash, index, success, gas_used: gas_used.into(), logs }
    }
}
