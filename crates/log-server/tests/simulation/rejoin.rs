//! Scripted races in which one of five voters rejoins without hearing from the leader.

use crate::{dice::Dice, for_seeds, network::Name, seeds, world::World};
use flotilla_log::{LogClient, LogError, ledger::Change, messages::GetUptime};
use flotilla_net::Caller;
use flotilla_protocol::{Lease, cluster::Role};
use std::time::Duration;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};

/// Cuts every other link between log nodes.
pub fn connect_only(world: &World, links: &[(&Name, &Name)]) {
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

/// Cuts off all but a bare quorum while more is committed. Gives the voters, with the leader first.
async fn leave_behind(dice: Dice, voters: usize) -> (World, Vec<Name>) {
    let world = World::new(dice, voters, 0);
    world.oracle.lock().careful = true;
    let leader = world.wait_for("a final slot", |status| status.finalized > 0).await.leader;
    let mut logs = Vec::from_iter(world.disks.keys().cloned());
    logs.sort_by_key(|name| **name != leader);
    let ahead = Vec::from_iter(logs[1..=voters / 2].iter().map(|name| (&logs[0], name)));
    connect_only(&world, &ahead);
    let receipts = world.oracle.lock().receipts.len();
    world.wait_for("new receipts", |_| world.oracle.lock().receipts.len() > receipts + 10).await;
    (world, logs)
}

fn empty(world: &mut World, voters: &[Name]) {
    for name in voters {
        world.cut_power(name);
        world.disks[name].lock().files.clear();
        world.start(name);
    }
}

pub async fn assert_waits(world: &World, voter: &Name, why: &str) {
    sleep(Duration::from_secs(10)).await;
    assert_eq!(world.operator.status().await, Err(LogError::Unavailable));
    let reason = world.ready[voter].reason().unwrap();
    assert!(reason.contains(why), "{reason}");
}

#[test]
fn two_emptied_voters_of_five_wait_for_the_third_that_has_their_entries() {
    for_seeds(seeds(0..8), async |dice| {
        let (mut world, logs) = leave_behind(dice, 5).await;
        world.cut_power(&logs[0]);
        world.calm();
        empty(&mut world, &logs[1..3]);
        assert_waits(&world, &logs[1], &format!("waits for {}", logs[0])).await;
        world.settle().await;
    });
}

/// `None` if it has an archive, which may stop the voters first.
async fn lose_a_quorum(dice: Dice) -> Option<(World, Vec<Name>)> {
    let (mut world, logs) = leave_behind(dice, 3).await;
    world.archive.is_none().then_some(())?;
    empty(&mut world, &logs[..2]);
    Some((world, logs))
}

#[test]
fn a_log_that_lacks_what_a_running_follower_saw_says_so_and_does_not_serve() {
    let runs = for_seeds(seeds(0..16), async |dice| {
        let (world, logs) = lose_a_quorum(dice).await?;
        world.calm();
        assert_waits(&world, &logs[2], "the log has gone back").await;
        Some(())
    });
    assert!(runs.iter().any(Option::is_some));
}

#[test]
fn with_most_disks_empty_and_no_builder_to_ask_the_log_waits_for_the_operator() {
    let runs = for_seeds(seeds(0..16), async |dice| {
        let (mut world, logs) = lose_a_quorum(dice).await?;
        world.names().iter().for_each(|name| world.cut_power(name));
        world.calm();
        logs.iter().for_each(|name| world.start(name));
        assert_waits(&world, &logs[2], "disks were emptied").await;
        world.vouch(&["builder-0", "builder-1"]).await.unwrap();
        let status = world.wait_for("the survivor's log", |status| status.finalized > 0).await;
        assert_ne!(status.branch, 0, "new blocks take the hashes of those that were given up");
        world.cut_power(&status.leader.into());
        assert_eq!(world.wait_for("another leader", |_| true).await.branch, status.branch);
        Some(())
    });
    assert!(runs.iter().any(Option::is_some));
}

#[test]
fn a_cold_start_outlasts_the_old_leader_though_only_that_had_the_newest_entries() {
    for_seeds(seeds(0..12), async |dice| {
        let mut world = World::new(dice.clone(), dice.pick(&[3, 5]), 0);
        world.oracle.lock().careful = true;
        let before = world.wait_for("a final slot", |status| status.finalized > 0).await;
        connect_only(&world, &[]);
        sleep(Duration::from_millis(150)).await;
        world.names().iter().for_each(|name| world.cut_power(name));
        world.calm();
        world.names().iter().for_each(|name| world.start(name));
        sleep(Duration::from_millis(600)).await;
        world.cut_power(&before.leader.into());
        let after = world.wait_for("finality", |status| status.finalized > before.sealed + 2).await;
        assert_eq!(after.branch, before.branch);
        world.settle().await;
    });
}

#[test]
fn a_vouch_at_every_voter_opens_the_slot_again_only_once() {
    for_seeds(seeds(0..16), async |dice| {
        let mut world = World::new(dice, 3, 0);
        world.oracle.lock().careful = true;
        world.wait_for("a final slot", |status| status.finalized > 0).await;
        let [silent, voters @ ..] = ["log-0", "log-1", "log-2"].map(Name::from);
        voters.iter().chain([&silent]).for_each(|name| world.cut_power(name));
        world.calm();
        voters.iter().for_each(|name| world.start(name));
        assert_waits(&world, &voters[0], "waits for log-0").await;
        let vouched = world.vouch(&[&silent]).await.unwrap();
        world.start(&silent);
        let leader = world.wait_for("finality", |status| status.finalized > vouched.sealed + 2).await.leader;
        sleep(Duration::from_secs(3)).await;
        world.cut_power(&leader.into());
        assert_eq!(world.wait_for("another leader", |_| true).await.branch, vouched.branch);
    });
}

#[test]
fn a_vouch_for_a_silent_voter_begins_a_new_branch_and_keeps_every_receipt() {
    for_seeds(seeds(0..8), async |dice| {
        let mut world = World::new(dice, 3, 0);
        world.oracle.lock().careful = true;
        let before = world.wait_for("a final slot", |status| status.finalized > 0).await;
        let [silent, restarted] = ["log-0", "log-1"].map(Name::from);
        [&silent, &restarted].into_iter().for_each(|name| world.cut_power(name));
        world.start(&restarted);
        assert_waits(&world, &restarted, "waits for log-0").await;
        assert!(world.vouch(&[&silent]).await.unwrap().branch > before.branch);
        world.settle().await;
    });
}

#[test]
#[should_panic(expected = "N1860:")]
fn known_n1860_a_voter_that_is_vouched_for_costs_no_more_by_its_silence_than_by_a_refusal() {
    let [refusing, silent] = [false, true].map(|is_silent| {
        crate::simulate(0, async |dice| {
            let mut world = World::new(dice, 3, 0);
            world.wait_for("a final slot", |status| status.finalized > 0).await;
            let [dead, voters @ ..] = ["log-0", "log-1", "log-2"].map(Name::from);
            voters.iter().chain([&dead]).for_each(|name| world.cut_power(name));
            crate::cut(&world, |name| is_silent && *name == dead, |_| true);
            voters.iter().for_each(|name| world.start(name));
            let started = Instant::now();
            world.vouch(&[&dead]).await.unwrap();
            started.elapsed()
        })
    });
    assert!(silent < refusing + Duration::from_secs(1), "N1860: it took {silent:?}, against {refusing:?}");
}

#[test]
fn a_bare_quorum_serves_again_after_each_of_its_voters_is_stopped_and_started() {
    for_seeds(seeds(0..12), async |dice| {
        let (mut world, logs) = leave_behind(dice.clone(), dice.pick(&[3, 5])).await;
        let (quorum, dead) = logs.split_at(logs.len() / 2 + 1);
        dead.iter().for_each(|name| world.cut_power(name));
        world.calm();
        for name in quorum {
            world.stop(name).await;
            sleep(dice.millis(3000)).await;
            world.start(name);
            let receipts = world.oracle.lock().receipts.len();
            world.wait_for("new receipts", |_| world.oracle.lock().receipts.len() > receipts + 10).await;
        }
        world.settle().await;
    });
}

/// This is why a voter whose machine crashed must wait: the one that is behind sees the same if the disk is the newest.
#[test]
fn an_old_disk_waits_for_the_voter_that_has_its_entries_though_it_once_stopped_in_good_order() {
    for_seeds(seeds(0..12), async |dice| {
        let (mut world, logs) = leave_behind(dice, 3).await;
        let [ahead, forgetful, behind] = &logs[..] else { unreachable!() };
        connect_only(&world, &[(forgetful, behind)]);
        world.stop(forgetful).await;
        let backup = world.disks[forgetful].lock().files.clone();
        world.settle().await;

        world.oracle.lock().careful = true;
        connect_only(&world, &[(ahead, forgetful)]);
        let receipts = world.oracle.lock().receipts.len();
        world.wait_for("new receipts", |_| world.oracle.lock().receipts.len() > receipts + 10).await;
        [ahead, forgetful].iter().for_each(|name| world.cut_power(name));
        world.disks[forgetful].lock().files = backup;
        world.calm();
        world.start(forgetful);
        assert_waits(&world, forgetful, &format!("waits for {ahead}")).await;
        world.settle().await;
    });
}

pub async fn more_receipts(world: &World) {
    let receipts = world.oracle.lock().receipts.len();
    world.wait_for("new receipts", |_| world.oracle.lock().receipts.len() > receipts + 10).await;
}

#[test]
fn a_voter_that_comes_back_takes_the_place_of_one_that_was_stopped_meanwhile() {
    for_seeds(seeds(0..24), async |dice| {
        let mut world = World::new(dice.clone(), 3, 1);
        world.settle().await;
        world.oracle.lock().careful = true;
        let [first, second, back, added] = ["log-0", "log-1", "log-2", "log-3"].map(Name::from);
        world.stop(&back).await;
        let mut others = [second, first];
        if dice.chance(0.5) {
            for change in [Change::AddVoter(3), Change::RemoveVoter(0)] {
                world.operator.change_nodes(change).await.unwrap();
            }
            others[1] = added;
        }
        more_receipts(&world).await;
        world.stop(&others[dice.index(2)]).await;
        sleep(dice.millis(3000)).await;
        world.start(&back);
        more_receipts(&world).await;
        world.settle().await;
    });
}

#[test]
fn a_farewell_does_not_answer_for_a_voter_that_has_run_since() {
    for_seeds(seeds(0..12), async |dice| {
        let (mut world, logs) = leave_behind(dice, 3).await;
        let [forgetful, ahead, behind] = &logs[..] else { unreachable!() };
        world.settle().await;
        connect_only(&world, &[(ahead, behind), (forgetful, behind)]);
        world.stop(ahead).await;
        world.settle().await;

        world.oracle.lock().careful = true;
        connect_only(&world, &[(ahead, forgetful)]);
        more_receipts(&world).await;
        world.cut_power(ahead);
        world.calm();
        empty(&mut world, &logs[..1]);
        assert_waits(&world, forgetful, &format!("waits for {ahead}")).await;
        world.settle().await;
    });
}

/// Whether a builder that reaches only these hosts can commit an entry.
async fn commits(world: &World, builder: &str, side: &[Name], epoch: u64) -> bool {
    let others = world.disks.keys().filter(|name| !side.contains(name));
    world.net.weather.lock().cuts.extend(others.map(|name| (builder.into(), name.clone())));
    let net = world.net.connect(Caller { name: builder.into(), role: Some(Role::Builder) });
    let log = LogClient::new(&net, world.cluster.clone());
    let take = async { while log.take_epoch(epoch).await == Err(LogError::Unavailable) {} };
    timeout(Duration::from_secs(20), take).await.is_ok()
}

#[test]
fn a_voters_old_process_makes_no_quorum_once_another_has_rejoined_with_its_key() {
    replace_a_running_voter(false);
}

#[test]
fn nor_once_its_peers_have_restarted_and_the_other_has_a_slow_clock() {
    replace_a_running_voter(true);
}

fn replace_a_running_voter(peers_restart: bool) {
    for_seeds(seeds(0..48), async |dice| {
        let mut world = World::new(dice.clone(), dice.pick(&[3, 5]), 0);
        world.oracle.lock().careful = true;
        world.wait_for("a final slot", |status| status.finalized > 0).await;
        ["builder-0", "builder-1"].map(Name::from).iter().for_each(|name| world.cut_power(name));
        sleep(Duration::from_secs(1)).await;
        let epoch = world.wait_for("a leader", |_| true).await.lease.epoch;

        let mut others = Vec::from_iter(world.disks.keys().cloned());
        others.sort_by_cached_key(|_| dice.below(1000));
        let old = others.remove(0);
        if dice.chance(0.5) || peers_restart {
            let links = others.iter().flat_map(|it| [(it.clone(), old.clone()), (old.clone(), it.clone())]);
            world.net.weather.lock().cuts.extend(links);
        }
        if peers_restart {
            others.iter().for_each(|name| world.kill(name));
            others.iter().for_each(|name| world.start(name));
            sleep(Duration::from_secs(5)).await;
            world.clock_skew = -600;
        }
        let new = world.start_twin(&old);
        let (with_old, with_new) = others.split_at(others.len() / 2);
        // One of five never hears of the new process from that itself.
        world.net.weather.lock().cuts.extend(with_old.get(1).map(|unwarned| (new.clone(), unwarned.clone())));
        sleep(Duration::from_secs(2)).await;

        let sides = [(with_old, &old), (with_new, &new)]
            .map(|(side, own)| [side, std::slice::from_ref(own)].concat());
        let links = sides.iter().flat_map(|side| side.iter().flat_map(|a| side.iter().map(move |b| (a, b))));
        connect_only(&world, &Vec::from_iter(links));
        for caller in sides[1].iter().cloned().chain(["builder-9".into()]) {
            world.net.weather.lock().rerouted.insert((caller, old.clone()), new.clone());
        }
        assert!(commits(&world, "builder-9", &sides[1], epoch).await, "the new process does not count");
        assert!(!commits(&world, "builder-8", &sides[0], epoch).await, "both sides commit");
    });
}

#[test]
fn a_voters_old_process_stops_when_it_comes_back_though_nobody_calls_it() {
    for_seeds(seeds(0..6), async |dice| {
        let mut world = World::new(dice.clone(), 3, 0);
        world.wait_for("a final slot", |status| status.finalized > 0).await;
        let old = dice.pick(&Vec::from_iter(world.disks.keys().cloned()));
        crate::cut(&world, |name| *name == old, |name| *name != old);
        let new = world.start_twin(&old);
        let callers = world.names().into_iter().filter(|name| *name != old).chain([new.clone()]);
        world.net.weather.lock().rerouted.extend(callers.map(|caller| ((caller, old.clone()), new.clone())));
        sleep(Duration::from_secs(5)).await;
        assert!(!world.has_exited(&old));
        world.net.weather.lock().cuts.clear();
        sleep(Duration::from_secs(4)).await;
        assert!(world.has_exited(&old) && !world.has_exited(&new));
    });
}

/// A service manager starts whichever has stopped.
#[test]
#[should_panic(expected = "N613:")]
fn known_n613_it_does_not_take_its_place_back_by_restarting() {
    crate::simulate(0, async |dice| {
        let mut world = World::new(dice, 3, 0);
        world.wait_for("a final slot", |status| status.finalized > 0).await;
        let old = Name::from("log-0");
        let new = world.start_twin(&old);
        let callers = world.names().into_iter().filter(|name| *name != old).chain([new.clone()]);
        world.net.weather.lock().rerouted.extend(callers.map(|caller| ((caller, old.clone()), new.clone())));
        sleep(Duration::from_secs(5)).await;
        assert!(world.has_exited(&old));
        world.restart_replaced(&old, &new);
        sleep(Duration::from_secs(5)).await;
        assert!(!world.has_exited(&new), "N613: the two take turns");
    });
}

#[test]
fn a_voters_old_process_cannot_take_its_address_back_before_it_stops() {
    for_seeds(seeds(0..6), async |dice| {
        let mut world = World::new(dice, 3, 0);
        let leader = world.wait_for("a final slot", |status| status.finalized > 0).await.leader;
        let old = world.disks.keys().find(|name| ***name != *leader).unwrap().clone();
        crate::cut(&world, |name| *name == old, |name| *name != old);
        let mut moved = (*world.cluster).clone();
        moved.nodes.iter_mut().filter(|node| node.name == *old).for_each(|node| node.port += 1000);
        let port = moved.node(&old).unwrap().port;
        world.cluster = moved.into();
        let new = world.start_twin(&old);
        let callers = world.names().into_iter().filter(|name| *name != old).chain([new.clone()]);
        world.net.weather.lock().rerouted.extend(callers.map(|caller| ((caller, old.clone()), new.clone())));
        sleep(Duration::from_secs(5)).await;
        world.net.weather.lock().muted = Some((old.clone(), "raft.standing"));
        world.net.weather.lock().cuts.clear();
        for _ in 0..200 {
            let nodes = world.operator.log_nodes().await.unwrap();
            assert!(nodes.stores.iter().any(|it| it.address.name == *old && it.address.port == port));
            sleep(Duration::from_millis(20)).await;
        }
    });
}

#[test]
#[should_panic(expected = "V8:")]
fn known_v8_emptied_voters_need_no_vouch_for_a_builder_that_has_never_heard_the_log() {
    crate::simulate(0, async |dice| {
        let mut world = World::new(dice, 3, 0);
        crate::cut(&world, |name| **name == *"builder-1", |_| true);
        world.wait_for("a sealed slot", |status| status.sealed > 0).await;
        empty(&mut world, &["log-0", "log-1"].map(Name::from));
        world.calm();
        sleep(Duration::from_secs(10)).await;
        let reason = world.ready["log-2"].reason().unwrap_or_default();
        assert!(!reason.contains("builder-1 as it ran before"), "V8: {reason}");
    });
}

#[test]
#[should_panic(expected = "N579:")]
fn known_n579_former_voters_that_lose_their_disks_during_a_stop_wait_for_their_successors() {
    let exits = for_seeds(0..6, async |dice| {
        let mut world = World::new(dice, 3, 3);
        world.archive.as_ref()?;
        world.settle().await;
        for change in (0..3).flat_map(|old| [Change::AddVoter(old + 3), Change::RemoveVoter(old)]) {
            world.operator.change_nodes(change).await.unwrap();
        }
        world.names().iter().for_each(|name| world.cut_power(name));
        let founders = ["log-0", "log-1", "log-2"].map(Name::from);
        empty(&mut world, &founders);
        sleep(Duration::from_secs(10)).await;
        Some(founders.iter().any(|name| world.has_exited(name)))
    });
    assert!(!exits.contains(&Some(true)), "N579: they take themselves for the log, and stop");
}

#[test]
fn two_voters_of_three_serve_after_one_of_them_crashes() {
    for_seeds(seeds(0..8), async |dice| {
        let mut world = World::new(dice, 3, 0);
        world.oracle.lock().careful = true;
        let leader = world.wait_for("a final slot", |status| status.finalized > 0).await.leader;
        let followers = Vec::from_iter(world.disks.keys().filter(|name| ***name != leader).cloned());
        world.cut_power(&followers[0]);
        sleep(Duration::from_secs(5)).await;
        world.wait_for("two voters", |_| true).await;
        for crashed in [&followers[1], &leader.into(), &followers[1]] {
            world.kill(crashed);
            world.start(crashed);
            sleep(Duration::from_secs(1)).await;
            more_receipts(&world).await;
        }
        world.settle().await;
    });
}

#[test]
#[should_panic(expected = "K22:")]
fn known_k22_two_voters_of_three_serve_after_one_of_them_loses_power() {
    crate::simulate(0, async |dice| {
        let mut world = World::new(dice, 3, 0);
        world.oracle.lock().careful = true;
        let leader = world.wait_for("a final slot", |status| status.finalized > 0).await.leader;
        let followers = Vec::from_iter(world.disks.keys().filter(|name| ***name != leader).cloned());
        world.cut_power(&followers[0]);
        sleep(Duration::from_secs(5)).await;
        world.wait_for("two voters", |_| true).await;
        world.cut_power(&followers[1]);
        world.start(&followers[1]);
        sleep(Duration::from_secs(30)).await;
        assert!(world.operator.status().await.is_ok(), "K22: the log waits for the third voter");
    });
}

/// Whether the log serves once a voter is back from SIGTERM, during which another crashed.
/// Only one of the two keeps the farewell, so each is tried.
fn serves_after_a_stop(reboots: bool) -> [bool; 2] {
    ["log-0", "log-1"].map(|crashed| {
        crate::simulate(0, async |dice| {
            let mut world = World::new(dice, 3, 0);
            world.settle().await;
            let [stopped, crashed] = ["log-2", crashed].map(Name::from);
            // The first to answer keeps it.
            world
                .net
                .weather
                .lock()
                .slow
                .insert(("log-1".into(), stopped.clone()), Duration::from_millis(20));
            world.ready[&stopped].stop().await;
            if reboots {
                world.cut_power(&stopped)
            } else {
                world.kill(&stopped)
            }
            more_receipts(&world).await;
            world.cut_power(&crashed);
            world.start(&stopped);
            sleep(Duration::from_secs(30)).await;
            world.operator.status().await.is_ok()
        })
    })
}

#[test]
fn a_stopped_voter_rejoins_though_another_has_crashed_meanwhile() {
    assert_eq!(serves_after_a_stop(false), [true; 2]);
}

#[test]
#[should_panic(expected = "N577:")]
fn known_n577_so_does_one_whose_machine_has_rebooted() {
    let serves = serves_after_a_stop(true);
    assert_eq!(serves, [true; 2], "N577: the log waits for the voter that crashed");
}

/// The leader's lease lasts 225 ms from its last heartbeat, of which it sends one every 50 ms or a little more.
#[test]
fn a_voter_that_restarts_elects_nobody_within_the_lease_that_it_gave() {
    for_seeds(seeds(0..40), async |dice| {
        let mut world = World::new(dice.clone(), 3, 0);
        let leader = Name::from(world.wait_for("a final slot", |status| status.finalized > 0).await.leader);
        // The rival's log must not fall behind.
        let clients = Vec::from_iter(world.names().into_iter().filter(|name| !name.starts_with("log")));
        clients.iter().for_each(|name| world.cut_power(name));
        sleep(Duration::from_secs(5)).await;
        let others = Vec::from_iter(world.disks.keys().filter(|name| **name != leader).cloned());
        let [restarted, rival] = &others[..] else { unreachable!() };
        connect_only(&world, &[(&leader, restarted), (restarted, rival)]);
        sleep(Duration::from_secs(1) + dice.millis(500)).await;

        world.net.weather.lock().muted = Some((leader, "raft.append"));
        let muted = Instant::now();
        world.kill(restarted);
        world.start(restarted);
        let rival = world.net.connect(Caller::operator()).peer(world.cluster.node(rival).unwrap());
        while muted.elapsed() < Duration::from_millis(140) {
            let leads = matches!(rival.call(&GetUptime, Duration::from_secs(1)).await, Ok(Ok(_)));
            assert!(!leads, "another leads after {:?}", muted.elapsed());
            sleep(Duration::from_millis(1)).await;
        }
    });
}
