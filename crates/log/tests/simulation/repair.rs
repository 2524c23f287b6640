//! Scripted cases in which only a node's own audit can give it a copy.

use crate::{cut, dice::Dice, for_seeds, network::Name, seeds, world::World};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// `None` if it has an archive, which would take final frames off the log.
async fn calm_world(dice: Dice, others: usize) -> Option<World> {
    let world = Some(World::new(dice, 3, others)).filter(|world| world.archive.is_none())?;
    world.oracle.lock().careful = true;
    world.wait_for("final slots", |status| status.finalized > 5).await;
    Some(world)
}

#[test]
fn a_node_that_gains_room_takes_the_copies_that_it_passed_over() {
    let runs = for_seeds(seeds(0..12), async |dice| {
        let (mut world, stand_in) = (calm_world(dice, 1).await?, Name::from("log-3"));
        world.disks[&stand_in].lock().nearly_full = true;
        world.start(&stand_in);
        world.cut_power(&"log-2".into());
        sleep(Duration::from_secs(10)).await;
        assert!(!world.stored_on(&stand_in).contains("1"));
        world.calm();
        Some(world.wait_for("the copy", |_| world.stored_on(&stand_in).contains("1")).await)
    });
    assert!(runs.iter().any(Option::is_some));
}

#[test]
fn a_third_copy_does_not_wait_for_a_stuck_audit_of_history() {
    let runs = for_seeds(seeds(0..12), async |dice| {
        let mut world = calm_world(dice, 0).await?;
        let status = world.wait_for("a builder", |_| true).await;
        let follower = world.disks.keys().find(|name| ***name != *status.leader).unwrap().clone();
        world.net.weather.lock().muted = Some((follower.clone(), "log.lookup"));
        sleep(Duration::from_secs(2)).await;
        // Without verifiers the newer frames stay unfinal.
        ["verifier-0", "verifier-1", "verifier-2"]
            .iter()
            .for_each(|name| world.cut_power(&Name::from(*name)));
        world.net.weather.lock().cuts.insert((status.lease.holder.unwrap().into(), follower.clone()));
        let next = (world.oracle.lock().transactions_made + 1).to_string();
        sleep(Duration::from_secs(3)).await;
        assert!(world.stored_on(&follower).contains(&next));
        Some(())
    });
    assert!(runs.iter().any(Option::is_some));
}

#[test]
fn an_emptied_node_is_not_ready_until_it_has_its_share_so_all_can_be_replaced_in_turn() {
    let runs = for_seeds(seeds(0..12), async |dice| {
        let mut world = calm_world(dice.clone(), dice.pick(&[0, 2])).await?;
        world.settle().await;
        world.oracle.lock().careful = true;
        // One that has only just joined may have no share yet. A fourth copy, which a resend makes, is not of its share.
        let all_have_shares = |_: &_| {
            let stored = Vec::from_iter(world.disks.keys().map(|name| world.stored_on(name)));
            let has_three_copies = |id: &&String| stored.iter().filter(|ids| ids.contains(*id)).count() == 3;
            stored.iter().all(|ids| ids.iter().filter(has_three_copies).count() > 4)
        };
        world.wait_for("every node's share", all_have_shares).await;
        let builders = ["builder-0", "builder-1"].map(Name::from);
        for name in Vec::from_iter(world.disks.keys().cloned()) {
            // They would have recent bodies in memory.
            builders.iter().for_each(|builder| world.cut_power(builder));
            world.cut_power(&name);
            let had = world.stored_on(&name);
            world.disks[&name].lock().files.clear();
            world.net.weather.lock().muted = Some((name.clone(), "log.body"));
            world.start(&name);
            sleep(Duration::from_secs(2)).await;
            let ready = world.ready[&name].clone();
            assert!(had.len() > 1 && !ready.get(), "{name} is ready with nothing");
            world.calm();
            timeout(Duration::from_secs(30), ready.wait()).await.expect("a refill");
        }
        world.settle().await;
        Some(())
    });
    assert!(runs.iter().any(Option::is_some));
}

