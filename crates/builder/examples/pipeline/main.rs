//! Drives a real builder with a workload, over real sockets and into a real log.
//!
//! `cargo run --release -p flotilla-builder --example pipeline -- --rate 100000`
//!
//! Gateways are stand-ins that send prepared batches on schedule, and chain nodes are one that answers
//! after a delay. Nothing is verified, and nothing is refused for its wait. A wait runs from a transaction's place in the schedule
//! until a follower of the log has its frame. CPU time is by thread name, as Linux counts it.

mod audit;
mod market;
mod shard;

use audit::Seen;
use clap::Parser;
use flotilla_load::Workload;
use flotilla_log::{Follower, Select};
use flotilla_log_server::{server::Tuning, testing::TestLog};
use flotilla_net::{
    Peer,
    testing::{TestCluster, specs},
};
use flotilla_protocol::{
    Epoch, Event, RecordHeader, Shard, SlotEnv,
    cluster::Role,
    rpc::builder::{Open, Submission, Up},
};
use futures::{StreamExt, stream};
use market::{Lane, Market};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use shard::Store;
use std::{
    collections::BTreeMap,
    hint::black_box,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    runtime::Runtime,
    sync::Semaphore,
    task::JoinSet,
    time::{sleep_until, timeout_at},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Waits are counted after this, by when the engine has learned the common paths.
const WARM_UP: Duration = Duration::from_secs(2);
/// The run ends when the schedule has, and no frame has come for this long.
const QUIET: Duration = Duration::from_millis(500);
/// How often each gateway sends a batch.
const BATCH_INTERVAL: Duration = Duration::from_millis(4);

#[derive(Parser)]
struct Args {
    /// Only its first busiest phase is run. Omitted: Tidewater's.
    #[arg(long)]
    workload: Option<PathBuf>,
    #[arg(long, default_value_t = 40_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    /// Omitted: the workload's.
    #[arg(long)]
    users: Option<u32>,
    #[arg(long, default_value_t = 4)]
    gateways: u32,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    #[arg(long, default_value_t = 4096)]
    cache_mib: u64,
    /// Gateways wait while this many transactions have no frame, as their windows would make them.
    #[arg(long, default_value_t = 12_000)]
    in_flight: usize,
    /// How long a cold read takes.
    #[arg(long, default_value_t = 3)]
    read_ms: u64,
    /// Confine the builder to the first `threads` cores, and all else to the others.
    #[arg(long)]
    pin: bool,
    /// Touch this much memory first, as a builder that has run for a while has. On some virtual machines the first
    /// touch costs 3 µs for each KiB.
    #[arg(long, default_value_t = 0)]
    touch_mib: usize,
    /// Also run a standby, on the builder's cores. Its engine's threads and its counters are counted with the builder's.
    #[arg(long)]
    standby: bool,
    /// Make up verdicts, so that slots become final and written keys can leave the cache.
    #[arg(long, conflicts_with_all = ["reorg", "reject"])]
    finalize: bool,
    /// Afterwards, abandon every slot and time the redo.
    #[arg(long)]
    reorg: bool,
    /// The same, but because verifiers reject the first record. The standby takes over and redoes it.
    #[arg(long, conflicts_with = "reorg", requires = "standby")]
    reject: bool,
    /// Abandon every slot after so many seconds, and time the redo while the sends go on.
    #[arg(long, conflicts_with_all = ["finalize", "reorg", "reject"])]
    reorg_at: Option<f64>,
    /// Check one frame in this many against serial execution.
    #[arg(long, default_value_t = 25)]
    check_every: usize,
    /// Omitted: a fresh one.
    #[arg(long)]
    seed: Option<u32>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let args = Args::parse();
    let seed = args.seed.unwrap_or_else(rand::random);
    let given = match &args.workload {
        Some(file) => Workload::read(file).unwrap(),
        None => Workload::parse(include_str!("../../../../workloads/tidewater.toml")).unwrap(),
    };
    let mut workload = Workload { seed: seed.into(), users: args.users.unwrap_or(given.users), ..given };
    workload.phases.sort_by(|a, b| b.rate.total_cmp(&a.rate));
    workload.phases.truncate(1);
    workload.set_rate(args.rate);
    workload.set_seconds(args.seconds);
    let preparers = rayon::ThreadPoolBuilder::new().build().unwrap();
    let Market { params, lanes, genesis } = preparers.install(|| Market::open(workload, args.gateways));
    let genesis = Arc::new(genesis);
    drop(preparers);

    drop(black_box(vec![vec![1u8; 1 << 20]; args.touch_mib]));
    let recorder = PrometheusBuilder::new().set_quantiles(&[0.5, 0.99]).unwrap().install_recorder().unwrap();
    // Threads inherit their maker's cores.
    let allowed = sched_getaffinity(None).unwrap();
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)));
    if args.pin {
        confine(&cores[..args.threads]);
    }
    let [builder, standby] = ["builder", "standby"].map(|name| runtime(name, 4));
    if args.pin {
        confine(&cores[args.threads..]);
    }
    let roles = [(Role::Chain, 1), (Role::Log, 3), (Role::Builder, 2), (Role::Gateway, 1)];
    let mut nodes = roles.map(|(role, count)| specs(role, count)).concat();
    nodes[0].shards = params.all_chains().iter().flat_map(|chain| Shard::all(chain, 0)).collect();
    for node in nodes.iter_mut().filter(|node| node.role == Role::Builder) {
        (node.threads, node.cache_mib) = (args.threads, args.cache_mib);
    }
    let cluster = TestCluster::new(params.clone(), nodes);
    let log = runtime("log", 4).spawn(TestLog::start_in(cluster, Tuning::default())).await.unwrap();
    let (others, delay) = (runtime("stand-ins", 4), Duration::from_millis(args.read_ms));
    let (log, store) =
        (Arc::new(log), Arc::new(Store { genesis: genesis.clone(), slots: Default::default() }));
    others.spawn(store.clone().serve(log.nodes.node("chain-0"), delay));
    let mut verifier = JoinSet::new();
    if args.finalize {
        others.spawn(store.follow(log.client("gateway-0").follow(Select::Frames)));
        let log = log.clone();
        verifier.spawn(async move { stream::iter(1..).for_each(|slot| log.verify_all(slot)).await });
    }
    // No verifier sets a pace.
    let mut tuning = flotilla_lanes::Tuning { least_pace: 1e15, ..Default::default() };
    [tuning.calm.deadline, tuning.recovering.deadline] = [Duration::from_secs(60); 2];
    builder.spawn(flotilla_builder::run_tuned(log.nodes.node("builder-0"), None, tuning));
    let mut follower = log.client("gateway-0").follow(Select::Frames);
    let epoch = first_epoch(&mut follower).await;
    if args.standby {
        standby.spawn(flotilla_builder::run_tuned(log.nodes.node("builder-1"), None, tuning));
    }

    eprintln!("sending");
    let (start, cpu_before) = (Instant::now(), cpu_times());
    let window = Arc::new(Semaphore::new(args.in_flight));
    for (session, lane) in (0..).zip(&lanes) {
        let builder = log.nodes.node("gateway-0").net.peer(log.nodes.cluster.node("builder-0").unwrap());
        others.spawn(send(builder, epoch, session, lane.clone(), start, window.clone()));
    }
    if let Some(at) = args.reorg_at {
        others.spawn(time_redo(log.clone(), start + Duration::from_secs_f64(at)));
    }
    let until = start + Duration::from_secs_f64(args.seconds);
    let first = RecordHeader::genesis(&params).child(0, 0);
    let frames = gather(&mut follower, first, until, &recorder, &window).await;
    let (cpu_after, metrics) = (cpu_times(), recorder.render());

    let audit = audit::audit(&params, &genesis, &frames, args.check_every);
    let wait = |(due, sent): &(Duration, Submission)| {
        let receipt = audit.receipts.get(&sent.hash)?;
        (*due >= WARM_UP).then(|| *receipt - (start + *due))
    };
    let mut waits: Vec<_> = lanes.iter().flatten().filter_map(wait).collect();
    waits.sort_unstable();
    let [median, p90, p99] = [50, 90, 99].map(|percent| waits[waits.len() * percent / 100]);
    let (sent, executed) = (lanes.iter().map(Vec::len).sum::<usize>(), audit.receipts.len());
    let warm = audit.receipts.values().filter(|at| **at >= start + WARM_UP).count();
    let rate = warm as f64 / (frames[frames.len() - 1].2 - start - WARM_UP).as_secs_f64();

    print_metrics(&metrics);
    print_cpu(&cpu_before, cpu_after, executed);
    let (reverted, replayed) = (audit.reverted, audit.replayed);
    println!(
        "seed {seed}: {executed} of {sent} executed, {reverted} reverted, {replayed} replayed and equal"
    );
    println!(
        "{rate:.0} tx/s in {} frames; wait p50 {median:.1?}, p90 {p90:.1?}, p99 {p99:.1?}",
        frames.len()
    );
    if args.reorg || args.reject {
        let (start, cpu_before) = (Instant::now(), cpu_times());
        abandon_all(&log, args.reject).await;
        let open = loop {
            if let (_, Event::Reorg(reorg)) = follower.next().await {
                break reorg.open.clone();
            }
        };
        let frames = gather(&mut follower, open, start + WARM_UP, &recorder, &window).await;
        print_metrics(&recorder.render());
        print_cpu(&cpu_before, cpu_times(), executed);
        let redone = audit::audit(&params, &genesis, &frames, args.check_every).receipts.len();
        let took = frames[frames.len() - 1].2 - start;
        let rate = redone as f64 / took.as_secs_f64();
        println!("{redone} of {executed} redone in {took:.2?} and {} frames: {rate:.0} tx/s", frames.len());
        println!("the first frame came after {:.2?}", frames[0].2 - start);
    }
    // The nodes are still running, and need not be stopped in order.
    verifier.shutdown().await;
    drop(log);
    std::process::exit(0);
}

