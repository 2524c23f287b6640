//! Transactions that wait to be executed. No I/O.
//!
//! Each [`Sender`], which is one sequence of nonces, has a queue in nonce order, and stands in the [line](flotilla_lanes) of its first transaction.
//! A line gives its transactions in order of arrival. A sender that has to wait for keys or an earlier nonce steps out.
//! Every change of state gives the sender a new [`Ticket`], so stale places in line are simply skipped.

mod convoy;
mod early;
mod exits;
mod expiry;
mod fit;
mod late;
#[cfg(test)]
mod load_tests;
mod offer;
mod redo;
#[cfg(test)]
mod tests;

pub use late::is_chasing;
pub use offer::{FRAME_TRANSACTIONS, MAX_FETCH_ROUNDS, Offer};

use crate::{
    lobby::Delay,
    pending::{Pending, Sender},
};
use alloy_primitives::Address;
use flotilla_lanes::{Lines, Tuning};
use flotilla_protocol::{
    Chain,
    rpc::builder::{Lane, LineId},
};
use foldhash::HashMap;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque, hash_map::Entry},
    time::{Duration, Instant},
};

/// The most transactions that one account may have waiting under its own nonces, and under all its nonce keys together.
/// They count apart, so that no key can keep a bridge's exit out.
pub const SENDER_LIMIT: usize = 16_384;
/// How long a nonce that came early waits for the ones before it. A gateway may then offer it again.
pub const EARLY_NONCE_WAIT: Duration = Duration::from_secs(5);

/// Its senders share a balance, and so its room here.
type Account = (Chain, Address);

/// A sender's place in one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    number: u64,
    sender: Sender,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wait {
    Turn(LineId),
    /// For this many keys, since then.
    Keys(usize, Instant),
    /// With the bytes that the queue takes.
    Nonce(usize),
    Redo,
    Convoy,
}

struct Queue {
    /// In ascending order of nonce, and never empty.
    transactions: VecDeque<Pending>,
    ticket: u64,
    wait: Wait,
}

/// The senders in one line.
#[derive(Default)]
pub struct Senders {
    /// Those that have had a turn and were kept waiting. They go before `fresh` ones.
    resumed: VecDeque<Ticket>,
    fresh: VecDeque<Ticket>,
    /// Those that had more than one turn could take. They share a part of each frame.
    continuing: VecDeque<Ticket>,
    /// Turns since the last one of a `continuing` sender.
    passed: usize,
}

pub struct Pool {
    queues: HashMap<Sender, Queue>,
    /// How many transactions each has under nonce keys.
    keyed: HashMap<Account, usize>,
    /// They count the transactions that wait only for their turn.
    pub lines: Lines<Senders>,
    /// When to stop waiting for a missing nonce.
    nonce_waits: BinaryHeap<Reverse<(Instant, Ticket)>>,
    redo: redo::RedoWaits,
    convoys: BTreeMap<Lane, convoy::Convoy>,
    early: early::Early,
    expiries: expiry::Expiries,
    /// The [network's](crate::clock), as of this step. It judges expiries.
    pub time: std::time::Duration,
    fits: fit::Fits,
    /// Emptied queues. The allocator would give memory that another core has just freed.
    spare: Vec<VecDeque<Pending>>,
    /// How many offers are out.
    offers: usize,
    tickets: u64,
    arrivals: u64,
    len: usize,
    bytes: usize,
}

#[cfg(test)]
impl Default for Pool {
    fn default() -> Self {
        Self::new(Tuning::default())
    }
}

impl Pool {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            queues: HashMap::default(),
            keyed: HashMap::default(),
            lines: Lines::new(tuning),
            nonce_waits: BinaryHeap::new(),
            redo: Default::default(),
            convoys: BTreeMap::new(),
            early: Default::default(),
            expiries: Default::default(),
            time: Default::default(),
            fits: Default::default(),
            spare: Vec::new(),
            offers: 0,
            tickets: 0,
            arrivals: 0,
            len: 0,
            bytes: 0,
        }
    }
}

/// How a transaction stands to its sender's waiting ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    /// One of them has its nonce.
    Occupied,
    /// Some of them need it to go first.
    FillsGap,
    Last,
}

impl Pool {
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many transactions wait only for their turn.
    pub fn runnable(&self) -> usize {
        self.lines.waiting()
    }

