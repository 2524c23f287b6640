//! This build beside another, whose messages, commands and snapshots differ.

use crate::{
    harness::{Cluster, FLOTILLA, Node, Restarted, exits, read_json, until},
    operations::{
        EVERY_KIND, LOAD_REPORT, NEWEST, await_ready, await_slots, finish_load, listed, scrape, start,
        start_as, start_load, timed,
    },
};
use rustix::process::{Pid, Signal, kill_process};
use std::{collections::BTreeMap, process::Command};

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/faults/rolling-restart.toml");
pub const NEXT: u16 = NEWEST + 1;
/// It holds the network back.
const LAST: &str = "verifier-2";

/// The other build's path.
pub fn build() -> String {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/next-release.py");
    exits(0, &mut Command::new(script)).lines().next().unwrap().into()
}

struct Fleet {
    cluster: Cluster,
    running: BTreeMap<String, Restarted>,
    outages: String,
}

impl Fleet {
    /// Its nodes run this build, and its commands the `next`.
    fn start(next: &str, workload: &str, slot_ms: &str) -> Self {
        let mut cluster = Cluster::up(&["--workload", workload, "--slot-ms", slot_ms, "--chain-nodes", "2"]);
        assert!(cluster.stop());
        cluster.program = next.into();
        let start = |node: Node| (node.name.clone(), start_as(FLOTILLA, &cluster, &node.name, &[]));
        let running = BTreeMap::from_iter(cluster.nodes().into_iter().map(start));
        running.keys().for_each(|name| await_ready(&cluster, name, NEWEST));
        Self { cluster, running, outages: String::new() }
    }

    /// Restarts all nodes but the last with this program, one of each role at a time.
    fn roll(&mut self, program: &str, rules: u16) {
        let cluster = &self.cluster;
        let replace = |(name, node): (&String, &mut Restarted)| {
            timed(name, || {
                kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
                assert!(node.0.wait().unwrap().success(), "{name} has failed");
                *node = start_as(program, cluster, name, &[]);
                await_ready(cluster, name, rules);
            })
        };
        for number in ["-0", "-1", "-2"] {
            let nodes = self.running.iter_mut().filter(|(name, _)| name.ends_with(number) && *name != LAST);
            std::thread::scope(|threads| {
                let restarts = Vec::from_iter(nodes.map(|node| threads.spawn(move || replace(node))));
                self.outages.extend(restarts.into_iter().map(|restart| restart.join().unwrap()));
            });
        }
    }
}

#[test]
fn a_network_rolls_forward_and_back_and_moves_to_new_rules_only_once_its_last_node_is_upgraded() {
    let next = &*build();
    let mut fleet = Fleet::start(next, WORKLOAD, "500");
    let mut load = start_load(&fleet.cluster, WORKLOAD, "90");
    for (program, rules) in [(next, NEXT), (FLOTILLA, NEWEST), (next, NEXT)] {
        fleet.roll(program, rules);
    }
    let Fleet { cluster, mut running, mut outages } = fleet;
    // A leader that has had a break takes some seconds to hear from every node again.
    let shows = |line: String| {
        until(&line, || exits(0, &mut cluster.command(&["status"])).contains(&line).then_some(()))
    };
    let holds_for_a_while = || {
        await_slots(&cluster, 14);
        shows(format!("rules       {NEWEST}; the move to {NEXT} waits for {LAST}\n"));
    };
    holds_for_a_while();
    shows(format!("{} with rules up to {NEWEST}: {LAST}\n", env!("CARGO_PKG_VERSION")));
    assert!(scrape(&cluster, LAST).contains(&format!("flotilla_node_newest_rules {NEWEST}\n")));
    assert_eq!(
        until("it is heard", || listed(&cluster, LAST).filter(|it| it["rules"] == NEWEST))["version"],
        env!("CARGO_PKG_VERSION")
    );
    outages += &timed(LAST, || {
        running.remove(LAST);
        holds_for_a_while();
        running.insert(LAST.into(), start_as(next, &cluster, LAST, &[]));
    });
    until("the new command is in use", || {
        let log = std::fs::read_to_string(cluster.dir.path().join("logs/gateway-0.log")).unwrap();
        log.contains("the log took the added command").then_some(())
    });
    assert_eq!(cluster.status()["rules"], NEXT);
    await_slots(&cluster, 1);
    assert_eq!(load.0.try_wait().unwrap(), None, "the load has ended too soon");
    finish_load(&cluster, load, &outages);
    let gap = read_json(&cluster.dir.path().join(LOAD_REPORT))["longest_receipt_gap_ms"].as_u64().unwrap();
    assert!(gap <= 2_000, "no receipt came for {gap} ms");
    assert!(running.values_mut().all(|node| node.0.try_wait().unwrap().is_none()), "a node has stopped");

    running.retain(|name, _| name != LAST && name != "log-0");
    let held = format!("--rules={NEWEST}");
    for (program, arguments) in [
        (FLOTILLA, &["status"][..]),
        (FLOTILLA, &["node", "--name", LAST]),
        (FLOTILLA, &["node", "--name", "log-0"]),
        (next, &["node", "--name", LAST, &held]),
    ] {
        let printed = exits(1, &mut cluster.command_of(program, arguments));
        // A voter may find out from its own disk first.
        let causes = [&format!("version {NEXT}"), "a later release may have written"];
        assert!(causes.iter().any(|cause| printed.lines().last().unwrap().contains(cause)), "{printed}");
    }
    let _voter = start_as(next, &cluster, "log-0", &[]);
    await_ready(&cluster, "log-0", NEXT);
}

#[test]
fn a_network_that_is_upgraded_by_kills_under_every_kind_of_transaction_moves_to_new_rules() {
    let Fleet { cluster, mut running, mut outages } = Fleet::start(&build(), EVERY_KIND, "200");
    let names = Vec::from_iter(running.keys().cloned());
    let load = start_load(&cluster, EVERY_KIND, "45");

    // Builders go first, so that a new one seals many slots beside old nodes.
    for name in names.iter().filter(|name| *name != LAST) {
        outages += &timed(name, || {
            running.remove(name);
            running.insert(name.clone(), start(&cluster, name, &[]));
            await_ready(&cluster, name, NEXT);
        });
    }
    let holds_for_a_while = || {
        await_slots(&cluster, 45);
        let printed = exits(0, &mut cluster.command(&["status"]));
        let line = format!("rules       {NEWEST}; the move to {NEXT} waits for {LAST}\n");
        assert!(printed.contains(&line), "{printed}");
        printed
    };
    assert!(holds_for_a_while().contains(&format!("with rules up to {NEWEST}: {LAST}\n")));
    assert_eq!(listed(&cluster, LAST).unwrap()["version"], env!("CARGO_PKG_VERSION"));
    outages += &timed(LAST, || {
        running.remove(LAST);
        holds_for_a_while();
        running.insert(LAST.into(), start(&cluster, LAST, &[]));
    });
    until("the rules have changed", || (cluster.status()["rules"] == NEXT).then_some(()));
    finish_load(&cluster, load, &outages);
    assert!(running.values_mut().all(|node| node.0.try_wait().unwrap().is_none()), "a node has stopped");
}
