//! A builder that makes more than the voters take at once, and voters that cannot take it.

use crate::{
    bodies::{LARGE, SMALL, quiet},
    cut, for_seeds, seeds,
};
use flotilla_log::messages::GetBody;
use flotilla_net::Caller;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const MIB: usize = 1 << 20;

/// A voter may still skip a relay, and the leader then asks for that body.
#[test]
fn a_burst_of_large_frames_waits_until_most_voters_can_be_sent_each_ones_shares() {
    for_seeds(seeds(0..1), async |dice| {
        const FRAMES: u64 = 28;
        let (world, mut builder, logs) = quiet(dice, 3, 0).await;
        let shares = || logs.iter().map(|name| world.net.calls(name, "log.share")).sum::<u64>();
        let whole = || logs.iter().map(|name| world.net.calls(name, "log.put")).sum::<u64>();
        let (began, before, whole_before) = (Instant::now(), shares(), whole());
        for _ in 0..FRAMES {
            builder.append(4 * MIB).await;
        }
        builder.appender.flush().await.unwrap();
        assert!(shares() - before >= 2 * FRAMES, "{} shares", shares() - before);
        assert!(whole() - whole_before <= FRAMES / 7, "{} bodies went whole", whole() - whole_before);
        assert!(began.elapsed() < Duration::from_secs(1), "{:?}", began.elapsed());
    });
}

#[test]
fn a_leader_asks_for_a_body_of_any_size_before_the_builders_call_ends() {
    for_seeds(seeds(0..1), async |dice| {
        let (world, mut builder, logs) = quiet(dice, 3, 0).await;
        cut(&world, |name| **name == *"builder-0", |name| logs[1..].contains(name));
        timeout(Duration::from_secs(2), builder.commit(48 * MIB)).await.expect("a commit");
    });
}

#[test]
fn a_proposal_ends_before_it_is_too_large_for_the_leader() {
    for_seeds(seeds(0..2), async |dice| {
        let (_world, mut builder, _) = quiet(dice, 3, 0).await;
        for _ in 0..12 {
            builder.append_copies(MIB / 4).await;
        }
        timeout(Duration::from_secs(1), builder.appender.flush()).await.expect("a commit").unwrap();
    });
}

#[test]
fn an_outage_does_not_use_up_the_time_that_a_builder_has_to_send_a_body() {
    for_seeds(seeds(0..8), async |dice| {
        let (mut world, mut builder, logs) = quiet(dice, 3, 0).await;
        world.net.weather.lock().muted = Some(("builder-0".into(), "log.share"));
        let before = world.net.calls(&logs[0], "log.put");
        builder.append(LARGE).await;
        while world.net.calls(&logs[0], "log.put") == before {
            sleep(Duration::from_micros(100)).await;
        }
        logs.iter().for_each(|name| world.kill(name));
        sleep(Duration::from_secs(4)).await;
        logs.iter().for_each(|name| world.start(name));
        builder.appender.flush().await.unwrap();
    });
}

#[test]
fn a_voter_whose_disk_hangs_keeps_only_so_many_bytes_of_bodies() {
    for_seeds(seeds(0..1), async |dice| {
        let (world, mut builder, logs) = quiet(dice, 3, 0).await;
        world.disks[&logs[2]].lock().lag_ms = 3_600_000;
        let hung = world.net.connect(Caller::operator()).peer(world.cluster.node(&logs[2]).unwrap());
        let mut kept = Vec::new();
        for _ in 0..5 {
            builder.commit(30 * MIB).await;
            sleep(Duration::from_secs(2)).await;
            let body = hung.call(&GetBody(builder.tip.position().previous), Duration::from_secs(1)).await;
            kept.push(body.unwrap().unwrap().is_some());
        }
        assert_eq!(kept, [true, true, true, true, false]);
    });
}

#[test]
fn a_voter_that_a_new_leader_needs_notices_room_on_its_disk() {
    for_seeds(seeds(0..4), async |dice| {
        let (mut world, mut builder, logs) = quiet(dice, 3, 0).await;
        let [leader, full, dead] = &logs[..] else { unreachable!() };
        world.cut_power(dead);
        world.disks[full].lock().free_mib = Some(10);
        // The leader has yet to hear of that.
        world.net.weather.lock().muted = Some((full.clone(), "log.report"));
        world.kill(full);
        world.start(full);
        sleep(Duration::from_millis(2500)).await;
        builder.append(SMALL).await;
        sleep(Duration::from_secs(1)).await;
        drop(builder);
        world.kill(leader);
        world.start(leader);
        world.calm();
        assert!(world.operator.status().await.is_err(), "it needed no room");
        world.disks[full].lock().free_mib = None;
        world.wait_for("a leader", |_| true).await;
    });
}
