//! Voters' disks that are still as a restore left them, though its log has served.

use super::*;
use crate::replaced::{assert_waits_for, start_in};

#[test]
fn a_disk_as_the_restore_left_it_does_not_show_that_the_log_never_served() {
    let mut network = Network::up(&[]);
    network.go_on();
    network.stop_once_archived();
    network.lose_voters();
    network.restore_all(&[]);
    network.save("restored");
    let (cluster, dir) = (&network.cluster, network.cluster.dir.path());
    let go_back = |nodes: &[&str]| {
        network.lose(nodes);
        for node in nodes {
            copy(&network.path(&format!("restored/data/{node}")), &network.path("data"));
        }
    };
    let waits_for = |what| {
        let _running = [start_in(dir, &VOTERS), start_in(dir, &CHAIN_NODES)];
        assert_waits_for(cluster, what);
    };

    // With no verifier, nothing more becomes final.
    let running = [start_in(dir, &VOTERS), start_in(dir, &CHAIN_NODES)];
    until("the log serves", || cluster.command(&["status"]).output().unwrap().stdout.first().copied());
    let later = cluster.status()["sealed_slot"].as_u64().unwrap() + 4;
    let builder = start_in(dir, &["builder-0"]);
    let block = network.path(&format!("data/chain-0/store/blocks/{later}"));
    until("a chain node has seen new seals", || block.exists().then_some(()));
    drop((builder, running));

    go_back(&VOTERS);
    waits_for("which chain-0 saw sealed");

    go_back(&CHAIN_NODES);
    network.lose(&VOTERS[..2]);
    waits_for("before most voters' disks were emptied");
}
