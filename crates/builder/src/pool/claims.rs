//! Keeping a signer's new transactions behind its revoked ones.

use super::{Pool, Ticket, Wait};
use crate::{
    pending::Pending,
    redo::{Claims, Hold},
};
use alloy_primitives::Address;
use foldhash::HashMap;
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque, hash_map::Entry},
    time::{Duration, Instant},
};

/// The senders that wait for a redo.
#[derive(Default)]
pub(super) struct Claimed {
    claims: Claims,
    cursor: u64,
    /// For each signer, how many of its transactions have stepped out before that cursor, and who waits for them.
    held: HashMap<Address, (usize, Vec<Ticket>)>,
    /// With the cursor that each waits for.
    parked: BinaryHeap<Reverse<(u64, Ticket)>>,
    /// Those of them whose first deadline is yet to come, in the order in which they came.
    oldest: VecDeque<(u64, Ticket)>,
    /// Where the redo was first seen, and when.
    started: Option<(u64, Instant)>,
}

impl Claimed {
    /// The cursor that it waits for. No cursor tells when a transaction that has stepped out is dealt with.
    fn until(&self, pending: &Pending) -> u64 {
        let is_held = !self.held.is_empty()
            && (pending.has_authorizations || self.held.contains_key(&pending.sender().1));
        if is_held { u64::MAX } else { self.claims.until(pending) }
    }
}

impl Pool {
    pub fn claim(&mut self, claims: Claims, cursor: u64) {
        (self.claimed.claims, self.claimed.started) = (claims, None);
        self.redo_reached(cursor);
    }

    /// Senders that waited for the redo get back in line.
    pub fn end_claims(&mut self) {
        self.redo_reached(u64::MAX);
        self.claimed = Claimed::default();
    }

    pub fn hold(&mut self, hold: Hold) {
        match hold {
            Hold::Begin(signer) => self.claimed.held.entry(signer).or_default().0 += 1,
            Hold::End(signer) => match self.claimed.held.entry(signer) {
                Entry::Occupied(mut held) if held.get().0 > 1 => held.get_mut().0 -= 1,
                Entry::Occupied(held) => held.remove().1.into_iter().for_each(|ticket| self.unpark(ticket)),
                Entry::Vacant(_) => {}
            },
        }
    }

    pub fn claims(&self) -> &Claims {
        &self.claimed.claims
    }

    pub fn redo_reached(&mut self, cursor: u64) {
        self.claimed.cursor = cursor.max(self.claimed.cursor);
        while let Some(&Reverse((_, ticket))) = self.claimed.parked.peek().filter(|first| first.0.0 <= cursor)
        {
            self.claimed.parked.pop();
            self.unpark(ticket);
        }
    }

    fn unpark(&mut self, ticket: Ticket) {
        if let Some(queue) = self.queues.get_mut(&ticket.sender).filter(|it| it.ticket == ticket.number) {
            queue.transactions.iter_mut().for_each(|pending| pending.is_spared = true);
        }
        self.resume(ticket);
    }

    /// Removes the transactions of the senders that wait for the redo.
    pub fn evict_claimed(&mut self) -> Vec<Pending> {
        let parked = std::mem::take(&mut self.claimed.parked);
        parked.into_iter().flat_map(|Reverse((_, ticket))| self.evict(ticket)).collect()
    }

    /// Likewise for those that are past their `deadline`, unless at its present speed the redo will reach them before
    /// they have waited for `longest`.
    pub fn evict_late_claimed(
        &mut self,
        deadline: Duration,
        longest: Duration,
        now: Instant,
    ) -> Vec<Pending> {
        let (cursor, mut late) = (self.claimed.cursor, Vec::new());
        let (first, started) = *self.claimed.started.get_or_insert((cursor, now));
        let reach =
            (cursor - first) as f64 * longest.saturating_sub(deadline).div_duration_f64(now - started);
        let Some(cutoff) = now.checked_sub(deadline) else { return late };
        while let Some(&(until, ticket)) =
            self.claimed.oldest.front().filter(|it| self.is_late_or_stale(it.1, cutoff))
        {
            self.claimed.oldest.pop_front();
            // A redo that has yet to start has no speed.
            if cursor > first && until.saturating_sub(cursor) as f64 > reach {
                late.extend(self.evict(ticket));
            }
        }
        late
    }

    pub(super) fn waits_for_redo(&self, pending: &Pending) -> bool {
        self.claimed.until(pending) > self.claimed.cursor
    }

    /// The transactions of a sender whose turn has come, unless it must wait for the redo.
    pub(super) fn take_turn(&mut self, ticket: Ticket) -> Option<VecDeque<Pending>> {
        let mut transactions = self.unseat(ticket)?;
        let until = self.claimed.until(&transactions[0]);
        if until <= self.claimed.cursor {
            return Some(transactions);
        }
        transactions[0].is_spared = false;
        let ticket = self.seat(ticket.sender, transactions, Wait::Redo);
        self.claimed.oldest.push_back((until, ticket));
        self.claimed.parked.push(Reverse((until, ticket)));
        self.claimed.held.get_mut(&ticket.sender.1).into_iter().for_each(|held| held.1.push(ticket));
        None
    }
}
