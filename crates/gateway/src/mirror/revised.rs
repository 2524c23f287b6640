//! Requests for the receipts of revoked transactions, which wait for the redo.
//!
//! After a reorg, clients want hundreds of thousands of new receipts within a few seconds. One that is asked for in
//! time is taken from its frame as the follower passes, so nobody polls and no part is decoded a second time.

use crate::{
    block::{Placed, PlacedPart},
    limits,
};
use alloy_primitives::{TxHash, map::B256Map};
use futures::{FutureExt, future::Shared};
use parking_lot::Mutex;
use tokio::sync::oneshot;

type Awaited = Shared<oneshot::Receiver<Placed>>;

/// All requests for one transaction share a place.
#[derive(Default)]
pub struct Revised(Mutex<B256Map<(oneshot::Sender<Placed>, Awaited)>>);

impl Revised {
    /// Gives the transaction's next entry at home, and fails if the redo drops it. `None` if there is no room.
    pub fn watch(&self, hash: TxHash) -> Option<Awaited> {
        let mut watched = self.0.lock();
        let open = || {
            let (waiter, entry) = oneshot::channel();
            (waiter, entry.shared())
        };
        let has_room = watched.len() < limits::AWAITED_REDOS || watched.contains_key(&hash);
        has_room.then(|| watched.entry(hash).or_insert_with(open).1.clone())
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
            if let Some((waiter, _)) = waiters.remove(&entry.hash()) {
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

    #[test]
    fn each_waiter_gets_its_own_entry_at_home_or_learns_that_there_is_none() {
        let (mut story, revised) = (Story::new(0), Revised::default());
        let [redone, dropped, later, unasked] = [0, 1, 2, 3].map(|nonce| crossing(nonce, true));
        let [first, copy, second, third] =
            [&redone, &redone, &dropped, &later].map(|one| revised.watch(one.transaction.hash).unwrap());

        let (hash, dropped) =
            (redone.transaction.hash, vec![(dropped.transaction.home, dropped.transaction.hash)]);
        revised.executed(&story.publish(Batch {
            transactions: vec![unasked, redone],
            dropped,
            ..Batch::default()
        }));
        for waiter in [first, copy] {
            let entry = waiter.now_or_never().unwrap().unwrap();
            assert_eq!((entry.hash(), entry.is_home(), entry.place().index), (hash, true, 1));
        }
        assert!(second.now_or_never().unwrap().is_err());
        assert!(third.now_or_never().is_none());

        let again = revised.watch(later.transaction.hash).unwrap();
        revised.clear();
        assert!(again.now_or_never().unwrap().is_err());
    }
}
