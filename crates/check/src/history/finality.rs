//! What gateways said was sealed, verified and final: promises 1, 4 and 15.

use super::{Case, clock::Clock};
use crate::findings::report;
use flotilla_load::history::{Finality, Head, Micros, StatusPoll, TxState};
use flotilla_protocol::{FINALITY_DEPTH, Slot};

pub fn check(case: Case<'_>, clock: &Clock) {
    let Case { history, tally, .. } = case;
    for head in &history.heads {
        check_head(case, head);
        let start = head.asked.start;
        if clock.sealed.before(start) > Some((head.branch, head.sealed))
            || clock.final_at_least.before(start) > Some(head.finalized)
        {
            report!(tally, StaleRead, "{head:?} is behind an earlier answer");
        }
    }
    history.finalities.iter().for_each(|notice| check_notice(case, notice, clock));
    history.statuses.iter().for_each(|(send, status)| check_status(case, *send, status, clock));
    tally.compared("finality notices", history.finalities.len());
    tally.compared("heads and statuses", history.heads.len() + history.statuses.len());
}

fn check_head(Case { ledger, tally, .. }: Case<'_>, head: &Head) {
    let Some(record) = ledger.record(head.finalized) else {
        return report!(tally, FinalChanged, "{head:?}, but finality now stops at {}", ledger.newest());
    };
    // A reorg may drop the records that made a slot final, so depth shows only while none has followed.
    let too_shallow = head.branch == record.branch && head.sealed < head.finalized + FINALITY_DEPTH;
    if head.branch < record.branch {
        report!(tally, FinalChanged, "{head:?}, but that slot is now from branch {}", record.branch);
    } else if head.finalized > 0 && too_shallow {
        report!(tally, FinalTooEarly, "{head:?}");
    }
    if head.verified < head.finalized {
        report!(tally, Unverified, "{head:?}");
    }
}

fn check_notice(case: Case<'_>, notice: &Finality, clock: &Clock) {
    let (Case { ledger, tally, .. }, slot) = (case, notice.slot);
    let agrees = ledger.record(slot).is_some_and(|record| {
        let blocks = record.blocks.iter().map(|(hash, root)| Some(*hash).zip(*root));
        record.hash == notice.record && (slot == 0 || blocks.eq(notice.blocks.iter().copied().map(Some)))
    });
    if !agrees {
        report!(
            tally,
            FinalChanged,
            "gateway {} showed other hashes or roots for slot {slot}",
            notice.asked.gateway
        );
    }
    check_not_early(case, slot, notice.asked.end, clock);
}

fn check_status(case: Case<'_>, send: usize, status: &StatusPoll, clock: &Clock) {
    let Case { history, ledger, tally, .. } = case;
    let (hash, fate) = (history.sends[send].hash, case.fate(&history.sends[send]));
    let counts_agree = |fate| status.revisions == ledger.revisions(&hash, fate);
    match (status.state, fate) {
        (TxState::Final, Some(fate)) if status.slot == Some(fate.slot) && counts_agree(fate) => {
            check_not_early(case, fate.slot, status.asked.end, clock);
        }
        (TxState::Final, _) => report!(tally, FinalChanged, "{hash} had {status:?}, and ends as {fate:?}"),
        (TxState::Executed, _) | (_, None) => {}
        (_, Some(fate)) => {
            if clock.receipted.before(status.asked.start) >= Some((fate.before, fate.rank)) {
                report!(tally, StaleRead, "{hash} had {status:?} after its frame gave receipts");
            }
        }
    }
}

fn check_not_early(Case { tally, .. }: Case<'_>, slot: Slot, told: Micros, clock: &Clock) {
    if let Some(later) = clock.final_at_most.after(told).filter(|later| *later < slot) {
        report!(
            tally,
            FinalTooEarly,
            "slot {slot} was called final at {told} us, and only {later} was after that"
        );
    }
}
