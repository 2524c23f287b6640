//! A share of the keys in memory, with their versions.
//!
//! Entries never move, and the [`Index`] finds them. Nearly all the cost of an update is waiting for memory, so updates
//! go in batches that load their cache lines together. While the cache is over its budget, a clock hand passes over the
//! entries in step with updates, and evicts the settled keys that nobody has read since its last pass.

use crate::{
    history::{Journal, Replaced, Stored, Version},
    index::{self, BATCH, EntryId, Hash, Index},
    layers::Stamp,
};
use flotilla_protocol::{Chain, Key, Value};
use std::{
    collections::VecDeque,
    hint::black_box,
    mem, ops,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

/// Entries are allocated this many at a time.
const PAGE: usize = 1024;
/// How far the hand may move for each key that is written or fetched.
const STEPS_PER_UPDATE: usize = 4;
/// What an entry costs, with its share of the index.
const ENTRY_BYTES: usize = size_of::<Entry>() + 16;

type Update<'a> = (Chain, &'a Key, &'a Value);

/// Two cache lines. It is vacant if its newest value is unknown.
#[repr(C, align(64))]
struct Entry {
    key: Key,
    chain: Chain,
    used: AtomicBool,
    newest: Version,
}

#[derive(Default)]
struct Entries {
    pages: Vec<Vec<Entry>>,
    /// Vacant ones included.
    allocated: usize,
    vacant: Vec<EntryId>,
}

/// What the entries take. Pinned ones, written since the horizon, are counted apart, so they cannot squeeze the cache out.
#[derive(Default)]
struct Usage {
    horizon: Stamp,
    cached: usize,
    /// By the stamp of the newest version, from the one after the horizon.
    pinned: VecDeque<usize>,
}

/// Aligned, so that threads which update neighbours share no cache line.
#[repr(align(128))]
pub(crate) struct Stripe {
    index: Index,
    entries: Entries,
    journal: Journal,
    usage: Usage,
    budget_bytes: usize,
    hand: usize,
}

impl Stripe {
    pub fn new(index: Index, budget_bytes: usize) -> Self {
        let (entries, journal, usage) = Default::default();
        Self { index, entries, journal, usage, budget_bytes, hand: 0 }
    }

    pub fn len(&self) -> usize {
        self.entries.allocated - self.entries.vacant.len()
    }

    pub fn cached_bytes(&self) -> usize {
        self.usage.cached
    }

    pub fn clear(&mut self, horizon: Stamp) {
        self.index.clear();
        (self.entries, self.journal) = Default::default();
        self.usage = Usage { horizon, ..Usage::default() };
    }

    #[inline]
    pub fn get(&self, chain: Chain, key: &Key, stamp: Stamp) -> &Stored {
        let Some(id) = self.find(self.index.hash(chain, key), chain, key) else { return &Stored::Unknown };
        let entry = &self.entries[id];
        // Storing only when needed keeps a hot key's cache line shared between the reading cores.
        if !entry.used.load(Relaxed) {
            entry.used.store(true, Relaxed);
        }
        &self.journal.at(&entry.newest, stamp).value
    }

    /// Loads the index's words for all these hashes, and then their likely entries.
    #[inline]
    pub fn prefetch<'a>(places: impl Iterator<Item = (&'a Self, Hash)> + Clone) {
        index::prefetch(places.clone().map(|(stripe, hash)| (stripe.index.segment(hash), hash)));
        let both_lines = |(stripe, hash): (&Self, Hash)| {
            Some(stripe.entries[stripe.index.candidates(hash).next()?].both_lines())
        };
        black_box(places.filter_map(both_lines).fold(0, u64::wrapping_add));
    }

    /// Like [`Self::fill`], it passes over other stripes' keys.
    pub fn write<'a>(&mut self, writes: impl Iterator<Item = Update<'a>>, stamp: Stamp) {
        let writes = &self.own(writes);
        self.journal.trim(self.usage.horizon, 2 * writes.len());
        self.update(writes, |journal, id, newest, value| journal.write(id, newest, Stored::of(value), stamp));
    }

    /// Takes a shard's values as of `stamp`, except for keys whose history already reaches back that far.
    pub fn fill<'a>(&mut self, values: impl Iterator<Item = Update<'a>>, stamp: Stamp) {
        self.update(&self.own(values), |journal, _, newest, value| {
            let version = journal.at_mut(newest, stamp);
            if version.value.is_unknown() {
                version.value = Stored::of(value);
            }
        });
    }

    fn own<'a>(&self, updates: impl Iterator<Item = Update<'a>>) -> Vec<Update<'a>> {
        let mut own = Vec::with_capacity(PAGE);
        updates.filter(|(_, key, _)| self.index.covers(key)).for_each(|update| own.push(update));
        own
    }

    /// Undoes every write after `stamp`.
    pub fn rewind(&mut self, stamp: Stamp) {
        let (mut unknown, mut undone) = ((Vec::new(), Vec::new()), 0usize);
        while let Some(Replaced { entry: id, version }) =
            self.journal.pop_if(|id| self.entries[id].newest.since > stamp)
        {
            if undone.is_multiple_of(BATCH) {
                black_box(
                    self.journal
                        .last(BATCH)
                        .map(|id| self.entries[id].both_lines())
                        .fold(0, u64::wrapping_add),
                );
            }
            undone += 1;
            let entry = &mut self.entries[id];
            self.usage.remove(&mem::replace(&mut entry.newest, version));
            self.usage.add(&entry.newest);
            if entry.newest.value.is_unknown() {
                unknown.extend([(self.index.hash(entry.chain, &entry.key), id)]);
            }
        }
        self.vacate(unknown);
    }

    /// Unpins the keys that were last written at or before `horizon`.
    pub fn advance_horizon(&mut self, horizon: Stamp) {
        let Usage { horizon: old, cached, pinned } = &mut self.usage;
        let passed = (horizon - mem::replace(old, horizon)) as usize;
        *cached += pinned.drain(..passed.min(pinned.len())).sum::<usize>();
        // Writes trim the journal as they go. This is for when there are none.
        self.journal.trim(horizon, 16 * PAGE);
    }

    #[inline]
    fn find(&self, hash: Hash, chain: Chain, key: &Key) -> Option<EntryId> {
        self.index
            .candidates(hash)
            .find(|id| self.entries[*id].chain == chain && self.entries[*id].key == *key)
    }

    /// Calls `change` with each key's newest version, which is unknown if the key is new.
    fn update(&mut self, updates: &[Update], change: impl Fn(&mut Journal, EntryId, &mut Version, &Value)) {
        self.evict(updates.len());
        let mut hashes = Vec::with_capacity(BATCH);
        for batch in updates.chunks(BATCH) {
            hashes.extend(batch.iter().map(|(chain, key, _)| self.index.hash(*chain, key)));
            Self::prefetch(hashes.iter().map(|hash| (&*self, *hash)));
            for (&(chain, key, value), hash) in batch.iter().zip(hashes.drain(..)) {
                let id = self.find(hash, chain, key).unwrap_or_else(|| {
                    let id = self.entries.occupy(chain, key);
                    self.index.insert(hash, id);
                    id
                });
                let entry = &mut self.entries[id];
                *entry.used.get_mut() = true;
                self.usage.remove(&entry.newest);
                change(&mut self.journal, id, &mut entry.newest, value);
                self.usage.add(&entry.newest);
            }
        }
    }

    /// The hand stops far short of a lap, so a key that was just fetched is there to be read however small the budget is.
    fn evict(&mut self, updates: usize) {
        let mut evicted = (Vec::new(), Vec::new());
        for _ in 0..(STEPS_PER_UPDATE * updates).min(self.entries.allocated.div_ceil(16)) {
            if self.usage.cached <= self.budget_bytes {
                break;
            }
            self.hand = if self.hand < self.entries.allocated { self.hand + 1 } else { 1 };
            let entry = &mut self.entries[self.hand as EntryId];
            let is_settled = entry.newest.since <= self.usage.horizon && !entry.newest.value.is_unknown();
            if is_settled && !mem::take(entry.used.get_mut()) {
                self.usage.remove(&mem::take(&mut entry.newest));
                evicted.extend([(self.index.hash(entry.chain, &entry.key), self.hand as EntryId)]);
            }
        }
        self.vacate(evicted);
    }

    fn vacate(&mut self, evicted: (Vec<Hash>, Vec<EntryId>)) {
        for (hashes, ids) in evicted.0.chunks(BATCH).zip(evicted.1.chunks(BATCH)) {
            index::prefetch(hashes.iter().map(|hash| (self.index.segment(*hash), *hash)));
            hashes.iter().zip(ids).for_each(|(hash, id)| self.index.remove(*hash, *id));
        }
        self.entries.vacant.extend(evicted.1);
    }
}

