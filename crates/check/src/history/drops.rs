//! Whether a redo had cause to drop or fail each transaction that it did. Promise 7.
//!
//! A generator's accounts can always pay. So a drop needs a lost nonce, and a failed entry needs a changed cost beyond
//! its allowance. Before rules 4 such a cost dropped a transaction, with its sender's later ones.

use super::{
    Case, History, SECOND,
    index::Attempt,
    redone::{causes_of_change, were_reorgs_faithful},
    reorgs::Forks,
};
use crate::{evm::Cost, findings::report, ledger::FateId};
use alloy_primitives::map::{HashMap, HashSet};
use flotilla_load::history::{FaultNote, Micros, NEVER, Receipt};
use flotilla_protocol::{Branch, Rules, Slot};
use std::{cell::LazyCell, collections::BTreeMap, ops::RangeInclusive};

const BUDGET_NANOS: u64 = 2_000_000_000;
/// Twice what the slowest instruction takes, and three times what the slowest precompile does.
const SLOWEST_NANOS_PER_GAS: [u64; 2] = [15, 100];
/// A round may go on a stale guess, and another on keys that new work then moves.
const WASTED_ROUNDS: u64 = 2;
/// Before rules 4, no redo dropped a valid transaction sooner than this.
const GRACE: Micros = 15 * SECOND;
/// What used only this much ran no code, so it cannot have become costly.
const PAYMENT_GAS: u64 = 21_000;

pub fn check(case: Case<'_>, forks: &Forks) {
    check_drops(case);
    let Case { history, ledger, tally, .. } = case;
    let mut poisons = history.faults.iter().filter(|fault| fault.kind == "poison");
    let (mut unsure, mut costly) = (0, Vec::new());
    // Each branch's redo has a budget of its own.
    let branch_of = |slot: Slot| ledger.slots[slot as usize].branch;
    let mut excesses = BTreeMap::<Branch, u64>::new();
    let causes = LazyCell::new(|| causes_of_change(case));
    for (index, send) in history.sends.iter().enumerate() {
        let Some(fate) = case.fate(send).filter(|fate| fate.revisions > 0) else { continue };
        // With no earlier receipt, it gets the least that any transaction is allowed.
        let known_gas = old_gas(history, index).filter(|gas| *gas > 0).min();
        let old_gas = known_gas.unwrap_or(PAYMENT_GAS);
        let (hash, excess) = (send.hash, fate.cost.map(|cost| greatest_excess(cost, old_gas)));
        *excesses.entry(branch_of(fate.slot)).or_default() += excess.unwrap_or(0);
        if !fate.is_failed_entry() {
            continue;
        }
        // A reorg's note ends once it is applied, and another fault's may cause one at any later time.
        let may_have_revoked = |it: &&FaultNote| it.reorgs && (it.kind != "reorg" || send.sent <= it.applied);
        let reorg = history.faults.iter().filter(may_have_revoked).map(|fault| fault.start).min();
        let earliest = reorg.map_or(NEVER, |reorg| send.sent.max(reorg) + BUDGET_NANOS / 1_000);
        let is_early = send.receipted().unwrap_or(NEVER) <= earliest;
        let failed_on = failing_branches(case, forks, &causes, index);
        let is_unchanged = failed_on.is_some()
            && fate.cost.zip(known_gas).is_some_and(|(cost, gas)| is_as_before(cost, gas));
        if is_early
            || was_payment(history, index)
            || ((excess == Some(0) || is_unchanged) && poisons.next().is_none())
        {
            report!(
                tally,
                WrongDrop,
                "{hash} has a failed entry at {:?}, after using {old_gas} gas",
                fate.cost
            );
        } else {
            unsure += 1;
            costly.extend(failed_on.filter(|_| excess > Some(0)).map(|branches| (hash, branches)));
        }
    }
    // What spent the budget may be unseen: in another share or generator's history.
    let is_replayed = ledger.fates.all.iter().all(|fate| fate.cost.is_some() || fate.is_failed_entry());
    let unseen = ledger.fates.all.iter().filter(|it| !is_replayed && it.revisions > 0 && it.cost.is_none());
    excesses.extend(unseen.map(|fate| (branch_of(fate.slot), BUDGET_NANOS)));
    let spent =
        |branches: &RangeInclusive<_>| excesses.range(branches.clone()).map(|(_, it)| it).sum::<u64>();
    for (hash, _) in
        costly.into_iter().filter(|(_, branches)| history.complete && spent(branches) < BUDGET_NANOS)
    {
        report!(tally, WrongDrop, "{hash} has a failed entry, though the redo cannot have spent its budget");
    }
    if unsure > 0 {
        tally.skip(format!(
            "the cause of {unsure} failed entries that were invalid, or may have been too costly"
        ));
    }
}

