//! Deadlines. The first is short, and is for what windows let in before they knew better. The last holds whatever a
//! transaction waits for, except an earlier nonce.

use super::{Pool, Senders, Ticket, Wait};
use crate::pending::Pending;
use flotilla_lanes::LONG_GAS;
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// A line is only nearly in order of age, so the search goes on past this many senders that still have time.
const LOOK_PAST: usize = 32;
/// Every sender is looked at this often. A large pool stretches that, to keep the cost to a few percent.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
const SWEEP_INTERVAL_PER_SENDER: Duration = Duration::from_micros(1);
/// A transaction that needs no more rounds of fetching than this is late because of a pause, and not of its own making.
const USUAL_FETCH_ROUNDS: u8 = 8;

#[derive(Default)]
pub(super) struct Overdue {
    /// Whoever has waited since then is past the first deadline.
    cutoff: Option<Instant>,
    next_sweep: Option<Instant>,
}

impl Overdue {
    /// Whether it has followed dependent cold keys past its first deadline. A long call may need that long just to run.
    pub fn is_chasing(&self, pending: &Pending) -> bool {
        pending.fetch_rounds > USUAL_FETCH_ROUNDS
            && u64::from(pending.gas_limit) <= LONG_GAS
            && self.cutoff.is_some_and(|cutoff| is_late(pending, cutoff))
    }
}

fn is_late(pending: &Pending, cutoff: Instant) -> bool {
    pending.since <= cutoff && !pending.is_spared
}

impl Pool {
    /// Removes the transactions that have waited for their turn since `cutoff`, and their senders' later ones.
    ///
    /// After a mere pause the next frames serve them as soon as a refusal could, so only congested lines count.
    pub fn evict_late(&mut self, cutoff: Instant) -> Vec<Pending> {
        self.overdue.cutoff = Some(cutoff);
        let parts: [fn(&mut Senders) -> &mut VecDeque<Ticket>; 3] =
            [|line| &mut line.resumed, |line| &mut line.fresh, |line| &mut line.continuing];
        let mut late = Vec::new();
        for (line, part) in self.lines.congested().into_iter().flat_map(|line| parts.map(|part| (line, part)))
        {
            let mut passed = Vec::new();
            while passed.len() < LOOK_PAST
                && let Some(ticket) = part(self.lines.queue(line)).pop_front()
            {
                match self.is_late_or_stale(ticket, cutoff) {
                    true => late.extend(self.evict(ticket)),
                    false => passed.push(ticket),
                }
            }
            passed.into_iter().rev().for_each(|ticket| part(self.lines.queue(line)).push_front(ticket));
        }
        late
    }

    /// Removes those that have waited for `longest`, likewise. `None` if it is not yet time to look again.
    pub fn evict_overdue(&mut self, longest: Duration, now: Instant) -> Option<Vec<Pending>> {
        if self.overdue.next_sweep.is_some_and(|next| now < next) {
            return None;
        }
        self.overdue.next_sweep =
            Some(now + SWEEP_INTERVAL + SWEEP_INTERVAL_PER_SENDER * self.queues.len() as u32);
        let overdue = self.queues.iter().filter(|(_, queue)| {
            !matches!(queue.wait, Wait::Nonce(_)) && queue.transactions[0].since + longest <= now
        });
        let mut tickets =
            Vec::from_iter(overdue.map(|(&sender, queue)| Ticket { number: queue.ticket, sender }));
        tickets.sort_unstable();
        Some(tickets.into_iter().flat_map(|ticket| self.evict(ticket)).collect())
    }

    pub(super) fn is_late_or_stale(&self, ticket: Ticket, cutoff: Instant) -> bool {
        let queue = self.queues.get(&ticket.sender).filter(|queue| queue.ticket == ticket.number);
        queue.is_none_or(|queue| is_late(&queue.transactions[0], cutoff))
    }
}
