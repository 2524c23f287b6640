//! Pending transactions by the nonces that they would use.

use super::Nonce;
use alloy_primitives::TxHash;
use flotilla_protocol::Sender;
use foldhash::HashMap;
use std::collections::{BTreeSet, hash_map::Entry};

/// Two may have the same nonce.
#[derive(Default)]
pub struct ByNonce(HashMap<Sender, Uses>);

/// Most senders have one, which takes no tree.
struct Uses {
    lowest: (u64, TxHash),
    higher: BTreeSet<(u64, TxHash)>,
}

impl ByNonce {
    pub fn insert(&mut self, Nonce { sender, nonce }: Nonce, hash: TxHash) {
        let new = (nonce, hash);
        let uses = self.0.entry(sender).or_insert(Uses { lowest: new, higher: BTreeSet::new() });
        if new != uses.lowest {
            uses.higher.insert(new.max(uses.lowest));
            uses.lowest = new.min(uses.lowest);
        }
    }

    pub fn remove(&mut self, Nonce { sender, nonce }: Nonce, hash: TxHash) {
        let Entry::Occupied(mut entry) = self.0.entry(sender) else { return };
        let uses = entry.get_mut();
        if uses.lowest != (nonce, hash) {
            uses.higher.remove(&(nonce, hash));
        } else if let Some(next) = uses.higher.pop_first() {
            uses.lowest = next;
        } else {
            entry.remove();
        }
    }

    /// In order of nonce.
    pub fn of(&self, sender: Sender) -> impl Iterator<Item = (u64, TxHash)> {
        self.0
            .get(&sender)
            .into_iter()
            .flat_map(|uses| [&uses.lowest].into_iter().chain(&uses.higher))
            .copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::HOME;
    use rand::prelude::*;

    #[test]
    fn it_holds_what_one_ordered_set_would_and_keeps_no_sender_without_a_use() {
        let (dice, mut held, mut expected) =
            (&mut StdRng::seed_from_u64(0), ByNonce::default(), BTreeSet::new());
        for _ in 0..2_000 {
            let sender = Sender::own(HOME, [dice.random_range(0..2); 20].into());
            let used = Nonce { sender, nonce: dice.random_range(0..3) };
            let hash = TxHash::repeat_byte(dice.random_range(0..2));
            if dice.random_ratio(1, 3) {
                held.insert(used, hash);
                expected.insert((used, hash));
            } else {
                held.remove(used, hash);
                expected.remove(&(used, hash));
            }
            let own = expected.iter().filter(|(used, _)| used.sender == sender);
            assert_eq!(held.0.contains_key(&sender), own.clone().next().is_some());
            assert!(held.of(sender).eq(own.map(|(used, hash)| (used.nonce, *hash))));
        }
    }
}
