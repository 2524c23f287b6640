//! Keeping a signer's new transactions behind its revoked ones.

use super::{Pool, Ticket, Wait};
use crate::{pending::Pending, redo::Claims};
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    time::Instant,
};

/// The senders that wait for a redo.
#[derive(Default)]
pub(super) struct Claimed {
    claims: Claims,
    cursor: u64,
    /// With the cursor that each waits for.
    parked: BinaryHeap<Reverse<(u64, Ticket)>>,
    /// Those of them that have deadlines, in the order in which they came.
    oldest: VecDeque<Ticket>,
}

impl Pool {
    /// Replaces the claims. Senders that waited for the old ones get back in line.
    pub fn claim(&mut self, claims: Claims, cursor: u64) {
        self.redo_reached(u64::MAX);
        self.claimed = Claimed { claims, cursor, ..Claimed::default() };
    }

    pub fn claims(&self) -> &Claims {
        &self.claimed.claims
    }

    pub fn redo_reached(&mut self, cursor: u64) {
        self.claimed.cursor = cursor;
        while let Some(&Reverse((_, ticket))) = self.claimed.parked.peek().filter(|first| first.0.0 <= cursor)
        {
            self.claimed.parked.pop();
            self.resume(ticket);
        }
    }

    /// Removes the transactions of the senders that wait for the redo.
    pub fn evict_claimed(&mut self) -> Vec<Pending> {
        let parked = std::mem::take(&mut self.claimed.parked);
        parked.into_iter().flat_map(|Reverse((_, ticket))| self.evict(ticket)).collect()
    }

    /// Likewise for those that have waited since `cutoff`.
    pub fn evict_late_claimed(&mut self, cutoff: Instant) -> Vec<Pending> {
        let mut late = Vec::new();
        while let Some(&ticket) = self.claimed.oldest.front().filter(|it| self.is_late_or_stale(**it, cutoff))
        {
            self.claimed.oldest.pop_front();
            late.extend(self.evict(ticket));
        }
        late
    }

    pub(super) fn waits_for_redo(&self, pending: &Pending) -> bool {
        self.claimed.claims.until(pending) > self.claimed.cursor
    }

    /// The transactions of a sender whose turn has come, unless it must wait for the redo.
    pub(super) fn take_turn(&mut self, ticket: Ticket) -> Option<VecDeque<Pending>> {
        let transactions = self.unseat(ticket)?;
        let until = self.claimed.claims.until(&transactions[0]);
        if until <= self.claimed.cursor {
            return Some(transactions);
        }
        let has_deadline = transactions[0].since.is_some();
        let ticket = self.seat(ticket.sender, transactions, Wait::Redo);
        self.claimed.oldest.extend(has_deadline.then_some(ticket));
        self.claimed.parked.push(Reverse((until, ticket)));
        None
    }
}
