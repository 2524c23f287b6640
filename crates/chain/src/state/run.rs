//! Runs: one tablet's writes in one or more consecutive slots, sorted and unchanging, in memory.

use super::{Grid, leaves::order};
use alloy_primitives::B256;
use flotilla_protocol::{Shard, Slot};
use flotilla_trie::Leaf;
use std::ops::Range;

/// A key's value from one slot on. An empty value is a delete.
#[derive(Clone, Copy)]
pub struct Write<'a> {
    pub leaf: Leaf<'a>,
    pub slot: Slot,
}

struct Entry {
    path: B256,
    slot: Slot,
    /// Where its value ends, and the next one's starts.
    end: usize,
}

pub struct Run {
    /// In order of path, and then of slot.
    entries: Vec<Entry>,
    values: Vec<u8>,
    /// Paths are hashes, so a grid with about one cell for each finds them without a search.
    grid: Grid,
    /// The first entry in or after each cell.
    starts: Vec<u32>,
}

impl Run {
    /// The writes of one slot, which are in order of path.
    pub fn of_slot<'a>(shard: Shard, slot: Slot, leaves: impl IntoIterator<Item = Leaf<'a>>) -> Self {
        Self::new(shard, leaves.into_iter().map(|leaf| Write { leaf, slot }), 0, 0)
    }

    /// Both runs' writes, without those that no read at `oldest` or later can see.
    pub fn merge(older: &Self, newer: &Self, oldest: Slot) -> Self {
        let (mut left, mut right) = (older.writes().peekable(), newer.writes().peekable());
        let merged = std::iter::from_fn(|| match (left.peek(), right.peek()) {
            (Some(a), Some(b)) if order(b.leaf.path) < order(a.leaf.path) => right.next(),
            _ => left.next().or_else(|| right.next()),
        });
        let mut merged = merged.peekable();
        let hides = |write: &Write, next: &Write| next.slot <= oldest && next.leaf.path == write.leaf.path;
        let visible = std::iter::from_fn(|| {
            let mut write = merged.next()?;
            while let Some(next) = merged.next_if(|next| hides(&write, next)) {
                write = next;
            }
            Some(write)
        });
        Self::new(
            older.grid.shard,
            visible,
            older.len() + newer.len(),
            older.values.len() + newer.values.len(),
        )
    }

    /// The writes after `slot`.
    pub fn after(&self, slot: Slot) -> Self {
        Self::new(self.grid.shard, self.writes().filter(|write| write.slot > slot), 0, 0)
    }

    fn new<'a>(shard: Shard, writes: impl Iterator<Item = Write<'a>>, count: usize, bytes: usize) -> Self {
        let (mut entries, mut values) = (Vec::with_capacity(count), Vec::with_capacity(bytes));
        for Write { leaf, slot } in writes {
            values.extend_from_slice(leaf.value);
            entries.push(Entry { path: *leaf.path, slot, end: values.len() });
        }
        entries.shrink_to_fit();
        values.shrink_to_fit();
        let grid = Grid { shard, levels: entries.len().max(1).ilog2() as u8 };
        let mut starts = vec![0; grid.buckets() + 1];
        entries.iter().for_each(|entry| starts[grid.bucket_of(&entry.path) + 1] += 1);
        (1..starts.len()).for_each(|cell| starts[cell] += starts[cell - 1]);
        Self { entries, values, grid, starts }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn memory_bytes(&self) -> u64 {
        (size_of_val(&self.entries[..]) + self.values.len() + size_of_val(&self.starts[..])) as u64
    }

    pub fn writes(&self) -> impl Iterator<Item = Write<'_>> {
        (0..self.len()).map(|index| self.write(index))
    }

    /// The last value written to `path` up to `slot`.
    pub fn get(&self, path: &B256, slot: Slot) -> Option<&[u8]> {
        let cell = self.grid.bucket_of(path);
        let mut newest_first = self.cells(cell..cell + 1).rev();
        newest_first.find(|write| write.slot <= slot && write.leaf.path == path).map(|write| write.leaf.value)
    }

    /// The writes that fall in some buckets of another grid over the tablet.
    pub fn within(&self, grid: Grid, buckets: Range<usize>) -> impl Iterator<Item = Write<'_>> {
        let first = (buckets.start << self.grid.levels) >> grid.levels;
        let last = ((buckets.end << self.grid.levels) - 1) >> grid.levels;
        self.cells(first..last + 1).filter(move |write| buckets.contains(&grid.bucket_of(write.leaf.path)))
    }

    fn cells(&self, cells: Range<usize>) -> impl DoubleEndedIterator<Item = Write<'_>> {
        (self.starts[cells.start]..self.starts[cells.end]).map(|index| self.write(index as usize))
    }

    fn write(&self, index: usize) -> Write<'_> {
        let start = index.checked_sub(1).map_or(0, |previous| self.entries[previous].end);
        let Entry { path, slot, end } = &self.entries[index];
        Write { leaf: Leaf { path, value: &self.values[start..*end] }, slot: *slot }
    }
}
