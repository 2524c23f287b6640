//! Notes which transactions have read what a reorg always changes: the slot's randomness, or a block's hash.

use alloy_primitives::TxHash;
use std::sync::{
    OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

const WORDS: usize = 1 << 14;

/// A Bloom filter of one slot's readers, whose every run counts, on any thread.
#[derive(Default)]
pub struct RandomReaders(OnceLock<Box<[AtomicU64]>>);

fn word_and_bit(hash: &TxHash) -> (usize, u64) {
    (usize::from(u16::from_le_bytes([hash[0], hash[1]])) % WORDS, 1 << (hash[2] % 64))
}

impl RandomReaders {
    pub(crate) fn insert(&self, hash: &TxHash) {
        if !self.may_contain(hash) {
            let (word, bit) = word_and_bit(hash);
            self.0.get_or_init(|| (0..WORDS).map(|_| AtomicU64::new(0)).collect())[word]
                .fetch_or(bit, Relaxed);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.get().is_none()
    }

    pub fn may_contain(&self, hash: &TxHash) -> bool {
        let (word, bit) = word_and_bit(hash);
        self.0.get().is_some_and(|words| words[word].load(Relaxed) & bit != 0)
    }
}
