//! Measures one chain node's store without a network: genesis, slots, reads, a reorg and a restart.
//!
//! ```text
//! cargo run --release -p flotilla-chain --example store -- --dir /tmp
//! ```
//!
//! Each transaction writes two keys of a sender and one of a recipient, both drawn by Zipf's law. It also
//! reads one key drawn evenly from the whole state, and writes one that is new. Reads are checked.

use alloy_primitives::{Address, B256, U256};
use clap::Parser;
use flotilla_chain::{Error, Ledger, Settings, genesis};
use flotilla_net::testing::spec;
use flotilla_protocol::{cluster::Role, genesis::GenesisState, *};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rustix::time::{ClockId, clock_gettime};
use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHUNK_KEYS: u64 = 100_000;
const FRAMES: u32 = 250;

#[derive(Parser)]
struct Options {
    /// Where to make a temporary data directory.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 8)]
    chains: u8,
    /// Keys on each chain at genesis.
    #[arg(long, default_value_t = 1_000_000)]
    keys: u64,
    /// Transactions in a slot, on all the chains together.
    #[arg(long, default_value_t = 12_500)]
    transactions: u32,
    #[arg(long, default_value_t = 200)]
    slots: u64,
    #[arg(long, default_value_t = 2)]
    threads: usize,
    #[arg(long, default_value_t = 512)]
    cache_mib: u64,
    #[arg(long, default_value_t = rand::random())]
    seed: u64,
    /// Evict the tables from the page cache before each step, as if they were far larger than memory.
    #[arg(long)]
    cold: bool,
}

fn key(number: u64) -> Key {
    Key::Storage(Address::ZERO, U256::from_be_bytes(codec::hash_bytes(&number.to_le_bytes()).0))
}

fn value(number: u64, slot: Slot) -> Value {
    Value::Word(U256::from_limbs([number, slot, 1, 0]))
}

impl GenesisState for Options {
    fn chunks(&self, _: Chain) -> usize {
        self.keys.div_ceil(CHUNK_KEYS) as usize
    }

    fn produce(&self, _: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value)) {
        let first = chunk as u64 * CHUNK_KEYS;
        (first..self.keys.min(first + CHUNK_KEYS)).for_each(|number| sink(key(number), value(number, 0)));
    }
}

struct Traffic<'a> {
    options: &'a Options,
    random: SmallRng,
    tip: Tip,
    /// The last slot that wrote each of chain 1's genesis keys.
    written: HashMap<u64, Slot>,
    distinct_keys: usize,
}

impl Traffic<'_> {
    fn record(&mut self) -> Record {
        let mut blocks = std::collections::BTreeMap::new();
        for chain in ChainSet::first(self.options.chains).iter() {
            let parts: Vec<_> = (0..FRAMES).map(|frame| self.part(chain, frame)).collect();
            self.distinct_keys +=
                flotilla_trie::Accesses::new(parts.iter().map(|part| &part.changes)).all().len();
            blocks.insert(chain, parts.iter().map(|part| part.encode().1).collect());
        }
        Record { header: Arc::new(self.tip.seal(0)), blocks }
    }

    fn part(&mut self, chain: Chain, frame: u32) -> Part {
        let (Options { keys, transactions, chains, .. }, slot) = (self.options, self.tip.env().slot);
        let until =
            |frame| u64::from(transactions / u32::from(*chains)) * u64::from(frame) / u64::from(FRAMES);
        let mut part = Part::new(chain, frame);
        for rank in 0..(until(frame + 1) - until(frame)) as u32 {
            let [sender, recipient] =
                [(); 2].map(|()| (*keys as f64).powf(self.random.random()) as u64 % keys);
            let fresh = self.random.random_range(*keys..u64::MAX);
            for number in [sender, (sender + keys / 2) % keys, recipient, fresh] {
                part.changes.writes.push((key(number), value(number, slot)));
                if chain.index() == 0 && number < *keys {
                    self.written.insert(number, slot);
                }
            }
            part.changes.reads.push(key(self.random.random_range(0..*keys)));
            part.entries.push(self.entry(chain, rank));
        }
        part
    }

    fn entry(&mut self, home: Chain, rank: u32) -> Entry {
        let (hash, signer) = (B256::new(self.random.random()), Address::new(self.random.random()));
        let context =
            TxContext { hash, signer, home, declared: ChainSet::only(home), gas_price: 1, success: true };
        let raw = self.random.random::<[u8; 160]>().into();
        let kind = EntryKind::Home { raw, gas_used: 50_000, output: Default::default(), revisions: 0 };
        let log =
            Log { address: signer, topics: vec![B256::ZERO, signer.into_word(), hash], data: hash.into() };
        Entry { rank, context, kind, logs: vec![log], calls: Vec::new() }
    }
}

