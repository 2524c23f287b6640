//! The room for nonces that came early. Sending them costs nothing, so they get only a part of the pool.

use super::{Account, Pool, Ticket, Wait};
use crate::pending::{Pending, Sender};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

/// About 65,000 usual transactions. That is at most a quarter of this pool, and of what a gateway can hold.
pub const EARLY_BYTES: usize = 64 << 20;

/// The senders that wait for a nonce.
#[derive(Default)]
pub(super) struct Early {
    /// Each account's bytes, and its senders by theirs.
    accounts: BTreeMap<Account, (usize, BTreeSet<(usize, Sender)>)>,
    by_bytes: BTreeSet<(usize, Account)>,
    /// Those whose balance has not been looked at.
    unchecked: BTreeSet<Sender>,
    bytes: usize,
    /// The transactions that [came early](Pending::came_early), whatever their senders wait for now.
    pub transactions: usize,
}

impl Early {
    pub fn count(&mut self, pending: &mut Pending) {
        self.transactions += usize::from(!std::mem::replace(&mut pending.came_early, true));
        pending.stop_clock();
    }

    pub fn add(&mut self, sender: Sender, bytes: usize) {
        let (total, senders) = self.accounts.entry(sender.account()).or_default();
        self.by_bytes.remove(&(*total, sender.account()));
        *total += bytes;
        self.by_bytes.insert((*total, sender.account()));
        senders.insert((bytes, sender));
        self.unchecked.insert(sender);
        self.bytes += bytes;
    }

    pub fn remove(&mut self, sender: Sender, bytes: usize) {
        let (total, senders) = self.accounts.get_mut(&sender.account()).expect("it was added");
        self.by_bytes.remove(&(*total, sender.account()));
        *total -= bytes;
        senders.remove(&(bytes, sender));
        if senders.is_empty() {
            self.accounts.remove(&sender.account());
        } else {
            self.by_bytes.insert((*total, sender.account()));
        }
        self.unchecked.remove(&sender);
        self.bytes -= bytes;
    }

    /// The sender that takes the most room, of the account that does.
    fn greediest(&self) -> Option<(usize, Sender)> {
        self.accounts[&self.by_bytes.last()?.1].1.last().copied()
    }

    /// Changes a sender's `bytes`.
    pub fn resize(&mut self, sender: Sender, bytes: &mut usize, to: usize) {
        self.remove(sender, std::mem::replace(bytes, to));
        self.add(sender, to);
    }
}

impl Pool {
    /// How many of its transactions have waited for an earlier nonce. They count during their senders' turns too.
    pub fn came_early(&self) -> usize {
        self.early.transactions
    }

    /// Ends the waits for nonces that a frame has used. See [`Summary::nonces`](crate::turns::Summary::nonces).
    pub fn note_nonces(&mut self, nonces: &[(Sender, u64)], now: Instant) {
        if self.early.by_bytes.is_empty() {
            return;
        }
        for &(sender, next) in nonces {
            if let Some(queue) = self.queues.get_mut(&sender)
                && matches!(queue.wait, Wait::Nonce(_))
                && queue.transactions[0].nonce <= next
            {
                queue.transactions[0].postpone(now);
                let number = queue.ticket;
                self.resume(Ticket { number, sender });
            }
        }
    }

    /// Removes the early nonces that do not fit. Private keys cost nothing, so senders that cannot pay for their first go
    /// before any other. After that it is each time the highest, of the account that takes the most room.
    pub fn evict_early_excess(&mut self, can_pay: impl Fn(&Pending) -> bool) -> Vec<Pending> {
        let mut evicted = Vec::new();
        while self.early.bytes > EARLY_BYTES
            && let Some(sender) = self.early.unchecked.pop_first()
        {
            let queue = &self.queues[&sender];
            if !can_pay(&queue.transactions[0]) {
                evicted.extend(self.evict(Ticket { number: queue.ticket, sender }));
            }
        }
        while self.early.bytes > EARLY_BYTES
            && let Some((held, sender)) = self.early.greediest()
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
