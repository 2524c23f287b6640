//! Tables: all of one tablet's leaves at one final slot, in a file that never changes.
//!
//! The file is the buckets in order, then a [`Footer`]. A bucket is its [leaves](super::leaves) and four bytes
//! of their XXH3, seeded with its number; an empty one takes no room. The offsets stay in memory, so
//! any key costs one read.

use super::{Grid, Size, leaves, mapped::Mapped};
use crate::{
    budget::Budget,
    error::{At, Error, Result},
    files, os,
};
use alloy_primitives::B256;
use flotilla_protocol::{Shard, Slot};
use flotilla_trie::{BucketHasher, Leaf, Tree};
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    hint::black_box,
    io::Write,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Room for the writes that a caller adds to the leaves read.
const SPARE_LEAVES: usize = 8;
/// The cache lines of a usual bucket.
const TOUCHED_LINES: usize = 5;
const WRITE_BYTES: usize = 256 << 10;
const FLUSH_BYTES: u64 = 4 << 20;
const SYNC_BYTES: u64 = 64 << 20;
/// A slice has up to twice this much, which fits in a processor's cache.
const SLICE_BYTES: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
struct Footer {
    grid: Grid,
    slot: Slot,
    leaves: u64,
    /// Where each bucket starts, and where the last ends.
    offsets: Vec<u64>,
    bucket_roots: Vec<B256>,
}

pub struct Table {
    pub grid: Grid,
    pub slot: Slot,
    pub leaves: u64,
    offsets: Vec<u64>,
    /// The whole file, if it is likely to be in the page cache. A system call would cost more than the rest of a read.
    mapped: Option<Mapped>,
    file: File,
    path: PathBuf,
}

/// Holds the bytes that a read's leaves point into.
#[derive(Default)]
pub struct ReadBuffer {
    bytes: Vec<u8>,
    cached_only: bool,
}

impl ReadBuffer {
    /// Reads into this one fail rather than wait for the disk.
    pub fn cached_only() -> Self {
        Self { bytes: Vec::new(), cached_only: true }
    }

    pub fn may_wait(&self) -> bool {
        !self.cached_only
    }
}

fn checksum(bucket: usize, leaves: &[u8]) -> [u8; 4] {
    (xxh3_64_with_seed(leaves, bucket as u64) as u32).to_le_bytes()
}

impl Table {
    /// The table and its tree. This reads only the footer.
    pub fn open(path: &Path, budget: Budget) -> Result<(Self, Tree)> {
        let file = File::open(path).at(path)?;
        let footer = files::read_footer(&file, path)?;
        Self::new(footer, file, path.into(), budget)
    }

    fn new(footer: Footer, file: File, path: PathBuf, budget: Budget) -> Result<(Self, Tree)> {
        let Footer { grid, slot, leaves, offsets, bucket_roots } = footer;
        let mapped = if budget.is_cold() {
            os::reads_are_random(&file);
            None
        } else {
            Some(Mapped::new(&file, &path)?)
        };
        Ok((
            Self { grid, slot, leaves, offsets, mapped, file, path },
            Tree::new(grid.shard.bits, bucket_roots),
        ))
    }

    /// The tree as of the table's slot, read from the footer again.
    pub fn tree(&self) -> Result<Tree> {
        let footer: Footer = files::read_footer(&self.file, &self.path)?;
        Ok(Tree::new(self.grid.shard.bits, footer.bucket_roots))
    }

    pub fn bytes(&self) -> u64 {
        self.offsets[self.grid.buckets()]
    }

    /// Starts reading these buckets of a cold table, so that the disk works on many at once.
    pub fn prefetch(&self, buckets: impl IntoIterator<Item = usize>) {
        if self.mapped.is_none() {
            buckets
                .into_iter()
                .for_each(|bucket| os::will_read(&self.file, self.offsets[bucket]..self.offsets[bucket + 1]));
        }
    }

    /// Brings these buckets of a mapped table into the processor's cache, so that it waits for them all at once.
    pub fn touch(&self, buckets: impl Iterator<Item = usize>) {
        let Some(mapped) = &self.mapped else { return };
        let starts = Vec::from_iter(buckets.map(|bucket| self.offsets[bucket] as usize));
        let lines = starts.iter().flat_map(|start| (0..TOUCHED_LINES).map(move |line| start + 64 * line));
        mapped.read(|bytes| {
            black_box(lines.filter_map(|place| bytes.get(place)).fold(0, |sum, byte| sum ^ byte))
        });
    }

    /// The leaves of some buckets, in order.
    pub fn read<'a>(&self, buckets: Range<usize>, buffer: &'a mut ReadBuffer) -> Result<Vec<Leaf<'a>>> {
        let ReadBuffer { bytes: buffer, cached_only } = buffer;
        let (start, end) = (self.offsets[buckets.start], self.offsets[buckets.end]);
        let bytes = start as usize..end as usize;
        // A page that is new to the map may have to come from the disk, and nothing would say so.
        if let Some(mapped) = self.mapped.as_ref().filter(|mapped| !*cached_only || mapped.has_read(&bytes)) {
            mapped.copy(bytes, buffer);
        } else {
            buffer.resize((end - start) as usize, 0);
            let read = if *cached_only { os::read_cached } else { File::read_exact_at };
            read(&self.file, buffer, start).at(&self.path)?;
        }
        let mut leaves = Vec::with_capacity(buffer.len() / 32 + SPARE_LEAVES);
        let mut rest = &buffer[..];
        for bucket in buckets {
            let stored;
            (stored, rest) = rest.split_at((self.offsets[bucket + 1] - self.offsets[bucket]) as usize);
            let Some((encoded, sum)) = stored.split_last_chunk() else { continue };
            if *sum != checksum(bucket, encoded) || leaves::decode_into(encoded, &mut leaves).is_none() {
                return Err(Error::corrupt(&self.path));
            }
        }
        Ok(leaves)
    }
}

