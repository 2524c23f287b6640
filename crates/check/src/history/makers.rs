//! Whether one account's sends stood alone, and priority calls were served. Promise 8.

use super::{Case, index::Attempt};
use crate::findings::{Coverage, Rigour, report};
use alloy_primitives::map::{HashMap, HashSet};
use flotilla_load::history::{EXPIRED, Micros, NEVER, Overload};
use flotilla_protocol::KeyStart;
use rayon::prelude::*;

pub fn check(case: Case<'_>, start: KeyStart) {
    check_keys(case, start);
    check_priority(case);
}

fn check_keys(Case { history, tally, .. }: Case<'_>, start: KeyStart) {
    let attempts = &history.attempts;
    let mut keyed = Vec::from_iter((0..attempts.len()).filter(|place| attempts[*place].wait.key != 0));
    keyed.par_sort_unstable_by_key(|place| {
        (attempts[*place].wait.sender(), attempts[*place].wait.sent, *place)
    });
    let resent = HashSet::<_>::from_iter(history.resends.iter().map(|(send, _)| *send));
    // When it stopped mattering to its key. Refused bytes that went again may still run, and a restore can void a receipt.
    let cleared = |place: usize| -> Micros {
        let Attempt { send, wait, .. } = &attempts[place];
        let (send, has_run) = (*send as usize, history.sends[*send as usize].fate().is_some());
        let hashed = history.keyed_hashes.get(&place).copied();
        let is_void = !has_run && hashed.or(history.first_receipt(send)).is_some();
        let may_return = history.refused_terms.contains_key(&place) && resent.contains(&send);
        if is_void || may_return { NEVER } else { wait.outcome.min(hashed.unwrap_or(NEVER)) }
    };
    let mut alone = 0;
    for of_key in keyed.chunk_by(|a, b| attempts[*a].wait.sender() == attempts[*b].wait.sender()) {
        // Until its first use, such a key shares the account's own nonce.
        let (mut free_from, mut has_started) = (0, start == KeyStart::Zero);
        // When each nonce had the receipt that became final.
        let mut spent = HashMap::<u32, Micros>::default();
        for &place in of_key {
            let Attempt { send, wait, .. } = &attempts[place];
            // Otherwise it was signed behind a gap, or on a receipt that a reorg revoked, and so depends on another.
            let is_next = (wait.nonce.checked_sub(1))
                .is_none_or(|earlier| spent.get(&earlier).is_some_and(|at| *at <= wait.sent));
            spent.extend(history.sends[*send as usize].receipted().map(|at| (wait.nonce, at)));
            if has_started && is_next && free_from <= wait.sent {
                alone += 1;
                if let Some(cause) = history.refused_terms.get(&place).filter(|cause| blames_a_nonce(cause)) {
                    report!(tally, HeldUp, "{}: {cause}", history.sends[*send as usize].hash);
                }
            }
            has_started |= history.sends[*send as usize].fate().is_some();
            free_from = cleared(place).max(free_from);
        }
    }
    if alone > 0 {
        tally.compared("sends alone on a nonce key", alone);
    }
}

fn blames_a_nonce(cause: &str) -> bool {
    let reason = Overload::parse(cause).and_then(|overload| overload.reason);
    reason.is_some_and(|reason| reason.contains("nonce"))
        || ["nonce too", "replacement transaction"].iter().any(|start| cause.starts_with(start))
}

fn check_priority(Case { history, tally, conditions, .. }: Case<'_>) {
    let judge = |(place, Attempt { send, wait, .. }): (usize, &Attempt)| {
        let span = wait.sent..wait.outcome.saturating_add(1);
        if wait.withheld || conditions.is_disturbed(&span) || conditions.is_paused(&span) {
            return Coverage::of(Rigour::Unjudged, 1);
        }
        let is_shed = |cause: &&String| Overload::parse(cause).is_some() || cause.starts_with(EXPIRED);
        if let Some(cause) = history.refused_terms.get(&place).filter(is_shed) {
            let hash = history.sends[*send as usize].hash;
            report!(tally, PriorityShed, "{hash}, sent at {} ms: {cause}", wait.sent / 1000);
        }
        Coverage::of(Rigour::Strict, 1)
    };
    let coverage: Coverage =
        history.attempts.par_iter().enumerate().filter(|(_, it)| it.is_priority).map(judge).sum();
    if coverage != Coverage::default() {
        tally.judged("priority calls", coverage);
    }
}
