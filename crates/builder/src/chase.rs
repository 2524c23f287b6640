//! Follows cold keys that depend on each other, between frames. No I/O.
//!
//! A contract that is not in memory takes a round of fetching for each step: its account, its code, the address that it
//! stores, and so on. All its callers wait for the same steps. If each ran again after each round, frames would fill with
//! runs that only miss, and every round would take a full frame. So when a key comes, two of those that waited for it are
//! run at once. If they miss the same key next, all wait for that, and none takes a turn.
//!
//! Only timing depends on this. `journal/cold-start.md` has the measurements.

#[cfg(test)]
mod tests;

use crate::{
    cold::ColdKeys,
    pool::{Pool, Ticket},
};
use flotilla_protocol::Transaction;
use flotilla_view::ChainKey;
use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

/// How long these runs may keep a frame waiting. Senders that they do not reach take their turns.
pub const CHASE_TIME: Duration = Duration::from_millis(2);
/// Most misses are a transaction's last. So a run is worth it only for senders that have had this many rounds in all.
const LEAST_ROUNDS: usize = 4;
/// A sender takes a turn after every so many rounds, since its own path may have left the others'.
const ROUNDS_PER_TURN: usize = 16;

#[derive(Default)]
pub struct Chase {
    /// For each key that has come, the senders that waited for nothing else. Each is still owed that answer.
    groups: Vec<Vec<Ticket>>,
}

impl Chase {
    pub fn key_arrived(&mut self, pool: &mut Pool, waiters: impl Iterator<Item = Ticket>) {
        let (mut group, mut rounds) = (Vec::new(), 0);
        for waiter in waiters {
            match pool.awaiting_one_key(waiter) {
                Some(first) if !first.is_long && !first.rounds().is_multiple_of(ROUNDS_PER_TURN) => {
                    rounds += first.rounds();
                    group.push(waiter);
                }
                _ => pool.answer(waiter),
            }
        }
        if rounds >= LEAST_ROUNDS {
            self.groups.push(group);
        } else {
            group.into_iter().for_each(|waiter| pool.answer(waiter));
        }
    }

    /// Has each group wait for its next key, or else get back in line. `missing` runs a transaction for the keys that it lacks.
    pub fn advance(
        &mut self,
        pool: &mut Pool,
        cold: &mut ColdKeys,
        mut missing: impl FnMut(&Transaction) -> Vec<ChainKey>,
        now: Instant,
    ) {
        self.groups.sort_by_key(|group| Reverse(group.len()));
        for group in self.groups.drain(..) {
            let mut members = group.iter().filter_map(|waiter| pool.awaiting_one_key(*waiter));
            let mut keys = members.next().map(|first| missing(&first.transaction)).unwrap_or_default();
            if let Some(last) = members.next_back().filter(|_| !keys.is_empty()) {
                let others = missing(&last.transaction);
                keys.retain(|key| others.binary_search(key).is_ok());
            }
            let Some(&next) = keys.first().filter(|_| cold.can_wait_for(&keys, now)) else {
                group.into_iter().for_each(|waiter| pool.answer(waiter));
                continue;
            };
            // They wait for one of the keys. If another is slower, the next runs show that.
            for waiter in group {
                pool.skip_turn(waiter, now);
                cold.want(next, Some(waiter), now);
            }
            keys.into_iter().for_each(|key| cold.want(key, None, now));
            cold.hurry();
        }
    }
}
