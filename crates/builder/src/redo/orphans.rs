//! Transactions whose earlier nonce a redo has dropped. No I/O.

use flotilla_engine::{LeftOut, Outcome};
use flotilla_protocol::{Key, Refusal, StateReader, Transaction};
use foldhash::HashSet;
use std::sync::Arc;

/// The engine guesses as if each nonce were next, and reports missing keys before it looks. So one that can never run
/// could chase keys to its gas limit. This refuses it instead. `state` is from before the batch.
pub fn refuse_orphans(state: &impl StateReader, offer: &[Arc<Transaction>], outcome: &mut Outcome) {
    let mut waiting = HashSet::default();
    for (place, verdict) in outcome.left_out.iter_mut().filter(|(_, verdict)| verdict.will_return()) {
        let transaction = &offer[*place];
        let (home, key) = (transaction.home, Key::Account(transaction.signer));
        if matches!(verdict, LeftOut::Missing(_)) && !waiting.contains(&(home, key)) {
            let writes = outcome.batch.changes.get(&home).map(|changes| &changes.writes);
            let written =
                writes.and_then(|all| Some(&all[all.binary_search_by_key(&key, |write| write.0).ok()?].1));
            let next =
                written.cloned().or_else(|| state.get(home, &key)).map(|sender| sender.as_account().nonce);
            if let Some(expected) = next.filter(|next| *next < transaction.nonce()) {
                *verdict = LeftOut::Refused(Refusal::NonceTooHigh { expected, got: transaction.nonce() });
                continue;
            }
        }
        waiting.insert((home, key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{address, home, sign};
    use flotilla_machine::MemoryState;
    use flotilla_protocol::{Account, Changes, Value};

    #[test]
    fn only_a_miss_that_no_earlier_transaction_can_lead_up_to_is_refused() {
        let offer =
            [(0, 0), (0, 1), (0, 2), (2, 1), (2, 2)].map(|(user, nonce)| sign(user, nonce, address(4), 1));
        let used = Value::account(Account { nonce: 1, ..Account::default() });
        let changes = Changes { reads: Vec::new(), writes: vec![(Key::Account(address(0)), used)] };
        let missing = LeftOut::Missing(vec![(home(4), Key::Account(address(4)))]);
        let mut outcome =
            Outcome { left_out: (1..5).map(|at| (at, missing.clone())).collect(), ..Outcome::default() };
        outcome.batch.changes.insert(home(0), changes);

        refuse_orphans(&MemoryState::default(), &offer, &mut outcome);
        let refused = |got| LeftOut::Refused(Refusal::NonceTooHigh { expected: 0, got });
        assert_eq!(outcome.left_out, [(1, missing.clone()), (2, missing), (3, refused(1)), (4, refused(2))]);
    }
}