async fn time_redo(log: Arc<TestLog>, at: Instant) {
    let mut follower = log.client("gateway-0").follow(Select::Frames);
    _ = timeout_at(at.into(), async {
        loop {
            follower.next().await;
        }
    })
    .await;
    let (start, cpu_before) = (Instant::now(), cpu_times());
    abandon_all(&log, false).await;
    let (mut total, mut cursor, mut included, mut first) = (None, 0, 0, None);
    while total.is_none_or(|total| cursor < total) {
        match follower.next().await.1 {
            Event::Reorg(reorg) => total = Some(reorg.redo.transactions()),
            Event::Frame(frame) if total.is_some() => {
                (cursor, included) = (frame.header.redo_cursor, included + frame.header.transactions());
                first.get_or_insert(start.elapsed());
            }
            _ => {}
        }
    }
    let (took, passed) = (start.elapsed(), included - cursor);
    print_cpu(&cpu_before, cpu_times(), cursor as usize);
    let rate = cursor as f64 / took.as_secs_f64();
    println!(
        "{cursor} redone in {took:.2?}: {rate:.0} tx/s, and {passed} passed; the first after {first:.2?}"
    );
}

async fn abandon_all(log: &TestLog, by_rejection: bool) {
    let operator = log.operator();
    if by_rejection {
        let record = operator.header(1).await.unwrap().expect("a slot is sealed").header.hash();
        for name in ["verifier-0", "verifier-1"] {
            log.verifier(name).reject(1, record, true, "asked to").await.unwrap();
        }
    } else {
        operator.reorg(operator.status().await.unwrap().sealed, Vec::new()).await.unwrap();
    }
}

