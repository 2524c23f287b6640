//! `flotilla shards` under load, and a history that outgrows the nodes.

use crate::harness::{Cluster, Restarted, exits, flotilla, slot_of, until, within};
use alloy_primitives::{Address, U256};
use flotilla_load::{
    dev_accounts,
    keys::Signer,
    run::Http,
    traffic::{Signed, Unsigned},
};
use flotilla_protocol::{Chain, ChainIds};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::{fs, process::Stdio, time::Duration};

const EVERY_KIND: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/every-kind.toml");

fn shards(cluster: &Cluster, code: i32, words: &str) -> String {
    exits(code, &mut cluster.command(&Vec::from_iter(["shards"].into_iter().chain(words.split_whitespace()))))
}

/// The shards that `flotilla shards` lists for a node.
fn held_by(cluster: &Cluster, node: &str) -> Vec<String> {
    let listing = shards(cluster, 0, "");
    let line = listing.lines().find(|line| line.starts_with(node)).unwrap_or_default();
    line.split_whitespace().skip(3).map(String::from).collect()
}

fn tables(cluster: &Cluster, node: &str) -> usize {
    fs::read_dir(cluster.dir.path().join(format!("data/{node}/store/tables"))).unwrap().count()
}

fn slot(cluster: &Cluster, which: &str) -> u64 {
    cluster.status()[which].as_u64().unwrap()
}

const HOME: Chain = Chain::new(1).unwrap();
const PAYEE: Address = Address::repeat_byte(7);

fn payment(nonce: u64, value: u128) -> Signed {
    Unsigned::transfer(HOME, PAYEE, value).sign(
        dev_accounts()[0],
        nonce,
        &mut Signer::new(nonce),
        ChainIds::TEST,
    )
}

/// Asks again while the answer is "overloaded" or "unavailable", as it is until chain nodes have caught up.
fn ask(cluster: &Cluster, method: &str, params: Value) -> Value {
    let gateway = Http::new(&cluster.url(0), Duration::from_secs(60));
    let is_for_now = |error: String| {
        assert!(["-32005", "-32002", "cannot tell now"].iter().any(|it| error.contains(it)), "{error}")
    };
    until("it is answered", || {
        gateway
            .call(Some(HOME), method, params.clone())
            .inspect_err(|error| is_for_now(error.to_string()))
            .ok()
    })
}

fn start(cluster: &Cluster, node: &str) -> Restarted {
    let log = fs::File::options()
        .append(true)
        .create(true)
        .open(cluster.dir.path().join(format!("logs/{node}.log")));
    let started = Restarted(cluster.command(&["node", "--name", node]).stderr(log.unwrap()).spawn().unwrap());
    let is_up = |listed: &Value| listed["name"] == node && listed["state"] != "unreachable";
    until("it answers", || cluster.status()["nodes"].as_array().unwrap().iter().any(is_up).then_some(()));
    started
}

fn plan_two_spares(cluster: &Cluster) {
    let machines = cluster.dir.path().join("more.toml");
    fs::write(
        &machines,
        "[[machine]]\nhost = '127.0.0.1'\ncores = 4\nmemory_gib = 2\nroles = ['chain', 'chain']",
    )
    .unwrap();
    exits(0, cluster.command(&["plan", "--add"]).arg(&machines));
}

#[test]
fn a_dead_node_is_replaced_while_the_other_copy_is_cut_off_from_the_log() {
    replaces_a_dead_node_despite(|cluster| cluster.isolate("chain-1", Duration::from_secs(600)));
}

#[test]
fn a_dead_node_is_replaced_while_no_verifier_reaches_the_other_copy() {
    replaces_a_dead_node_despite(|cluster| {
        // The verifiers restart with the dead node's port for the other copy, and the reverse.
        let path = cluster.dir.path().join("config.toml");
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        let nodes = config["nodes"].as_array_mut().unwrap().iter_mut();
        let mut ports =
            nodes.filter(|node| node["role"].as_str() == Some("chain")).map(|node| &mut node["port"]);
        std::mem::swap(ports.next().unwrap(), ports.next().unwrap());
        fs::write(&path, config.to_string()).unwrap();
        let verifiers = cluster.nodes().into_iter().filter(|node| node.name.starts_with("verifier"));
        Vec::from_iter(verifiers.inspect(|node| node.kill()).map(|node| Restarted::once_stopped(&node)))
    });
}

