//! A hash table of key histories that grows, prunes and evicts a little at a time.
//!
//! It is split into segments, so a rehash moves a few thousand entries at most. A clock hand passes over
//! the segments in step with insertions. It prunes each history, and while the cache is over its budget
//! evicts the settled keys that nobody has read since its last pass.

use crate::{
    history::{Abandoned, History},
    layers::Stamp,
};
use flotilla_protocol::{Chain, Key, Value};
use foldhash::quality::RandomState;
use hashbrown::HashTable;
use rayon::prelude::*;
use std::{
    hash::{BuildHasher, Hasher},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

const SEGMENTS: usize = 1024;
/// A batch of updates is split into this many lanes of neighbouring segments.
const LANES: usize = 8;
const LANE_SEGMENTS: usize = SEGMENTS / LANES;
/// A smaller batch takes less time than waking other threads.
const PARALLEL_UPDATES: usize = 1024;
/// What each entry that is written or fetched pays, and what passing one costs. The hand hurries only when
/// there may be something to evict, or abandoned versions to remove.
const PAYMENT: usize = 4;
const HURRIED_TOLL: usize = 2;
const RELAXED_TOLL: usize = 16;
/// What an entry costs, given that tables are about two thirds full.
const ENTRY_BYTES: usize = size_of::<Entry>() * 3 / 2;

pub(crate) type Update<'a> = (Chain, &'a Key, &'a Value);

struct Entry {
    chain: Chain,
    key: Key,
    used: AtomicBool,
    history: History,
}

#[derive(Default)]
struct Segment {
    entries: HashTable<Entry>,
    /// This segment's share of [`Table::cached_bytes`].
    cached_bytes: usize,
}

pub(crate) struct Table {
    /// Randomly seeded, because clients choose the keys.
    hasher: RandomState,
    segments: Box<[Segment]>,
    len: usize,
    /// What the evictable entries take. Pinned ones don't count, so they cannot squeeze the cache out.
    cached_bytes: usize,
    budget_bytes: usize,
    /// How many segments the hand has passed in all.
    swept: u64,
    /// What has been paid and not yet spent on tolls.
    owed: isize,
}

impl Table {
    pub fn new(budget_bytes: usize) -> Self {
        let segments = (0..SEGMENTS).map(|_| Segment::default()).collect();
        let hasher = RandomState::default();
        Self { hasher, segments, len: 0, cached_bytes: 0, budget_bytes, swept: 0, owed: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn cached_bytes(&self) -> usize {
        self.cached_bytes
    }

    pub fn clear(&mut self) {
        self.segments.fill_with(Segment::default);
        (self.len, self.cached_bytes) = (0, 0);
    }

    #[inline]
    pub fn get(&self, chain: Chain, key: &Key) -> Option<&History> {
        let hash = hash(&self.hasher, chain, key);
        let entry = self.segments[segment_of(hash)].entries.find(hash, |entry| entry.is(chain, key))?;
        // Storing only when needed keeps a hot key's cache line shared between the reading cores.
        if !entry.used.load(Relaxed) {
            entry.used.store(true, Relaxed);
        }
        Some(&entry.history)
    }

    pub fn write(&mut self, writes: &[Update], stamp: Stamp, horizon: Stamp, abandoned: &Abandoned) {
        self.update(writes, |_, entry, value| match entry {
            Some(history) => {
                history.write(stamp, value.clone(), horizon, abandoned);
                None
            }
            None => Some(History::written(stamp, value.clone())),
        });
    }

    /// Takes a shard's values as of `stamp`, except for keys whose history already reaches back that far.
    pub fn fill(&mut self, values: &[Update], stamp: Stamp, abandoned: &Abandoned) {
        self.update(values, |cached_bytes, entry, value| match entry {
            Some(history) => {
                if history.at(stamp, abandoned).is_none() {
                    history.underlay(value.clone());
                }
                None
            }
            None => {
                *cached_bytes += cost(value);
                Some(History::fetched(value.clone()))
            }
        });
    }

    /// Calls `change` with each key's history, or else stores the history that it returns.
    ///
    /// Nearly all of the cost is waiting for memory, so a large batch is shared out by segment.
    fn update(
        &mut self,
        updates: &[Update],
        change: impl Fn(&mut usize, Option<&mut History>, &Value) -> Option<History> + Sync,
    ) {
        let hasher = &self.hasher;
        let mut lanes = [const { Vec::new() }; LANES];
        for update @ (chain, key, value) in updates {
            let hashed = hash(hasher, *chain, key);
            lanes[segment_of(hashed) / LANE_SEGMENTS].push((hashed, update));
            self.owed += (PAYMENT * cost(value) / ENTRY_BYTES) as isize;
        }
        let run = |(segments, lane): (&mut [Segment], Vec<(u64, &Update)>)| {
            let (mut added, mut added_bytes) = (0, 0);
            for (hashed, &(chain, key, value)) in lane {
                let Segment { entries, cached_bytes } = &mut segments[segment_of(hashed) % LANE_SEGMENTS];
                let mut found = entries.find_mut(hashed, |entry| entry.is(chain, key));
                found.iter_mut().for_each(|entry| *entry.used.get_mut() = true);
                let before = *cached_bytes;
                if let Some(history) = change(cached_bytes, found.map(|entry| &mut entry.history), value) {
                    let entry = Entry { chain, key: *key, used: true.into(), history };
                    entries.insert_unique(hashed, entry, |entry| hash(hasher, entry.chain, &entry.key));
                    added += 1;
                }
                added_bytes += *cached_bytes - before;
            }
            (added, added_bytes)
        };
        let sum = |a: (usize, usize), b: (usize, usize)| (a.0 + b.0, a.1 + b.1);
        let (added, added_bytes) = if updates.len() < PARALLEL_UPDATES {
            self.segments.chunks_mut(LANE_SEGMENTS).zip(lanes).map(run).fold((0, 0), sum)
        } else {
            self.segments.par_chunks_mut(LANE_SEGMENTS).zip(lanes).map(run).reduce(|| (0, 0), sum)
        };
        self.len += added;
        self.cached_bytes += added_bytes;
    }

    /// What [`Self::swept`] will be once the hand has passed every segment again.
    pub fn next_lap(&self) -> u64 {
        self.swept + SEGMENTS as u64
    }

    pub fn swept(&self) -> u64 {
        self.swept
    }

    /// Moves the hand as far as the insertions since the last call have paid for. It stops short of a
    /// whole lap, so that a key which was just fetched is there to be read however small the budget is.
    pub fn sweep(&mut self, horizon: Stamp, abandoned: &Abandoned) {
        let may_be_full = (self.len * ENTRY_BYTES).max(self.cached_bytes) > self.budget_bytes;
        let toll = if may_be_full || !abandoned.is_empty() { HURRIED_TOLL } else { RELAXED_TOLL };
        for _ in 0..SEGMENTS / 16 {
            if self.owed <= 0 {
                return;
            }
            let evicting = self.cached_bytes > self.budget_bytes;
            let segment = &mut self.segments[self.swept as usize % SEGMENTS];
            self.swept += 1;
            self.owed -= (toll * (segment.entries.len() + 1)) as isize;
            self.len -= segment.entries.len();
            self.cached_bytes -= segment.cached_bytes;
            segment.sweep(horizon, abandoned, evicting);
            self.len += segment.entries.len();
            self.cached_bytes += segment.cached_bytes;
        }
        self.owed = self.owed.min(0);
    }
}

impl Segment {
    fn sweep(&mut self, horizon: Stamp, abandoned: &Abandoned, evicting: bool) {
        self.cached_bytes = 0;
        self.entries.retain(|entry| {
            if !entry.history.prune(horizon, abandoned) {
                return false;
            }
            let Some(value) = entry.history.settled(horizon) else { return true };
            let keep = std::mem::take(entry.used.get_mut()) || !evicting;
            self.cached_bytes += if keep { cost(value) } else { 0 };
            keep
        });
    }
}

impl Entry {
    #[inline]
    fn is(&self, chain: Chain, key: &Key) -> bool {
        self.chain == chain && self.key == *key
    }
}

fn cost(value: &Value) -> usize {
    ENTRY_BYTES + if let Value::Code(code) = value { code.len() } else { 0 }
}

#[inline]
fn hash(state: &RandomState, chain: Chain, key: &Key) -> u64 {
    let mut hasher = state.build_hasher();
    match key {
        Key::Account(address) => hasher.write(address.as_slice()),
        Key::Code(hash) => hasher.write(hash.as_slice()),
        Key::Storage(address, slot) => {
            hasher.write(address.as_slice());
            slot.as_limbs().iter().for_each(|limb| hasher.write_u64(*limb));
        }
    }
    hasher.write_u8(chain.number());
    hasher.finish()
}

/// Uses bits that the segments' own tables don't. The curve gives the first segment twice the keys of the
/// last: equal segments would all fill up, and rehash, at the same moment.
#[inline]
fn segment_of(hash: u64) -> usize {
    const BITS: u32 = 24;
    let uniform = (hash >> 32) & ((1 << BITS) - 1);
    let curved = (2 * uniform + ((uniform * uniform) >> BITS)) / 3;
    (curved as usize * SEGMENTS) >> BITS
}
