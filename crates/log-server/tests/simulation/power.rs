//! Every voter stops while some are behind. Some stay dead, and some come back with old disks.

use crate::{
    dice::Dice,
    disk::STAMP,
    for_seeds,
    network::Name,
    rejoin::{assert_waits, connect_only, more_receipts},
    seeds,
    world::World,
};
use flotilla_log::messages::SwapBookmarks;
use flotilla_net::Caller;
use flotilla_protocol::cluster::Role;
use std::time::Duration;
use tokio::time::{Instant, sleep};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Dead,
    Rebooted,
    /// Only its process ends.
    Killed,
    /// It reboots with an old copy of its files.
    Copied,
    /// It starts from a copy of those and of its machine's memory, with no reboot.
    CopiedWithMark,
    /// It reboots with a snapshot of its volume, from the instant at which the minority was cut off.
    RolledBack,
    /// The same from a few seconds before.
    RolledBackSome,
    /// The same with no reboot.
    RolledBackLive,
    /// It reboots with a snapshot from before its last start.
    RolledBackFar,
}
use Fate::*;

/// The first fates are those of the bare quorum that has the newest entries. Gives the voters in that order.
async fn meet(dice: Dice, fates: &[Fate]) -> (World, Vec<Name>) {
    let mut world = World::new(dice.clone(), fates.len(), 0);
    world.settle().await;
    let far = world.backups();
    let mut voters = Vec::from_iter(world.disks.keys().cloned());
    voters.sort_by_cached_key(|_| dice.below(1000));
    for (voter, _) in voters.iter().zip(fates).filter(|(_, fate)| **fate == RolledBackFar) {
        world.kill(voter);
        world.start(voter);
        world.settle().await;
    }
    world.oracle.lock().careful = true;
    let earlier = world.backups();
    if fates.contains(&RolledBackSome) {
        sleep(Duration::from_secs(3)).await;
    }
    let (near, ahead) = (world.backups(), &voters[..=fates.len() / 2]);
    let marks = Vec::from_iter(voters.iter().map(|voter| world.disks[voter].lock().memory.clone()));
    connect_only(&world, &Vec::from_iter(ahead.iter().flat_map(|a| ahead.iter().map(move |b| (a, b)))));
    more_receipts(&world).await;

    // No client is left to notice a loss.
    let clients = Vec::from_iter(world.names().into_iter().filter(|name| !voters.contains(name)));
    clients.iter().for_each(|name| world.cut_power(name));
    for ((voter, fate), mark) in voters.iter().zip(fates).zip(marks) {
        if matches!(fate, Killed | RolledBackLive) {
            world.kill(voter)
        } else {
            world.cut_power(voter)
        }
        if *fate == CopiedWithMark {
            world.disks[voter].lock().memory = mark;
        }
        let files = &mut world.disks[voter].lock().files;
        match fate {
            Copied | CopiedWithMark | RolledBack | RolledBackLive => files.clone_from(&near[voter]),
            RolledBackSome => files.clone_from(&earlier[voter]),
            RolledBackFar => files.clone_from(&far[voter]),
            Dead | Rebooted | Killed => {}
        }
        files.retain(|file, _| !matches!(fate, Copied | CopiedWithMark) || file != STAMP);
    }
    world.calm();
    for (voter, _) in voters.iter().zip(fates).filter(|(_, fate)| **fate != Dead) {
        world.start(voter);
        sleep(dice.millis(300)).await;
    }
    (world, voters)
}

fn serves(fates: &[Fate]) {
    for_seeds(seeds(0..6), async |dice| {
        let (mut world, voters) = meet(dice, fates).await;
        let before = world.wait_for(&format!("a leader after {fates:?}"), |_| true).await;
        assert_eq!(before.branch, 0);
        world.names().iter().filter(|name| !voters.contains(name)).for_each(|name| world.start(name));
        more_receipts(&world).await;
        world.settle().await;
    });
}

fn waits(fates: &[Fate]) {
    for_seeds(seeds(0..6), async |dice| {
        let (mut world, voters) = meet(dice, fates).await;
        // A second start must not take the first one's writes for proof.
        for _ in 0..2 {
            assert_waits(&world, &voters[1], &voters[0]).await;
            for (voter, _) in voters.iter().zip(fates).filter(|(_, fate)| **fate != Dead) {
                world.kill(voter);
                world.start(voter);
            }
        }
        world.settle().await;
    });
}

#[test]
fn all_voters_serve_and_lose_nothing_though_a_minority_have_old_disks() {
    for fate in [Rebooted, Copied, RolledBack, RolledBackSome, RolledBackLive, RolledBackFar] {
        serves(&[Rebooted, fate, fate, Rebooted, Rebooted]);
    }
}

