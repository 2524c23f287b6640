//! Judges each vouch of a storm by what the storm did.

use crate::{
    cut,
    disk::{Files, Platter, SimDisk},
    for_seeds,
    network::Name,
    seeds, simulate,
    world::World,
};
use flotilla_log_server::server::{Tuning, offline::has_entries};
use flotilla_protocol::cluster::{Cluster, Role};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::sleep;

#[derive(Default)]
pub struct Vouches {
    /// Every disk, just after each time that one was wiped or set back.
    pub losses: Vec<BTreeMap<Name, Files>>,
    /// Why each voter that got a vouch was waiting.
    pub reasons: Vec<String>,
}

impl Vouches {
    /// The log may wait only if most voters' disks were empty at once, and only for builders that have not kept
    /// running. One that has never heard the log looks like one that has just started. The voters must be those of the config.
    pub fn assert_required(&self, world: &World) {
        let voters = Vec::from_iter(world.cluster.nodes.iter().filter(|node| node.voter));
        let are_most_empty = |disks: &BTreeMap<Name, Files>| {
            let empty = voters.iter().filter(|voter| is_empty(&world.cluster, &disks[voter.name.as_str()]));
            2 * empty.count() > voters.len()
        };
        for reason in &self.reasons {
            assert!(self.losses.iter().any(are_most_empty), "most disks always had entries: {reason}");
            let builders = world.cluster.with_role(Role::Builder).map(|node| node.name.as_str());
            let awaited = Vec::from_iter(builders.filter(|name| reason.contains(name)));
            assert!(!awaited.is_empty(), "it waits for no builder: {reason}");
            for builder in awaited {
                let has_followed = world.oracle.lock().following_builders.contains(builder);
                assert!(
                    !has_followed || world.interrupted.contains(builder),
                    "{builder} has kept running: {reason}"
                );
            }
        }
    }
}

/// Reads a copy on a runtime of its own, which leaves the run's clock and dice alone.
fn is_empty(cluster: &Cluster, files: &Files) -> bool {
    let read = async |dice| {
        let mut platter = Platter::default();
        platter.files = files.clone();
        !has_entries(cluster, Arc::new(SimDisk::mount(Arc::new(platter.into()), dice))).await.unwrap()
    };
    simulate(0, read)
}

/// The judge accepts any disk that was empty, so this bounds how long the log may leave one so.
#[test]
fn a_voter_that_was_away_since_genesis_has_entries_soon_after_it_returns() {
    returns_soon(Tuning::default().snapshot_entries);
}

#[test]
fn so_does_one_that_needs_a_snapshot() {
    returns_soon(8);
}

fn returns_soon(snapshot_entries: u64) {
    for_seeds(seeds(0..24), async |dice| {
        let mut world = World::with_snapshots(dice.clone(), dice.pick(&[3, 5]), 0, &[snapshot_entries]);
        let away = dice.pick(&Vec::from_iter(world.disks.keys().cloned()));
        sleep(Duration::from_millis(700)).await;
        match dice.below(3) {
            0 => world.cut_power(&away),
            1 => drop(world.net.weather.lock().paused.insert(away.clone())),
            _ => cut(&world, |name| *name == away, |name| *name != away),
        }
        world.wait_for("a final slot", |status| status.finalized > 0).await;
        assert!(is_empty(&world.cluster, &world.backups()[&away]));
        world.calm();
        world.start(&away);
        // A call that was lost in the cut takes 1 s to run out.
        sleep(Duration::from_secs(2)).await;
        assert!(!is_empty(&world.cluster, &world.backups()[&away]));
    });
}
