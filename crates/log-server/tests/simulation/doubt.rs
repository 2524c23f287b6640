//! After a power cut, a quorum of the voters start without their disks, and the others are behind.

use crate::{cut, dice::Dice, disk::Files, for_seeds, network::Name, seeds, world::World};
use flotilla_log::LogError;
use std::time::Duration;
use tokio::time::sleep;

/// Gives the voters that are behind, and the disks that the others lack. The log is left waiting.
async fn start_without_the_newest_disks(dice: Dice) -> (World, Vec<Name>, Vec<(Name, Files)>) {
    let voters = dice.pick(&[3, 5]);
    let mut world = World::new(dice, voters, 0);
    world.oracle.lock().careful = true;
    world.wait_for("a final slot", |status| status.finalized > 0).await;
    let mut behind = Vec::from_iter(world.disks.keys().cloned());
    behind.rotate_left(world.dice.index(voters));
    let ahead = behind.split_off(voters / 2);
    behind.iter().for_each(|name| world.cut_power(name));
    let receipts = world.oracle.lock().receipts.len();
    world.wait_for("new receipts", |_| world.oracle.lock().receipts.len() > receipts + 10).await;

    world.names().iter().for_each(|name| world.cut_power(name));
    let take = |name: Name| (name.clone(), std::mem::take(&mut world.disks[&name].lock().files));
    let newest = ahead.into_iter().map(take).collect();
    // A later slot in it would stop the voters.
    let archive = world.archive.take();
    world.names().iter().for_each(|name| world.start(name));
    assert_waits(&world).await;
    world.archive = archive;
    (world, behind, newest)
}

async fn assert_waits(world: &World) {
    sleep(Duration::from_secs(10)).await;
    assert_eq!(world.operator.status().await, Err(LogError::Unavailable));
    for voter in world.disks.keys() {
        let reason = world.ready[voter].reason().unwrap();
        assert!(reason.contains("disks were emptied"), "{reason}");
    }
}

#[test]
fn the_newest_disks_lose_nothing_when_they_are_put_back() {
    for_seeds(seeds(0..12), async |dice| {
        let (mut world, _, newest) = start_without_the_newest_disks(dice).await;
        if world.archive.is_some() || world.dice.chance(0.5) {
            world.names().iter().for_each(|name| world.cut_power(name));
        }
        for (name, files) in newest {
            world.cut_power(&name);
            world.disks[&name].lock().files = files;
        }
        world.settle().await;
    });
}

#[test]
fn one_disk_that_is_put_back_is_not_outvoted_by_those_that_kept_waiting() {
    for_seeds(seeds(0..24), async |dice| {
        let (mut world, _, mut newest) = start_without_the_newest_disks(dice).await;
        let (name, files) = newest.swap_remove(0);
        world.cut_power(&name);
        world.disks[&name].lock().files = files;
        // The others get the first chance to elect a leader.
        world.net.weather.lock().muted = Some((name.clone(), "raft.vote"));
        world.start(&name);
        sleep(Duration::from_secs(6)).await;
        world.calm();
        world.wait_for("a leader", |_| true).await;
        // Those that waited were started with no archive.
        if world.archive.is_some() {
            world.names().iter().for_each(|name| world.cut_power(name));
        }
        world.settle().await;
    });
}

#[test]
fn the_wait_for_emptied_disks_outlasts_restarts() {
    for_seeds(seeds(0..6), async |dice| {
        let (mut world, behind, _) = start_without_the_newest_disks(dice).await;
        world.archive = None;
        for voters in [behind, world.disks.keys().cloned().collect()] {
            voters.iter().for_each(|name| world.cut_power(name));
            voters.iter().for_each(|name| world.start(name));
            assert_waits(&world).await;
        }
    });
}

/// `is_unheard` loses the questions that the vouched voter puts to leaders.
async fn next_leader_reorgs_after_a_vouch(dice: Dice, is_unheard: bool) -> bool {
    let mut world = World::new(dice.clone(), 3, 0);
    world.oracle.lock().careful = true;
    world.wait_for("a final slot", |status| status.finalized > 0).await;
    let mut voters = Vec::from_iter(world.disks.keys().cloned());
    voters.rotate_left(dice.index(3));
    let [away, vouched, patient] = &voters[..] else { unreachable!() };
    cut(&world, |name| name == away, |name| name == vouched || name == patient);
    [vouched, patient].into_iter().for_each(|name| world.cut_power(name));
    [vouched, patient].into_iter().for_each(|name| world.start(name));
    sleep(Duration::from_secs(6) + dice.millis(1000)).await;
    // One passes over the voter that is away, while the other hears it and needs no new branch.
    let vouch = tokio::spawn(world.vouch_at(std::slice::from_ref(vouched), &[away]));
    sleep(dice.millis(6000)).await;
    world.calm();
    world.net.weather.lock().muted = is_unheard.then(|| (vouched.clone(), "log.status"));
    cut(&world, |name| name == away, |name| name == vouched);
    world.wait_for("a leader", |_| true).await;
    world.net.weather.lock().cuts.clear();
    sleep(Duration::from_secs(3)).await;
    assert!(vouch.await.unwrap().is_ok(), "the vouch lapsed");
    let before = world.wait_for("the leader", |_| true).await;
    world.cut_power(&before.leader.into());
    world.wait_for("another leader", |_| true).await.branch != before.branch
}

#[test]
fn a_later_leader_does_not_reorg_for_a_vouch_that_the_first_did_not_need() {
    for_seeds(seeds(0..40), async |dice| assert!(!next_leader_reorgs_after_a_vouch(dice, false).await));
}

#[test]
fn nor_does_one_that_no_leader_has_answered() {
    let reorgs =
        |seed| crate::simulate(seed, async |dice| next_leader_reorgs_after_a_vouch(dice, true).await);
    // About one seed in eight elects that voter.
    assert!(!(0..200).any(reorgs));
}

#[test]
#[should_panic(expected = "K1:")]
fn known_k1_old_disks_that_lack_only_receipts_that_no_other_disk_has_are_noticed() {
    crate::simulate(0, async |dice| {
        let mut world = World::new(dice, 3, 0);
        world.oracle.lock().careful = true;
        world.wait_for("a final slot", |status| status.finalized > 0).await;
        world
            .names()
            .iter()
            .filter(|name| name.starts_with("verifier"))
            .for_each(|name| world.cut_power(name));
        sleep(Duration::from_millis(500)).await;
        world.wait_for("finality to stop", |status| status.finalized == status.verified).await;
        let old =
            Vec::from_iter(world.disks.iter().map(|(name, disk)| (name.clone(), disk.lock().files.clone())));
        let receipts = world.oracle.lock().receipts.len();
        world.wait_for("new receipts", |_| world.oracle.lock().receipts.len() > receipts + 3).await;
        world.names().iter().for_each(|name| world.cut_power(name));
        for (name, files) in old {
            world.disks[&name].lock().files = files;
            world.start(&name);
        }
        sleep(Duration::from_secs(10)).await;
        assert!(world.operator.status().await.is_err(), "K1: the log serves without those receipts");
    });
}
