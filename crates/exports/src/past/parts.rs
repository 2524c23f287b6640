//! A shard's state, cut into parts that each fit in memory. A part is where it starts from, and the writes since.

use super::{part::Part, spool::Spool};
use crate::{Error, Result};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_chain::{ArchivedSnapshot, leaves};
use flotilla_protocol::{
    MAX_SHARD_BITS, Shard, Slot, Value,
    genesis::{GenesisState, ImportedLeaves},
};
use flotilla_trie::{Accesses, Leaf, paths};
use rayon::prelude::*;
use std::{path::Path, sync::Arc};

const PARTS_AT_ONCE: usize = 4;
/// One for each of the finest shards, which a path's first byte names.
const BINS: usize = 1 << MAX_SHARD_BITS;

/// `None` stands for genesis.
pub type Start = Option<Arc<ArchivedSnapshot>>;

/// In order, each with its start. All have the same size.
pub struct Layout(pub Vec<(Shard, Start)>);

impl Layout {
    /// The slot after which records are needed.
    pub fn oldest(&self) -> Slot {
        self.0.iter().map(|(_, start)| slot_of(start)).min().expect("it has a part")
    }

    /// No root shows which snapshot is at fault, so it names them all.
    pub fn wrong_root(&self) -> Error {
        let snapshots = self.0.iter().filter_map(|(_, start)| Some(start.as_ref()?.name.clone())).collect();
        Error::WrongState { chain: self.0[0].0.chain, snapshots }
    }

    /// That of the part which has this path, if one does.
    pub fn start_of(&self, path: &B256) -> Option<&Start> {
        let first = self.0[0].0;
        let place = Shard::of(first.chain, first.bits, path).index.checked_sub(first.index)?;
        Some(&self.0.get(usize::from(place))?.1)
    }
}

fn slot_of(start: &Start) -> Slot {
    start.as_ref().map_or(0, |snapshot| snapshot.slot)
}

fn bins_of(part: Shard) -> impl Iterator<Item = usize> {
    part.parts(MAX_SHARD_BITS).map(|finest| finest.index.into())
}

pub struct Parts<'a> {
    pub layout: Layout,
    /// Only if some part starts from it.
    genesis: Option<&'a dyn GenesisState>,
    /// Encoded leaves.
    writes: Spool,
}

impl<'a> Parts<'a> {
    pub fn new(layout: Layout, genesis: Option<&'a dyn GenesisState>, scratch: &Path) -> Result<Self> {
        let parts = Self { writes: Spool::new(scratch, BINS)?, layout, genesis };
        genesis.map_or(Ok(()), |genesis| parts.deal(genesis)).map(|()| parts)
    }

    /// What a genesis has besides its imports comes in no order, so it counts as slot 0's writes.
    fn deal(&self, genesis: &dyn GenesisState) -> Result<()> {
        let chain = self.layout.0[0].0.chain;
        (0..genesis.chunks(chain)).into_par_iter().try_for_each(|chunk| {
            let (mut listed, mut encoded, mut bins) = (Vec::new(), Vec::new(), vec![Vec::new(); BINS]);
            genesis.produce(chain, chunk, &mut |key, value: Value| listed.push((key, value)));
            for (path, (_, value)) in paths(listed.iter().map(|(key, _)| *key)).zip(&listed) {
                if self.layout.start_of(&path).is_some_and(Option::is_none) {
                    encoded.clear();
                    value.put_leaf_bytes(&mut encoded);
                    leaves::put(&mut bins[usize::from(path[0])], Leaf { path: &path, value: &encoded });
                }
            }
            let mut bins = bins.into_iter().enumerate();
            Ok(bins.try_for_each(|(bin, dealt)| self.writes.add(bin, |bytes| bytes.extend(dealt)))?)
        })
    }

    /// Blocks must come in order.
    pub fn write(&self, slot: Slot, accesses: &Accesses) -> Result<()> {
        for run in accesses.all().chunk_by(|a, b| a.path[0] == b.path[0]) {
            if self.layout.start_of(&run[0].path).is_some_and(|start| slot_of(start) < slot) {
                let writes =
                    run.iter().filter_map(|it| Some(Leaf { path: &it.path, value: it.write.as_ref()? }));
                self.writes
                    .add(run[0].path[0].into(), |bytes| writes.for_each(|leaf| leaves::put(bytes, leaf)))?;
            }
        }
        Ok(())
    }

    /// Cuts the parts until each has about `wanted` bytes, with its share of `more` that the whole will gain.
    pub fn refine(&mut self, wanted: u64, more: u64) -> Result<()> {
        let mut most = 0;
        for (part, start) in &self.layout.0 {
            let at_start = match start {
                Some(snapshot) => snapshot.bytes_in(*part),
                None => self.imported(*part)?.map_or(0, |imported| imported.bytes),
            };
            most = most
                .max(bins_of(*part).map(|bin| self.writes.bytes(bin)).fold(at_start, u64::saturating_add));
        }
        let cuts = most.saturating_add(more / self.layout.0.len() as u64).div_ceil(wanted);
        let bits = cuts.min(BINS as u64).next_power_of_two().ilog2() as u8;
        let cut = |(part, start): (Shard, Start)| {
            part.parts(MAX_SHARD_BITS.min(part.bits + bits)).map(move |part| (part, start.clone()))
        };
        self.layout.0 = self.layout.0.drain(..).flat_map(cut).collect();
        Ok(())
    }

    /// Loads a few parts at a time. `fetch` gives a snapshot's leaves, and `work` hears each part's place.
    pub fn map<T: Send>(
        &self,
        fetch: impl Fn(&ArchivedSnapshot, Shard) -> Result<Vec<Bytes>> + Sync,
        work: impl Fn(usize, Part) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let load = |(place, (part, start)): (usize, &(Shard, Start))| {
            let mut pieces = match start {
                Some(snapshot) => fetch(snapshot, *part)?,
                None => {
                    let pieces = self.imported(*part)?.into_iter().flat_map(|imported| imported.pieces);
                    pieces.collect::<Result<_, _>>().map_err(Error::Genesis)?
                }
            };
            for bin in bins_of(*part) {
                pieces.extend(self.writes.read(bin)?.into_iter().map(Bytes::from));
            }
            let mut writes = Vec::new();
            let decoded = pieces.iter().try_for_each(|piece| leaves::decode_into(piece, &mut writes));
            decoded.ok_or_else(|| self.layout.wrong_root())?;
            work(place, Part::new(*part, writes))
        };
        // Most of a part's time may go to waiting for the store, so these threads are not the cores'.
        let pool =
            rayon::ThreadPoolBuilder::new().num_threads(PARTS_AT_ONCE.min(self.layout.0.len())).build();
        let pool = pool.expect("threads can be started");
        pool.install(|| self.layout.0.par_iter().enumerate().with_max_len(1).map(load).collect())
    }

    fn imported(&self, part: Shard) -> Result<Option<ImportedLeaves>> {
        self.genesis.expect("this part starts from it").imported(part).map_err(Error::Genesis)
    }
}
