//! Measures the time from appending a frame until followers on other nodes have it, while records are being read.
//!
//! `cargo run --release -p flotilla-log --example append -- sockets|links ARGS`
//!
//! `sockets` runs every node on its own threads of this process, on real sockets and disks, and shows CPU time.
//! `links` runs them on simulated small machines, and shows what the network allows. The optional arguments are the
//! fields of [`Options`].

mod links;
mod stream;

use flotilla_log::LogClient;
use flotilla_log_server::{
    server::{Host, Tuning, run_on},
    testing::TestLog,
};
use flotilla_net::{
    Caller, Node,
    testing::{TestCluster, cluster, specs},
};
use flotilla_protocol::{
    Params,
    cluster::{NodeSpec, Role},
};
use links::{Links, SlowDisk};
use std::{sync::Arc, time::Duration};
use tokio::runtime::{Builder, Handle, Runtime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, Debug)]
struct Options {
    /// In MB/s.
    rate: u32,
    interval_ms: u32,
    seconds: u32,
    log_nodes: u32,
    followers: u32,
    /// Each reads some chains of every record, as a chain node does. Together they read it four times, or more
    /// if there are over 256.
    readers: u32,
    /// From one simulated machine to another, in MB/s.
    pair_rate: u32,
    /// From the simulated builder to all others, in MB/s.
    builder_rate: u32,
    /// The mean of a random delay on each simulated message.
    jitter_us: u32,
    lost_per_mille: u32,
    /// The mean of a further delay on each message to or from the last log node.
    slow_node_us: u32,
}

fn main() {
    let mut given = std::env::args().skip(1);
    let simulated = given.next().is_some_and(|mode| mode == "links");
    let mut number = |default| given.next().map_or(default, |text| text.parse().expect("a number"));
    let [rate, interval_ms, seconds, log_nodes, followers, readers, pair_rate] =
        [16, 8, 8, 3, 3, 32, 70].map(&mut number);
    let [builder_rate, jitter_us, lost_per_mille, slow_node_us] = [400, 0, 0, 0].map(&mut number);
    let options = Options {
        rate,
        interval_ms,
        seconds,
        log_nodes,
        followers,
        readers,
        pair_rate,
        builder_rate,
        jitter_us,
        lost_per_mille,
        slow_node_us,
    };
    println!("{options:?}");

    let counts = [
        (Role::Log, options.log_nodes),
        (Role::Builder, 1),
        (Role::Gateway, followers),
        (Role::Chain, readers),
        (Role::Verifier, 1),
    ];
    let mut nodes = counts.map(|(role, count)| specs(role, count as usize)).concat();
    nodes.iter_mut().skip(if log_nodes < 5 { 3 } else { 5 }).for_each(|node| node.voter = false);
    nodes.iter_mut().for_each(|node| node.cache_mib = 1024);
    let runtime =
        Builder::new_current_thread().enable_all().start_paused(simulated).build().expect("a runtime");
    match simulated {
        true => runtime.block_on(on_links(options, nodes)),
        false => runtime.block_on(on_sockets(options, nodes)),
    }
}

async fn on_links(options: Options, nodes: Vec<NodeSpec>) {
    let (cluster, links) = (Arc::new(cluster(Params::default(), nodes)), Links::new(options));
    for spec in cluster.with_role(Role::Log).cloned() {
        let (net, links) = (links.connect(Caller::node(&spec)), links.clone());
        let node = Node::new(spec, &cluster, "".into(), net);
        tokio::spawn(async move {
            let host = Host {
                disk: Arc::new(SlowDisk),
                archive: None,
                has_chain_nodes: false,
                has_started: false,
                tuning: Tuning::default(),
            };
            let serve = |router| {
                links.listen(&node.spec.name, router);
                std::future::pending()
            };
            run_on(&node, host, serve).await.expect("a log node halted");
        });
    }
    let client = |name: &str| {
        let net = links.connect(Caller::node(cluster.node(name).expect("a node")));
        (LogClient::new(&net, cluster.clone()), Handle::current())
    };
    stream::measure(options, client).await;
    let seconds = u64::from(options.seconds);
    for ((role, method), (messages, bytes)) in links.traffic.lock().iter() {
        let share = (bytes / seconds) as f64 / 1e6 / f64::from(options.rate);
        if *messages > 50 * seconds || share > 0.01 {
            println!(
                "{role:>8} {method:<16} {:5} messages/s, {share:5.2} times the frames",
                messages / seconds
            );
        }
    }
}

async fn on_sockets(options: Options, nodes: Vec<NodeSpec>) {
    let mut log = TestLog::stopped(TestCluster::new(Params::default(), nodes), Tuning::default());
    for node in log.nodes.cluster.clone().with_role(Role::Log) {
        let _inside = runtime("log", 2).enter();
        log.start_node(&node.name);
    }
    let (leader, readers) = (log.leader().await, runtime("client", 2));
    let client = |name: &str| {
        let runtime = if name.starts_with("chain") { readers } else { runtime("client", 1) };
        (log.client(name), runtime.handle().clone())
    };
    let cpu_before = log_cpu_time();
    stream::measure(options, client).await;
    let cores = (log_cpu_time() - cpu_before).as_secs_f64() / f64::from(options.seconds);
    println!("log nodes used {cores:.2} cores; leader kept: {}", leader == log.leader().await);
}

fn runtime(name: &str, threads: u32) -> &'static Runtime {
    let mut runtime = Builder::new_multi_thread();
    Box::leak(
        runtime
            .worker_threads(threads as usize)
            .thread_name(name)
            .enable_all()
            .build()
            .expect("a runtime")
            .into(),
    )
}

/// Of the log nodes' threads that are still alive, as Linux counts it.
fn log_cpu_time() -> Duration {
    let of_thread = |thread: std::fs::DirEntry| {
        let read = |file| std::fs::read_to_string(thread.path().join(file)).ok();
        read("comm").filter(|name| name.trim() == "log")?;
        read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    };
    std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(of_thread).sum()
}
