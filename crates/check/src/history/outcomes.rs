//! Whether every send had a receipt or a definite refusal in time. Promise 8.

use super::{
    Case, SECOND,
    index::{Attempt, Send},
};
use crate::findings::{Coverage, OUTCOME_RULE, Rigour, report};
use flotilla_load::history::{
    Class, InDoubt, Micros, NEVER, Outcome, RETRY_DELAY, Resend, TxState, UNSCREENED, Wait,
};
use rayon::prelude::*;
use std::{collections::HashMap, ops::Range};

const LIMIT: Micros = SECOND;
const LIMIT_NEAR_A_FAULT: Micros = 10 * SECOND;

pub fn check(case: Case<'_>) {
    let Case { history, tally, .. } = case;
    let gaps_closed = Wait::gaps_closed(&history.attempts, |attempt| &attempt.wait);
    let rigours = gaps_closed.par_iter().enumerate().map(|(place, closed)| judge(case, place, *closed));
    tally.judged(OUTCOME_RULE, rigours.map(|rigour| Coverage::of(rigour, 1)).sum());
    let in_doubt = history.in_doubt.keys().filter(|place| excused_doubt(case, **place).is_some()).count();
    if in_doubt > 0 {
        tally.skip(format!(
            "a definite outcome for {in_doubt} sends in doubt, of which a fault lost an attempt"
        ));
    }
    for (place, at) in &history.unscreened {
        let Attempt { send, wait, .. } = &history.attempts[*place];
        judge_unscreened(case, &history.sends[*send as usize], wait.sent..*at);
    }
    for (send, Resend { asked, outcome, .. }) in &history.resends {
        if matches!(outcome, Outcome::Unknown(cause) if cause.ends_with(UNSCREENED)) {
            judge_unscreened(case, &history.sends[*send], asked.start..asked.end);
        }
    }
    time_second_copies(case, &gaps_closed);
}

/// Only a fault keeps a gateway from knowing whether a send that it turns away has executed before.
fn judge_unscreened(Case { conditions, tally, .. }: Case<'_>, send: &Send, asked: Range<Micros>) {
    if !conditions.is_disturbed(&(asked.start..asked.end + 1)) {
        report!(tally, LeftInDoubt, "{}, sent at {} ms", send.hash, asked.start / 1000);
    }
}

/// A copy that joined a pending send is due its answer once that send has had its own.
///
/// It may have come just after that, and so have waited by itself for an earlier nonce.
fn time_second_copies(case: Case<'_>, gaps_closed: &[Micros]) {
    let joined = || case.history.copies.iter().filter(|(_, copy)| copy.known_as == TxState::Pending);
    let mut last_outcomes = HashMap::<_, Micros>::from_iter(joined().map(|(send, _)| (*send, 0)));
    for (Attempt { send, wait, .. }, gap_closed) in case.history.attempts.iter().zip(gaps_closed) {
        last_outcomes
            .entry(*send as usize)
            .and_modify(|last| *last = wait.outcome.max(*gap_closed).max(*last));
    }
    for (send, Resend { asked, .. }) in joined() {
        let wait = Timed { sent: asked.start, outcome: asked.end, answered: true };
        time(case, &case.history.sends[*send], wait, last_outcomes[send]);
    }
}

/// Nobody can refuse an attempt that was lost in a fault. If it ran, though, its sender was due the receipt.
fn excused_doubt(Case { history, conditions, .. }: Case<'_>, place: usize) -> Option<&InDoubt> {
    let Attempt { send, wait, .. } = &history.attempts[place];
    let send = &history.sends[*send as usize];
    history.in_doubt.get(&place).filter(|_| {
        let ran_untold = send.fate().is_some() && send.receipted().is_none();
        let mut losses = history.setbacks_of(place).filter_map(|setback| Some((setback.lost?, setback.at)));
        wait.outcome == NEVER
            && !ran_untold
            && losses.any(|(gateway, at)| conditions.may_disconnect(gateway, at))
    })
}

fn judge(case: Case<'_>, place: usize, gap_closed: Micros) -> Rigour {
    let Attempt { send, wait, .. } = &case.history.attempts[place];
    let send = &case.history.sends[*send as usize];
    // What a fault hands to the log, or sends to stop a builder, expects no answer.
    if wait.withheld || (send.class == Class::Probe && !wait.answered) {
        return Rigour::Unjudged;
    }
    let time = |sent, outcome| time(case, send, Timed { sent, outcome, answered: wait.answered }, gap_closed);
    match excused_doubt(case, place) {
        Some(InDoubt { last, .. }) => {
            let mut began = wait.sent;
            for ended in case.history.setbacks_of(place).filter(|it| it.ends_wait && it.at < last.end) {
                time(began, ended.at);
                began = ended.at + RETRY_DELAY;
            }
            time(last.start, last.end)
        }
        None => time(wait.sent, wait.outcome),
    }
}

/// A whole [`Wait`], or one attempt of a send in doubt.
struct Timed {
    sent: Micros,
    outcome: Micros,
    answered: bool,
}

fn time(case: Case<'_>, send: &Send, wait: Timed, gap_closed: Micros) -> Rigour {
    let Case { history, tally, conditions, .. } = case;
    // Its clock starts once no earlier nonce is missing. If that never came, any answer will do.
    let start = match gap_closed > wait.sent && wait.answered {
        true if gap_closed >= wait.outcome => return Rigour::Unjudged,
        true => gap_closed,
        false => wait.sent,
    };
    let (rigour, start, limit) = match conditions.is_disturbed(&(start..start + LIMIT)) {
        true => (Rigour::Widened, conditions.up_for(start, LIMIT_NEAR_A_FAULT), LIMIT_NEAR_A_FAULT),
        false => (Rigour::Strict, start, LIMIT),
    };
    if start == NEVER || (wait.outcome == NEVER && !history.complete) {
        return Rigour::Unjudged;
    }
    let waited = wait.outcome.saturating_sub(start);
    if waited > limit && waited > limit + conditions.lateness(&(start..start + limit)) {
        let which = format_args!("{}, sent at {} ms", send.hash, wait.sent / 1000);
        match (wait.outcome, case.fate(send)) {
            (NEVER, None) => report!(tally, SilentlyDropped, "{which}"),
            (NEVER, Some(fate)) => {
                report!(tally, SlowOutcome, "{which}, ran in slot {} and got no receipt", fate.slot)
            }
            _ => report!(
                tally,
                SlowOutcome,
                "{which}, waited {} ms of {} allowed",
                waited / 1000,
                limit / 1000
            ),
        }
    }
    rigour
}
