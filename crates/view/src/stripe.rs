//! A share of the keys in memory, with their versions.
//!
//! [`Cell`]s never move, and the [`Index`] finds them. Reading a key's newest value takes no lock, because the cell shows
//! whether the read was sound. Any other read takes the stripe's lock, so even a miss is exact.
//!
//! Nearly all the cost of an update is waiting for memory, so updates go in batches that load their cache lines together.
//! While the cache is over its budget, a clock hand passes over the cells in step with updates, and evicts the settled
//! keys that nobody has read since its last pass.

use crate::{
    cell::{Cell, Name},
    history::{Journal, Replaced, Stored, Version},
    index::{self, BATCH, CellId, Hash, Index},
    layers::Stamp,
    spread::Spread,
};
use flotilla_protocol::{Chain, Key, Value};
use foldhash::{HashMap, quality::RandomState};
use parking_lot::RwLock;
use std::{
    collections::VecDeque,
    hash::{BuildHasher, Hasher},
    hint::black_box,
    mem,
    sync::{OnceLock, atomic::Ordering::Relaxed},
};

/// Cells are allocated this many at a time.
const PAGE: usize = 1024;
/// How far the hand may move for each key that is written or fetched.
const STEPS_PER_UPDATE: usize = 4;
/// What a cell costs, with its share of the index.
const CELL_BYTES: usize = size_of::<Cell>() + 16;

pub(crate) type Update<'a> = (Chain, &'a Key, &'a Value);

pub(crate) struct Stripe {
    index: Index,
    pages: Spread<OnceLock<Box<[Cell]>>>,
    /// Randomly seeded, because clients choose the keys.
    hasher: RandomState,
    budget_bytes: usize,
    /// Whoever changes a cell or the index holds this too.
    books: Apart<RwLock<Books>>,
}

/// Shares no cache line with what readers need.
#[derive(Default)]
#[repr(align(128))]
struct Apart<T>(T);

#[derive(Default)]
struct Books {
    /// How many cells have been used, vacant ones included.
    allocated: usize,
    vacant: Vec<CellId>,
    /// The newest values that do not fit in their cells, such as code.
    others: HashMap<CellId, Box<Value>>,
    journal: Journal,
    usage: Usage,
    hand: usize,
}

/// What the cells take. Pinned ones, written since the horizon, are counted apart, so they cannot squeeze the cache out.
#[derive(Default)]
struct Usage {
    horizon: Stamp,
    cached: usize,
    /// By the stamp of the newest version, from the one after the horizon.
    pinned: VecDeque<usize>,
}

impl Stripe {
    pub fn new(budget_bytes: usize) -> Self {
        let (index, pages, hasher, books) = Default::default();
        Self { index, pages, hasher, budget_bytes, books }
    }

    pub fn len(&self) -> usize {
        let books = self.books.0.read();
        books.allocated - books.vacant.len()
    }

    pub fn cached_bytes(&self) -> usize {
        self.books.0.read().usage.cached
    }

    /// It keeps the cells' memory for later keys.
    pub fn clear(&self, horizon: Stamp) {
        let mut books = self.books.0.write();
        self.index.clear();
        *books = Books { usage: Usage { horizon, ..Usage::default() }, ..Books::default() };
    }

    #[inline(always)]
    pub fn hash(&self, Name { head, tail }: &Name) -> Hash {
        let mut hasher = self.hasher.build_hasher();
        for [low, high] in [[head[0], head[1]], [tail[0], tail[1]], [tail[2], tail[3]], [head[2], 0]] {
            hasher.write_u128(u128::from(high) << 64 | u128::from(low));
        }
        hasher.finish()
    }

    #[inline(always)]
    pub fn get(&self, name: &Name, stamp: Stamp) -> Option<Value> {
        let hash = self.hash(name);
        if let Some(cell) = self.likely_cell(hash)
            && let Some((value, since)) = cell.read(name)
            && since <= stamp
        {
            cell.note_use();
            return Some(value);
        }
        self.get_locked(hash, name, stamp)
    }

    #[inline(never)]
    fn get_locked(&self, hash: Hash, name: &Name, stamp: Stamp) -> Option<Value> {
        let books = self.books.0.read();
        let id = self.find(hash, name)?;
        let cell = self.cell(id);
        cell.note_use();
        match books.others.get(&id) {
            Some(value) if cell.since() <= stamp => Some(Value::clone(value)),
            other => {
                let newest = cell.version(|| other.expect("it is kept there").clone());
                books.journal.at(&newest, stamp).value.value()
            }
        }
    }

    /// It takes no lock, and may be wrong.
    #[inline]
    pub fn seems_to_have(&self, hash: Hash) -> bool {
        self.index.candidates(hash).next().is_some()
    }

