//! The builder's [extracts](flotilla_protocol::rpc::extracts), from their arrival until the log commits their frames.

use alloy_primitives::map::B256Map;
use flotilla_net::Peer;
use flotilla_protocol::{
    FrameHash, FrameHeader,
    rpc::extracts::{AwaitExtracts, Extract, Receipt},
};
use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};
use tokio::{sync::watch, time::sleep};

/// The oldest go first, since their frames may never be committed.
const KEPT: usize = 4_096;
/// Longer than the builder's long poll.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Inbox(watch::Sender<Held>);

#[derive(Default)]
struct Held {
    /// By the hash of the header, which the gateway works out itself.
    unclaimed: B256Map<(Arc<FrameHeader>, Vec<Receipt>)>,
    arrivals: VecDeque<FrameHash>,
    /// The receipts of committed frames that the follower is yet to apply.
    claimed: B256Map<Vec<Receipt>>,
}

impl Inbox {
    pub async fn collect(&self, builder: &Peer, session: u64) -> Infallible {
        let mut seen = 0;
        loop {
            match builder.call(&AwaitExtracts { session, seen }, CALL_TIMEOUT).await {
                Ok(new) => {
                    seen = new.through;
                    new.extracts.into_iter().for_each(|extract| self.add(extract));
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// One that cannot be read is left out, and then its frame is read instead.
    fn add(&self, Extract { header, receipts }: Extract) {
        let Ok(receipts) = receipts.map_or(Ok(Vec::new()), |packed| packed.unpack()) else { return };
        let hash = header.hash();
        self.0.send_modify(|Held { unclaimed, arrivals, .. }| {
            unclaimed.insert(hash, (header, receipts));
            arrivals.push_back(hash);
            if arrivals.len() > KEPT {
                arrivals.pop_front().and_then(|oldest| unclaimed.remove(&oldest));
            }
        });
    }

    /// Waits for the header of a frame that the log has committed. Its receipts are then kept until they are taken.
    pub async fn claim(self: Arc<Self>, hash: FrameHash) -> FrameHeader {
        let mut held = self.0.subscribe();
        loop {
            let mut header = None;
            self.0.send_if_modified(|held| {
                if let Some((found, receipts)) = held.unclaimed.remove(&hash) {
                    held.claimed.insert(hash, receipts);
                    header = Some(found);
                }
                false
            });
            match header {
                Some(header) => return Arc::unwrap_or_clone(header),
                None => _ = held.changed().await,
            }
        }
    }

    /// The receipts of a frame that was claimed.
    pub fn take(&self, hash: &FrameHash) -> Vec<Receipt> {
        let mut receipts = None;
        self.0.send_if_modified(|held| {
            receipts = held.claimed.remove(hash);
            false
        });
        receipts.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::crossing;
    use flotilla_protocol::{Batch, Params, RecordHeader, Tip, rpc::extracts::PackedReceipts};

    #[tokio::test]
    #[should_panic(expected = "K7:")]
    async fn known_k7_a_receipt_that_differs_from_its_frame_is_withheld() {
        let batch = |success| Batch { transactions: vec![crossing(0, success)], ..Batch::default() };
        let position = Tip::open(RecordHeader::genesis(&Params::default()).child(0, 1), 2).position();
        let parts = batch(false).into_parts(position.index).iter().map(|part| part.encode().0).collect();
        let header = Arc::new(FrameHeader { epoch: 1, position, redo_cursor: 0, parts });
        let (told, inbox) = (batch(true), Arc::new(Inbox::default()));
        let receipts = PackedReceipts::pack(&[&Receipt::all_of(&told).next().unwrap()]);
        inbox.add(Extract { header: header.clone(), receipts: Some(receipts) });
        assert_eq!(inbox.clone().claim(header.hash()).await, *header);

        let given = inbox.take(&header.hash());
        assert!(
            given.iter().all(|it| !it.context.success),
            "K7: a transaction that failed has a receipt of success"
        );
    }
}
