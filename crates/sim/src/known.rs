//! The open bugs that a seed may show without failing, each under one condition. Any other breach fails it.
//!
//! Each can be provoked, and has a test that is expected to fail. When that passes, delete the bug here.

use clap::ValueEnum;
use flotilla_check::Violation;
use flotilla_load::history::{FaultNote, Micros};
use flotilla_protocol::cluster::{NodeSpec, Role};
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
    /// Sends that a blackout left in doubt in a surge fill small slots, so new ones are refused for long.
    /// It excuses nothing.
    N436,
}

impl fmt::Display for Bug {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

/// What a run was up against, in the times of its history.
pub struct Circumstances<'a> {
    /// When one role's machines were slowed.
    pub slowed: Option<Range<Micros>>,
    pub faults: &'a [FaultNote],
    pub nodes: &'a [NodeSpec],
}

impl Circumstances<'_> {
    /// The bug that accounts for one occurrence, given as `check` words it. None accounts for an answer that never came,
    /// or that was still late when counted from the end of its cause.
    pub fn explain(&self, violation: Violation, example: &str) -> Option<Bug> {
        let number = |before: &str| example.split_once(before)?.1.split(' ').next()?.parse::<Micros>().ok();
        let ms = |before| Some(number(before)? * 1000);
        let slowed_until = |start| {
            let slowed =
                self.slowed.as_ref().filter(|slowed| slowed.start <= start + SECOND && start < slowed.end);
            // A fault may keep them from catching up.
            slowed.map(|slowed| self.unhindered_from(slowed.end, |_| true))
        };
        match violation {
            Violation::SlowRefusal => {
                let start = number("from ")? * SECOND;
                (start + ms("took over ")? <= slowed_until(start)? + TAKEOVER).then_some(Bug::K44)
            }
            Violation::SlowOutcome => {
                let sent = ms("sent at ")?;
                let (ended, limit) = (sent + ms("waited ")?, ms(" of ")?);
                (ended <= slowed_until(sent)? + limit).then_some(Bug::K44)
            }
            Violation::SlowTakeover => {
                let (failed, took) = (ms(" at ")?, example.split(' ').next()?.parse::<Micros>().ok()? * 1000);
                let is_own =
                    |fault: &FaultNote| fault.target == "builder" && fault.start / 1000 == failed / 1000;
                let from =
                    self.unhindered_from(failed, |fault| !is_own(fault) && self.hinders_takeover(fault));
                (failed + took <= from + TAKEOVER).then_some(Bug::N275)
            }
            _ => None,
        }
    }

    /// The first moment from `start` on that begins 2 s with no slowed machines and none of these faults.
    fn unhindered_from(&self, start: Micros, hinders: impl Fn(&FaultNote) -> bool) -> Micros {
        let faults = self.faults.iter().filter(|fault| !fault.is_setting() && hinders(fault));
        let spans = faults.map(|fault| fault.start..fault.undone.unwrap_or(fault.applied) + REJOINING);
        let mut spans = Vec::from_iter(spans.chain(self.slowed.clone()));
        spans.sort_by_key(|span| span.start);
        spans
            .iter()
            .fold(start, |from, span| if span.start < from + TAKEOVER { from.max(span.end) } else { from })
    }

    /// An operator's reorg and a wrong clock take no node away, and a receipt needs no verifier.
    fn hinders_takeover(&self, fault: &FaultNote) -> bool {
        let is_needed = |node: &NodeSpec| node.name == fault.node && node.role != Role::Verifier;
        fault.kind != "wrong_clock" && (fault.target == "all" || self.nodes.iter().any(is_needed))
    }
}
