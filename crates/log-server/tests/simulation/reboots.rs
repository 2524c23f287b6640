//! A voter that is stopped in good order and rebooted needs no vouch, though the log cannot do without it.

use crate::{
    bodies::{Builder, SMALL, quiet},
    dice::Dice,
    disk::Files,
    for_seeds,
    network::{Name, Weather},
    rejoin::{assert_waits, connect_only},
    seeds,
    world::World,
};
use flotilla_log_server::disk::Subject;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Makes frames until `other` ends.
async fn under_load(builder: &mut Builder, other: impl Future<Output = ()>) {
    let load = async {
        loop {
            builder.append(SMALL).await;
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        biased;
        () = other => {}
        () = load => {}
    }
}

async fn assert_serves(builder: &mut Builder) {
    timeout(Duration::from_secs(10), builder.commit(SMALL)).await.expect("a commit");
    builder.log.take_epoch(builder.epoch).await.unwrap();
}

#[test]
fn beside_voters_whose_disks_hang() {
    for_seeds(seeds(0..12), async |dice| {
        let (mut world, mut builder, logs) = quiet(dice.clone(), dice.pick(&[3, 5]), 0).await;
        let (well, hung) = logs.split_at(logs.len() / 2 + 1);
        hung.iter().for_each(|name| world.disks[name].lock().lag_ms = 3_600_000);
        under_load(&mut builder, sleep(Duration::from_millis(dice.pick(&[300, 6000])))).await;
        let rebooted = dice.pick(well);
        world.stop(&rebooted).await;
        world.start(&rebooted);
        assert_serves(&mut builder).await;
    });
}

#[test]
fn with_bodies_on_their_way_to_its_disk_and_the_stream_still_open() {
    for_seeds(seeds(0..12), async |dice| {
        let (mut world, mut builder, logs) = quiet(dice, 3, 0).await;
        let [leader, rebooted, dead] = &logs[..] else { unreachable!() };
        under_load(&mut builder, sleep(Duration::from_secs(1))).await;
        world.disks[rebooted].lock().bodies_lag_ms = 100;
        // The leader keeps the farewell and does not hear that it leaves. No entry waits for the last bodies.
        *world.net.weather.lock() = Weather {
            undialled: [(rebooted.clone(), dead.clone())].into(),
            muted: Some((leader.clone(), "stream.member")),
            slow: [(("builder-0".into(), leader.clone()), Duration::from_millis(250))].into(),
            ..Weather::default()
        };
        under_load(&mut builder, world.stop(rebooted)).await;
        world.cut_power(dead);
        world.calm();
        world.start(rebooted);
        assert_serves(&mut builder).await;
    });
}

#[test]
fn a_silent_voter_does_not_keep_one_that_leaves_in_the_stream() {
    for_seeds(seeds(0..12), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), 5, 0).await;
        under_load(&mut builder, sleep(Duration::from_secs(1))).await;
        world.net.weather.lock().paused.insert(logs[1].clone());
        under_load(&mut builder, sleep(Duration::from_secs(1) + dice.millis(600))).await;
        let stop = timeout(Duration::from_millis(350), world.ready[&logs[2]].stop());
        under_load(&mut builder, async { stop.await.expect("it is left out, and stops") }).await;
    });
}

/// How a voter comes to start without the keeper of its farewell.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Start {
    Plain,
    /// Its last process noted no keepers.
    AfterUpgrade,
    /// The note is from before that process.
    AfterRollback,
    Vouched,
}

