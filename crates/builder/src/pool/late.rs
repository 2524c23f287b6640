//! The deadline. It holds whatever a transaction waits for, except an earlier nonce: a sender whose first transaction is
//! past it gets no turn, and the next sweep removes it. So no estimate decides when an outcome comes.

use super::{Pool, Queue, Ticket, Wait};
use crate::pending::Pending;
use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

/// Every sender is looked at this often. No line is in order of age, since those that come back with their keys or from
/// another line join it late.
const SWEEP: Duration = Duration::from_millis(5);
/// A large pool stretches that, to keep the cost to a few percent.
const SWEEP_PER_SENDER: Duration = Duration::from_nanos(500);
/// A transaction that has needed more rounds of fetching than this is late of its own making, and not a shard's.
const USUAL_FETCH_ROUNDS: usize = 8;
/// A long call gets this much longer while the pool has few senders. Nothing then queues between
/// its result and its receipt, so that still comes within promise 8's second.
const GRACE: Duration = Duration::from_millis(300);
const FEW_SENDERS: usize = 32;

#[derive(Default)]
pub(super) struct Deadline {
    grace: Duration,
    /// Whoever has waited since then is past it.
    cutoff: Option<Instant>,
    next_sweep: Option<Instant>,
    /// No sender's first transaction has waited since before this. While the pool keeps up, that spares most sweeps.
    oldest: Option<Instant>,
    /// Whoever has waited since one of these times is not refused.
    pub spared: Option<RangeInclusive<Instant>>,
}

/// What kept a sender waiting until its deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delay {
    Turn,
    Shard,
    /// Cold keys that follow from each other.
    Chase,
    Redo,
}

impl Deadline {
    pub fn note(&mut self, pending: &Pending) {
        self.oldest = Some(self.oldest.map_or(pending.since, |oldest| oldest.min(pending.since)));
    }

    pub fn has_passed(&self, pending: &Pending) -> bool {
        let has_grace = |cutoff| pending.is_long && pending.since + self.grace > cutoff;
        self.cutoff.is_some_and(|cutoff| pending.since <= cutoff && !has_grace(cutoff))
            && !self.spared.as_ref().is_some_and(|spared| spared.contains(&pending.since))
    }

    fn delay(&self, queue: &Queue, now: Instant) -> Option<Delay> {
        let first = &queue.transactions[0];
        match queue.wait {
            Wait::Nonce(_) => None,
            Wait::Turn(_) | Wait::Keys(..) | Wait::Redo | Wait::Convoy if !self.has_passed(first) => None,
            Wait::Redo => Some(Delay::Redo),
            Wait::Convoy => Some(Delay::Chase),
            _ if first.rounds() > USUAL_FETCH_ROUNDS => Some(Delay::Chase),
            // A shard is to blame only for most of the wait.
            Wait::Keys(_, asked) if now - asked >= asked - first.since => Some(Delay::Shard),
            Wait::Turn(_) | Wait::Keys(..) | Wait::Refusal => Some(Delay::Turn),
        }
    }
}

impl Pool {
    /// From now on, nothing that has waited since `cutoff` is offered. If a sweep is due, it removes each such sender's
    /// transactions.
    pub fn evict_late(&mut self, cutoff: Instant, now: Instant) -> Vec<(Delay, VecDeque<Pending>)> {
        self.deadline.cutoff = Some(cutoff);
        self.deadline.grace = if self.queues.len() <= FEW_SENDERS { GRACE } else { Duration::ZERO };
        if self.deadline.next_sweep.is_some_and(|next| now < next) {
            return Vec::new();
        }
        self.deadline.next_sweep = Some(now + SWEEP + SWEEP_PER_SENDER * self.queues.len() as u32);
        let is_spared = |since| self.deadline.spared.as_ref().is_some_and(|spared| spared.contains(&since));
        if self
            .deadline
            .oldest
            .is_none_or(|oldest| oldest > cutoff || (is_spared(oldest) && is_spared(cutoff)))
        {
            return Vec::new();
        }
        let mut oldest = None::<Instant>;
        let late = self.choose(|queue| {
            let delay = self.deadline.delay(queue, now);
            if delay.is_none() && !matches!(queue.wait, Wait::Nonce(_)) {
                oldest = oldest.into_iter().chain([queue.transactions[0].since]).min();
            }
            delay
        });
        self.deadline.oldest = oldest;
        late.into_iter().map(|(ticket, delay)| (delay, self.evict(ticket))).collect()
    }

    /// Removes all that wait for anything but an earlier nonce.
    pub fn evict_all_but_early(&mut self) -> Vec<Pending> {
        let chosen = self.choose(|queue| (!matches!(queue.wait, Wait::Nonce(_))).then_some(()));
        chosen.into_iter().flat_map(|(ticket, ())| self.evict(ticket)).collect()
    }

    fn choose<T>(&self, mut pick: impl FnMut(&Queue) -> Option<T>) -> Vec<(Ticket, T)> {
        let mut chosen =
            Vec::from_iter(self.queues.iter().filter_map(|(&sender, queue)| {
                Some((Ticket { number: queue.ticket, sender }, pick(queue)?))
            }));
        chosen.sort_unstable_by_key(|(ticket, _)| *ticket);
        chosen
    }
}
