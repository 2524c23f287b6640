//! What gateways answered when they were sent a transaction that they knew. Promises 7 and 8.

use super::{Case, SECOND, conditions::AFTERMATH, index::History, reorgs::Forks};
use crate::findings::report;
use flotilla_load::history::{Asked, Micros, Outcome, Resend, TxState};
use std::collections::HashSet;

/// A refusal that a resend shared, or that came before it, may reach its own client this long after the resend's answer.
const IN_FLIGHT: Micros = SECOND / 10;
/// In histories from 0.3.0 a send could be refused after its hash, which its client heard up to this much later.
const LEGACY_POLL_DELAY: Micros = SECOND;

pub fn check(case: Case<'_>, forks: &Forks) {
    let Case { history, ledger, tally, .. } = case;
    for (index, Resend { asked, known_as, outcome, .. }) in &history.resends {
        let send = &history.sends[*index];
        let (hash, gateway, fate) = (send.hash, asked.gateway, case.fate(send));
        // One that is not final may have been refused or dropped between the two requests.
        let is_pending = *known_as == TxState::Pending;
        let was_refused = is_pending && was_refused_too(history, *index as u32, asked);
        let stayed = *known_as == TxState::Final
            || (fate.is_some() && !was_refused && !send.told_dropped && !ledger.dropped.contains_key(&hash));
        match outcome {
            Outcome::Refused(cause) if stayed && !(is_pending && was_orphaned(case, *index, asked)) => {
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
            Outcome::Receipt(receipt)
                if ledger
                    .block_hash(send.home, receipt.slot)
                    .is_some_and(|last| last != receipt.block_hash)
                    && !forks.still_to_come(asked.start).any(|fork| fork.slot < receipt.slot) =>
            {
                report!(
                    tally,
                    ReceiptChanged,
                    "{hash}, sent again, was given {receipt:?}, which was already revoked"
                );
            }
            _ => {}
        }
    }
    tally.compared("resends", history.resends.len());
    count_successes(case);
    tally.compared("copies without `resend`", history.copies.len());
}

/// The generator marks a send as a resend only after a setback, so any other's receipt was a success.
fn count_successes(Case { history, tally, .. }: Case<'_>) {
    let mut succeeded = HashSet::new();
    for (index, _) in history.copies.iter().filter(|(_, copy)| matches!(copy.outcome, Outcome::Receipt(_))) {
        let send = &history.sends[*index];
        let was_resent =
            history.setbacks.iter().any(|it| history.attempts[it.attempt].send as usize == *index);
        let is_second = !succeeded.insert(index) || (send.receipted().is_some() && !was_resent);
        if is_second && !send.told_dropped {
            report!(tally, SucceededTwice, "{}", send.hash);
        }
    }
}

/// Whether the copy that the gateway had shown as pending may have been refused, before the resend or together with it.
fn was_refused_too(history: &History, send: u32, resend: &Asked) -> bool {
    let heard_by = resend.end + IN_FLIGHT;
    let of_send = &history.refusals[history.refusals.partition_point(|(refused, ..)| *refused < send)..];
    let heard = |by| of_send.iter().take_while(move |(refused, at, _)| *refused == send && *at <= by);
    let shown = last_shown(history, send as usize, resend);
    let is_polled = history.hashed.contains(&(send, resend.gateway));
    let own_heard_by = heard_by + if is_polled { LEGACY_POLL_DELAY } else { 0 };
    heard(heard_by).next().is_some()
        && (heard(own_heard_by).any(|&(_, at, gateway)| gateway == resend.gateway && shown <= at)
            || history.unheard.contains(&(send, resend.gateway)))
}

/// Whether a fault had lately taken the client from this gateway, which then had nobody to tell of its copy's refusal.
fn was_orphaned(Case { history, conditions, .. }: Case<'_>, send: usize, resend: &Asked) -> bool {
    history.setbacks.iter().any(|setback| {
        history.attempts[setback.attempt].send as usize == send
            && setback.lost.or(setback.silent) == Some(resend.gateway)
            && setback.at <= resend.end
            && last_shown(history, send, resend) <= setback.at + AFTERMATH
            && conditions.may_disconnect(resend.gateway, setback.at)
    })
}

/// When the gateway was last asked for the status before this resend. Older histories need not have that.
fn last_shown(history: &History, send: usize, resend: &Asked) -> Micros {
    let end =
        history.statuses.partition_point(|(of, status)| (*of, status.asked.end) <= (send, resend.start));
    let earlier = history.statuses[..end].iter().rev().take_while(|(of, _)| *of == send);
    let mut shown =
        earlier.filter(|(_, it)| it.asked.gateway == resend.gateway && it.state == TxState::Pending);
    shown.next().map_or(0, |(_, status)| status.asked.start)
}
