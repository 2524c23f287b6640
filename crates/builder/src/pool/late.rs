//! Deadlines. Windows keep the lines short, so this is for what they let in before they knew better.

use super::{Pool, Senders, Ticket};
use crate::pending::Pending;
use std::{collections::VecDeque, time::Instant};

/// A line is only nearly in order of age, so the search goes on past this many senders that still have time.
const LOOK_PAST: usize = 32;

impl Pool {
    /// Removes the transactions that have waited for their turn since `cutoff`, and their senders' later ones.
    ///
    /// After a mere pause the next frames serve them as soon as a refusal could, so only congested lines count.
    pub fn evict_late(&mut self, cutoff: Instant) -> Vec<Pending> {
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

    pub(super) fn is_late_or_stale(&self, ticket: Ticket, cutoff: Instant) -> bool {
        let queue = self.queues.get(&ticket.sender).filter(|queue| queue.ticket == ticket.number);
        queue.is_none_or(|queue| queue.transactions[0].since.is_some_and(|since| since <= cutoff))
    }
}
