//! `load`, `report` and `bench`.

use crate::harness::{Cluster, exits, flotilla, ports, read_json};
use serde_json::Value;
use std::{
    net::TcpStream,
    time::{SystemTime, UNIX_EPOCH},
};

pub const EVERY_KIND: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/every-kind.toml");
const UNISWAP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/node_modules");

/// Every send has one end, and some succeeded. How many depends on how busy the machine is.
pub fn assert_accounted(report: &Value, sent: u64) {
    let count = |key: &str| report[key].as_u64().unwrap();
    assert_eq!(count("sent"), sent);
    assert_eq!(
        ["succeeded", "reverted", "refused", "unanswered"].map(count).iter().sum::<u64>(),
        sent,
        "{report}"
    );
    assert!(count("succeeded") > 0 && count("unplanned_reverts") == 0, "{report}");
    assert!(report["refusals"]["nonce too low"].is_null(), "{report}");
}

#[test]
fn bench_checks_every_kind_on_uniswap_through_faults_and_leaves_nothing_running() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), ports());
    let (workload, report) = (dir.path().join("workload.toml"), dir.path().join("report.json"));
    let faults = "[[fault]]\nat = 2\nkind = 'kill'\ntarget = 'gateway'\nseconds = 1\n\
                  [[fault]]\nat = 6\nkind = 'reorg'\ndepth = 3\n";
    std::fs::write(&workload, std::fs::read_to_string(EVERY_KIND).unwrap() + faults).unwrap();

    let port = ports.first.to_string();
    let mut bench =
        flotilla(&["bench", "--scale", "0.25", "--slot-ms", "500", "--uniswap", UNISWAP, "--port", &port]);
    exits(0, bench.arg(&workload).arg("--report").arg(&report));
    let report = read_json(&report);
    assert_accounted(&report, 600);
    assert_eq!(report["violations"], 0);
    assert!(report["faults"][1]["revoked"].as_u64().unwrap() > 0);
    for figure in [
        "/record_bytes_per_tx",
        "/witness_bytes_per_tx",
        "/cpu_us_per_tx/builder",
        "/sent_bytes_per_tx/log",
        "/messages_per_tx/chain",
    ] {
        assert!(report.pointer(figure).and_then(Value::as_f64).is_some_and(|value| value > 0.0), "{figure}");
    }
    for gateway in 0..2 {
        assert!(TcpStream::connect(("127.0.0.1", ports.first + gateway)).is_err(), "a gateway still listens");
    }
}

#[test]
fn two_generators_share_a_workload_and_a_later_run_carries_on_from_their_nonces() {
    let cluster = Cluster::up(&["--workload", EVERY_KIND, "--slot-ms", "500"]);
    let (history, report) = (cluster.dir.path().join("history"), cluster.dir.path().join("report.json"));
    let load = || cluster.command(&["load", EVERY_KIND, "--rate", "100", "--seconds", "3"]);
    let start = (SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 8).to_string();
    std::thread::scope(|scope| {
        for (share, threads) in [("0/2", "1"), ("1/2", "3")] {
            let flags =
                ["--generator", share, "--threads", threads, "--start-at", &start, "--clock-error-ms", "5"];
            scope.spawn(move || exits(0, load().args(flags)));
        }
    });
    exits(0, flotilla(&["report"]).arg(&history).arg("--report").arg(&report));
    assert_accounted(&read_json(&report), 300);
    exits(0, &mut cluster.command(&["check"]));

    exits(0, load().arg("--report").arg(&report));
    assert_accounted(&read_json(&report), 300);
    assert!(exits(1, flotilla(&["report"]).arg(&history)).contains("from another run"));

    let strangers = &mut flotilla(&["load", EVERY_KIND, "--seed", "99", "--gateway", &cluster.url(0)]);
    assert!(exits(1, strangers).contains("has not funded the workload's users"));
    assert!(
        exits(1, load().args(["--scale", "2"]))
            .contains("users: the workload needs 4000 and the cluster has 2000")
    );
}

#[test]
fn two_shares_of_a_check_follow_the_load_and_neither_passes_alone() {
    let cluster = Cluster::up(&["--workload", EVERY_KIND, "--slot-ms", "500"]);
    let [incoming, history, done, findings, figures] =
        ["incoming", "run-1", "done", "findings.json", "figures.json"]
            .map(|name| cluster.dir.path().join(name));
    let share = |number: &str| cluster.command(&["check", "--from-log", "--share", number]);
    std::thread::scope(|scope| {
        let (mut first, mut second) = (share("0/2"), share("1/2"));
        first.arg(&history).arg("--follow-until").arg(&history).arg("--report").arg(&findings);
        second
            .args(["--records-only", "--follow-until"])
            .arg(&done)
            .arg("--report")
            .arg(incoming.join("share-1.json"));
        let [_, second] = [first, second].map(|mut check| scope.spawn(move || exits(0, &mut check)));
        let mut load = cluster.command(&["load", EVERY_KIND, "--rate", "100", "--seconds", "3"]);
        // Whatever fails, both checks must be told to end before the scope waits for them.
        let loaded = load.arg("--history").arg(&incoming).arg("--report").arg(&figures).output();
        std::fs::create_dir_all(&incoming).and_then(|()| std::fs::write(&done, "")).unwrap();
        let handed_in = second.join();
        std::fs::rename(&incoming, &history).unwrap();
        assert!(loaded.unwrap().status.success() && handed_in.is_ok());
    });
    let (compared, figures) = (&read_json(&findings)["compared"], read_json(&figures));
    assert!(compared["receipts"].as_u64() >= Some(300));
    assert_eq!(compared["transactions"], compared["receipts"]);
    assert!(figures["windows"][0]["memory_mib"]["builder"].as_u64() > Some(0));

    std::fs::remove_file(history.join("share-1.json")).unwrap();
    assert!(exits(1, share("0/2").arg(&history)).contains("part of the replay is missing"));
}
