//! What an operator does over the months: alerting, planning zones and revoking keys.

use crate::harness::{Cluster, Restarted, exits, flotilla, until};
use flotilla_net::{Peer, control::Ping};
use serde_json::Value;
use std::{
    fs,
    process::Stdio,
    sync::LazyLock,
    time::{Duration, UNIX_EPOCH},
};
use tokio::runtime::Runtime;

pub const EVERY_KIND: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/every-kind.toml");
/// Where in the cluster's directory [`start_load`] leaves its report.
pub const LOAD_REPORT: &str = "load.json";
const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");

pub const NEWEST: u16 = flotilla_protocol::Rules::NEWEST.number();

pub fn scrape(cluster: &Cluster, node: &str) -> String {
    let request = ureq::get(cluster.node(node).metrics).config().proxy(None).build();
    request.call().unwrap().body_mut().read_to_string().unwrap()
}

pub fn listed(cluster: &Cluster, node: &str) -> Option<Value> {
    let output = cluster.command(&["status", "--json"]).output().unwrap();
    let status: Value = serde_json::from_slice(&output.stdout).ok()?;
    status["nodes"].as_array()?.iter().find(|listed| listed["name"] == node).cloned()
}

pub fn start(cluster: &Cluster, node: &str, flags: &[&str]) -> Restarted {
    start_as(&cluster.program, cluster, node, flags)
}

pub fn start_as(program: &str, cluster: &Cluster, node: &str, flags: &[&str]) -> Restarted {
    let log = fs::File::options().append(true).open(cluster.dir.path().join(format!("logs/{node}.log")));
    Restarted(
        cluster
            .command_of(program, &["node", "--name", node])
            .args(flags)
            .stderr(log.unwrap())
            .spawn()
            .unwrap(),
    )
}

pub fn await_ready(cluster: &Cluster, node: &str, rules: u16) {
    let is_ready = |listed: &Value| listed["state"] == "ready" && listed["rules"] == rules;
    until(&format!("{node} is ready"), || listed(cluster, node).filter(is_ready));
}

pub fn await_slots(cluster: &Cluster, count: u64) {
    let awaited = cluster.status()["sealed_slot"].as_u64().unwrap() + count;
    until("new slots are final", || (cluster.status()["final_slot"].as_u64() >= Some(awaited)).then_some(()));
}

pub fn start_load(cluster: &Cluster, workload: &str, seconds: &str) -> Restarted {
    let mut load = cluster.command(&["load", workload, "--no-faults", "--rate", "100", "--seconds", seconds]);
    load.arg("--report").arg(cluster.dir.path().join(LOAD_REPORT));
    let load = Restarted(load.stdout(Stdio::null()).spawn().unwrap());
    let forwards = |line: &str| line.starts_with("flotilla_gateway_forwarded_total") && !line.ends_with(" 0");
    until("the load has begun", || scrape(cluster, "gateway-0").lines().any(forwards).then_some(()));
    load
}

/// Runs `outage`, and gives it as `flotilla mark` takes it.
pub fn timed(node: &str, outage: impl FnOnce()) -> String {
    let now = || UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let start = now();
    outage();
    format!(
        "[[fault]]\nkind = 'restart'\nnode = '{node}'\nstart = {start}\napplied = {start}\nundone = {}\n",
        now()
    )
}

pub fn finish_load(cluster: &Cluster, mut load: Restarted, outages: &str) {
    assert!(load.0.wait().unwrap().success());
    let faults = cluster.dir.path().join("faults.toml");
    fs::write(&faults, outages).unwrap();
    exits(0, flotilla(&["mark"]).arg(cluster.dir.path().join("history")).arg(faults));
    exits(0, &mut cluster.command(&["check"]));
    assert_eq!(cluster.status()["branch"], 0, "a record was rejected");
}

