//! Times the parallel and the serial engine on the same frames, and checks that their batches are equal. Where no
//! transaction crosses chains, it times stock revm too.
//!
//! `taskset -c 0-7 cargo run --release -p flotilla-engine --example throughput -- mix`
//!
//! The serial engine runs first, as the transactions are made, because slippage limits follow its prices. Then the
//! state is wound back and the parallel engine runs. Only calls are timed, from the first, so learning is included.
//! CPU time is that of the calls and of all other threads, their idling between calls included. The parallel engine's
//! batches are then encoded and freed, which is timed apart.

mod cold;
#[path = "../../tests/engine/market.rs"]
mod market;
mod stock;

use alloy_consensus::TxEnvelope;
use clap::Parser;
use cpu_time::{ProcessTime, ThreadTime};
use flotilla_engine::{Engine, Limits, Options, Outcome, Stats};
use flotilla_load::Workload;
use flotilla_protocol::{Batch, Chain, Grouped, Key, SlotEnv, TX_GAS_CAP, Transaction, Value};
use market::Market;
use std::{
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// As at Tidewater's peak.
const TRANSACTIONS_PER_SLOT: usize = 100_000;

#[derive(Parser)]
struct Args {
    /// `mix`, `v2`, `v3`, `erc20`, or a workload's file.
    row: String,
    /// Which of its phases to run, from 1. Omitted: the first of the busiest.
    #[arg(long)]
    phase: Option<NonZeroUsize>,
    #[arg(long, default_value_t = 1_000_000)]
    transactions: usize,
    /// Omitted: the file's, or else 2 million.
    #[arg(long)]
    users: Option<u32>,
    /// Transactions in each call.
    #[arg(long, default_value_t = 1024)]
    frame: usize,
    #[arg(long, default_value = "8")]
    threads: NonZeroUsize,
    /// How many times a fresh parallel engine runs the same frames.
    #[arg(long, default_value_t = 1)]
    passes: usize,
    /// Keep one engine for all passes, so that only the first has to learn.
    #[arg(long)]
    warm: bool,
    /// Start with no key in memory, and give each call a builder's time limit.
    #[arg(long)]
    cold_keys: bool,
    /// Omitted: a fresh one.
    #[arg(long)]
    seed: Option<u32>,
    /// Raise every gas limit to the cap.
    #[arg(long)]
    pad_gas: bool,
    /// Only speculate with the machine.
    #[arg(long)]
    no_programs: bool,
    /// Learn only programs for single calls.
    #[arg(long)]
    no_whole_programs: bool,
    /// Guard every branch.
    #[arg(long)]
    no_merging: bool,
}

fn workload(args: &Args, seed: u32) -> Workload {
    let one_chain = |skew: f64, mix: &str| {
        let phase = format!("seconds = 1\nrate = 1\nuser_skew = {skew}\nmix = [{{ share = 1, {mix} }}]");
        format!("name = 'row'\nseed = 0\nchains = 1\nusers = 2\n[[phase]]\n{phase}")
    };
    let pool =
        |version| format!("kind = 'swap', slippage_bps = 100, pool = {{ chain = 1, version = '{version}' }}");
    let parse = |text: &str| Workload { users: 2_000_000, ..Workload::parse(text).unwrap() };
    let given = match &args.row[..] {
        "mix" => parse(include_str!("../../../../workloads/tidewater.toml")),
        version @ ("v2" | "v3") => parse(&one_chain(0.8, &pool(version))),
        "erc20" => parse(&one_chain(0.0, "kind = 'token_transfer'")),
        file => Workload::read(file.as_ref()).unwrap(),
    };
    let mut workload = Workload { seed: seed.into(), users: args.users.unwrap_or(given.users), ..given };
    match args.phase {
        Some(phase) => {
            assert!(phase.get() <= workload.phases.len(), "the workload has no phase {phase}");
            workload.phases.swap(0, phase.get() - 1);
        }
        None => workload.phases.sort_by(|a, b| b.rate.total_cmp(&a.rate)),
    }
    workload.phases.truncate(1);
    workload.set_rate(args.transactions as f64);
    workload.set_seconds(1.0);
    workload
}

/// The engines trust the signer, so it need not be signed again.
fn padded(transaction: &Transaction) -> Arc<Transaction> {
    let mut padded = transaction.clone();
    match &mut padded.envelope {
        TxEnvelope::Legacy(signed) => signed.tx_mut().gas_limit = TX_GAS_CAP,
        TxEnvelope::Eip2930(signed) => signed.tx_mut().gas_limit = TX_GAS_CAP,
        TxEnvelope::Eip1559(signed) => signed.tx_mut().gas_limit = TX_GAS_CAP,
        _ => {}
    }
    padded.into()
}

/// So that `perf report --comm parallel` shows only the calling thread's part of those calls.
fn name_thread(name: &str) {
    _ = std::fs::write("/proc/thread-self/comm", name);
}

/// One engine's run through all the frames.
struct Pass {
    name: &'static str,
    engine: Engine,
    calls: Vec<Duration>,
    started: (ProcessTime, ThreadTime),
    /// This thread's CPU time within calls.
    own_cpu: Duration,
    /// And in encoding, with the bytes that gave.
    encoding: (Duration, usize),
    undo: Vec<(Chain, Key, Value)>,
    first_slot: SlotEnv,
    transactions: usize,
    before: Stats,
}

impl Pass {
    fn start(name: &'static str, engine: Engine, market: &Market) -> Self {
        Self {
            name,
            before: engine.stats(),
            engine,
            calls: Vec::new(),
            started: (ProcessTime::now(), ThreadTime::now()),
            own_cpu: Duration::ZERO,
            encoding: Default::default(),
            undo: Vec::new(),
            first_slot: market.slot.clone(),
            transactions: 0,
        }
    }

    fn time(&mut self, call: impl FnOnce(&mut Engine) -> Outcome) -> Outcome {
        name_thread(self.name);
        let (cpu, wall) = (ThreadTime::now(), Instant::now());
        let outcome = call(&mut self.engine);
        self.calls.push(wall.elapsed());
        self.own_cpu += cpu.elapsed();
        name_thread("throughput");
        outcome
    }

    /// It moves to the next slot when that is due.
    fn apply(&mut self, market: &mut Market, batch: &Batch) {
        self.transactions += batch.transactions.len();
        if self.transactions % TRANSACTIONS_PER_SLOT < batch.transactions.len() {
            market.next_slot();
        }
        self.undo.extend(market.apply(batch));
    }

    /// Times one call and applies it.
    fn execute(&mut self, market: &mut Market, offer: &[Arc<Transaction>]) -> Batch {
        let outcome = self.time(|engine| engine.execute(&market.state(), &market.slot, offer, Limits::NONE));
        assert_eq!(outcome.left_out, []);
        self.apply(market, &outcome.batch);
        outcome.batch
    }

    /// Times one call and the encoding of its batch, and says whether readers would get the `expected` one.
    fn publishes(&mut self, market: &mut Market, offer: &[Arc<Transaction>], expected: &Batch) -> bool {
        let outcome = self.time(|engine| engine.execute(&market.state(), &market.slot, offer, Limits::NONE));
        name_thread("encoding");
        let cpu = ThreadTime::now();
        let (grouped, mut digests) = (Grouped::new(outcome.batch, 0), Vec::new());
        let body = Vec::from_iter(
            grouped.chains().iter().map(|chain| grouped.encode_with(chain, Some(&mut digests))),
        );
        drop(grouped);
        self.encoding.0 += cpu.elapsed();
        name_thread("throughput");
        self.encoding.1 += body.iter().map(|(_, part)| part.0.len()).sum::<usize>();
        self.apply(market, expected);
        body.iter().map(|(_, part)| part.decode().unwrap()).eq(expected.clone().into_parts(0))
    }

    /// Prints the figures, and winds the market back.
    fn finish(mut self, market: &mut Market) -> Engine {
        let name = self.name;
        let others_cpu = self.started.0.elapsed().saturating_sub(self.started.1.elapsed());
        let cpu = (self.own_cpu + others_cpu) / self.transactions as u32;
        let rate = self.transactions as f64 / self.calls.iter().sum::<Duration>().as_secs_f64();
        self.calls.sort_unstable();
        let [median, p99] = [50, 99].map(|percent| self.calls[self.calls.len() * percent / 100]);
        let own = self.own_cpu / self.transactions as u32;
        let (now, before) = (self.engine.stats(), self.before);
        let committing = (now.committing - before.committing) / self.transactions as u32;
        let reruns = now.composed + now.serial - before.composed - before.serial;
        let rerun = 100.0 * reruns as f64 / self.transactions as f64;
        println!(
            "{name:>8}: {rate:>9.0} tx/s, {cpu:.2?} of CPU each ({own:.2?} the caller's, {committing:.2?} committing); {rerun:.2}% rerun; a frame takes {median:.2?} (median), {p99:.2?} (p99)"
        );
        if let (cpu, bytes @ 1..) = self.encoding {
            let (cpu, bytes) = (cpu / self.transactions as u32, bytes / self.transactions);
            println!("encoding: {cpu:.2?} of CPU and {bytes} bytes each, with every read listed");
        }
        self.undo.into_iter().rev().for_each(|(chain, key, value)| drop(market.set(chain, key, value)));
        market.slot = self.first_slot;
        self.engine
    }
}

/// Times a scout on the offers, while the engine's further calls answer its requests.
fn time_scout<'a>(
    engine: &mut Engine,
    market: &Market,
    offers: impl Iterator<Item = &'a [Arc<Transaction>]>,
) {
    let (mut scout, mut keys) = (engine.scout(), Vec::new());
    let (mut cpu, mut count, mut covered, mut found) = (Duration::ZERO, 0, 0, 0);
    for offer in offers {
        let started = ThreadTime::now();
        covered += scout.keys(offer.iter().map(|transaction| &**transaction), usize::MAX, &mut keys);
        cpu += started.elapsed();
        count += offer.len();
        found += keys.drain(..).count();
        engine.execute(&market.state(), &market.slot, &[], Limits::NONE);
    }
    println!("   scout: {:.2?} of CPU each; {covered} covered, {found} keys", cpu / count as u32);
}

