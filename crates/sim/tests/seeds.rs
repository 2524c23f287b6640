//! The simulation itself. `tests/run` has it judge the product on many more seeds.

#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]

#[path = "../src/known.rs"]
mod known;

use flotilla_check::Violation::*;
use flotilla_load::history::FaultNote;
use flotilla_net::testing::specs;
use flotilla_protocol::cluster::Role;
use known::{Bug, Circumstances};
use std::process::{Command, Stdio};

const SECOND: u64 = 1_000_000;

/// Each transcript has every node's log, and a digest of the time and content of every byte on the network.
///
/// The limit on the stack moves all that the kernel maps, as another kernel or processor would.
#[test]
fn a_seed_repeats_its_run_exactly() {
    let start = |(seed, padding, stack): (u64, usize, &str)| {
        let (mut command, script) = (Command::new("sh"), format!(r#"ulimit -s {stack}; exec "$0" {seed}"#));
        command.args(["-c", &script, env!("CARGO_BIN_EXE_flotilla-sim")]);
        command.env("PADDING", "x".repeat(padding)).stdout(Stdio::piped());
        std::thread::spawn(move || String::from_utf8(command.output().unwrap().stdout).unwrap())
    };
    let runs = [3, 8, 9].map(|seed| [(seed, 0, "8192"), (seed, 5_000, "unlimited")].map(start));
    let runs = runs.map(|pair| pair.map(|run| run.join().unwrap()));
    for [first, second] in &runs {
        assert!(first.contains("violations of promises") && first.contains("digest"), "{first}");
        assert_eq!(first, second);
    }
    assert!(runs.iter().any(|[run, _]| run.contains("FAULT")));
    assert_ne!(runs[0][0], runs[1][0]);
}

/// Whether the seeds passed, and their summary.
fn simulate(arguments: &[&str]) -> (bool, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_flotilla-sim")).args(arguments).output().unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

/// Few drawn seeds have frames that both overlap and conflict.
#[test]
fn promises_hold_while_frames_are_drafted_side_by_side() {
    let (has_passed, summary) = simulate(&["0..2", "--overlap"]);
    assert!(has_passed && summary.contains("frames ahead 2"), "{summary}");
}

#[test]
fn seeds_that_once_failed_pass() {
    let runs = ["2006", "20032", "20139"].map(|seed| std::thread::spawn(move || simulate(&[seed])));
    for (has_passed, transcript) in runs.map(|run| run.join().unwrap()) {
        assert!(has_passed, "{transcript}");
    }
}

#[test]
fn the_manuals_steps_lose_no_receipt_that_is_only_in_tails() {
    for finale in ["PutBack", "Witnessed", "Vouched", "Replacements"] {
        let (has_passed, summary) = simulate(&["0..4", "--jobs", "2", "--finale", finale]);
        assert!(has_passed, "{finale}: {summary}");
    }
}

/// Fails with the bug's id if any of a few seeds that provoke it shows this violation.
fn assert_not_shown(bug: &str, violation: &str) {
    let (has_passed, summary) = simulate(&["0..4", "--provoke", bug]);
    assert!(has_passed, "{summary}");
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

#[test]
#[should_panic(expected = "N436:")]
fn known_n436_small_slots_take_new_sends_ten_seconds_after_a_blackout_in_a_surge() {
    let (has_passed, summary) = simulate(&["0..3", "--provoke", "N436"]);
    let failures = summary.lines().filter_map(|line| line.trim().strip_prefix("FAILED ")?.split(':').next());
    // Those that were in doubt may be late too.
    assert!(failures.clone().all(|it| ["needless-refusal", "slow-outcome"].contains(&it)), "{summary}");
    assert!(failures.clone().all(|it| it != "needless-refusal"), "N436: {summary}");
    assert!(has_passed, "{summary}");
}

/// One that lasts a second.
fn fault(kind: &str, target: &str, node: &str, start: u64) -> FaultNote {
    let (kind, target, node, start) = (kind.into(), target.into(), node.into(), start * SECOND);
    FaultNote { kind, target, node, start, applied: start, undone: Some(start + SECOND), reorgs: false }
}

#[test]
fn k44_excuses_only_an_answer_that_comes_in_time_once_the_machines_are_fast_again() {
    let slowed = Circumstances { slowed: Some(5 * SECOND..10 * SECOND), faults: &[], nodes: &[] };
    for (violation, example, expected) in [
        (SlowOutcome, "0x01, sent at 6000 ms, waited 4900 ms of 1000 allowed", Some(Bug::K44)),
        (SlowOutcome, "0x01, sent at 6000 ms, waited 9000 ms of 1000 allowed", None),
        (SlowOutcome, "0x01, sent at 6000 ms, ran in slot 3 and got no receipt", None),
        (SlowOutcome, "0x01, sent at 3000 ms, waited 1100 ms of 1000 allowed", None),
        (SlowRefusal, "from 6 s, a quarter took over 4000 ms", Some(Bug::K44)),
        (SlowRefusal, "from 6 s, a quarter took over 9000 ms", None),
        (SlowRefusal, "from 10 s, a quarter took over 200 ms", None),
    ] {
        assert_eq!(slowed.explain(violation, example), expected, "{example}");
    }
    for (start, expected) in [(11, Some(Bug::K44)), (12, None)] {
        let circumstances = Circumstances {
            slowed: slowed.slowed.clone(),
            faults: &[fault("kill", "", "log-0", start)],
            nodes: &[],
        };
        assert_eq!(circumstances.explain(SlowRefusal, "from 6 s, a quarter took over 9000 ms"), expected);
    }
}

#[test]
fn n275_excuses_a_takeover_only_for_as_long_as_a_node_that_it_needs_was_away() {
    let nodes = [Role::Builder, Role::Log, Role::Verifier].map(|role| specs(role, 2)).concat();
    for (kind, node, start, took_ms, expected) in [
        ("kill", "log-0", 7, 6_900, Some(Bug::N275)),
        ("kill", "log-0", 7, 7_100, None),
        ("kill", "log-0", 9, 2_100, None),
        ("kill", "verifier-0", 7, 2_100, None),
        ("wrong_clock", "log-0", 7, 2_100, None),
        ("reorg", "", 7, 2_100, None),
    ] {
        let faults = [fault("kill", "builder", "builder-0", 6), fault(kind, "", node, start)];
        let circumstances = Circumstances { slowed: None, faults: &faults, nodes: &nodes };
        let example = format!("{took_ms} ms after the builder's kill at 6000 ms");
        assert_eq!(circumstances.explain(SlowTakeover, &example), expected, "{faults:?}: {example}");
    }
}
