//! One tablet's leaves at every recent slot: a table on disk, under runs of later writes in memory.
//!
//! Neither ever changes, so a [`State`] is a cheap snapshot, and its readers wait for nobody.

pub mod leaves;
mod mapped;
mod run;
mod table;

pub use run::Run;
pub use table::{ReadBuffer, Table, TableWriter};

use crate::error::{Error, Result};
use alloy_primitives::B256;
use flotilla_protocol::{Shard, Slot, Value, codec};
use flotilla_trie::{Access, Buckets, Leaf, prefix};
use serde::{Deserialize, Serialize};
use std::{iter::Sum, ops::Range, sync::Arc};

/// The paths of a shard or a tablet, cut into `2^levels` equal buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    pub shard: Shard,
    pub levels: u8,
}

impl Grid {
    pub fn buckets(&self) -> usize {
        1 << self.levels
    }

    /// How many leading bits the paths in one bucket share.
    pub fn bits(&self) -> u8 {
        self.shard.bits + self.levels
    }

    pub fn bucket_of(&self, path: &B256) -> usize {
        prefix(path, self.bits()) as usize & (self.buckets() - 1)
    }

    /// The buckets that overlap some buckets of a grid over any part of the same chain.
    pub fn covering(&self, other: Self, buckets: Range<usize>) -> Range<usize> {
        let place = |bucket: usize| (other.first() + bucket as u128) << self.bits();
        let (start, end) = (place(buckets.start) >> other.bits(), (place(buckets.end) - 1) >> other.bits());
        let own = |bucket: u128| (bucket.saturating_sub(self.first()) as usize).min(self.buckets());
        own(start)..own(end + 1)
    }

    /// The number of the first bucket among all those of its size in the chain.
    fn first(&self) -> u128 {
        u128::from(self.shard.index) << self.levels
    }

    /// The buckets that these runs write to, in order.
    pub fn written_by<'a>(&self, runs: impl IntoIterator<Item = &'a Arc<Run>>) -> Vec<usize> {
        let writes = runs.into_iter().flat_map(|run| run.writes());
        let mut buckets: Vec<_> = writes.map(|write| self.bucket_of(write.leaf.path)).collect();
        buckets.sort();
        buckets.dedup();
        buckets
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Size {
    pub leaves: u64,
    pub bytes: u64,
}

impl Sum for Size {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), |a, b| Self { leaves: a.leaves + b.leaves, bytes: a.bytes + b.bytes })
    }
}

#[derive(Clone)]
pub struct State {
    pub table: Arc<Table>,
    /// Oldest first.
    pub runs: Vec<Arc<Run>>,
}

impl State {
    pub fn new(table: Table) -> Self {
        Self { table: table.into(), runs: Vec::new() }
    }

    /// Adds the next slot's writes. Runs are merged so that each is at least twice the size of the next,
    /// and merging forgets the values that only reads before `oldest` could see.
    pub fn push(&mut self, mut run: Arc<Run>, oldest: Slot) {
        if run.len() == 0 {
            return;
        }
        while let Some(older) = self.runs.pop_if(|older| older.len() < 2 * run.len()) {
            run = Run::merge(&older, &run, oldest).into();
        }
        self.runs.push(run);
    }

    /// Swaps in a newer table, and forgets the writes that it holds.
    pub fn rebase(&mut self, table: Table) {
        let old = std::mem::replace(self, Self::new(table));
        old.runs.iter().for_each(|run| self.push(run.after(self.table.slot).into(), self.table.slot));
    }

    /// The value at `path` after `slot`.
    pub fn get(&self, path: &B256, slot: Slot, buffer: &mut ReadBuffer) -> Result<Value> {
        let grid = self.table.grid;
        let bytes = match self.runs.iter().rev().find_map(|run| run.get(path, slot)) {
            Some(written) => written,
            None => {
                let bucket = grid.bucket_of(path);
                let leaves = self.table.read(bucket..bucket + 1, buffer)?;
                leaves.iter().find(|leaf| leaf.path == path).map_or(&[][..], |leaf| leaf.value)
            }
        };
        if bytes.is_empty() {
            return Ok(Value::Absent);
        }
        codec::decode(bytes).map_err(|_| Error::Corrupt(format!("a value in {}", grid.shard)))
    }

    /// The leaves of some of the table's buckets after `slot`, in order.
    pub fn leaves<'a>(
        &'a self,
        buckets: Range<usize>,
        slot: Slot,
        buffer: &'a mut ReadBuffer,
    ) -> Result<Vec<Leaf<'a>>> {
        let mut leaves = self.table.read(buckets.clone(), buffer)?;
        let stored = leaves.len();
        for run in &self.runs {
            let writes = run.within(self.table.grid, buckets.clone());
            leaves.extend(writes.filter(|write| write.slot <= slot).map(|write| write.leaf));
        }
        if leaves.len() > stored {
            // The sort is stable, so each path's last write comes last.
            leaves.sort_by_key(|leaf| leaves::order(leaf.path));
            leaves.dedup_by(|later, kept| {
                let same = later.path == kept.path;
                if same {
                    *kept = *later;
                }
                same
            });
            leaves.retain(|leaf| !leaf.value.is_empty());
        }
        Ok(leaves)
    }

    /// The leaves after `slot` in one bucket of a grid over any part of the chain, in order.
    pub fn slice<'a>(
        &'a self,
        slices: Grid,
        number: usize,
        slot: Slot,
        buffer: &'a mut ReadBuffer,
    ) -> Result<Vec<Leaf<'a>>> {
        let buckets = self.table.grid.covering(slices, number..number + 1);
        if buckets.is_empty() {
            return Ok(Vec::new());
        }
        let mut leaves = self.leaves(buckets, slot, buffer)?;
        if slices.bits() > self.table.grid.bits() {
            leaves.retain(|leaf| slices.bucket_of(leaf.path) == number);
        }
        Ok(leaves)
    }

    /// A guess, which takes half of the writes to be to new keys.
    pub fn size(&self) -> Size {
        let halved = |of: fn(&Run) -> u64| self.runs.iter().map(|run| of(run)).sum::<u64>() / 2;
        Size {
            leaves: self.table.leaves + halved(|run| run.len() as u64),
            bytes: self.table.bytes() + halved(Run::memory_bytes),
        }
    }

    /// The buckets after every write here.
    pub fn newest(&self) -> impl Buckets<Error = Error> {
        self.after(Slot::MAX)
    }

    pub fn after(&self, slot: Slot) -> impl Buckets<Error = Error> {
        After { state: self, slot, buffer: ReadBuffer::default() }
    }
}

struct After<'a> {
    state: &'a State,
    slot: Slot,
    buffer: ReadBuffer,
}

impl Buckets for After<'_> {
    type Error = Error;

    fn leaves(&mut self, bucket: usize) -> Result<Vec<Leaf<'_>>> {
        self.state.leaves(bucket..bucket + 1, self.slot, &mut self.buffer)
    }

    fn expect(&self, accesses: &[Access]) {
        let (State { table, runs }, paths) = (self.state, accesses.iter().map(|access| &access.path));
        table.touch(paths.clone().map(|path| table.grid.bucket_of(path)));
        runs.iter().for_each(|run| run.touch(paths.clone()));
    }
}