#[test]
fn a_voter_that_never_answers_delays_four_whose_processes_ended_by_only_a_few_seconds() {
    for_seeds(seeds(0..6), async |dice| {
        let (world, voters) = meet(dice, &[Dead, Killed, Killed, Killed, Killed]).await;
        // A machine that is off refuses no call.
        world.net.weather.lock().paused.insert(voters[0].clone());
        let started = Instant::now();
        world.wait_for("a leader", |_| true).await;
        assert!(started.elapsed() < Duration::from_secs(5), "{:?}", started.elapsed());
    });
}

#[test]
fn none_of_them_asks_for_a_vouch_though_the_others_go_on_while_it_waits() {
    for_seeds(seeds(0..12), async |dice| {
        let (world, voters) = meet(dice, &[Dead, Dead, Killed, Killed, Killed]).await;
        for _ in 0..500 {
            let reasons = Vec::from_iter(voters[2..].iter().filter_map(|it| world.ready[it].reason()));
            assert!(!reasons.concat().contains("vouch"), "{reasons:?}");
            sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn a_bare_quorum_serves_if_only_its_processes_ended() {
    serves(&[Dead, Killed, Killed]);
    serves(&[Dead, Dead, Killed, Killed, Killed]);
}

#[test]
fn a_bare_quorum_waits_if_a_disk_may_be_old() {
    for fate in [Copied, CopiedWithMark, RolledBack, RolledBackLive] {
        waits(&[Dead, fate, Killed]);
    }
    waits(&[Dead, RolledBack, Dead, Rebooted, Rebooted]);
}

#[test]
fn four_voters_of_five_wait_if_two_disks_show_that_they_are_old() {
    for fate in [Copied, RolledBackLive, RolledBackFar] {
        waits(&[Dead, fate, fate, Rebooted, Rebooted]);
    }
}

#[test]
fn so_they_do_if_two_are_snapshots_that_lack_what_the_others_know_them_to_have_synced() {
    waits(&[Dead, RolledBackSome, RolledBackSome, Rebooted, Rebooted]);
}

#[test]
fn so_they_do_if_two_are_snapshots_that_pass_as_original_or_if_none_is() {
    for fate in [RolledBack, Rebooted] {
        waits(&[Dead, fate, fate, Rebooted, Rebooted]);
    }
}

#[test]
fn no_mix_of_fates_with_a_minority_of_old_disks_loses_a_receipt() {
    for_seeds(seeds(0..60), async |dice| {
        let draw = |_| dice.pick(&[Dead, Rebooted, Rebooted, Killed, Killed]);
        let mut fates = Vec::from_iter((0..dice.pick(&[3, 5, 5])).map(draw));
        for _ in 0..fates.len() / 2 {
            let unlucky = dice.index(fates.len() / 2 + 1);
            fates[unlucky] = dice.pick(&[Copied, RolledBack, RolledBackLive, RolledBackFar]);
        }
        let (mut world, voters) = meet(dice.clone(), &fates).await;
        world.names().iter().filter(|name| !voters.contains(name)).for_each(|name| world.start(name));
        for _ in 0..6 {
            sleep(dice.millis(3000)).await;
            let at = dice.index(voters.len());
            if dice.chance(0.5) {
                world.kill(&voters[at])
            } else {
                world.cut_power(&voters[at])
            }
            if fates[at] != Dead || dice.chance(0.3) {
                world.start(&voters[at]);
            }
        }
        sleep(Duration::from_secs(5)).await;
        world.settle().await;
    });
}

#[test]
fn a_node_that_comes_late_with_a_later_bookmark_stops_the_leader() {
    for_seeds(seeds(0..4), async |dice| {
        let (world, _) = meet(dice, &[Rebooted; 3]).await;
        let status = world.wait_for("a leader", |_| true).await;
        let gateway = world.net.connect(Caller { name: "gateway-0".into(), role: Some(Role::Gateway) });
        let leader = gateway.peer(world.cluster.node(&status.leader).unwrap());
        let swap =
            async |index| leader.call(&SwapBookmarks((0, index)), Duration::from_secs(1)).await.unwrap();
        assert!(swap(status.index).await.is_ok_and(|(_, index)| index >= status.index));
        assert!(swap(status.index + 100).await.is_err());
        sleep(Duration::from_millis(100)).await;
        let reason = world.ready[status.leader.as_str()].reason().unwrap();
        assert!(reason.contains("lacks events that gateway-0 was given"), "{reason}");
    });
}
