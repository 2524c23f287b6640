//! What each role does between SIGTERM and its end.

use crate::{
    gateways::payment,
    harness::{Cluster, Node, exits, until},
};
use flotilla_load::run::RpcFailure;
use std::{net::TcpStream, time::Duration};

fn last_log(cluster: &Cluster, node: &Node) -> String {
    until("it has ended", || (!node.is_running()).then_some(()));
    std::fs::read_to_string(cluster.dir.path().join(format!("logs/{}.log", node.name))).unwrap()
}

/// Gives its log.
fn assert_drained(cluster: &Cluster, node: &Node) -> String {
    let log = last_log(cluster, node);
    assert!(log.contains(r#""stopped""#) && !log.contains("no other node has taken over"), "{log}");
    log
}

#[test]
fn the_builder_and_the_leader_end_only_once_others_have_their_jobs() {
    let cluster = Cluster::up(&["--chains", "2"]);
    for (job, farewell) in
        [("active_builder", "no longer building"), ("log_leader", "this leader hands over")]
    {
        let node = cluster.node(cluster.status()[job].as_str().unwrap());
        node.terminate();
        let log = assert_drained(&cluster, &node);
        assert!(log.split_once(r#""stopping""#).unwrap().1.contains(farewell), "{log}");
    }
    for node in ["verifier-0", "chain-0"].map(|name| cluster.node(name)) {
        node.terminate();
        assert_drained(&cluster, &node);
    }
}

#[test]
fn a_builder_that_is_removed_hands_over_before_it_loses_its_key() {
    let cluster = Cluster::up(&["--chains", "2"]);
    let node = cluster.node(cluster.status()["active_builder"].as_str().unwrap());
    exits(0, &mut cluster.command(&["remove", &node.name]));
    let log = last_log(&cluster, &node);
    assert!(
        log.contains("drained by the operator") && !log.contains("no other node has taken over"),
        "{log}"
    );
    assert!(log.contains("no longer building"), "{log}");
}

#[test]
fn remove_waits_for_a_slow_node_to_free_its_ports() {
    let cluster = Cluster::up(&["--chains", "2"]);
    let node = cluster.node("verifier-2");
    node.suspend();
    std::thread::scope(|threads| {
        threads.spawn(|| {
            until("it is revoked", || cluster.dir.path().join("revoked.json").exists().then_some(()));
            std::thread::sleep(Duration::from_secs(1));
            node.resume();
        });
        exits(0, &mut cluster.command(&["remove", &node.name]));
        let address = node.metrics.split('/').nth(2).unwrap();
        assert!(
            TcpStream::connect(address).is_err(),
            "a node that `plan --add` gives its ports could not start"
        );
    });
}

#[test]
fn a_gateway_turns_new_sends_away_and_sees_a_pending_one_through() {
    let cluster = Cluster::up(&[]);
    let (node, gateway) = (cluster.node("gateway-0"), cluster.gateway(0));
    std::thread::scope(|threads| {
        node.terminate();
        threads.spawn(|| cluster.gateway(0).send_once(&payment(0, 1, 1, 1)));
        let refusal = (0..).find_map(|nonce| gateway.try_send(&payment(1, nonce, 1, 1)).err());
        assert!(matches!(&refusal, Some(RpcFailure::Answered(error)) if error.code == 5), "{refusal:?}");
        cluster.gateway(1).send(&payment(0, 0, 1, 1));
    });
    assert_drained(&cluster, &node);
}
