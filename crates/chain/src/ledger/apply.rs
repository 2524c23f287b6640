//! Applies one chain's block to a node's tablets, and joins their sections into witnesses.

use super::{
    Ledger,
    block::{self, Share},
    tablet::Tablet,
};
use crate::{blocks::Block, error::Result, files::StoreDir, second_witness::Lacking, witnesses};
use flotilla_protocol::{Chain, Shard, Slot};
use flotilla_trie::{Access, Section, within};
use rayon::prelude::*;

/// What is left to store of a block that has been applied.
pub struct Applied {
    pub chain: Chain,
    pub witnesses: Vec<(Shard, Vec<u8>)>,
    pub stored: Option<Block>,
    pub rows: block::Rows,
}

/// `tablets` are all that the node has of the block's chain.
pub fn apply_block(
    witnessed: &[Shard],
    tablets: &mut [Tablet],
    Share { mut accesses, stored, rows }: Share,
) -> Result<Applied> {
    let (chain, slot) = (rows.chain, rows.slot);
    let witnessed = block::of_chain(witnessed, chain);
    accesses.retain(|access| {
        access.write.is_some() || witnessed.iter().any(|shard| shard.contains(&access.path))
    });
    let apply = |tablet: &mut Tablet| {
        let is_witnessed = witnessed.iter().any(|shard| shard.includes(tablet.shard));
        Some(tablet.apply(slot, &accesses, is_witnessed).transpose()?.map(|section| (tablet.shard, section)))
    };
    let (parts, sections): (Vec<_>, Vec<_>) =
        tablets.par_iter_mut().filter_map(apply).collect::<Result<_>>()?;
    let prove = |&shard: &Shard| {
        // A shard's tablets are of one size, so they are next to each other.
        let first = parts.iter().position(|part| shard.includes(*part)).unwrap_or(0);
        let count = parts.iter().filter(|part| shard.includes(**part)).count();
        witness(shard, slot, &sections[first..][..count], &accesses)
    };
    Ok(Applied { chain, witnesses: witnessed.iter().map(prove).collect(), stored, rows })
}

fn witness(shard: Shard, slot: Slot, sections: &[Section], accesses: &[Access]) -> (Shard, Vec<u8>) {
    let accesses = within(accesses, shard);
    let witness = flotilla_trie::witness(shard.bits, sections, accesses);
    tracing::debug!(%shard, slot, keys = accesses.len(), bytes = witness.len(), "built a witness");
    metrics::counter!("flotilla_chain_keys_total").increment(accesses.len() as u64);
    metrics::counter!("flotilla_chain_witness_bytes_total").increment(witness.len() as u64);
    (shard, witness)
}

impl Ledger {
    /// Adds them to their slot's file, unless the record is dropped or the state before it is gone.
    pub(crate) fn witness(&mut self, Lacking { slot, record, mut shards, keys }: Lacking) -> Result<()> {
        let stored = self.stored();
        shards = witnesses::lacking(&stored.dir, slot, record, &shards)?;
        shards.retain(|&shard| stored.can_witness(shard, slot));
        if shards.is_empty() {
            return Ok(());
        }
        let mut made = Vec::new();
        for shard in shards {
            let reads = &keys[&shard.chain];
            let tablets = self.tablets.par_iter_mut().filter(|tablet| shard.includes(tablet.shard));
            let prove = || tablets.map(|tablet| tablet.prove(slot - 1, reads)).collect::<Result<Vec<_>>>();
            made.push(witness(shard, slot, &self.workers.pool().install(prove)?, reads));
        }
        tracing::info!(slot, shards = made.len(), "made witnesses in place of another copy");
        witnesses::extend(&StoreDir::of(&self.settings.data_dir), slot, record, &made, false)
    }
}
