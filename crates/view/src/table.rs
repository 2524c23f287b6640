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
use hashbrown::{HashTable, hash_table};
use std::{
    hash::{BuildHasher, Hasher},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

const SEGMENTS: usize = 1024;
/// What each entry that is written or fetched pays, and what passing one costs. The hand hurries only when
/// there may be something to evict, or abandoned versions to remove.
const PAYMENT: usize = 4;
const HURRIED_TOLL: usize = 2;
const RELAXED_TOLL: usize = 16;
/// What an entry costs, given that tables are about two thirds full.
const ENTRY_BYTES: usize = size_of::<Entry>() * 3 / 2;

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

    pub fn write(
        &mut self,
        chain: Chain,
        key: Key,
        value: Value,
        stamp: Stamp,
        horizon: Stamp,
        abandoned: &Abandoned,
    ) {
        let update = |history: &mut History, value| history.write(stamp, value, horizon, abandoned);
        self.upsert(chain, key, value, |value| History::written(stamp, value), update);
    }

    /// Takes a shard's value as of `stamp`, unless the key's history already reaches back that far.
    pub fn fill(&mut self, chain: Chain, key: Key, stamp: Stamp, value: Value, abandoned: &Abandoned) {
        let bytes = cost(&value);
        let inserted = self.upsert(chain, key, value, History::fetched, |history, value| {
            if history.at(stamp, abandoned).is_none() {
                history.underlay(value);
            }
        });
        if let Some(segment) = inserted {
            self.segments[segment].cached_bytes += bytes;
            self.cached_bytes += bytes;
        }
    }

    /// Returns the segment if the key is new.
    fn upsert(
        &mut self,
        chain: Chain,
        key: Key,
        value: Value,
        create: impl FnOnce(Value) -> History,
        update: impl FnOnce(&mut History, Value),
    ) -> Option<usize> {
        self.owed += (PAYMENT * cost(&value) / ENTRY_BYTES) as isize;
        let hashed = hash(&self.hasher, chain, &key);
        let segment = segment_of(hashed);
        let rehash = |entry: &Entry| hash(&self.hasher, entry.chain, &entry.key);
        match self.segments[segment].entries.entry(hashed, |entry| entry.is(chain, &key), rehash) {
            hash_table::Entry::Occupied(occupied) => {
                let entry = occupied.into_mut();
                *entry.used.get_mut() = true;
                update(&mut entry.history, value);
                None
            }
            hash_table::Entry::Vacant(vacant) => {
                vacant.insert(Entry { chain, key, used: true.into(), history: create(value) });
                self.len += 1;
                Some(segment)
            }
        }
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
