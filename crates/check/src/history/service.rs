//! Whether service held up: takeovers, the run's ending and backlog. Promises 8, 10 and 13.
//!
//! Rates and waits are the report's business. These checks flag only what no choice of machine excuses.

use super::{Case, SECOND, index::Send};
use crate::findings::{Coverage, Rigour, report};
use flotilla_load::history::{FaultNote, Micros, NEVER};
use flotilla_protocol::Chain;
use rayon::prelude::*;
use std::collections::BTreeMap;

pub const TAKEOVER_LIMIT: Micros = 2 * SECOND;
/// A single chain's takeover is judged if it was sent this many transactions in the second after the fault.
const TAKEOVER_SAMPLE: u64 = 10;
pub const WINDOW: Micros = 10 * SECOND;
/// How many slots further finality must fall behind, in the second half of a run, to be a backlog. Near a fault
/// it is twice as many.
const BACKLOG_SLOTS: u64 = 4;

pub fn check(case: Case<'_>) {
    let failures = case.history.faults.par_iter().filter_map(|fault| Some((fault, builder_failure(fault)?)));
    failures.for_each(|(fault, failed)| {
        case.tally.judged("takeover times", Coverage::of(check_takeover(case, fault, failed), 1));
    });
    check_recovery(case);
    check_pauses(case);
    case.tally.judged("backlog", Coverage::of(check_backlog(case), 1));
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

fn check_takeover(
    Case { history, tally, conditions, .. }: Case<'_>,
    fault: &FaultNote,
    failed: Micros,
) -> Rigour {
    let name = format!("the builder's {} at {} ms", fault.kind, fault.start / 1000);
    // Keyed by chain, and by `None` for the whole network.
    let mut soon_after = BTreeMap::<Option<Chain>, u64>::new();
    for send in history.sends.iter().filter(|send| (fault.applied..failed + SECOND).contains(&send.sent)) {
        [None, Some(send.home)].into_iter().for_each(|scope| *soon_after.entry(scope).or_default() += 1);
    }
    let is_paused = conditions.is_paused(&(failed..failed + TAKEOVER_LIMIT));
    if soon_after.is_empty() || is_paused || conditions.up_for(failed, TAKEOVER_LIMIT) > failed {
        tally.skip(format!("the takeover after {name}, for want of traffic, a standby or the log"));
        return Rigour::Unjudged;
    }
    let mut first_receipt = BTreeMap::<Option<Chain>, Micros>::new();
    for (send, at) in history.arrivals().filter(|(send, _)| send.sent >= fault.applied) {
        for scope in [None, Some(send.home)] {
            first_receipt.entry(scope).and_modify(|first| *first = at.min(*first)).or_insert(at);
        }
    }
    let judged = soon_after.iter().filter(|(scope, sends)| scope.is_none() || **sends >= TAKEOVER_SAMPLE);
    let first = judged.map(|(scope, _)| first_receipt.get(scope).copied().unwrap_or(NEVER)).max();
    match first.map(|first| (first, first.saturating_sub(failed))) {
        Some((NEVER, _)) => report!(tally, SlowTakeover, "a chain never gave a receipt after {name}"),
        Some((_, gap)) if gap > TAKEOVER_LIMIT => {
            report!(tally, SlowTakeover, "{} ms after {name}", gap / 1000)
        }
        _ => {}
    }
    tally.compared("takeovers", 1);
    Rigour::Strict
}

fn check_pauses(Case { history, tally, .. }: Case<'_>) {
    for pause in history.faults.iter().filter(|fault| fault.kind == "pause_sends") {
        let end = pause.undone.unwrap_or(NEVER);
        for (send, _) in history.arrivals().filter(|(send, at)| send.sent >= pause.applied && *at < end) {
            report!(tally, IgnoredPause, "a send at {} ms", send.sent / 1000);
        }
    }
}

fn check_recovery(case: Case<'_>) {
    let Case { history, tally, conditions, .. } = case;
    let unpaused = || history.sends.iter().filter(|send| !conditions.meets_pause(send.sent));
    // A run that ends in a pause is judged by what came before that.
    let end = match conditions.meets_pause(history.duration.saturating_sub(1)) {
        true => {
            unpaused().map(|send| send.sent + 1).filter(|end| *end <= history.duration).max().unwrap_or(0)
        }
        false => history.duration,
    };
    let last = |length| end.saturating_sub(length)..end;
    let judged = match conditions.rigour(&last(WINDOW + TAKEOVER_LIMIT)) {
        _ if !conditions.is_disturbed(&last(TAKEOVER_LIMIT)) => last(TAKEOVER_LIMIT),
        Rigour::Strict | Rigour::Widened => last(WINDOW + TAKEOVER_LIMIT),
        Rigour::Unjudged => 0..NEVER,
    };
    // An outage or a pause may excuse the ending, but not the whole run.
    let ending = count_if_none_ran(unpaused().filter(|send| judged.contains(&send.sent)));
    if let Some(offered) = ending.or_else(|| count_if_none_ran(history.sends.iter())) {
        report!(tally, NoRecovery, "none of the last {offered} sends was executed");
    }
}

fn count_if_none_ran<'a>(mut sends: impl Iterator<Item = &'a Send>) -> Option<u64> {
    sends.try_fold(0, |count, send| send.fate().is_none().then_some(count + 1)).filter(|count| *count > 0)
}

fn check_backlog(Case { history, tally, conditions, .. }: Case<'_>) -> Rigour {
    let least_lag = |end: Micros| {
        let span = end.checked_sub(WINDOW)?..end;
        let heads = history.heads.iter().filter(|head| span.contains(&head.asked.end));
        Some((heads.map(|head| head.sealed.saturating_sub(head.verified)).min()?, conditions.rigour(&span)))
    };
    let Some(((halfway, _), (at_end, rigour))) =
        least_lag(history.duration / 2).zip(least_lag(history.duration))
    else {
        return Rigour::Unjudged;
    };
    if rigour.pick(BACKLOG_SLOTS, 2 * BACKLOG_SLOTS).is_some_and(|limit| at_end >= halfway + limit) {
        report!(tally, Backlog, "verification was {halfway} slots behind halfway, and {at_end} at the end");
    }
    rigour
}