#[test]
fn a_fresh_cluster_has_every_series_that_alerts_name_and_every_metric_has_help() {
    let cluster = Cluster::up(&["--chains", "2", "--slot-ms", "200"]);
    await_slots(&cluster, 1);
    let scrapes =
        Vec::from_iter(cluster.nodes().into_iter().map(|node| (scrape(&cluster, &node.name), node)));
    let words = ALERTS.lines().filter_map(|line| line.trim().strip_prefix("expr: "));
    let words = words.flat_map(|expr| expr.split([' ', '(', ')', '[']));
    let each_reason = |word: &str| match word.split_once("{reason=~\"") {
        Some((name, reasons)) => reasons
            .trim_end_matches("\"}")
            .split('|')
            .map(|it| format!("{name}{{reason=\"{it}\"}}"))
            .collect(),
        None => vec![word.to_owned()],
    };
    // Each node has only its own role.
    let words = words.flat_map(|word| word.split("{role=")).flat_map(each_reason);
    // The bridge's own test looks for those of attesters.
    let named = Vec::from_iter(
        words.filter(|word| word.starts_with("flotilla_") && !word.starts_with("flotilla_bridge_")),
    );
    assert!(named.len() > 15, "{named:?}");
    for (text, node) in &scrapes {
        let has = |series: &str| {
            text.lines()
                .any(|line| line.strip_prefix(series).is_some_and(|rest| rest.starts_with([' ', '{'])))
        };
        for series in &named {
            let owner = series.split('_').nth(1).unwrap();
            let is_owed = ["node", "net", &node.role].contains(&owner);
            assert!(has(series) || !is_owed, "{} lacks {series}", node.name);
            assert!(is_owed || scrapes.iter().any(|(_, other)| other.role == owner), "nobody has {series}");
        }
        let role = format!("role=\"{}\"", node.role);
        assert!(text.lines().any(|line| line.starts_with("flotilla_node_info{") && line.contains(&role)));
        assert!(has("flotilla_node_disk_free_bytes{disk=\"data\"}"));
        assert_eq!(has("flotilla_node_disk_free_bytes{disk=\"archive\"}"), node.role == "log");
        for name in text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next()) {
            assert!(text.contains(&format!("# HELP {name} ")), "add {name} to src/monitor/help.txt");
        }
    }
}

#[test]
fn plan_says_whether_the_cluster_survives_the_loss_of_a_zone() {
    let plan = |code, zones: &[&str]| {
        let dir = tempfile::tempdir().unwrap();
        let machine = |(n, zone): (usize, &&str)| {
            let zone = if zone.is_empty() { String::new() } else { format!("zone = '{zone}'") };
            format!("[[machine]]\nhost = '127.0.0.1{n}'\ncores = 4\nmemory_gib = 8\n{zone}\n")
        };
        let machines = dir.path().join("machines.toml");
        fs::write(&machines, String::from_iter(zones.iter().enumerate().map(machine))).unwrap();
        exits(
            code,
            flotilla(&["plan", "--no-archive", "--no-quotas"])
                .arg(&machines)
                .arg("--dir")
                .arg(dir.path().join("net")),
        )
    };
    assert!(plan(0, &["a", "a", "b", "b", "c", "c"]).contains("survives the loss of any one zone"));
    let printed = plan(0, &["a", "a", "a", "b", "b", "b"]);
    assert!(printed.contains("cannot survive") && printed.contains("only 2 of the 5 voters"), "{printed}");
    assert!(!plan(0, &[""; 6]).contains("zone"));
    assert!(plan(1, &["a", "b", "c", ""]).contains("127.0.0.13 has no `zone`"));
}

/// Why a call fails, if it does. The runtime lasts, and so do the connections.
fn refusal(peer: &Peer) -> Option<String> {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
    RUNTIME.block_on(peer.call(&Ping, Duration::from_secs(30))).err().map(|error| error.to_string())
}

pub fn await_refusal(peer: &Peer) {
    until(&format!("{peer:?} refuses"), || refusal(peer).filter(|why| why.contains("key has been revoked")));
}

