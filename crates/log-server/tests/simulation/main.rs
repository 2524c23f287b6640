//! Seeded simulation of the real log: its Raft, journals, ledger, repair, archive and client.
//!
//! `SEEDS=0..10000` chooses the seeds. Tokio orders some wake-ups at random, and can be seeded only when built
//! with `--cfg tokio_unstable`. With that flag, a seed repeats its run exactly.

#![allow(unexpected_cfgs, reason = "tokio_unstable is Tokio's own flag")]

mod actors;
mod archive;
mod backlog;
mod bodies;
mod dice;
mod disk;
mod doubt;
mod handover;
mod members;
mod network;
mod oracle;
mod os;
mod power;
mod progress;
mod pushes;
mod reboots;
mod rejoin;
mod repair;
mod replica;
mod slow_links;
mod storm;
mod stream;
mod tails;
mod vouches;
mod world;

use dice::Dice;
use flotilla_log::LogClient;
use flotilla_log_server::server::Tuning;
use flotilla_net::Caller;
use flotilla_protocol::{Holder, Placement, Shard, cluster::Role};
use network::Name;
use rayon::prelude::*;
use std::{
    collections::{BTreeMap, HashSet},
    hash::{DefaultHasher, Hash, Hasher},
    ops::Range,
    panic::resume_unwind,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, UNIX_EPOCH},
};
use tokio::time::{Instant, sleep};
use world::World;

/// Runs on a new thread, whose randomness and clocks depend on the seed alone.
fn simulate<T: Send>(seed: u64, scenario: impl AsyncFnOnce(Dice) -> T + Send) -> T {
    let run = || {
        os::seed_entropy(seed);
        let mut builder = tokio::runtime::Builder::new_current_thread();
        #[cfg(tokio_unstable)]
        builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
        let is_alone = Arc::new(AtomicBool::new(true));
        let flag = is_alone.clone();
        builder.on_thread_start(move || flag.store(false, Relaxed));
        let outcome = builder.enable_time().start_paused(true).build().unwrap().block_on(async {
            os::simulate_wall_clock();
            scenario(Dice::new(seed)).await
        });
        assert!(is_alone.load(Relaxed), "`spawn_blocking` started a thread, so the seed may not repeat");
        outcome
    };
    thread::scope(|scope| scope.spawn(run).join()).unwrap_or_else(|panic| resume_unwind(panic))
}

fn seeds(default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("SEEDS") else { return default };
    let (start, end) = text.split_once("..").expect("SEEDS looks like 0..100");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Runs all seeds on all cores, and names those that fail.
fn for_seeds<T: Send>(seeds: Range<u64>, scenario: impl AsyncFn(Dice) -> T + Sync) -> Vec<T> {
    let run = |seed| {
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| simulate(seed, &scenario)))
            .map_err(|_| seed)
            .inspect_err(|seed| eprintln!("seed {seed} failed"))
    };
    let results: Vec<_> = seeds.into_par_iter().map(run).collect();
    let failed: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    assert!(failed.is_empty(), "failed seeds: {failed:?}");
    results.into_iter().flatten().collect()
}

/// Gives the rare paths reached, and a digest of all traffic and disks.
async fn storms(dice: Dice) -> (BTreeMap<&'static str, u64>, u64) {
    let (voters, others) = dice.pick(&[(3, 0), (3, 0), (3, 2), (5, 0), (5, 1)]);
    let world = storms_in(World::new(dice, voters, others)).await;
    let marks = world.oracle.lock().marks.clone();
    let mut digest = DefaultHasher::new();
    (world.net.trace(), world.backups()).hash(&mut digest);
    (marks, digest.finish())
}

async fn storms_in(mut world: World) -> World {
    let mut backups = BTreeMap::new();
    for _ in 0..2 {
        storm::blow(&mut world, &mut backups).await.assert_required(&world);
        world.settle().await;
        backups = world.backups();
    }
    world
}

