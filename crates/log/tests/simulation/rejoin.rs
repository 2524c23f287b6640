//! Scripted races in which one of five voters rejoins without hearing from the leader.

use crate::{dice::Dice, for_seeds, network::Name, seeds, world::World};
use flotilla_log::{LogClient, LogError};
use flotilla_net::Caller;
use flotilla_protocol::{Lease, cluster::Role};
use std::time::Duration;
use tokio::{task::JoinHandle, time::sleep};

/// Cuts every other link between log nodes.
fn connect_only(world: &World, links: &[(&Name, &Name)]) {
    let pairs = world.disks.keys().flat_map(|from| world.disks.keys().map(move |to| (from, to)));
    let cut = pairs
        .filter(|&(from, to)| from != to && !links.contains(&(from, to)) && !links.contains(&(to, from)));
    world.net.weather.lock().cuts = cut.map(|(from, to)| (from.clone(), to.clone())).collect();
}

/// Only the leader and one follower get an entry. The follower loses its disk, and rejoins through the other
/// three. Gives those five in that order, and the call that is waiting for the entry.
async fn forget_an_entry(dice: Dice) -> (World, [Name; 5], JoinHandle<Result<Lease, LogError>>) {
    let mut world = World::new(dice, 5, 0);
    world.oracle.lock().careful = true;
    let status = world.wait_for("a final slot", |status| status.finalized > 0).await;
    let mut logs: [Name; 5] = world.disks.keys().cloned().collect::<Vec<_>>().try_into().unwrap();
    logs.sort_by_key(|name| **name != status.leader);
    let [leader, forgetful, a, b, c] = &logs;

    // Cutting one link early varies when the leader next tries it.
    connect_only(&world, &[(leader, forgetful), (leader, b), (leader, c)]);
    sleep(world.dice.millis(1000)).await;
    connect_only(&world, &[(leader, forgetful)]);
    let builder = world.net.connect(Caller { name: "builder-9".into(), role: Some(Role::Builder) });
    let builder = LogClient::new(&builder, world.cluster.clone());
    let entry = tokio::spawn(async move { builder.take_epoch(status.lease.epoch).await });
    sleep(Duration::from_millis(30)).await;

    world.cut_power(forgetful);
    world.disks[forgetful].lock().files.clear();
    connect_only(&world, &[(forgetful, a), (forgetful, b), (forgetful, c)]);
    world.start(forgetful);
    sleep(Duration::from_millis(1550)).await;
    (world, logs, entry)
}

/// On reaching one more voter, the leader would count three copies where there are two.
#[test]
fn an_acknowledgement_that_a_disk_forgot_commits_nothing() {
    for_seeds(seeds(0..30), async |dice| {
        let (mut world, [leader, forgetful, a, b, c], entry) = forget_an_entry(dice).await;
        connect_only(&world, &[(&leader, &a)]);
        sleep(Duration::from_secs(2)).await;
        assert!(!entry.is_finished(), "committed with two copies of five");
        connect_only(&world, &[(&forgetful, &b), (&forgetful, &c), (&b, &c)]);
        sleep(Duration::from_secs(4)).await;
        world.settle().await;
    });
}

/// Three more voters restart and take the barred leader's entry for their floor. Now only that leader can be
/// elected, so it has to find out that it no longer leads.
#[test]
fn a_barred_leader_stands_again() {
    for_seeds(seeds(0..5), async |dice| {
        let (mut world, [_, _, others @ ..], _) = forget_an_entry(dice).await;
        others.iter().for_each(|name| world.cut_power(name));
        world.settle().await;
    });
}
