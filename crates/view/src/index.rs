//! Finds a key's entry by its hash.
//!
//! Open addressing over words, each holding half a hash and an entry's number. A lookup costs one cache line, a batch
//! can load its lines together, and growing touches no entry. The words are atomic so that a [`Census`] can read them
//! from another thread.

use crate::ChainKey;
use flotilla_protocol::{Chain, Key};
use foldhash::quality::RandomState;
use parking_lot::Mutex;
use std::{
    array::from_fn,
    hash::{BuildHasher, Hasher},
    hint::black_box,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// A table has this many stripes, each with an index.
pub(crate) const STRIPES: usize = 4;
/// In each index. Segments grow one at a time, so no pause is long.
const SEGMENTS: usize = 64;
const SMALLEST_SEGMENT: usize = 8;
/// How many keys' cache lines are loaded together.
pub(crate) const BATCH: usize = 64;

/// The low half of a word. It is never zero, which marks a free word.
pub(crate) type EntryId = u32;
/// The high half is the word's, and the low half chooses the segment.
pub(crate) type Hash = u64;

/// A power of two of words, with at least one free.
#[derive(Clone)]
pub(crate) struct Words(Arc<[AtomicU64]>);

pub(crate) struct Index {
    segments: Box<[(Words, usize); SEGMENTS]>,
    stripe: usize,
    census: Census,
}

/// Tells other threads which keys a view holds, without holding it up. Its answers may be slightly wrong or late.
#[derive(Clone)]
pub struct Census {
    /// Randomly seeded, because clients choose the keys.
    hasher: RandomState,
    /// Copied when a segment is replaced while a reader has it.
    segments: Arc<Mutex<Arc<[[Words; SEGMENTS]; STRIPES]>>>,
}

impl Index {
    pub fn new(census: &Census, stripe: usize) -> Self {
        let segments = Box::new(census.segments.lock()[stripe].clone().map(|words| (words, 0)));
        Self { segments, stripe, census: census.clone() }
    }

    pub fn covers(&self, key: &Key) -> bool {
        stripe_of(key) == self.stripe
    }

    pub fn clear(&mut self) {
        for at in 0..SEGMENTS {
            self.segments[at].1 = 0;
            self.replace(at, Words::new(SMALLEST_SEGMENT));
        }
    }

    #[inline]
    pub fn hash(&self, chain: Chain, key: &Key) -> Hash {
        self.census.hash(chain, key)
    }

    /// The entries that may be this hash's. Nearly always the first is.
    #[inline]
    pub fn candidates(&self, hash: Hash) -> impl Iterator<Item = EntryId> {
        self.segment(hash).candidates(hash)
    }

    #[inline]
    pub fn segment(&self, hash: Hash) -> &Words {
        &self.segments[segment_of(hash)].0
    }

    pub fn insert(&mut self, hash: Hash, entry: EntryId) {
        let at = segment_of(hash);
        let (words, len) = &mut self.segments[at];
        *len += 1;
        if *len * 3 > words.0.len() * 2 {
            let larger = Words::new(2 * words.0.len());
            words
                .0
                .iter()
                .map(|word| word.load(Relaxed))
                .filter(|word| *word != 0)
                .for_each(|word| larger.add(word));
            self.replace(at, larger);
        }
        self.segments[at].0.add(word_of(hash, entry));
    }

    pub fn remove(&mut self, hash: Hash, entry: EntryId) {
        let (words, len) = &mut self.segments[segment_of(hash)];
        words.remove(word_of(hash, entry));
        *len -= 1;
    }

    fn replace(&mut self, at: usize, words: Words) {
        Arc::make_mut(&mut self.census.segments.lock())[self.stripe][at] = words.clone();
        self.segments[at].0 = words;
    }
}

impl Census {
    pub(crate) fn new() -> Self {
        let segments = from_fn(|_| from_fn(|_| Words::new(SMALLEST_SEGMENT)));
        Self { hasher: RandomState::default(), segments: Arc::new(Mutex::new(Arc::new(segments))) }
    }

    /// The keys that the view seems to lack, once each.
    pub fn missing(&self, keys: &[ChainKey]) -> Vec<ChainKey> {
        let mut seen = foldhash::HashSet::default();
        self.lacking(keys).into_iter().map(|at| &keys[at]).filter(|key| seen.insert(*key)).copied().collect()
    }

    /// The places of all such keys, in ascending order.
    pub fn lacking(&self, keys: &[ChainKey]) -> Vec<usize> {
        let segments = self.segments.lock().clone();
        let locate = |(chain, key): &ChainKey| {
            let hash = self.hash(*chain, key);
            (&segments[stripe_of(key)][segment_of(hash)], hash)
        };
        let places: Vec<_> = keys.iter().map(locate).collect();
        let mut lacking = Vec::new();
        for (batch, places) in places.chunks(BATCH).enumerate() {
            prefetch(places.iter().copied());
            let absent = places
                .iter()
                .enumerate()
                .filter(|(_, (words, hash))| words.candidates(*hash).next().is_none());
            lacking.extend(absent.map(|(at, _)| batch * BATCH + at));
        }
        lacking
    }

    #[inline]
    pub(crate) fn hash(&self, chain: Chain, key: &Key) -> Hash {
        let mut hasher = self.hasher.build_hasher();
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
}

impl Words {
    fn new(len: usize) -> Self {
        Self((0..len).map(|_| AtomicU64::new(0)).collect())
    }

    #[inline]
    fn at(&self, place: usize) -> &AtomicU64 {
        &self.0[place & (self.0.len() - 1)]
    }

    /// The words from `start` up to the next free one.
    #[inline]
    fn run(&self, start: usize) -> impl Iterator<Item = (usize, u64)> {
        let places = start..start + self.0.len();
        places.map(|place| (place, self.at(place).load(Relaxed))).take_while(|(_, word)| *word != 0)
    }

    #[inline]
    fn candidates(&self, hash: Hash) -> impl Iterator<Item = EntryId> {
        let run = self.run(home(hash));
        run.filter(move |(_, word)| word >> 32 == hash >> 32).map(|(_, word)| word as EntryId)
    }

    fn add(&self, word: u64) {
        self.at(home(word) + self.run(home(word)).count()).store(word, Relaxed);
    }

    /// Moves later words back over the gap, unless that would put them before their homes.
    fn remove(&self, word: u64) {
        let (mut gap, _) = self.run(home(word)).find(|(_, other)| *other == word).expect("it was added");
        for (place, later) in self.run(gap + 1) {
            let from_home = place.wrapping_sub(home(later)) & (self.0.len() - 1);
            if from_home >= place - gap {
                self.at(gap).store(later, Relaxed);
                gap = place;
            }
        }
        self.at(gap).store(0, Relaxed);
    }
}

/// No load here depends on another, so the processor waits for them together.
#[inline]
pub(crate) fn prefetch<'a>(places: impl Iterator<Item = (&'a Words, Hash)>) {
    black_box(places.map(|(words, hash)| words.at(home(hash)).load(Relaxed)).fold(0, u64::wrapping_add));
}

/// Cheaper than a hash, because each stripe asks it of every update. Keys chosen to share a stripe only share a thread.
#[inline]
pub(crate) fn stripe_of(key: &Key) -> usize {
    let last = match key {
        Key::Account(address) => address[19],
        Key::Storage(address, slot) => address[19] ^ slot.byte(0),
        Key::Code(hash) => hash[31],
    };
    usize::from(last) % STRIPES
}

/// Where the search for a hash, or for a word, starts.
#[inline]
fn home(hash: u64) -> usize {
    (hash >> 32) as usize
}

fn word_of(hash: Hash, entry: EntryId) -> u64 {
    hash >> 32 << 32 | u64::from(entry)
}

/// The curve gives the first segment twice the keys of the last: equal segments would all fill up, and grow, at the
/// same moment.
#[inline]
fn segment_of(hash: Hash) -> usize {
    const BITS: u32 = 24;
    let uniform = hash & ((1 << BITS) - 1);
    let curved = (2 * uniform + ((uniform * uniform) >> BITS)) / 3;
    (curved as usize * SEGMENTS) >> BITS
}
