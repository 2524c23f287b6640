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
use std::time::{Duration, Instant};

/// No run takes longer than this, and none starts once they have together.
pub const CHASE_TIME: Duration = Duration::from_millis(2);
/// A smaller group that there is no time for takes its turns. Those of a larger one would cost far more than its runs.
const LARGE_GROUP: usize = 8;
/// Most misses are a transaction's last. So a run is worth it only for senders that have had this many rounds in all.
const LEAST_ROUNDS: usize = 4;
/// A sender takes a turn after so many rounds, since its own path may have left the others'.
const TURNS_AFTER: [usize; 3] = [16, 64, 256];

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
                Some(first) if !first.is_long && !TURNS_AFTER.contains(&first.rounds()) => {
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

    pub fn has_work(&self) -> bool {
        !self.groups.is_empty()
    }

    /// Has groups wait for their next keys, or else get back in line. `missing` runs a transaction for the keys that it
    /// lacks, until it has no more time.
    pub fn advance(
        &mut self,
        pool: &mut Pool,
        cold: &mut ColdKeys,
        mut missing: impl FnMut(&Transaction) -> Option<Vec<ChainKey>>,
        now: Instant,
    ) {
        for group in std::mem::take(&mut self.groups) {
            match next_keys(&group, pool, &mut missing).as_deref() {
                None if group.len() >= LARGE_GROUP => self.groups.push(group),
                // They wait for one of the keys. If another is slower, the next runs show that.
                Some(keys @ [next, ..]) if cold.can_wait_for(keys, now) => {
                    for waiter in group {
                        pool.skip_turn(waiter, now);
                        cold.want(*next, Some(waiter), now);
                    }
                    keys.iter().for_each(|key| cold.want(*key, None, now));
                    cold.hurry();
                }
                _ => group.into_iter().for_each(|waiter| pool.answer(waiter)),
            }
        }
    }
}

/// The keys that the first and the last of a group both miss. Far along a shared path, the first speaks for all.
fn next_keys(
    group: &[Ticket],
    pool: &Pool,
    mut missing: impl FnMut(&Transaction) -> Option<Vec<ChainKey>>,
) -> Option<Vec<ChainKey>> {
    let mut members = group.iter().filter_map(|waiter| pool.awaiting_one_key(*waiter));
    let Some(first) = members.next() else { return Some(Vec::new()) };
    let mut keys = missing(&first.transaction)?;
    let last = members.next_back().filter(|_| !keys.is_empty() && first.rounds() < TURNS_AFTER[0]);
    if let Some(others) = last.and_then(|last| missing(&last.transaction)) {
        keys.retain(|key| others.binary_search(key).is_ok());
    }
    Some(keys)
}