fn replaces_a_dead_node_despite<T>(fault: impl FnOnce(&Cluster) -> T) {
    let flags = "--chains 1 --slot-ms 200 --chain-nodes 2 --state-slots 128 --fault-injection";
    let cluster = Cluster::up(&Vec::from_iter(flags.split(' ')));
    plan_two_spares(&cluster);
    let _spare = start(&cluster, "chain-2");
    // The spare copies a later slot than genesis, so its read window is not full.
    until("there is some history", || (slot(&cluster, "final_slot") > 10).then_some(()));
    cluster.node("chain-0").kill();
    let mut replacing =
        Restarted(cluster.command(&["shards", "replace", "chain-0", "chain-2"]).spawn().unwrap());
    let has_copy =
        |line: &str| line.starts_with("chain-2") && line.contains("MiB") && !line.contains(" 0 MiB");
    until("the spare has a copy", || shards(&cluster, 0, "").lines().any(has_copy).then_some(()));
    let _fault = fault(&cluster);

    assert!(until("the change ends", || replacing.0.try_wait().unwrap()).success());
    let before = slot(&cluster, "final_slot");
    until("slots become final", || (slot(&cluster, "final_slot") > before + 5).then_some(()));
}

#[test]
fn a_change_goes_by_each_nodes_own_state_slots_and_finish_claims_none_that_it_did_not_see() {
    let cluster =
        Cluster::up(&["--chains", "2", "--slot-ms", "200", "--chain-nodes", "3", "--state-slots", "32"]);
    assert!(shards(&cluster, 0, "finish").contains("no change is under way"));
    let config = cluster.dir.path().join("config.toml");
    let text = fs::read_to_string(&config).unwrap();
    assert!(text.contains("state_slots = 32"));
    fs::write(&config, text.replace("state_slots = 32", "state_slots = 1000000")).unwrap();
    until("the nodes have let old state go", || (slot(&cluster, "final_slot") > 34).then_some(()));
    assert!(!held_by(&cluster, "chain-0").is_empty());

    let mut draining = Restarted(cluster.command(&["shards", "drain", "chain-0"]).spawn().unwrap());
    assert!(until("the change ends", || draining.0.try_wait().unwrap()).success());
    assert!(held_by(&cluster, "chain-0").is_empty());
}

