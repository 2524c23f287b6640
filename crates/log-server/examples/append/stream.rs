//! A builder, its followers and the readers of its records, on any log.

use crate::Options;
use flotilla_log::{Follower, LogClient, Select};
use flotilla_log_server::testing::{made_up_frame, made_up_verdicts};
use flotilla_protocol::{ChainSet, Event, Params, RecordHeader, Tip};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use std::{sync::Arc, time::Duration};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep_until},
};

const SLOT_MS: u32 = 2500;

/// Runs the stream, checks what arrives, and prints the waits. `client` gives a node's client, and where it runs.
pub async fn measure(options: Options, client: impl Fn(&str) -> (LogClient, Handle)) {
    let start = Instant::now() + Duration::from_secs(2);
    let reads = Arc::new(Mutex::new(Vec::new()));
    let readers_a_copy = (options.readers / 4).clamp(1, 64);
    for reader in 0..options.readers {
        let (log, runtime) = client(&format!("chain-{reader}"));
        let chains = Params::default().all_chains().iter().skip((reader % readers_a_copy) as usize);
        runtime.spawn(read(log, chains.step_by(readers_a_copy as usize).collect(), reads.clone()));
    }
    let (log, runtime) = client("verifier-0");
    runtime.spawn(verify(log));
    let followers: Vec<_> = (0..options.followers)
        .map(|number| {
            let (log, runtime) = client(&format!("gateway-{number}"));
            runtime.spawn(follow(log, options, start))
        })
        .collect();
    let (log, runtime) = client("builder-0");
    let appended = runtime.spawn(build(log, options, start)).await.expect("no panic");

    let mut waits = Vec::new();
    for follower in join_all(followers).await {
        let (seen, more) = follower.expect("no panic");
        assert!(seen == appended, "a follower saw other frames");
        waits.extend(more);
    }
    summarise("append to follower", &mut waits);
    summarise("reading a record", &mut reads.lock());
}

fn summarise(what: &str, waits: &mut [Duration]) {
    waits.sort();
    let at =
        |share: f64| waits.get(((waits.len() as f64 - 1.0) * share) as usize).copied().unwrap_or_default();
    println!("{what}: p50 {:.1?}, p99 {:.1?}, max {:.1?}", at(0.5), at(0.99), at(1.0));
}

fn first_slot() -> Tip {
    let params = Params::default();
    Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains)
}

impl Options {
    fn frames(&self) -> u32 {
        self.seconds * 1000 / self.interval_ms
    }

    fn due(&self, start: Instant, frame: u32) -> Instant {
        start + Duration::from_millis((self.interval_ms * frame).into())
    }
}

/// Parts are random bytes, with a Zipf share for each of 64 chains.
async fn build(log: LogClient, options: Options, start: Instant) -> Tip {
    let mut noise = vec![0; (options.rate * options.interval_ms * 1000) as usize];
    rand::rng().fill(&mut noise[..]);
    let (noise, mut tip) = (bytes::Bytes::from(noise), first_slot());
    let epoch = log.take_epoch(0).await.expect("an epoch").epoch;
    let appender = log.appender(epoch);
    for number in 0..options.frames() {
        sleep_until(options.due(start, number)).await;
        if number > 0 && number % (SLOT_MS / options.interval_ms) == 0 {
            appender.seal(tip.plain_seal(0)).await.expect("a seal");
            tip.seal(0);
        }
        let share = |rank: usize| (noise.len() as f64 / 4.744 / rank as f64) as usize;
        let chains = Params::default().all_chains().iter();
        let parts = chains.map(|chain| (chain, noise.slice(..share(chain.index() + 1))));
        appender.frame(made_up_frame(&mut tip, epoch, 0, parts)).await.expect("an append");
    }
    appender.flush().await.expect("a commit");
    tip
}

async fn follow(log: LogClient, options: Options, start: Instant) -> (Tip, Vec<Duration>) {
    let (mut follower, mut tip, mut waits) = (log.follow(Select::Frames), first_slot(), Vec::new());
    while waits.len() < options.frames() as usize {
        match follower.next().await.1 {
            Event::Frame(frame) => {
                waits.push(options.due(start, waits.len() as u32).elapsed());
                tip.extend(&frame.header).expect("frames arrive in order");
            }
            Event::Sealed { .. } => drop(tip.seal(0)),
            _ => {}
        }
    }
    (tip, waits)
}

async fn next_record(follower: &mut Follower) -> Arc<RecordHeader> {
    loop {
        if let Event::Sealed { record, .. } = follower.next().await.1 {
            return record;
        }
    }
}

async fn read(log: LogClient, chains: ChainSet, waits: Arc<Mutex<Vec<Duration>>>) {
    let mut follower = log.follow(Select::Records { after: 0 });
    loop {
        let (record, sealed) = (next_record(&mut follower).await, Instant::now());
        while let Err(error) = log.read_record(record.slot(), record.hash(), chains).await {
            eprintln!("a reader tries again: {error}");
        }
        waits.lock().push(sealed.elapsed());
    }
}

async fn verify(log: LogClient) {
    let mut follower = log.follow(Select::Records { after: 0 });
    loop {
        log.post_verdicts(made_up_verdicts(&*next_record(&mut follower).await)).await.expect("verdicts");
    }
}