#[test]
fn promises_hold_through_storms_of_faults() {
    let mut reached = BTreeMap::<_, u64>::new();
    let runs = for_seeds(seeds(0..200), storms);
    runs.iter().flat_map(|(marks, _)| marks).for_each(|(path, _)| *reached.entry(*path).or_default() += 1);
    println!("runs that reached each path: {reached:#?}");
    let rare =
        ["an old disk", "a wrong record was dropped", "a reorg landed inside a redo", "a redo was resumed"];
    assert!(runs.len() < 100 || rare.iter().all(|path| reached.contains_key(path)));
    // Each vouch has been judged. About one run in 100 needs one, and the rest must test the log without an operator.
    let vouched = reached.get(oracle::VOUCHED).copied().unwrap_or(0);
    assert!(runs.len() < 100 || 20 * vouched <= runs.len() as u64, "{vouched} runs needed a vouch");
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs --cfg tokio_unstable in RUSTFLAGS, as in CI")]
fn a_seed_repeats_its_run_exactly() {
    assert_eq!(for_seeds(seeds(0..4), storms), for_seeds(seeds(0..4), storms));
}

#[test]
fn a_seed_decides_the_random_numbers_the_order_of_hash_maps_and_the_time_of_day() {
    let observe = async |_| {
        let started = UNIX_EPOCH.elapsed().unwrap();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(UNIX_EPOCH.elapsed().unwrap() - started, Duration::from_secs(60));
        (rand::random::<u128>(), Vec::from_iter(HashSet::<u8>::from_iter(0..100)), started)
    };
    let [first, other, again] = [0, 1, 0].map(|seed| simulate(seed, observe));
    assert_eq!(first, again);
    assert!(first.0 != other.0 && first.1 != other.1);
}

/// In simulated time, so the machine's load does not matter.
#[test]
fn a_standby_takes_over_in_two_seconds_though_the_leader_fails_too() {
    let mut gaps = for_seeds(seeds(0..60), async |dice| {
        let mut world = World::new(dice.clone(), dice.pick(&[3, 5]), 0);
        world.oracle.lock().careful = true;
        world.wait_for("a final slot", |status| status.finalized > 0).await;
        sleep(dice.millis(500)).await;
        let status = world.wait_for("a builder", |_| true).await;
        let victims: [Name; 2] = [status.leader.into(), status.lease.holder.unwrap().into()];
        let kind = dice.below(3);
        for victim in &victims {
            match kind {
                0 => world.cut_power(victim),
                1 => drop(world.net.weather.lock().paused.insert(victim.clone())),
                _ => {
                    let both_ways = |other: Name| [(victim.clone(), other.clone()), (other, victim.clone())];
                    world.net.weather.lock().cuts.extend(world.names().into_iter().flat_map(both_ways));
                }
            }
        }
        let failed_at = Instant::now();
        sleep(Duration::from_secs(2)).await;
        let resumed = world.oracle.lock().first_frames.get(&(status.lease.epoch + 1)).copied();
        let gap = resumed.expect("no frame from a standby within 2 s") - failed_at;
        world.settle().await;
        gap
    });
    gaps.sort();
    println!("takeover: median {:?}, slowest {:?}", gaps[gaps.len() / 2], gaps[gaps.len() - 1]);
}

#[test]
fn slow_disks_cause_no_election_and_no_takeover() {
    for_seeds(seeds(0..20), async |dice| {
        let world = World::new(dice, 3, 0);
        world.oracle.lock().careful = true;
        let before = world.wait_for("a final slot", |status| status.finalized > 0).await;
        world.disks.values().for_each(|platter| platter.lock().sync_ms = 700);
        sleep(Duration::from_secs(15)).await;
        world.calm();
        let after = world.wait_for("the leader", |_| true).await;
        assert_eq!((after.leader, after.lease), (before.leader, before.lease));
        assert!(after.sealed > before.sealed);
    });
}

#[test]
fn slow_disks_still_elect_a_leader() {
    for_seeds(seeds(0..20), async |dice| {
        let mut world = World::new(dice.clone(), dice.pick(&[3, 5]), 0);
        world.oracle.lock().careful = true;
        let before = world.wait_for("a final slot", |status| status.finalized > 0).await;
        world.disks.values().for_each(|platter| platter.lock().sync_ms = 900);
        sleep(Duration::from_secs(2)).await;
        world.cut_power(&before.leader.into());
        let died = Instant::now();
        world.wait_for("a leader", |_| true).await;
        assert!(died.elapsed() < Duration::from_secs(15), "{:?}", died.elapsed());
    });
}

#[test]
fn syncs_that_always_take_nearly_a_second_cost_an_election_one_round() {
    let mut gaps = for_seeds(seeds(0..24), async |dice| {
        let mut world = World::with_snapshots(dice.clone(), 3, 0, &[Tuning::default().snapshot_entries]);
        world.oracle.lock().careful = true;
        let before = world.wait_for("a final slot", |status| status.finalized > 0).await;
        let followers = Vec::from_iter(world.disks.keys().filter(|name| ***name != *before.leader));
        let slow = dice.pick(&[&followers[..1], &followers[1..], &followers[..]]);
        let lag_ms = dice.pick(&[800, 900, 980]);
        slow.iter().for_each(|name| world.disks[*name].lock().lag_ms = lag_ms);
        sleep(Duration::from_secs(3) + dice.millis(1000)).await;
        world.cut_power(&before.leader.into());
        let died = Instant::now();
        world.wait_for("a leader", |_| true).await;
        died.elapsed()
    });
    gaps.sort();
    assert!(gaps[gaps.len() - 1] < Duration::from_secs(8), "{gaps:?}");
}

fn cut(world: &World, these: impl Fn(&Name) -> bool, those: impl Fn(&Name) -> bool) {
    for one in world.names().into_iter().filter(these) {
        let others = world.names().into_iter().filter(&those);
        let both_ways = |other: Name| [(one.clone(), other.clone()), (other, one.clone())];
        world.net.weather.lock().cuts.extend(others.flat_map(both_ways));
    }
}

#[test]
fn a_leader_that_a_whole_role_cannot_reach_hands_over_once() {
    for_seeds(seeds(0..24), async |dice| {
        let mut world = World::new(dice.clone(), dice.pick(&[3, 5]), 0);
        world.oracle.lock().careful = true;
        let old = world.wait_for("a final slot", |status| status.finalized > 0).await.leader;
        let role = dice.pick(&["builder", "verifier", "chain", "gateway"]);
        cut(&world, |name| **name == old, |name| name.starts_with(role));
        sleep(Duration::from_secs(4)).await;
        let new = world.wait_for("the leader", |_| true).await;
        assert_ne!(new.leader, old);
        let later = world.wait_for("finality", |status| {
            assert_eq!(status.leader, new.leader);
            status.finalized > new.sealed + 10
        });
        later.await;
        world.settle().await;
    });
}

/// Any one leader would stop the network.
#[test]
fn voters_that_each_lack_a_role_lead_in_turn_and_finality_goes_on() {
    for_seeds(seeds(0..12), async |dice| {
        let mut world = World::new(dice.clone(), 3, 0);
        world.oracle.lock().careful = true;
        let mut status = world.wait_for("a final slot", |status| status.finalized > 0).await;
        let (one, others) =
            dice.pick(&[("builder", "verifier"), ("verifier", "gateway"), ("gateway", "verifier")]);
        cut(&world, |name| **name == *"log-0", |name| name.starts_with(one));
        cut(&world, |name| ["log-1", "log-2"].contains(&&**name), |name| name.starts_with(others));
        for _ in 0..4 {
            let finalized = status.finalized;
            status = world.wait_for("finality", |status| status.finalized > finalized + 4).await;
        }
        world.settle().await;
    });
}

#[test]
fn a_leader_hands_over_if_no_holder_of_some_shard_reaches_it() {
    for_seeds(seeds(0..8), async |dice| {
        let (world, has_twin) = (World::new(dice.clone(), 3, 0), dice.chance(0.5));
        world.oracle.lock().careful = true;
        let old = world.wait_for("a final slot", |status| status.finalized > 0).await.leader;
        let all = Vec::from_iter(world::ALL.iter().flat_map(|chain| Shard::all(chain, 0)));
        let holder = |name: &str, shards: &[Shard]| {
            let (shards, target) = (shards.to_vec(), shards.to_vec());
            Holder { name: name.into(), host: name.into(), port: 1, shards, target }
        };
        let holders = vec![holder("chain-0", &all[..1]), holder("other", &all[usize::from(!has_twin)..])];
        let other = world.net.connect(Caller { name: "other".into(), role: Some(Role::Chain) });
        let other = LogClient::new(&other, world.cluster.clone());
        tokio::spawn(async move { other.watch_history().await });
        world.operator.place(Placement { version: 1, holders, splits: Vec::new() }).await.unwrap();
        cut(&world, |name| **name == old, |name| **name == *"chain-0");
        sleep(Duration::from_secs(4)).await;
        assert_eq!(world.wait_for("the leader", |_| true).await.leader == old, has_twin);
    });
}
