//! What the cluster and the generators were up against at each moment, and so which limits applied.

use super::{History, SECOND};
use crate::findings::Rigour;
use flotilla_load::history::{FaultNote, GatewayId, Micros, NEVER};
use flotilla_protocol::cluster::{NodeSpec, Role};
use std::ops::Range;

/// Limits stay widened for this long after a fault has been undone.
pub const AFTERMATH: Micros = 10 * SECOND;
/// The most that a generator's own lateness adds to a limit.
const MAX_LATENESS: Micros = SECOND;
/// A gateway closes its subscribers' sockets when it has not heard from the log for this long.
const FEED_STALL: Micros = 10 * SECOND;
/// A log node whose fault is undone may take this long to be of use again.
const REJOINING: Micros = 3 * SECOND;

pub struct Conditions<'a> {
    history: &'a History,
    nodes: &'a [NodeSpec],
    /// Each fault with its aftermath.
    disturbances: Vec<Range<Micros>>,
    /// When no builder, no gateway or no majority of the log was up. In order.
    outages: Vec<Range<Micros>>,
    /// The outages, and when no verifier or no copy of some shard was up.
    stalls: Vec<Range<Micros>>,
    pauses: Vec<Range<Micros>>,
}

impl<'a> Conditions<'a> {
    pub fn new(history: &'a History, nodes: &'a [NodeSpec]) -> Self {
        // A reorg that answers a wrong record comes some time after its fault.
        let reorgs = history.reorgs.iter().map(|notice| notice.at..notice.at);
        let spans = history.faults.iter().filter(|note| !note.is_setting()).map(in_force).chain(reorgs);
        let pauses = history.faults.iter().filter(|note| note.kind == "pause_sends").map(in_force);
        Self {
            disturbances: spans.map(|span| span.start..span.end.saturating_add(AFTERMATH)).collect(),
            outages: spans_without(&history.faults, nodes, |up| can_serve(nodes, up)),
            stalls: spans_without(&history.faults, nodes, |up| can_serve(nodes, up) && can_verify(nodes, up)),
            pauses: pauses.collect(),
            history,
            nodes,
        }
    }

    /// Whether a fault was in force during this span, or in the 10 s before it.
    pub fn is_disturbed(&self, span: &Range<Micros>) -> bool {
        self.disturbances.iter().any(|disturbance| overlap(disturbance, span))
    }

    /// Whether a fault can have closed a client's socket to this gateway at that time.
    pub fn may_disconnect(&self, gateway: GatewayId, at: Micros) -> bool {
        // Any gateway may be behind an address that no node has.
        let url = self.history.gateways.get(usize::from(gateway));
        let has_url = |node: &&NodeSpec| {
            let mut addresses = node.rpc_port.iter().map(|port| format!("//{}:{port}", node.host));
            addresses.any(|address| url.is_some_and(|url| url.trim_end_matches('/').ends_with(&address)))
        };
        let named = self.nodes.iter().find(has_url);
        let may_be_it =
            |node: &NodeSpec| node.role == Role::Gateway && named.is_none_or(|it| it.name == node.name);
        // One that only sends closes them when it turns to another full gateway, for want of the log or of shards too.
        let is_relayed = self.nodes.iter().any(|node| may_be_it(node) && node.sends_only);
        let is_upstream = |node: &NodeSpec| match node.role {
            Role::Gateway => !node.sends_only,
            role => matches!(role, Role::Log | Role::Chain),
        };
        let is_log_hit = |at| self.is_hit(|node| node.role == Role::Log, at, REJOINING);
        self.is_hit(may_be_it, at, AFTERMATH)
            || (is_relayed && (self.is_hit(is_upstream, at, AFTERMATH) || self.follows_outage(at)))
            || (is_log_hit(at) && at.checked_sub(FEED_STALL - SECOND).is_some_and(is_log_hit))
    }

    /// Whether there was an outage at this time, or in the 10 s before it.
    pub fn follows_outage(&self, at: Micros) -> bool {
        self.outages.iter().any(|outage| (outage.start..outage.end.saturating_add(AFTERMATH)).contains(&at))
    }

    /// Whether a fault hindered such a node at this time, or up to `since` before it.
    fn is_hit(&self, is_such: impl Fn(&NodeSpec) -> bool, at: Micros, since: Micros) -> bool {
        self.history.faults.iter().filter(|fault| !fault.reorgs && fault.kind != "wrong_clock").any(|fault| {
            (fault.start..in_force(fault).end.saturating_add(since)).contains(&at)
                && self.nodes.iter().any(|node| hits(fault, node) && is_such(node))
        })
    }

    /// Whether the operator may have had sends refused during this span. Each must still have its outcome in time.
    pub fn is_paused(&self, span: &Range<Micros>) -> bool {
        self.pauses.iter().any(|pause| overlap(pause, span))
    }

    /// Whether a send of this time may have met a pause before its outcome was due.
    pub fn meets_pause(&self, sent: Micros) -> bool {
        self.is_paused(&(sent..sent.saturating_add(SECOND)))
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
        let seconds =
            self.history.lateness.range(span.start - span.start % SECOND..span.end.saturating_add(SECOND));
        seconds.map(|(_, late)| *late).max().unwrap_or(0).min(MAX_LATENESS)
    }
}

fn in_force(fault: &FaultNote) -> Range<Micros> {
    fault.start..fault.undone.unwrap_or(if fault.reorgs { fault.applied } else { NEVER })
}

fn hits(fault: &FaultNote, node: &NodeSpec) -> bool {
    fault.node == node.name || fault.target == "all"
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
        let is_up = |node: &&NodeSpec| !active.iter().any(|fault| hits(fault, node));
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
