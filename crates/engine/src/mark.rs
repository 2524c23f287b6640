//! Keys as the committer knows them: by digests, which workers compute.

use flotilla_protocol::{Chain, Key};
use std::sync::LazyLock;

/// For each half of a digest: an offset, and a factor for each 64 bits of a key.
static SECRET: LazyLock<[[u128; 8]; 2]> = LazyLock::new(rand::random);

/// Stands for one key of one chain.
///
/// Each half is a multiply-shift hash, which is strongly universal. So for any two keys chosen without the secret,
/// the chance of one mark is 2⁻¹²⁰. The secret stays in this process, and no result shows a mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark([u64; 2]);

impl Mark {
    #[inline(always)]
    pub fn new(chain: Chain, key: &Key) -> Self {
        let (kind, address, word) = match key {
            Key::Account(address) => (0, address.into_array(), None),
            Key::Storage(address, slot) => (1, address.into_array(), Some(slot.into_limbs())),
            Key::Code(hash) => (2, [0; 20], Some(alloy_primitives::U256::from_le_bytes(hash.0).into_limbs())),
        };
        let [a, b, c, d, rest @ ..] = address;
        let rest = u128::from_le_bytes(rest);
        let head = [u64::from_le_bytes([a, b, c, d, kind, 0, 0, 0]), rest as u64, (rest >> 64) as u64];
        let mut halves = [0; 2];
        for (half, secret) in halves.iter_mut().zip(&*SECRET) {
            let add =
                |sum: u128, (factor, part): (&u128, u64)| sum.wrapping_add(factor.wrapping_mul(part.into()));
            let sum = secret[1..].iter().zip(head).fold(secret[0], add);
            *half = (word.map_or(sum, |word| secret[4..].iter().zip(word).fold(sum, add)) >> 64) as u64;
        }
        let [first, second] = halves;
        Self([first, second << 8 | u64::from(chain.number())])
    }

    /// For tables. The halves are mixed, since each is linear in the key.
    #[inline]
    pub fn hash(self) -> u64 {
        let product = u128::from(self.0[0]) * u128::from(self.0[1]);
        product as u64 ^ (product >> 64) as u64
    }

    #[inline]
    pub fn chain(self) -> Chain {
        Chain::new(self.0[1] as u8).expect("it was made from a chain")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::{Address, U256};
    use std::collections::HashSet;

    #[test]
    fn every_bit_of_a_key_changes_both_halves_of_its_mark() {
        let words = || (0..256).map(|bit| U256::ONE << bit).chain([U256::ZERO]);
        let addresses = || words().take(160).map(|word| Address::from_word(word.into()));
        let keys = Vec::from_iter(
            (addresses().chain([Address::ZERO]).map(Key::Account))
                .chain(addresses().map(|address| Key::Storage(address, U256::ZERO)))
                .chain(words().map(|word| Key::Storage(Address::ZERO, word)))
                .chain(words().map(|word| Key::Code(word.into()))),
        );
        let [one, two] = [1, 2].map(|number| Chain::new(number).unwrap());
        for half in 0..2 {
            let halves: HashSet<_> = keys.iter().map(|key| Mark::new(one, key).0[half]).collect();
            assert_eq!(halves.len(), keys.len());
        }
        assert_eq!([one, two].map(|chain| Mark::new(chain, &keys[0]).chain()), [one, two]);
    }
}
