//! The same slots with state in fjall, as a row for each key or for each bucket.
//!
//! It does less than the real store: no layers, read window, witness files, blocks or transaction index.

use crate::{Options, Traffic, cpu, timed};
use alloy_primitives::B256;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, Slice, config::CompressionPolicy};
use flotilla_protocol::{Chain, ChainSet, Value, genesis::GenesisState};
use flotilla_trie::{Accesses, BucketHasher, Buckets, Leaf, Tree, prefix};
use rand::RngExt;
use rustix::time::ClockId;
use std::{collections::BTreeMap, path::Path, time::Duration};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Layout {
    Rows,
    Buckets,
}

type Bucket = Vec<(B256, Slice)>;

struct Store<'a> {
    layout: Layout,
    rows: &'a Keyspace,
    chain: Chain,
    levels: u8,
    loaded: BTreeMap<usize, Bucket>,
}

impl Store<'_> {
    fn row(&self, path: &B256) -> Vec<u8> {
        [&[self.chain.number()], path.as_slice()].concat()
    }

    fn start(&self, bucket: usize) -> [u8; 9] {
        (((self.chain.number() as u128) << 64) + ((bucket as u128) << (64 - self.levels))).to_be_bytes()[7..]
            .try_into()
            .unwrap()
    }

    fn load(&self, bucket: usize) -> Bucket {
        if self.layout == Layout::Rows {
            let rows = self.rows.range(self.start(bucket)..self.start(bucket + 1));
            return rows
                .map(|row| row.into_inner().unwrap())
                .map(|(k, v)| (B256::from_slice(&k[1..]), v))
                .collect();
        }
        let row = self.rows.get(self.start(bucket)).unwrap().unwrap_or_default();
        let (mut rest, mut leaves) = (&row[..], Vec::new());
        while let Some(head) = rest.split_off(..33) {
            leaves.push((B256::from_slice(&head[..32]), rest.split_off(..head[32].into()).unwrap().into()));
        }
        leaves
    }
}

fn evict(dir: &Path) {
    for path in std::fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        evict(&path);
        if let Ok(file) = std::fs::File::open(&path) {
            _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }
}

fn pack(bucket: &[(B256, Slice)]) -> Vec<u8> {
    let mut row = Vec::with_capacity(bucket.len() * 64);
    for (path, value) in bucket {
        row.extend_from_slice(path.as_slice());
        row.push(value.len() as u8);
        row.extend_from_slice(value);
    }
    row
}

fn leaves(bucket: &[(B256, Slice)]) -> Vec<Leaf<'_>> {
    bucket.iter().map(|(path, value)| Leaf { path, value }).collect()
}

impl Buckets for Store<'_> {
    type Error = flotilla_chain::Error;

    fn leaves(&mut self, bucket: usize) -> Result<Vec<Leaf<'_>>, Self::Error> {
        let loaded = self.load(bucket);
        Ok(leaves(self.loaded.entry(bucket).or_insert(loaded)))
    }
}

pub fn measure(
    layout: Layout,
    options: &Options,
    mut traffic: Traffic,
    dir: &Path,
) -> Result<(), flotilla_chain::Error> {
    let database = Database::builder(dir).cache_size(options.cache_mib << 19).worker_threads(1).open()?;
    let plain =
        || KeyspaceCreateOptions::default().data_block_compression_policy(CompressionPolicy::disabled());
    let rows = database.keyspace("state", plain)?;
    let levels = options.keys.div_ceil(32).next_power_of_two().ilog2() as u8;
    let (mut shards, mut ingestion) = (Vec::new(), rows.start_ingestion()?);
    for chain in ChainSet::first(options.chains).iter() {
        let store = Store { layout, rows: &rows, chain, levels, loaded: BTreeMap::new() };
        let mut buckets = vec![Bucket::new(); 1 << levels];
        for chunk in 0..options.chunks(chain) {
            options.produce(chain, chunk, &mut |key, value| {
                buckets[prefix(&key.path(), levels) as usize]
                    .push((key.path(), value.leaf_bytes().unwrap().into()));
            });
        }
        let mut hasher = BucketHasher::default();
        for (number, bucket) in buckets.iter_mut().enumerate() {
            bucket.sort();
            hasher.push(levels, leaves(bucket));
            match layout {
                Layout::Buckets => ingestion.write(store.start(number), pack(bucket))?,
                Layout::Rows => bucket
                    .iter()
                    .try_for_each(|(path, value)| ingestion.write(store.row(path), value.clone()))?,
            }
        }
        shards.push((store, Tree::new(0, hasher.finish())));
    }
    ingestion.finish()?;

    let mut generating = Duration::ZERO;
    let io = crate::disk_bytes();
    let ((), wall, used) = timed(|| {
        for _ in 0..options.slots {
            let before = cpu(ClockId::ThreadCPUTime);
            let record = traffic.record();
            options.cold.then(|| evict(dir));
            generating += cpu(ClockId::ThreadCPUTime) - before;
            let mut batch = database.batch();
            for (store, tree) in &mut shards {
                let parts: Vec<_> =
                    record.blocks[&store.chain].iter().map(|part| part.decode().unwrap()).collect();
                let accesses = Accesses::new(parts.iter().map(|part| &part.changes));
                tree.apply(accesses.all(), store)?;
                let writes: Vec<_> =
                    accesses.all().iter().filter_map(|at| Some((at.path, at.write.as_ref()?))).collect();
                for writes in writes.chunk_by(|a, b| prefix(&a.0, levels) == prefix(&b.0, levels)) {
                    if layout == Layout::Rows {
                        writes.iter().for_each(|(path, value)| batch.insert(&rows, store.row(path), *value));
                        continue;
                    }
                    let number = prefix(&writes[0].0, levels) as usize;
                    let mut bucket = store.loaded.remove(&number).unwrap();
                    bucket.retain(|old| writes.iter().all(|new| new.0 != old.0));
                    bucket.extend(writes.iter().map(|(path, value)| (*path, Slice::from(*value))));
                    bucket.sort();
                    batch.insert(&rows, store.start(number), pack(&bucket));
                }
                store.loaded.clear();
            }
            batch.commit()?;
        }
        Ok(())
    })?;
    crate::report_io(io, wall - generating.as_secs_f64(), &traffic);
    println!(
        "slots: {:.2} us of CPU a key",
        (used - generating.as_secs_f64()) * 1e6 / traffic.distinct_keys as f64
    );

    options.cold.then(|| evict(dir));
    let store = &shards[0].0;
    let ((), wall, _) = timed(|| {
        for _ in 0..100_000 {
            let number = traffic.random.random_range(0..options.keys);
            let path = crate::key(number).path();
            let found = match layout {
                Layout::Rows => rows.get(store.row(&path))?,
                Layout::Buckets => store
                    .load(prefix(&path, levels) as usize)
                    .into_iter()
                    .find(|leaf| leaf.0 == path)
                    .map(|leaf| leaf.1),
            };
            let expected: Value = crate::value(number, traffic.written.get(&number).copied().unwrap_or(0));
            assert_eq!(found.as_deref(), expected.leaf_bytes().as_deref());
        }
        Ok(())
    })?;
    println!("reads: {:.2} us a key", wall * 10.0);
    Ok(())
}
