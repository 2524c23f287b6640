//! The transactions whose predicted keys are on their way. No I/O.
//!
//! One waits only for its own keys, and for the earlier transactions of its [strand](Pending::strand).

use crate::{pending::Pending, stage::Stage};
use flotilla_view::ChainKey;
use foldhash::{HashMap, quality::RandomState};
use smallvec::SmallVec;
use std::{
    collections::{VecDeque, hash_map::Entry},
    hash::BuildHasher,
    sync::Arc,
    time::{Duration, Instant},
};

/// After this a transaction goes on without its keys, to the pool and its deadlines. A prediction may be wrong too.
const LONGEST_HOLD: Duration = Duration::from_millis(60);
/// The most keys that may be on their way because of predictions.
const MAX_KEYS: usize = crate::cold::MAX_KEYS / 2;
/// One wait in this many is recorded.
const SAMPLE_EVERY: usize = 61;

/// Those predicted for one batch that the view lacks.
pub type Keys = Arc<[ChainKey]>;
/// A held transaction's place in the order of arrival.
type Number = usize;
/// A seeded hash of a strand or a key, which keeps the tables small. Two that shared one would only share their waits.
type Print = u64;

#[derive(Default)]
pub struct Gate {
    /// From the one numbered `first`, which is still held.
    held: VecDeque<Option<Held>>,
    first: Number,
    newest_by_strand: HashMap<Print, Number>,
    reading: HashMap<Print, Reading>,
    printer: RandomState,
    /// For the caller to take: transactions that may go on, keys to read, and keys that those transactions went without.
    pub ready: Vec<Pending>,
    pub to_read: Vec<ChainKey>,
    pub late: Vec<ChainKey>,
}

struct Held {
    pending: Pending,
    since: Instant,
    keys: Keys,
    strand: Print,
    /// Its keys that have not come, and its strand's previous transaction.
    obstacles: usize,
    strands_next: Option<Number>,
}

struct Reading {
    waiters: SmallVec<[Number; 1]>,
    is_late: bool,
}

impl Gate {
    pub fn admit(&mut self, pending: Pending, keys: &Keys, now: Instant) {
        let (number, strand) = (self.first + self.held.len(), self.printer.hash_one(pending.strand()));
        let previous = self.newest_by_strand.get(&strand).copied();
        let mut obstacles = usize::from(previous.is_some());
        for &key in own(keys, &pending) {
            let has_room = self.reading.len() < MAX_KEYS;
            let reading = match self.reading.entry(self.printer.hash_one(key)) {
                Entry::Occupied(entry) if !entry.get().is_late => entry.into_mut(),
                Entry::Vacant(entry) if has_room => {
                    self.to_read.push(key);
                    entry.insert(Reading { waiters: SmallVec::new(), is_late: false })
                }
                _ => continue,
            };
            reading.waiters.push(number);
            obstacles += 1;
        }
        if obstacles == 0 {
            return self.ready.push(pending);
        }
        if let Some(previous) = previous {
            self.get(previous).expect("a strand is forgotten with its last").strands_next = Some(number);
        }
        self.newest_by_strand.insert(strand, number);
        self.held.push_back(Some(Held {
            pending,
            since: now,
            keys: keys.clone(),
            strand,
            obstacles,
            strands_next: None,
        }));
    }

    /// Notes that a key has come or failed. Says whether it had been listed as [late](Self::late).
    pub fn answered(&mut self, key: &ChainKey, now: Instant) -> bool {
        let Some(Reading { waiters, is_late }) = self.reading.remove(&self.printer.hash_one(key)) else {
            return false;
        };
        if waiters[0].is_multiple_of(SAMPLE_EVERY)
            && let Some(first) = self.get(waiters[0])
        {
            Stage::ColdRead.record(now - first.since);
        }
        waiters.into_iter().for_each(|waiter| self.clear_obstacle(waiter, now));
        is_late
    }

    /// When [`Self::expire`] next has work.
    pub fn due(&self) -> Option<Instant> {
        Some(self.held.front()?.as_ref()?.since + LONGEST_HOLD)
    }

    pub fn expire(&mut self, now: Instant) {
        while self.due().is_some_and(|due| due <= now) {
            self.release_oldest(now);
        }
    }

    pub fn release_all(&mut self, now: Instant) {
        while !self.held.is_empty() {
            self.release_oldest(now);
        }
    }

