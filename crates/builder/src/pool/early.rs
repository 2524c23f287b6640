//! The room for nonces that came early. Sending them costs nothing, so they get only a part of the pool.

use super::{Pool, Ticket, Wait};
use crate::pending::{Pending, Sender};
use std::collections::BTreeSet;

/// About 65,000 usual transactions. That is at most a quarter of this pool, and of what a gateway can hold.
pub const EARLY_BYTES: usize = 64 << 20;

/// The senders that wait for a nonce.
#[derive(Default)]
pub(super) struct Early {
    by_bytes: BTreeSet<(usize, Sender)>,
    bytes: usize,
}

impl Early {
    pub fn add(&mut self, sender: Sender, bytes: usize) {
        self.by_bytes.insert((bytes, sender));
        self.bytes += bytes;
    }

    pub fn remove(&mut self, sender: Sender, bytes: usize) {
        self.by_bytes.remove(&(bytes, sender));
        self.bytes -= bytes;
    }

    /// Changes a sender's `bytes`.
    pub fn resize(&mut self, sender: Sender, bytes: &mut usize, to: usize) {
        self.remove(sender, std::mem::replace(bytes, to));
        self.add(sender, to);
    }
}

impl Pool {
    /// Removes the early nonces that do not fit: each time the highest, of the sender that takes the most room.
    pub fn evict_early_excess(&mut self) -> Vec<Pending> {
        let mut evicted = Vec::new();
        while self.early.bytes > EARLY_BYTES
            && let Some(&(held, sender)) = self.early.by_bytes.last()
        {
            let queue = self.queues.get_mut(&sender).expect("an early sender has a queue");
            if let Wait::Nonce(bytes) = &mut queue.wait
                && queue.transactions.len() > 1
                && let Some(highest) = queue.transactions.pop_back()
            {
                self.early.resize(sender, bytes, held - highest.bytes());
                self.forget(&highest);
                evicted.push(highest);
            } else {
                let number = queue.ticket;
                evicted.extend(self.evict(Ticket { number, sender }));
            }
        }
        evicted
    }
}
