//! Signature recovery, the largest cost of a send.

use super::Sender;
use flotilla_protocol::{Transaction, recover_signer};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::Semaphore;

/// About 4 ms of work.
const CHUNK: usize = 96;
/// Each chunk wakes several threads here and in the builder, and a wake-up can cost as much as a signature.
/// So after starting one that is not full, arrivals gather for this long.
const GATHER: Duration = Duration::from_millis(3);

impl Sender {
    pub(super) async fn recover_signers(self: Arc<Self>) -> Infallible {
        let threads = Arc::new(Semaphore::new(self.node.spec.threads.max(1)));
        loop {
            let turn = threads.clone().acquire_owned().await.expect("the semaphore is never closed");
            let chunk = self.pending.lock().take_unrecovered(CHUNK);
            let taken = chunk.len();
            if taken == 0 {
                self.admitted.notified().await;
                continue;
            }
            let sender = self.clone();
            tokio::task::spawn_blocking(move || {
                sender.recover(&chunk);
                drop(turn);
            });
            if taken < CHUNK {
                tokio::time::sleep(GATHER).await;
            }
        }
    }

    fn recover(&self, chunk: &[Transaction]) {
        let signer = |tx: &Transaction| recover_signer(tx.envelope.signature(), tx.envelope.signature_hash());
        let signers: Vec<_> = chunk.iter().map(signer).collect();
        let mut pending = self.pending.lock();
        chunk
            .iter()
            .zip(signers)
            .for_each(|(transaction, signer)| pending.recovered(transaction.hash, signer));
        drop(pending);
        self.queued.notify_one();
    }
}