#[test]
fn chain_nodes_come_and_go_and_a_chain_splits_under_load_and_kills() {
    let mut cluster = Cluster::up(&["--workload", EVERY_KIND, "--slot-ms", "200", "--chain-nodes", "3"]);
    let config = cluster.dir.path().join("config.toml");
    let first_config = fs::read_to_string(&config).unwrap();
    plan_two_spares(&cluster);
    assert!(shards(&cluster, 1, "add chain-3").contains("does not answer"));
    let mut load = cluster.command(&["load", EVERY_KIND, "--rate", "100", "--seconds", "40"]);
    let mut load = Restarted(load.stdout(Stdio::null()).spawn().unwrap());
    until("there is some history", || (slot(&cluster, "final_slot") > 20).then_some(()));

    // The command, the new node, one of its sources and the log's leader all die on the way.
    let newcomer = start(&cluster, "chain-3");
    let adding = Restarted(cluster.command(&["shards", "add", "chain-3"]).spawn().unwrap());
    until("the change has begun", || (cluster.status()["shards_moving"] == true).then_some(()));
    drop((adding, newcomer));
    assert!(shards(&cluster, 1, "balance").contains("under way"));
    let newcomer = start(&cluster, "chain-3");
    let restarted = ["chain-0", cluster.status()["log_leader"].as_str().unwrap()].map(|name| {
        cluster.node(name).kill();
        Restarted::once_stopped(&cluster.node(name))
    });
    shards(&cluster, 0, "finish");
    assert!(!held_by(&cluster, "chain-3").is_empty());

    // Finer than any node's tablets, so each must cut those too.
    shards(&cluster, 0, "split 1 64");
    let spare = start(&cluster, "chain-4");
    let owner = ["chain-0", "chain-1", "chain-2"]
        .into_iter()
        .find(|node| held_by(&cluster, node).contains(&"1:9/64".into()));
    shards(&cluster, 0, &format!("move 1 {} chain-4 --shard 9", owner.unwrap()));
    assert_eq!(held_by(&cluster, "chain-4"), ["1:9/64"]);
    shards(&cluster, 0, "drain chain-4");
    until("the drained node's disk is free", || (tables(&cluster, "chain-4") == 0).then_some(()));

    cluster.node("chain-1").kill();
    let orphans = held_by(&cluster, "chain-1");
    shards(&cluster, 0, "replace chain-1 chain-4");
    assert_eq!(held_by(&cluster, "chain-4"), orphans);
    assert!(load.0.wait().unwrap().success());
    exits(0, &mut cluster.command(&["check"]));
    let (last, out) = (slot(&cluster, "final_slot").to_string(), cluster.dir.path().join("export"));
    exits(0, cluster.command(&["export", "--slot", &last]).arg("--out").arg(&out));
    exits(0, flotilla(&["verify"]).arg(&out));
    exits(0, &mut flotilla(&["verify", "--gateway", &cluster.url(0), "--slot", &last]));
    assert_eq!(cluster.status()["branch"], 0, "a record was rejected");

    // Machines that never got a newer config follow the log, although the config's holders have none of the shards.
    drop((newcomer, restarted, spare));
    assert!(cluster.stop());
    let mut stale: toml::Table = first_config.parse().unwrap();
    let newest: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
    let known = stale["nodes"].as_array().unwrap().len();
    for mut added in newest["nodes"].as_array().unwrap()[known..].iter().cloned() {
        added.as_table_mut().unwrap().remove("shards");
        stale["nodes"].as_array_mut().unwrap().push(added);
    }
    fs::write(&config, stale.to_string()).unwrap();
    cluster.resume(&[]);
    let resumed = slot(&cluster, "sealed_slot");
    until("new slots are final", || (slot(&cluster, "final_slot") > resumed).then_some(()));
    until("the replaced node's disk is free", || (tables(&cluster, "chain-1") == 0).then_some(()));
}

#[test]
fn a_cluster_gains_an_archive_and_is_restored_from_its_snapshots_without_its_first_records() {
    let mut cluster = Cluster::up(&["--slot-ms", "100", "--chains", "4", "--chain-nodes", "2"]);
    let (config, archive) = (cluster.dir.path().join("config.toml"), cluster.dir.path().join("archive"));
    assert!(cluster.stop());
    let mut bare: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
    bare.remove("archive").unwrap();
    fs::write(&config, bare.to_string()).unwrap();
    for folder in ["archive", "data", "run"] {
        fs::remove_dir_all(cluster.dir.path().join(folder)).unwrap();
    }
    fs::create_dir(&archive).unwrap();
    cluster.resume(&[]);
    until("there are slots to lose", || (slot(&cluster, "final_slot") > 20).then_some(()));
    let (old, gateway) = (payment(0, 1), cluster.gateway(0));
    let receipt = ask(&cluster, "eth_sendRawTransactionSync", json!([old.raw]));
    gateway.reaches("final", &old);
    assert_eq!(slot(&cluster, "archived_slot"), 0);

    exits(0, &mut cluster.command(&["plan", "--add", "--archive", &format!("file://{}", archive.display())]));
    let is_ready = |listed: &Value| listed["state"] == "ready";
    let restarted = ["log-0", "log-1", "log-2"].map(|name| {
        cluster.node(name).kill();
        let restarted = Restarted::once_stopped(&cluster.node(name));
        std::thread::sleep(Duration::from_millis(500));
        until("it is ready", || {
            cluster.status()["nodes"].as_array().unwrap().iter().all(is_ready).then_some(())
        });
        restarted
    });
    until("the backlog is archived", || (slot(&cluster, "archived_slot") > slot_of(&receipt)).then_some(()));
    let folder = cluster.archive_folder();
    let snapshots = || fs::read_dir(folder.join("shards/snapshots")).map_or(0, Iterator::count);
    until("every chain has a snapshot", || (snapshots() == 4).then_some(()));
    let taken = slot(&cluster, "final_slot");
    until("their slots are archived", || (slot(&cluster, "archived_slot") > taken + 10).then_some(()));

    drop(restarted);
    assert!(cluster.stop());
    fs::remove_dir_all(cluster.dir.path().join("data")).unwrap();
    // Records are archived side by side, so the stop may have left a gap, which `restore` rightly refuses.
    let record = |slot: u64| folder.join(format!("{slot:012}.record"));
    let gap = (taken..).find(|slot| !record(*slot).exists()).unwrap();
    (gap..gap + 1_000).for_each(|slot| _ = fs::remove_file(record(slot)));
    (1..=10).for_each(|slot| fs::remove_file(record(slot)).unwrap());
    assert!(exits(0, &mut cluster.command(&["restore"])).contains("the archive lacks 10 of those"));
    cluster.resume(&[]);
    let (new, gateway) = (payment(1, 20), cluster.gateway(1));
    assert_eq!(ask(&cluster, "eth_getTransactionReceipt", json!([old.hash])), receipt);
    ask(&cluster, "eth_sendRawTransactionSync", json!([new.raw]));
    gateway.reaches("final", &new);
    assert_eq!(gateway.balance(HOME, PAYEE, "finalized"), U256::from(21));
}

