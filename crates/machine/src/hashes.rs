//! Remembers recent hashes. A swap hashes the same few slots and addresses again and again, as does the next swap.

use alloy_primitives::{U256, keccak256};
use foldhash::fast::RandomState;
use std::hash::BuildHasher;

const ENTRIES: usize = 512;
/// Enough for a mapping's slot and a CREATE2 address.
const MAX_PREIMAGE: usize = 95;

/// A short preimage and its true hash.
#[derive(Clone)]
pub struct Hashed {
    len: u8,
    preimage: [u8; MAX_PREIMAGE],
    hash: U256,
}

impl Hashed {
    /// Reads both of its ends, to bring it into the cache.
    #[inline]
    pub fn touch(&self) -> u64 {
        self.hash.as_limbs()[0] ^ u64::from(self.preimage[MAX_PREIMAGE - 1])
    }
}

/// Compares whole preimages, so it always gives the true hash.
pub struct Hashes {
    entries: Vec<Hashed>,
    places: RandomState,
}

impl Default for Hashes {
    fn default() -> Self {
        let empty = Hashed { len: 0, preimage: [0; MAX_PREIMAGE], hash: keccak256([]).into() };
        Self { entries: vec![empty; ENTRIES], places: RandomState::default() }
    }
}

impl Hashes {
    pub(crate) fn recent(&self) -> impl Iterator<Item = (&[u8], U256)> {
        self.entries.iter().map(|entry| (&entry.preimage[..entry.len.into()], entry.hash))
    }

    pub fn keccak(&mut self, preimage: &[u8]) -> U256 {
        self.keccak_noting(preimage, |_| {})
    }

    /// Takes in what another has had to compute.
    pub fn learn(&mut self, hashed: &Hashed) {
        self.entries[self.places.hash_one(&hashed.preimage[..hashed.len.into()]) as usize % ENTRIES]
            .clone_from(hashed);
    }

    /// `note` sees the hash if it is newly remembered.
    #[inline]
    pub fn keccak_noting(&mut self, preimage: &[u8], note: impl FnOnce(&Hashed)) -> U256 {
        if preimage.len() > MAX_PREIMAGE {
            return keccak256(preimage).into();
        }
        let entry = &mut self.entries[self.places.hash_one(preimage) as usize % ENTRIES];
        if entry.preimage[..entry.len.into()] != *preimage {
            (entry.len, entry.hash) = (preimage.len() as u8, keccak256(preimage).into());
            entry.preimage[..preimage.len()].copy_from_slice(preimage);
            note(entry);
        }
        entry.hash
    }
}
