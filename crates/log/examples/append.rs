//! Measures the time from appending a frame until a follower on another node has it, with every node on its own
//! threads of this process, on real sockets and disks. Parts are random bytes, with a Zipf share for each of 64 chains.
//!
//! `cargo run --release -p flotilla-log --example append -- ARGS`, where the optional arguments are
//! MB/s, the frame interval in ms, seconds, log nodes, threads for each, readers, and the cache in MiB.
//!
//! Each reader follows records and reads one chain's block of each, as a chain node does.

use flotilla_log::{
    Select,
    server::Tuning,
    testing::{TestLog, made_up_frame},
};
use flotilla_net::testing::{TestCluster, specs};
use flotilla_protocol::{ChainSet, Event, Params, RecordHeader, Tip, cluster::Role};
use rand::RngExt;
use std::{sync::Arc, time::Duration};
use tokio::{
    runtime::Runtime,
    time::{Instant, sleep_until},
};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut given = std::env::args().skip(1).map(|text| text.parse().expect("a number"));
    let [rate, interval_ms, seconds, nodes, threads, readers, cache_mib] =
        [25, 8, 20, 3, 2, 0, 256].map(|default: u32| given.next().unwrap_or(default));
    let (interval, frames) = (Duration::from_millis(interval_ms.into()), seconds * 1000 / interval_ms);

    let params = Params::default();
    let mut all = [
        specs(Role::Log, nodes as usize),
        specs(Role::Builder, 1),
        specs(Role::Gateway, 3),
        specs(Role::Chain, readers as usize),
    ]
    .concat();
    all.iter_mut().skip(3).for_each(|node| node.voter = false);
    all.iter_mut().for_each(|node| node.cache_mib = cache_mib.into());
    let mut log = TestLog::stopped(TestCluster::new(params.clone(), all), Tuning::default());
    for node in log.nodes.cluster.clone().with_role(Role::Log) {
        let _inside = runtime("log", threads).enter();
        log.start_node(&node.name);
    }
    for name in ["gateway-1", "gateway-2"] {
        let client = log.client(name);
        runtime("client", 1).spawn(async move {
            let mut follower = client.follow(Select::Frames);
            loop {
                follower.next().await;
            }
        });
    }
    let reader_runtime = runtime("client", 2);
    for (node, chain) in log.nodes.cluster.with_role(Role::Chain).zip(params.all_chains().iter().cycle()) {
        let client = log.client(&node.name);
        reader_runtime.spawn(async move {
            let mut follower = client.follow(Select::Records { after: 0 });
            loop {
                if let Event::Sealed { record, .. } = follower.next().await.1 {
                    let (slot, hash) = (record.slot(), record.hash());
                    while let Err(error) = client.read_record(slot, hash, ChainSet::only(chain)).await {
                        eprintln!("a reader tries again: {error}");
                    }
                }
            }
        });
    }
    let (log, builder_runtime) = (Arc::new(log), runtime("client", 1));
    let (leader, builder) = (log.leader().await, log.client("builder-0"));
    let mut follower = log.client("gateway-0").follow(Select::Frames);
    let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
    let mut noise = vec![0; (rate * interval_ms * 1000) as usize];
    rand::rng().fill(&mut noise[..]);
    let noise = bytes::Bytes::from(noise);

    let (start, mut expected) = (Instant::now() + Duration::from_secs(1), tip.clone());
    let (cpu_before, verifier) = (log_cpu_time(), log.clone());
    let appending = builder_runtime.spawn(async move {
        let epoch = builder.take_epoch(0).await.expect("an epoch").epoch;
        let appender = builder.appender(epoch);
        for number in 1..=frames {
            sleep_until(start + interval * number).await;
            let share = |rank: usize| (noise.len() as f64 / 4.744 / rank as f64) as usize;
            let parts =
                params.all_chains().iter().map(|chain| (chain, noise.slice(..share(chain.index() + 1))));
            appender.frame(made_up_frame(&mut tip, epoch, 0, parts)).await.expect("an append");
            if number % (2500 / interval_ms) == 0 {
                appender.seal(tip.position(), 0).await.expect("a seal");
                let (slot, verifier) = (tip.seal(0).slot(), verifier.clone());
                tokio::spawn(async move { verifier.verify_all(slot).await });
            }
        }
        appender.flush().await.expect("a commit");
        tip
    });
    let mut waits = Vec::new();
    while waits.len() < frames as usize {
        match follower.next().await.1 {
            Event::Frame(frame) => {
                waits.push((start + interval * (waits.len() as u32 + 1)).elapsed());
                expected.extend(&frame.header).expect("frames arrive in order");
            }
            Event::Sealed { .. } => drop(expected.seal(0)),
            _ => {}
        }
    }
    let appended = appending.await.expect("no panic");
    assert!(
        expected == appended || expected.seal(0).hash() == appended.env().parent,
        "the follower saw other frames"
    );
    waits.sort();
    let at = |share: f64| waits[((waits.len() - 1) as f64 * share) as usize];
    println!(
        "{rate} MB/s, a frame every {interval_ms} ms, {nodes} log nodes: p50 {:.1?}, p99 {:.1?}, max {:.1?}; log nodes used {:.2} cores; leader kept: {}",
        at(0.5),
        at(0.99),
        at(1.0),
        (log_cpu_time() - cpu_before).as_secs_f64() / start.elapsed().as_secs_f64(),
        leader == log.leader().await,
    );
}

fn runtime(name: &str, threads: u32) -> &'static Runtime {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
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