fn main() {
    tracing_subscriber::fmt::init();
    let args = Args::parse();
    let seed = args.seed.unwrap_or_else(rand::random);
    let mut market = Market::open(workload(&args, seed));

    let mut serial = Pass::start("serial", Engine::serial(market.params.clone()), &market);
    let (mut frames, mut slots) = (Vec::new(), Vec::new());
    while let offer @ [_, ..] = &market.offer(args.frame)[..] {
        let offer = if args.pad_gas { offer.iter().map(|it| padded(it)).collect() } else { offer.to_vec() };
        slots.push(market.slot.clone());
        let batch = serial.execute(&mut market, &offer);
        frames.push((offer, batch));
    }
    let included = frames.iter().flat_map(|(_, batch)| &batch.transactions);
    let reverted = included.filter(|included| !included.executed.context.success).count();
    println!("{}, seed {seed}: {} transactions, {reverted} reverted", args.row, serial.transactions);
    let count = serial.transactions;
    serial.finish(&mut market);
    let batches = Vec::from_iter(slots.iter().zip(frames.iter().map(|(_, batch)| batch)));
    if let Some(time) = stock::time(&market, &batches) {
        println!("    revm: {:>9.0} tx/s", count as f64 / time.as_secs_f64());
    }

    let options = Options {
        use_programs: !args.no_programs,
        use_whole_programs: !args.no_whole_programs,
        merge_branches: !args.no_merging,
        ..Options::new(args.threads)
    };
    let mut kept = None;
    for passes_left in (0..args.passes).rev() {
        let engine = kept.take().unwrap_or_else(|| Engine::parallel(market.params.clone(), options).unwrap());
        let mut parallel = Pass::start("parallel", engine, &market);
        if args.cold_keys {
            let all = frames.iter().flat_map(|(offer, _)| offer).cloned();
            cold::run(&mut parallel, &mut market, all, args.frame);
        } else {
            for (number, (offer, expected)) in frames.iter().enumerate() {
                assert!(
                    parallel.publishes(&mut market, offer, expected),
                    "the engines differ in frame {number}"
                );
            }
        }
        let mut engine = parallel.finish(&mut market);
        if passes_left == 0 {
            println!("all batches equal; {:?}", engine.stats());
            time_scout(&mut engine, &market, frames.iter().map(|(offer, _)| &offer[..]));
        }
        kept = args.warm.then_some(engine);
    }
}
