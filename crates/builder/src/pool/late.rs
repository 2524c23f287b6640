//! The pool's part in the [deadline](crate::lobby): it says what each sender waits for, and drops what has been refused.

use super::{Pool, Queue, Ticket, Wait};
use crate::{
    lobby::Delay,
    pending::{Pending, Sender},
};
use std::{collections::VecDeque, time::Duration};

/// A transaction that has needed more rounds of fetching than this is late of its own making, and not a shard's.
const USUAL_FETCH_ROUNDS: usize = 8;
/// A long call gets this much longer while the pool has few senders. Nothing then queues between
/// its result and its receipt, so that still comes within promise 8's second.
const GRACE: Duration = Duration::from_millis(300);
const FEW_SENDERS: usize = 32;

impl Queue {
    fn place_of_refused(&self, nonce: u64) -> Option<usize> {
        self.search(nonce).ok().filter(|place| self.transactions[*place].is_refused())
    }

    /// Tells the lobby what its first transaction waits for, in a pool of so many `senders`.
    pub(super) fn note_wait(&mut self, senders: usize) {
        let first = &mut self.transactions[0];
        first.grace = if first.is_long && senders <= FEW_SENDERS { GRACE } else { Duration::ZERO };
        first.wait(match self.wait {
            Wait::Redo => Delay::Redo,
            Wait::Convoy => Delay::Chase,
            _ if is_chasing(first) => Delay::Chase,
            Wait::Keys(_, asked) => Delay::Shard(asked),
            Wait::Turn(_) | Wait::Nonce(_) => Delay::Turn,
        });
    }
}

pub fn is_chasing(pending: &Pending) -> bool {
    pending.rounds() > USUAL_FETCH_ROUNDS
}

impl Pool {
    pub fn is_refused(&self, sender: Sender, nonce: u64) -> bool {
        self.queues.get(&sender).and_then(|queue| queue.place_of_refused(nonce)).is_some()
    }

    /// If the lobby has refused that nonce, removes it and the sender's later ones, which could not run without it.
    pub fn evict_refused(&mut self, sender: Sender, nonce: u64) -> VecDeque<Pending> {
        let Some(queue) = self.queues.get_mut(&sender) else { return VecDeque::new() };
        let place = match queue.place_of_refused(nonce) {
            None => return VecDeque::new(),
            Some(0) => {
                let number = queue.ticket;
                return self.evict(Ticket { number, sender });
            }
            Some(place) => place,
        };
        let evicted = queue.transactions.split_off(place);
        match &mut queue.wait {
            Wait::Turn(line) => self.lines.leave(*line, evicted.len()),
            Wait::Nonce(held) => {
                self.early.resize(sender, held, *held - evicted.iter().map(Pending::bytes).sum::<usize>())
            }
            Wait::Keys(..) | Wait::Redo | Wait::Convoy => {}
        }
        evicted.iter().for_each(|pending| self.forget(pending));
        evicted
    }

    /// Removes all that wait for anything but an earlier nonce.
    pub fn evict_all_but_early(&mut self) -> Vec<Pending> {
        let waiting = self.queues.iter().filter(|(_, queue)| !matches!(queue.wait, Wait::Nonce(_)));
        let mut tickets =
            Vec::from_iter(waiting.map(|(&sender, queue)| Ticket { number: queue.ticket, sender }));
        tickets.sort_unstable();
        tickets.into_iter().flat_map(|ticket| self.evict(ticket)).collect()
    }

    /// Has a lobby refuse those that have waited since `cutoff`, and removes them.
    #[cfg(test)]
    pub fn evict_late(
        &mut self,
        cutoff: std::time::Instant,
        now: std::time::Instant,
    ) -> Vec<(flotilla_protocol::Overload, VecDeque<Pending>)> {
        let lobby = crate::lobby::Lobby::with_deadline(now - cutoff);
        let waiting = self.queues.values().flat_map(|queue| &queue.transactions);
        lobby.watch(waiting.filter(|it| it.since <= cutoff).flat_map(|it| &it.claims), cutoff);
        lobby.refuse_late(now);
        let mut gaps = lobby.take_gaps();
        gaps.sort_by_key(|gap| self.queues[&gap.sender].ticket);
        gaps.into_iter().map(|gap| (gap.reason, self.evict_refused(gap.sender, gap.nonce))).collect()
    }
}
