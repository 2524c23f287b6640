//! Changes of the log's nodes.

use crate::{for_seeds, network::Name, seeds, storm, world::World};
use flotilla_log::{
    ChangeError,
    ledger::Change::{self, *},
};
use flotilla_net::Caller;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

async fn serving(mut world: World) -> World {
    world.settle().await;
    world.oracle.lock().careful = true;
    world.oracle.lock().patient = true;
    world
}

/// Nodes that start from now on have a config with today's voters.
async fn copy_config(world: &mut World) {
    let nodes = world.operator.log_nodes().await.unwrap();
    nodes.impose_on(Arc::make_mut(&mut world.cluster));
}

pub fn lose_disk(world: &mut World, name: &Name) {
    world.cut_power(name);
    world.disks[name].lock().files = Default::default();
}

#[test]
fn promises_hold_through_storms_while_the_voters_change() {
    let runs = for_seeds(seeds(0..60), async |dice| {
        let voters = dice.pick(&[3, 3, 5]);
        let (mut world, mut backups) = (World::new(dice.clone(), voters, 7 - voters), BTreeMap::new());
        world.settle().await;
        for _ in 0..2 {
            let (operator, own, oracle) = (world.operator.clone(), dice.clone(), world.oracle.clone());
            let changing = tokio::spawn(async move {
                loop {
                    sleep(own.millis(50)).await;
                    let (Ok(nodes), id) = (operator.log_nodes().await, own.index(7)) else { continue };
                    let change = if nodes.stores[id].votes { RemoveVoter } else { AddVoter }(id as u16);
                    let patience = Duration::from_millis(own.pick(&[300, 5000, 5000]));
                    if tokio::time::timeout(patience, operator.change_nodes(change)).await == Ok(Ok(())) {
                        oracle.lock().mark("the voters changed");
                    }
                }
            });
            sleep(dice.millis(3000)).await;
            storm::blow(&mut world, &mut backups).await;
            changing.abort();
            world.settle().await;
            backups = world.backups();
            if dice.chance(0.5) {
                copy_config(&mut world).await;
            }
        }
        world.oracle.lock().marks.get("the voters changed").copied().unwrap_or(0)
    });
    let changes: u64 = runs.iter().sum();
    println!("{changes} changes in {} runs", runs.len());
    assert!(changes >= 2 * runs.len() as u64);
}

#[test]
fn the_log_moves_to_other_machines_with_no_pause_and_restarts_there() {
    for_seeds(seeds(0..12), async |dice| {
        let mut world = serving(World::with_snapshots(dice.clone(), 3, 5, &[64, 1 << 20])).await;
        let moving = async {
            for new in 3..8 {
                world.operator.change_nodes(AddVoter(new)).await.unwrap();
                for change in [RemoveVoter, RemoveStore].into_iter().filter(|_| new >= 5) {
                    world.operator.change_nodes(change(new - 5)).await.unwrap();
                }
            }
        };
        let watching = async {
            loop {
                let (count, since) = (world.oracle.lock().receipts.len(), Instant::now());
                while world.oracle.lock().receipts.len() == count {
                    assert!(since.elapsed() < Duration::from_millis(500), "receipts stopped");
                    sleep(Duration::from_millis(10)).await;
                }
            }
        };
        tokio::select! { biased; () = moving => {}, () = watching => {} }
        if dice.chance(0.5) {
            copy_config(&mut world).await;
        }
        let logs = Vec::from_iter(world.disks.keys().cloned());
        logs[..3 + dice.index(3)].iter().for_each(|name| lose_disk(&mut world, name));
        if dice.chance(0.5) {
            world.names().iter().for_each(|name| world.cut_power(name));
        }
        world.gone.extend(logs[..3].iter().cloned());
        world.settle().await;
    });
}

#[test]
fn frames_from_before_a_fifth_voter_outlast_any_two() {
    for_seeds(seeds(0..12), async |dice| {
        let mut world = serving(World::new(dice.clone(), 3, 2)).await;
        world.operator.change_nodes(AddVoter(3)).await.unwrap();
        // Only two nodes have room, so the newest frames have two copies.
        let logs = Vec::from_iter(world.disks.keys().cloned());
        logs[2..].iter().for_each(|name| world.disks[name].lock().nearly_full = true);
        sleep(Duration::from_secs(3)).await;
        world.calm();
        while world.operator.log_nodes().await.unwrap().stores.iter().any(|store| !store.has_room) {}
        world.operator.change_nodes(AddVoter(4)).await.unwrap();
        logs[..2].iter().for_each(|name| lose_disk(&mut world, name));
        ["builder-0", "builder-1"].map(Name::from).iter().for_each(|name| world.cut_power(name));
        world.settle().await;
    });
}

