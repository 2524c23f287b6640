//! What the commands do for an operator, and what they say when something is wrong.

use crate::{
    SETTLE_ON,
    harness::{Cluster, STALLS, exits, flotilla, ports, read_json, until},
    trade,
};
use alloy_primitives::{U256, address};
use flotilla_protocol::{Chain, Record, Rules, codec};
use rustix::process::Signal;
use serde_json::json;
use std::{
    collections::BTreeSet,
    fs,
    net::TcpListener,
    process::{Command, Stdio},
    sync::Arc,
};

#[test]
fn the_demo_runs_the_main_job() {
    let ports = ports();
    let printed = exits(0, &mut flotilla(&["demo", "--port", &ports.first.to_string()]));
    for expected in ["on chain 12", "on chain 40", "is valid on all 64 chains", "reorg"] {
        assert!(printed.contains(expected), "no {expected:?} in:\n{printed}");
    }
    let refusals = Vec::from_iter(printed.lines().filter(|line| line.contains("so it is sent again")));
    let is_stall = |line: &&str| STALLS.iter().any(|reason| line.contains(reason));
    assert!(refusals.len() <= 1 && refusals.iter().all(is_stall), "{printed}");
}

#[test]
fn an_export_verifies_offline_until_it_is_changed() {
    let mut cluster = Cluster::up(&["--slot-ms", "500", "--hot", "7=4"]);
    let sent = trade(0, 0, 1);
    cluster.gateway(0).send(&sent);
    let slot = cluster.gateway(0).reaches("final", &sent)["slot"].to_string();
    let export = cluster.dir.path().join("export");
    exits(0, cluster.command(&["export", "--slot", &slot]).arg("--out").arg(&export));
    let unsealed = exits(1, cluster.command(&["export", "--slot", "99999"]).arg("--out").arg(&export));
    assert!(unsealed.contains("the newest sealed slot is"), "{unsealed}");
    cluster.stop();

    let verify = |code, flags: &[&str]| exits(code, flotilla(&["verify"]).arg(&export).args(flags));
    assert!(verify(0, &[]).contains("1 transactions on 64 chains"));
    for file in ["record.bin", "witness/7.bin", "witness/12.bin"].map(|name| export.join(name)) {
        let intact = fs::read(&file).unwrap();
        let mut flipped = intact.clone();
        flipped[intact.len() / 2] ^= 1;
        for changed in [&flipped, &intact[..intact.len() - 1], &[]] {
            fs::write(&file, changed).unwrap();
            assert!(verify(1, &[]).starts_with("error: invalid: "));
        }
        fs::write(&file, intact).unwrap();
    }

    (1..=64)
        .filter(|n| *n != 12)
        .for_each(|n| fs::remove_file(export.join(format!("witness/{n}.bin"))).unwrap());
    verify(0, &["--chain", "12"]);
    for flags in [&[][..], &["--chain", "7"]] {
        let printed = verify(1, flags);
        assert!(printed.starts_with("error: not checked: cannot read "), "{printed}");
    }
    let path = export.join("witness/12.bin");
    let intact = fs::read(&path).unwrap();
    let mut witnesses: Vec<Vec<u8>> = codec::decode(&intact).unwrap();
    witnesses[0][0] += 1;
    fs::write(&path, codec::encode(&witnesses)).unwrap();
    let printed = verify(1, &["--chain", "12"]);
    assert!(printed.starts_with("error: not checked: ") && printed.contains("witness version"), "{printed}");
    fs::write(&path, intact).unwrap();
    let mut roots = read_json(&export.join("roots.json"));
    for unreadable in [&b""[..], b"\xff\xfe{\0}\0"] {
        fs::write(export.join("roots.json"), unreadable).unwrap();
        let printed = verify(1, &["--chain", "12"]);
        assert!(printed.starts_with("error: not checked: "), "{printed}");
    }
    roots["roots"]["12"]["after"] = roots["roots"]["12"]["before"].clone();
    fs::write(export.join("roots.json"), roots.to_string()).unwrap();
    assert!(verify(1, &["--chain", "12"]).contains("chain 12: the record does not lead to the root"));

    let mut record: Record = codec::decode(&fs::read(export.join("record.bin")).unwrap()).unwrap();
    Arc::make_mut(&mut record.header).env.rules = Rules::NEWEST.next();
    fs::write(export.join("record.bin"), codec::encode(&record)).unwrap();
    roots["record_hash"] = record.header.hash().to_string().into();
    for (version, too_new) in [(2, "execution rules"), (3, "version 3 of their format")] {
        roots["version"] = version.into();
        fs::write(export.join("roots.json"), roots.to_string()).unwrap();
        let printed = verify(1, &["--chain", "12"]);
        assert!(printed.starts_with("error: not checked: ") && printed.contains(too_new), "{printed}");
    }
    // A newer format need not parse as this one.
    let mut newer = roots.clone();
    newer["added"] = true.into();
    roots["version"] = 2.into();
    for (file, contents) in [("roots.json", newer.to_string().into_bytes()), ("record.bin", vec![2])] {
        fs::write(export.join("roots.json"), roots.to_string()).unwrap();
        fs::write(export.join(file), contents).unwrap();
        let printed = verify(1, &["--chain", "12"]);
        assert!(
            printed.starts_with("error: not checked: ") && printed.contains("reads version"),
            "{printed}"
        );
    }
}

