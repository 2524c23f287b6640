//! The EVM's division. Prices and amounts nearly always fit in 128 bits, and dividing by those takes only a few of the
//! processor's own divisions, where the general method first works out a reciprocal.

use alloy_primitives::U256;

/// The quotient and the remainder. Both are zero if the divisor is.
#[inline(always)]
pub fn unsigned(dividend: &U256, divisor: &U256) -> (U256, U256) {
    let (limbs, mut quotient) = (dividend.as_limbs(), [0; 4]);
    let remainder = match *divisor.as_limbs() {
        [0, 0, 0, 0] => 0,
        [divisor, 0, 0, 0] => (0..4).rev().fold(0, |rest, at| {
            let part = rest << 64 | u128::from(limbs[at]);
            if part >= divisor.into() {
                quotient[at] =
                    if rest == 0 { limbs[at] / divisor } else { (part / u128::from(divisor)) as u64 };
            }
            limbs[at].wrapping_sub(quotient[at].wrapping_mul(divisor)).into()
        }),
        [low, high, 0, 0] => {
            let shift = high.leading_zeros();
            let shifted = |high: u64, low: u64| (join(high, low) << (shift % 64) >> 64) as u64;
            let (divisor, [a, b, c, d]) = (join(shifted(high, low), shifted(low, 0)), *limbs);
            let mut rest = join(shifted(0, d), shifted(d, c));
            for (at, next) in [(2, shifted(c, b)), (1, shifted(b, a)), (0, shifted(a, 0))] {
                (quotient[at], rest) = one_limb(rest, next, divisor);
            }
            rest >> shift
        }
        _ => return dividend.div_rem(*divisor),
    };
    (U256::from_limbs(quotient), U256::from(remainder))
}

/// The same in two's complement. The remainder has the dividend's sign.
#[inline(always)]
pub fn signed(dividend: &U256, divisor: &U256) -> (U256, U256) {
    let negated_if = |is_negative: bool, word: U256| if is_negative { word.wrapping_neg() } else { word };
    let signs = [dividend.bit(255), divisor.bit(255)];
    let (quotient, remainder) = unsigned(&negated_if(signs[0], *dividend), &negated_if(signs[1], *divisor));
    (negated_if(signs[0] != signs[1], quotient), negated_if(signs[0], remainder))
}

/// Zero if the modulus is.
#[inline]
pub fn mul_mod(a: &U256, b: &U256, modulus: &U256) -> U256 {
    if a.leading_zeros() + b.leading_zeros() >= 256 {
        let product = a.wrapping_mul(*b);
        if product < *modulus { product } else { unsigned(&product, modulus).1 }
    } else {
        a.mul_mod(*b, *modulus)
    }
}

#[inline(always)]
fn join(high: u64, low: u64) -> u128 {
    u128::from(high) << 64 | u128::from(low)
}

/// One step of long division: `rest`, followed by the limb `next`, over a larger `divisor` whose top bit is set.
#[inline(always)]
fn one_limb(rest: u128, next: u64, divisor: u128) -> (u64, u128) {
    let (high, low) = (divisor >> 64, u128::from(divisor as u64));
    if rest < high {
        return (0, join(rest as u64, next));
    }
    // At most two too high.
    let mut digit = (rest / high).min(u64::MAX.into());
    let mut spare = rest - digit * high;
    while spare >> 64 == 0 && digit * low > join(spare as u64, next) {
        (digit, spare) = (digit - 1, spare + high);
    }
    (digit as u64, join(spare as u64, next).wrapping_sub(digit * low))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use revm::interpreter::instructions::i256::{i256_div, i256_mod};

    #[test]
    fn it_agrees_with_the_general_method_at_the_limbs_edges() {
        let mut random = StdRng::seed_from_u64(1);
        let mut word = || {
            let limb =
                |_| [0, 1, 1 << 63, u64::MAX - 1, u64::MAX, random.random()][random.random_range(0..6)];
            let word = U256::from_limbs(std::array::from_fn(limb));
            word >> [0, 64, 128, 128, 192, random.random_range(0..256usize)][random.random_range(0..6)]
        };
        for _ in 0..200_000 {
            let (a, b) = (word(), word());
            let modulus = word();
            assert_eq!(mul_mod(&a, &b, &modulus), a.mul_mod(b, modulus));
            // Just below a multiple, the first estimate of a limb is too high.
            for a in [a, a.wrapping_mul(b).wrapping_sub(U256::ONE)] {
                assert_eq!(unsigned(&a, &b), a.checked_div(b).zip(a.checked_rem(b)).unwrap_or_default());
                for (a, b) in [(a, b), (!a, b), (a, !b), (!a, !b)] {
                    assert_eq!(signed(&a, &b), (i256_div(a, b), i256_mod(a, b)));
                }
            }
        }
    }
}
