//! Deadlines. The first is short, and is for what windows let in before they knew better. The last holds whatever a
//! transaction waits for, except an earlier nonce.

use super::{Pool, Queue, Ticket, Wait};
use crate::pending::Pending;
use flotilla_lanes::LONG_GAS;
use flotilla_protocol::rpc::builder::LineId;
use std::time::{Duration, Instant};

/// Every sender is looked at this often, for each deadline. No line is in order of age, since those that come back with
/// their keys or from another line join it late.
const LATE_SWEEP: Duration = Duration::from_millis(5);
const OVERDUE_SWEEP: Duration = Duration::from_millis(100);
/// A large pool stretches that, to keep the cost to a few percent.
const SWEEP_PER_SENDER: Duration = Duration::from_nanos(500);
/// A transaction that needs no more rounds of fetching than this is late because of a pause, and not of its own making.
const USUAL_FETCH_ROUNDS: u8 = 8;

#[derive(Default)]
pub(super) struct Overdue {
    /// Whoever has waited since then is past the first deadline.
    cutoff: Option<Instant>,
    next_late_sweep: Option<Instant>,
    next_overdue_sweep: Option<Instant>,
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
    /// Removes the transactions that have waited since `cutoff` and are crowded out, and their senders' later ones.
    ///
    /// After a mere pause the next frames serve them as soon as a refusal could. So their line must be congested, or
    /// the common one, which goes before it.
    pub fn evict_late(&mut self, cutoff: Instant, now: Instant) -> Vec<Pending> {
        self.overdue.cutoff = Some(cutoff);
        let congested = self.lines.congested();
        if congested.is_empty() || self.overdue.next_late_sweep.is_some_and(|next| now < next) {
            return Vec::new();
        }
        self.overdue.next_late_sweep = Some(now + LATE_SWEEP + self.sweep_delay());
        let is_crowded = |line| congested.contains(&line) || congested.contains(&LineId::Common);
        self.evict_where(|pool, queue| {
            let first = &queue.transactions[0];
            match queue.wait {
                Wait::Turn(line) => is_crowded(line) && is_late(first, cutoff),
                Wait::Keys(_) => is_late(first, cutoff) && is_crowded(pool.lines.line_of(first.lane)),
                Wait::Nonce(_) | Wait::Redo => false,
            }
        })
    }

    /// Removes those that have waited for `longest`, likewise. `None` if it is not yet time to look again.
    pub fn evict_overdue(&mut self, longest: Duration, now: Instant) -> Option<Vec<Pending>> {
        if self.overdue.next_overdue_sweep.is_some_and(|next| now < next) {
            return None;
        }
        self.overdue.next_overdue_sweep = Some(now + OVERDUE_SWEEP + self.sweep_delay());
        Some(self.evict_where(|_, queue| {
            !matches!(queue.wait, Wait::Nonce(_)) && queue.transactions[0].since + longest <= now
        }))
    }

    /// Removes all that wait for anything but an earlier nonce.
    pub fn evict_all_but_early(&mut self) -> Vec<Pending> {
        self.evict_where(|_, queue| !matches!(queue.wait, Wait::Nonce(_)))
    }

    fn sweep_delay(&self) -> Duration {
        SWEEP_PER_SENDER * self.queues.len() as u32
    }

    fn evict_where(&mut self, is_chosen: impl Fn(&Self, &Queue) -> bool) -> Vec<Pending> {
        let chosen = self.queues.iter().filter(|(_, queue)| is_chosen(self, queue));
        let mut tickets =
            Vec::from_iter(chosen.map(|(&sender, queue)| Ticket { number: queue.ticket, sender }));
        tickets.sort_unstable();
        tickets.into_iter().flat_map(|ticket| self.evict(ticket)).collect()
    }

    pub(super) fn is_late_or_stale(&self, ticket: Ticket, cutoff: Instant) -> bool {
        let queue = self.queues.get(&ticket.sender).filter(|queue| queue.ticket == ticket.number);
        queue.is_none_or(|queue| is_late(&queue.transactions[0], cutoff))
    }
}
