//! Measures one chain node's store without a network: genesis, slots, reads, a reorg and a restart.
//!
//! ```text
//! cargo run --release -p flotilla-chain --example store -- --dir /tmp
//! ```
//!
//! Each transaction writes two keys of a sender and one of a recipient, both drawn by Zipf's law. It also
//! reads one key drawn evenly from the whole state, and writes one that is new. Reads are checked.
//!
//! One of the four nodes that hold a 50 GB chain, which takes 13 GB of disk:
//!
//! ```text
//! --chains 1 --keys 694000000 --shard-bits 3 --held 2 --threads 1 --cache-mib 1024 --cold --reader
//! ```

use alloy_primitives::{Address, B256, U256};
use clap::Parser;
use flotilla_chain::{Error, Ledger, Settings, Stored, genesis};
use flotilla_net::testing::spec;
use flotilla_protocol::{
    cluster::Role,
    genesis::{Filler, GenesisState},
    *,
};
use parking_lot::Mutex;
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
const FIRST: Chain = Chain::new(1).unwrap();

#[derive(Parser)]
struct Options {
    /// Where to make a temporary data directory.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 8)]
    chains: u8,
    /// Each chain has two to the power of this many shards.
    #[arg(long, default_value_t = 0)]
    shard_bits: u8,
    /// How many of each chain's shards the node holds.
    #[arg(long, default_value_t = 1)]
    held: usize,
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
    /// Time a small read every millisecond while the slots go on.
    #[arg(long)]
    reader: bool,
}

impl Options {
    fn shards(&self, chain: Chain) -> impl Iterator<Item = Shard> + use<> {
        Shard::all(chain, self.shard_bits).take(self.held)
    }

    /// Numbers of genesis keys that the node holds.
    fn draw(&self, random: &mut SmallRng, count: usize) -> Vec<u64> {
        let is_held = |number: &u64| self.shards(FIRST).any(|shard| shard.contains(&key(*number).path()));
        std::iter::repeat_with(|| random.random_range(0..self.keys)).filter(is_held).take(count).collect()
    }
}

fn keys_of(numbers: &[u64]) -> Vec<(Chain, Key)> {
    numbers.iter().map(|&number| (FIRST, key(number))).collect()
}

fn key(number: u64) -> Key {
    Key::Storage(Address::ZERO, U256::from(number))
}

fn word(number: u64, slot: Slot) -> U256 {
    U256::from_limbs([number, slot, 1, u64::MAX])
}

fn value(number: u64, slot: Slot) -> Value {
    Value::Word(word(number, slot))
}

impl GenesisState for Options {
    fn chunks(&self, _: Chain) -> usize {
        self.keys.div_ceil(CHUNK_KEYS) as usize
    }

    fn produce(&self, _: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value)) {
        let first = chunk as u64 * CHUNK_KEYS;
        (first..self.keys.min(first + CHUNK_KEYS)).for_each(|number| sink(key(number), value(number, 0)));
    }

    fn filler(&self, _: Chain) -> Option<Filler> {
        let word = Box::new(|number: u32| word(number.into(), 0));
        Some(Filler { first_chunk: 0, address: Address::ZERO, slots: self.keys, word })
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
            let accesses = flotilla_trie::Accesses::new(parts.iter().map(|part| &part.changes));
            self.distinct_keys +=
                self.options.shards(chain).map(|shard| accesses.of(shard).len()).sum::<usize>();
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
    let mut roots =
        vec![ChainRoots { before: B256::ZERO, after: B256::ZERO, shards: vec![] }; MAX_CHAINS.into()];
    ledger.roots(slot)?.into_iter().for_each(|(shard, root)| roots[shard.chain.index()].shards.push(root));
    ledger.check(slot, &roots)?;
    ledger.finalize()
}

