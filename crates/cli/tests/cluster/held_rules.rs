//! An upgrade by kills, under every kind of transaction. `--rules` stands in for the older release.

use crate::{
    harness::{Cluster, Node, Restarted, exits, slot_of, until},
    operations::{
        EVERY_KIND, NEWEST, await_ready, await_slots, finish_load, listed, scrape, start, start_load, timed,
    },
};
use flotilla_load::{dev_accounts, keys::Signer, traffic::Unsigned};
use flotilla_protocol::{Chain, ChainIds};
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs};

/// Wipes the network, and starts nodes that follow no newer rules.
fn begin_again_under(cluster: &mut Cluster, rules: u16) -> BTreeMap<String, Restarted> {
    let dir = cluster.dir.path().to_owned();
    assert!(cluster.stop());
    let mut config: toml::Table = fs::read_to_string(dir.join("config.toml")).unwrap().parse().unwrap();
    config["params"]["rules"] = i64::from(rules).into();
    fs::write(dir.join("config.toml"), config.to_string()).unwrap();
    ["data", "archive", "run"].iter().for_each(|folder| fs::remove_dir_all(dir.join(folder)).unwrap());
    fs::create_dir(dir.join("archive")).unwrap();
    exits(0, &mut cluster.command(&["archive", "init", &format!("file://{}/archive", dir.display())]));
    let old = |node: Node| (node.name.clone(), start(cluster, &node.name, &["--rules", &rules.to_string()]));
    let running = BTreeMap::from_iter(cluster.nodes().into_iter().map(old));
    running.keys().for_each(|name| await_ready(cluster, name, rules));
    running
}

#[test]
fn a_network_moves_to_new_rules_only_once_its_last_node_is_upgraded() {
    let mut cluster = Cluster::up(&["--workload", EVERY_KIND, "--slot-ms", "200", "--chain-nodes", "2"]);
    let mut running = begin_again_under(&mut cluster, 1);
    let names = Vec::from_iter(running.keys().cloned());
    let load = start_load(&cluster, EVERY_KIND, "45");

    // Builders go first, so that a new one seals many slots beside old nodes.
    let (last, mut outages) = ("verifier-2", String::new());
    for name in names.iter().filter(|name| *name != last) {
        outages += &timed(name, || {
            running.remove(name);
            running.insert(name.clone(), start(&cluster, name, &[]));
            await_ready(&cluster, name, NEWEST);
        });
    }
    let holds_for_a_while = || {
        await_slots(&cluster, 45);
        let printed = exits(0, &mut cluster.command(&["status"]));
        assert!(
            printed.contains(&format!("rules       1; the move to {NEWEST} waits for {last}\n")),
            "{printed}"
        );
        printed
    };
    assert!(holds_for_a_while().contains(&format!("with rules up to 1: {last}\n")));
    assert!(scrape(&cluster, last).contains("flotilla_node_newest_rules 1\n"));
    assert_eq!(listed(&cluster, last).unwrap()["version"], env!("CARGO_PKG_VERSION"));
    outages += &timed(last, || {
        running.remove(last);
        holds_for_a_while();
        running.insert(last.into(), start(&cluster, last, &[]));
    });
    until("the rules have changed", || (cluster.status()["rules"] == NEWEST).then_some(()));
    finish_load(&cluster, load, &outages);
    assert!(running.values_mut().all(|node| node.0.try_wait().unwrap().is_none()), "a node has stopped");
    running.remove(last);
    let refusal = exits(1, &mut cluster.command(&["node", "--name", last, "--rules", "1"]));
    assert!(refusal.contains(&format!("version {NEWEST}")), "{refusal}");
}

#[test]
#[should_panic(expected = "N688:")]
fn known_n688_a_cursor_that_began_at_a_number_before_rules_5_keeps_its_start() {
    const HOME: Chain = Chain::new(1).unwrap();
    let mut cluster = Cluster::up(&["--chains", "2", "--chain-nodes", "2", "--slot-ms", "1000"]);
    let _running = begin_again_under(&mut cluster, 4);
    let (gateway, mut nonces) = (cluster.gateway(0), 0..);
    let await_seal = |slot: u64| {
        let latest = || gateway.call(HOME, "flotilla_getStatus", json!([]))["sealedSlot"].as_u64();
        until("the slot is sealed", || latest().filter(|latest| *latest >= slot))
    };
    let after =
        |filter: &Value, cursor: &Value| gateway.call(HOME, "flotilla_getLogsAfter", json!([filter, cursor]));
    let (numbered, cursor) = until("a reorg revokes a log from below a cursor's start", || {
        let (logs_once, nonce) = (Unsigned::create(HOME, vec![0x5f, 0x5f, 0xa0], 100_000), nonces.next()?);
        let signed = logs_once.sign(dev_accounts()[0], nonce, &mut Signer::new(nonce), ChainIds::TEST);
        let slot = slot_of(&until("it executes", || gateway.try_send(&signed).ok()));
        let numbered = json!({"fromBlock": format!("{:#x}", await_seal(slot + 1))});
        let cursor = after(&numbered, &Value::Null)["cursor"].take();
        // It is refused if the slot has turned final.
        let depth = await_seal(slot) + 1 - slot;
        cluster.command(&["reorg", "--depth", &depth.to_string()]).output().unwrap();
        let status = gateway.reaches("final", &signed);
        (status["revisions"] == 1).then_some((numbered, cursor))
    });
    let count_logs = |filter: &Value| {
        let next = |reply: &Value| (reply["hasMore"] == true).then(|| after(filter, &reply["cursor"]));
        let replies = std::iter::successors(Some(after(filter, &cursor)), next);
        replies.map(|reply| reply["logs"].as_array().unwrap().len()).sum::<usize>()
    };
    assert_eq!(count_logs(&numbered), 0);
    assert_eq!(count_logs(&json!({})), 0, "N688: with no `fromBlock` it gives a log from below its start");
}
