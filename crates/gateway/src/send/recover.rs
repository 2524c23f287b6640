//! Signature recovery, the largest cost of a send.
//!
//! A thread that is started keeps going until nothing waits, and another is started for each chunk that piles up.
//! So under load the threads seldom sleep, and signatures are recovered while a batch for the builder gathers.
//!
//! The threads give way to those that read sockets. When cores run short, the backlog must form in the intake, which
//! refuses its excess, and not among unread requests, where nothing sees it.

use super::{Sender, pending::Pending};
use flotilla_protocol::{Transaction, recover_signer};
use std::sync::{Arc, LazyLock};
use tokio::runtime::{Builder, Runtime};

/// About 1.5 ms of work.
const CHUNK: usize = 32;
const NICENESS: i32 = 8;

/// Only its blocking pool is used. It is apart from the node's, because a thread cannot regain its priority.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let give_way = || _ = rustix::process::nice(NICENESS);
    let threads = Builder::new_current_thread().thread_name("recover").on_thread_start(give_way).build();
    threads.expect("it has no drivers to fail")
});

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
        THREADS.spawn_blocking(move || while self.recover_chunk() {});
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
