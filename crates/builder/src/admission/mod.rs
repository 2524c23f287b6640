//! Whether the pool has room for a new transaction. No I/O.
//!
//! This guards memory, and a log that takes no frames. Load is not refused here: gateways'
//! [windows](flotilla_lanes) refuse the excess before it costs anything.

use crate::{
    pending::{Pending, Sender},
    pool::{Fit, Pool, SENDER_LIMIT},
};
use flotilla_protocol::{Overload, Refusal, rpc::builder::Lane};
use foldhash::HashMap;
use std::time::{Duration, Instant};

#[cfg(test)]
mod tests;

/// What clients are told to wait. A refused nonce is remembered for between one and two of these.
pub const RETRY_AFTER: Duration = Duration::from_millis(250);
/// How long the pool's transactions wait for a log that takes no frames. That is over a slot, whose seal may open it.
const CLOSED_PATIENCE: Duration = Duration::from_secs(3);

pub struct Admission {
    memory_bytes: usize,
    /// Each sender's lowest nonce that was shed since `aged`, and in the period before.
    shed: [HashMap<Sender, u64>; 2],
    aged: Instant,
    closed_since: Option<Instant>,
}

impl Admission {
    pub fn new(memory_bytes: usize, now: Instant) -> Self {
        Self { memory_bytes, shed: Default::default(), aged: now, closed_since: None }
    }

    /// `closed` means that the log takes no frames for now.
    pub fn check(&mut self, pending: &Pending, pool: &Pool, closed: bool) -> Result<(), Refusal> {
        let (sender, spare) = (pending.sender(), usize::from(pending.lane == Lane::PRIORITY));
        let [most, memory_bytes] = [SENDER_LIMIT, self.memory_bytes].map(|limit| limit + spare * limit / 8);
        let reason = match pool.fit(pending) {
            // The pool merges a copy. Refusing it here would call a waiting transaction refused.
            Fit::Occupied => None,
            // Refusing it would strand the ones that were taken, so it may use the spare room.
            Fit::FillsGap if sender.is_keyed() && pool.has_waiting(sender, 2 * SENDER_LIMIT) => {
                Some(Overload::SenderLimit)
            }
            Fit::FillsGap => (pool.bytes() >= 2 * self.memory_bytes).then_some(Overload::PoolFull),
            Fit::Last if pool.has_waiting(sender, most) => Some(Overload::SenderLimit),
            Fit::Last if pool.bytes() >= memory_bytes => Some(Overload::PoolFull),
            Fit::Last if closed => Some(Overload::LogFull),
            Fit::Last => self.follows_shed_nonce(pending).then_some(Overload::EarlierNonceRefused),
        };
        if let Some(reason) = reason {
            self.note_shed(pending);
            return Err(reason.retry_in(RETRY_AFTER));
        }
        for shed in self.shed.iter_mut().filter(|shed| !shed.is_empty()) {
            if shed.get(&pending.sender()) == Some(&pending.nonce) {
                shed.remove(&pending.sender());
            }
        }
        Ok(())
    }

    /// The sender's later nonces are then refused at once, instead of waiting seconds for this one.
    pub fn note_shed(&mut self, pending: &Pending) {
        if !self.follows_shed_nonce(pending) {
            self.shed[0].insert(pending.sender(), pending.nonce);
        }
    }

    /// What was shed may have been a late copy of a transaction that has run, or that a redo `is_owed`. Then it left no gap.
    ///
    /// `next_nonce` gives the sender's, if that is in memory. Without it, nothing under a nonce key is refused on a guess.
    pub fn forget_spent(
        &mut self,
        pending: &Pending,
        next_nonce: impl FnOnce() -> Option<u64>,
        is_owed: impl Fn(u64) -> bool,
    ) {
        if !self.follows_shed_nonce(pending) {
            return;
        }
        let (sender, next) = (pending.sender(), next_nonce());
        let is_spent = |nonce: &u64| next.map_or(sender.is_keyed(), |next| *nonce < next) || is_owed(*nonce);
        for shed in &mut self.shed {
            if shed.get(&sender).is_some_and(is_spent) {
                shed.remove(&sender);
            }
        }
    }

    fn follows_shed_nonce(&self, pending: &Pending) -> bool {
        self.shed.iter().any(|shed| shed.get(&pending.sender()).is_some_and(|nonce| *nonce < pending.nonce))
    }

    /// Whether the log has been closed for so long that those who wait are better told so.
    pub fn has_given_up(&self, now: Instant) -> bool {
        self.closed_since.is_some_and(|since| now >= since + CLOSED_PATIENCE)
    }

    /// While the log is closed gateways refuse everything, because a refusal from here may have to wait for the log.
    pub fn is_halted(&self) -> bool {
        self.closed_since.is_some()
    }

    pub fn tick(&mut self, closed: bool, now: Instant) {
        self.closed_since = closed.then(|| self.closed_since.unwrap_or(now));
        if now >= self.aged + RETRY_AFTER {
            self.aged = now;
            self.shed.swap(0, 1);
            self.shed[0].clear();
        }
    }
}
