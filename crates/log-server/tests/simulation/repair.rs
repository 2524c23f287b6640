//! Scripted cases in which only a node's own audit can give it a copy.

use crate::{
    bodies::{SMALL, quiet},
    cut,
    dice::Dice,
    for_seeds,
    members::lose_disk,
    network::Name,
    seeds,
    world::World,
};
use std::{sync::Arc, time::Duration};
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
        let (mut world, mirror) = (calm_world(dice, 1).await?, Name::from("log-3"));
        world.disks[&mirror].lock().nearly_full = true;
        world.start(&mirror);
        world.cut_power(&"log-2".into());
        sleep(Duration::from_secs(10)).await;
        assert!(!world.stored_on(&mirror).contains("1"));
        world.calm();
        Some(world.wait_for("the copy", |_| world.stored_on(&mirror).contains("1")).await)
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
fn an_emptied_node_is_not_ready_until_it_has_every_frame_so_all_can_be_replaced_in_turn() {
    let runs = for_seeds(seeds(0..12), async |dice| {
        let mut world = calm_world(dice.clone(), dice.pick(&[0, 2])).await?;
        world.settle().await;
        world.oracle.lock().careful = true;
        let has_some = |name: &Name| world.stored_on(name).len() > 4;
        world.wait_for("frames on every node", |_| world.disks.keys().all(has_some)).await;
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
fn a_refill_stores_many_bodies_with_each_sync() {
    let runs = for_seeds(seeds(0..12), async |dice| {
        let (mut world, mirror) = (calm_world(dice, 1).await?, Name::from("log-3"));
        // Without verifiers, the frames that it has yet to fetch stay unfinal.
        (0..3).for_each(|number| world.cut_power(&format!("verifier-{number}").into()));
        sleep(Duration::from_secs(20)).await;
        (0..2).for_each(|number| world.cut_power(&format!("builder-{number}").into()));
        world.disks[&mirror].lock().lag_ms = 300;
        world.start(&mirror);
        let mut stored = Vec::new();
        for _ in 0..100 {
            stored.push(world.stored_on(&mirror).len());
            sleep(Duration::from_millis(100)).await;
        }
        // A frame has one or two transactions.
        assert!(stored.windows(2).any(|pair| pair[1] > pair[0] + 50), "{stored:?}");
        Some(())
    });
    assert!(runs.iter().any(Option::is_some));
}

/// For each of the first transactions, the log nodes whose disks have it.
fn holders(world: &World, transactions: u64) -> Vec<Vec<&Name>> {
    let stored = Vec::from_iter(world.disks.keys().map(|name| (name, world.stored_on(name))));
    let with = |id: String| stored.iter().filter(|(_, ids)| ids.contains(&id)).map(|it| it.0).collect();
    (1..=transactions).map(|number| with(number.to_string())).collect()
}

#[test]
fn with_no_verifiers_an_emptied_mirror_is_ready_only_once_it_has_the_unfinal_frames() {
    for_seeds(seeds(0..12), async |dice| {
        let mut world = World::new(dice, 3, 4);
        world.oracle.lock().careful = true;
        // A final frame would keep a node from being ready for longer than the others need.
        (0..3).for_each(|number| world.cut_power(&format!("verifier-{number}").into()));
        world.wait_for("sealed slots", |status| status.sealed > 3).await;
        let made = world.oracle.lock().transactions_made;
        world.wait_for("their commit", |status| status.sealed > 6).await;
        let logs = Vec::from_iter(world.disks.keys().cloned());
        lose_disk(&mut world, &logs[2]);
        for name in logs[3..].iter().chain(&logs[3..]) {
            lose_disk(&mut world, name);
            world.start(name);
            let status = world.wait_for("a refill", |_| world.ready[name].get()).await;
            assert!(
                holders(&world, made).iter().all(|names| names.contains(&name)),
                "{name} is ready without them"
            );
            assert_eq!(status.finalized, 0);
        }
        world.settle().await;
    });
}

async fn relabel(world: &mut World, number: usize, zone: usize) -> Name {
    let node = &mut Arc::make_mut(&mut world.cluster).nodes[number];
    node.zone = Some(zone.to_string());
    let name = Name::from(node.name.as_str());
    world.stop(&name).await;
    world.start(&name);
    name
}

#[test]
fn a_node_in_a_new_zone_is_ready_only_once_its_frames_have_a_copy_in_another() {
    let runs = for_seeds(seeds(0..24), async |dice| {
        let mut world = calm_world(dice.clone(), 3).await?;
        for number in 0..6 {
            let name = relabel(&mut world, number, number % 3).await;
            world.wait_for("a restart", |_| world.ready[&name].get()).await;
        }
        sleep(Duration::from_secs(5)).await;
        let made = world.oracle.lock().transactions_made;
        // For a while, no node that stays outside the zone can take a copy.
        if dice.chance(0.5) {
            world.disks["log-1"].lock().nearly_full = true;
            world.net.weather.lock().muted = Some(("log-2".into(), "log.body"));
        }
        sleep(Duration::from_secs(5)).await;
        let moved = [relabel(&mut world, 4, 0).await, relabel(&mut world, 5, 0).await];
        let are_ready = || moved.iter().all(|name| world.ready[name].get());
        _ = timeout(Duration::from_secs(15), world.wait_for("a restart", |_| are_ready())).await;
        world.calm();
        world.wait_for("a restart", |_| are_ready()).await;
        let is_outside = |name: &&Name| ["log-1", "log-2"].contains(&&***name);
        let exposed = holders(&world, made).iter().filter(|names| !names.iter().any(is_outside)).count();
        assert_eq!(exposed, 0, "transactions are in one zone alone");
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
fn nor_is_one_that_was_cut_off_too_briefly_to_count_as_dead() {
    let runs = for_seeds(seeds(0..24), async |dice| {
        let world = calm_world(dice.clone(), 0).await?;
        let leader = world.wait_for("the leader", |_| true).await.leader;
        let absent = world.disks.keys().find(|name| ***name != *leader).unwrap();
        let ready = &world.ready[absent];
        ready.wait().await;
        cut(&world, |name| name == absent, |name| name != absent);
        sleep(Duration::from_millis(600) + dice.millis(2000)).await;
        let missed = world.stored_on(&leader);
        world.calm();
        world.net.weather.lock().muted = Some((absent.clone(), "log.body"));
        // A report that the cut lost is repeated after two seconds.
        sleep(Duration::from_millis(2200)).await;
        assert!(!ready.get(), "it is ready without them");
        world.calm();
        timeout(Duration::from_secs(30), ready.wait()).await.expect("a refill");
        assert!(missed.is_subset(&world.stored_on(absent)));
        Some(())
    });
    assert!(runs.iter().any(Option::is_some));
}

/// Starts the node with a round trip of 300 ms to the others, and waits until it is ready.
async fn refill_from_afar(world: &mut World, far: &Name) {
    for near in world.disks.keys().filter(|name| *name != far) {
        let links = [(near.clone(), far.clone()), (far.clone(), near.clone())];
        world.net.weather.lock().slow.extend(links.map(|link| (link, Duration::from_millis(150))));
    }
    world.start(far);
    timeout(Duration::from_secs(60), world.ready[far].wait()).await.expect("a refill");
}

#[test]
fn a_far_node_drops_no_fetch_that_outlasts_its_reports() {
    let runs = for_seeds(seeds(0..12), async |dice| {
        let mut world = calm_world(dice, 0).await?;
        let leader = world.wait_for("the leader", |_| true).await.leader;
        let far = world.disks.keys().find(|name| ***name != *leader).unwrap().clone();
        // Without verifiers, the few frames that it misses stay unfinal.
        (0..3).for_each(|number| world.cut_power(&format!("verifier-{number}").into()));
        world.cut_power(&far);
        sleep(Duration::from_secs(1)).await;
        (0..2).for_each(|number| world.cut_power(&format!("builder-{number}").into()));
        let missed = world.stored_on(&leader);
        // A body that its builder died sending was never committed.
        let lacks_any = |world: &World| {
            let is_committed =
                |id: &String| world.oracle.lock().receipts.contains(format!("transaction {id}").as_bytes());
            missed.difference(&world.stored_on(&far)).any(is_committed)
        };
        assert!(lacks_any(&world));
        world.net.weather.lock().thin.insert(far.clone(), Duration::from_secs(2));
        refill_from_afar(&mut world, &far).await;
        assert!(!lacks_any(&world));
        Some(())
    });
    assert!(runs.iter().any(Option::is_some));
}

#[test]
fn a_node_is_not_ready_while_a_short_cut_makes_it_miss_bodies() {
    let runs = for_seeds(0..12, async |dice| {
        let world = calm_world(dice.clone(), 0).await?;
        let leader = world.wait_for("the leader", |_| true).await.leader;
        let absent = world.disks.keys().find(|name| ***name != *leader).unwrap();
        world.ready[absent].wait().await;
        for _ in 0..100 {
            assert_eq!(world.ready[absent].ask().await, Ok(()));
            sleep(Duration::from_millis(50)).await;
        }
        cut(&world, |name| name == absent, |name| name != absent);
        sleep(Duration::from_secs(2)).await;
        let missed = world.stored_on(&leader);
        let is_wrong =
            async || world.ready[absent].ask().await.is_ok() && !missed.is_subset(&world.stored_on(absent));
        if dice.chance(0.5) {
            assert!(!is_wrong().await, "it is ready during the cut");
        }
        world.calm();
        for _ in 0..100 {
            assert!(!is_wrong().await, "it is ready without them");
            sleep(Duration::from_millis(50)).await;
        }
        Some(())
    });
    assert!(runs.iter().any(Option::is_some));
}

#[test]
fn nor_just_after_a_cut_that_is_too_short_for_it_to_notice() {
    for_seeds(seeds(0..12), async |dice| {
        let (world, mut builder, logs) = quiet(dice.clone(), 3, 0).await;
        let [leader, absent, _] = &logs[..] else { unreachable!() };
        world.ready[absent].wait().await;
        sleep(dice.millis(250)).await;
        cut(&world, |name| name == absent, |name| name != absent);
        builder.commit(SMALL).await;
        world.calm();
        let answer = world.ready[absent].ask().await;
        assert!(answer.is_err() || world.stored_on(leader).is_subset(&world.stored_on(absent)));
    });
}

#[test]
fn a_far_node_finishes_its_refill_and_stays_ready() {
    let runs = for_seeds(seeds(0..12), async |dice| {
        let mut world = calm_world(dice, 0).await?;
        let leader = world.wait_for("the leader", |_| true).await.leader;
        let far = world.disks.keys().find(|name| ***name != *leader).unwrap().clone();
        world.cut_power(&far);
        sleep(Duration::from_secs(4)).await;
        let missed = world.stored_on(&leader);
        refill_from_afar(&mut world, &far).await;
        assert!(missed.is_subset(&world.stored_on(&far)));
        for _ in 0..200 {
            sleep(Duration::from_millis(100)).await;
            assert!(world.ready[&far].get(), "it takes its round trip for a silence");
        }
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

/// A voter dies while one of two mirrors has this fault.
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
fn a_mirror_whose_disk_hangs_is_no_copy() {
    a_dead_nodes_copies_are_made_up_despite(|world, name| world.disks[name].lock().sync_ms = 1 << 40);
}

#[test]
fn a_mirror_that_cannot_fetch_is_no_copy() {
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