impl Entry {
    /// Reads a little of each.
    #[inline]
    fn both_lines(&self) -> u64 {
        u64::from(self.chain.number()) ^ self.newest.since
    }
}

impl Entries {
    /// An entry for the key, with an unknown value.
    fn occupy(&mut self, chain: Chain, key: &Key) -> EntryId {
        let entry = Entry { key: *key, chain, used: true.into(), newest: Version::default() };
        if let Some(id) = self.vacant.pop() {
            self[id] = entry;
            return id;
        }
        if self.allocated.is_multiple_of(PAGE) {
            self.pages.push(Vec::with_capacity(PAGE));
        }
        self.pages[self.allocated / PAGE].push(entry);
        self.allocated += 1;
        EntryId::try_from(self.allocated).expect("so many entries would take 512 GiB")
    }
}

impl ops::Index<EntryId> for Entries {
    type Output = Entry;

    #[inline]
    fn index(&self, id: EntryId) -> &Entry {
        let place = id as usize - 1;
        &self.pages[place / PAGE][place % PAGE]
    }
}

impl ops::IndexMut<EntryId> for Entries {
    #[inline]
    fn index_mut(&mut self, id: EntryId) -> &mut Entry {
        let place = id as usize - 1;
        &mut self.pages[place / PAGE][place % PAGE]
    }
}

impl Usage {
    #[inline]
    fn add(&mut self, newest: &Version) {
        *self.account_of(newest.since) += cost(&newest.value);
    }

    #[inline]
    fn remove(&mut self, newest: &Version) {
        *self.account_of(newest.since) -= cost(&newest.value);
    }

    #[inline]
    fn account_of(&mut self, since: Stamp) -> &mut usize {
        let Some(place) = since.checked_sub(self.horizon + 1) else { return &mut self.cached };
        if self.pinned.len() <= place as usize {
            self.pinned.resize(place as usize + 1, 0);
        }
        &mut self.pinned[place as usize]
    }
}

#[inline]
fn cost(value: &Stored) -> usize {
    if value.is_unknown() { 0 } else { ENTRY_BYTES + value.heap_bytes() }
}
