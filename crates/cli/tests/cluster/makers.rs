//! `workloads/makers.toml`, scaled down.

use crate::{
    harness::{Cluster, exits, read_json},
    load::assert_accounted,
};

const MAKERS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/makers.toml");

#[test]
fn under_load_a_crash_and_a_reorg_no_send_of_a_maker_fails_because_another_did() {
    let dir = tempfile::tempdir().unwrap();
    let [workload, report, findings] =
        ["makers.toml", "report.json", "findings.json"].map(|name| dir.path().join(name));
    let small = std::fs::read_to_string(MAKERS)
        .unwrap()
        .replace("chains = 64", "chains = 9")
        .replace("2_000_000", "200");
    std::fs::write(
        &workload,
        small.replace("../contracts", &MAKERS.replace("workloads/makers.toml", "contracts")),
    )
    .unwrap();
    let workload = workload.to_str().unwrap();

    let cluster = Cluster::up(&["--workload", workload, "--slot-ms", "500"]);
    exits(
        0,
        cluster.command(&["load", workload, "--rate", "980", "--seconds", "10"]).arg("--report").arg(&report),
    );
    let report = read_json(&report);
    assert_accounted(&report, 2_600);
    assert!(report["classes"]["maker"]["final_tps"].as_f64() > Some(0.0), "{report}");

    exits(0, cluster.command(&["check"]).arg("--report").arg(&findings));
    let findings = read_json(&findings);
    assert!(findings["compared"]["sends alone on a nonce key"].as_u64() > Some(100), "{findings}");
    assert!(findings["judged"]["priority calls"].is_object(), "{findings}");
}
