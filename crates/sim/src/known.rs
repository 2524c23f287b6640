//! The open bugs that a seed may show without failing, each under one condition. Any other breach fails it.
//!
//! Each has a test in `tests/seeds.rs` that provokes it. When that passes, delete the bug here.

use super::{
    nemesis::{Kind, Script},
    scenario::{SURGE, Scenario},
};
use clap::ValueEnum;
use flotilla_check::Violation;
use flotilla_load::{
    history::{FaultNote, Micros},
    workload::Target,
};
use flotilla_protocol::cluster::Role;
use std::{fmt, ops::Range};

const SECOND: Micros = 1_000_000;
const TAKEOVER: Micros = 2 * SECOND;
/// A node whose fault is undone may take this long to be of use again.
const REJOINING: Micros = 3 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum Bug {
    /// While slowed machines are overloaded, refusals and outcomes come late.
    K44,
    /// A takeover that meets another fault, or slowed machines, takes over 2 s.
    N275,
}

impl fmt::Display for Bug {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

impl Bug {
    /// Changes a seed's scenario so that it meets this bug's condition.
    pub fn provoke(self, seed: u64) -> Scenario {
        let (bottleneck, script): (_, Script) = match self {
            Self::K44 => (Some(Role::Builder), &[]),
            Self::N275 => {
                (Some(Role::Builder), &[(Kind::Pause, Target::LogLeader), (Kind::Pause, Target::Builder)])
            }
        };
        Scenario { script: Some(script), ..Scenario::draw_with(seed, |_| bottleneck) }
    }
}

/// What a run was up against, in the times of its history.
pub struct Circumstances<'a> {
    pub bottleneck: Option<Role>,
    pub faults: &'a [FaultNote],
}

impl Circumstances<'_> {
    /// The bug that accounts for one occurrence, given as `check` words it.
    pub fn explain(&self, violation: Violation, example: &str) -> Option<Bug> {
        let number = |before: &str| example.split_once(before)?.1.split(' ').next()?.parse::<Micros>().ok();
        match violation {
            Violation::SlowRefusal => {
                let start = number("from ")? * SECOND;
                self.is_slowed(start..start + SECOND + 1).then_some(Bug::K44)
            }
            Violation::SlowOutcome => {
                let sent = number("sent at ")? * 1000;
                self.is_slowed(sent..sent + SECOND).then_some(Bug::K44)
            }
            Violation::SlowTakeover => {
                let failed = number(" at ").filter(|_| !example.contains("never"))? * 1000;
                let takeover = failed..failed + TAKEOVER;
                // One of them is the builder's own.
                let faults = self.faults.iter().filter(|fault| hinders(fault, &takeover)).count();
                (faults > 1 || self.is_slowed(takeover)).then_some(Bug::N275)
            }
            _ => None,
        }
    }

    fn is_slowed(&self, span: Range<Micros>) -> bool {
        self.bottleneck.is_some() && span.start < SURGE.end * SECOND && SURGE.start * SECOND < span.end
    }
}

/// An operator's reorg and a wrong clock take no node away.
fn hinders(fault: &FaultNote, takeover: &Range<Micros>) -> bool {
    ![Kind::Reorg, Kind::WrongClock].iter().any(|kind| kind.name() == fault.kind)
        && fault.start < takeover.end
        && takeover.start < fault.undone.unwrap_or(fault.applied) + REJOINING
}