/// Writes a table beside its final name, one slice of its paths after another, and hashes it on the way.
pub struct TableWriter {
    footer: Footer,
    slices: Grid,
    budget: Budget,
    file: File,
    path: PathBuf,
    hasher: BucketHasher,
    unwritten: Vec<u8>,
    written: u64,
}

impl TableWriter {
    /// For a tablet of about this size.
    pub fn create(path: PathBuf, tablet: Shard, size: Size, slot: Slot, budget: Budget) -> Result<Self> {
        let grid = Grid { shard: tablet, levels: budget.levels(size) };
        let slices =
            Grid { levels: grid.levels.min((size.bytes / SLICE_BYTES).max(1).ilog2() as u8), ..grid };
        let draft = draft_of(&path);
        let file =
            File::options().read(true).write(true).create(true).truncate(true).open(&draft).at(&draft)?;
        let mut offsets = Vec::with_capacity(grid.buckets() + 1);
        offsets.push(0);
        let footer = Footer { grid, slot, leaves: 0, offsets, bucket_roots: Vec::new() };
        Ok(Self {
            footer,
            slices,
            budget,
            file,
            path,
            hasher: BucketHasher::default(),
            unwritten: Vec::new(),
            written: 0,
        })
    }

    /// The slices to push, in order.
    pub fn slices(&self) -> Grid {
        self.slices
    }

    /// Makes the slices no coarser than `levels`, before the first is pushed.
    pub fn refine(&mut self, levels: u8) {
        self.slices.levels = levels.clamp(self.slices.levels, self.footer.grid.levels);
    }

    /// Adds all the leaves of the next slice, in order of path.
    pub fn push(&mut self, mut leaves: &[Leaf]) -> Result<()> {
        let (grid, first) = (self.footer.grid, self.footer.offsets.len() - 1);
        let in_shard =
            [leaves.first(), leaves.last()].iter().flatten().all(|end| grid.shard.contains(end.path));
        if !in_shard || !leaves.is_sorted_by(|a, b| leaves::order(a.path) < leaves::order(b.path)) {
            return Err(Error::BadLeaves(grid.shard));
        }
        self.footer.leaves += leaves.len() as u64;
        for number in first..first + (grid.buckets() >> self.slices.levels) {
            let (bucket, start);
            (bucket, leaves) =
                leaves.split_at(leaves.iter().take_while(|leaf| grid.bucket_of(leaf.path) == number).count());
            self.hasher.push(grid.bits(), bucket.iter().copied());
            start = self.unwritten.len();
            if !bucket.is_empty() {
                bucket.iter().for_each(|leaf| leaves::put(&mut self.unwritten, *leaf));
                self.unwritten.extend(checksum(number, &self.unwritten[start..]));
            }
            self.footer.offsets.push(self.written + self.unwritten.len() as u64);
        }
        if !leaves.is_empty() {
            return Err(Error::BadLeaves(grid.shard));
        }
        if self.unwritten.len() >= WRITE_BYTES {
            self.write().at(&self.path)?;
        }
        Ok(())
    }

    /// Durably puts the table in place of any earlier one, unless `check` rejects its root.
    pub fn finish(mut self, check: impl FnOnce(B256) -> Result<()>) -> Result<(Table, Tree)> {
        assert_eq!(self.footer.offsets.len(), self.footer.grid.buckets() + 1, "a table has all its slices");
        self.write().at(&self.path)?;
        let Self { mut footer, mut file, path, hasher, written, budget, .. } = self;
        footer.bucket_roots = hasher.finish();
        files::write_footer(&mut file, written, &footer).at(&path)?;
        file.sync_all().at(&path)?;
        let (table, tree) = Table::new(footer, file, path, budget)?;
        check(tree.root())?;
        files::replace(&draft_of(&table.path), &table.path)?;
        Ok((table, tree))
    }

    /// A cold table goes to the disk as it is written. So it neither fills the page cache, nor holds up
    /// other writers' syncs at the end.
    fn write(&mut self) -> std::io::Result<()> {
        self.file.write_all(&self.unwritten)?;
        let before = self.written;
        self.written += self.unwritten.len() as u64;
        self.unwritten.clear();
        if before / FLUSH_BYTES < self.written / FLUSH_BYTES && self.budget.is_cold() {
            os::write_back(&self.file);
        }
        if before / SYNC_BYTES < self.written / SYNC_BYTES {
            self.file.sync_data()?;
        }
        Ok(())
    }
}

fn draft_of(table: &Path) -> PathBuf {
    table.with_extension("draft")
}
