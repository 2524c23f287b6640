//! Whether a redo had cause to drop or fail each transaction that it did. Promise 7.
//!
//! A generator's accounts can always pay. So a drop needs a lost nonce, and a failed entry needs a cost that outlasted
//! the redo's budget. Before rules 4 such a cost dropped a transaction, with its sender's later ones.

use super::{Case, History, SECOND, index::Attempt};
use crate::findings::report;
use alloy_primitives::map::{HashMap, HashSet};
use flotilla_load::history::{FaultNote, Micros, NEVER};
use flotilla_protocol::Rules;

/// No redo fails a valid transaction sooner than this.
const BUDGET: Micros = 2 * SECOND;
/// Before rules 4, none dropped one sooner than this.
const GRACE: Micros = 15 * SECOND;
/// What used only this much ran no code, so it cannot have become costly.
const PAYMENT_GAS: u64 = 21_000;

pub fn check(case: Case<'_>) {
    check_drops(case);
    let Case { history, tally, .. } = case;
    let sends = history.sends.iter().enumerate();
    let mut late = 0;
    for (index, send) in sends.filter(|(_, send)| case.fate(send).is_some_and(|it| it.is_failed_entry())) {
        // A reorg's note ends once it is applied, and another fault's may cause one at any later time.
        let may_have_revoked = |it: &&FaultNote| it.reorgs && (it.kind != "reorg" || send.sent <= it.applied);
        let reorg = history.faults.iter().filter(may_have_revoked).map(|fault| fault.start).min();
        let earliest = reorg.map_or(NEVER, |reorg| send.sent.max(reorg) + BUDGET);
        if was_payment(history, index) || send.receipted().unwrap_or(NEVER) <= earliest {
            report!(tally, WrongDrop, "{} has a failed entry on chain {}", send.hash, send.home);
        } else {
            late += 1;
        }
    }
    if late > 0 {
        tally.skip(format!("whether {late} transactions that a long redo failed had become too costly"));
    }
}

fn first_reorg(history: &History) -> Option<Micros> {
    history.faults.iter().filter(|fault| fault.reorgs).map(|fault| fault.start).min()
}

fn was_payment(history: &History, send: usize) -> bool {
    let first_receipt = history.changed.get(history.changed.partition_point(|received| received.send < send));
    first_receipt.is_some_and(|received| received.send == send && received.receipt.gas_used == PAYMENT_GAS)
}

fn check_drops(case: Case<'_>) {
    let Case { history, ledger, tally, .. } = case;
    // Another generator's transaction, missing from the history, may have taken a nonce.
    if history.drops.is_empty() || !history.complete {
        return;
    }
    let send_of = |attempt: &Attempt| &history.sends[attempt.send as usize];
    let signers =
        HashSet::<_>::from_iter(history.drops.iter().map(|(at, _)| history.attempts[*at].wait.signer));
    let mut by_nonce = HashMap::<_, Vec<_>>::default();
    for attempt @ Attempt { wait, .. } in
        history.attempts.iter().filter(|it| signers.contains(&it.wait.signer))
    {
        by_nonce.entry((wait.signer, wait.home, wait.nonce)).or_default().push(attempt);
    }

    let mut late = 0;
    for &(place, told) in &history.drops {
        let attempt @ Attempt { send: index, wait, .. } = &history.attempts[place];
        let (index, send) = (*index as usize, send_of(attempt));
        let with_nonce = |nonce| by_nonce.get(&(wait.signer, wait.home, nonce)).into_iter().flatten();
        let is_rival = |other: &&Attempt| {
            let has_run =
                send_of(other).fate().is_some() || history.first_receipt(other.send as usize).is_some();
            other.send != attempt.send && other.wait.sent < told && has_run
        };
        let is_orphan = (wait.nonce.checked_sub(1).into_iter().flat_map(with_nonce))
            .any(|earlier| ledger.dropped.contains_key(&send_of(earlier).hash));
        let Some(is_legacy) = ledger.dropped.get(&send.hash).map(|it| it.rules < Rules::V4) else { continue };
        if (is_legacy && is_orphan) || with_nonce(wait.nonce).any(is_rival) {
            continue;
        }
        if !is_legacy
            || was_payment(history, index)
            || told < send.sent.max(first_reorg(history).unwrap_or(0)) + GRACE
        {
            report!(tally, WrongDrop, "{}, with nonce {} on chain {}", send.hash, wait.nonce, send.home);
        } else {
            late += 1;
        }
    }
    if late > 0 {
        tally.skip(format!("whether {late} transactions that a long redo dropped had become too costly"));
    }
    tally.compared("dropped transactions", history.drops.len() - late);
}
