//! The senders that wait for a redo to get past the keys that they need.

use super::{Pool, Ticket, Wait};
use crate::{
    pending::{Pending, Sender},
    redo::OwedKeys,
};
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    sync::Arc,
};

#[derive(Default)]
pub(super) struct RedoWaits {
    /// `None` if there is no redo, or its keys are not known yet.
    owed: Option<Arc<OwedKeys>>,
    cursor: u64,
    /// The cursor at which the slot that is being redone ends.
    slot_end: u64,
    /// With the cursor that each waits for.
    parked: BinaryHeap<Reverse<(u64, Ticket)>>,
}

impl RedoWaits {
    /// The cursor that it is known to wait for without running it.
    fn until(&self, pending: &Pending) -> u64 {
        self.owed.as_ref().map_or(0, |owed| owed.signer_until(pending.sender().signer))
    }
}

impl Pool {
    pub fn owe(&mut self, owed: OwedKeys, cursor: u64) {
        self.redo.owed = Some(owed.into());
        self.redo_reached(cursor);
    }

    /// Senders that waited for the redo get back in line. Gives the keys that were owed, for another thread to free.
    pub fn end_redo(&mut self) -> Option<Arc<OwedKeys>> {
        self.redo_reached(u64::MAX);
        std::mem::take(&mut self.redo).owed
    }

    pub fn owed(&self) -> Option<&Arc<OwedKeys>> {
        self.redo.owed.as_ref()
    }

    /// No frame may be out.
    pub fn owed_mut(&mut self) -> Option<&mut OwedKeys> {
        self.redo.owed.as_mut().map(|owed| Arc::get_mut(owed).expect("a worker lets go before it reports"))
    }

    pub fn redo_reached(&mut self, cursor: u64) {
        self.redo.cursor = cursor.max(self.redo.cursor);
        while let Some(&Reverse((_, ticket))) = self.redo.parked.peek().filter(|first| first.0.0 <= cursor) {
            self.redo.parked.pop();
            self.resume(ticket);
        }
    }

    /// At most so many transactions wait for the redo.
    pub fn behind_redo(&self) -> usize {
        if self.redo.parked.is_empty() {
            0
        } else {
            self.len.saturating_sub(self.runnable() + self.came_early())
        }
    }

    /// Removes the transactions of the senders that wait for the redo.
    pub fn evict_behind_redo(&mut self) -> Vec<Pending> {
        let parked = std::mem::take(&mut self.redo.parked);
        parked.into_iter().flat_map(|Reverse((_, ticket))| self.evict(ticket)).collect()
    }

    pub(super) fn waits_for_redo(&self, pending: &Pending) -> bool {
        self.redo.until(pending) > self.redo.cursor
    }

    /// The transactions of a sender whose turn has come, unless it must wait for the redo.
    pub(super) fn take_turn(&mut self, ticket: Ticket) -> Option<VecDeque<Pending>> {
        let transactions = self.unseat(ticket)?;
        let until = self.redo.until(&transactions[0]);
        if until <= self.redo.cursor {
            return Some(transactions);
        }
        self.park(ticket.sender, transactions, until);
        None
    }

    /// Has a sender that waits for keys wait for the redo's cursor instead.
    pub fn await_redo(&mut self, ticket: Ticket, until: u64) {
        let Some(mut transactions) = self.unseat(ticket) else { return };
        transactions[0].fetch_rounds = transactions[0].fetch_rounds.saturating_sub(1);
        self.park(ticket.sender, transactions, until);
    }

    pub fn redo_slot_ends_at(&mut self, cursor: u64) {
        self.redo.slot_end = cursor;
    }

    pub(super) fn await_next_slot(&mut self, sender: Sender, transactions: VecDeque<Pending>) {
        self.park(sender, transactions, self.redo.slot_end);
    }

    fn park(&mut self, sender: Sender, transactions: VecDeque<Pending>, until: u64) {
        assert!(until > self.redo.cursor, "nothing would end the wait");
        let ticket = self.seat(sender, transactions, Wait::Redo);
        self.redo.parked.push(Reverse((until, ticket)));
    }
}
