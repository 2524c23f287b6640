//! A bucket's [tally](super::tally) divided into *cells* of a few dozen rows, so that a lookup can afford to check what
//! it reads. They are only in memory. No I/O.

use super::{
    Prefix,
    table::Listing,
    tally::{Digest, Tally},
};
use flotilla_protocol::Slot;
use std::ops::RangeInclusive;

/// Cells are made for at most this many rows each, and made again once they have `GROWTH` times as many.
pub const CELL_ROWS: u64 = 24;
const GROWTH: u64 = 4;
/// 12 MiB for a whole chain. Beyond that, cells grow longer.
const MOST_CELLS: u64 = 1024;

#[derive(Clone, Copy, Default)]
struct Cell {
    digest: Digest,
    /// A Bloom filter of its keys.
    filter: [u64; 4],
}

/// Like a tally, these are true of their slots at any age.
pub struct Cells {
    after: Slot,
    through: Slot,
    cells: Vec<Cell>,
}

/// What a lookup must find in the database.
pub enum Expected {
    /// The transaction has no listing.
    Nothing,
    /// Any listings of it are among these.
    Rows(RangeInclusive<Prefix>, Digest),
}

fn cells_for(rows: u64) -> usize {
    rows.div_ceil(CELL_ROWS).min(MOST_CELLS).next_power_of_two() as usize
}

fn filter_bits(key: &Prefix) -> [u64; 4] {
    std::array::from_fn(|word| 1 << (key[15 - word] % 64))
}

impl Cells {
    /// Empty ones, to be filled with a tally's listings.
    pub fn new(tally: Tally) -> Self {
        let cells = vec![Cell::default(); cells_for(tally.digest.count)];
        Self { after: tally.after, through: tally.through, cells }
    }

    /// How many of a key's last bits vary within a cell. Its first byte names the bucket.
    fn free_bits(&self) -> u32 {
        120 - self.cells.len().ilog2()
    }

    fn place(&self, key: &Prefix) -> usize {
        (u128::from_be_bytes(*key) >> self.free_bits()) as usize % self.cells.len()
    }

    pub fn add(&mut self, listing: &Listing) {
        let place = self.place(&listing.key);
        let cell = &mut self.cells[place];
        cell.digest += listing.digest();
        cell.filter.iter_mut().zip(filter_bits(&listing.key)).for_each(|(word, bit)| *word |= bit);
    }

    /// Adds the listings of a slot, if it is the next.
    pub fn count(&mut self, slot: Slot, listings: &[Listing]) {
        if self.through + 1 == slot {
            self.through = slot;
            listings.iter().for_each(|listing| self.add(listing));
        }
    }

    pub fn digest(&self) -> Digest {
        self.cells.iter().map(|cell| cell.digest).sum()
    }

    /// Whether these are of the tally's slots, and it has not outgrown them.
    pub fn fit(&self, tally: Tally) -> bool {
        (self.after, self.through) == (tally.after, tally.through)
            && cells_for(tally.digest.count / GROWTH) <= self.cells.len()
    }

    /// `None` unless they [fit](Self::fit).
    pub fn expected(&self, tally: Tally, key: &Prefix) -> Option<Expected> {
        if !self.fit(tally) {
            return None;
        }
        let cell = &self.cells[self.place(key)];
        if cell.filter.iter().zip(filter_bits(key)).any(|(word, bit)| word & bit == 0) {
            return Some(Expected::Nothing);
        }
        let (key, free) = (u128::from_be_bytes(*key), (1u128 << self.free_bits()) - 1);
        Some(Expected::Rows((key & !free).to_be_bytes()..=(key | free).to_be_bytes(), cell.digest))
    }
}
