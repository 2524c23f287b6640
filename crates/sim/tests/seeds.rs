//! The simulation itself. `tests/run` has it judge the product on many more seeds.

#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]

use std::process::{Command, Stdio};

/// Each transcript has every node's log, and a digest of the time and content of every byte on the network.
#[test]
fn a_seed_repeats_its_run_exactly() {
    let start = |(seed, padding): (u64, usize)| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_flotilla-sim"));
        command.arg(seed.to_string()).env("PADDING", "x".repeat(padding)).stdout(Stdio::piped());
        std::thread::spawn(move || String::from_utf8(command.output().unwrap().stdout).unwrap())
    };
    let runs = [3, 8, 9].map(|seed| [(seed, 0), (seed, 5_000)].map(start));
    let runs = runs.map(|pair| pair.map(|run| run.join().unwrap()));
    for [first, second] in &runs {
        assert!(first.contains("violations of promises") && first.contains("digest"), "{first}");
        assert_eq!(first, second);
    }
    assert!(runs.iter().any(|[run, _]| run.contains("FAULT")));
    assert_ne!(runs[0][0], runs[1][0]);
}

/// Fails with the bug's id if any of a few seeds that provoke it shows this violation.
fn assert_not_shown(bug: &str, violation: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_flotilla-sim"));
    let output = command.args(["0..4", "--provoke", bug]).output().unwrap();
    let summary = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{summary}");
    assert!(!summary.contains(&format!("known {bug} {violation}")), "{bug}: {summary}");
}

#[test]
#[should_panic(expected = "K44:")]
fn known_k44_a_slowed_builder_refuses_a_surge_promptly() {
    assert_not_shown("K44", "slow-refusal");
}

#[test]
#[should_panic(expected = "N275:")]
fn known_n275_a_slowed_standby_takes_over_in_time() {
    assert_not_shown("N275", "slow-takeover");
}