/// The frames that come before `until`, and after that until they stop.
async fn gather(
    follower: &mut Follower,
    mut slot: SlotEnv,
    mut until: Instant,
    recorder: &PrometheusHandle,
    window: &Semaphore,
) -> Vec<Seen> {
    let mut frames = Vec::new();
    while let Ok((_, event)) = timeout_at((until + QUIET).into(), follower.next()).await {
        match event {
            Event::Frame(frame) => {
                recorder.run_upkeep();
                window.add_permits(frame.header.parts.iter().map(|part| part.totals.home as usize).sum());
                frames.push((frame, slot.clone(), Instant::now()));
                until = until.max(Instant::now());
            }
            Event::Reorg(reorg) => (slot, frames) = (reorg.open.clone(), Vec::new()),
            Event::Sealed { next, .. } if next.branch == slot.branch => slot = next.clone(),
            _ => {}
        }
    }
    frames
}

fn print_metrics(metrics: &str) {
    let mut lines: Vec<_> =
        metrics.lines().filter_map(|line| line.strip_prefix("flotilla_builder_")).collect();
    lines.sort_unstable();
    lines.into_iter().for_each(|line| println!("{line}"));
}

fn print_cpu(before: &BTreeMap<String, Duration>, after: BTreeMap<String, Duration>, transactions: usize) {
    for (name, time) in after {
        let used = time.saturating_sub(before.get(&name).copied().unwrap_or_default());
        println!(
            "{name:>16}: {:5.1} µs of CPU a transaction",
            used.as_secs_f64() * 1e6 / transactions as f64
        );
    }
}

