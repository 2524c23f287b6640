//! Round trips between voters that are as long as the leader's lease, or longer.

use crate::{cut, dice::Dice, for_seeds, network::Name, seeds, world::World};
use rayon::prelude::*;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A world in which the links that `is_slow` picks, given the leader and their ends, have this round trip.
async fn slowed(dice: Dice, round_trip_ms: u64, is_slow: fn(&Name, [&Name; 2]) -> bool) -> World {
    let (world, leader) = led(dice).await;
    slow(&world, round_trip_ms, |ends| is_slow(&leader, ends));
    sleep(Duration::from_secs(7)).await;
    world
}

async fn led(dice: Dice) -> (World, Name) {
    let world = World::new(dice.clone(), dice.pick(&[3, 5]), 0);
    world.oracle.lock().careful = true;
    let leader = Name::from(world.wait_for("a final slot", |status| status.finalized > 0).await.leader);
    (world, leader)
}

fn slow(world: &World, round_trip_ms: u64, is_slow: impl Fn([&Name; 2]) -> bool) {
    for (from, to) in world.disks.keys().flat_map(|from| world.disks.keys().map(move |to| (from, to))) {
        if from != to && is_slow([from, to]) {
            let one_way = Duration::from_millis(round_trip_ms / 2);
            world.net.weather.lock().slow.insert((from.clone(), to.clone()), one_way);
        }
    }
}

/// Puts a voter this far from the others, and lets some role call no other. Builders and verifiers need more than
/// one log node for their bodies, whoever leads.
fn set_apart_with_a_role(world: &World, voter: &Name, round_trip_ms: u64) {
    slow(world, round_trip_ms, |ends| ends.contains(&voter));
    let role = world.dice.pick(&["chain", "gateway"]);
    for caller in world.names().into_iter().filter(|name| name.starts_with(role)) {
        let others = world.disks.keys().filter(|other| *other != voter);
        world.net.weather.lock().undialled.extend(others.map(|other| (caller.clone(), other.clone())));
    }
}

async fn stays_and_serves(world: &World, leader: &Name) {
    for _ in 0..5 {
        let (before, end) = (world.oracle.lock().finals.len(), Instant::now() + Duration::from_secs(4));
        while Instant::now() < end {
            assert_eq!(*world.wait_for("the leader", |_| true).await.leader, **leader);
        }
        assert!(world.oracle.lock().finals.len() > before, "nothing became final");
    }
}

#[test]
fn a_far_leader_hands_over_only_once_its_callers_reach_the_heir() {
    for_seeds(seeds(0..12), async |dice| {
        let (mut world, leader) = led(dice).await;
        sleep(Duration::from_secs(3)).await;
        set_apart_with_a_role(&world, &leader, 190);
        stays_and_serves(&world, &leader).await;
        world.net.weather.lock().undialled.clear();
        sleep(Duration::from_secs(5)).await;
        assert_ne!(*world.wait_for("the leader", |_| true).await.leader, *leader);
        world.settle().await;
    });
}

#[test]
fn a_far_voter_that_alone_is_reached_gets_the_office_and_keeps_it() {
    for round_trip_ms in [130, 190] {
        for_seeds(seeds(0..8), async |dice| {
            let (mut world, leader) = led(dice).await;
            let heir =
                world.dice.pick(&Vec::from_iter(world.disks.keys().filter(|name| **name != leader))).clone();
            set_apart_with_a_role(&world, &heir, round_trip_ms);
            world.wait_for("the heir", |status| *status.leader == *heir).await;
            stays_and_serves(&world, &heir).await;
            world.settle().await;
        });
    }
}

/// Finality moves in every three seconds, under one builder, and its standby has a frame in the log within `takeover` of its death.
async fn serves_and_fails_over(mut world: World, takeover: Duration) {
    let lease = world.wait_for("the builder", |_| true).await.lease;
    for _ in 0..5 {
        let before = world.oracle.lock().finals.len();
        sleep(Duration::from_secs(3)).await;
        assert!(world.oracle.lock().finals.len() > before, "nothing became final");
    }
    assert_eq!(world.wait_for("the builder", |_| true).await.lease, lease, "a healthy builder was deposed");
    let died = Instant::now();
    world.cut_power(&lease.holder.unwrap().into());
    world
        .wait_for("a successor", |_| world.oracle.lock().first_frames.contains_key(&(lease.epoch + 1)))
        .await;
    let took = world.oracle.lock().first_frames[&(lease.epoch + 1)] - died;
    assert!(took <= takeover, "{took:?}");
    world.settle().await;
}

