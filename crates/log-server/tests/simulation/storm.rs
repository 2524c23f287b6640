//! Random faults, several at a time.

use crate::{disk::Files, network::Name, oracle::EMPTIED, vouches::Vouches, world::World};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::sleep;

const FAULTS: usize = 14;

/// One node may lose its disk or get an old copy back. Everything else is unlimited.
pub async fn blow(world: &mut World, backups: &mut BTreeMap<Name, Files>) -> Vouches {
    let (dice, names) = (world.dice.clone(), world.names());
    let logs: Vec<_> = world.disks.keys().cloned().collect();
    let (unlucky, mut has_emptied_a_quorum) = (dice.pick(&logs), false);
    let mut vouches = Vouches::default();
    for _ in 0..FAULTS {
        let leader = tokio::time::timeout(dice.millis(30), world.operator.status()).await;
        let leader =
            leader.ok().and_then(Result::ok).map_or_else(|| dice.pick(&logs), |status| status.leader.into());
        let target =
            dice.pick(&[leader.clone(), leader, dice.pick(&logs), dice.pick(&names), dice.pick(&names)]);
        match dice.below(16) {
            0 | 1 => world.cut_power(&target),
            2 => {
                world.cut_power(&target);
                sleep(dice.millis(20)).await;
                world.start(&target);
            }
            3 => {
                // Slow disks leave more unsynced.
                world.disks.values().for_each(|platter| platter.lock().sync_ms = dice.pick(&[3, 60, 200]));
                sleep(dice.millis(400)).await;
                let dark = if dice.chance(0.5) { &names } else { &logs };
                dark.iter().for_each(|name| world.cut_power(name));
                sleep(dice.millis(100)).await;
                dark.iter().for_each(|name| world.start(name));
            }
            4 => drop(backups.insert(unlucky.clone(), world.disks[&unlucky].lock().files.clone())),
            5 | 6 => {
                world.cut_power(&unlucky);
                let old = backups.get(&unlucky).filter(|_| dice.chance(0.7));
                world.oracle.lock().mark(if old.is_some() { "an old disk" } else { "a wiped disk" });
                world.disks[&unlucky].lock().files = old.cloned().unwrap_or_default();
                if is_a_quorum_empty(world) {
                    has_emptied_a_quorum = true;
                    world.oracle.lock().mark(EMPTIED);
                }
                vouches.losses.push(world.backups());
                if dice.chance(0.5) {
                    world.cut_power(&target);
                }
                world.start(&unlucky);
            }
            7 | 8 => {
                let (outward, inward) =
                    dice.pick(&[(true, true), (true, true), (true, false), (false, true)]);
                let others = if dice.chance(0.5) { &names } else { &logs };
                let cuts = &mut world.net.weather.lock().cuts;
                for other in others.iter().filter(|other| **other != target && dice.chance(0.85)) {
                    cuts.extend(outward.then(|| (target.clone(), other.clone())));
                    cuts.extend(inward.then(|| (other.clone(), target.clone())));
                }
            }
            9 => drop(world.net.weather.lock().paused.insert(target)),
            10 => {
                let mut weather = world.net.weather.lock();
                [weather.loss, weather.late, weather.repeat] = [(); 3].map(|()| dice.pick(&[0.0, 0.01, 0.1]));
            }
            11 => {
                let mut platter = world.disks[&dice.pick(&logs)].lock();
                (platter.sync_ms, platter.nearly_full) = (dice.pick(&[20, 100, 1000]), dice.chance(0.4));
            }
            12 | 13 => inject_reorgs(world),
            14 => {
                world.stop(&target).await;
                world.start(&target);
            }
            _ => {}
        }
        sleep(dice.millis(1200)).await;
        if dice.chance(0.4) {
            world.calm();
            names.iter().filter(|_| dice.chance(0.9)).for_each(|name| world.start(name));
        }
    }
    if has_emptied_a_quorum {
        vouches.reasons = vouch_for_empty_disks(world).await;
    }
    vouches
}

/// Voters that have been away since genesis look emptied too. If they and the unlucky one are a quorum, the log
/// rightly waits for the operator, even once they have copied the others' entries.
fn is_a_quorum_empty(world: &World) -> bool {
    let voters = Vec::from_iter(world.cluster.nodes.iter().filter(|node| node.voter));
    let knows_a_builder = |name: &str| {
        let names_one = |bytes: &[u8]| String::from_utf8_lossy(bytes).contains("builder-");
        world.disks[name]
            .lock()
            .files
            .iter()
            .any(|(file, bytes)| file.starts_with("raft") && names_one(bytes))
    };
    voters.iter().filter(|voter| knows_a_builder(&voter.name)).count() <= voters.len() / 2
}

/// Gives the reasons of the voters that asked.
async fn vouch_for_empty_disks(world: &mut World) -> Vec<String> {
    world.calm();
    world.names().iter().for_each(|name| world.start(name));
    sleep(Duration::from_secs(10)).await;
    let mut reasons = Vec::new();
    for voter in world.cluster.nodes.iter().filter(|node| node.voter) {
        let reason = world.ready[voter.name.as_str()].reason();
        if let Some(reason) = reason.filter(|why| why.contains("disks were emptied")) {
            reasons.push(reason);
        }
    }
    if !reasons.is_empty() {
        world.vouch(&["builder-0", "builder-1"]).await.unwrap();
    }
    reasons
}

/// Often a second one, in the middle of the first one's redo.
fn inject_reorgs(world: &World) {
    let (operator, dice, oracle) = (world.operator.clone(), world.dice.clone(), world.oracle.clone());
    tokio::spawn(async move {
        for _ in 0..=dice.below(2) {
            let competing = bytes::Bytes::from(format!("transaction {}", (1 << 40) + dice.below(1 << 40)));
            if operator.reorg(dice.below(6), vec![competing.clone().into()]).await.is_ok() {
                oracle.lock().receipts.insert(competing);
            }
            sleep(dice.millis(250)).await;
        }
    });
}
