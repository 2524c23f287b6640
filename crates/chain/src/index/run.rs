//! Runs: sorted rows of the index, as objects in the archive that never change.
//!
//! A run is a list of chunks. A chunk is a directory and then pages of rows. The directory has each page's first key
//! (16 bytes), end (`u32`) and XXH3 (`u64`), big-endian, and its hash names the chunk. So a lookup takes two small
//! reads, and checks both.

use alloy_primitives::B256;
use bytes::{Buf, BufMut, Bytes};
use flotilla_protocol::{Shard, codec, rpc::shard::Location};
use serde::{Deserialize, Serialize};
use std::ops::{Range, RangeInclusive};
use xxhash_rust::xxh3::xxh3_64;

const PAGE_ROWS: usize = 256;
/// About 6 MB.
pub const CHUNK_ROWS: usize = 1024 * PAGE_ROWS;
const ENTRY_BYTES: usize = 28;
pub const ROW_BYTES: u64 = 23;

/// The start of a transaction's hash. Nobody can find another transaction with the same 128 bits as a given one.
pub type Prefix = [u8; 16];

pub fn prefix_of(hash: &B256) -> Prefix {
    *hash.first_chunk().expect("a hash has 32 bytes")
}

pub fn prefixes_in(shard: Shard) -> RangeInclusive<Prefix> {
    let first = u128::from(shard.index).checked_shl(128 - u32::from(shard.bits)).unwrap_or(0);
    first.to_be_bytes()..=(first | u128::MAX >> shard.bits).to_be_bytes()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub key: Prefix,
    /// Oldest first.
    pub locations: Vec<Location>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub id: B256,
    pub first: Prefix,
    pub last: Prefix,
    pub rows: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run(pub Vec<Chunk>);

/// Where a page is in its chunk.
pub struct Page {
    pub bytes: Range<u64>,
    checksum: u64,
}

impl Run {
    pub fn rows(&self) -> u64 {
        self.0.iter().map(|chunk| u64::from(chunk.rows)).sum()
    }

    pub fn chunk_for(&self, key: &Prefix) -> Option<&Chunk> {
        self.0.get(self.0.partition_point(|chunk| chunk.last < *key)).filter(|chunk| chunk.first <= *key)
    }

    /// The chunks that may have rows of `shard`.
    pub fn within(&self, shard: Shard) -> Self {
        let keys = prefixes_in(shard);
        let overlaps = |chunk: &Chunk| chunk.first <= *keys.end() && *keys.start() <= chunk.last;
        Self(self.0.iter().copied().filter(overlaps).collect())
    }
}

impl Chunk {
    /// `rows` are in order, and there are some.
    pub fn encode(rows: &[Row]) -> (Self, Bytes) {
        let (mut bytes, mut pages) = (Vec::new(), Vec::new());
        for rows in rows.chunks(PAGE_ROWS) {
            let page = codec::encode(rows);
            pages.extend_from_slice(&page);
            bytes.put_slice(&rows[0].key);
            bytes.put_u32(pages.len() as u32);
            bytes.put_u64(xxh3_64(&page));
        }
        let (id, first, last) = (codec::hash_bytes(&bytes), rows[0].key, rows[rows.len() - 1].key);
        bytes.extend(pages);
        (Self { id, first, last, rows: rows.len() as u32 }, bytes.into())
    }

    pub fn object(&self) -> String {
        format!("index/{:x}", self.id)
    }

    pub fn directory(&self) -> Range<u64> {
        0..((self.rows as usize).div_ceil(PAGE_ROWS) * ENTRY_BYTES) as u64
    }

    pub fn has_directory(&self, bytes: &[u8]) -> bool {
        codec::hash_bytes(bytes) == self.id
    }

    /// `None` if any of the bytes are damaged.
    fn pages<'a>(&self, bytes: &'a [u8]) -> Option<Vec<&'a [u8]>> {
        let part = |range: &Range<u64>| bytes.get(range.start as usize..range.end as usize);
        let directory = part(&self.directory()).filter(|directory| self.has_directory(directory))?;
        let pages = (0..directory.len() / ENTRY_BYTES).map(|number| Page::nth(directory, number));
        pages.map(|page| part(&page.bytes).filter(|bytes| page.is(bytes))).collect()
    }

    pub fn is(&self, bytes: &[u8]) -> bool {
        self.pages(bytes).is_some()
    }

    /// All its rows. `None` if the bytes are damaged.
    pub fn decode(&self, bytes: &[u8]) -> Option<Vec<Row>> {
        // Only its directory shows that it has so many.
        let pages = self.pages(bytes)?;
        let mut rows = Vec::with_capacity(self.rows as usize);
        for page in pages {
            rows.extend(codec::decode::<Vec<Row>>(page).ok()?);
        }
        Some(rows)
    }
}

impl Page {
    /// The one that would have `key`, by a checked directory.
    pub fn for_key(directory: &[u8], key: &Prefix) -> Self {
        let entries = directory.as_chunks::<ENTRY_BYTES>().0;
        Self::nth(directory, entries.partition_point(|entry| entry[..16] <= key[..]).saturating_sub(1))
    }

    fn nth(directory: &[u8], number: usize) -> Self {
        let field = |number: usize, at: usize| &directory[number * ENTRY_BYTES + at..];
        let end = |number| directory.len() as u64 + u64::from(field(number, 16).get_u32());
        let start = number.checked_sub(1).map_or(directory.len() as u64, end);
        Self { bytes: start..end(number), checksum: field(number, 20).get_u64() }
    }

    pub fn is(&self, bytes: &[u8]) -> bool {
        xxh3_64(bytes) == self.checksum
    }

    fn decode(&self, bytes: &[u8]) -> Option<Vec<Row>> {
        self.is(bytes).then(|| codec::decode(bytes).ok())?
    }

    /// `None` if the bytes are damaged.
    pub fn find(&self, bytes: &[u8], key: &Prefix) -> Option<Vec<Location>> {
        let row = self.decode(bytes)?.into_iter().find(|row| row.key == *key);
        Some(row.map(|row| row.locations).unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_row_is_found_and_no_damage_passes_for_an_answer() {
        let key = |number: u128| number.to_be_bytes();
        let row =
            |number| Row { key: key(number), locations: vec![Location { slot: number as u64, frame: 1 }] };
        let rows = Vec::from_iter((1..=600).map(|number| row(2 * number)));
        let (chunk, bytes) = Chunk::encode(&rows);
        let directory = &bytes[..chunk.directory().end as usize];
        for number in 0..1300 {
            let page = Page::for_key(directory, &key(number));
            let found = page.find(&bytes[page.bytes.start as usize..page.bytes.end as usize], &key(number));
            let is_there = number % 2 == 0 && (2..=1200).contains(&number);
            assert_eq!(found, Some(if is_there { row(number).locations } else { vec![] }));
        }
        assert_eq!(chunk.decode(&bytes), Some(rows));
        for place in (0..bytes.len()).step_by(7) {
            let mut damaged = bytes.to_vec();
            damaged[place] ^= 1;
            assert_eq!(chunk.decode(&damaged), None);
            assert_eq!(chunk.decode(&bytes[..place]), None);
        }
    }
}