#[test]
fn a_drain_that_is_called_off_fails() {
    // Once there is old state, the new holders need minutes to fill this window, so the drain cannot end first.
    let cluster =
        Cluster::up(&["--chains", "3", "--chain-nodes", "3", "--slot-ms", "400", "--state-slots", "1000"]);
    until("there is old state", || (slot(&cluster, "final_slot") >= 4).then_some(()));
    let held = held_by(&cluster, "chain-0");
    std::thread::scope(|scope| {
        let drain = scope.spawn(|| shards(&cluster, 1, "drain chain-0"));
        until("the change has begun", || (cluster.status()["shards_moving"] == true).then_some(()));
        shards(&cluster, 0, "cancel");
        assert!(drain.join().unwrap().contains("called this change off"));
    });
    assert_eq!(held_by(&cluster, "chain-0"), held);
}

#[test]
fn a_replacement_does_not_wait_for_a_split_that_waits_for_it() {
    let cluster = Cluster::up(&["--chains", "2", "--chain-nodes", "2", "--slot-ms", "400"]);
    let machines = cluster.dir.path().join("more.toml");
    fs::write(&machines, "[[machine]]\nhost = '127.0.0.1'\ncores = 2\nmemory_gib = 1\nroles = ['chain']")
        .unwrap();
    exits(0, cluster.command(&["plan", "--add"]).arg(&machines));
    let _spare = start(&cluster, "chain-2");
    let paid = payment(0, 1);
    ask(&cluster, "eth_sendRawTransactionSync", json!([paid.raw]));
    cluster.gateway(0).reaches("final", &paid);

    let verifiers = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node.role == "verifier"));
    let signal = |signal| {
        verifiers.iter().for_each(|node| kill_process(Pid::from_raw(node.pid).unwrap(), signal).unwrap())
    };
    signal(Signal::STOP);
    let splitting = Restarted(cluster.command(&["shards", "split", "1", "2"]).spawn().unwrap());
    until("the split has ended", || (held_by(&cluster, "chain-0") == ["1:1/2", "1:2/2", "2"]).then_some(()));
    drop(splitting);
    ["chain-0", "chain-1"].iter().for_each(|node| cluster.node(node).kill());
    signal(Signal::CONT);

    let mut replacing =
        Restarted(cluster.command(&["shards", "replace", "chain-0", "chain-2"]).spawn().unwrap());
    assert!(until("the command ends", || replacing.0.try_wait().unwrap()).success());
    let sealed = slot(&cluster, "sealed_slot");
    until("new slots are final", || (slot(&cluster, "final_slot") > sealed).then_some(()));
    assert_eq!(cluster.gateway(0).balance(HOME, PAYEE, "finalized"), U256::from(1));
}

