//! Keeping a signer's new transactions behind its revoked ones.

use super::{Pool, Ticket, Wait};
use crate::{
    pending::{Pending, Sender},
    redo::{Claims, Hold},
};
use alloy_primitives::Address;
use foldhash::HashMap;
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque, hash_map::Entry},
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
        self.claimed.claims = claims;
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
                Entry::Occupied(held) => held.remove().1.into_iter().for_each(|ticket| self.resume(ticket)),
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
            self.resume(ticket);
        }
    }

    /// Removes the transactions of the senders that wait for the redo.
    pub fn evict_claimed(&mut self) -> Vec<Pending> {
        let parked = std::mem::take(&mut self.claimed.parked);
        parked.into_iter().flat_map(|Reverse((_, ticket))| self.evict(ticket)).collect()
    }

    pub(super) fn waits_for_redo(&self, pending: &Pending) -> bool {
        self.claimed.until(pending) > self.claimed.cursor
    }

    /// The transactions of a sender whose turn has come, unless it must wait for the redo or is past its deadline.
    pub(super) fn take_turn(&mut self, ticket: Ticket) -> Option<VecDeque<Pending>> {
        let transactions = self.unseat(ticket)?;
        let until = self.claimed.until(&transactions[0]);
        if until > self.claimed.cursor {
            self.park(ticket.sender, transactions, until);
        } else if self.deadline.has_passed(&transactions[0]) {
            self.seat(ticket.sender, transactions, Wait::Refusal);
        } else {
            return Some(transactions);
        }
        None
    }

    /// Has a sender that waits for keys wait for the redo's cursor instead.
    pub fn await_redo(&mut self, ticket: Ticket, until: u64) {
        let Some(mut transactions) = self.unseat(ticket) else { return };
        transactions[0].fetch_rounds = transactions[0].fetch_rounds.saturating_sub(1);
        // If the redo has passed that place, what is owed there has stepped out.
        let until = if until > self.claimed.cursor { until } else { u64::MAX };
        self.park(ticket.sender, transactions, until);
    }

    fn park(&mut self, sender: Sender, transactions: VecDeque<Pending>, until: u64) {
        let ticket = self.seat(sender, transactions, Wait::Redo);
        self.claimed.parked.push(Reverse((until, ticket)));
        self.claimed.held.get_mut(&ticket.sender.1).into_iter().for_each(|held| held.1.push(ticket));
    }
}