#[test]
fn a_builder_is_succeeded_in_time_among_voters_in_distant_regions() {
    for_seeds(seeds(0..6), async |dice| {
        serves_and_fails_over(slowed(dice, 130, |_, _| true).await, Duration::from_secs(2)).await;
    });
}

#[test]
#[should_panic(expected = "N285:")]
fn known_n285_the_log_serves_when_every_round_trip_outlasts_the_lease() {
    let served = for_seeds(0..1, async |dice| {
        let world = slowed(dice, 300, |_, _| true).await;
        let before = world.oracle.lock().newest.index;
        sleep(Duration::from_secs(10)).await;
        world.oracle.lock().newest.index > before
    });
    assert_eq!(served, [true], "N285: Raft takes no write without a lease");
}

#[test]
fn the_log_serves_however_slow_the_links_of_its_leader() {
    for round_trip_ms in [130, 200, 300, 450, 700, 950, 1500] {
        for_seeds(seeds(0..4), async |dice| {
            let world = slowed(dice, round_trip_ms, |leader, ends| ends.contains(&leader)).await;
            serves_and_fails_over(world, Duration::from_secs(2)).await;
        });
    }
}

/// The leader is replaced within three seconds of a fault, and its heir stays.
fn hands_over_once(fault: fn(&World, &Name)) {
    for_seeds(seeds(0..6), async |dice| {
        let (world, old) = led(dice).await;
        fault(&world, &old);
        sleep(Duration::from_secs(3)).await;
        let heir = Name::from(world.wait_for("the leader", |_| true).await.leader);
        assert_ne!(heir, old);
        stays_and_serves(&world, &heir).await;
    });
}

fn slow_answers_to_the_gateway(world: &World, voter: &Name) {
    world.net.weather.lock().slow.insert((voter.clone(), "gateway-0".into()), Duration::from_millis(900));
}

#[test]
fn a_leader_that_is_far_from_every_gateway_hands_over() {
    hands_over_once(slow_answers_to_the_gateway);
}

#[test]
fn a_leader_whose_syncs_take_four_seconds_hands_over() {
    hands_over_once(|world, leader| world.disks[leader].lock().lag_ms = 4000);
}

#[test]
fn a_leader_stays_if_every_voter_is_as_slow() {
    for_seeds(seeds(0..6), async |dice| {
        let (world, _) = led(dice).await;
        for (voter, disk) in &world.disks {
            slow_answers_to_the_gateway(&world, voter);
            disk.lock().lag_ms = 350;
        }
        sleep(Duration::from_secs(20)).await;
        assert!(world.disks.keys().all(|voter| world.net.calls(voter, "raft.transfer") == 0));
    });
}

#[test]
fn a_standby_that_cannot_call_the_leader_takes_over_in_two_seconds() {
    let took = for_seeds(seeds(0..4), async |dice| {
        let mut world = slowed(dice, 0, |_, _| false).await;
        let status = world.wait_for("the builder", |_| true).await;
        let (builder, next) = (Name::from(status.lease.holder.unwrap()), status.lease.epoch + 1);
        let standby = world.names().into_iter().find(|name| name.starts_with("builder") && *name != builder);
        world.net.weather.lock().undialled.insert((standby.unwrap(), status.leader.into()));
        sleep(Duration::from_secs(5)).await;
        let died = Instant::now();
        world.cut_power(&builder);
        world.wait_for("a successor's frame", |_| world.oracle.lock().first_frames.contains_key(&next)).await;
        died.elapsed()
    });
    assert!(took.iter().all(|took| *took <= Duration::from_secs(2)), "{took:?}");
}

#[test]
fn followers_that_cannot_reach_each_other_are_not_ready() {
    let are_all_ready = for_seeds(0..1, async |dice| {
        let (world, leader) = led(dice).await;
        let is_follower = |name: &Name| world.disks.contains_key(name) && *name != leader;
        for follower in world.disks.keys().filter(|name| is_follower(name)) {
            cut(&world, |name| name == follower, |name| is_follower(name) && name != follower);
        }
        sleep(Duration::from_secs(30)).await;
        world.disks.keys().all(|name| world.ready[name].get())
    });
    assert_eq!(are_all_ready, [false]);
}

