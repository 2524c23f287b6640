//! Finds a key's cell by its hash.
//!
//! Open addressing over words, each holding half a hash and a cell's number. A lookup costs one cache line, a batch
//! can load its lines together, and growing touches no cell. One thread at a time may change it. Any other may look
//! meanwhile, but can then miss a word that is being moved.

use crate::spread::{LEAST_LEN, Spread};
use std::{
    hint::black_box,
    sync::atomic::{
        AtomicU64, AtomicUsize,
        Ordering::{Acquire, Relaxed, Release},
    },
};

/// Segments grow one at a time, so no pause is long.
const SEGMENTS: usize = 64;
/// How many keys' cache lines are loaded together.
pub(crate) const BATCH: usize = 64;

/// The low half of a word. It is never zero, which marks a free word.
pub(crate) type CellId = u32;
/// The high half is the word's, and the low half chooses the segment.
pub(crate) type Hash = u64;

pub(crate) struct Index {
    segments: [Segment; SEGMENTS],
    /// Of the words in use. Only the writer needs them, so they are apart from what readers do.
    counts: [AtomicUsize; SEGMENTS],
}

/// A power of two of words, with at least one free. Those beyond are zero.
pub(crate) struct Segment {
    len: AtomicUsize,
    words: Spread<AtomicU64>,
}

impl Default for Index {
    fn default() -> Self {
        let segment = |_| {
            let segment = Segment { len: LEAST_LEN.into(), words: Spread::default() };
            segment.words.get_or_grow(0);
            segment
        };
        Self { segments: std::array::from_fn(segment), counts: std::array::from_fn(|_| 0.into()) }
    }
}

impl Index {
    pub fn clear(&self) {
        for (segment, count) in self.segments.iter().zip(&self.counts) {
            segment.drain().for_each(drop);
            segment.len.store(LEAST_LEN, Release);
            count.store(0, Relaxed);
        }
    }

    /// The cells that may be this hash's. Nearly always the first is.
    #[inline(always)]
    pub fn candidates(&self, hash: Hash) -> impl Iterator<Item = CellId> {
        let run = self.segment(hash).run(home(hash));
        run.filter(move |(_, word)| word >> 32 == hash >> 32).map(|(_, word)| word as CellId)
    }

    #[inline(always)]
    fn segment(&self, hash: Hash) -> &Segment {
        &self.segments[segment_of(hash)]
    }

    pub fn insert(&self, hash: Hash, cell: CellId) {
        let (segment, count) = (self.segment(hash), &self.counts[segment_of(hash)]);
        count.store(count.load(Relaxed) + 1, Relaxed);
        if count.load(Relaxed) * 3 > segment.len() * 2 {
            segment.words.get_or_grow(segment.len());
            let words = Vec::from_iter(segment.drain());
            segment.len.store(2 * segment.len(), Release);
            words.into_iter().for_each(|word| segment.add(word));
        }
        segment.add(word_of(hash, cell));
    }

    pub fn remove(&self, hash: Hash, cell: CellId) {
        self.segment(hash).remove(word_of(hash, cell));
        let count = &self.counts[segment_of(hash)];
        count.store(count.load(Relaxed) - 1, Relaxed);
    }
}

impl Segment {
    #[inline(always)]
    fn len(&self) -> usize {
        self.len.load(Acquire)
    }

    #[inline(always)]
    fn at(&self, place: usize) -> &AtomicU64 {
        self.words.get(place & (self.len() - 1)).expect("it grows before its length does")
    }

    /// The words from `start` up to the next free one.
    #[inline(always)]
    fn run(&self, start: usize) -> impl Iterator<Item = (usize, u64)> {
        let places = start..start + self.len();
        places.map(|place| (place, self.at(place).load(Relaxed))).take_while(|(_, word)| *word != 0)
    }

    fn drain(&self) -> impl Iterator<Item = u64> {
        let take = |word: &AtomicU64| (word.load(Relaxed), word.store(0, Relaxed)).0;
        (0..self.len()).map(move |place| take(self.at(place))).filter(|word| *word != 0)
    }

    fn add(&self, word: u64) {
        self.at(home(word) + self.run(home(word)).count()).store(word, Relaxed);
    }

    /// Moves later words back over the gap, unless that would put them before their homes.
    fn remove(&self, word: u64) {
        let (mut gap, _) = self.run(home(word)).find(|(_, other)| *other == word).expect("it was added");
        for (place, later) in self.run(gap + 1) {
            let from_home = place.wrapping_sub(home(later)) & (self.len() - 1);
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
pub(crate) fn prefetch<'a>(places: impl Iterator<Item = (&'a Index, Hash)>) {
    let first = |(index, hash): (&Index, Hash)| index.segment(hash).at(home(hash)).load(Relaxed);
    black_box(places.map(first).fold(0, u64::wrapping_add));
}

/// Where the search for a hash, or for a word, starts.
#[inline]
fn home(hash: u64) -> usize {
    (hash >> 32) as usize
}

fn word_of(hash: Hash, cell: CellId) -> u64 {
    hash >> 32 << 32 | u64::from(cell)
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