    pub fn has_work(&self) -> bool {
        self.runnable() > 0
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn fit(&self, pending: &Pending) -> Fit {
        let Some(queue) = self.queues.get(&pending.sender()) else { return Fit::Last };
        match queue.search(pending.nonce) {
            Ok(_) => Fit::Occupied,
            Err(ahead) if ahead == queue.transactions.len() => Fit::Last,
            Err(_) => Fit::FillsGap,
        }
    }

    /// Whether so many transactions count towards this sender's [limit](SENDER_LIMIT).
    pub fn has_waiting(&self, sender: Sender, count: usize) -> bool {
        let waiting = || match sender.is_keyed() {
            true => self.keyed.get(&sender.account()).copied(),
            false => self.queues.get(&sender).map(|queue| queue.transactions.len()),
        };
        self.len >= count && waiting() >= Some(count)
    }

    /// Gives it a place in the order of arrival, unless it has one.
    pub fn number(&mut self, pending: &mut Pending) {
        if pending.place == 0 {
            self.arrivals += 1;
            pending.place = self.arrivals;
        }
    }

    /// Adds a transaction, or merges it with its copy. Gives it back if another has its nonce.
    #[allow(clippy::result_large_err, reason = "it is the argument")]
    pub fn insert(&mut self, mut pending: Pending) -> Result<(), Pending> {
        self.number(&mut pending);
        pending.came_early = false;
        let (sender, bytes) = (pending.sender(), pending.bytes());
        self.lines.arrive(pending.lane, pending.gas_limit.into());
        match self.queues.get_mut(&sender) {
            None => {
                let mut transactions = self.spare.pop().unwrap_or_else(|| VecDeque::with_capacity(1));
                self.expiries.add(&pending);
                transactions.push_back(pending);
                let (ticket, line) = self.line_up(sender, transactions);
                line.fresh.push_back(ticket);
            }
            Some(queue) => match queue.search(pending.nonce) {
                Ok(place) => {
                    let held = &mut queue.transactions[place];
                    self.expiries.remove(held);
                    let merged = held.merge(pending);
                    self.expiries.add(held);
                    return merged;
                }
                Err(place) => {
                    self.expiries.add(&pending);
                    // It cannot begin while a long call runs.
                    match place > 0 && queue.transactions[0].is_long {
                        true => pending.stop_clock(),
                        false => {
                            pending.wait(if queue.wait == Wait::Redo { Delay::Redo } else { Delay::Turn })
                        }
                    }
                    queue.transactions.insert(place, pending);
                    if let Wait::Nonce(held) = &mut queue.wait {
                        self.early.resize(sender, held, *held + bytes);
                        if place > 0 {
                            self.early.count(&mut queue.transactions[place]);
                        }
                    }
                    if let Wait::Turn(line) = queue.wait {
                        self.lines.join(line, 1);
                    } else if place == 0 {
                        let ticket = Ticket { number: queue.ticket, sender };
                        self.resume(ticket);
                    }
                }
            },
        }
        if sender.is_keyed() {
            *self.keyed.entry(sender.account()).or_default() += 1;
        }
        self.len += 1;
        self.bytes += bytes;
        Ok(())
    }

    /// Moves a sender to the front of its line, whatever it waited for.
    pub fn put_first(&mut self, sender: Sender) {
        let ticket = self.queues.get(&sender).map(|queue| Ticket { number: queue.ticket, sender });
        if let Some(mut transactions) = ticket.and_then(|ticket| self.unseat(ticket)) {
            transactions[0].place = 0;
            let (ticket, line) = self.line_up(sender, transactions);
            line.resumed.push_front(ticket);
        }
    }

    /// Notes that one of the things that a sender waits for has come.
    pub fn answer(&mut self, ticket: Ticket) {
        let queue = self.queues.get_mut(&ticket.sender).filter(|queue| queue.ticket == ticket.number);
        match queue.map(|queue| &mut queue.wait) {
            Some(Wait::Keys(1, _)) => self.resume(ticket),
            Some(Wait::Keys(left, _)) => *left -= 1,
            _ => {}
        }
    }

    fn queue(&self, ticket: Ticket) -> Option<&Queue> {
        self.queues.get(&ticket.sender).filter(|queue| queue.ticket == ticket.number)
    }

    pub fn first(&self, ticket: Ticket) -> Option<&Pending> {
        self.queue(ticket).map(|queue| &queue.transactions[0])
    }

    /// The first transaction of a sender that one more answer would put back in line, unless others wait for it.
    pub fn awaiting_one_key(&self, ticket: Ticket) -> Option<&Pending> {
        let queue = self.queue(ticket).filter(|queue| matches!(queue.wait, Wait::Keys(1, _)))?;
        Some(&queue.transactions[0]).filter(|first| !self.convoys.contains_key(&first.lane))
    }

    /// Has such a sender wait for another key instead.
    pub fn skip_turn(&mut self, ticket: Ticket, now: Instant) {
        let senders = self.queues.len();
        let queue = self.queues.get_mut(&ticket.sender).filter(|queue| queue.ticket == ticket.number);
        let Some(queue) = queue else { return };
        assert!(matches!(queue.wait, Wait::Keys(1, _)), "it would lose an answer");
        queue.wait = Wait::Keys(1, now);
        queue.transactions[0].skipped_turns = queue.transactions[0].skipped_turns.saturating_add(1);
        queue.note_wait(senders);
    }

    /// Removes all of a sender's transactions, since none could run without the first.
    pub fn evict(&mut self, ticket: Ticket) -> VecDeque<Pending> {
        let transactions = self.unseat(ticket).unwrap_or_default();
        transactions.iter().for_each(|pending| self.forget(pending));
        transactions
    }

    pub fn evict_all(&mut self) -> Vec<Pending> {
        let tickets = self.queues.iter().map(|(&sender, queue)| Ticket { number: queue.ticket, sender });
        tickets.collect::<Vec<_>>().into_iter().flat_map(|ticket| self.evict(ticket)).collect()
    }

    /// Keeps the lines' time, and ends the waits for nonces that have gone on too long.
    pub fn expire(&mut self, now: Instant) {
        self.lines.tick(now);
        self.release_convoys();
        // A table that a backlog has left huge would cost a cache miss at every use.
        if self.queues.capacity() > 8 * self.queues.len().max(FRAME_TRANSACTIONS) {
            self.queues.shrink_to(2 * self.queues.len().max(FRAME_TRANSACTIONS));
        }
        // One more turn decides, because a redo or an authorization may have closed the gap meanwhile.
        while let Some(&Reverse((_, ticket))) = self.nonce_waits.peek().filter(|first| first.0.0 <= now) {
            self.nonce_waits.pop();
            if let Some(queue) = self.queues.get_mut(&ticket.sender).filter(|it| it.ticket == ticket.number) {
                queue.transactions[0].postpone(now);
            }
            self.resume(ticket);
        }
    }

    fn resume(&mut self, ticket: Ticket) {
        if let Some(transactions) = self.unseat(ticket) {
            let (ticket, line) = self.line_up(ticket.sender, transactions);
            line.resumed.push_back(ticket);
        }
    }

    /// Seats a sender that waits only for its turn. The caller gives it a place in the line that is returned.
    fn line_up(&mut self, sender: Sender, transactions: VecDeque<Pending>) -> (Ticket, &mut Senders) {
        let line = self.lines.line_of(transactions[0].lane);
        self.lines.join(line, transactions.len());
        (self.seat(sender, transactions, Wait::Turn(line)), self.lines.queue(line))
    }

    fn seat(&mut self, sender: Sender, transactions: VecDeque<Pending>, wait: Wait) -> Ticket {
        self.tickets += 1;
        let mut queue = Queue { transactions, ticket: self.tickets, wait };
        queue.note_wait(self.queues.len() + 1);
        let seated = self.queues.insert(sender, queue);
        assert!(seated.is_none(), "a sender has one queue");
        Ticket { number: self.tickets, sender }
    }

    fn unseat(&mut self, ticket: Ticket) -> Option<VecDeque<Pending>> {
        let Entry::Occupied(entry) = self.queues.entry(ticket.sender) else {
            return None;
        };
        let queue = (entry.get().ticket == ticket.number).then(|| entry.remove())?;
        match queue.wait {
            Wait::Turn(line) => self.lines.leave(line, queue.transactions.len()),
            Wait::Nonce(bytes) => self.early.remove(ticket.sender, bytes),
            Wait::Keys(..) | Wait::Redo | Wait::Convoy => {}
        }
        Some(queue.transactions)
    }

    fn forget(&mut self, pending: &Pending) {
        self.expiries.remove(pending);
        if pending.sender().is_keyed()
            && let Entry::Occupied(mut count) = self.keyed.entry(pending.sender().account())
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        self.early.transactions -= usize::from(pending.came_early);
        self.len -= 1;
        self.bytes -= pending.bytes();
    }
}

impl Queue {
    fn search(&self, nonce: u64) -> Result<usize, usize> {
        if self.transactions.back().is_some_and(|last| last.nonce < nonce) {
            return Err(self.transactions.len());
        }
        self.transactions.binary_search_by_key(&nonce, |pending| pending.nonce)
    }
}