#[test]
fn voters_whose_syncs_all_take_over_a_second_elect_a_leader_and_keep_it() {
    for_seeds(seeds(0..6), async |dice| elect_a_leader_and_keep_it(1200, dice).await);
}

/// In how many of the seeds no leader is elected and kept.
fn leaderless(lag_ms: u64, seeds: u64) -> usize {
    let fails = |seed: &u64| {
        let run = || crate::simulate(*seed, async |dice| elect_a_leader_and_keep_it(lag_ms, dice).await);
        let Err(panic) = std::panic::catch_unwind(run) else { return false };
        let cause = panic.downcast_ref::<String>().expect("a failure of another kind");
        assert!(
            ["never saw a leader", "never saw the leader", "it was replaced"]
                .iter()
                .any(|it| cause.contains(it)),
            "{cause}"
        );
        true
    };
    (0..seeds).into_par_iter().filter(fails).count()
}

/// The rest are N157.
#[test]
fn so_do_nearly_all_voters_whose_syncs_take_two_seconds() {
    let failed = leaderless(2000, 48);
    assert!(failed <= 3, "{failed} seeds have no lasting leader");
}

/// Whether voters whose syncs all take two seconds need more than one round.
fn needs_another_round(seed: &u64) -> bool {
    crate::simulate(*seed, async |dice| {
        let (mut world, leader) = led(dice).await;
        world.disks.values().for_each(|disk| disk.lock().lag_ms = 2000);
        sleep(Duration::from_secs(3)).await;
        world.cut_power(&leader);
        let elected = async { while world.operator.status().await.is_err() {} };
        tokio::time::timeout(Duration::from_secs(15), elected).await.is_err()
    })
}

#[test]
fn most_of_them_need_one_round() {
    let slow = (0..48).into_par_iter().filter(needs_another_round).count();
    assert!(slow <= 12, "{slow} elections took over 15 s");
}

/// Rival candidates can still split a round.
#[test]
#[should_panic(expected = "N157:")]
fn known_n157_voters_whose_syncs_all_take_two_seconds_elect_a_leader_in_one_round() {
    assert_eq!((0..480).into_par_iter().find_any(needs_another_round), None, "N157: it took over 15 s");
}

#[test]
#[should_panic(expected = "N157:")]
fn known_n157_voters_whose_syncs_all_take_four_seconds_elect_a_leader_and_keep_it() {
    assert_eq!(leaderless(4000, 16), 0, "N157: seeds with no lasting leader");
}

#[test]
fn finality_goes_on_though_every_sync_takes_two_seconds() {
    for_seeds(seeds(0..4), async |dice| {
        let world = World::with_snapshots(dice.clone(), dice.pick(&[3, 5]), 0, &[1 << 20]);
        world.oracle.lock().careful = true;
        world.wait_for("a final slot", |status| status.finalized > 0).await;
        world.disks.values().for_each(|disk| disk.lock().lag_ms = 2000);
        sleep(Duration::from_secs(30)).await;
        let before = world.wait_for("the leader", |_| true).await;
        sleep(Duration::from_secs(30)).await;
        let after = world.wait_for("the leader", |_| true).await;
        assert!(after.finalized > before.finalized + 2, "builders only take turns: {after:?}");
    });
}

async fn elect_a_leader_and_keep_it(lag_ms: u64, dice: Dice) {
    let (mut world, leader) = led(dice).await;
    world.disks.values().for_each(|disk| disk.lock().lag_ms = lag_ms);
    sleep(Duration::from_secs(3)).await;
    world.cut_power(&leader);
    let elected = world.wait_for("a leader", |_| true).await;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(world.wait_for("the leader", |_| true).await.leader, elected.leader, "it was replaced");
    world.wait_for("a commit", |status| status.index > elected.index).await;
}

#[test]
fn a_header_is_found_while_slow_disks_store_a_burst_of_final_slots() {
    for_seeds(0..4, async |dice| {
        let (world, _) = led(dice).await;
        cut(&world, |name| name.starts_with("verifier"), |_| true);
        let stalled = world.wait_for("a halt", |status| status.sealed >= status.finalized + 10).await;
        world.calm();
        world.disks.values().for_each(|disk| disk.lock().lag_ms = 100);
        for _ in 0..500 {
            assert!(world.operator.header(stalled.finalized + 1).await.unwrap().is_some());
            sleep(Duration::from_millis(10)).await;
        }
        assert!(world.operator.status().await.unwrap().finalized >= stalled.finalized + 6);
    });
}
