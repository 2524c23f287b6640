//! What the log waits for, and what it does without.

use crate::{
    fees_paid,
    gateways::payment,
    harness::{Cluster, Restarted, exits, until},
    trade,
};
use flotilla_protocol::rpc::builder::Misbehave;
use serde_json::Value;
use std::fs;

#[test]
fn after_a_full_stop_the_log_waits_for_a_holder_of_each_shard_or_the_operators_word() {
    let mut cluster = Cluster::up(&["--slot-ms", "400"]);
    cluster.gateway(0).send(&trade(0, 0, 1));
    assert!(cluster.stop());
    let (holders, others): (Vec<_>, Vec<_>) =
        cluster.nodes().into_iter().partition(|node| node.name.starts_with("chain-"));
    let mut running = Vec::from_iter(others.iter().map(Restarted::once_stopped));
    until("a voter says what it waits for", || {
        let status = cluster.command(&["status"]).output().unwrap();
        assert!(!status.status.success(), "the log serves");
        String::from_utf8(status.stderr).unwrap().contains("waits for chain-0, chain-1").then_some(())
    });
    crate::replaced::vouch_as_advised(&cluster);
    running.extend(holders.iter().filter(|node| node.name != "chain-1").map(Restarted::once_stopped));
    let gateway = cluster.gateway(0);
    let is_ready = |node: &Value| node["state"] == "ready" || node["name"] == "chain-1";
    until("the rest are ready", || cluster.status()["nodes"].as_array()?.iter().all(is_ready).then_some(()));
    gateway.send(&trade(0, 1, 20));
    assert_eq!(fees_paid(&gateway, "latest"), 21);
}

#[test]
fn up_answers_for_a_revoked_chain_node_from_its_disk() {
    let mut cluster = Cluster::up(&["--slot-ms", "400"]);
    cluster.gateway(0).send(&trade(0, 0, 1));
    exits(0, &mut cluster.command(&["revoke", "chain-1"]));
    assert!(cluster.stop());
    cluster.resume(&[]);
    cluster.gateway(0).send(&trade(0, 1, 20));
    assert_eq!(fees_paid(&cluster.gateway(0), "latest"), 21);
}

#[test]
fn a_network_that_has_run_does_not_start_again_from_genesis() {
    let mut cluster = Cluster::up(&["--slot-ms", "60000"]);
    let dir = cluster.dir.path().to_owned();
    cluster.gateway(0).send(&trade(0, 0, 1));
    let marks = [0, 1, 2].map(|voter| dir.join(format!("run/log-{voter}.started")));
    until("every voter has noted it", || marks.iter().all(|mark| mark.exists()).then_some(()));
    assert!(cluster.stop());
    fs::rename(dir.join("data"), dir.join("elsewhere")).unwrap();
    assert!(exits(1, &mut cluster.command(&["up"])).contains("has run before"));

    fs::remove_dir_all(dir.join("data")).unwrap();
    fs::rename(dir.join("elsewhere"), dir.join("data")).unwrap();
    cluster.resume(&[]);
    assert_eq!(fees_paid(&cluster.gateway(0), "latest"), 1);
}

#[test]
fn a_wrong_record_is_dropped_while_one_verifier_of_two_is_down() {
    let cluster = Cluster::up(&[
        "--chains=7",
        "--slot-ms=500",
        "--fault-injection",
        "--chain-nodes=2",
        "--verifiers=2",
    ]);
    cluster.node("verifier-1").kill();
    cluster.arm(cluster.status()["active_builder"].as_str().unwrap(), Misbehave::WrongWrite);
    let signed = payment(0, 0, 1, 1);
    until("it has a receipt", || cluster.gateway(0).offer(&signed));
    cluster.gateway(0).reaches("final", &signed);
    assert_eq!(cluster.status()["branch"], 1);
}

#[test]
fn a_restore_waits_for_a_voter_that_its_config_lacks() {
    let mut cluster = Cluster::up(&["--chains=2", "--slot-ms=200", "--chain-nodes=2", "--log-nodes=4"]);
    exits(0, &mut cluster.command(&["voters", "add", "log-3"]));
    until("a slot is archived", || (cluster.status()["archived_slot"].as_u64()? > 0).then_some(()));
    assert!(cluster.stop());
    let path = cluster.dir.path().join("config.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config["nodes"].as_array_mut().unwrap().retain(|node| node["name"].as_str() != Some("log-3"));
    fs::write(path, config.to_string()).unwrap();
    let refusal = exits(1, &mut cluster.command(&["restore", "--replace-log"]));
    assert!(refusal.contains("log-3"), "{refusal}");
    exits(0, &mut cluster.command(&["restore", "--replace-log", "--without=log-3"]));
}
