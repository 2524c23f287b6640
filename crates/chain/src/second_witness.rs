//! Witnesses that a node makes only when asked.
//!
//! A shard's copies take turns to make its witness of a large record, and readers ask that copy first. If another is asked,
//! it reads the block again and makes the witness from its recent state. It then makes every witness for a while, since the
//! first copy may be down.

use crate::{error::Failure, in_thread, keeper::Keeper, ledger::block, witnesses};
use flotilla_protocol::{Chain, ChainSet, MAX_CHAINS, Placement, RecordHash, RecordHeader, Shard, Slot};
use flotilla_trie::Access;
use flotilla_workers::Workers;
use rayon::prelude::*;
use std::collections::BTreeMap;
use tokio::sync::watch;

/// Every copy makes a smaller record's witnesses. They cost little, and are kept for longer than they could be made again.
const LARGE_RECORD_BYTES: u64 = 8 << 20;
const EAGER_SLOTS: Slot = 64;

/// What readers have asked for and not found.
#[derive(Clone, Default)]
pub struct Requests(watch::Sender<Asked>);

#[derive(Default)]
struct Asked {
    records: BTreeMap<Slot, RecordHash>,
    eager_through: Slot,
}

/// What it takes to make the witnesses that a slot's file lacks.
pub struct Lacking {
    pub slot: Slot,
    pub record: RecordHash,
    pub shards: Vec<Shard>,
    /// Each block's keys, as reads.
    pub keys: BTreeMap<Chain, Vec<Access>>,
}

impl Requests {
    pub fn add(&self, slot: Slot, record: RecordHash, is_final: bool) {
        self.0.send_modify(|asked| {
            asked.records.insert(slot, record);
            if !is_final {
                asked.eager_through = slot + EAGER_SLOTS;
            }
        });
    }

    /// Those of a node's shards whose witnesses of this record it leaves to other copies.
    pub fn left_to_others(&self, placement: &Placement, name: &str, header: &RecordHeader) -> Vec<Shard> {
        let slot = header.slot();
        if header.bytes(ChainSet::first(MAX_CHAINS)) < LARGE_RECORD_BYTES
            || slot <= self.0.borrow().eager_through
        {
            return Vec::new();
        }
        let is_anothers = |shard: &Shard| {
            let copies =
                Vec::from_iter(placement.holders.iter().filter(|holder| holder.shards.contains(shard)));
            copies[shard.witness_turn(slot) % copies.len()].name != name
        };
        placement.holder(name).iter().flat_map(|own| &own.shards).copied().filter(is_anothers).collect()
    }

    /// The newest comes first, since finality may wait for it.
    pub async fn next(&self) -> (Slot, RecordHash) {
        let (mut asked, mut next) = (self.0.subscribe(), None);
        loop {
            _ = asked.wait_for(|asked| !asked.records.is_empty()).await;
            self.0.send_modify(|asked| next = asked.records.pop_last());
            if let Some(next) = next {
                return next;
            }
        }
    }
}

impl Lacking {
    /// `None` if the file lacks nothing by now.
    pub async fn fetch(
        keeper: &Keeper,
        workers: &Workers,
        slot: Slot,
        record: RecordHash,
    ) -> Result<Option<Self>, Failure> {
        let stored = keeper.stored();
        let shards = in_thread(move || witnesses::lacking(&stored.dir, slot, record, &stored.shards)).await?;
        if shards.is_empty() {
            return Ok(None);
        }
        let blocks = keeper
            .log
            .read_record(slot, record, shards.iter().map(|shard| shard.chain).collect())
            .await?
            .blocks;
        let keys_of = move |(chain, parts): (Chain, Vec<_>)| {
            let accesses = block::read(&[Shard::of_block(chain, 0, slot)], &[], slot, &parts).accesses;
            (chain, accesses.into_all().into_iter().map(|access| Access { write: None, ..access }).collect())
        };
        let keys = workers.run(move || blocks.into_par_iter().map(keys_of).collect()).await;
        Ok(Some(Self { slot, record, shards, keys }))
    }
}
