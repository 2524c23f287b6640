//! Remembers recent hashes. A swap hashes the same few slots and addresses again and again, as does the next swap.

use alloy_primitives::{U256, keccak256};
use foldhash::fast::RandomState;
use std::hash::{BuildHasher, Hasher};

const ENTRIES: usize = 1024;
/// Enough for a mapping's slot and a CREATE2 address.
const LIMBS: usize = 11;
const RECENT: usize = 64;
/// The most slots that one entry of a mapping is taken to have.
const MAX_FIELDS: u8 = 32;

/// The slot `keccak(index, mapping) + field`, which is where Solidity keeps a field of `mapping[index]`.
#[derive(Clone, Copy)]
pub struct MappingEntry {
    pub mapping: U256,
    pub index: U256,
    pub field: u8,
}

/// A short preimage and its true hash, in two cache lines.
#[derive(Clone)]
#[repr(align(64))]
pub struct Hashed {
    len: usize,
    /// Eight bytes in each, big-endian, and then zeros. Words come limb by limb, and any wider read of them would stall.
    limbs: [u64; LIMBS],
    pub hash: U256,
}

impl Hashed {
    /// `hash` must be the preimage's. `None` if that is too long.
    #[inline]
    pub fn new(preimage: &[u8], hash: U256) -> Option<Self> {
        let mut bytes = [[0; 8]; LIMBS];
        bytes.as_flattened_mut().get_mut(..preimage.len())?.copy_from_slice(preimage);
        Some(Self { len: preimage.len(), limbs: bytes.map(u64::from_be_bytes), hash })
    }

    #[inline(never)]
    fn work_out(&mut self) {
        self.hash = keccak256(&self.limbs.map(u64::to_be_bytes).as_flattened()[..self.len]).into();
    }
}

/// Compares whole preimages, so it always gives the true hash.
pub struct Hashes {
    entries: Box<[Hashed; ENTRIES]>,
    places: RandomState,
    /// A ring of the entries that were last used.
    recent: [u16; RECENT],
    uses: usize,
}

impl Default for Hashes {
    fn default() -> Self {
        let empty = Hashed { len: 0, limbs: [0; LIMBS], hash: keccak256([]).into() };
        let entries = vec![empty; ENTRIES].try_into().ok().expect("the lengths are the same");
        Self { entries, places: RandomState::default(), recent: [0; RECENT], uses: 0 }
    }
}

impl Hashes {
    /// What a slot stands for, if one of the last hashes shows that.
    pub fn entry_of(&self, slot: U256) -> Option<MappingEntry> {
        self.recent.iter().find_map(|place| match self.entries[usize::from(*place)] {
            Hashed { len: 64, limbs: [d, c, b, a, h, g, f, e, ..], hash } => {
                let field = u8::try_from(slot.wrapping_sub(hash)).ok().filter(|field| *field < MAX_FIELDS)?;
                Some(MappingEntry {
                    mapping: U256::from_limbs([e, f, g, h]),
                    index: U256::from_limbs([a, b, c, d]),
                    field,
                })
            }
            _ => None,
        })
    }

    pub fn keccak(&mut self, preimage: &[u8]) -> U256 {
        self.of_bytes(preimage).map_or_else(|| keccak256(preimage).into(), |hashed| hashed.hash)
    }

    /// `None` if the preimage is too long.
    #[inline]
    pub fn of_bytes(&mut self, preimage: &[u8]) -> Option<&Hashed> {
        if let (&[first, second], []) = preimage.as_chunks::<32>() {
            return Some(self.of_pair(&U256::from_be_bytes(first), &U256::from_be_bytes(second)));
        }
        Hashed::new(preimage, U256::ZERO).map(|wanted| self.find(wanted.len, wanted.limbs))
    }

    #[inline(always)]
    pub fn of_pair(&mut self, first: &U256, second: &U256) -> &Hashed {
        let ([a, b, c, d], [e, f, g, h]) = (first.into_limbs(), second.into_limbs());
        self.find(64, [d, c, b, a, h, g, f, e, 0, 0, 0])
    }

    /// Takes in what another has computed.
    #[inline]
    pub fn learn(&mut self, hashed: &Hashed) {
        self.entries[self.place(&hashed.limbs)].clone_from(hashed);
    }

    #[inline(always)]
    fn place(&self, limbs: &[u64; LIMBS]) -> usize {
        let mut hasher = self.places.build_hasher();
        limbs[..8].iter().for_each(|limb| hasher.write_u64(*limb));
        hasher.finish() as usize % ENTRIES
    }

    #[inline(always)]
    fn find(&mut self, len: usize, limbs: [u64; LIMBS]) -> &Hashed {
        let place = self.place(&limbs);
        (self.recent[self.uses % RECENT], self.uses) = (place as u16, self.uses + 1);
        let entry = &mut self.entries[place];
        if entry.len != len || entry.limbs.iter().zip(limbs).any(|(kept, limb)| *kept != limb) {
            (entry.len, entry.limbs) = (len, limbs);
            entry.work_out();
        }
        entry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preimages_that_differ_in_one_byte_or_in_length_have_their_own_hashes() {
        let mut hashes = Hashes::default();
        for (len, at) in (0..100).flat_map(|len| (0..=len).map(move |at| (len, at))) {
            let preimage = Vec::from_iter((0..len).map(|place| u8::from(place == at)));
            assert_eq!(
                [(); 2].map(|()| hashes.keccak(&preimage)),
                [U256::from_be_bytes(keccak256(&preimage).0); 2]
            );
        }
    }
}
