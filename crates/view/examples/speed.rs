//! Times the view beside the obvious design, a hash map for each unfinal slot over one for the cache.
//!
//! `cargo run --release -p flotilla-view --example speed -- [SEED]`. Times are the thread's CPU time.

use alloy_primitives::{Address, U256};
use cpu_time::ThreadTime;
use flotilla_protocol::{Chain, Changes, Key, StateReader, Value};
use flotilla_view::{ChainKey, Fetched, View};
use foldhash::HashMap;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{collections::VecDeque, time::Duration};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KEYS: f64 = 8e6;
const SKEW: f64 = 0.8;
const SLOTS: u64 = 10;
const UNFINAL: u64 = 6;
/// With 4.5 writes a transaction, this is a slot of about 100,000 transactions.
const FRAMES: usize = 100;
const WRITES: usize = 4_500;
const CHAIN: Chain = Chain::new(1).unwrap();

trait Store: StateReader {
    fn fill(&mut self, keys: Vec<ChainKey>);
    fn write(&mut self, changes: &Changes);
    /// Seals `slot`, and lets go of the one that is now old enough.
    fn end_slot(&mut self, slot: u64);
    fn reorg(&mut self, depth: u64);
}

impl Store for View {
    fn fill(&mut self, keys: Vec<ChainKey>) {
        let fetched = Fetched { slot: self.final_slot(), values: vec![Value::Absent; keys.len()], keys };
        self.install(fetched).unwrap();
    }

    fn write(&mut self, changes: &Changes) {
        self.apply([(CHAIN, changes)]);
    }

    fn end_slot(&mut self, slot: u64) {
        self.seal();
        self.finalize(slot.saturating_sub(UNFINAL - 1));
        self.release(slot);
    }

    fn reorg(&mut self, depth: u64) {
        self.rewind(self.end_of(self.head().slot() - 1 - depth).unwrap()).unwrap();
    }
}

#[derive(Default)]
struct Stacked {
    /// Newest first.
    layers: VecDeque<HashMap<ChainKey, Value>>,
    cache: HashMap<ChainKey, Value>,
}

impl StateReader for Stacked {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.layers.iter().chain([&self.cache]).find_map(|map| map.get(&(chain, *key))).cloned()
    }
}

impl Store for Stacked {
    fn fill(&mut self, keys: Vec<ChainKey>) {
        self.cache.extend(keys.into_iter().map(|key| (key, Value::Absent)));
    }

    fn write(&mut self, changes: &Changes) {
        self.layers[0].extend(changes.writes.iter().map(|(key, value)| ((CHAIN, *key), value.clone())));
    }

    fn end_slot(&mut self, _: u64) {
        self.layers.push_front(HashMap::default());
        if self.layers.len() > UNFINAL as usize + 1 {
            self.cache.extend(self.layers.pop_back().into_iter().flatten());
        }
    }

    fn reorg(&mut self, depth: u64) {
        self.layers.drain(1..=depth as usize);
    }
}

#[derive(Default)]
struct Meter {
    total: Duration,
    longest: Duration,
    items: usize,
}

impl Meter {
    fn time<T>(&mut self, items: usize, work: impl FnOnce() -> T) -> T {
        let started = ThreadTime::now();
        let result = work();
        let took = started.elapsed();
        (self.total, self.longest, self.items) =
            (self.total + took, self.longest.max(took), self.items + items);
        result
    }

    fn each(&self) -> u128 {
        self.total.as_nanos() / self.items as u128
    }
}

fn key(rank: usize) -> Key {
    Key::Storage(
        Address::repeat_byte(rank as u8),
        U256::from(rank).wrapping_mul(U256::MAX / U256::from(7919)),
    )
}

fn measure(name: &str, mut store: impl Store, seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut expected = vec![0u64; KEYS as usize];
    let [mut reads, mut fills, mut writes, mut seals, mut reorg] = std::array::from_fn(|_| Meter::default());
    let mut frame = 0;
    for slot in 1..=SLOTS {
        for _ in 0..FRAMES {
            frame += 1;
            let draw = |_| (KEYS * rng.random::<f64>().powf(1.0 / (1.0 - SKEW))) as usize;
            let mut ranks: Vec<_> = (0..WRITES).map(draw).collect();
            ranks.sort_unstable();
            ranks.dedup();
            let keys: Vec<_> = ranks.iter().copied().map(key).collect();

            let found: Vec<_> =
                reads.time(keys.len(), || keys.iter().map(|key| store.get(CHAIN, key)).collect());
            for (rank, value) in ranks.iter().zip(&found) {
                let last_written = std::mem::replace(&mut expected[*rank], frame);
                assert_eq!(value.clone().unwrap_or_default().as_word(), U256::from(last_written));
            }
            let missing = keys.iter().zip(found).filter(|(_, value)| value.is_none());
            let missing: Vec<_> = missing.map(|(key, _)| (CHAIN, *key)).collect();
            fills.time(missing.len(), || store.fill(missing));

            let written = keys.iter().map(|key| (*key, Value::word(U256::from(frame)))).collect();
            let changes = Changes { reads: Vec::new(), writes: written };
            writes.time(keys.len(), || store.write(&changes));
        }
        seals.time(1, || store.end_slot(slot));
    }
    reorg.time(1, || store.reorg(3));
    println!(
        "{name:8} {} keys: read {} ns, fill {} ns, write {} ns a key; in all {:.2?}; longest pause {:.1?}; reorg {:.1?}",
        fills.items,
        reads.each(),
        fills.each(),
        writes.each(),
        reads.total + fills.total + writes.total + seals.total,
        fills.longest.max(writes.longest).max(seals.longest),
        reorg.total,
    );
}

fn main() {
    let seed = std::env::args().nth(1).map_or_else(rand::random, |seed| seed.parse().expect("a number"));
    println!("seed {seed}");
    for _ in 0..2 {
        measure("view", View::new(1 << 20), seed);
        measure("stacked", Stacked { layers: [HashMap::default()].into(), ..Stacked::default() }, seed);
    }
}