/// Reads from the newest snapshot until there is none. Prints how late the answers were, counting from
/// when the thread should have woken, and returns its CPU time.
fn keep_reading(options: &Options, newest: &Mutex<Option<Arc<Stored>>>) -> Duration {
    const PAUSE: Duration = Duration::from_millis(1);
    let (mut random, mut waits) = (SmallRng::seed_from_u64(!options.seed), Vec::new());
    while let Some(stored) = { newest.lock().clone() }.filter(|_| options.reader) {
        let (keys, started) = (keys_of(&options.draw(&mut random, 3)), Instant::now());
        std::thread::sleep(PAUSE);
        stored.read(stored.slot, &keys).expect("the store works").expect("the keys are held");
        waits.push(started.elapsed() - PAUSE);
    }
    waits.sort();
    if let Some(slowest) = waits.last() {
        let [p50, p99, p999] = [500, 990, 999].map(|rank| waits[waits.len() * rank / 1000]);
        println!(
            "reads of 3 keys meanwhile: p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, slowest {slowest:.1?}"
        );
    }
    cpu(ClockId::ThreadCPUTime)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = Options::parse();
    let dir = tempfile::tempdir_in(&options.dir)?;
    let mut node = spec("chain-0", Role::Chain);
    (node.threads, node.cache_mib) = (options.threads, options.cache_mib);
    node.shards = ChainSet::first(options.chains).iter().flat_map(|chain| options.shards(chain)).collect();
    let settings = Settings::new(&node, dir.path().into());
    let base = RecordHeader::genesis(&Params { chains: options.chains, ..Params::default() });
    let chill = || options.cold.then(|| evict_tables(dir.path()));
    println!("seed {}", options.seed);

    let keys = ((options.keys * node.shards.len() as u64) >> options.shard_bits) as f64;
    let ((), wall, used) = timed(|| genesis::build(&settings, &options, base.hash()))?;
    println!("genesis: {:.2}M keys/s, {:.2} us of CPU a key", keys / wall / 1e6, used / keys * 1e6);

    let (random, tip) = (SmallRng::seed_from_u64(options.seed), Tip::open(base.child(0, 0), options.chains));
    let mut traffic = Traffic { options: &options, random, tip, written: HashMap::new(), distinct_keys: 0 };
    let mut ledger = Ledger::open(settings.clone())?;
    let (mut generating, mut slowest) = (Duration::ZERO, Duration::ZERO);
    let newest = Mutex::new(Some(Arc::new(ledger.stored())));
    let mut run_slots = || {
        for slot in 1..=options.slots + FINALITY_DEPTH {
            let before = cpu(ClockId::ThreadCPUTime);
            let record = (slot <= options.slots).then(|| traffic.record());
            chill();
            generating += cpu(ClockId::ThreadCPUTime) - before;
            let started = Instant::now();
            record.map(|record| ledger.apply(&record)).transpose()?;
            (slot > FINALITY_DEPTH).then(|| finalize_next(&mut ledger)).transpose()?;
            slowest = slowest.max(started.elapsed());
            *newest.lock() = Some(ledger.stored().into());
        }
        Ok(())
    };
    let (reading, _, used) = timed(|| {
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| keep_reading(&options, &newest));
            let outcome = run_slots();
            *newest.lock() = None;
            outcome.map(|()| reader.join().expect("reads succeed"))
        })
    })?;
    let micros = (used - (generating + reading).as_secs_f64()) * 1e6;
    let transactions = f64::from(options.transactions) * options.slots as f64;
    let (per_key, per_transaction) = (micros / traffic.distinct_keys as f64, micros / transactions);
    println!(
        "slots: {per_key:.2} us of CPU a key, {per_transaction:.2} a transaction; slowest {slowest:.0?}"
    );

    let witnesses = std::fs::metadata(dir.path().join(format!("store/witnesses/{}", options.slots)))?.len();
    println!("witnesses: {} bytes a key", witnesses * options.slots / traffic.distinct_keys as u64);

    let written = traffic.written.clone();
    (0..3).try_for_each(|_| ledger.apply(&traffic.record()))?;
    chill();
    println!("reorg of 3 slots: {:.3} s", timed(|| ledger.rewind(options.slots))?.1);
    drop(ledger);
    chill();
    let (ledger, wall, _) = timed(|| Ledger::open(settings))?;
    println!("restart: {wall:.2} s");

    let (stored, numbers) = (ledger.stored(), options.draw(&mut traffic.random, 100_000));
    let wanted = keys_of(&numbers);
    chill();
    let (values, wall, _) = timed(|| stored.read(stored.slot, &wanted))?;
    let expected = numbers.iter().map(|number| value(*number, written.get(number).copied().unwrap_or(0)));
    assert!(expected.eq(values?), "a read gave the wrong value");
    println!("reads: {:.2} us a key", wall / numbers.len() as f64 * 1e6);
    Ok(())
}
