//! The slots' timestamps against the clients' clock. Promise 11.

use super::{Case, SECOND, clock::Clock, reorgs::Forks};
use crate::{findings::report, ledger::FateId};
use alloy_primitives::map::HashMap;
use flotilla_load::history::{Micros, NEVER};
use flotilla_protocol::{Rules, Slot};
use rayon::prelude::*;

/// How far a timestamp may be ahead of the moment at which a client first saw its slot.
pub const MAX_AHEAD: Micros = 5 * SECOND;
/// How old a timestamp may be when a transaction that runs under it is first sent.
const MAX_AGE: Micros = 15 * SECOND;
/// The least by which that age may exceed a slot's length.
const SEAL_GRACE: Micros = 5 * SECOND;

pub fn check(case: Case<'_>, clock: &Clock, forks: &Forks, slot_ms: u64) {
    let Case { history, ledger, tally, .. } = case;
    let unix = |at: Micros| history.origin_unix_us.saturating_add(at);
    for (slot, pair) in (1..).zip(ledger.slots.windows(2)) {
        let (start, record) = (pair[0].end, &pair[1]);
        let signs = [clock.sealed.reached((record.branch, slot)), clock.receipted.reached((start, 0))];
        // In an empty slot, the next receipt is of a later one, which is as good a sign.
        let seen = signs.into_iter().flatten().min().unwrap_or(NEVER);
        let ahead = record.timestamp.saturating_mul(SECOND).saturating_sub(unix(seen));
        if ahead > MAX_AHEAD {
            report!(
                tally,
                WrongTimestamp,
                "slot {slot} was {} s ahead of the clients' clock",
                ahead / SECOND
            );
        }
    }
    tally.compared("timestamps", ledger.slots.len() - 1);

    let redone = (0..).zip(&ledger.fates.all).filter(|(_, fate)| fate.revisions > 0);
    let last_redone = HashMap::<Slot, FateId>::from_iter(redone.map(|(id, fate)| (fate.slot, id)));
    let max_age = MAX_AGE.max(slot_ms * 1000 + SEAL_GRACE);
    history.sends.par_iter().enumerate().for_each(|(index, send)| {
        let Some((id, fate)) = send.fate().zip(case.fate(send)) else { return };
        // Timestamps are rounded down. A transaction that is redone is not new.
        let latest = ledger.slots[fate.slot as usize].timestamp.saturating_add(1).saturating_mul(SECOND);
        let age = unix(send.sent).saturating_sub(latest);
        // From rules 4 on, nor is a competing one. It leads the first slot that is redone, and keeps that slot if a
        // deeper reorg inherits the redo.
        let [parent, record] = [1, 0].map(|back| &ledger.slots[fate.slot as usize - back]);
        let is_inherited = || forks.still_to_come(send.sent).any(|fork| fork.slot < fate.slot);
        let competes = || history.may_compete(index) && (record.branch != parent.branch || is_inherited());
        // One that passes a redo shares its slot, which does no harm unless it reads the time.
        let passes = || {
            last_redone.get(&fate.slot) > Some(&id)
                || ledger.dropped.values().any(|it| (fate.before..record.end).contains(&it.first_at))
        };
        let is_excused =
            || record.rules >= Rules::V4 && (competes() || (!fate.slot_reads.timestamp && passes()));
        if age > max_age && ledger.revisions(&send.hash, fate) == 0 && !is_excused() {
            let (hash, slot) = (send.hash, fate.slot);
            report!(tally, WrongTimestamp, "slot {slot} was {} s old when {hash} was sent", age / SECOND);
        }
    });
}
