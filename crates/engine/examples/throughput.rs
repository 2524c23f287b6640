//! Times the parallel and the serial engine on the same frames, and checks that their batches are equal.
//!
//! `taskset -c 0-7 cargo run --release -p flotilla-engine --example throughput -- mix`
//!
//! The serial engine runs first, as the transactions are made, because slippage limits follow its prices. Then the
//! state is wound back and the parallel engine runs. Only calls are timed, from the first, so learning is included.

#[path = "../tests/engine/market.rs"]
mod market;

use clap::{Parser, ValueEnum};
use flotilla_engine::{Engine, Limits, Options};
use flotilla_load::Workload;
use flotilla_protocol::{Batch, Transaction};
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
    row: Row,
    #[arg(long, default_value_t = 1_000_000)]
    transactions: usize,
    #[arg(long, default_value_t = 2_000_000)]
    users: u32,
    /// Transactions in each call.
    #[arg(long, default_value_t = 1024)]
    frame: usize,
    #[arg(long, default_value = "8")]
    threads: NonZeroUsize,
    /// Omitted: a fresh one.
    #[arg(long)]
    seed: Option<u32>,
    /// Only speculate with the machine.
    #[arg(long)]
    no_programs: bool,
    /// Guard every branch.
    #[arg(long)]
    no_merging: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Row {
    /// workloads/tidewater.toml
    Mix,
    /// One Uniswap V2 pool, with a 1% slippage limit.
    V2,
    /// One Uniswap V3 pool, with a 1% slippage limit.
    V3,
    /// ERC-20 transfers between uniformly drawn users of one chain.
    Erc20,
}

fn workload(args: &Args, seed: u32) -> Workload {
    let one_chain = |skew: f64, mix: &str| {
        let phase = format!("seconds = 1\nrate = 1\nuser_skew = {skew}\nmix = [{{ share = 1, {mix} }}]");
        format!("name = 'row'\nseed = 0\nchains = 1\nusers = 2\n[[phase]]\n{phase}")
    };
    let pool =
        |version| format!("kind = 'swap', slippage_bps = 100, pool = {{ chain = 1, version = '{version}' }}");
    let text = match args.row {
        Row::Mix => include_str!("../../../workloads/tidewater.toml").into(),
        Row::V2 => one_chain(0.8, &pool("v2")),
        Row::V3 => one_chain(0.8, &pool("v3")),
        Row::Erc20 => one_chain(0.0, "kind = 'token_transfer'"),
    };
    let mut workload = Workload { seed: seed.into(), users: args.users, ..Workload::parse(&text).unwrap() };
    workload.set_rate(args.transactions as f64);
    workload.set_seconds(1.0);
    workload
}

/// Times one call, and moves to the next slot when it is due.
fn execute(
    engine: &mut Engine,
    market: &mut Market,
    offer: &[Arc<Transaction>],
    times: &mut Vec<Duration>,
) -> Batch {
    let started = Instant::now();
    let outcome = engine.execute(&market.state(), &market.slot, offer, Limits::NONE);
    times.push(started.elapsed());
    assert_eq!(outcome.left_out, []);
    if times.len() * offer.len() % TRANSACTIONS_PER_SLOT < offer.len() {
        market.next_slot();
    }
    outcome.batch
}

fn main() {
    tracing_subscriber::fmt::init();
    let args = Args::parse();
    let seed = args.seed.unwrap_or_else(rand::random);
    let mut market = Market::open(workload(&args, seed));
    let first_slot = market.slot.clone();

    let mut serial = Engine::serial(market.params.clone());
    let (mut frames, mut undo, mut serial_times) = (Vec::new(), Vec::new(), Vec::new());
    while let offer @ [_, ..] = &market.offer(args.frame)[..] {
        let batch = execute(&mut serial, &mut market, offer, &mut serial_times);
        undo.extend(market.apply(&batch));
        frames.push((offer.to_vec(), batch));
    }
    undo.into_iter().rev().for_each(|(chain, key, value)| drop(market.set(chain, key, value)));
    market.slot = first_slot;

    let options = Options {
        use_programs: !args.no_programs,
        merge_branches: !args.no_merging,
        ..Options::new(args.threads)
    };
    let (mut parallel, mut parallel_times) =
        (Engine::parallel(market.params.clone(), options).unwrap(), Vec::new());
    for (number, (offer, expected)) in frames.iter().enumerate() {
        let batch = execute(&mut parallel, &mut market, offer, &mut parallel_times);
        assert!(batch == *expected, "the engines differ in frame {number} (seed {seed})");
        market.apply(&batch);
    }

    let included = || frames.iter().flat_map(|(_, batch)| &batch.transactions);
    let (count, reverted) =
        (included().count(), included().filter(|included| !included.executed.context.success).count());
    println!("{:?}, seed {seed}: {count} transactions, {reverted} reverted, all batches equal", args.row);
    for (name, mut times) in [("parallel", parallel_times), ("serial", serial_times)] {
        let rate = count as f64 / times.iter().sum::<Duration>().as_secs_f64();
        times.sort_unstable();
        let [median, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!("{name:>8}: {rate:>9.0} tx/s; a frame takes {median:.2?} (median), {p99:.2?} (p99)");
    }
    println!("{:?}", parallel.stats());
}
