//! Whether this gateway's copy of a transaction was the first to reach the builder that executed it.
//!
//! The builder says so in its reply to the batch. That leaves before the transaction executes, so it is usually here
//! long before the frame. `journal/one-hash-for-copies.md` has the design.

use alloy_primitives::{TxHash, map::B256Set};
use std::time::Duration;
use tokio::{sync::watch, time::timeout};

/// How long a reply may come after the frame. It allows for one repeat of the batch.
const REPLY_WAIT: Duration = Duration::from_secs(3);

/// Held by a pending transaction, and by each unanswered batch that has it. It is decided once all have dropped it.
#[derive(Clone, Default)]
pub struct Claim(watch::Sender<bool>);

impl Claim {
    pub fn set_first(&self, is_first: bool) {
        self.0.send_replace(is_first);
    }

    /// A copy that a builder took and never answered for counts as the first, as a lone send must.
    pub async fn came_first(self) -> bool {
        let mut is_first = self.0.subscribe();
        drop(self);
        _ = timeout(REPLY_WAIT, async { while is_first.changed().await.is_ok() {} }).await;
        *is_first.borrow()
    }
}

/// Those of one unanswered batch.
#[derive(Default)]
pub struct Claims(Vec<(TxHash, Claim)>);

impl Claims {
    pub fn add(&mut self, hash: TxHash, claim: &Claim) {
        claim.set_first(true);
        self.0.push((hash, claim.clone()));
    }

    pub fn answer(self, copies: Vec<TxHash>) {
        let copies = B256Set::from_iter(copies);
        self.0.iter().filter(|(hash, _)| copies.contains(hash)).for_each(|(_, claim)| claim.set_first(false));
    }
}
