//! A voter that is stopped in good order and rebooted needs no vouch, though the log cannot do without it.

use crate::{
    bodies::{Builder, SMALL, quiet},
    cut, for_seeds, seeds,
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
        cut(&world, |name| name == dead, |_| true);
        // So the leader does not hear that it leaves, and no entry waits for the last bodies.
        world.net.weather.lock().muted = Some((leader.clone(), "stream.member"));
        world.net.weather.lock().slow =
            [((leader.clone(), rebooted.clone()), Duration::from_millis(60))].into();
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