#[test]
fn a_node_that_was_cut_off_is_not_ready_until_it_has_the_bodies_that_it_missed() {
    let runs = for_seeds(seeds(0..12), async |dice| {
        let world = calm_world(dice.clone(), 0).await?;
        let leader = world.wait_for("the leader", |_| true).await.leader;
        let absent = world.disks.keys().find(|name| ***name != *leader).unwrap();
        let ready = &world.ready[absent];
        ready.wait().await;
        cut(&world, |name| name == absent, |name| name != absent);
        sleep(Duration::from_secs(dice.pick(&[4, 15]))).await;
        let missed = world.stored_on(&leader);
        world.calm();
        world.net.weather.lock().muted = Some((absent.clone(), "log.body"));
        let early = timeout(Duration::from_secs(10), ready.wait()).await;
        assert!(early.is_err(), "it is ready without them");
        world.calm();
        timeout(Duration::from_secs(30), ready.wait()).await.expect("a refill");
        assert!(missed.is_subset(&world.stored_on(absent)));
        Some(())
    });
    assert!(runs.iter().any(Option::is_some));
}

#[test]
fn the_copies_of_a_live_holder_with_a_hung_disk_are_made_up() {
    let runs = for_seeds(seeds(0..12), async |dice| {
        let (mut world, hung) = (calm_world(dice, 1).await?, Name::from("log-3"));
        world.start(&hung);
        world.wait_for("a fourth holder", |_| world.stored_on(&hung).len() > 5).await;
        world.disks[&hung].lock().sync_ms = 1 << 40;
        sleep(Duration::from_secs(5)).await;
        let made = world.oracle.lock().transactions_made;
        sleep(Duration::from_secs(5)).await;
        let stored = Vec::from_iter(world.disks.keys().map(|name| world.stored_on(name)));
        for transaction in (1..=made).map(|number| number.to_string()) {
            let copies = stored.iter().filter(|stored| stored.contains(&transaction)).count();
            assert!(copies >= 3, "transaction {transaction} has {copies} copies");
        }
        Some(())
    });
    assert!(runs.iter().any(Option::is_some));
}

/// A voter dies while one of two stand-ins has this fault.
fn a_dead_nodes_copies_are_made_up_despite(fault: fn(&World, &Name)) {
    let runs = for_seeds(seeds(0..6), async |dice| {
        let mut world = calm_world(dice, 2).await?;
        let [dead, faulty, spare] = ["log-2", "log-3", "log-4"].map(Name::from);
        let made = world.oracle.lock().transactions_made;
        [&faulty, &spare].into_iter().for_each(|name| world.start(name));
        world
            .wait_for("new holders", |_| [&faulty, &spare].iter().all(|name| world.stored_on(name).len() > 5))
            .await;
        fault(&world, &faulty);
        world.cut_power(&dead);
        sleep(Duration::from_secs(30)).await;
        let stored = ["log-0", "log-1", "log-3", "log-4"].map(|name| world.stored_on(name));
        (1..=made)
            .map(|number| stored.iter().filter(|stored| stored.contains(&number.to_string())).count())
            .min()
    });
    assert!(runs.into_iter().flatten().min().unwrap() >= 3, "some frames stay at two copies");
}

#[test]
fn a_stand_in_whose_disk_hangs_is_no_copy() {
    a_dead_nodes_copies_are_made_up_despite(|world, name| world.disks[name].lock().sync_ms = 1 << 40);
}

#[test]
fn a_stand_in_that_cannot_fetch_is_no_copy() {
    a_dead_nodes_copies_are_made_up_despite(|world, name| {
        world.net.weather.lock().muted = Some((name.clone(), "log.body"));
    });
}

#[test]
fn a_leader_whose_disk_hangs_is_not_ready_and_is_replaced() {
    for_seeds(seeds(0..6), async |dice| {
        let world = World::new(dice.clone(), dice.pick(&[3, 5]), 1);
        world.oracle.lock().careful = true;
        let old = Name::from(world.wait_for("a final slot", |status| status.finalized > 0).await.leader);
        world.disks[&old].lock().sync_ms = 1 << 40;
        sleep(Duration::from_secs(7)).await;
        let new = world.wait_for("a leader", |_| true).await;
        assert_ne!(new.leader, *old);
        assert!(world.ready[&old].reason().is_some_and(|reason| reason.contains("disk hangs")));
        world.wait_for("finality", |status| status.finalized > new.sealed).await;
    });
}
