//! The judge is given true records and histories, which it must pass, and planted faults, which it must name.

mod crossing;
mod feeds;
mod histories;
mod makers;
mod network;
mod outcomes;
mod overload;
mod probes;
mod programs;
mod records;
mod redone;
mod run;
mod shares;
mod signers;

use flotilla_check::{Findings, Violation};

#[track_caller]
fn assert_finds(findings: &Findings, expected: &[Violation]) {
    assert_eq!(findings.found.keys().copied().collect::<Vec<_>>(), expected, "{findings}");
}

fn counts(findings: &Findings) -> Vec<(Violation, u64)> {
    findings.found.iter().map(|(violation, seen)| (*violation, seen.count)).collect()
}

#[test]
fn every_violation_is_documented_and_planted() {
    let docs = include_str!("../../../../docs/design/promises.md");
    let planted = [
        include_str!("records.rs"),
        include_str!("feeds.rs"),
        include_str!("histories.rs"),
        include_str!("makers.rs"),
        include_str!("outcomes.rs"),
        include_str!("signers.rs"),
        include_str!("overload.rs"),
    ]
    .concat();
    for violation in Violation::ALL {
        let row =
            docs.lines().find(|line| line.starts_with(&format!("| {} |", violation.promise()))).unwrap();
        assert!(row.contains(&format!("`{}`", violation.name())), "{violation:?} is not documented");
        assert!(planted.contains(&format!("{violation:?}")), "{violation:?} is never planted");
    }
}
