//! What the cluster and the generators were up against at each moment, and so which limits applied.

use super::{History, SECOND};
use crate::findings::Rigour;
use flotilla_load::history::{FaultNote, Micros, NEVER};
use flotilla_protocol::cluster::{NodeSpec, Role};
use std::{collections::BTreeMap, ops::Range};

/// Limits stay widened for this long after a fault has been undone.
const AFTERMATH: Micros = 10 * SECOND;
/// The most that a generator's own lateness adds to a limit.
const MAX_LATENESS: Micros = SECOND;

pub struct Conditions<'a> {
    /// Each fault with its aftermath.
    disturbances: Vec<Range<Micros>>,
    /// When no builder, no gateway or no majority of the log was up. In order.
    outages: Vec<Range<Micros>>,
    /// The outages, and when no verifier or no copy of some shard was up.
    stalls: Vec<Range<Micros>>,
    lateness: &'a BTreeMap<Micros, Micros>,
}

impl<'a> Conditions<'a> {
    pub fn new(history: &'a History, nodes: &[NodeSpec]) -> Self {
        // A reorg that answers a wrong record comes some time after its fault.
        let reorgs = history.reorgs.iter().map(|notice| notice.at..notice.at);
        let spans = history.faults.iter().map(in_force).chain(reorgs);
        Self {
            disturbances: spans.map(|span| span.start..span.end.saturating_add(AFTERMATH)).collect(),
            outages: spans_without(&history.faults, nodes, |up| can_serve(nodes, up)),
            stalls: spans_without(&history.faults, nodes, |up| can_serve(nodes, up) && can_verify(nodes, up)),
            lateness: &history.lateness,
        }
    }

    /// Whether a fault was in force during this span, or in the 10 s before it.
    pub fn is_disturbed(&self, span: &Range<Micros>) -> bool {
        self.disturbances.iter().any(|disturbance| overlap(disturbance, span))
    }

    /// How to judge the rates and waits of this span.
    pub fn rigour(&self, span: &Range<Micros>) -> Rigour {
        if self.stalls.iter().any(|stall| overlap(stall, span)) {
            Rigour::Unjudged
        } else if self.is_disturbed(span) {
            Rigour::Widened
        } else {
            Rigour::Strict
        }
    }

    /// The first moment from `start` on that begins `length` without an outage.
    pub fn up_for(&self, start: Micros, length: Micros) -> Micros {
        self.outages.iter().fold(start, |start, outage| {
            if overlap(outage, &(start..start.saturating_add(length))) { outage.end } else { start }
        })
    }

    /// How far the generators fell behind their schedule around this span. They time answers no better than that.
    pub fn lateness(&self, span: &Range<Micros>) -> Micros {
        let seconds = self.lateness.range(span.start - span.start % SECOND..span.end.saturating_add(SECOND));
        seconds.map(|(_, late)| *late).max().unwrap_or(0).min(MAX_LATENESS)
    }
}

fn in_force(fault: &FaultNote) -> Range<Micros> {
    fault.start..fault.undone.unwrap_or(if fault.reorgs { fault.applied } else { NEVER })
}

fn overlap(one: &Range<Micros>, other: &Range<Micros>) -> bool {
    one.start < other.end && other.start < one.end
}

/// The spans in which the nodes that no fault had hit did not suffice.
fn spans_without(
    faults: &[FaultNote],
    nodes: &[NodeSpec],
    suffice: impl Fn(&[&NodeSpec]) -> bool,
) -> Vec<Range<Micros>> {
    let mut changes: Vec<_> = faults.iter().map(in_force).flat_map(|span| [span.start, span.end]).collect();
    changes.sort_unstable();
    changes.dedup();
    let falls_short = |span: &Range<Micros>| {
        let active: Vec<_> = faults.iter().filter(|fault| overlap(&in_force(fault), span)).collect();
        let is_up =
            |node: &&NodeSpec| !active.iter().any(|fault| fault.node == node.name || fault.target == "all");
        !suffice(&nodes.iter().filter(is_up).collect::<Vec<_>>())
    };
    changes.windows(2).map(|pair| pair[0]..pair[1]).filter(falls_short).collect()
}

fn can_serve(nodes: &[NodeSpec], up: &[&NodeSpec]) -> bool {
    let has = |role| up.iter().any(|node| node.role == role);
    let has_majority =
        2 * up.iter().filter(|node| node.voter).count() > nodes.iter().filter(|node| node.voter).count();
    has(Role::Builder) && has(Role::Gateway) && has_majority
}

fn can_verify(nodes: &[NodeSpec], up: &[&NodeSpec]) -> bool {
    let mut shards = nodes.iter().flat_map(|node| &node.shards);
    up.iter().any(|node| node.role == Role::Verifier)
        && shards.all(|shard| up.iter().any(|node| node.shards.contains(shard)))
}
