//! Each chain's net writes and its other reads, sorted by key, as the machine's overlay gives them.

use super::Cells;
use crate::{place::Place, program::Found};
use alloy_primitives::U256;
use flotilla_protocol::{Chain, Changes, Key, Value};
use rayon::{ThreadPool, prelude::*};
use std::{
    cmp::{Ordering, Reverse},
    collections::BTreeMap,
    hint::black_box,
};

/// A chain with this many cells is worth sharing out, in pieces of an eighth.
const SHARED_CELLS: usize = 2048;

struct Entry<'a> {
    /// Whether it is a net write, and the leading bits of the key.
    rank: (bool, (u128, u128)),
    key: &'a Key,
    now: &'a Value,
    with_code: bool,
}

impl Cells<'_> {
    /// The chains that have cells, those with the most first.
    pub fn chains(&self) -> Vec<Chain> {
        let mut lists: Vec<_> = self.by_chain.iter().filter(|cells| !cells.is_empty()).collect();
        lists.sort_unstable_by_key(|cells| Reverse(cells.len()));
        lists.into_iter().map(|cells| self.cells[cells[0] as usize].mark.chain()).collect()
    }

    pub fn changes(&self) -> BTreeMap<Chain, Changes> {
        self.chains().into_iter().map(|chain| (chain, self.changes_of(chain, None))).collect()
    }

    pub fn changes_of(&self, chain: Chain, pool: Option<&ThreadPool>) -> Changes {
        let cells = &self.by_chain[chain.index()];
        let pool = pool.filter(|_| cells.len() >= SHARED_CELLS);
        let order = |a: &Entry, b: &Entry| -> Ordering { a.rank.cmp(&b.rank).then_with(|| a.key.cmp(b.key)) };
        if pool.is_none() {
            self.prefetch(cells);
        }
        let mut entries = map(pool, cells, |cell| self.entry(*cell));
        match pool {
            Some(pool) => pool.install(|| entries.par_sort_unstable_by(order)),
            None => entries.sort_unstable_by(order),
        }
        let (reads, writes) = entries.split_at(entries.partition_point(|entry| !entry.rank.0));
        let writes = map(pool, writes, |entry| (*entry.key, entry.now.clone()));
        let mut reads = map(pool, reads, |entry| *entry.key);

        // Programs don't read the code that they stand for, but the machine would have. Code sorts last.
        let accounts_run = entries.iter().filter(|entry| entry.with_code);
        let mut codes: Vec<_> = accounts_run.filter_map(|entry| entry.now.as_account().code_hash).collect();
        codes.sort_unstable();
        codes.dedup();
        let first_code = reads.partition_point(|key| !matches!(key, Key::Code(_)));
        reads.extend(
            codes.into_iter().map(Key::Code).filter(|key| self.find(&Place::new(chain, *key)).is_none()),
        );
        reads[first_code..].sort_unstable();
        Changes { reads, writes }
    }

    fn entry(&self, cell: u32) -> Entry<'_> {
        let Found { place: Place { key, .. }, value: first } = self.first(cell);
        let is_write =
            self.written(Some(cell)).is_some_and(|last| last != first || matches!(key, Key::Code(_)));
        let with_code = self.cells[cell as usize].with_code;
        Entry { rank: (is_write, leading_bits(key)), key, now: self.now(cell), with_code }
    }

    /// Other cores wrote what these cells point to, and this way it arrives together.
    fn prefetch(&self, cells: &[u32]) {
        let absent = |value: &Value| u8::from(matches!(value, Value::Absent));
        let lines = |cell: &u32| {
            let Found { place, value } = self.first(*cell);
            u8::from(matches!(place.key, Key::Code(_))) ^ absent(value) ^ absent(self.now(*cell))
        };
        black_box(cells.iter().map(lines).fold(0, u8::wrapping_add));
    }
}

fn map<'a, T: Sync, U: Send>(
    pool: Option<&ThreadPool>,
    items: &'a [T],
    f: impl Fn(&'a T) -> U + Sync + Send,
) -> Vec<U> {
    match pool.filter(|_| items.len() > SHARED_CELLS / 4) {
        Some(pool) => pool.install(|| items.par_iter().with_min_len(SHARED_CELLS / 8).map(f).collect()),
        None => items.iter().map(f).collect(),
    }
}

/// Sorts as the key does, apart from ties, and several times faster.
fn leading_bits(key: &Key) -> (u128, u128) {
    let (kind, address, slot) = match key {
        Key::Account(address) => (0, address, 0),
        Key::Storage(address, slot) => (1, address, slot.as_limbs()[3]),
        Key::Code(_) => return (u128::MAX, 0),
    };
    let [low, middle, high, _] = U256::from_be_bytes(address.into_word().0).into_limbs().map(u128::from);
    (kind << 96 | high << 64 | middle, low << 64 | u128::from(slot))
}
