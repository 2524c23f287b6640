//! Whether service held up: takeovers, silence and backlog. Promises 8, 10 and 13.
//!
//! Rates and waits are the report's business. These checks flag only what no choice of machine excuses.

use super::Case;
use crate::findings::report;
use flotilla_load::history::{Class, FaultNote, Micros};
use flotilla_protocol::Chain;
use rayon::prelude::*;
use std::{collections::BTreeMap, ops::Range};

pub const SECOND: Micros = 1_000_000;
const TAKEOVER_LIMIT: Micros = 2 * SECOND;
/// A single chain's takeover is judged if it was sent this many transactions in the second after the fault.
const TAKEOVER_SAMPLE: u64 = 10;
pub const WINDOW: Micros = 10 * SECOND;
/// How many slots further finality must fall behind, in the second half of a run, to be a backlog.
const BACKLOG_SLOTS: u64 = 4;

pub fn check(case: Case<'_>) {
    let failures = case.history.faults.par_iter().filter_map(|fault| Some((fault, builder_failure(fault)?)));
    failures.for_each(|(fault, failed)| check_takeover(case, fault, failed));
    check_silence(case);
    check_recovery(case);
    check_backlog(case);
}

/// When the fault stopped the builder. One that is made to misbehave is fenced at a time that nobody noted.
fn builder_failure(fault: &FaultNote) -> Option<Micros> {
    match fault.kind.as_str() {
        _ if fault.target != "builder" => None,
        // Poison is noted as applied when the builder is seen to stop, and has nothing to undo if it never does.
        "poison" => fault.undone.map(|_| fault.applied),
        _ if fault.reorgs => None,
        _ => Some(fault.start),
    }
}

fn check_takeover(Case { history, tally, .. }: Case<'_>, fault: &FaultNote, failed: Micros) {
    let name = format!("the builder's {} at {} ms", fault.kind, fault.start / 1000);
    let took_the_standby = |other: &FaultNote| {
        let is_builder = other.target == "builder" || other.target == "standby";
        other.node != fault.node && is_builder && overlaps(other, &(failed..failed + TAKEOVER_LIMIT))
    };
    // Keyed by chain, and by `None` for the whole network.
    let mut soon_after = BTreeMap::<Option<Chain>, u64>::new();
    for send in history.sends.iter().filter(|send| (fault.applied..failed + SECOND).contains(&send.sent)) {
        [None, Some(send.home)].into_iter().for_each(|scope| *soon_after.entry(scope).or_default() += 1);
    }
    if soon_after.is_empty() || history.faults.iter().any(took_the_standby) {
        return tally.skip(format!("the takeover after {name}, for want of traffic or of a standby"));
    }
    let mut first_receipt = BTreeMap::<Option<Chain>, Micros>::new();
    for (send, at) in history.arrivals().filter(|(send, _)| send.sent >= fault.applied) {
        for scope in [None, Some(send.home)] {
            first_receipt.entry(scope).and_modify(|first| *first = at.min(*first)).or_insert(at);
        }
    }
    let judged = soon_after.iter().filter(|(scope, sends)| scope.is_none() || **sends >= TAKEOVER_SAMPLE);
    let first = judged.map(|(scope, _)| first_receipt.get(scope).copied().unwrap_or(Micros::MAX)).max();
    match first.map(|first| (first, first.saturating_sub(failed))) {
        Some((Micros::MAX, _)) => report!(tally, SlowTakeover, "a chain never gave a receipt after {name}"),
        Some((_, gap)) if gap > TAKEOVER_LIMIT => {
            report!(tally, SlowTakeover, "{} ms after {name}", gap / 1000)
        }
        _ => {}
    }
    tally.compared("takeovers", 1);
}

/// A fault may leave an outcome unknown for ever. Without one, each send must be refused or executed.
fn check_silence(case: Case<'_>) {
    let Case { history, tally, .. } = case;
    for (index, send) in history.sends.iter().enumerate() {
        let had_receipt = || history.changed.binary_search_by_key(&index, |received| received.send).is_ok();
        let is_open =
            send.fate().is_none() && send.unrefused > 0 && send.class != Class::Probe && !had_receipt();
        if history.complete && is_open && is_calm(case, send.sent..send.sent + WINDOW) {
            report!(tally, SilentlyDropped, "{}, sent at {} ms", send.hash, send.sent / 1000);
        }
    }
}

fn check_recovery(case: Case<'_>) {
    let Case { history, tally, .. } = case;
    let ending = history.duration.saturating_sub(TAKEOVER_LIMIT)..history.duration;
    // A fault may excuse the ending, but not the whole run.
    let judged = if is_calm(case, ending.clone()) { ending } else { 0..Micros::MAX };
    let sends = history.sends.iter().filter(|send| judged.contains(&send.sent));
    let (offered, executed) =
        sends.fold((0, false), |(count, any), send| (count + 1, any || send.fate().is_some()));
    if offered > 0 && !executed {
        report!(tally, NoRecovery, "none of the last {offered} sends was executed");
    }
}

fn check_backlog(case: Case<'_>) {
    let Case { history, tally, .. } = case;
    let least_lag = |end: Micros| {
        let span = end.checked_sub(WINDOW)?..end;
        let heads = history.heads.iter().filter(|head| span.contains(&head.asked.end));
        let lag = heads.map(|head| head.sealed.saturating_sub(head.verified)).min();
        lag.filter(|_| is_calm(case, span))
    };
    if let Some((halfway, at_end)) = least_lag(history.duration / 2).zip(least_lag(history.duration))
        && at_end >= halfway + BACKLOG_SLOTS
    {
        report!(tally, Backlog, "verification was {halfway} slots behind halfway, and {at_end} at the end");
    }
}

/// Whether no fault was in force during this span or the window before it.
pub fn is_calm(case: Case<'_>, span: Range<Micros>) -> bool {
    let span = span.start.saturating_sub(WINDOW)..span.end;
    !case.history.faults.iter().any(|fault| overlaps(fault, &span))
}

fn overlaps(fault: &FaultNote, span: &Range<Micros>) -> bool {
    let lasts = if fault.reorgs { fault.applied } else { Micros::MAX };
    fault.start < span.end && fault.undone.unwrap_or(lasts) >= span.start
}
