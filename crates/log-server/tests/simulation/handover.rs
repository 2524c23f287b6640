//! Leaders that can call others, but cannot be called.

use crate::{for_seeds, network::Name, seeds, world::World};
use flotilla_log::LogClient;
use flotilla_net::Caller;
use flotilla_protocol::cluster::Cluster;
use std::time::Duration;
use tokio::time::sleep;

fn hands_over_once_if_closed_to(is_shut_out: fn(&Name) -> bool) {
    for_seeds(seeds(0..12), async |dice| {
        let mut world = World::new(dice.clone(), dice.pick(&[3, 5]), 0);
        world.oracle.lock().careful = true;
        let old = Name::from(world.wait_for("a final slot", |status| status.finalized > 0).await.leader);
        let callers = world.names().into_iter().filter(|name| *name != old && is_shut_out(name));
        world.net.weather.lock().undialled.extend(callers.map(|caller| (caller, old.clone())));
        sleep(Duration::from_secs(4)).await;
        let new = world.wait_for("the leader", |_| true).await;
        assert_ne!(*new.leader, *old);
        let later = world.wait_for("finality", |status| {
            assert_eq!(status.leader, new.leader);
            status.finalized > new.sealed + 10
        });
        later.await;
        world.settle().await;
    });
}

#[test]
fn a_leader_that_no_node_can_call_hands_over() {
    hands_over_once_if_closed_to(|_| true);
}

#[test]
fn a_leader_that_no_log_node_can_report_to_hands_over() {
    hands_over_once_if_closed_to(|name| name.starts_with("log"));
}

#[test]
fn a_leader_stays_while_enough_log_nodes_can_report() {
    for_seeds(seeds(0..4), async |dice| {
        let world = World::new(dice.clone(), dice.pick(&[3, 5]), 0);
        let leader = Name::from(world.wait_for("a final slot", |status| status.finalized > 0).await.leader);
        let one = world.names().into_iter().find(|name| name.starts_with("log") && *name != leader);
        world.net.weather.lock().undialled.insert((one.unwrap(), leader.clone()));
        for _ in 0..10 {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(*world.wait_for("the leader", |_| true).await.leader, *leader);
        }
    });
}

#[test]
fn a_leader_tries_another_heir_after_one_that_cannot_be_elected() {
    for_seeds(seeds(0..12), async |dice| {
        let world = World::new(dice.clone(), 3, 0);
        let old = Name::from(world.wait_for("a final slot", |status| status.finalized > 0).await.leader);
        let voters = Vec::from_iter(world.names().into_iter().filter(|name| name.starts_with("log")));
        let unfit = dice.pick(&Vec::from_iter(voters.iter().filter(|name| **name != old))).clone();
        let builders = world.names().into_iter().filter(|name| name.starts_with("builder"));
        let calls =
            voters.iter().filter(|voter| **voter != unfit).map(|voter| (unfit.clone(), voter.clone()));
        world
            .net
            .weather
            .lock()
            .undialled
            .extend(calls.chain(builders.map(|builder| (builder, old.clone()))));
        sleep(Duration::from_secs(8)).await;
        let leader = Name::from(world.wait_for("the leader", |_| true).await.leader);
        assert!(leader != old && leader != unfit, "{leader}");
    });
}

/// An heir is elected within the old leader's lease.
#[test]
fn a_leader_that_misses_its_heirs_election_gives_no_record_that_the_heir_has_dropped() {
    for_seeds(seeds(0..12), async |dice| {
        let world = World::new(dice.clone(), 3, 0);
        world.oracle.lock().careful = true;
        let old = Name::from(world.wait_for("a final slot", |status| status.finalized > 0).await.leader);
        let client_of = |is_old: bool| {
            let mut cluster = Cluster::clone(&world.cluster);
            cluster.nodes.retain(|node| (*node.name == *old) == is_old);
            LogClient::new(&world.net.connect(Caller::operator()), cluster.into())
        };
        let others = |role| {
            world.names().into_iter().filter(|name| *name != old).filter(move |name| name.starts_with(role))
        };
        world.net.weather.lock().undialled.extend(others("builder").map(|builder| (builder, old.clone())));
        while others("log").any(|voter| world.net.calls(&voter, "raft.transfer") == 0) {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(Duration::from_millis(1)).await;
        world.net.weather.lock().cuts.extend(others("log").map(|voter| (voter, old.clone())));

        let reorg = client_of(false).reorg(1, Vec::new()).await.unwrap();
        let dropped = reorg.fork.slot() + 1;
        let answer = client_of(true).header(dropped).await;
        let is_dropped = matches!(answer, Ok(Some(info)) if reorg.dropped.contains(&info.header.hash()));
        assert!(!is_dropped, "slot {dropped} was read after its reorg");
    });
}