#[test]
fn keys_are_revoked_and_reissued_under_load_and_stay_revoked_after_restarts() {
    let mut cluster = Cluster::up(&["--workload", EVERY_KIND, "--slot-ms", "200", "--chain-nodes", "2"]);
    let (status, dir) = (cluster.status(), cluster.dir.path().to_owned());
    let [builder, leader] = ["active_builder", "log_leader"].map(|key| status[key].as_str().unwrap());
    let revoke =
        |cluster: &Cluster, code, words: &[&str]| exits(code, cluster.command(&["revoke"]).args(words));
    let mut stolen = Vec::new();
    let mut steal = |cluster: &Cluster, name: &str| {
        let peers = Vec::from_iter(cluster.nodes().iter().map(|node| cluster.peer(name, &node.name)));
        assert_eq!(peers.iter().find_map(refusal), None);
        stolen.extend(peers.clone());
        peers
    };
    assert!(revoke(&cluster, 1, &["builder-9"]).contains("neither a node"));
    let load = start_load(&cluster, EVERY_KIND, "15");

    let (mut restarted, mut outages) = (Vec::new(), String::new());
    for name in [builder, leader] {
        let peers = steal(&cluster, name);
        outages += &timed(name, || {
            revoke(&cluster, 0, &[name]);
            peers.iter().filter(|peer| peer.name() != name).for_each(await_refusal);
            until("the node has stopped", || (!cluster.node(name).is_running()).then_some(()));
            assert!(
                exits(1, &mut cluster.command(&["node", "--name", name])).contains("key has been revoked")
            );
            await_slots(&cluster, 1);
            if name == leader {
                let other = if leader == "log-0" { "log-1" } else { "log-0" };
                assert!(revoke(&cluster, 1, &[other]).contains("the log would stop"));
            }
            revoke(&cluster, 0, &[name, "--reissue"]);
            restarted.push(start(&cluster, name, &[]));
            await_ready(&cluster, name, NEWEST);
        });
    }
    finish_load(&cluster, load, &outages);

    let peers = steal(&cluster, "operator");
    revoke(&cluster, 0, &["operator"]);
    peers.iter().for_each(await_refusal);
    assert!(exits(1, &mut cluster.command(&["reorg", "--depth", "1"])).contains("revoked"));
    assert!(exits(1, &mut cluster.command(&["status"])).contains("revoked"));
    revoke(&cluster, 0, &["operator", "--reissue"]);
    assert_eq!(cluster.status()["branch"], 0);

    // A node needs neither the log nor a fresh copy of the directory to remember, and the log needs only itself.
    drop(restarted);
    assert!(cluster.stop());
    fs::remove_file(dir.join("revoked.json")).unwrap();
    let alone = start(&cluster, "gateway-0", &[]);
    for peer in stolen.iter().filter(|peer| peer.name() == "gateway-0") {
        until("it listens", || refusal(peer).is_none_or(|why| why.contains("revoked")).then_some(()));
        assert!(refusal(peer).is_some());
    }
    drop(alone);
    for node in cluster.nodes() {
        fs::remove_file(dir.join("data").join(node.name).join("revoked.json")).unwrap();
    }
    cluster.resume(&[]);
    stolen.iter().for_each(await_refusal);

    // A restored log learns them from its voters, and tells nodes that have lost their disks.
    assert!(cluster.stop());
    for node in cluster.nodes() {
        let data = dir.join("data").join(node.name);
        fs::remove_dir_all(if node.role == "log" { data.join("log") } else { data }).unwrap();
    }
    exits(0, &mut cluster.command(&["restore"]));
    cluster.resume(&[]);
    stolen.iter().for_each(await_refusal);
    await_slots(&cluster, 1);
}

#[test]
fn a_node_serves_though_its_log_cannot_be_written() {
    let cluster = Cluster::up(&["--chains", "2"]);
    let node = cluster.node("gateway-1");
    node.kill();
    until("it has stopped", || (!node.is_running()).then_some(()));
    let mut command = std::process::Command::new(&node.command[0]);
    command.args(&node.command[1..]).env("RUST_LOG", "info").stderr(fs::File::create("/dev/full").unwrap());
    let mut restarted = Restarted(command.spawn().unwrap());
    until("it serves", || {
        assert_eq!(restarted.0.try_wait().unwrap(), None);
        cluster.gateway(1).answers().then_some(())
    });
}
