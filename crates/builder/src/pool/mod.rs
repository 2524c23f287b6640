//! Transactions that wait to be executed. No I/O.
//!
//! Each sender has a queue in nonce order. Senders take turns in order of arrival, and one whose first
//! transaction has to wait (for keys, an earlier nonce or a throttled contract) steps out of line.
//! Every change of state gives the sender a new [`Ticket`], so stale places in line are simply skipped.

mod offer;
#[cfg(test)]
mod tests;

pub use offer::{FRAME_BYTES, FRAME_TRANSACTIONS};

use crate::pending::{Pending, Sender};
use alloy_primitives::Address;
use flotilla_protocol::{Chain, Refusal};
use foldhash::HashMap;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    time::{Duration, Instant},
};

/// The most transactions that one sender may have waiting.
pub const SENDER_LIMIT: usize = 16_384;
/// How long a nonce that came early waits for the ones before it.
pub const EARLY_NONCE_WAIT: Duration = Duration::from_secs(5);
/// How long a sender waits for a throttled contract. A refusal is due within 100 ms, the way here and back included.
const THROTTLE_WAIT: Duration = Duration::from_millis(60);
const THROTTLE_RETRY_AFTER: Duration = Duration::from_millis(250);

/// A sender's place in one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    number: u64,
    sender: Sender,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wait {
    Turn,
    /// For this many keys.
    Keys(usize),
    Nonce,
    Contract,
}

struct Queue {
    /// In ascending order of nonce, and never empty.
    transactions: VecDeque<Pending>,
    ticket: u64,
    wait: Wait,
}

#[derive(Default)]
pub struct Pool {
    queues: HashMap<Sender, Queue>,
    /// Senders that have had a turn and were kept waiting. They go before `fresh` ones.
    resumed: VecDeque<Ticket>,
    fresh: VecDeque<Ticket>,
    /// Senders that had more than one turn could take. They share a part of each frame.
    continuing: VecDeque<Ticket>,
    /// With the time since which each has been throttled.
    throttled: BTreeMap<(Chain, Address), VecDeque<(Ticket, Instant)>>,
    /// When to stop waiting for a missing nonce.
    deadlines: BinaryHeap<Reverse<(Instant, Ticket)>>,
    /// Turns since the last one of a `continuing` sender.
    passed: usize,
    tickets: u64,
    len: usize,
    runnable: usize,
    bytes: usize,
}

/// How a transaction stands to its sender's waiting ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    /// One of them has its nonce.
    Occupied,
    /// Some of them need it to go first.
    FillsGap,
    Last {
        ahead: usize,
    },
}

impl Pool {
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many transactions wait only for their turn.
    pub fn runnable(&self) -> usize {
        self.runnable
    }

    pub fn has_work(&self) -> bool {
        self.runnable > 0 || !self.throttled.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn fit(&self, pending: &Pending) -> Fit {
        let Some(queue) = self.queues.get(&pending.sender()) else { return Fit::Last { ahead: 0 } };
        match queue.search(pending.nonce) {
            Ok(_) => Fit::Occupied,
            Err(ahead) if ahead == queue.transactions.len() => Fit::Last { ahead },
            Err(_) => Fit::FillsGap,
        }
    }

    /// Adds a transaction, or merges it with its copy. Gives it back if another has its nonce.
    pub fn insert(&mut self, pending: Pending) -> Result<(), Pending> {
        let (sender, bytes) = (pending.sender(), pending.bytes());
        match self.queues.get_mut(&sender) {
            None => {
                let ticket = self.seat(sender, [pending].into(), Wait::Turn);
                self.fresh.push_back(ticket);
            }
            Some(queue) => match queue.search(pending.nonce) {
                Ok(place) => return queue.transactions[place].merge(pending),
                Err(place) => {
                    queue.transactions.insert(place, pending);
                    if queue.wait == Wait::Turn {
                        self.runnable += 1;
                    } else if place == 0 {
                        let ticket = Ticket { number: queue.ticket, sender };
                        self.resume(ticket);
                    }
                }
            },
        }
        self.len += 1;
        self.bytes += bytes;
        Ok(())
    }

    /// Notes that one of the things that a sender waits for has come.
    pub fn answer(&mut self, ticket: Ticket) {
        let queue = self.queues.get_mut(&ticket.sender).filter(|queue| queue.ticket == ticket.number);
        match queue.map(|queue| &mut queue.wait) {
            Some(Wait::Keys(1)) => self.resume(ticket),
            Some(Wait::Keys(left)) => *left -= 1,
            _ => {}
        }
    }

    /// Removes all of a sender's transactions, since none could run without the first.
    pub fn evict(&mut self, ticket: Ticket) -> VecDeque<Pending> {
        let transactions = self.unseat(ticket).unwrap_or_default();
        transactions.iter().for_each(|pending| self.forget(pending));
        transactions
    }

    /// Ends the waits that have gone on too long.
    pub fn expire(&mut self, now: Instant) -> Vec<(Pending, Refusal)> {
        // One more turn decides, because a redo or an authorization may have closed the gap meanwhile.
        while let Some(&Reverse((_, ticket))) = self.deadlines.peek().filter(|first| first.0.0 <= now) {
            self.deadlines.pop();
            self.resume(ticket);
        }
        let mut overdue = Vec::new();
        self.throttled.retain(|_, line| {
            let expired = line.iter().take_while(|(_, since)| now >= *since + THROTTLE_WAIT).count();
            overdue.extend(line.drain(..expired).map(|(ticket, _)| ticket));
            !line.is_empty()
        });
        let overloaded = crate::admission::overloaded(THROTTLE_RETRY_AFTER);
        let evicted = overdue.into_iter().flat_map(|ticket| self.evict(ticket));
        evicted.map(|pending| (pending, overloaded.clone())).collect()
    }

    fn resume(&mut self, ticket: Ticket) {
        if let Some(transactions) = self.unseat(ticket) {
            let ticket = self.seat(ticket.sender, transactions, Wait::Turn);
            self.resumed.push_back(ticket);
        }
    }

    fn seat(&mut self, sender: Sender, transactions: VecDeque<Pending>, wait: Wait) -> Ticket {
        self.tickets += 1;
        if wait == Wait::Turn {
            self.runnable += transactions.len();
        }
        self.queues.insert(sender, Queue { transactions, ticket: self.tickets, wait });
        Ticket { number: self.tickets, sender }
    }

    fn unseat(&mut self, ticket: Ticket) -> Option<VecDeque<Pending>> {
        let std::collections::hash_map::Entry::Occupied(entry) = self.queues.entry(ticket.sender) else {
            return None;
        };
        let queue = (entry.get().ticket == ticket.number).then(|| entry.remove())?;
        if queue.wait == Wait::Turn {
            self.runnable -= queue.transactions.len();
        }
        Some(queue.transactions)
    }

    fn forget(&mut self, pending: &Pending) {
        self.len -= 1;
        self.bytes -= pending.bytes();
    }
}

impl Queue {
    fn search(&self, nonce: u64) -> Result<usize, usize> {
        self.transactions.binary_search_by_key(&nonce, |pending| pending.nonce)
    }
}
