//! The judge is given true records and histories, which it must pass, and planted faults, which it must name.

mod crossing;
mod histories;
mod network;
mod programs;
mod records;
mod run;

use flotilla_check::{Findings, Violation};

#[track_caller]
fn assert_finds(findings: &Findings, expected: &[Violation]) {
    assert_eq!(findings.found.keys().copied().collect::<Vec<_>>(), expected, "{findings}");
}
