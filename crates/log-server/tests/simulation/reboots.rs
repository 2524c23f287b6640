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

/// A voter stops, and starts again with no reboot while its keeper is cut off. If it can, it commits a frame that the
/// keeper lacks. Then the third voter and it lose power, and one of them comes back with an old disk: the voter with a
/// snapshot of the time between, or else the other with an empty one. Says whether the log serves without that frame.
async fn loses_a_frame(dice: Dice, do_they_meet: bool, is_snapshot: bool) -> bool {
    let (mut world, mut builder, logs) = quiet(dice, 3, 0).await;
    let [leader, voter, keeper] = &logs[..] else { unreachable!() };
    let snapshot = restart_without_keeper(&mut world, [leader, voter, keeper]).await;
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
async fn restart_without_keeper(world: &mut World, [leader, voter, keeper]: [&Name; 3]) -> Files {
    connect_only(world, &[(voter, keeper), (leader, keeper)]);
    world.ready[voter].stop().await;
    world.kill(voter);
    let snapshot = world.disks[voter].lock().files.clone();
    connect_only(world, &[(leader, voter)]);
    world.start(voter);
    snapshot
}

#[test]
fn a_farewell_never_speaks_for_a_voter_that_has_run_since_whatever_its_keeper_has_missed() {
    let cases = [(true, true), (true, false), (false, true), (false, false)];
    let losses = cases.map(|(do_they_meet, is_snapshot)| {
        for_seeds(seeds(0..6), async move |dice| loses_a_frame(dice, do_they_meet, is_snapshot).await)
            .contains(&true)
    });
    assert_eq!(losses, [false; 4]);
}

#[test]
fn a_voter_whose_keeper_has_died_names_it_and_goes_on_at_a_vouch() {
    for_seeds(seeds(0..6), async |dice| {
        let (mut world, _builder, logs) = quiet(dice, 3, 0).await;
        let [leader, voter, keeper] = &logs[..] else { unreachable!() };
        restart_without_keeper(&mut world, [leader, voter, keeper]).await;
        world.cut_power(keeper);
        world.calm();
        assert_waits(&world, voter, &format!("waits for {keeper}")).await;
        assert_eq!(world.vouch(&[keeper]).await.unwrap().branch, 0, "two proven disks have lost nothing");
    });
}