#[cfg(target_os = "linux")]
fn evict_tables(data_dir: &Path) {
    for entry in std::fs::read_dir(data_dir.join("store/tables")).expect("a store has tables").flatten() {
        if let Ok(file) = std::fs::File::open(entry.path()) {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).expect("a table is a file");
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn evict_tables(_: &Path) {
    panic!("--cold needs Linux");
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

/// The result, wall time and whole-process CPU time of some work, in seconds.
fn timed<T>(work: impl FnOnce() -> Result<T, Error>) -> Result<(T, f64, f64), Error> {
    let (wall, used) = (Instant::now(), cpu(ClockId::ProcessCPUTime));
    Ok((work()?, wall.elapsed().as_secs_f64(), (cpu(ClockId::ProcessCPUTime) - used).as_secs_f64()))
}

/// Stands in for the verifiers. The restart and the reads check the state instead.
fn finalize_next(ledger: &mut Ledger) -> Result<(), Error> {
    let slot = ledger.final_slot() + 1;
    let roots = |root| ChainRoots { before: B256::ZERO, after: root, shards: vec![root] };
    ledger.check(slot, &Vec::from_iter(ledger.roots(slot)?.into_values().map(roots)))?;
    ledger.finalize()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = Options::parse();
    let dir = tempfile::tempdir_in(&options.dir)?;
    let mut node = spec("chain-0", Role::Chain);
    (node.threads, node.cache_mib) = (options.threads, options.cache_mib);
    node.shards = ChainSet::first(options.chains).iter().flat_map(|chain| Shard::all(chain, 0)).collect();
    let settings = Settings::new(&node, dir.path().into());
    let base = RecordHeader::genesis(&Params { chains: options.chains, ..Params::default() });
    let chill = || options.cold.then(|| evict_tables(dir.path()));
    println!("seed {}", options.seed);

    let keys = (options.keys * u64::from(options.chains)) as f64;
    let ((), wall, used) = timed(|| genesis::build(&settings, &options, base.hash()))?;
    println!("genesis: {:.2}M keys/s, {:.2} us of CPU a key", keys / wall / 1e6, used / keys * 1e6);

    let (random, tip) = (SmallRng::seed_from_u64(options.seed), Tip::open(base.child(0, 0), options.chains));
    let mut traffic = Traffic { options: &options, random, tip, written: HashMap::new(), distinct_keys: 0 };
    let mut ledger = Ledger::open(settings.clone())?;
    let (mut generating, mut slowest) = (Duration::ZERO, Duration::ZERO);
    let ((), _, used) = timed(|| {
        for slot in 1..=options.slots + FINALITY_DEPTH {
            let before = cpu(ClockId::ThreadCPUTime);
            let record = (slot <= options.slots).then(|| traffic.record());
            chill();
            generating += cpu(ClockId::ThreadCPUTime) - before;
            let started = Instant::now();
            record.map(|record| ledger.apply(&record)).transpose()?;
            (slot > FINALITY_DEPTH).then(|| finalize_next(&mut ledger)).transpose()?;
            slowest = slowest.max(started.elapsed());
        }
        Ok(())
    })?;
    let micros = (used - generating.as_secs_f64()) * 1e6;
    let transactions = f64::from(options.transactions) * options.slots as f64;
    let (per_key, per_transaction) = (micros / traffic.distinct_keys as f64, micros / transactions);
    println!(
        "slots: {per_key:.2} us of CPU a key, {per_transaction:.2} a transaction; slowest {slowest:.0?}"
    );

    let written = traffic.written.clone();
    (0..3).try_for_each(|_| ledger.apply(&traffic.record()))?;
    chill();
    println!("reorg of 3 slots: {:.3} s", timed(|| ledger.rewind(options.slots))?.1);
    drop(ledger);
    chill();
    let (ledger, wall, _) = timed(|| Ledger::open(settings))?;
    println!("restart: {wall:.2} s");

    let (stored, chain) = (ledger.stored(), Chain::new(1).expect("1 is a chain"));
    let numbers: Vec<_> = (0..100_000).map(|_| traffic.random.random_range(0..options.keys)).collect();
    let wanted: Vec<_> = numbers.iter().map(|&number| (chain, key(number))).collect();
    chill();
    let (values, wall, _) = timed(|| stored.read(stored.slot, &wanted))?;
    let expected = numbers.iter().map(|number| value(*number, written.get(number).copied().unwrap_or(0)));
    assert!(expected.eq(values?), "a read gave the wrong value");
    println!("reads: {:.2} us a key", wall / numbers.len() as f64 * 1e6);
    Ok(())
}
