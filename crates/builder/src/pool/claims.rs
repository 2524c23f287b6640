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
    /// Those of them whose first deadline is yet to come, with what that counts from.
    oldest: BinaryHeap<Reverse<(Instant, u64, Ticket)>>,
    /// Whoever has waited since then is past it. If it must wait again it does, since a refusal now would be late too.
    cutoff: Option<Instant>,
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
        self.claimed.cutoff = Some(cutoff);
        while let Some(&Reverse((_, until, ticket))) =
            self.claimed.oldest.peek().filter(|it| it.0.0 <= cutoff)
        {
            self.claimed.oldest.pop();
            // A redo that has yet to start has no speed.
            let is_too_far = cursor > first && until.saturating_sub(cursor) as f64 > reach;
            if is_too_far && self.is_late_or_stale(ticket, cutoff) {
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
        let transactions = self.unseat(ticket)?;
        let until = self.claimed.until(&transactions[0]);
        if until <= self.claimed.cursor {
            return Some(transactions);
        }
        self.park(ticket.sender, transactions, until);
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

    fn park(&mut self, sender: Sender, mut transactions: VecDeque<Pending>, until: u64) {
        transactions[0].is_spared = false;
        let since = transactions[0].since;
        let ticket = self.seat(sender, transactions, Wait::Redo);
        if self.claimed.cutoff.is_none_or(|cutoff| since > cutoff) {
            self.claimed.oldest.push(Reverse((since, until, ticket)));
        }
        self.claimed.parked.push(Reverse((until, ticket)));
        self.claimed.held.get_mut(&ticket.sender.1).into_iter().for_each(|held| held.1.push(ticket));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{address, pending};

    #[test]
    fn a_wait_for_a_redo_is_refused_at_its_own_first_deadline_or_not_until_the_last() {
        let (mut pool, start) = (Pool::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        let claims =
            [(1, 300), (2, 9_000), (3, 9_000)].map(|(user, end)| (pending(user, 0, 0, start).sender(), end));
        pool.claim(Claims::of_first_nonces(claims.into_iter()), 0);
        let late_at = |pool: &mut Pool, ms, cursor| {
            pool.redo_reached(cursor);
            assert!(pool.offer(u64::MAX).transactions.is_empty());
            let late = pool.evict_late_claimed(Duration::from_secs(2), Duration::from_secs(8), at(ms));
            Vec::from_iter(late.iter().map(|pending| pending.sender().1))
        };
        // The one that came last has the oldest deadline but one.
        for (user, since) in [(1, 0), (2, 1_500), (3, 100)] {
            pool.insert(pending(user, 1, 0, at(since))).unwrap();
        }
        assert!(late_at(&mut pool, 1_500, 0).is_empty());
        assert_eq!(late_at(&mut pool, 2_100, 100), [address(3)]);

        // The first was spared, and its revoked transaction now steps out.
        pool.hold(Hold::Begin(address(1)));
        assert!(late_at(&mut pool, 3_000, 300).is_empty());
        assert_eq!(late_at(&mut pool, 3_500, 400), [address(2)]);
        assert_eq!(pool.len(), 1);
    }
}
