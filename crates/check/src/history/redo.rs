//! Whether a signer got ahead of the redo of its own revoked transaction, on any chain. Promise 7.

use super::{Case, clock::Floor, index::Attempt};
use crate::{findings::report, ledger::Point};
use alloy_primitives::map::HashMap;
use flotilla_load::history::{Micros, SignerDigest};
use rayon::prelude::*;

/// A frame, and a rank in it.
type Place = (Point, u32);

pub fn check(case: Case<'_>) {
    let Case { history, tally, .. } = case;
    let revoked: Vec<_> = history.attempts.par_iter().filter_map(|attempt| redo_of(case, attempt)).collect();
    let mut by_signer = HashMap::<_, Vec<_>>::default();
    revoked.into_iter().for_each(|(signer, redo)| by_signer.entry(signer).or_default().push(redo));
    let floors: HashMap<_, _> =
        by_signer.into_iter().map(|(signer, redos)| (signer, Floor::new(redos))).collect();

    let later_sends = history.sends.par_iter().filter_map(|send| {
        let fate = case.fate(send)?;
        let redo = floors.get(&fate.signer)?.before(send.sent)?;
        if (fate.before, fate.rank) < redo {
            report!(tally, RedoOvertaken, "{} ran in slot {}, on chain {}", send.hash, fate.slot, send.home);
        }
        Some(())
    });
    tally.compared("sends after their signer's revoked receipt", later_sends.count());
}

/// When a revoked transaction got its first receipt, and where it was then redone or dropped.
fn redo_of(case: Case<'_>, attempt: &Attempt) -> Option<(SignerDigest, (Micros, Place))> {
    let (index, Case { history, ledger, .. }) = (attempt.send as usize, case);
    let (receipted, send) = (history.first_changed(index)?, &history.sends[index]);
    let place = match ledger.dropped.get(&send.hash) {
        Some(dropped) => (dropped.first_at, 0),
        // One that was dropped on an abandoned branch is final only because it was sent anew.
        None => case.fate(send).filter(|fate| fate.revisions > 0).map(|fate| (fate.before, fate.rank))?,
    };
    Some((attempt.wait.signer, (receipted, place)))
}
