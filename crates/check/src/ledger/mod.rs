//! What the final records say, kept for the questions that a history raises.

mod fates;
mod writes;

pub use fates::{Fate, FateId, Fates};
pub use writes::{Held, Writes};

use crate::replay::Staged;
use alloy_primitives::{B256, TxHash, map::HashMap};
use flotilla_protocol::{Branch, Chain, Params, RecordHash, RecordHeader, Rules, Slot};
use std::{io, path::Path};

/// A state that clients can see, named by how many frames since genesis lead to it.
pub type Point = u32;

pub struct Ledger {
    /// By slot, from genesis.
    pub slots: Vec<FinalRecord>,
    pub fates: Fates,
    pub writes: Writes,
    /// Revoked transactions that a final record says are no longer valid.
    pub dropped: HashMap<TxHash, Dropped>,
}

pub struct Dropped {
    /// The last point before the first frame that says so.
    pub first_at: Point,
    /// Those of that frame.
    pub rules: Rules,
    receipts_lost: u16,
}

pub struct FinalRecord {
    pub hash: RecordHash,
    pub branch: Branch,
    pub timestamp: u64,
    pub rules: Rules,
    /// Each chain's block hash and published state root, by chain index.
    pub blocks: Vec<(B256, Option<B256>)>,
    pub end: Point,
}

impl Ledger {
    pub fn new(params: &Params, scratch: &Path) -> io::Result<Self> {
        Ok(Self {
            slots: vec![FinalRecord::new(&RecordHeader::genesis(params), &[], 0)],
            fates: Fates::default(),
            writes: Writes::new(scratch)?,
            dropped: HashMap::default(),
        })
    }

    /// Adds the next slot.
    pub fn enter(&mut self, Staged { header, roots, frames, .. }: &Staged) -> io::Result<()> {
        let (slot, start) = (self.newest() + 1, self.end());
        for (first_at, frame) in (start..).zip(frames) {
            for hash in &frame.dropped {
                let dropped = self.dropped.entry(*hash).or_insert(Dropped {
                    first_at,
                    rules: header.env.rules,
                    receipts_lost: 0,
                });
                dropped.receipts_lost = dropped.receipts_lost.saturating_add(1);
            }
        }
        self.slots.push(FinalRecord::new(header, roots, start + frames.len() as Point));
        rayon::join(|| self.writes.enter(frames), || self.fates.enter(slot, start, frames)).0
    }

    /// How many revoked receipts the final records admit to.
    pub fn revisions(&self, hash: &TxHash, fate: &Fate) -> u16 {
        self.dropped
            .get(hash)
            .map_or(fate.revisions, |dropped| dropped.receipts_lost.saturating_add(fate.revisions))
    }

    pub fn newest(&self) -> Slot {
        self.slots.len() as Slot - 1
    }

    pub fn end(&self) -> Point {
        self.slots.last().map_or(0, |record| record.end)
    }

    pub fn record(&self, slot: Slot) -> Option<&FinalRecord> {
        self.slots.get(slot as usize)
    }

    pub fn block_hash(&self, chain: Chain, slot: Slot) -> Option<B256> {
        Some(self.record(slot)?.blocks.get(chain.index())?.0)
    }
}

impl FinalRecord {
    fn new(header: &RecordHeader, roots: &[Option<(B256, B256)>], end: Point) -> Self {
        let block = |chain: Chain| {
            (
                header.env.block_hash(chain),
                roots.get(chain.index()).copied().flatten().map(|(_, after)| after),
            )
        };
        let blocks = (1..=u8::MAX).map_while(Chain::new).take(header.blocks.len()).map(block).collect();
        Self {
            hash: header.hash(),
            branch: header.env.branch,
            timestamp: header.env.timestamp,
            rules: header.env.rules,
            blocks,
            end,
        }
    }
}
