//! The seeds that `tests/run` takes must catch each planted bug, and for the right reason.

#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]

use std::process::Command;

fn assert_caught(bug: &str, failure: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_flotilla-sim"));
    let output =
        command.args(["0..128", "--jobs", "3", "--plant", bug, "--until", failure]).output().unwrap();
    let summary = String::from_utf8(output.stdout).unwrap();
    assert!(summary.contains(&format!("FAILED {failure}")), "{summary}");
}

#[test]
fn a_missing_sync_is_caught() {
    assert_caught("MissingSync", "not-durable");
    assert_caught("MissingNameSync", "not-durable");
}

#[test]
fn an_early_acknowledgement_is_caught() {
    assert_caught("EarlyBodyAck", "not-durable");
    assert_caught("EarlyEntryAck", "not-durable");
}

#[test]
fn a_small_quorum_is_caught() {
    assert_caught("SmallQuorum", "not-durable");
}

#[test]
fn copies_in_one_zone_are_caught() {
    assert_caught("OneZone", "not-durable");
}

#[test]
fn a_deposed_builders_frame_is_caught() {
    assert_caught("NoFencing", "unfenced");
}

#[test]
fn a_stale_confirmation_is_caught() {
    assert_caught("StaleConfirmation", "stale-receipt");
}
