//! The queue of transactions whose signatures are yet to be checked. No I/O.
//!
//! It takes a burst whole. But a queue that stays long only adds delay, so once it has not emptied for a while
//! it turns arrivals away whenever its oldest has waited too long.

use crate::limits;
use flotilla_protocol::Transaction;
use std::{collections::VecDeque, time::Instant};

#[derive(Default)]
pub struct Intake {
    queue: VecDeque<(Instant, Transaction)>,
    /// When the queue last stopped being empty.
    busy_since: Option<Instant>,
}

impl Intake {
    pub fn has_room(&self, now: Instant) -> bool {
        let Some(((oldest, _), busy_since)) = self.queue.front().zip(self.busy_since) else { return true };
        let is_standing = now - busy_since > limits::INTAKE_BURST && now - *oldest > limits::INTAKE_WAIT;
        !is_standing && self.queue.len() < limits::INTAKE_TRANSACTIONS
    }

    pub fn push(&mut self, transaction: Transaction, now: Instant) {
        if self.queue.is_empty() {
            self.busy_since = Some(now);
        }
        self.queue.push_back((now, transaction));
    }

    pub fn take(&mut self, most: usize) -> Vec<Transaction> {
        self.queue.drain(..most.min(self.queue.len())).map(|(_, transaction)| transaction).collect()
    }
}