#[test]
fn a_change_that_would_lose_a_quorum_or_a_copy_is_refused_and_a_dead_voter_is_replaced() {
    for_seeds(seeds(0..4), async |dice| {
        let mut world = serving(World::new(dice, 3, 2)).await;
        let spare = Name::from(&*world.operator.log_nodes().await.unwrap().stores[3].address.name);
        let refusal = async |world: &World, change: Change, reason: &str| {
            let members = async || {
                let nodes = world.operator.log_nodes().await.unwrap();
                (Vec::from_iter(nodes.stores.iter().map(|it| (it.votes, it.is_retired))), nodes.change)
            };
            let (before, outcome) = (members().await, world.operator.change_nodes(change).await);
            assert!(
                matches!(&outcome, Err(ChangeError::Refused(why)) if why.contains(reason)),
                "{outcome:?}"
            );
            assert_eq!(members().await, before);
        };
        refusal(&world, RemoveVoter(0), "needs 3 voters").await;
        refusal(&world, RemoveStore(0), "log-0 votes").await;
        refusal(&world, AddVoter(9), "no such node").await;

        world.cut_power(&spare);
        refusal(&world, AddVoter(3), "does not answer").await;
        world.start(&spare);
        world.cut_power(&"log-0".into());
        sleep(Duration::from_secs(1)).await;
        world.operator.change_nodes(AddVoter(3)).await.unwrap();
        world.operator.change_nodes(RemoveVoter(0)).await.unwrap();

        // Frames that stay unfinal are on log-0 and log-1 alone.
        world.settle().await;
        ["log-2", "log-3", "log-4"].into_iter().for_each(|name| world.disks[name].lock().nearly_full = true);
        sleep(Duration::from_secs(3)).await;
        (0..3).for_each(|n| world.cut_power(&format!("verifier-{n}").into()));
        refusal(&world, RemoveStore(0), "too few").await;
        world.settle().await;

        world.operator.change_nodes(AddVoter(0)).await.unwrap();
        world.operator.change_nodes(AddVoter(4)).await.unwrap();
        ["log-0", "log-1"].map(Name::from).iter().for_each(|name| world.cut_power(name));
        refusal(&world, RemoveVoter(2), "only 2 of the 4 voters would be ready").await;
        world.settle().await;
    });
}

#[test]
fn after_the_first_nodes_are_replaced_an_emptied_node_is_ready_only_once_its_copies_are_made_up() {
    let runs = for_seeds(seeds(0..16), async |dice| {
        let world = Some(World::new(dice.clone(), 3, 6)).filter(|world| world.archive.is_none());
        let mut world = world?;
        world.oracle.lock().careful = true;
        world.wait_for("final slots", |status| status.finalized > 5).await;
        let made = world.oracle.lock().transactions_made;
        let logs = Vec::from_iter(world.disks.keys().cloned());
        for new in 3..8 {
            world.start(&logs[new]);
            world.ready[&logs[new]].wait().await;
            world.operator.change_nodes(AddVoter(new as u16)).await.unwrap();
            if let Some(old) = new.checked_sub(5) {
                for change in [RemoveVoter, RemoveStore] {
                    world.operator.change_nodes(change(old as u16)).await.unwrap();
                }
                lose_disk(&mut world, &logs[old]);
                world.gone.insert(logs[old].clone());
            }
        }
        copy_config(&mut world).await;
        // Beside a dead node, an emptied one first expects its copies of others.
        if dice.chance(0.5) {
            world.start(&logs[8]);
            world.ready[&logs[8]].wait().await;
            lose_disk(&mut world, &logs[8]);
        }
        sleep(Duration::from_secs(8)).await;
        let fewest_copies = |world: &World| {
            let stored = Vec::from_iter(logs.iter().map(|name| world.stored_on(name)));
            (1..=made).map(|number| stored.iter().filter(|it| it.contains(&number.to_string())).count()).min()
        };
        world.wait_for("three copies", |_| fewest_copies(&world) >= Some(3)).await;
        for name in &logs[3..8] {
            lose_disk(&mut world, name);
            world.start(name);
            world.wait_for("a refill", |_| world.ready[name].get()).await;
            assert!(fewest_copies(&world) >= Some(3), "{name} is ready without its copies");
        }
        world.settle().await;
        Some(())
    });
    assert!(runs.iter().any(Option::is_some));
}

#[test]
fn a_change_is_called_off_only_once_its_operator_has_gone() {
    for_seeds(seeds(0..4), async |dice| {
        let mut world = serving(World::new(dice.clone(), 3, 1)).await;
        // Its check of the copies cannot end.
        world.net.weather.lock().muted = Some((Caller::operator().name, "log.unfinal"));
        let removal = timeout(Duration::from_secs(30), world.operator.change_nodes(RemoveStore(3)));
        assert!(removal.await.is_err());
        assert_eq!(world.operator.log_nodes().await.unwrap().change, Some(RemoveStore(3)));
        if dice.chance(0.5) {
            world.cut_power(&world.wait_for("the leader", |_| true).await.leader.into());
        }
        sleep(Duration::from_secs(25)).await;
        let nodes = world.operator.log_nodes().await.unwrap();
        assert_eq!((nodes.change, nodes.stores[3].alive), (None, true));
        world.settle().await;
        world.operator.change_nodes(RemoveStore(3)).await.unwrap();
    });
}
