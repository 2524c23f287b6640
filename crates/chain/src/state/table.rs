//! Tables: all of one shard's leaves at one final slot, in a file that never changes.
//!
//! The file is the buckets in order, then a [`Footer`]. A bucket is its [leaves](super::leaves) and four bytes
//! of their XXH3, seeded with its number; an empty one takes no room. The offsets stay in memory, so
//! any key costs one read.

use super::{Grid, leaves};
use crate::{
    error::{At, Error, Result},
    files, os,
};
use alloy_primitives::B256;
use flotilla_protocol::Slot;
use flotilla_trie::{BucketHasher, Leaf, Tree};
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    io::{BufWriter, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Syncing this often keeps a large table from holding up other writers' syncs at the end.
const SYNC_BYTES: u64 = 16 << 20;
/// A smaller table is likely to be in the page cache, where a hint would cost almost as much as the read.
const PREFETCH_FROM_BYTES: u64 = 256 << 20;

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
}

fn checksum(bucket: usize, leaves: &[u8]) -> [u8; 4] {
    (xxh3_64_with_seed(leaves, bucket as u64) as u32).to_le_bytes()
}

impl Table {
    /// The table and its tree. This reads only the footer.
    pub fn open(path: &Path) -> Result<(Self, Tree)> {
        let file = File::open(path).at(path)?;
        let footer = files::read_footer(&file, path)?;
        Ok(Self::new(footer, file, path.into()))
    }

    fn new(footer: Footer, file: File, path: PathBuf) -> (Self, Tree) {
        let Footer { grid, slot, leaves, offsets, bucket_roots } = footer;
        (Self { grid, slot, leaves, offsets, file, path }, Tree::new(grid.shard.bits, bucket_roots))
    }

    pub fn bytes(&self) -> u64 {
        self.offsets[self.grid.buckets()]
    }

    /// Starts reading these buckets of a large table, so that the disk works on many at once.
    pub fn prefetch(&self, buckets: impl Iterator<Item = usize>) {
        if self.bytes() >= PREFETCH_FROM_BYTES {
            buckets
                .for_each(|bucket| os::will_read(&self.file, self.offsets[bucket]..self.offsets[bucket + 1]));
        }
    }

    /// The leaves of some buckets, in order.
    pub fn read<'a>(&self, buckets: Range<usize>, buffer: &'a mut ReadBuffer) -> Result<Vec<Leaf<'a>>> {
        let ReadBuffer { bytes: buffer, cached_only } = buffer;
        let start = self.offsets[buckets.start];
        buffer.resize((self.offsets[buckets.end] - start) as usize, 0);
        let read = if *cached_only { os::read_cached } else { File::read_exact_at };
        read(&self.file, buffer, start).at(&self.path)?;
        let mut leaves = Vec::with_capacity(buffer.len() / 32);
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

/// Writes a table beside its final name, and hashes it on the way.
pub struct TableWriter {
    footer: Footer,
    file: BufWriter<File>,
    path: PathBuf,
    hasher: BucketHasher,
    /// The leaves of the bucket being filled.
    bucket: Vec<u8>,
    last: Option<B256>,
    written: u64,
    synced: u64,
}

impl TableWriter {
    pub fn create(path: PathBuf, grid: Grid, slot: Slot) -> Result<Self> {
        let draft = draft_of(&path);
        let file =
            File::options().read(true).write(true).create(true).truncate(true).open(&draft).at(&draft)?;
        let mut offsets = Vec::with_capacity(grid.buckets() + 1);
        offsets.push(0);
        Ok(Self {
            footer: Footer { grid, slot, leaves: 0, offsets, bucket_roots: Vec::new() },
            file: BufWriter::with_capacity(1 << 18, file),
            path,
            hasher: BucketHasher::default(),
            bucket: Vec::new(),
            last: None,
            written: 0,
            synced: 0,
        })
    }

    /// Adds the next leaves in order of path.
    pub fn extend<'a>(&mut self, leaves: impl IntoIterator<Item = Leaf<'a>>) -> Result<()> {
        let grid = self.footer.grid;
        for leaf in leaves {
            let in_order = self.last.is_none_or(|last| leaves::order(&last) < leaves::order(leaf.path));
            if !in_order || !grid.shard.contains(leaf.path) {
                return Err(Error::BadLeaves(grid.shard));
            }
            self.close_buckets_before(grid.bucket_of(leaf.path)).at(&self.path)?;
            leaves::put(&mut self.bucket, leaf);
            self.last = Some(*leaf.path);
            self.footer.leaves += 1;
        }
        Ok(())
    }

    /// Durably puts the table in place of any earlier one, unless `check` rejects its root.
    pub fn finish(mut self, check: impl FnOnce(B256) -> Result<()>) -> Result<(Table, Tree)> {
        self.close_buckets_before(self.footer.grid.buckets()).at(&self.path)?;
        let Self { mut footer, mut file, path, hasher, written, .. } = self;
        footer.bucket_roots = hasher.finish();
        files::write_footer(&mut file, written, &footer).at(&path)?;
        let file = file.into_inner().map_err(|unflushed| unflushed.into_error()).at(&path)?;
        file.sync_all().at(&path)?;
        let (table, tree) = Table::new(footer, file, path);
        check(tree.root())?;
        files::replace(&draft_of(&table.path), &table.path)?;
        Ok((table, tree))
    }

    fn close_buckets_before(&mut self, end: usize) -> std::io::Result<()> {
        for number in self.footer.offsets.len() - 1..end {
            let leaves = leaves::decode(&self.bucket).expect("this writer encoded them");
            self.hasher.push(self.footer.grid.bits(), leaves);
            if !self.bucket.is_empty() {
                self.bucket.extend(checksum(number, &self.bucket));
                self.file.write_all(&self.bucket)?;
                self.written += self.bucket.len() as u64;
                self.bucket.clear();
            }
            self.footer.offsets.push(self.written);
            if self.written - self.synced >= SYNC_BYTES {
                self.file.get_ref().sync_data()?;
                self.synced = self.written;
            }
        }
        Ok(())
    }
}

fn draft_of(table: &Path) -> PathBuf {
    table.with_extension("draft")
}
