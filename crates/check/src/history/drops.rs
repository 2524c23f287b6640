//! Whether a redo had cause to drop or fail each transaction that it did. Promise 7.
//!
//! A generator's accounts can always pay. So a drop needs a lost nonce, and a failed entry needs a cost beyond
//! its allowance. Before rules 4 such a cost dropped a transaction, with its sender's later ones.

use super::{Case, History, SECOND, index::Attempt};
use crate::{evm::Cost, findings::report};
use alloy_primitives::map::{HashMap, HashSet};
use flotilla_load::history::Micros;
use flotilla_protocol::Rules;

/// Three times what the slowest precompile takes.
const SLOWEST_NANOS_PER_GAS: u64 = 100;
/// A round may go on a stale guess, and another on keys that new work then moves.
const WASTED_ROUNDS: u64 = 2;
/// Before rules 4, no redo dropped a valid transaction sooner than this.
const GRACE: Micros = 15 * SECOND;
/// What used only this much ran no code, so it cannot have become costly.
const PAYMENT_GAS: u64 = 21_000;

pub fn check(case: Case<'_>) {
    check_drops(case);
    let Case { history, tally, .. } = case;
    let has_poison = history.faults.iter().any(|fault| fault.kind == "poison");
    let mut unsure = 0;
    for (index, send) in history.sends.iter().enumerate() {
        let Some(fate) = case.fate(send).filter(|fate| fate.is_failed_entry()) else { continue };
        // With no earlier receipt, it gets the least that any transaction is allowed.
        let old_gas = old_gas(history, index).filter(|gas| *gas > 0).min().unwrap_or(PAYMENT_GAS);
        let is_cheap = fate.cost.is_some_and(|cost| !has_poison && !may_exceed_allowance(cost, old_gas));
        if was_payment(history, index) || is_cheap {
            let (hash, cost) = (send.hash, fate.cost);
            report!(tally, WrongDrop, "{hash} has a failed entry at {cost:?}, after using {old_gas} gas");
        } else if fate.cost.is_some_and(|cost| u64::from(cost.gas_used) <= allowed_gas(old_gas)) {
            unsure += 1;
        }
    }
    if unsure > 0 {
        tally.skip(format!(
            "whether {unsure} failed entries took as much time, or as many rounds of reads, as they could"
        ));
    }
}

fn allowed_gas(old_gas: u64) -> u64 {
    2 * old_gas + 200_000
}

/// By "After a reorg" in `docs/design/promises.md`, if all its gas was of the slowest kind, and each key took a round.
fn may_exceed_allowance(Cost { gas_used, keys }: Cost, old_gas: u64) -> bool {
    // Refunds hide up to a fifth.
    let spent = (u64::from(gas_used) * 5 / 4).saturating_sub(PAYMENT_GAS);
    let rounds = (old_gas.saturating_sub(PAYMENT_GAS) / 2_100 + 8).min(64);
    spent > allowed_gas(old_gas)
        || spent * SLOWEST_NANOS_PER_GAS > (10 * old_gas).max(20_000_000)
        || u64::from(keys) + WASTED_ROUNDS > rounds
}

fn first_reorg(history: &History) -> Option<Micros> {
    history.faults.iter().filter(|fault| fault.reorgs).map(|fault| fault.start).min()
}

/// The gas in each of a send's revoked receipts, oldest first.
fn old_gas(history: &History, send: usize) -> impl Iterator<Item = u64> {
    let from = &history.changed[history.changed.partition_point(|received| received.send < send)..];
    from.iter().take_while(move |received| received.send == send).map(|received| received.receipt.gas_used)
}

fn was_payment(history: &History, send: usize) -> bool {
    old_gas(history, send).next() == Some(PAYMENT_GAS)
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
