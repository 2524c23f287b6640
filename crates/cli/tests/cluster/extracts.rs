//! The log's output does not grow with the number of a chain's holders.

use crate::{
    gateways::payment,
    harness::{Cluster, slot_of},
    segments::count,
};
use std::collections::BTreeSet;

#[test]
fn two_of_a_chains_eight_holders_read_each_block_from_the_log() {
    let cluster = Cluster::up(&["--chains", "8", "--hot", "7=64", "--chain-nodes", "8", "--slot-ms", "400"]);
    let (gateway, mut slots, mut nonce) = (cluster.gateway(0), BTreeSet::new(), 0);
    while slots.len() < 8 {
        slots.insert(slot_of(&gateway.send(&payment(0, nonce, 2, 1))));
        nonce += 1;
    }
    gateway.reaches("final", &payment(0, nonce - 1, 2, 1));
    let holders = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "chain"));
    let sent = |node, method| count(node, &format!("flotilla_net_sent_messages_total{{method=\"{method}\""));
    assert!(holders.iter().all(|node| sent(node, "chain.extracts") > 0));
    let reads: u64 = holders.iter().map(|node| sent(node, "log.frames")).sum();
    assert!((2 * 8..4 * 8).contains(&reads), "8 blocks were read {reads} times");
}
