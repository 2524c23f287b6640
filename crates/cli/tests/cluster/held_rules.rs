//! An upgrade by kills, under every kind of transaction. `--rules` stands in for the older release.

use crate::{
    harness::{Cluster, Node, exits, until},
    operations::{
        EVERY_KIND, NEWEST, await_ready, await_slots, finish_load, listed, scrape, start, start_load, timed,
    },
};
use std::{collections::BTreeMap, fs};

#[test]
fn a_network_moves_to_new_rules_only_once_its_last_node_is_upgraded() {
    let mut cluster = Cluster::up(&["--workload", EVERY_KIND, "--slot-ms", "200", "--chain-nodes", "2"]);
    let dir = cluster.dir.path().to_owned();
    assert!(cluster.stop());
    let mut config: toml::Table = fs::read_to_string(dir.join("config.toml")).unwrap().parse().unwrap();
    config["params"]["rules"] = 1.into();
    fs::write(dir.join("config.toml"), config.to_string()).unwrap();
    ["data", "archive", "run"].iter().for_each(|folder| fs::remove_dir_all(dir.join(folder)).unwrap());
    fs::create_dir(dir.join("archive")).unwrap();
    exits(0, &mut cluster.command(&["archive", "init", &format!("file://{}/archive", dir.display())]));
    let old = |node: Node| (node.name.clone(), start(&cluster, &node.name, &["--rules", "1"]));
    let mut running = BTreeMap::from_iter(cluster.nodes().into_iter().map(old));
    let names = Vec::from_iter(running.keys().cloned());
    names.iter().for_each(|name| await_ready(&cluster, name, 1));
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
