//! Whether a redo had cause to drop each transaction that it did. Promise 7.
//!
//! A generator's accounts can always pay. So a drop needs a lost nonce, or a cost that outlasted the redo's time.

use super::{Case, SECOND, index::Attempt};
use crate::findings::report;
use alloy_primitives::map::{HashMap, HashSet};
use flotilla_load::history::Micros;

/// No redo drops a valid transaction sooner than this.
const GRACE: Micros = 15 * SECOND;
/// What used only this much ran no code, so it cannot have become costly.
const PAYMENT_GAS: u64 = 21_000;

pub fn check(case: Case<'_>) {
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
    let first_reorg = history.faults.iter().filter(|fault| fault.reorgs).map(|fault| fault.start).min();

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
        if !ledger.dropped.contains_key(&send.hash) || is_orphan || with_nonce(wait.nonce).any(is_rival) {
            continue;
        }
        let first_receipt = history.changed.partition_point(|received| received.send < index);
        let is_payment = (history.changed.get(first_receipt))
            .is_some_and(|received| received.send == index && received.receipt.gas_used == PAYMENT_GAS);
        if is_payment || told < send.sent.max(first_reorg.unwrap_or(0)) + GRACE {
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