/// A voter stops, and starts again with no reboot while its keeper is cut off. If it can, it commits a frame that the
/// keeper lacks. Then the third voter and it lose power, and one of them comes back with an old disk: the voter with a
/// snapshot of the time between, or else the other with an empty one. Says whether the log serves without that frame.
async fn loses_a_frame(dice: Dice, start: Start, do_they_meet: bool, is_snapshot: bool) -> bool {
    let (mut world, mut builder, logs) = quiet(dice, 3, 0).await;
    let [leader, voter, keeper] = &logs[..] else { unreachable!() };
    let snapshot = restart_without_keeper(&mut world, start, [leader, voter, keeper]).await;
    if start == Start::Vouched {
        world.vouch_at(&logs[..2], &[keeper]).await.unwrap();
    }
    let mut commit = async || timeout(Duration::from_secs(10), builder.commit(SMALL)).await.is_ok();
    if do_they_meet {
        world.calm();
        sleep(Duration::from_secs(3)).await;
        connect_only(&world, &[(leader, voter)]);
    }
    if !commit().await {
        assert!(!do_they_meet, "a voter that has met its keeper does without it");
        return false;
    }
    let frame = builder.tip.position().previous;
    world.cut_power(&"builder-0".into());
    [leader, voter].into_iter().for_each(|name| world.cut_power(name));
    let (back, files) = if is_snapshot { (voter, snapshot) } else { (leader, Files::default()) };
    world.disks[back].lock().files = files;
    world.calm();
    world.start(back);
    sleep(Duration::from_secs(10)).await;
    world.operator.locate(frame).await == Ok(None)
}

/// Gives its disk as it was between.
async fn restart_without_keeper(
    world: &mut World,
    start: Start,
    [leader, voter, keeper]: [&Name; 3],
) -> Files {
    let note = world.disks[voter].lock().memory[&Subject::Keepers];
    if start == Start::AfterRollback {
        world.kill(voter);
        world.start(voter);
        world.ready[voter].wait().await;
    }
    connect_only(world, &[(voter, keeper), (leader, keeper)]);
    world.ready[voter].stop().await;
    world.kill(voter);
    match start {
        Start::AfterUpgrade => drop(world.disks[voter].lock().memory.remove(&Subject::Keepers)),
        Start::AfterRollback => drop(world.disks[voter].lock().memory.insert(Subject::Keepers, note)),
        Start::Plain | Start::Vouched => {}
    }
    let snapshot = world.disks[voter].lock().files.clone();
    connect_only(world, &[(leader, voter)]);
    world.start(voter);
    snapshot
}

fn assert_loses_nothing(start: Start, do_they_meet: bool) {
    for is_snapshot in [true, false] {
        let run = async move |dice| loses_a_frame(dice, start, do_they_meet, is_snapshot).await;
        assert!(!for_seeds(seeds(0..6), run).contains(&true), "{start:?}, {do_they_meet}, {is_snapshot}");
    }
}

#[test]
fn a_farewell_never_speaks_for_a_voter_that_has_run_since_whatever_its_keeper_has_missed() {
    [true, false].into_iter().for_each(|do_they_meet| assert_loses_nothing(Start::Plain, do_they_meet));
}

#[test]
fn nor_does_one_that_an_earlier_release_left() {
    [Start::AfterUpgrade, Start::AfterRollback]
        .into_iter()
        .for_each(|start| assert_loses_nothing(start, false));
}

#[test]
fn nor_one_whose_keeper_was_vouched_for_and_has_since_met_the_voter() {
    assert_loses_nothing(Start::Vouched, true);
}

#[test]
#[should_panic(expected = "N1670:")]
fn known_n1670_nor_one_whose_keeper_was_vouched_for_while_it_ran() {
    let run = async |dice| loses_a_frame(dice, Start::Vouched, false, true).await;
    assert!(!for_seeds(seeds(0..6), run).contains(&true), "N1670: the log serves without a committed frame");
}

#[test]
fn an_upgrade_needs_only_the_voters_that_the_log_has_been_using() {
    for_seeds(seeds(0..6), async |dice| {
        let (mut world, mut builder, logs) = quiet(dice.clone(), dice.pick(&[3, 5]), 0).await;
        let (running, dead) = logs.split_at(logs.len() / 2 + 1);
        dead.iter().for_each(|name| world.cut_power(name));
        for name in running {
            world.ready[name].stop().await;
            world.kill(name);
            world.disks[name].lock().memory.remove(&Subject::Keepers);
            world.start(name);
            timeout(Duration::from_secs(10), builder.commit(SMALL)).await.expect("a commit");
        }
    });
}

