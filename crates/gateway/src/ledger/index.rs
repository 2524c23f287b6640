//! Where in one slot each transaction is.

use alloy_primitives::TxHash;
use flotilla_protocol::{Chain, ChainSet, Outline};
use indexmap::IndexMap;
use smallvec::SmallVec;

const LEAST_CAPACITY: usize = 64;
const HASHES_PER_WORD: usize = 6;
/// What a table takes for each transaction beside the hash and the place.
const OVERHEAD_BYTES: usize = 20;

/// Where in its slot a transaction is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub frame: u32,
    pub rank: u32,
    pub home: Chain,
    /// The chains that have an entry for it.
    pub chains: ChainSet,
    pub revisions: u16,
    success: bool,
}

impl Place {
    /// The chains on which it has a receipt.
    pub fn listed_on(&self) -> ChainSet {
        if self.success { self.chains } else { ChainSet::only(self.home) }
    }
}

/// Rehashing a large table would stall receipts, so a full one is left as it is and a larger one begun.
pub(super) struct Index {
    /// Oldest first, and never empty. All of a frame is in one table.
    tables: SmallVec<[Table; 1]>,
}

struct Table {
    /// They lie in the order added, so fresh memory is faulted in little by little and not all at a seal.
    places: IndexMap<TxHash, Place, foldhash::fast::RandomState>,
    /// A Bloom filter that gives each hash one word. Every send is looked for in every held slot, nearly always in vain,
    /// and unlike the places' the filters' cache misses overlap.
    filter: Vec<u64>,
}

impl Index {
    pub fn new(expected: usize) -> Self {
        Self { tables: [Table::new(expected + expected / 8)].into() }
    }

    pub fn add_frame(&mut self, parts: &[Outline]) {
        let table = self.table_with_room(parts.iter().map(|part| part.entries.len()).sum());
        for entry in parts.iter().flat_map(|part| &part.entries) {
            let (word, bits) = table.in_filter(&entry.context.hash);
            table.filter[word] |= bits;
        }
        for part in parts {
            for entry in &part.entries {
                let (frame, rank, home) = (part.frame, entry.rank, entry.context.home);
                let success = entry.context.success;
                let first = Place { frame, rank, home, chains: ChainSet::EMPTY, revisions: 0, success };
                let place = table.places.entry(entry.context.hash).or_insert(first);
                place.chains.insert(part.chain);
                place.revisions = entry.revisions.unwrap_or(place.revisions);
            }
        }
    }

    fn table_with_room(&mut self, room: usize) -> &mut Table {
        let newest = &self.tables[self.tables.len() - 1].places;
        if newest.capacity() - newest.len() < room {
            self.tables.push(Table::new(room.max(2 * newest.capacity())));
        }
        self.tables.last_mut().expect("there is always a table")
    }

    #[inline]
    pub fn place(&self, hash: &TxHash) -> Option<Place> {
        self.tables
            .iter()
            .filter(|table| table.may_have(hash))
            .find_map(|table| table.places.get(hash))
            .copied()
    }

    pub fn len(&self) -> usize {
        self.tables.iter().map(|table| table.places.len()).sum()
    }

    pub fn bytes(&self) -> usize {
        let bytes = |Table { places, filter }: &Table| {
            places.capacity() * (size_of::<(TxHash, Place)>() + OVERHEAD_BYTES) + size_of_val(&filter[..])
        };
        self.tables.iter().map(bytes).sum()
    }
}

impl Table {
    fn new(capacity: usize) -> Self {
        let capacity = capacity.max(LEAST_CAPACITY);
        Self {
            places: IndexMap::with_capacity_and_hasher(capacity, Default::default()),
            filter: vec![0; (capacity / HASHES_PER_WORD).next_power_of_two()],
        }
    }

    #[inline]
    fn in_filter(&self, hash: &TxHash) -> (usize, u64) {
        let word = u32::from_le_bytes([hash[0], hash[1], hash[2], hash[3]]) as usize;
        (word & (self.filter.len() - 1), hash[4..8].iter().fold(0, |bits, byte| bits | 1 << (byte % 64)))
    }

    #[inline]
    fn may_have(&self, hash: &TxHash) -> bool {
        let (word, bits) = self.in_filter(hash);
        self.filter[word] & bits == bits
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{Story, crossing, transaction};

    #[test]
    fn a_slot_that_outgrows_the_last_still_filters_out_most_strangers() {
        let (mut story, mut index) = (Story::new(0), Index::new(0));
        for first in (0..4_000).step_by(100) {
            let parts = story.execute((first..first + 100).map(|nonce| crossing(nonce, true)).collect());
            index.add_frame(&Vec::from_iter(parts.into_iter().map(|part| part.outline)));
        }
        assert!((0..4_000).all(|nonce| index.place(&transaction(nonce).hash).is_some()));
        let passes = |nonce: &u64| index.tables.iter().any(|table| table.may_have(&transaction(*nonce).hash));
        assert!((4_000..5_000).filter(passes).count() < 100);
    }
}