#[test]
fn a_key_that_was_cut_short_is_not_kept_and_only_one_of_two_ups_starts() {
    let mut cluster = Cluster::up(&["--chains", "1", "--chain-nodes", "2", "--gateways", "1"]);
    assert!(cluster.stop());
    let key = cluster.dir.path().join("keys/operator.pem");
    fs::remove_file(&key).unwrap();
    let (mut plan, mut cramped) = (cluster.command(&["plan", "--add"]), Command::new("sh"));
    cramped
        .args(["-c", "trap '' XFSZ; ulimit -f 0; exec \"$@\"", "-"])
        .arg(plan.get_program())
        .args(plan.get_args());
    assert!(exits(1, &mut cramped).contains("operator.pem") && !key.exists());
    exits(0, &mut plan);

    let up = || cluster.command(&["up"]).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut ups = vec![up(), up()];
    let second = until("one gives way", || ups.iter_mut().position(|up| up.try_wait().unwrap().is_some()));
    let printed = String::from_utf8(ups.remove(second).wait_with_output().unwrap().stderr).unwrap();
    until("the other serves", || cluster.gateway(0).answers().then_some(()));
    ups[0].kill().and_then(|()| ups[0].wait()).unwrap();
    assert!(printed.contains("already running"), "{printed}");
}

#[test]
fn nodes_report_their_health_and_stop_with_up_even_after_a_restart() {
    let mut cluster = Cluster::up(&["--chains", "4"]);
    let roles: BTreeSet<_> = cluster.nodes().into_iter().map(|node| node.role).collect();
    assert!(roles.iter().eq(["builder", "chain", "gateway", "log", "verifier"]));
    let get = |url: &str| ureq::get(url).call().ok()?.body_mut().read_to_string().ok();
    for node in cluster.nodes() {
        assert!(get(&node.metrics).unwrap().contains("flotilla_node_ready"));
        assert_eq!(get(&node.metrics.replace("metrics", "health")).unwrap(), "ok\n");
    }
    assert!(exits(1, &mut cluster.command(&["up"])).contains("is already running"));

    let verifier = cluster.node("verifier-1");
    let paused_seconds = || {
        let metrics = get(&verifier.metrics)?;
        metrics
            .lines()
            .find_map(|line| line.strip_prefix("flotilla_node_pause_seconds_sum ")?.parse::<f64>().ok())
    };
    let before = paused_seconds().unwrap();
    verifier.pause(std::time::Duration::from_millis(500));
    until("it reports the pause", || paused_seconds().filter(|seconds| seconds - before > 0.3));
    verifier.kill();
    let status = || exits(0, &mut cluster.command(&["status"]));
    until("status names it", || status().contains("verifier-1 is not answering").then_some(()));
    let mut restarted = verifier.restart();
    until("it is ready again", || get(&verifier.metrics.replace("metrics", "ready")));
    assert!(cluster.stop());
    assert!(!restarted.wait().unwrap().success());
}

#[test]
fn a_reader_that_has_gone_changes_no_exit_status() {
    let cluster = Cluster::up(&[]);
    let closed = || std::io::pipe().unwrap().1;
    assert_eq!(exits(0, cluster.command(&["status"]).stdout(closed())), "");
    assert_eq!(exits(1, flotilla(&["verify", "no-such-export"]).stderr(closed())), "");
}

#[test]
fn nodes_do_not_outlive_a_killed_up() {
    let mut cluster = Cluster::up(&["--chains", "4"]);
    assert!(!cluster.end_with(Signal::KILL));
    let refuses = |url: &str| ureq::get(url).call().is_err();
    until("every node is gone", || cluster.nodes().iter().all(|node| refuses(&node.metrics)).then_some(()));
    assert!(exits(1, &mut cluster.command(&["status"])).contains("no node of"));
}

