//! Nodes that are alive, but starved of the processor.

use crate::harness::{Cluster, Node};
use std::{
    thread::sleep,
    time::{Duration, Instant},
};

/// It runs often enough for its heartbeats.
fn starve(nodes: &[Node], seconds: u64) {
    let end = Instant::now() + Duration::from_secs(seconds);
    while Instant::now() < end {
        nodes.iter().for_each(Node::suspend);
        sleep(Duration::from_millis(140));
        nodes.iter().for_each(Node::resume);
        sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_starved_builder_gives_way_within_three_seconds_and_does_not_take_the_epoch_back() {
    let cluster = Cluster::up(&["--chains", "1"]);
    let builder = || cluster.status()["active_builder"].as_str().unwrap().to_owned();
    let starved = [cluster.node(&builder())];
    starve(&starved, 3);
    assert_ne!(builder(), starved[0].name);
    sleep(Duration::from_secs(2));
    assert_ne!(builder(), starved[0].name);
}
