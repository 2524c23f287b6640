//! What gateways answered when they were sent a transaction that they knew. Promises 7 and 8.

use super::{Case, SECOND, index::History};
use crate::findings::report;
use flotilla_load::history::{Asked, Micros, Outcome, Resend, TxState};

/// A refusal that was given before a resend came may reach its own client this long after the resend left.
const IN_FLIGHT: Micros = SECOND / 10;
/// Two answers that arrive this close together come from one decision.
const TOGETHER: Micros = SECOND / 50;

pub fn check(case: Case<'_>) {
    let Case { history, ledger, tally, .. } = case;
    for (index, Resend { asked, known_as, outcome, .. }) in &history.resends {
        let send = &history.sends[*index];
        let (hash, gateway, fate) = (send.hash, asked.gateway, case.fate(send));
        // One that is not final may have been refused or dropped between the two requests.
        let was_refused = *known_as == TxState::Pending && was_refused_before(history, *index as u32, asked);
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

/// A resend that waited, and then got the same refusal as the first send, had found the transaction pending.
fn was_refused_before(history: &History, send: u32, resend: &Asked) -> bool {
    let heard_by = (resend.start + IN_FLIGHT).max(resend.end + TOGETHER);
    let earlier = &history.refusals[..history.refusals.partition_point(|it| *it <= (send, heard_by))];
    let given_before = (resend.start + IN_FLIGHT).max(resend.end.saturating_sub(TOGETHER));
    earlier.last().is_some_and(|&(refused, at)| refused == send && at <= given_before)
}