#[test]
fn a_geth_genesis_moves_in() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("geth genesis.json");
    let rich = address!("0x00000000000000000000000000000000000000aa");
    let account =
        json!({"balance": "1000", "nonce": "0x5", "code": "0x5f545f5260205ff3", "storage": {"0x00": "0x2a"}});
    let genesis = json!({"config": {"chainId": 1}, "alloc": {&rich.to_string()[2..]: account}});
    fs::write(&file, format!("\u{feff}{genesis:#}").replace('\n', "\r\n")).unwrap();

    let cluster = Cluster::up(&["--chains", "12", "--alloc", &format!("12={}", file.display())]);
    let gateway = cluster.gateway(0);
    assert_eq!(gateway.balance(SETTLE_ON, rich, "latest"), U256::from(1000));
    assert_eq!(gateway.balance(Chain::new(1).unwrap(), rich, "latest"), U256::ZERO);
    assert_eq!(gateway.call(SETTLE_ON, "eth_call", json!([{"to": rich}])), format!("{:#066x}", 42));
}

#[test]
fn a_busy_port_is_named_and_nothing_is_left_running() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), ports());
    let _busy = TcpListener::bind(("127.0.0.1", ports.first + 1)).unwrap();
    let error = exits(1, flotilla(&["up", "--port", &ports.first.to_string(), "--dir"]).arg(dir.path()));
    assert!(error.contains(&format!("gateway-1 cannot listen on port {}", ports.first + 1)), "{error}");
    assert!(!dir.path().join("run").exists());
}

#[test]
fn plan_writes_a_cluster_and_mistakes_name_the_file_and_key() {
    let folder = tempfile::tempdir().unwrap();
    let (machines, dir) = (folder.path().join("machines.toml"), folder.path().join("net"));
    let plan = |code, text: &str, flags: &[&str]| {
        fs::write(&machines, text).unwrap();
        exits(code, flotilla(&["plan"]).arg(&machines).arg("--dir").arg(&dir).args(flags))
    };
    // Names would be looked up. Nothing is sent to these addresses.
    let machine = |n| format!("[[machine]]\nhost = '192.0.2.1{n}'\ncores = 4\nmemory_gib = 16\n");
    let six: String = (0..6).map(machine).collect();

    let misspelt = plan(1, &six.replacen("cores", "cpus", 1), &[]);
    assert!(misspelt.contains("machines.toml") && misspelt.contains("`cpus`"), "{misspelt}");
    assert!(plan(1, &six.replace("2.11", "2.10"), &[]).contains("`host` 192.0.2.10 is listed twice"));
    assert!(plan(1, &six, &["--no-archive"]).contains("--no-quotas") && !dir.exists());
    let quotas = [
        "--no-archive",
        "--sends-per-second",
        "100",
        "--reads-per-second",
        "2000",
        "--client-header",
        "X-Key",
    ];
    assert!(plan(0, &six, &quotas).contains("192.0.2.10 builder-0"));
    let table = "[quotas]\nclient_header = \"X-Key\"\nsends_per_second = 100\nreads_per_second = 2000\n";
    assert!(fs::read_to_string(dir.join("config.toml")).unwrap().contains(table));
    let funded = read_json(&dir.join("genesis.json"))["alloc"]
        .as_object()
        .unwrap()
        .values()
        .filter(|account| account["balance"] != "0x0")
        .count();
    assert_eq!(funded, 0, "nobody is funded unless asked");
    assert!(plan(1, &six, &["--no-archive", "--no-quotas"]).contains("already holds a cluster"));
    assert!(plan(0, &(machine(6) + "roles = ['log']"), &["--add"]).contains("192.0.2.16 log-5"));
    assert!(dir.join("keys/log-5.pem").exists());

    let config = fs::read_to_string(dir.join("config.toml")).unwrap();
    fs::write(dir.join("config.toml"), config.replace("slot_ms = 2500", "slot_ms = 0")).unwrap();
    let error = exits(1, flotilla(&["node", "--name", "log-0", "--dir"]).arg(&dir));
    assert!(error.contains("config.toml: `params.slot_ms` must be from 100"), "{error}");
}

#[test]
fn up_resumes_without_a_revoked_node_and_with_it_once_it_has_a_new_key() {
    let mut cluster = Cluster::up(&["--chains", "2"]);
    for (flags, gateways) in [(&[][..], 1), (&["--reissue"], 2)] {
        exits(0, cluster.command(&["revoke", "gateway-1"]).args(flags));
        assert!(cluster.stop());
        cluster.resume(&[]);
        assert_eq!(cluster.nodes().iter().filter(|node| node.role == "gateway").count(), gateways);
    }
    assert!(cluster.gateway(1).answers());
}
