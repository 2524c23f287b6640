//! The arithmetic of [shares](crate::shares). No I/O.
//!
//! The shares' bytes at one offset are the values of one polynomial over GF(2⁸), each at its share's place. So enough
//! shares give any other by Lagrange's formula, and that serves both to code and to rebuild.

/// What x⁸ equals in the field.
const REDUCTION: u8 = 0x1d;
/// So many bytes of a sum stay in vector registers.
const BLOCK: usize = 128;

/// Appends the share at `place`. The `known` ones are of one size, and each has a place of its own.
pub(crate) fn interpolate(known: &[(u8, &[u8])], place: u8, out: &mut Vec<u8>) {
    let terms = Vec::from_iter(known.iter().map(|&(own, bytes)| {
        let others = known.iter().map(|(other, _)| *other).filter(|other| *other != own);
        let distance = |from: u8| others.clone().fold(1, |product, other| multiply(product, from ^ other));
        (multiply(distance(place), inverse(distance(own))), bytes)
    }));
    let size = known[0].1.len();
    let tail = size - size % BLOCK;
    out.reserve(size);
    (0..tail).step_by(BLOCK).for_each(|at| out.extend_from_slice(&sum::<BLOCK>(&terms, at)));
    (tail..size).for_each(|at| out.extend_from_slice(&sum::<1>(&terms, at)));
}

/// Of `N` bytes of each term, times its factor. Horner's rule over the factors' bits needs no table, so it vectorises.
#[inline(always)]
fn sum<const N: usize>(terms: &[(u8, &[u8])], at: usize) -> [u8; N] {
    let bits = u8::BITS - terms.iter().fold(0, |all, (factor, _)| all | factor).leading_zeros();
    let mut sum = [0; N];
    for bit in (0..bits).rev() {
        for byte in &mut sum {
            *byte = double(*byte);
        }
        for (_, bytes) in terms.iter().filter(|(factor, _)| factor >> bit & 1 == 1) {
            let bytes: &[u8; N] = bytes[at..].first_chunk().expect("the shares are of one size");
            for nth in 0..N {
                sum[nth] ^= bytes[nth];
            }
        }
    }
    sum
}

#[inline(always)]
fn double(byte: u8) -> u8 {
    byte << 1 ^ (byte.cast_signed() >> 7).cast_unsigned() & REDUCTION
}

fn multiply(factor: u8, byte: u8) -> u8 {
    sum::<1>(&[(factor, &[byte])], 0)[0]
}

/// Its 254th power.
fn inverse(byte: u8) -> u8 {
    (0..7).fold(1, |power, _| {
        let odd = multiply(power, byte);
        multiply(odd, odd)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
    use reed_solomon_erasure::galois_8::{ReedSolomon, div, mul};

    #[test]
    fn the_field_is_that_of_earlier_releases() {
        for byte in 1..=u8::MAX {
            assert_eq!(inverse(byte), div(1, byte));
            (0..=u8::MAX).for_each(|other| assert_eq!(multiply(byte, other), mul(byte, other)));
        }
    }

    #[test]
    fn any_majority_gives_the_very_shares_that_earlier_releases_coded() {
        let mut random = StdRng::seed_from_u64(1);
        for count in 3..=16 {
            for size in [1, BLOCK - 1, BLOCK, BLOCK + 1, 5 * BLOCK + 77] {
                let needed = count / 2 + 1;
                let mut shares = vec![vec![0u8; size]; count];
                shares.iter_mut().for_each(|share| random.fill(&mut share[..]));
                ReedSolomon::new(needed, count - needed).unwrap().encode(&mut shares).unwrap();
                let all = Vec::from_iter((0..).zip(shares.iter().map(Vec::as_slice)));
                let mut known = all.clone();
                for _ in 0..8 {
                    for (place, share) in &all {
                        let mut made = Vec::new();
                        interpolate(&known[..needed], *place, &mut made);
                        assert_eq!(made, *share);
                    }
                    known.shuffle(&mut random);
                }
            }
        }
    }
}
