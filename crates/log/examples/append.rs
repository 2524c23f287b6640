//! Measures the time from appending a frame until a follower on another node has it, with every node in this
//! process, on real sockets and disks. Parts are random bytes, with a Zipf share for each of 64 chains.
//!
//! `cargo run --release -p flotilla-log --example append -- [MB/s] [frame interval in ms] [seconds] [log nodes]`

use flotilla_log::{
    Select,
    server::Tuning,
    testing::{TestLog, made_up_frame},
};
use flotilla_net::testing::{TestCluster, specs};
use flotilla_protocol::{Event, Params, RecordHeader, Tip, cluster::Role};
use rand::RngExt;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until};

#[tokio::main(worker_threads = 8)]
async fn main() {
    let argument =
        |place, default| std::env::args().nth(place).map_or(default, |text| text.parse().expect("a number"));
    let [rate, interval_ms, seconds, nodes]: [u32; 4] =
        [argument(1, 25), argument(2, 5), argument(3, 20), argument(4, 3)];
    let (interval, frames) = (Duration::from_millis(interval_ms.into()), seconds * 1000 / interval_ms);

    let params = Params::default();
    let mut all =
        [specs(Role::Log, nodes as usize), specs(Role::Builder, 1), specs(Role::Gateway, 1)].concat();
    all.iter_mut().skip(3).for_each(|node| node.voter = false);
    let log = Arc::new(TestLog::start_in(TestCluster::new(params.clone(), all), Tuning::default()).await);
    let builder = log.client("builder-0");
    let epoch = builder.take_epoch(0).await.expect("an epoch").epoch;
    let (appender, mut follower) = (builder.appender(epoch), log.client("gateway-0").follow(Select::Frames));
    let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
    let mut noise = vec![0; (rate * interval_ms * 1000) as usize];
    rand::rng().fill(&mut noise[..]);
    let (noise, leader) = (bytes::Bytes::from(noise), log.leader().await);

    let (start, mut expected) = (Instant::now() + Duration::from_secs(1), tip.clone());
    let (cpu_before, verifier) = (cpu_time(), log.clone());
    let appending = tokio::spawn(async move {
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
        "{rate} MB/s, a frame every {interval_ms} ms, {nodes} log nodes: p50 {:.1?}, p99 {:.1?}, max {:.1?}; {:.2} cores; leader kept: {}",
        at(0.5),
        at(0.99),
        at(1.0),
        (cpu_time() - cpu_before).as_secs_f64() / start.elapsed().as_secs_f64(),
        leader == log.leader().await,
    );
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().expect("a positive time")
}
