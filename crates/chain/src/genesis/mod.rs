//! Builds a store at slot 0, in memory that does not grow with the state.
//!
//! Keys come in any order. They are dealt by path into partitions, which spill to files. Each partition is
//! then sorted alone and added to its tablet's table.

mod imported;
mod progress;
mod sorter;

use crate::{
    Settings,
    error::{Error, Result},
    files::StoreDir,
    history::{Head, History},
    state::Size,
};
use alloy_primitives::B256;
use flotilla_protocol::{
    ChainSet, RecordHash, Shard,
    genesis::{GenesisState, Unreadable},
};
use imported::Imported;
use progress::Progress;
use rayon::prelude::*;
use sorter::Sorter;
use std::{collections::BTreeMap, sync::Arc};

/// Gives a node its genesis. It is asked only when no other node or snapshot has a shard.
pub trait Source: Send + Sync + 'static {
    /// What it gives need only be right for these chains. It blocks.
    fn load(&self, chains: ChainSet) -> Result<Arc<dyn GenesisState>, Unreadable>;
}

impl Source for Arc<dyn GenesisState> {
    fn load(&self, _: ChainSet) -> Result<Self, Unreadable> {
        Ok(self.clone())
    }
}

impl<G: GenesisState + 'static> Source for Arc<G> {
    fn load(&self, _: ChainSet) -> Result<Arc<dyn GenesisState>, Unreadable> {
        Ok(self.clone())
    }
}

/// Gives the node a store that holds `genesis`, whose record is `record`. A crash leaves it with none.
pub fn build(settings: &Settings, genesis: &dyn GenesisState, record: RecordHash) -> Result<()> {
    let dir = StoreDir::incoming(&settings.data_dir)?;
    let head = Head {
        slot: 0,
        record,
        roots: write_tables(settings, &dir, genesis)?,
        shards: settings.shards.clone(),
    };
    History::open(&dir, settings.budget)?.complete(&head)?;
    dir.adopt()
}

/// Returns each tablet's root.
pub(crate) fn write_tables(
    settings: &Settings,
    dir: &StoreDir,
    genesis: &dyn GenesisState,
) -> Result<BTreeMap<Shard, B256>> {
    let tablets = settings.tablets();
    let import = |&tablet| Ok((tablet, Imported::new(genesis.imported(tablet).map_err(Error::Genesis)?)));
    let imports: Vec<_> = tablets.iter().map(import).collect::<Result<_>>()?;
    let chains: Vec<_> = tablets.chunk_by(|a, b| a.chain == b.chain).collect();
    let all_chunks: usize = chains.iter().map(|tablets| genesis.chunks(tablets[0].chain)).sum();
    let progress = Progress::new(2 * all_chunks);
    let deal = |tablets: &[Shard]| {
        let chain = tablets[0].chain;
        let (chunks, filler) = (genesis.chunks(chain), genesis.filler(chain));
        let listed = filler.as_ref().map_or(chunks, |filler| filler.first_chunk);
        let sorter = Sorter::new(dir, tablets, filler);
        (0..chunks).into_par_iter().try_for_each(|chunk| {
            progress.advance(1.0, 0);
            match chunk.checked_sub(listed) {
                Some(part) => sorter.deal_filler(part as u64, (chunks - listed) as u64),
                None => sorter.deal(|sink| genesis.produce(chain, chunk, sink)),
            }
        })?;
        Ok((chain, sorter))
    };
    let pool = settings.pool();
    let sorters: BTreeMap<_, _> = pool.install(|| chains.into_par_iter().map(deal).collect::<Result<_>>())?;

    let total: Size =
        imports.iter().map(|(tablet, imported)| sorters[&tablet.chain].size(*tablet, imported)).sum();
    let budget = settings.budget.adding(total.bytes);
    let report = |keys| progress.advance(all_chunks as f64 * keys as f64 / total.leaves.max(1) as f64, keys);
    let write = |(tablet, imported): (Shard, _)| {
        Ok((tablet, sorters[&tablet.chain].write_table(tablet, imported, budget, report)?))
    };
    let roots = pool.install(|| imports.into_par_iter().with_max_len(1).map(write).collect::<Result<_>>())?;

    progress.finish();
    Ok(roots)
}