/// The final branches that hold all that the redo which failed a send had run by then.
///
/// A failed entry outlasts further reorgs. So this is `None` if the redo that made it was abandoned, and may have had
/// other state than the final records show.
fn failing_branches(
    case: Case<'_>,
    forks: &Forks,
    causes: &[FateId],
    index: usize,
) -> Option<RangeInclusive<Branch>> {
    let (Case { history, ledger, .. }, send) = (case, &case.history.sends[index]);
    let (id, fate) = send.fate().zip(case.fate(send))?;
    let branch_of = |slot: Slot| ledger.slots[slot as usize].branch;
    let ran_in = HashSet::<_>::from_iter(
        old_receipts(history, index).filter(|it| it.gas_used > 0).map(|it| it.block_hash),
    );
    if usize::from(fate.revisions) <= ran_in.len().max(1) {
        return Some(branch_of(fate.slot)..=branch_of(fate.slot));
    }
    let mut forks = forks.still_to_come(send.sent).filter(|fork| fork.slot < fate.slot);
    let first = forks.next()?;
    // What competed in its first redo has been in every later one, and so has one revision fewer.
    let came_later = |cause: &FateId| {
        let cause = &ledger.fates[*cause];
        cause.slot > first.slot && (cause.slot_reads.randomness || cause.revisions < fate.revisions - 1)
    };
    let is_as_it_was = !causes.iter().take_while(|cause| **cause <= id).any(came_later)
        && were_reorgs_faithful(history, forks.last().unwrap_or(first).known_by);
    is_as_it_was.then(|| branch_of(first.slot + 1)..=branch_of(fate.slot))
}

/// The most nanoseconds that it can have taken from the budget, by "After a reorg" in `docs/design/promises.md`.
fn greatest_excess(Cost { gas_used, keys, uses_precompile }: Cost, old_gas: u64) -> u64 {
    // Refunds hide up to a fifth.
    let spent = (u64::from(gas_used) * 5 / 4).saturating_sub(PAYMENT_GAS);
    let time = spent * SLOWEST_NANOS_PER_GAS[usize::from(uses_precompile)];
    let rounds = u64::from(keys) + WASTED_ROUNDS;
    // It runs again after each round, and 5 ms of each run is free.
    let time = time + rounds * time.saturating_sub(5_000_000);
    4 * spent.saturating_sub(2 * old_gas + 200_000)
        + time.saturating_sub((10 * old_gas).max(20_000_000))
        + 10_000_000 * rounds.saturating_sub(allowed_rounds(old_gas))
}

fn allowed_rounds(old_gas: u64) -> u64 {
    (old_gas.saturating_sub(PAYMENT_GAS) / 2_100 + 8).min(64)
}

/// A receipt names no keys, so there must be too few to fail it even if all are new.
fn is_as_before(cost: Cost, old_gas: u64) -> bool {
    u64::from(cost.gas_used) == old_gas && u64::from(cost.keys) + WASTED_ROUNDS <= allowed_rounds(old_gas)
}

fn first_reorg(history: &History) -> Option<Micros> {
    history.faults.iter().filter(|fault| fault.reorgs).map(|fault| fault.start).min()
}

/// A send's revoked receipts, oldest first.
fn old_receipts(history: &History, send: usize) -> impl Iterator<Item = &Receipt> {
    let from = &history.changed[history.changed.partition_point(|received| received.send < send)..];
    from.iter().take_while(move |received| received.send == send).map(|received| &received.receipt)
}

fn old_gas(history: &History, send: usize) -> impl Iterator<Item = u64> {
    old_receipts(history, send).map(|receipt| receipt.gas_used)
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
        by_nonce.entry((wait.sender(), wait.nonce)).or_default().push(attempt);
    }

    let mut late = 0;
    for &(place, told) in &history.drops {
        let attempt @ Attempt { send: index, wait, .. } = &history.attempts[place];
        let (index, send) = (*index as usize, send_of(attempt));
        let with_nonce = |nonce| by_nonce.get(&(wait.sender(), nonce)).into_iter().flatten();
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
