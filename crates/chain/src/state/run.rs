//! Runs: one tablet's writes in one or more consecutive slots, sorted and unchanging, in memory.

use super::{Grid, leaves::order};
use alloy_primitives::B256;
use flotilla_protocol::{Shard, Slot};
use flotilla_trie::{Leaf, prefix};
use std::{hint::black_box, ops::Range};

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

/// A cell is cut into `2^FINE_LEVELS` parts.
const FINE_LEVELS: u8 = 5;

#[derive(Clone, Copy, Default)]
struct Cell {
    /// The first entry in or after it.
    start: u32,
    /// A bit for each of its parts that has an entry. Most lookups miss most runs, and this spares them
    /// a second wait for memory.
    occupied: u32,
}

pub struct Run {
    /// In order of path, and then of slot.
    entries: Vec<Entry>,
    values: Vec<u8>,
    /// Paths are hashes, so a grid with about one cell for each finds them without a search.
    grid: Grid,
    /// With one more at the end.
    cells: Vec<Cell>,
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
        let mut cells = vec![Cell::default(); grid.buckets() + 1];
        for Entry { path, .. } in &entries {
            let cell = grid.bucket_of(path);
            cells[cell].occupied |= part_of(grid, path);
            cells[cell + 1].start += 1;
        }
        (1..cells.len()).for_each(|cell| cells[cell].start += cells[cell - 1].start);
        Self { entries, values, grid, cells }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn memory_bytes(&self) -> u64 {
        (size_of_val(&self.entries[..]) + self.values.len() + size_of_val(&self.cells[..])) as u64
    }

    pub fn writes(&self) -> impl Iterator<Item = Write<'_>> {
        (0..self.len()).map(|index| self.write(index))
    }

    /// The last value written to `path` up to `slot`.
    pub fn get(&self, path: &B256, slot: Slot) -> Option<&[u8]> {
        let cell = self.grid.bucket_of(path);
        if self.cells[cell].occupied & part_of(self.grid, path) == 0 {
            return None;
        }
        let is_it = |&index: &usize| self.entries[index].slot <= slot && self.entries[index].path == *path;
        self.entries_in(cell..cell + 1).rfind(is_it).map(|index| self.write(index).leaf.value)
    }

    /// Brings what is near these paths into the processor's cache, so that it waits for them all at once.
    pub fn touch<'a>(&self, paths: impl Iterator<Item = &'a B256>) {
        let entries =
            paths.filter_map(|path| self.entries.get(self.cells[self.grid.bucket_of(path)].start as usize));
        black_box(entries.fold(0, |sum, entry| sum ^ entry.end));
    }

    /// The writes that fall in some buckets of another grid over the tablet.
    pub fn within(&self, grid: Grid, buckets: Range<usize>) -> impl Iterator<Item = Write<'_>> {
        let fine = self.grid.levels + FINE_LEVELS;
        let (first, last) =
            ((buckets.start << fine) >> grid.levels, ((buckets.end << fine) - 1) >> grid.levels);
        let cells = first >> FINE_LEVELS..(last >> FINE_LEVELS) + 1;
        let parts = (u32::MAX << (first % 32)) & (u32::MAX >> (31 - last % 32));
        let misses = cells.len() == 1 && self.cells[cells.start].occupied & parts == 0;
        let candidates = if misses { 0..0 } else { self.entries_in(cells) };
        let is_within = move |&index: &usize| buckets.contains(&grid.bucket_of(&self.entries[index].path));
        candidates.filter(is_within).map(|index| self.write(index))
    }

    fn entries_in(&self, cells: Range<usize>) -> Range<usize> {
        self.cells[cells.start].start as usize..self.cells[cells.end].start as usize
    }

    fn write(&self, index: usize) -> Write<'_> {
        let start = index.checked_sub(1).map_or(0, |previous| self.entries[previous].end);
        let Entry { path, slot, end } = &self.entries[index];
        Write { leaf: Leaf { path, value: &self.values[start..*end] }, slot: *slot }
    }
}

/// The bit of [`Cell::occupied`] for a path.
fn part_of(grid: Grid, path: &B256) -> u32 {
    1 << (prefix(path, grid.bits() + FINE_LEVELS) % 32)
}
