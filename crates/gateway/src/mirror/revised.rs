//! Requests for the receipts of revoked transactions, which wait for the redo.
//!
//! After a reorg, clients want hundreds of thousands of new receipts within a few seconds. One that is asked for in
//! time is taken from its frame as the follower passes, so nobody polls and no part is decoded a second time.

use crate::{
    block::{Placed, PlacedPart},
    limits,
};
use alloy_primitives::{TxHash, map::B256Map};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// One request waits for each transaction. Any more are answered from the ledger, as if none did.
#[derive(Default)]
pub struct Revised(Mutex<B256Map<oneshot::Sender<Placed>>>);

impl Revised {
    /// Gives the transaction's next entry at home, and fails if the redo drops it. `None` if there is no room.
    pub fn watch(&self, hash: TxHash) -> Option<oneshot::Receiver<Placed>> {
        let mut watched = self.0.lock();
        let has_room =
            watched.get(&hash).map_or(watched.len() < limits::AWAITED_REDOS, oneshot::Sender::is_closed);
        has_room.then(|| {
            let (waiter, entry) = oneshot::channel();
            watched.insert(hash, waiter);
            entry
        })
    }

    /// Follows a frame that the ledger has.
    pub fn executed(&self, parts: &[PlacedPart]) {
        let mut waiters: B256Map<_> = {
            let mut watched = self.0.lock();
            if watched.is_empty() {
                return;
            }
            parts.iter().flat_map(|part| &part.outline.dropped).for_each(|hash| _ = watched.remove(hash));
            let entries = parts.iter().flat_map(|part| &part.outline.entries);
            entries
                .filter(|entry| entry.totals.home > 0)
                .filter_map(|entry| watched.remove_entry(&entry.context.hash))
                .collect()
        };
        metrics::counter!("flotilla_gateway_awaited_redos_total").increment(waiters.len() as u64);
        for entry in PlacedPart::receipts(parts, |hash| waiters.contains_key(hash)) {
            if let Some(waiter) = waiters.remove(&entry.hash()) {
                _ = waiter.send(entry);
            }
        }
    }

    /// Fails whatever still waits, once nothing is left to redo.
    pub fn clear(&self) {
        *self.0.lock() = B256Map::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{Story, crossing};
    use flotilla_protocol::Batch;
    use oneshot::error::TryRecvError;

    #[test]
    fn a_waiter_gets_its_own_entry_at_home_or_learns_that_there_is_none() {
        let (mut story, revised) = (Story::new(0), Revised::default());
        let [redone, dropped, later, unasked] = [0, 1, 2, 3].map(|nonce| crossing(nonce, true));
        let [mut first, mut second, mut third] =
            [&redone, &dropped, &later].map(|one| revised.watch(one.transaction.hash).unwrap());
        assert!(revised.watch(later.transaction.hash).is_none(), "one is waiting already");

        let (hash, dropped) =
            (redone.transaction.hash, vec![(dropped.transaction.home, dropped.transaction.hash)]);
        revised.executed(&story.publish(Batch {
            transactions: vec![unasked, redone],
            dropped,
            ..Batch::default()
        }));
        let entry = first.try_recv().unwrap();
        assert_eq!((entry.hash(), entry.is_home(), entry.place().index), (hash, true, 1));
        assert_eq!(second.try_recv().err(), Some(TryRecvError::Closed));
        assert_eq!(third.try_recv().err(), Some(TryRecvError::Empty));

        drop(third);
        let mut again = revised.watch(later.transaction.hash).expect("the first has given up");
        revised.clear();
        assert_eq!(again.try_recv().err(), Some(TryRecvError::Closed));
    }
}
