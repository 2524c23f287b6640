//! Builds a store at slot 0, in memory that does not grow with the state.
//!
//! Keys come in any order. They are dealt by path into partitions, which spill to files. Each partition is
//! then sorted alone and added to the shard's table.

mod progress;
mod sorter;

use crate::{
    Settings,
    error::Result,
    files::StoreDir,
    history::{Head, History},
};
use alloy_primitives::B256;
use flotilla_protocol::{RecordHash, Shard, genesis::GenesisState};
use progress::Progress;
use rayon::prelude::*;
use sorter::Sorter;

/// Gives the node a store that holds `genesis`, whose record is `record`. A crash leaves it with none.
pub fn build(settings: &Settings, genesis: &dyn GenesisState, record: RecordHash) -> Result<()> {
    let dir = StoreDir::incoming(&settings.data_dir)?;
    let chains: Vec<_> = settings.shards.chunk_by(|a, b| a.chain == b.chain).collect();
    let progress = Progress::new(chains.iter().map(|shards| 2 * genesis.chunks(shards[0].chain)).sum());
    let build_chain = |shards: &[Shard]| -> Result<Vec<(Shard, B256)>> {
        let chain = shards[0].chain;
        let (chunks, filler) = (genesis.chunks(chain), genesis.filler(chain));
        let listed = filler.as_ref().map_or(chunks, |filler| filler.first_chunk);
        let sorter = Sorter::new(&dir, shards, filler);
        (0..chunks).into_par_iter().try_for_each(|chunk| {
            progress.advance(1.0, 0);
            match chunk.checked_sub(listed) {
                Some(part) => sorter.deal_filler(part as u64, (chunks - listed) as u64),
                None => sorter.deal(|sink| genesis.produce(chain, chunk, sink)),
            }
        })?;
        let report = |share: f64, keys| progress.advance(share * chunks as f64 / shards.len() as f64, keys);
        let write = |&shard: &Shard| Ok((shard, sorter.write_table(shard, settings.budget, report)?));
        shards.par_iter().map(write).collect()
    };
    let roots: Vec<_> =
        settings.pool()?.install(|| chains.into_par_iter().map(build_chain).collect::<Result<_>>())?;

    let head = Head { slot: 0, record, roots: roots.into_iter().flatten().collect() };
    History::open(&dir, settings.budget)?.complete(&head)?;
    dir.adopt()?;
    progress.finish();
    Ok(())
}
