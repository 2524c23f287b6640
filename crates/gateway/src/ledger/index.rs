//! Where in one slot each transaction is.

use alloy_primitives::{TxHash, map::B256Map};
use flotilla_protocol::{Chain, ChainSet, Outline};

const LEAST_CAPACITY: usize = 64;

/// Where in its slot a transaction is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub frame: u32,
    pub rank: u32,
    pub home: Chain,
    /// The chains that have an entry for it.
    pub chains: ChainSet,
    pub revisions: u16,
}

/// Rehashing a large table would stall receipts, so a full one is left as it is and a larger one begun.
pub(super) struct Index {
    /// Oldest first, and never empty. All of a frame is in one table.
    tables: Vec<B256Map<Place>>,
}

impl Index {
    pub fn new(expected: usize) -> Self {
        Self { tables: vec![table(expected + expected / 8)] }
    }

    pub fn add_frame(&mut self, parts: &[Outline]) {
        let table = self.table_with_room(parts.iter().map(|part| part.entries.len()).sum());
        for part in parts {
            for entry in &part.entries {
                let (frame, rank, home) = (part.frame, entry.rank, entry.context.home);
                let first = Place { frame, rank, home, chains: ChainSet::EMPTY, revisions: 0 };
                let place = table.entry(entry.context.hash).or_insert(first);
                place.chains.insert(part.chain);
                place.revisions = entry.revisions.unwrap_or(place.revisions);
            }
        }
    }

    fn table_with_room(&mut self, room: usize) -> &mut B256Map<Place> {
        let newest = &self.tables[self.tables.len() - 1];
        if newest.capacity() - newest.len() < room {
            self.tables.push(table(room.max(2 * newest.capacity())));
        }
        self.tables.last_mut().expect("there is always a table")
    }

    pub fn place(&self, hash: &TxHash) -> Option<Place> {
        self.tables.iter().find_map(|table| table.get(hash)).copied()
    }

    pub fn len(&self) -> usize {
        self.tables.iter().map(B256Map::len).sum()
    }

    pub fn bytes(&self) -> usize {
        self.tables.iter().map(B256Map::capacity).sum::<usize>() * size_of::<(TxHash, Place)>()
    }
}

fn table(capacity: usize) -> B256Map<Place> {
    B256Map::with_capacity_and_hasher(capacity.max(LEAST_CAPACITY), Default::default())
}