    /// Loads the index's words for all these hashes.
    #[inline]
    pub fn prefetch_index<'a>(places: impl Iterator<Item = (&'a Self, Hash)>) {
        index::prefetch(places.map(|(stripe, hash)| (&stripe.index, hash)));
    }

    /// The same, and then their likely cells.
    #[inline]
    pub fn prefetch<'a>(places: impl Iterator<Item = (&'a Self, Hash)> + Clone) {
        Self::prefetch_index(places.clone());
        let cells = places.filter_map(|(stripe, hash)| stripe.likely_cell(hash));
        black_box(cells.map(Cell::touch).fold(0, u64::wrapping_add));
    }

    pub fn write(&self, writes: &[Update], stamp: Stamp) {
        let books = &mut *self.books.0.write();
        books.journal.trim(books.usage.horizon, 2 * writes.len());
        self.update(books, writes, |journal, id, newest, value| {
            journal.write(id, newest, Stored::of(value), stamp)
        });
    }

    /// Takes a shard's values as of `stamp`, except for keys whose history already reaches back that far.
    pub fn fill(&self, values: &[Update], stamp: Stamp) {
        self.update(&mut self.books.0.write(), values, |journal, _, newest, value| {
            let version = journal.at_mut(newest, stamp);
            if version.value.is_unknown() {
                version.value = Stored::of(value);
            }
        });
    }

    /// Undoes every write after `stamp`.
    pub fn rewind(&self, stamp: Stamp) {
        let books = &mut *self.books.0.write();
        let (mut unknown, mut undone) = (Vec::new(), 0usize);
        while let Some(Replaced { cell, version }) = books.journal.pop_if(|id| self.cell(id).since() > stamp)
        {
            if undone.is_multiple_of(BATCH) {
                black_box(
                    books.journal.last(BATCH).map(|id| self.cell(id).touch()).fold(0, u64::wrapping_add),
                );
            }
            undone += 1;
            unknown.extend(version.value.is_unknown().then_some(cell));
            self.change(books, cell, |_, newest| *newest = version);
        }
        self.vacate(books, unknown);
    }

    /// Unpins the keys that were last written at or before `horizon`.
    pub fn advance_horizon(&self, horizon: Stamp) {
        let Books { journal, usage: Usage { horizon: old, cached, pinned }, .. } = &mut *self.books.0.write();
        let passed = (horizon - mem::replace(old, horizon)) as usize;
        *cached += pinned.drain(..passed.min(pinned.len())).sum::<usize>();
        // Writes trim the journal as they go. This is for when there are none.
        journal.trim(horizon, 16 * PAGE);
    }

    #[inline(always)]
    fn try_cell(&self, id: CellId) -> Option<&Cell> {
        let place = id as usize - 1;
        self.pages.get(place / PAGE)?.get()?.get(place % PAGE)
    }

    #[inline(always)]
    fn cell(&self, id: CellId) -> &Cell {
        self.try_cell(id).expect("it has been allocated")
    }

    #[inline(always)]
    fn likely_cell(&self, hash: Hash) -> Option<&Cell> {
        self.try_cell(self.index.candidates(hash).next()?)
    }

    /// The lock must be held.
    #[inline(always)]
    fn find(&self, hash: Hash, name: &Name) -> Option<CellId> {
        self.index.candidates(hash).find(|id| self.cell(*id).has(name))
    }

    /// Calls `change` with each key's newest version, which is unknown if the key is new.
    fn update(
        &self,
        books: &mut Books,
        updates: &[Update],
        change: impl Fn(&mut Journal, CellId, &mut Version, &Value),
    ) {
        self.evict(books, updates.len());
        let mut hashes = Vec::with_capacity(BATCH);
        for batch in updates.chunks(BATCH) {
            hashes.extend(batch.iter().map(|(chain, key, _)| self.hash(&Name::new(*chain, key))));
            Self::prefetch(hashes.iter().map(|hash| (self, *hash)));
            for (&(chain, key, value), hash) in batch.iter().zip(hashes.drain(..)) {
                let name = Name::new(chain, key);
                let id = self.find(hash, &name).unwrap_or_else(|| self.occupy(books, hash, &name));
                self.cell(id).note_use();
                self.change(books, id, |journal, newest| change(journal, id, newest, value));
            }
        }
    }

    #[inline(always)]
    fn change(&self, books: &mut Books, id: CellId, change: impl FnOnce(&mut Journal, &mut Version)) {
        let (cell, Books { others, journal, usage, .. }) = (self.cell(id), books);
        let mut newest = cell.version(|| others.remove(&id).expect("it is kept there"));
        usage.remove(&newest);
        change(journal, &mut newest);
        usage.add(&newest);
        if let Some(value) = cell.set(newest) {
            others.insert(id, value);
        }
    }

    /// A cell for the key, with an unknown value.
    fn occupy(&self, books: &mut Books, hash: Hash, name: &Name) -> CellId {
        let id = books.vacant.pop().unwrap_or_else(|| {
            let page = self.pages.get_or_grow(books.allocated / PAGE);
            page.get_or_init(|| (0..PAGE).map(|_| Cell::default()).collect());
            books.allocated += 1;
            CellId::try_from(books.allocated).expect("so many cells would take 512 GiB")
        });
        self.cell(id).occupy(name);
        self.index.insert(hash, id);
        id
    }

    /// The hand stops far short of a lap, so a key that was just fetched is there to be read however small the budget is.
    fn evict(&self, books: &mut Books, updates: usize) {
        let mut evicted = Vec::new();
        for _ in 0..(STEPS_PER_UPDATE * updates).min(books.allocated.div_ceil(16)) {
            if books.usage.cached <= self.budget_bytes {
                break;
            }
            books.hand = if books.hand < books.allocated { books.hand + 1 } else { 1 };
            let (id, cell) = (books.hand as CellId, self.cell(books.hand as CellId));
            if cell.since() > books.usage.horizon || cell.is_vacant() {
                continue;
            } else if cell.used.load(Relaxed) {
                cell.used.store(false, Relaxed);
            } else {
                self.change(books, id, |_, newest| *newest = Version::default());
                evicted.push(id);
            }
        }
        self.vacate(books, evicted);
    }

    fn vacate(&self, books: &mut Books, cells: Vec<CellId>) {
        for ids in cells.chunks(BATCH) {
            let hashes = Vec::from_iter(ids.iter().map(|id| self.hash(&self.cell(*id).name())));
            Self::prefetch_index(hashes.iter().map(|hash| (self, *hash)));
            hashes.iter().zip(ids).for_each(|(hash, id)| self.index.remove(*hash, *id));
        }
        books.vacant.extend(cells);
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
    if value.is_unknown() { 0 } else { CELL_BYTES + value.heap_bytes() }
}
