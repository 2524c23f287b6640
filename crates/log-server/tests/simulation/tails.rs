//! Recovery of receipts that are only in voters' tails, by the manual's steps.

use crate::{
    dice::Dice, disk::STAMP, for_seeds, network::Name, rejoin::assert_waits, seeds, stream::Scene,
    world::World,
};
use flotilla_log::{LogClient, messages::Stake};
use flotilla_net::Caller;
use flotilla_protocol::FrameHash;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The bare quorum that follows the leader has a receipt, and no witness of it is left.
async fn unwitnessed(dice: Dice, voters: usize) -> (Scene, FrameHash) {
    let mut scene = Scene::new(dice, voters).await;
    let frame = scene.hidden_receipt(voters / 2 + 1).await;
    scene.world.net.crash(&"gateway-0".into());
    (scene, frame)
}

fn wipe(world: &World, name: &Name) {
    world.disks[name].lock().files.clear();
}

#[test]
fn disks_that_are_put_back_count_though_one_of_their_voters_then_dies() {
    for_seeds(seeds(0..16), async |dice| {
        let (mut scene, frame) = unwitnessed(dice, 3).await;
        let [behind, holders @ ..] = &scene.logs.clone()[..] else { unreachable!() };
        scene.cut_power(|_, _, _| false);
        let disks = scene.world.backups();
        holders.iter().for_each(|name| wipe(&scene.world, name));
        [behind].into_iter().chain(holders).for_each(|name| scene.world.start(name));
        assert_waits(&scene.world, behind, "emptied").await;
        for name in holders {
            scene.world.cut_power(name);
            scene.world.disks[name].lock().files.clone_from(&disks[name]);
        }
        holders.iter().for_each(|name| scene.world.start(name));
        sleep(Duration::from_millis(800)).await;
        scene.world.cut_power(&holders[1]);
        assert_eq!(scene.world.wait_for("a leader", |_| true).await.branch, 0);
        assert!(scene.is_in_ledger(frame).await);
    });
}

#[test]
fn a_witness_holds_the_log_back_though_its_other_clients_know_of_no_stream() {
    for_seeds(seeds(0..6), async |dice| {
        let mut scene = Scene::new(dice, 3).await;
        scene.builder.appender.flush().await.unwrap();
        sleep(Duration::from_millis(50)).await;
        let old = scene.world.backups();
        let frame = scene.hidden_receipt(2).await;
        let gateway = scene.world.net.connect(Caller::node(scene.world.cluster.node("gateway-0").unwrap()));
        let other = LogClient::new(&gateway, scene.world.cluster.clone());
        tokio::spawn(async move {
            loop {
                _ = other.status().await;
                sleep(Duration::from_millis(10)).await;
            }
        });
        scene.cut_power(|_, _, _| false);
        let newest = scene.world.backups();
        scene.cut_power(|world, _, name| {
            world.disks[name].lock().files.clone_from(&old[name]);
            true
        });
        assert_waits(&scene.world, &scene.logs[0], "a frame which gateway-0 saw chosen").await;
        assert!(scene.gateway.committed().await.is_err(), "a read would deny the receipt");
        scene.cut_power(|world, _, name| {
            world.disks[name].lock().files.clone_from(&newest[name]);
            true
        });
        assert_eq!(scene.world.wait_for("a leader", |_| true).await.branch, 0);
        assert!(scene.is_in_ledger(frame).await);
    });
}

#[test]
fn copies_that_lack_a_receipt_which_nobody_remembers_begin_a_new_branch() {
    for_seeds(seeds(0..6), async |dice| {
        let voters = dice.pick(&[3, 5]);
        let mut scene = Scene::new(dice, voters).await;
        let old = scene.world.backups();
        scene.hidden_receipt(voters / 2 + 1).await;
        scene.world.net.crash(&"gateway-0".into());
        scene.cut_power(|world, place, name| {
            let files = &mut world.disks[name].lock().files;
            if (1..=voters / 2 + 1).contains(&place) {
                files.clone_from(&old[name]);
                files.remove(STAMP);
            }
            true
        });
        assert!(scene.world.wait_for("a leader", |_| true).await.may_have_gone_back());
    });
}

