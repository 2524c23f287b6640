//! Transactions leave when they expire, whatever they wait for, so that their nonces are free.

use super::{Pool, Ticket, Wait};
use crate::pending::{NO_EXPIRY, Pending, Sender};
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

/// The expiry, sender and nonce of each transaction in the pool that has an expiry.
#[derive(Default)]
pub(super) struct Expiries(BTreeSet<(u64, Sender, u64)>);

impl Expiries {
    pub fn add(&mut self, pending: &Pending) {
        self.0.extend(key(pending));
    }

    pub fn remove(&mut self, pending: &Pending) {
        key(pending).inspect(|key| _ = self.0.remove(key));
    }
}

fn key(pending: &Pending) -> Option<(u64, Sender, u64)> {
    (pending.expires_at_ms != NO_EXPIRY).then(|| (pending.expires_at_ms, pending.sender(), pending.nonce))
}

impl Pool {
    /// Evicts what has expired by the network's [time](Self::time) or by the open slot's `timestamp`. So whatever the clock says,
    /// a final block at or past an expiry tells a client that no later one has the transaction.
    ///
    /// A sender that is on offer keeps its own until it is back.
    pub fn evict_expired(&mut self, timestamp: u64, now: Instant) -> Vec<Pending> {
        let is_due = |at: u64| timestamp.saturating_mul(1000) >= at || self.time >= Duration::from_millis(at);
        let due = Vec::from_iter(self.expiries.0.iter().copied().take_while(|(at, ..)| is_due(*at)));
        due.into_iter().filter_map(|(_, sender, nonce)| self.remove(sender, nonce, now)).collect()
    }

    fn remove(&mut self, sender: Sender, nonce: u64, now: Instant) -> Option<Pending> {
        let senders = self.queues.len();
        let queue = self.queues.get_mut(&sender)?;
        let place = queue.search(nonce).expect("an expiry goes with its transaction");
        let removed = queue.transactions.remove(place)?;
        let (ticket, mut since) = (Ticket { number: queue.ticket, sender }, removed.since);
        match &mut queue.wait {
            Wait::Turn(line) => self.lines.leave(*line, 1),
            Wait::Nonce(held) => {
                self.early.resize(sender, held, *held - removed.bytes());
                since = now;
            }
            Wait::Keys(..) | Wait::Redo | Wait::Convoy => {}
        }
        match queue.transactions.front_mut() {
            None => _ = self.unseat(ticket),
            Some(next) if place == 0 => {
                next.postpone(since);
                match queue.wait {
                    Wait::Turn(_) => queue.note_wait(senders),
                    _ => self.resume(ticket),
                }
            }
            Some(_) => {}
        }
        self.forget(&removed);
        Some(removed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{pending, sign_exit};
    use alloy_primitives::U256;
    use flotilla_engine::LeftOut;
    use flotilla_machine::exit::Form;
    use flotilla_protocol::{Overload, Params, Refusal};

    #[test]
    fn an_exit_does_not_inherit_the_expiry_of_what_it_replaces() {
        let (now, mut pool) = (Instant::now(), Pool::default());
        let mut expiring = pending(1, 0, 0, now);
        expiring.expires_at_ms = 1;
        pool.insert(expiring).unwrap();
        let exit = Pending::new(sign_exit(1, 0, U256::from(1)), 0, now);
        assert_eq!(pool.contest(exit, Form::of(&Params::default())).expires_at_ms, 1);
        assert!(pool.evict_expired(1, now).is_empty());
    }

    #[test]
    fn the_copy_that_succeeds_is_the_first_with_the_latest_expiry() {
        let (now, mut pool) = (Instant::now(), Pool::default());
        for (session, expires_at_ms) in [(1, 2_000), (2, 9_000), (3, 9_000), (4, 5_000)] {
            let mut copy = Pending::new(pending(1, 0, 0, now).transaction, session, now);
            copy.expires_at_ms = expires_at_ms;
            pool.insert(copy).unwrap();
        }
        assert_eq!(pool.evict_all()[0].sessions()[..], [2, 1, 3, 4]);
    }

    #[test]
    fn only_the_networks_time_judges_an_expiry() {
        let (now, mut pool) = (Instant::now(), Pool::default());
        let mut expiring = pending(1, 0, 0, now);
        expiring.expires_at_ms = 1_250;
        pool.insert(expiring).unwrap();
        let evicted_at = |ms| {
            pool.time = Duration::from_millis(ms);
            pool.evict_expired(1, now).len()
        };
        assert_eq!([1_249, 1_250].map(evicted_at), [0, 1]);
    }

    #[test]
    fn a_transaction_expires_with_the_first_timestamp_that_is_not_before_its_expiry() {
        const FUTURE: u64 = 1 << 40;
        let (now, mut pool) = (Instant::now(), Pool::default());
        for nonce in 0..2 {
            let mut expiring = pending(1, nonce, 0, now);
            expiring.expires_at_ms = FUTURE * 1000 + nonce;
            pool.insert(expiring).unwrap();
        }
        assert_eq!([FUTURE - 1, FUTURE, u64::MAX].map(|at| pool.evict_expired(at, now).len()), [0, 1, 1]);
    }

    #[test]
    fn an_expired_transaction_frees_its_nonce_whatever_its_sender_waits_for() {
        let now = Instant::now();
        let expiring = |nonce, expires_at_ms| {
            let mut pending = pending(1, nonce, 0, now);
            pending.expires_at_ms = expires_at_ms;
            pending
        };
        let gap = Refusal::NonceTooHigh { expected: 0, got: 1 };
        for wait in [None, Some(gap), Some(Overload::RedoStalled.retry_in(Duration::ZERO))] {
            let mut pool = Pool { time: Duration::from_secs(1), ..Pool::default() };
            pool.redo_slot_ends_at(1);
            pool.insert(expiring(1, NO_EXPIRY - 1)).unwrap();
            if let Some(wait) = wait {
                let offer = pool.offer(u64::MAX);
                pool.settle(offer, vec![(0, LeftOut::Refused(wait))], now);
            }
            // Of two copies, the later expiry stands.
            for (nonce, at) in [(2, 1), (3, 1), (3, NO_EXPIRY)] {
                pool.insert(expiring(nonce, at)).unwrap();
            }
            assert!(pool.evict_expired(0, now).iter().map(|it| it.nonce).eq([2]));
            pool.insert(pending(1, 2, 1, now)).expect("its nonce is free");
            assert_eq!(pool.evict_all().len(), 3);

            pool.insert(expiring(0, 1)).unwrap();
            assert_eq!(pool.evict_expired(0, now).len(), 1);
            assert_eq!([pool.len(), pool.bytes(), pool.runnable(), pool.expiries.0.len()], [0; 4]);
        }
    }
}
