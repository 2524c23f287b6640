//! Each send's answers against its fate: promises 7, 8, 9, 11 and 15.

use super::{
    Case,
    clock::Clock,
    index::{Received, Send},
    reorgs::Forks,
};
use crate::{findings::report, ledger::Fate};
use alloy_primitives::map::HashMap;
use flotilla_load::history::{NEVER, Plan};
use rayon::prelude::*;

pub fn check(case: Case<'_>, clock: &Clock, forks: &Forks) {
    let Case { history, ledger, tally, .. } = case;
    let revoked: Vec<&Received> =
        history.changed.iter().filter(|received| is_revoked(case, received, forks)).collect();
    check_positions(case, &revoked);
    for receipts in revoked.chunk_by(|a, b| a.send == b.send) {
        check_revocation(case, receipts);
    }
    // A generator waits for its receipts to become final, and ends without that only when it gives up.
    let seen_final = clock.final_at_least.before(NEVER).filter(|_| history.complete);
    history.sends.par_iter().enumerate().for_each(|(index, send)| {
        let Some(fate) = case.fate(send) else { return };
        check_fate(case, send, fate, clock);
        if let Some(seen) =
            seen_final.filter(|seen| fate.slot > *seen && history.first_receipt(index).is_some())
        {
            report!(
                tally,
                NeverFinal,
                "{} is in slot {}; its client gave up at {seen}",
                send.hash,
                fate.slot
            );
        }
        let was_revoked = || revoked.binary_search_by_key(&index, |received| received.send).is_ok();
        if send.told_revoked && ledger.revisions(&send.hash, fate) == 0 && !was_revoked() {
            report!(tally, ReceiptChanged, "{} was said to be revoked, and never was", send.hash);
        }
    });
    tally.compared("receipts", history.receipts);
    tally.compared("revoked receipts", revoked.len());
    tally.compared("refusals", history.sends.iter().filter(|send| send.unrefused == 0).count());
}

/// Whether a reorg explains a receipt that is not final as given. Reports it if not.
fn is_revoked(case: Case<'_>, received: &Received, forks: &Forks) -> bool {
    let Case { history, ledger, tally, .. } = case;
    let (send @ Send { hash, home, sent, .. }, receipt) = (&history.sends[received.send], received.receipt);
    let fate = case.fate(send);
    if receipt.slot > ledger.newest() && fate.is_none() {
        report!(
            tally,
            NeverFinal,
            "{hash} has a receipt in slot {}; finality stops at {}",
            receipt.slot,
            ledger.newest()
        );
    } else if ledger.block_hash(*home, receipt.slot) == Some(receipt.block_hash)
        || !forks.still_to_come(*sent).any(|fork| fork.slot < receipt.slot)
    {
        report!(tally, ReceiptChanged, "{hash} was given {receipt:?}, and ends as {fate:?}");
    } else {
        return true;
    }
    false
}

/// Even on a branch that was abandoned, a position had one transaction with one result.
fn check_positions(Case { history, tally, .. }: Case<'_>, revoked: &[&Received]) {
    let mut holders = HashMap::<_, &Received>::default();
    for &received in revoked {
        let receipt = received.receipt;
        let first = *holders.entry((receipt.block_hash, receipt.index)).or_insert(received);
        if (first.send, first.receipt) != (received.send, receipt) {
            let (one, other) = (history.sends[first.send].hash, history.sends[received.send].hash);
            report!(tally, ConflictingAnswers, "{one} has {:?}, and {other} has {receipt:?}", first.receipt);
        }
    }
}

/// Takes the revoked receipts of one transaction, in the order received.
fn check_revocation(case: Case<'_>, receipts: &[&Received]) {
    let Case { history, ledger, tally, .. } = case;
    let send = &history.sends[receipts[0].send];
    let (hash, fate) = (send.hash, case.fate(send));
    let mut blocks: Vec<_> = receipts.iter().map(|received| received.receipt.block_hash).collect();
    blocks.sort_unstable();
    blocks.dedup();
    let dropped = send.told_dropped || ledger.dropped.contains_key(&hash);
    match fate.map(|fate| ledger.revisions(&hash, fate)) {
        Some(revisions) if usize::from(revisions) < blocks.len() => {
            report!(
                tally,
                RevocationHidden,
                "{hash} lost {} receipts, and admits to {revisions}",
                blocks.len()
            );
        }
        None if !dropped => report!(tally, RevocationHidden, "{hash} was revoked, and got no new outcome"),
        _ if history.complete && !send.told_revoked && !send.told_dropped => {
            report!(tally, RevocationHidden, "the sender of {hash} never learned that it was revoked");
        }
        Some(_) if history.complete && !send.told_dropped && send.receipted().is_none() => {
            report!(tally, NeverFinal, "{hash} was revoked, and its client gave up on a new receipt");
        }
        _ => {}
    }
}

fn check_fate(Case { tally, .. }: Case<'_>, send: &Send, fate: &Fate, clock: &Clock) {
    let (hash, slot) = (send.hash, fate.slot);
    if send.unrefused == 0 {
        report!(tally, RefusedExecuted, "{hash} is in slot {slot}");
    }
    match send.plan {
        Plan::Fail if fate.success => {
            report!(tally, HalfApplied, "{hash} succeeded, though its last leg reverts")
        }
        Plan::Undeclared if fate.success => {
            report!(tally, UndeclaredChain, "{hash} succeeded in slot {slot}")
        }
        _ => {}
    }
    if clock.receipted.before(send.sent).is_some_and(|earlier| earlier > (fate.before, fate.rank)) {
        report!(
            tally,
            Reordered,
            "{hash}, sent at {} us, is in slot {slot} ahead of an earlier receipt",
            send.sent
        );
    }
}
