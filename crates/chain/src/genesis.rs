//! Builds a store at slot 0, in memory that does not grow with the state.
//!
//! Keys come in any order. They are dealt by path into partitions, which spill to files. Each partition is
//! then sorted alone and added to the shard's table.

use crate::{
    Settings,
    error::{At, Error, Result},
    files::StoreDir,
    history::{Head, History},
    state::{Grid, TableWriter, leaves},
};
use alloy_primitives::B256;
use flotilla_protocol::{Key, RecordHash, Shard, Value, genesis::GenesisState};
use flotilla_trie::Leaf;
use parking_lot::Mutex;
use rayon::prelude::*;
use std::{
    fs::{self, File},
    io::Write,
    path::PathBuf,
    time::{Duration, Instant},
};

const PARTITION_LEVELS: u8 = 8;
const SPILL_BYTES: usize = 64 << 10;
const REPORT_EVERY: Duration = Duration::from_secs(1);

/// Gives the node a store that holds `genesis`, whose record is `record`. A crash leaves it with none.
pub fn build(settings: &Settings, genesis: &dyn GenesisState, record: RecordHash) -> Result<()> {
    let dir = StoreDir::incoming(&settings.data_dir)?;
    let chains: Vec<_> = settings.shards.chunk_by(|a, b| a.chain == b.chain).collect();
    let progress = Progress::new(chains.iter().map(|shards| 2 * genesis.chunks(shards[0].chain)).sum());
    let build_chain = |shards: &[Shard]| -> Result<Vec<(Shard, B256)>> {
        let (chain, chunks) = (shards[0].chain, genesis.chunks(shards[0].chain));
        let sorters: Vec<_> = shards.iter().map(|&shard| Sorter::new(&dir, shard)).collect();
        (0..chunks).into_par_iter().try_for_each(|chunk| {
            let mut dealt = Ok(());
            genesis.produce(chain, chunk, &mut |key, value| {
                if dealt.is_ok() {
                    dealt = deal(&sorters, key, value);
                }
            });
            progress.advance(1.0, 0);
            dealt
        })?;
        let share = chunks as f64 / (shards.len() << PARTITION_LEVELS) as f64;
        let finish = |sorter: Sorter| sorter.into_table(settings, |keys| progress.advance(share, keys));
        sorters.into_par_iter().map(finish).collect()
    };
    let roots: Vec<_> =
        settings.pool()?.install(|| chains.into_par_iter().map(build_chain).collect::<Result<_>>())?;

    let head = Head { slot: 0, record, roots: roots.into_iter().flatten().collect() };
    History::open(&dir, settings.budget)?.complete(&head)?;
    dir.adopt()?;
    progress.finish();
    Ok(())
}

fn deal(sorters: &[Sorter], key: Key, value: Value) -> Result<()> {
    let path = key.path();
    let Some(sorter) = sorters.iter().find(|sorter| sorter.grid.shard.contains(&path)) else { return Ok(()) };
    value.leaf_bytes().map_or(Ok(()), |value| sorter.add(Leaf { path: &path, value: &value }))
}

struct Sorter {
    grid: Grid,
    table: PathBuf,
    partitions: Vec<Mutex<Partition>>,
}

#[derive(Default)]
struct Partition {
    leaves: u64,
    buffer: Vec<u8>,
    spilled: bool,
}

impl Sorter {
    fn new(dir: &StoreDir, shard: Shard) -> Self {
        let grid = Grid { shard, levels: PARTITION_LEVELS };
        Self {
            grid,
            table: dir.table(shard),
            partitions: (0..grid.buckets()).map(|_| Mutex::default()).collect(),
        }
    }

    fn spill_file(&self, partition: usize) -> PathBuf {
        self.table.with_extension(format!("spill{partition}"))
    }

    fn add(&self, leaf: Leaf) -> Result<()> {
        let number = self.grid.bucket_of(leaf.path);
        let mut partition = self.partitions[number].lock();
        if partition.buffer.len() + leaf.value.len() + 40 > SPILL_BYTES {
            let path = self.spill_file(number);
            let mut file = File::options().create(true).append(true).open(&path).at(&path)?;
            file.write_all(&partition.buffer).at(&path)?;
            partition.buffer.clear();
            partition.spilled = true;
        }
        partition.leaves += 1;
        leaves::put(&mut partition.buffer, leaf);
        Ok(())
    }

    /// Each spill file goes as soon as it is read, so the disk never holds the state twice.
    fn into_table(self, settings: &Settings, report: impl Fn(u64)) -> Result<(Shard, B256)> {
        let shard = self.grid.shard;
        let levels =
            settings.budget.levels(self.partitions.iter().map(|partition| partition.lock().leaves).sum());
        let mut writer = TableWriter::create(self.table.clone(), Grid { shard, levels }, 0)?;
        for (number, partition) in self.partitions.iter().enumerate() {
            let Partition { leaves: count, mut buffer, spilled } = std::mem::take(&mut *partition.lock());
            let path = self.spill_file(number);
            if spilled {
                buffer.append(&mut fs::read(&path).at(&path)?);
                fs::remove_file(&path).at(&path)?;
            }
            let leaves = leaves::decode(&buffer).filter(|leaves| leaves.len() as u64 == count);
            let mut leaves = leaves.ok_or_else(|| Error::corrupt(&path))?;
            leaves.sort_unstable_by_key(|leaf| leaves::order(leaf.path));
            writer.extend(leaves)?;
            report(count);
        }
        Ok((shard, writer.finish(|_| Ok(()))?.1.root()))
    }
}

/// Producing a chunk counts as one step, and so does storing a chunk's worth of keys.
struct Progress {
    steps: f64,
    started: Instant,
    done: Mutex<Done>,
}

#[derive(Default)]
struct Done {
    steps: f64,
    keys: u64,
    reported: Duration,
}

impl Progress {
    fn new(steps: usize) -> Self {
        Self { steps: steps.max(1) as f64, started: Instant::now(), done: Mutex::default() }
    }

    fn advance(&self, steps: f64, keys: u64) {
        let mut done = self.done.lock();
        done.steps += steps;
        done.keys += keys;
        if self.started.elapsed() >= done.reported + REPORT_EVERY {
            done.reported = self.started.elapsed();
            let share = done.steps / self.steps;
            metrics::gauge!("flotilla_chain_genesis_progress").set(share);
            tracing::info!(percent = (share * 100.0) as u8, keys = done.keys, "building genesis");
        }
    }

    fn finish(self) {
        metrics::gauge!("flotilla_chain_genesis_progress").set(1.0);
        let (keys, seconds) = (self.done.into_inner().keys, self.started.elapsed().as_secs_f64());
        tracing::info!(keys, seconds, "built genesis");
    }
}
