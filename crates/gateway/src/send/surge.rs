//! Turns a surge's excess away before it is decoded.
//!
//! A gateway that is offered three times its capacity refuses five sends for each that it serves. So what a refusal costs
//! decides how many it can serve. The lookups go a table at a time, which lets their cache misses overlap.

use super::{Sender, Shed, Target, label::Marks};
use alloy_primitives::TxHash;
use flotilla_protocol::Overload;
use std::time::Instant;

impl Sender {
    /// Says why, for each that [`Self::send_all`] would refuse for load and that the gateway knows nothing of. Those must
    /// still be [screened](Self::screen). Each comes with its hash and its size, and the rest take the usual way.
    pub fn turn_away(
        &self,
        sends: &[Option<(TxHash, Target, usize)>],
        read_at: Instant,
    ) -> Vec<Option<(Shed, Overload)>> {
        if self.check_service(TxHash::ZERO).is_err() {
            return vec![None; sends.len()];
        }
        let marked =
            |(hash, target, bytes): (_, Target, _)| (hash, target.home, Marks::of_target(target), bytes);
        let sends = Vec::from_iter(sends.iter().map(|send| send.map(marked)));
        let mut pending = self.pending();
        let mut refused = Vec::from_iter(sends.iter().map(|send| {
            let (hash, home, marks, bytes) = send.as_ref()?;
            Some(((*home, *hash), pending.turn_away(hash, marks, *bytes, read_at)?))
        }));
        spare(&mut refused, |hash| pending.may_have_executed(hash));
        drop(pending);
        if let Ok(ledger) = self.mirror.ledger() {
            ledger.newest_first().for_each(|held| spare(&mut refused, |hash| held.place(hash).is_some()));
            spare(&mut refused, |hash| ledger.may_redo(hash));
        }
        spare(&mut refused, |hash| self.mirror.was_shown_final(hash));
        spare(&mut refused, self.passed());
        refused
    }
}

fn spare(refused: &mut [Option<(Shed, Overload)>], is_known: impl Fn(&TxHash) -> bool) {
    refused.iter_mut().for_each(|it| _ = it.take_if(|((_, hash), _)| is_known(hash)));
}
