//! Leaders that answer every probe, and get no work done.

use crate::{
    bodies::{LARGE, SMALL, quiet},
    cut, for_seeds,
    network::Name,
    seeds,
    world::World,
};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const HANDOVER: Duration = Duration::from_secs(3);

/// No large message passes from these to those.
fn narrow(world: &World, these: &[Name], those: &[Name]) {
    let links = these.iter().flat_map(|from| those.iter().map(|to| (from.clone(), to.clone())));
    world.net.weather.lock().small_packets.extend(links.filter(|(from, to)| from != to));
}

/// Each tells every other voter.
fn handovers(world: &World, logs: &[Name]) -> u64 {
    logs.iter()
        .map(|name| world.net.calls(name, "raft.transfer"))
        .sum::<u64>()
        .div_ceil(logs.len() as u64 - 1)
}

#[test]
#[should_panic(expected = "N708:")]
fn known_n708_a_builder_whose_large_packets_reach_no_voter_gives_up_in_two_seconds() {
    crate::simulate(0, async |dice| {
        let (world, mut builder, logs) = quiet(dice, 3, 0).await;
        narrow(&world, &["builder-0".into()], &logs);
        builder.append(LARGE).await;
        let ended = timeout(Duration::from_secs(2), builder.appender.failed()).await;
        assert!(ended.is_ok(), "N708: it keeps its epoch");
    });
}

#[test]
fn a_leader_that_cannot_get_a_body_hands_over_once_to_a_voter_that_has_it() {
    for_seeds(seeds(0..12), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), dice.pick(&[3, 5]), 0).await;
        // With none of these, no stream is open.
        for _ in 0..dice.pick(&[0, 20]) {
            builder.commit(SMALL).await;
            sleep(Duration::from_millis(25)).await;
        }
        let (deaf, before) = (&logs[..=dice.index(logs.len() / 2)], handovers(&world, &logs));
        narrow(&world, &world.names(), deaf);
        timeout(HANDOVER, builder.commit(LARGE)).await.expect("a commit");
        sleep(Duration::from_secs(10)).await;
        assert!(builder.commit(LARGE).await < Duration::from_millis(100));
        assert_eq!(handovers(&world, &logs) - before, 1);
    });
}

#[test]
fn so_does_one_that_cannot_store_what_the_stream_chose_though_the_others_are_nearly_full() {
    for_seeds(seeds(0..8), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), dice.pick(&[3, 5]), 0).await;
        for _ in 0..20 {
            builder.commit(SMALL).await;
            sleep(Duration::from_millis(25)).await;
        }
        world.disks[&logs[0]].lock().free_mib = Some(10);
        sleep(Duration::from_millis(300)).await;
        let mut chosen = builder.appender.chosen();
        chosen.mark_unchanged();
        builder.append(LARGE).await;
        timeout(Duration::from_millis(50), chosen.changed()).await.expect("a receipt").unwrap();
        let others = dice.pick(&[100, 600]);
        logs[1..].iter().for_each(|name| world.disks[name].lock().free_mib = Some(others));
        sleep(HANDOVER).await;
        timeout(HANDOVER, builder.log.take_epoch(builder.epoch)).await.expect("a takeover").unwrap();
        let frame = *chosen.borrow();
        assert!(world.operator.locate(frame).await.unwrap().is_some());
    });
}

#[test]
fn a_full_leader_hands_over_to_a_voter_that_is_only_nearly_full() {
    for_seeds(seeds(0..4), async |dice| {
        let (world, _builder, logs) = quiet(dice, 3, 0).await;
        logs.iter()
            .zip([100, 100, 600])
            .for_each(|(name, mib)| world.disks[name].lock().free_mib = Some(mib));
        sleep(HANDOVER).await;
        assert_eq!(*world.wait_for("the leader", |_| true).await.leader, *logs[2]);
    });
}

#[test]
#[should_panic(expected = "N1172:")]
fn known_n1172_the_log_commits_though_most_disks_fill_completely_under_a_frame() {
    crate::simulate(0, async |dice| {
        let (world, mut builder, logs) = quiet(dice, 3, 0).await;
        logs[1..].iter().for_each(|name| world.disks[name].lock().free_mib = Some(8));
        sleep(Duration::from_millis(150)).await;
        builder.append(LARGE).await;
        sleep(Duration::from_secs(5)).await;
        let taking = timeout(Duration::from_secs(10), builder.log.take_epoch(builder.epoch));
        assert!(matches!(taking.await, Ok(Ok(_))), "N1172: no entry passes that frame");
    });
}

#[test]
fn a_leader_whose_heartbeats_pass_and_whose_entries_do_not_gives_way() {
    for_seeds(seeds(0..8), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), dice.pick(&[3, 5]), 0).await;
        narrow(&world, &logs[..1], &logs);
        builder.append_copies(LARGE).await;
        timeout(2 * HANDOVER, builder.appender.flush()).await.expect("a commit").unwrap();
        assert_ne!(*world.wait_for("the leader", |_| true).await.leader, *logs[0]);
    });
}

#[test]
fn the_lead_stays_if_no_voter_would_do_better() {
    for_seeds(seeds(0..12), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), dice.pick(&[3, 5]), 0).await;
        let before = handovers(&world, &logs);
        match dice.below(3) {
            0 => narrow(&world, &world.names(), &logs),
            1 => logs.iter().for_each(|name| world.disks[name].lock().lag_ms = 700),
            _ => {
                cut(&world, |name| **name == *"builder-0", |name| logs[1..].contains(name));
                narrow(&world, &logs, &logs);
            }
        }
        builder.append(LARGE).await;
        sleep(Duration::from_secs(20)).await;
        assert_eq!(handovers(&world, &logs), before);
    });
}
