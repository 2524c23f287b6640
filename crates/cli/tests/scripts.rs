//! Makes a test of each client file, workload and script, so that nextest schedules them with the rest.
//!
//! They need what `tests/install` brings, so they count as ignored. `tests/run` runs them.

#[path = "cluster/ports.rs"]
mod ports;

use libtest_mimic::{Arguments, Failed, Trial};
use serde_json::Value;
use std::{fs, process::Command};

const FLOTILLA: &str = env!("CARGO_BIN_EXE_flotilla");

fn main() {
    std::env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../..")).unwrap();
    let mut tests = Vec::new();

    for file in names_in("tests/clients", ".test.mjs") {
        // These keep every core busy, and time that work or a bystander.
        let is_timed = ["floods", "heavy-readers", "many-readers", "memory", "redo"].contains(&file.as_str());
        let stage = if is_timed { "timed::" } else { "" };
        tests.push(Trial::test(format!("{stage}clients::{file}"), move || clients("--start", &file)));
    }
    for file in ["viem", "transport", "executed-logs", "receipt-feeds", "reorg"] {
        tests.push(Trial::test(format!("clients::sending::{file}"), || clients("--start-sending", file)));
    }

    let folders: [(_, &[_]); _] = [
        // A third gateway only sends.
        ("faults", &["--gateways", "3"]),
        // A small builder is overloaded by a rate that any machine can send.
        ("surges", &["--builder-threads", "1"]),
        ("zones", &["--zones", "3", "--log-nodes", "5"]),
        // Reads are relayed only among more than 32 chain nodes.
        ("wide", &["--chain-nodes", "36", "--shards", "2"]),
    ];
    for (folder, flags) in folders {
        for name in names_in(&format!("workloads/{folder}"), ".toml") {
            tests.push(timed(&format!("{folder}::{name}"), bench(&format!("{folder}/{name}"), flags)));
        }
    }
    // So that the timed test which needs this build finds it done.
    tests.push(Trial::test("upgrade::next-release", || {
        passes(Command::new("nice").arg("tests/next-release.py"))
    }));
    tests.push(Trial::test("timed::always-on", is_always_on));
    tests.push(timed("every-kind", bench("every-kind", &[])));
    // Full-size workloads, at a fortieth of their rates. Only the first has faults that must keep their distances.
    tests.push(timed("scaled::pile-up", bench("pile-up", &["--scale", "0.025"])));
    for name in ["bots", "v3-rush", "long-calls", "takeover-with-backlog"] {
        tests.push(timed(&format!("scaled::{name}"), bench(name, &["--scale", "0.025", "--seconds", "30"])));
    }
    for name in names_in("workloads/real", ".toml") {
        tests.push(Trial::test(format!("timed::real::{name}"), move || serves_everything(&name)));
    }
    for ids in ["K37", "K38", "pile-up", "million-revoked"] {
        let mut command = script("tests/known-sizes");
        command.arg(ids);
        tests.push(timed(&format!("known-sizes::{ids}"), command));
    }
    tests.push(timed("gateway-bound", script("tests/gateway-bound")));
    if std::env::var_os("FLOTILLA_TEST_HOSTS").is_some() {
        tests.push(timed("hosts", script("tests/hosts/run.py")));
    }

    let tests = tests.into_iter().map(|test| test.with_ignored_flag(true)).collect();
    libtest_mimic::run(&Arguments::from_args(), tests).exit()
}

fn names_in(folder: &str, suffix: &str) -> Vec<String> {
    let files = fs::read_dir(folder).unwrap().map(|file| file.unwrap().file_name());
    let names =
        Vec::from_iter(files.filter_map(|file| Some(file.to_str()?.strip_suffix(suffix)?.to_owned())));
    assert!(!names.is_empty(), "{folder} has no {suffix} file");
    names
}

fn passes(command: &mut Command) -> Result<(), Failed> {
    let status = command.status()?;
    if status.success() { Ok(()) } else { Err(format!("{command:?}: {status}").into()) }
}

fn timed(name: &str, mut command: Command) -> Trial {
    Trial::test(format!("timed::{name}"), move || passes(&mut command))
}

fn script(path: &str) -> Command {
    let mut command = Command::new(path);
    command.arg(FLOTILLA);
    command
}

/// Runs the workload on a cluster of its own, and checks every promise.
fn bench(workload: &str, flags: &[&str]) -> Command {
    let (mut command, file) = (Command::new(FLOTILLA), format!("workloads/{workload}.toml"));
    command.args(["bench", &file]).args(flags);
    if fs::read_to_string(file).unwrap().contains("\"v3\"") {
        command.args(["--uniswap", "tests/node_modules"]);
    }
    command
}

fn clients(start: &str, file: &str) -> Result<(), Failed> {
    let (first, second) = (ports::ports(), ports::ports());
    passes(
        Command::new("tests/clients/run")
            .args([start, FLOTILLA, &format!("{file}.test.mjs")])
            .env("FLOTILLA_PORT", first.first.to_string())
            .env("FLOTILLA_SECOND_PORT", second.first.to_string()),
    )
}

fn report_of(workload: &str, flags: &[&str]) -> Result<Value, Failed> {
    let report = tempfile::NamedTempFile::new()?;
    passes(bench(workload, flags).arg("--report").arg(report.path()))?;
    Ok(serde_json::from_slice(&fs::read(report.path())?)?)
}

fn is_always_on() -> Result<(), Failed> {
    let report = report_of("always-on", &["--zones", "3", "--log-nodes", "5"])?;
    let (gap, last_fault) =
        (&report["longest_receipt_gap_ms"], report["faults"].as_array().unwrap().last().unwrap());
    assert!(gap.as_u64().unwrap() <= 2_000, "no receipt came for {gap} ms");
    assert!(last_fault["at_s"].as_f64().unwrap() + 5.0 < report["seconds"].as_f64().unwrap(), "{last_fault}");
    Ok(())
}

fn serves_everything(name: &str) -> Result<(), Failed> {
    let report =
        report_of(&format!("real/{name}"), &["--scale", "0.01", "--seconds", "2", "--slot-ms", "500"])?;
    let count = |field: &str| report[field].as_u64().unwrap();
    assert_eq!((count("refused"), count("unplanned_reverts")), (0, 0));
    assert!(count("succeeded") > count("sent") / 2);
    Ok(())
}
