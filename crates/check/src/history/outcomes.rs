//! Whether every send had a receipt or a definite refusal in time. Promise 8.

use super::{Case, SECOND, index::Attempt};
use crate::findings::{Coverage, OUTCOME_RULE, Rigour, report};
use flotilla_load::history::{Class, Micros, NEVER, Wait};
use rayon::prelude::*;

const LIMIT: Micros = SECOND;
const LIMIT_NEAR_A_FAULT: Micros = 10 * SECOND;

pub fn check(case: Case<'_>) {
    let attempts = &case.history.attempts;
    let gaps_closed = Wait::gaps_closed(attempts, |attempt| &attempt.wait);
    let rigours = attempts.par_iter().zip(gaps_closed).map(|(attempt, closed)| judge(case, attempt, closed));
    case.tally.judged(OUTCOME_RULE, rigours.map(|rigour| Coverage::of(rigour, 1)).sum());
}

fn judge(case: Case<'_>, Attempt { send, wait }: &Attempt, gap_closed: Micros) -> Rigour {
    let Case { history, tally, conditions, .. } = case;
    let send = &history.sends[*send as usize];
    // What a fault hands to the log, or sends to stop a builder, expects no answer.
    if wait.withheld || (send.class == Class::Probe && !wait.answered) {
        return Rigour::Unjudged;
    }
    // Its clock starts once no earlier nonce is missing. If that never came, any answer will do.
    let start = match gap_closed > wait.sent && wait.answered {
        true if gap_closed >= wait.outcome || wait.outcome == NEVER => return Rigour::Unjudged,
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
