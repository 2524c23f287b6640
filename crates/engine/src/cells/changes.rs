//! Each chain's net writes and its other reads, sorted by key, as the machine's overlay gives them.

use super::{CellId, Cells};
use crate::{mark::Mark, program::Field};
use alloy_primitives::B256;
use flotilla_protocol::{Chain, Changes, Key, MAX_CHAINS};
use std::{cmp::Reverse, collections::BTreeMap, hint::black_box};

#[derive(Clone, Copy)]
struct Entry {
    /// Whether it is a net write, in the first bit, and then the leading bits of the key.
    rank: (u128, u64),
    cell: CellId,
}

impl Cells<'_> {
    /// The cells of each chain that has any, those with the most first.
    pub fn by_chain(&self) -> Vec<(Chain, Vec<CellId>)> {
        let chain = |cell| self.table.mark(cell).chain();
        let used = || (0..self.table.len()).filter(|cell| !self.table.is_dormant(*cell));
        let mut counts = [0; MAX_CHAINS as usize];
        used().for_each(|cell| counts[chain(cell).index()] += 1);
        let mut lists = counts.map(Vec::with_capacity);
        used().for_each(|cell| lists[chain(cell).index()].push(cell));
        let mut lists =
            Vec::from_iter(lists.into_iter().filter_map(|cells| Some((chain(*cells.first()?), cells))));
        lists.sort_unstable_by_key(|(_, cells)| Reverse(cells.len()));
        lists
    }

    pub fn changes(&self) -> BTreeMap<Chain, Changes> {
        self.by_chain().into_iter().map(|(chain, cells)| (chain, self.changes_of(chain, &cells))).collect()
    }

    pub fn changes_of(&self, chain: Chain, cells: &[CellId]) -> Changes {
        let key = |entry: &Entry| self.first(entry.cell).key();
        self.prefetch(cells);
        let mut entries = Vec::from_iter(cells.iter().map(|cell| self.entry(*cell)));
        entries.sort_unstable_by_key(|entry| entry.rank);
        entries.chunk_by_mut(|a, b| a.rank == b.rank).for_each(|tied| tied.sort_unstable_by_key(key));
        let (reads, writes) = entries.split_at(entries.partition_point(|entry| entry.rank.0 >> 127 == 0));
        let writes =
            writes.iter().map(|entry| (key(entry), self.now(entry.cell).expect("it is written"))).collect();
        let mut reads = Vec::from_iter(reads.iter().map(key));

        // Programs don't read the code that they stand for, but the machine would have. Code sorts last.
        let accounts_run = entries.iter().filter(|entry| self.table.with_code(entry.cell));
        let mut codes: Vec<_> =
            accounts_run.map(|entry| B256::from(self.field(entry.cell, Field::CodeHash))).collect();
        codes.retain(|hash| !hash.is_zero());
        codes.sort_unstable();
        codes.dedup();
        let first_code = reads.partition_point(|key| !matches!(key, Key::Code(_)));
        reads.extend(
            codes.into_iter().map(Key::Code).filter(|key| self.table.find(Mark::new(chain, key)).is_none()),
        );
        reads[first_code..].sort_unstable();
        Changes { reads, writes }
    }

    fn entry(&self, cell: CellId) -> Entry {
        let (high, low) = self.first(cell).leading_bits();
        Entry { rank: (u128::from(self.is_net_write(cell)) << 127 | high, low), cell }
    }

    /// Other cores wrote these cells and their origins, and this way they arrive together.
    pub(super) fn prefetch(&self, cells: &[CellId]) {
        black_box(cells.iter().map(|cell| self.table.origin(*cell)).fold(0, u32::wrapping_add));
        black_box(cells.iter().map(|cell| self.first(*cell).touch()).fold(0, u64::wrapping_add));
    }
}
