//! Who pushes commits to a follower, and what a push vouches for.

use crate::{cut, for_seeds, network::Name, seeds, world::World};
use flotilla_log::{LogClient, Select};
use flotilla_net::Caller;
use flotilla_protocol::cluster::Role;
use std::time::Duration;
use tokio::time::{Instant, sleep};

fn follow(world: &World, role: Role, select: Select) -> LogClient {
    let net = world.net.connect(Caller { name: "other".into(), role: Some(role) });
    let log = LogClient::new(&net, world.cluster.clone());
    let mut follower = log.follow(select);
    tokio::spawn(async move {
        loop {
            follower.next().await;
        }
    });
    log
}

#[test]
fn a_branch_is_never_confirmed_as_of_a_time_after_its_reorg() {
    for_seeds(seeds(0..12), async |dice| {
        let world = World::new(dice.clone(), 3, 0);
        world.oracle.lock().careful = true;
        let log = follow(&world, Role::Gateway, Select::Frames);
        let old = world.wait_for("a final slot", |status| status.finalized > 0).await;
        assert!(log.confirmed().unwrap().as_of.elapsed() < Duration::from_millis(150));
        match dice.chance(0.5) {
            true => {
                _ = world
                    .net
                    .weather
                    .lock()
                    .slow
                    .insert((old.leader.into(), "other".into()), dice.millis(900))
            }
            false => cut(&world, |name| **name == old.leader, |name| **name != *"other"),
        }
        while world.operator.reorg(1, Vec::new()).await.is_err() {}
        let reorged = Instant::now();
        while log.confirmed().is_none_or(|confirmed| confirmed.branch == old.branch) {
            assert!(log.confirmed().is_none_or(|confirmed| confirmed.as_of < reorged));
            assert!(reorged.elapsed() < Duration::from_secs(5), "the new branch is never confirmed");
            sleep(Duration::from_millis(1)).await;
        }
    });
}

#[test]
fn followers_of_records_spare_the_leader_and_leave_a_voter_that_is_cut_off_from_it() {
    for_seeds(seeds(0..6), async |dice| {
        let world = World::new(dice.clone(), 3, 0);
        world.oracle.lock().careful = true;
        let leader = Name::from(world.wait_for("a final slot", |status| status.finalized > 0).await.leader);
        let streams =
            || Vec::from_iter(world.disks.keys().map(|name| (name, world.net.calls(name, "log.follow"))));
        let (before, log) = (streams(), follow(&world, Role::Chain, Select::Records { after: 0 }));
        log.pushed_status().wait_for(Option::is_some).await.unwrap();
        let (source, _) = streams().into_iter().find(|now| !before.contains(now)).unwrap();
        assert_ne!(*source, leader);
        cut(&world, |name| name == source, |name| name.starts_with("log"));
        sleep(Duration::from_millis(1500)).await;
        let sealed = world.wait_for("the leader", |_| true).await.sealed;
        sleep(Duration::from_millis(500)).await;
        assert!(log.pushed_status().borrow().as_ref().unwrap().sealed >= sealed);
    });
}
