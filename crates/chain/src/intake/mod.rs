//! Gets what a node's shards need of each sealed record.
//!
//! A chain's shards store its blocks in turn. Only the holders of that shard, the block's *readers*, get it from the log.
//! Each checks it against the record's header, and cuts it into an [`Extract`] for each shard. Every other holder takes its
//! own from one reader, and their hashes from a second. If those differ, or no reader answers, it reads the block itself.

mod offers;
mod readers;

pub use offers::Offers;

use crate::{
    keeper::Keeper,
    ledger::block::{self, Extract, Share},
};
use flotilla_log::{LogError, RecordReader};
use flotilla_protocol::{Chain, ChainSet, Placement, Record, RecordHeader, Shard, Slot};
use flotilla_workers::Workers;
use futures::future::{join_all, try_join};
use rayon::prelude::*;
use readers::Readers;
use std::{sync::Arc, time::Duration};

pub struct Intake<'a> {
    keeper: &'a Keeper,
    /// In ascending order.
    shards: Arc<[Shard]>,
    workers: Arc<Workers>,
    readers: Readers<'a>,
}

impl<'a> Intake<'a> {
    pub fn new(keeper: &'a Keeper, shards: &[Shard], workers: Arc<Workers>) -> Self {
        Self { keeper, shards: shards.into(), workers, readers: Readers::new(&keeper.node.net) }
    }

    fn chains(&self) -> ChainSet {
        self.shards.iter().map(|shard| shard.chain).collect()
    }

    /// The chains of which this node is a reader in a slot.
    fn stored_in(&self, slot: Slot) -> ChainSet {
        self.shards.iter().filter(|shard| shard.stores_block(slot)).map(|shard| shard.chain).collect()
    }

    /// How long after a record's seal this node should start on it.
    pub fn turn(&self, header: &RecordHeader) -> Duration {
        self.chains().iter().map(|chain| self.keeper.log.turn(header, chain)).min().unwrap_or_default()
    }

    /// One share for each of the node's chains. Readers no longer have the extracts of a record that `is_past`.
    pub async fn take(
        &self,
        records: &mut RecordReader,
        header: &Arc<RecordHeader>,
        is_past: bool,
    ) -> Result<Vec<Share>, LogError> {
        let placement = &self.keeper.placements.borrow().clone();
        let stored = self.stored_in(header.slot());
        let is_asked =
            |chain: &Chain| !is_past && !stored.contains(*chain) && header.bytes(ChainSet::only(*chain)) > 0;
        let asked: ChainSet = self.chains().iter().filter(is_asked).collect();
        let read = async {
            let record = records.read(header, self.chains().difference(asked)).await?;
            records.read_ahead(header, self.stored_in(header.slot() + 1));
            Ok(self.decode(record, placement.clone()).await)
        };
        let ask = async {
            let of_chain = |chain| self.ask(placement, header, chain);
            let mut shares = Vec::from_iter(join_all(asked.iter().map(of_chain)).await.into_iter().flatten());
            let unanswered = asked.difference(shares.iter().map(|share| share.rows.chain).collect());
            if !unanswered.is_empty() {
                tracing::info!(slot = header.slot(), chains = ?unanswered, "no reader gave extracts, so this node reads the log");
                let record = RecordReader::new(self.keeper.log.clone()).read(header, unanswered).await?;
                shares.extend(self.decode(record, placement.clone()).await);
            }
            Ok::<_, LogError>(shares)
        };
        let (mut shares, given) = try_join(read, ask).await?;
        shares.extend(given);
        Ok(shares)
    }

    async fn ask(&self, placement: &Placement, header: &RecordHeader, chain: Chain) -> Option<Share> {
        // While a shard is being split, the whole is here as well as the parts.
        let is_part = |part: &Shard| self.shards.iter().any(|whole| whole != part && whole.includes(*part));
        let mut shards = block::of_chain(&self.shards, chain);
        shards.retain(|shard| !is_part(shard));
        let (slot, turn) = (header.slot(), self.keeper.log.turn(header, chain));
        let encoded = self.readers.extracts(placement, header, &shards, turn).await?;
        let unite = move || {
            let extracts = shards.iter().zip(&encoded).map(|(&shard, bytes)| Extract::decode(shard, bytes));
            Some(Share::unite(&shards, slot, extracts.collect::<Option<_>>()?))
        };
        self.workers.run(unite).await
    }

    /// Also offers the extracts that other nodes will ask for.
    async fn decode(&self, record: Record, placement: Arc<Placement>) -> Vec<Share> {
        let (shards, offers) = (self.shards.clone(), self.keeper.offers.clone());
        let decode = move || {
            let (slot, hash) = (record.header.slot(), record.header.hash());
            let of_chain = |(&chain, parts): (&Chain, &Vec<_>)| {
                let own = block::of_chain(&shards, chain);
                let storing = own.iter().find(|shard| shard.stores_block(slot));
                let Some(storing) = storing.filter(|_| readers::is_shared(&placement, chain, slot)) else {
                    return block::read(&own, &own, slot, parts).into();
                };
                let mut share = Share::from(block::read(&own, &[storing.ancestor(0)], slot, parts));
                let extracts =
                    Shard::all(chain, storing.bits).map(|shard| (shard, share.encode(shard).into()));
                offers.add(slot, hash, extracts);
                share.rows.narrow(own);
                share
            };
            record.blocks.par_iter().map(of_chain).collect()
        };
        self.workers.run(decode).await
    }
}
