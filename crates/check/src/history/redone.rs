//! Whether a redo kept each revoked transaction's order, slot and result, as it must from rules 4 on. Promise 7.

use super::{Case, History, SECOND, index::Received, reorgs::Forks, timestamps::MAX_AHEAD};
use crate::{findings::report, ledger::FateId};
use flotilla_load::history::{Micros, Receipt};
use flotilla_protocol::{Rules, Slot};
use rayon::prelude::*;

/// The faults whose reorgs redo all that they revoke, and revoke only true results.
const FAITHFUL_REORGS: [&str; 3] = ["reorg", "poison", "new_branch"];

pub fn check(case: Case<'_>, forks: &Forks) {
    let Case { history, ledger, tally, .. } = case;
    let mut redone = Vec::from_iter(history.changed.iter().filter_map(|old| Redone::of(case, forks, old)));
    if redone.is_empty() {
        return;
    }
    redone.par_sort_unstable_by_key(|it| (it.old.receipt.block_hash, it.old.receipt.index));
    for [earlier, later] in redone.array_windows() {
        if earlier.old.receipt.block_hash == later.old.receipt.block_hash && later.fate < earlier.fate {
            let [passed, hash] = [earlier, later].map(|it| history.sends[it.old.send].hash);
            report!(tally, RedoOvertaken, "{hash} was redone before {passed}, which it had followed");
        }
    }

    let (causes, mut undisturbed) = (causes_of_change(case), 0);
    for Redone { old: Received { send, at, receipt }, fate: id, fork, known_by } in &redone {
        let (hash, fate) = (history.sends[*send].hash, &ledger.fates[*id]);
        let latest_cause = causes[..causes.partition_point(|cause| cause <= id)].last();
        let may_change = latest_cause.is_some_and(|cause| ledger.fates[*cause].slot > *fork)
            || !were_reorgs_faithful(history, *known_by);
        undisturbed += usize::from(!may_change);

        let new = Receipt { slot: receipt.slot, index: receipt.index, ..fate.receipt(receipt.block_hash) };
        // A redo that overfills a slot goes on in another with the same timestamp.
        let branch = &ledger.slots[*fork as usize + 1..=fate.slot as usize];
        let has_overfilled = || branch.array_windows().any(|[one, next]| one.timestamp == next.timestamp);
        let has_its_slot =
            fate.slot == receipt.slot || (may_change && fate.slot > receipt.slot && has_overfilled());
        if !has_its_slot || (!may_change && new != *receipt) {
            report!(tally, ReceiptChanged, "{hash} had {receipt:?}, and for no cause was redone as {fate:?}");
        }
        let timestamp = ledger.slots[fate.slot as usize].timestamp;
        if timestamp.saturating_mul(SECOND) > history.origin_unix_us + at + MAX_AHEAD {
            report!(
                tally,
                WrongTimestamp,
                "{hash} was redone at {timestamp}, which is later than it first ran"
            );
        }
    }
    tally.compared("places of redone transactions", redone.len());
    tally.compared("results redone with no competitor", undisturbed);
}

pub fn were_reorgs_faithful(history: &History, until: Micros) -> bool {
    let mut reorgs = history.faults.iter().filter(|fault| fault.reorgs && fault.start <= until);
    reorgs.all(|fault| FAITHFUL_REORGS.contains(&fault.kind.as_str()))
}

/// A revoked receipt, and where a redo put its transaction.
struct Redone<'a> {
    old: &'a Received,
    fate: FateId,
    /// The newest slot that stayed through every reorg that may have revoked it, and when the last of those was known.
    fork: Slot,
    known_by: Micros,
}

impl<'a> Redone<'a> {
    fn of(Case { history, ledger, .. }: Case<'_>, forks: &Forks, old: &'a Received) -> Option<Self> {
        let send = &history.sends[old.send];
        let fate = send.fate().filter(|id| ledger.fates[*id].revisions > 0)?;
        let mut forks = forks.still_to_come(send.sent).filter(|fork| fork.slot < ledger.fates[fate].slot);
        let first = forks.next().filter(|fork| ledger.slots[fork.slot as usize].rules >= Rules::V4)?;
        let known_by = forks.last().unwrap_or(first).known_by;
        // One that was dropped is final only because it was sent anew.
        (!ledger.dropped.contains_key(&send.hash)).then_some(Self { old, fate, fork: first.slot, known_by })
    }
}

/// The final transactions from which on a redo may give other results, in order: competing ones, and redone ones that
/// read fresh randomness. One that the history lacks may have competed.
pub fn causes_of_change(Case { history, ledger, .. }: Case<'_>) -> Vec<FateId> {
    let competing = (0..history.sends.len()).filter(|send| history.may_compete(*send));
    let random =
        (0..).zip(&ledger.fates.all).filter(|(_, fate)| fate.revisions > 0 && fate.slot_reads.randomness);
    let mut causes = history.unvouched.clone();
    causes.extend(competing.filter_map(|send| history.sends[send].fate()).chain(random.map(|(id, _)| id)));
    causes.sort_unstable();
    causes
}
