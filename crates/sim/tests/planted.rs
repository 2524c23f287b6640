//! The seeds that `tests/run` takes must catch each planted bug, and for the right reason.

#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]

use std::process::Command;

fn assert_caught(bug: &str, failure: &str) {
    assert_caught_with(&[], bug, failure);
}

fn assert_caught_with(twists: &[&str], bug: &str, failure: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_flotilla-sim"));
    let output = command
        .args(["0..128", "--jobs", "3", "--plant", bug, "--until", failure])
        .args(twists)
        .output()
        .unwrap();
    let summary = String::from_utf8(output.stdout).unwrap();
    assert!(summary.contains(&format!("FAILED {failure}")), "{summary}");
}

#[test]
fn a_missing_sync_is_caught() {
    assert_caught("MissingSync", "not-durable");
    assert_caught("MissingNameSync", "entry-before-body");
}

#[test]
fn an_early_acknowledgement_is_caught() {
    assert_caught("EarlyEntryAck", "not-durable");
}

#[test]
fn an_entry_that_is_written_before_its_body_is_caught() {
    assert_caught("EntryBeforeBody", "entry-before-body");
}

#[test]
fn an_entry_with_no_body_is_caught() {
    assert_caught("ProposalWithoutBody", "entry-before-body");
    assert_caught("AppendWithoutBody", "entry-before-body");
}

#[test]
fn a_streams_early_acknowledgement_is_caught() {
    assert_caught("ChosenWithoutRecord", "not-durable");
    assert_caught("ChosenWithoutBody", "not-durable");
}

#[test]
fn a_stream_that_closes_without_its_tail_is_caught() {
    assert_caught("ClosedWithoutTail", "left-in-stream");
}

#[test]
fn a_tail_that_is_lost_when_disks_are_put_back_is_caught() {
    assert_caught_with(&["--finale", "PutBack"], "StaleSalvage", "left-in-stream");
}

#[test]
fn a_forgotten_witness_is_caught() {
    assert_caught_with(&["--finale", "Witnessed"], "ForgottenWitness", "served-past-a-witness");
}

#[test]
fn a_deposed_builders_frame_is_caught() {
    assert_caught("NoFencing", "unfenced");
}

#[test]
fn a_stale_confirmation_is_caught() {
    assert_caught("StaleConfirmation", "stale-receipt");
}

#[test]
fn a_frame_that_commits_stale_reads_is_caught() {
    assert_caught("SkippedRefresh", "branch-without-reorg");
}
