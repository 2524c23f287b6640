//! A Bloom filter of a chunk's keys. With it, only the hashes that it matches need the chunk, which a lone archive
//! may lose for good. No I/O.
//!
//! It is a list of equal pages, and a key's bits are all in one. A page is the format's version, its bits, and a
//! checksum of those, the chunk's id and its own number.

use super::{Chunk, Prefix};
use std::ops::Range;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const VERSION: u8 = 1;
/// With these, about one key in 100,000 matches by chance.
const BYTES_PER_KEY: usize = 3;
const BITS_SET: u64 = 16;
const MOST_PAGE_BYTES: usize = 4096;
/// The version and the checksum.
const FRAMING_BYTES: usize = 9;
/// Fewer bits would match more often.
const LEAST_BITS_BYTES: usize = 64;

pub struct Filter<'a> {
    chunk: &'a Chunk,
    pages: usize,
    page_bytes: usize,
}

impl<'a> Filter<'a> {
    pub fn of(chunk: &'a Chunk) -> Self {
        let bytes = (chunk.rows as usize * BYTES_PER_KEY).max(LEAST_BITS_BYTES);
        let pages = bytes.div_ceil(MOST_PAGE_BYTES - FRAMING_BYTES);
        Self { chunk, pages, page_bytes: bytes.div_ceil(pages) + FRAMING_BYTES }
    }

    pub fn encode<'k>(&self, keys: impl Iterator<Item = &'k Prefix>) -> Vec<u8> {
        let mut bytes = vec![0; self.pages * self.page_bytes];
        for key in keys {
            let page = &mut bytes[self.page_of(key) * self.page_bytes..];
            self.bits_of(key).for_each(|(byte, bit)| page[byte] |= bit);
        }
        for (number, page) in bytes.chunks_mut(self.page_bytes).enumerate() {
            let (body, checksum) = page.split_last_chunk_mut().expect("it has room for one");
            body[0] = VERSION;
            *checksum = self.checksum(number, body);
        }
        bytes
    }

    /// Where the page for this key is.
    pub fn page_for(&self, key: &Prefix) -> Range<u64> {
        let start = self.page_of(key) * self.page_bytes;
        start as u64..(start + self.page_bytes) as u64
    }

    /// Whether the chunk may have the key. `None` if its page is damaged, or in another format.
    pub fn matches(&self, page: &[u8], key: &Prefix) -> Option<bool> {
        let body = self.body(self.page_of(key), page)?;
        Some(self.bits_of(key).all(|(byte, bit)| body[byte] & bit != 0))
    }

    pub fn is(&self, bytes: &[u8]) -> bool {
        let mut pages = bytes.chunks(self.page_bytes).enumerate();
        pages.len() == self.pages && pages.all(|(number, page)| self.body(number, page).is_some())
    }

    /// A whole page, less its checksum.
    fn body<'p>(&self, number: usize, page: &'p [u8]) -> Option<&'p [u8]> {
        let (body, checksum) = page.split_last_chunk().filter(|_| page.len() == self.page_bytes)?;
        (body[0] == VERSION && *checksum == self.checksum(number, body)).then_some(body)
    }

    fn page_of(&self, key: &Prefix) -> usize {
        (xxh3_64_with_seed(key, BITS_SET) % self.pages as u64) as usize
    }

    /// Each one's byte in the page, and its mask.
    fn bits_of(&self, key: &Prefix) -> impl Iterator<Item = (usize, u8)> {
        let bits = 8 * (self.page_bytes - FRAMING_BYTES) as u64;
        let places = (0..BITS_SET).map(move |seed| xxh3_64_with_seed(key, seed) % bits);
        places.map(|place| (1 + place as usize / 8, 1 << (place % 8)))
    }

    fn checksum(&self, number: usize, body: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(body, xxh3_64(&self.chunk.id[..]) ^ number as u64).to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index::Row;

    #[test]
    fn every_key_matches_few_others_do_and_no_damage_passes_for_an_answer() {
        for count in [1, 30, 20_000] {
            let key = |number: u128| number.to_be_bytes();
            let rows =
                Vec::from_iter((0..count).map(|number| Row { key: key(number), locations: Vec::new() }));
            let (chunk, _) = Chunk::encode(&rows);
            let filter = Filter::of(&chunk);
            let bytes = filter.encode(rows.iter().map(|row| &row.key));
            let page = |key: &Prefix| &bytes[filter.page_for(key).start as usize..][..filter.page_bytes];
            let matches = |number: &u128| filter.matches(page(&key(*number)), &key(*number)).unwrap();
            assert!((0..count).all(|number| matches(&number)));
            assert!((count..count + 100_000).filter(matches).count() < 10);

            for place in 0..filter.page_bytes {
                let mut damaged = page(&key(0)).to_vec();
                assert_eq!(filter.matches(&damaged[..place], &key(0)), None);
                damaged[place] ^= 1;
                assert_eq!(filter.matches(&damaged, &key(0)), None);
            }
            assert!(filter.is(&bytes) && !filter.is(&bytes[filter.page_bytes..]));
            let other = Chunk { id: Default::default(), ..chunk };
            assert_eq!(Filter::of(&other).matches(page(&key(0)), &key(0)), None);
        }
    }
}