#[test]
fn a_snapshot_from_before_a_split_restores_the_parts() {
    let mut cluster = Cluster::up(&["--slot-ms", "100", "--chains", "1", "--chain-nodes", "2"]);
    let old = payment(0, 1);
    ask(&cluster, "eth_sendRawTransactionSync", json!([old.raw]));
    cluster.gateway(0).reaches("final", &old);
    let receipt = ask(&cluster, "eth_getTransactionReceipt", json!([old.hash]));
    let folder = cluster.archive_folder();
    let snapshots = |shard: &str| folder.join("shards/snapshots").join(shard);
    let is_whole = |file: fs::DirEntry| !file.file_name().to_string_lossy().contains('#');
    until("there is a snapshot", || {
        fs::read_dir(snapshots("1-0-0")).ok()?.flatten().any(is_whole).then_some(())
    });
    shards(&cluster, 0, "split 1 2");
    let split = slot(&cluster, "final_slot");
    until("the split is archived", || (slot(&cluster, "archived_slot") > split).then_some(()));
    assert!(cluster.stop());

    fs::remove_dir_all(cluster.dir.path().join("data")).unwrap();
    ["1-1-0", "1-1-1"].iter().for_each(|part| _ = fs::remove_dir_all(snapshots(part)));
    let record = |slot: u64| folder.join(format!("{slot:012}.record"));
    let gap = (split..).find(|slot| !record(*slot).exists()).unwrap();
    (gap..gap + 1_000).for_each(|slot| _ = fs::remove_file(record(slot)));
    fs::remove_file(record(slot_of(&receipt) + 5)).unwrap();
    exits(0, &mut cluster.command(&["restore"]));
    cluster.resume(&[]);
    assert_eq!(ask(&cluster, "eth_getTransactionReceipt", json!([old.hash])), receipt);
    let new = payment(1, 20);
    ask(&cluster, "eth_sendRawTransactionSync", json!([new.raw]));
    cluster.gateway(0).reaches("final", &new);
    assert_eq!(cluster.gateway(0).balance(HOME, PAYEE, "finalized"), U256::from(21));
}

fn await_ready(cluster: &Cluster) {
    let is_ready = |node: &Value| node["state"] == "ready";
    until("all are ready", || cluster.status()["nodes"].as_array()?.iter().all(is_ready).then_some(()));
}

const PAIR: [&str; 5] = ["--chains", "7", "--slot-ms", "500", "--chain-nodes=2"];

#[test]
fn a_replaced_chain_node_is_ready_only_with_its_old_state() {
    let cluster = Cluster::up(&[&PAIR[..], &["--state-slots", "4096"]].concat());
    let (gateway, node) = (Http::new(&cluster.url(0), Duration::from_secs(30)), cluster.node("chain-0"));
    // A gateway holds the last 16 final slots itself.
    until("slots are old", || (slot(&cluster, "final_slot") > 20).then_some(()));
    let reads = |account: usize| {
        let params = json!([dev_accounts()[account].address, "0x2"]);
        gateway.call::<Value>(Some(HOME), "eth_getBalance", params).ok()
    };
    until("old state is served", || reads(0));
    node.kill();
    until("it has stopped", || (!node.is_running()).then_some(()));
    fs::remove_dir_all(cluster.dir.path().join("data/chain-0")).unwrap();
    let _replaced = Restarted::once_stopped(&node);
    await_ready(&cluster);
    cluster.node("chain-1").kill();
    within(Duration::from_secs(5), "the new copy serves it", || reads(1));
}

#[test]
fn a_chain_node_whose_tables_cannot_be_read_stops_with_an_error() {
    let cluster = Cluster::up(&PAIR);
    let node = cluster.node("chain-0");
    node.kill();
    until("it has stopped", || (!node.is_running()).then_some(()));
    let mut process = start(&cluster, "chain-0");
    await_ready(&cluster);
    // The other holder would answer in its place.
    cluster.node("chain-1").kill();
    for table in fs::read_dir(cluster.dir.path().join("data/chain-0/store/tables")).unwrap() {
        fs::File::create(table.unwrap().path()).unwrap();
    }
    let gateway = Http::new(&cluster.url(0), Duration::from_secs(30));
    let status = until("it has stopped", || {
        _ = gateway.call::<Value>(
            Some(HOME),
            "eth_sendRawTransactionSync",
            json!([payment(0, 1).raw, 1_000]),
        );
        process.0.try_wait().unwrap()
    });
    assert_eq!(status.code(), Some(1));
    assert!(fs::read_to_string(cluster.dir.path().join("logs/chain-0.log")).unwrap().contains(".table: "));
}
