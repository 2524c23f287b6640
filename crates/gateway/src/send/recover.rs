//! Signature recovery, the largest cost of a send.
//!
//! A thread that is started keeps going until nothing waits, and another is started for each chunk that piles up.
//! So under load the threads seldom sleep, and signatures are recovered while a batch for the builder gathers.

use super::{Sender, pending::Pending};
use flotilla_protocol::{Transaction, recover_signer};
use std::sync::Arc;

/// About 1.5 ms of work.
const CHUNK: usize = 32;

/// One such thread. It is counted under the pending lock, and must be started once that is released.
#[must_use]
pub(super) struct Recoverer(Arc<Sender>);

impl Recoverer {
    /// Counts one more, if the intake needs it.
    pub fn enlist(sender: &Arc<Sender>, pending: &mut Pending) -> Option<Self> {
        let needed = pending.unrecovered().div_ceil(CHUNK).min(sender.node.spec.threads.max(1));
        (pending.recoverers < needed).then(|| {
            pending.recoverers += 1;
            Self(sender.clone())
        })
    }

    pub fn start(self) {
        tokio::task::spawn_blocking(move || while self.recover_chunk() {});
    }

    /// Returns false if nothing waits, and then this thread is no longer counted.
    fn recover_chunk(&self) -> bool {
        let (sender, mut pending) = (&self.0, self.0.pending.lock());
        let chunk = pending.take_unrecovered(CHUNK);
        if chunk.is_empty() {
            pending.recoverers -= 1;
            return false;
        }
        drop(pending);

        let signer = |tx: &Transaction| recover_signer(tx.envelope.signature(), tx.envelope.signature_hash());
        let signers: Vec<_> = chunk.iter().map(signer).collect();
        let mut pending = sender.pending.lock();
        chunk
            .iter()
            .zip(signers)
            .for_each(|(transaction, signer)| pending.recovered(transaction.hash, signer));
        drop(pending);
        sender.queued.notify_one();
        true
    }
}