    fn release_oldest(&mut self, now: Instant) {
        let oldest = self.held[0].as_mut().expect("the first is held");
        for key in own(&oldest.keys, &oldest.pending) {
            if let Some(reading) =
                self.reading.get_mut(&self.printer.hash_one(key)).filter(|reading| !reading.is_late)
            {
                reading.is_late = true;
                self.late.push(*key);
            }
        }
        oldest.obstacles = 1;
        self.clear_obstacle(self.first, now);
    }

    fn get(&mut self, number: Number) -> Option<&mut Held> {
        self.held[number.checked_sub(self.first)?].as_mut()
    }

    fn clear_obstacle(&mut self, mut number: Number, now: Instant) {
        while let Some(held) = self.get(number) {
            held.obstacles -= 1;
            let Some(held) = self.held[number - self.first].take_if(|held| held.obstacles == 0) else {
                break;
            };
            if number.is_multiple_of(SAMPLE_EVERY) {
                Stage::Prefetch.record(now - held.since);
            }
            match held.strands_next {
                Some(next) => number = next,
                None => _ = self.newest_by_strand.remove(&held.strand),
            }
            self.ready.push(held.pending);
        }
        while self.held.pop_front_if(|held| held.is_none()).is_some() {
            self.first += 1;
        }
    }
}

fn own<'a>(keys: &'a Keys, pending: &Pending) -> &'a [ChainKey] {
    &keys[pending.missing.start as usize..pending.missing.end as usize]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{address, home, pending};
    use alloy_primitives::Address;
    use flotilla_protocol::Key;

    fn key(number: u8) -> ChainKey {
        (home(0), Key::Account(Address::repeat_byte(number)))
    }

    fn admit(gate: &mut Gate, mut pending: Pending, keys: &[u8]) {
        let now = pending.arrived;
        pending.missing = 0..keys.len() as u32;
        gate.admit(pending, &keys.iter().copied().map(key).collect(), now);
    }

    fn holding(now: Instant) -> Gate {
        let mut gate = Gate::default();
        let arrivals: [(_, _, &[u8]); _] =
            [(1, 0, &[1, 2, 2]), (2, 0, &[]), (1, 1, &[]), (3, 0, &[2]), (1, 2, &[3])];
        for (user, nonce, keys) in arrivals {
            admit(&mut gate, pending(user, nonce, 0, now), keys);
        }
        gate
    }

    #[track_caller]
    fn expect(gate: &mut Gate, ready: &[(u8, u64)]) {
        let names = Vec::from_iter(gate.ready.drain(..).map(|it| (it.sender().signer, it.nonce)));
        assert_eq!(names, Vec::from_iter(ready.iter().map(|(user, nonce)| (address(*user), *nonce))));
    }

    #[test]
    fn a_cold_key_delays_only_its_own_transactions_and_their_signers_later_ones() {
        let now = Instant::now();
        let gate = &mut holding(now);
        assert_eq!(gate.to_read, [1, 2, 3].map(key));
        expect(gate, &[(2, 0)]);
        for (number, ready) in [(3, &[][..]), (2, &[(3, 0)]), (1, &[(1, 0), (1, 1), (1, 2)])] {
            assert!(!gate.answered(&key(number), now));
            expect(gate, ready);
        }
        assert!(gate.held.is_empty() && gate.newest_by_strand.is_empty() && gate.reading.is_empty());
    }

    #[test]
    fn a_cold_key_holds_up_no_other_nonce_key() {
        let (now, gate) = (Instant::now(), &mut Gate::default());
        let arrivals: [(_, _, &[u8]); _] = [(1, 0, &[1]), (1, 1, &[]), (2, 7, &[]), (0, 8, &[])];
        for (nonce_key, nonce, keys) in arrivals {
            admit(gate, crate::testing::keyed(1, nonce_key, nonce, now), keys);
        }
        expect(gate, &[(1, 7), (1, 8)]);
    }

    #[test]
    fn a_late_key_is_handed_over_and_holds_nobody_again() {
        let now = Instant::now();
        let (gate, later) = (&mut holding(now), now + LONGEST_HOLD);
        gate.answered(&key(2), now);
        gate.expire(later);
        assert_eq!(gate.late, [1, 3].map(key));
        admit(gate, pending(4, 0, 0, later), &[1]);
        expect(gate, &[(2, 0), (3, 0), (1, 0), (1, 1), (1, 2), (4, 0)]);
        assert!(gate.to_read.len() == 3 && gate.answered(&key(1), later) && gate.due().is_none());
    }
}
