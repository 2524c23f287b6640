//! What gateways answered when they were sent a transaction that they knew. Promises 7 and 8.

use super::Case;
use crate::findings::report;
use flotilla_load::history::{Outcome, Resend, TxState};

pub fn check(case: Case<'_>) {
    let Case { history, ledger, tally, .. } = case;
    for (send, Resend { asked, known_as, outcome, .. }) in &history.resends {
        let send = &history.sends[*send];
        let (hash, gateway, fate) = (send.hash, asked.gateway, case.fate(send));
        // One that is not final may have been refused or dropped between the two requests.
        let was_refused = send.was_refused || (send.was_refused_in_doubt && *known_as == TxState::Pending);
        let stayed = *known_as == TxState::Final
            || (fate.is_some() && !was_refused && !send.told_dropped && !ledger.dropped.contains_key(&hash));
        match outcome {
            Outcome::Refused(cause) if stayed => {
                report!(
                    tally,
                    KnownRefused,
                    "gateway {gateway} had {hash} as {known_as:?}, and said: {cause}"
                );
            }
            Outcome::Receipt(receipt)
                if ledger.block_hash(send.home, receipt.slot) == Some(receipt.block_hash)
                    && fate.is_none_or(|fate| fate.receipt(receipt.block_hash) != *receipt) =>
            {
                report!(
                    tally,
                    ReceiptChanged,
                    "{hash}, sent again, was given {receipt:?}, and ends as {fate:?}"
                );
            }
            _ => {}
        }
    }
    tally.compared("resends", history.resends.len());
}