#[test]
fn two_holders_whose_last_writes_are_damaged_wait_for_the_third() {
    for_seeds(seeds(0..6), async |dice| {
        let (mut scene, frame) = unwitnessed(dice, 5).await;
        scene.cut_power(|world, place, name| {
            if (2..=3).contains(&place) {
                damage_body(world, name, frame);
            }
            place != 1
        });
        let dead = scene.logs[1].clone();
        assert_waits(&scene.world, &scene.logs[0], &format!("waits for {dead}")).await;
        scene.world.start(&dead);
        assert_eq!(scene.world.wait_for("a leader", |_| true).await.branch, 0);
        assert!(scene.is_in_ledger(frame).await);
    });
}

pub fn damage_body(world: &World, voter: &Name, frame: FrameHash) {
    let files = &mut world.disks[voter].lock().files;
    let (_, bodies) = files.iter_mut().rfind(|(file, _)| file.starts_with("bodies")).unwrap();
    let key = bodies.windows(frame.len()).position(|bytes| frame == *bytes).unwrap();
    bodies[key + 64] ^= 1;
}

#[test]
fn a_voter_with_a_new_disk_is_not_ready_while_a_receipt_is_only_in_anothers_tail() {
    for_seeds(seeds(0..6), async |dice| {
        let (mut scene, frame) = unwitnessed(dice, 3).await;
        let [leader, replaced, _] = &scene.logs.clone()[..] else { unreachable!() };
        scene.world.net.weather.lock().muted = Some((leader.clone(), "stream.items"));
        scene.world.cut_power(replaced);
        wipe(&scene.world, replaced);
        scene.world.start(replaced);
        let began = Instant::now();
        while !scene.world.ready[replaced].get() {
            assert!(began.elapsed() < Duration::from_secs(20), "{:?}", scene.world.ready[replaced].reason());
            if began.elapsed() > Duration::from_secs(10) {
                scene.world.calm();
            }
            sleep(Duration::from_millis(5)).await;
        }
        assert!(scene.is_in_ledger(frame).await);
    });
}

/// One holder of three is dead, one has lost its disk, and the last is slow.
#[test]
fn a_vouch_does_not_leave_out_a_voter_that_runs_even_if_it_is_named() {
    for_seeds(seeds(0..8), async |dice| {
        let (mut scene, frame) = unwitnessed(dice.clone(), 5).await;
        scene.cut_power(|world, place, name| {
            match place {
                2 => wipe(world, name),
                3 => world.disks[name].lock().sync_ms = 700,
                _ => {}
            }
            place != 1
        });
        let named = [&*scene.logs[1], &*scene.logs[3]];
        assert!(scene.world.vouch(&named[..=dice.index(2)]).await.unwrap().may_have_gone_back());
        let redo = scene.redo().await;
        assert!(redo.contains(&frame), "the reorg left the receipt out");
    });
}

#[test]
fn a_vouch_that_fails_says_for_whom_the_log_waits_and_excuses_nobody_afterwards() {
    for_seeds(seeds(0..4), async |dice| {
        let (mut scene, frame) = unwitnessed(dice, 5).await;
        scene.cut_power(|_, place, _| !(1..=2).contains(&place));
        let [_, named, forgotten, ..] = &scene.logs.clone()[..] else { unreachable!() };
        let awaited = scene.world.vouch(&[named]).await.unwrap_err().awaited;
        assert_eq!(
            Vec::from_iter(awaited.iter().map(|it| (&*it.name, it.stake))),
            [(&**forgotten, Stake::Voter)]
        );
        scene.world.start(forgotten);
        assert_waits(&scene.world, forgotten, &format!("waits for {named}")).await;
        scene.world.start(named);
        assert_eq!(scene.world.wait_for("a leader", |_| true).await.branch, 0);
        assert!(scene.is_in_ledger(frame).await);
    });
}