async fn first_epoch(follower: &mut Follower) -> Epoch {
    loop {
        if let Event::Epoch(lease) | Event::CaughtUp { lease, .. } = follower.next().await.1
            && lease.holder.is_some()
        {
            return lease.epoch;
        }
    }
}

async fn send(builder: Peer, epoch: Epoch, session: u64, lane: Lane, start: Instant, window: Arc<Semaphore>) {
    let mut lane = lane.into_iter().peekable();
    let batches = (0..).map_while(|sequence: u32| {
        lane.peek()?;
        let until = BATCH_INTERVAL * (sequence + 1) + Duration::from_millis(session);
        let due = std::iter::from_fn(|| lane.next_if(|(due, _)| *due <= until));
        let transactions = due.map(|(_, submission)| submission).collect();
        Some((start + until, transactions))
    });
    let admit = async |(due, transactions): (Instant, Vec<Submission>)| {
        sleep_until(due.into()).await;
        window.acquire_many(transactions.len() as u32).await.unwrap().forget();
        transactions
    };
    let (mut batches, mut stream) =
        (std::pin::pin!(stream::iter(batches).then(admit).fuse()), builder.stream(&Open { epoch, session }));
    loop {
        tokio::select! {
            Some(transactions) = batches.next(), if stream.has_room() => stream.send(&Up::Batch { counted_at: None, transactions }),
            _ = stream.signal() => {}
        }
    }
}

fn confine(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    sched_setaffinity(None, &set).expect("the machine has more cores than the builder has threads");
}

fn runtime(name: &str, threads: usize) -> &'static Runtime {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let keep_alive = Duration::from_secs(3600);
    runtime.worker_threads(threads).thread_name(name).thread_keep_alive(keep_alive).enable_all();
    Box::leak(runtime.build().unwrap().into())
}

/// Numbered threads count together.
fn cpu_times() -> BTreeMap<String, Duration> {
    let mut times = BTreeMap::<_, Duration>::new();
    for thread in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
        let read = |file| std::fs::read_to_string(thread.path().join(file)).unwrap_or_default();
        let nanoseconds = read("schedstat").split(' ').next().and_then(|text| text.parse().ok());
        let name = read("comm").trim_end_matches(|letter: char| !letter.is_alphabetic()).into();
        *times.entry(name).or_default() += Duration::from_nanos(nanoseconds.unwrap_or(0));
    }
    times
}
