//! One chain's genesis state, packed and sorted by trie path. Execution and roots share one copy.

use alloy_primitives::B256;
use flotilla_protocol::{Chain, Key, Value, codec, genesis::GenesisState};
use parking_lot::Mutex;
use rayon::prelude::*;

/// Buckets hold between this many keys and twice as many, on average.
const BUCKET_KEYS: usize = 4;

/// The keys fall into `2^bits` buckets by the leading bits of their paths.
pub struct Table {
    rows: Vec<Row>,
    values: Vec<u8>,
    bits: u32,
    /// Where each bucket starts in `rows`, and then where the last one ends.
    starts: Vec<usize>,
}

/// A key, and where its leaf's bytes are in `values`.
struct Row {
    path: B256,
    start: usize,
    len: usize,
}

impl Table {
    pub fn build(genesis: &dyn GenesisState, chain: Chain) -> Self {
        let whole = Mutex::new((Vec::new(), Vec::new()));
        (0..genesis.chunks(chain)).into_par_iter().for_each(|chunk| {
            let (mut rows, mut values) = (Vec::new(), Vec::new());
            genesis.produce(chain, chunk, &mut |key, value| {
                if let Some(bytes) = value.leaf_bytes() {
                    rows.push(Row { path: key.path(), start: values.len(), len: bytes.len() });
                    values.extend(bytes);
                }
            });
            let (all_rows, all_values) = &mut *whole.lock();
            all_rows.extend(rows.into_iter().map(|row| Row { start: row.start + all_values.len(), ..row }));
            all_values.extend(values);
        });
        let (mut rows, scattered): (Vec<Row>, Vec<u8>) = whole.into_inner();
        rows.shrink_to_fit();
        rows.par_sort_unstable_by_key(|row| row.path);
        // In the rows' order, a bucket's values cost one cache miss instead of one each.
        let mut values = Vec::with_capacity(scattered.len());
        for row in &mut rows {
            let from = std::mem::replace(&mut row.start, values.len());
            values.extend_from_slice(&scattered[from..][..row.len]);
        }

        // A chain that starts nearly empty may grow, so it gets more buckets than it needs yet.
        let bits = (rows.len() / BUCKET_KEYS).max(1 << 10).ilog2();
        let mut table = Self { rows, values, bits, starts: Vec::new() };
        let mut starts = vec![0; (1 << bits) + 1];
        table.rows.iter().for_each(|row| starts[table.bucket_of(&row.path) + 1] += 1);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        table.starts = starts;
        table
    }

    pub fn bits(&self) -> u32 {
        self.bits
    }

    pub fn bucket_of(&self, path: &B256) -> usize {
        let leading = u64::from_be_bytes(*path.first_chunk().expect("a path has 32 bytes"));
        (leading >> (u64::BITS - self.bits)) as usize
    }

    /// A bucket's paths in ascending order, each with its leaf's bytes.
    pub fn bucket(&self, bucket: usize) -> impl Iterator<Item = (&B256, &[u8])> {
        let rows = &self.rows[self.starts[bucket]..self.starts[bucket + 1]];
        rows.iter().map(|row| (&row.path, &self.values[row.start..][..row.len]))
    }

    pub fn get(&self, key: &Key) -> Option<Value> {
        let path = key.path();
        let (_, bytes) = self.bucket(self.bucket_of(&path)).find(|(held, _)| **held == path)?;
        Some(codec::decode(bytes).expect("the table encoded this value"))
    }
}