#[test]
#[should_panic(expected = "N2042:")]
fn known_n2042_an_upgrade_outlasts_the_crash_of_the_voter_that_was_told() {
    crate::simulate(0, async |dice| {
        let (mut world, mut builder, logs) = quiet(dice, 3, 0).await;
        let [leader, voter, keeper] = &logs[..] else { unreachable!() };
        restart_without_keeper(&mut world, Start::AfterUpgrade, [leader, voter, keeper]).await;
        let commit = timeout(Duration::from_secs(10), builder.commit(SMALL)).await;
        assert!(commit.is_ok(), "N2042: two voters of three do not serve");
    });
}

#[test]
fn a_proven_majority_restarts_beside_a_hung_voter_that_has_the_longest_log() {
    for_seeds(seeds(0..12), async |dice| {
        let (mut world, mut builder, logs) = quiet(dice, 3, 0).await;
        let [hung, one, other] = &logs[..] else { unreachable!() };
        [one, other].into_iter().for_each(|name| world.kill(name));
        let (log, epoch) = (builder.log.clone(), builder.epoch);
        _ = timeout(Duration::from_millis(100), log.take_epoch(epoch)).await;
        world.disks[hung].lock().lag_ms = 3_600_000;
        let links = [(one.clone(), other.clone()), (other.clone(), one.clone())];
        world.net.weather.lock().slow.extend(links.map(|link| (link, Duration::from_millis(10))));
        [one, other].into_iter().for_each(|name| world.start(name));
        timeout(Duration::from_secs(8), world.wait_for("a leader", |_| true)).await.expect("a leader");
        assert_serves(&mut builder).await;
    });
}

#[test]
fn an_election_does_not_wait_for_the_slow_disk_of_a_process_that_has_gone() {
    for_seeds(seeds(0..12), async |dice| {
        let (mut world, mut builder, logs) = quiet(dice.clone(), 3, 0).await;
        let [leader, slow, _] = &logs[..] else { unreachable!() };
        world.disks[slow].lock().lag_ms = 1500;
        under_load(&mut builder, sleep(Duration::from_secs(4) + dice.millis(1500))).await;
        world.cut_power(leader);
        sleep(Duration::from_millis(700)).await;
        world.kill(slow);
        world.disks[slow].lock().lag_ms = 0;
        world.start(slow);
        timeout(Duration::from_secs(3), world.wait_for("a leader", |_| true)).await.expect("a leader");
    });
}

#[test]
fn a_voter_whose_keeper_has_died_names_it_and_goes_on_at_a_vouch() {
    for_seeds(seeds(0..6), async |dice| {
        let (mut world, _builder, logs) = quiet(dice, 3, 0).await;
        let [leader, voter, keeper] = &logs[..] else { unreachable!() };
        restart_without_keeper(&mut world, Start::Plain, [leader, voter, keeper]).await;
        world.cut_power(keeper);
        world.calm();
        assert_waits(&world, voter, &format!("waits for {keeper}")).await;
        assert_eq!(world.vouch(&[keeper]).await.unwrap().branch, 0, "two proven disks have lost nothing");
    });
}

#[test]
fn a_node_whose_syncs_are_slow_is_ready_under_load() {
    for_seeds(seeds(0..6), async |dice| {
        let (world, mut builder, logs) = quiet(dice, 3, 0).await;
        let slow = &logs[1];
        world.ready[slow].wait().await;
        world.disks[slow].lock().lag_ms = 1000;
        let ask = async {
            for _ in 0..5 {
                sleep(Duration::from_secs(1)).await;
                assert_eq!(world.ready[slow].ask().await, Ok(()));
            }
        };
        under_load(&mut builder, ask).await;
    });
}
