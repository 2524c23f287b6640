//! Scalars as odd, signed digits. No digit is zero, so every lane makes the same steps.

use crate::scalar::{ORDER, word};
use alloy_primitives::{U256, U512, uint};
use ark_ff::MontFp;
use ark_secp256k1::Fr;
use std::array::from_fn;

/// The halves that [`Odd::halves`] gives have at most this many bits.
const HALF_BITS: usize = 130;
/// The digits for a point that is met once.
pub const WIDTH: usize = 5;
pub const PLACES: usize = HALF_BITS.div_ceil(WIDTH);

/// The curve's endomorphism `(x, y) → (β·x, y)` multiplies a point by a number λ.
pub const BETA: U256 = uint!(0x7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee_U256);
const LAMBDA: Fr = MontFp!("0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72");
// `(A1, −MINUS_B1)` and `(A2, A1)` are short pairs `(a, b)` with `a + b·λ = 0`. Only `A2` is even.
const A1: U256 = uint!(0x3086d221a7d46bcde86c90e49284eb15_U256);
const MINUS_B1: U256 = uint!(0xe4437ed6010e88286f547fa90abfe4c3_U256);
const A2: U256 = uint!(0x114ca50f7a8e2f3f657c1108d9d44cfd8_U256);
// `A1` and `MINUS_B1`, times 2³⁸⁴ over the group's order.
const G1: U256 = uint!(0x3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031_U256);
const G2: U256 = uint!(0xe4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71_U256);

/// An odd integer.
#[derive(Clone, Copy, Debug)]
pub struct Odd {
    size: U256,
    negative: bool,
}

/// `±(2·index + 1)`.
#[derive(Clone, Copy)]
pub struct Digit {
    pub index: u8,
    pub negative: bool,
}

/// The digits of a scalar's two [halves](Odd::halves), the least significant first.
pub type Halves = [[Digit; PLACES]; 2];

/// `None` unless arkworks finds that they add up to the scalar.
pub fn checked_halves(scalar: Fr) -> Option<Halves> {
    let halves = Odd::halves(word(scalar)).map(|half| from_fn(|place| half.digit::<WIDTH, PLACES>(place)));
    let value = |digit: &Digit| (2 * i128::from(digit.index) + 1) * if digit.negative { -1 } else { 1 };
    let sum = |digits: &[Digit]| Fr::from(digits.iter().rfold(0, |sum, digit| (sum << WIDTH) + value(digit)));
    let shift = Fr::from(1u128 << (WIDTH * PLACES / 2));
    let [a, b] =
        halves.map(|digits: [Digit; PLACES]| sum(&digits[..PLACES / 2]) + sum(&digits[PLACES / 2..]) * shift);
    (a + b * LAMBDA == scalar).then_some(halves)
}

impl Odd {
    /// One that equals `scalar` modulo the group's order.
    pub fn whole(scalar: U256) -> Self {
        let negative = !scalar.bit(0);
        Self { size: if negative { ORDER - scalar } else { scalar }, negative }
    }

    /// Short `a` and `b` with `a + b·λ = scalar`, by the method of Gallant, Lambert and Vanstone.
    ///
    /// The quotients are rounded up or down, whichever makes both odd. Each is then off by little more than one, so
    /// a half is at most about `A1 + A2`, which is under 2¹²⁹.
    fn halves(scalar: U256) -> [Self; 2] {
        let quotient = |g: U256, odd: bool| {
            let product: U512 = scalar.widening_mul(g);
            let floor = U256::from(product >> 384);
            floor + U256::from(floor.bit(0) != odd)
        };
        let (c1, c2) = (quotient(G1, !scalar.bit(0)), quotient(G2, scalar.bit(0)));
        // These wrap, and so are in two's complement.
        [scalar - c1 * A1 - c2 * A2, c1 * MINUS_B1 - c2 * A1].map(|half| {
            let negative = half.bit(255);
            Self { size: if negative { -half } else { half }, negative }
        })
    }

    /// The digit that counts `2^(WIDTH·place)`, in a number of `WIDTH·PLACES` bits.
    ///
    /// Each window of bits is read one bit up and made odd. All but the last lend `2^WIDTH` to the next, as its lowest bit.
    #[inline]
    pub fn digit<const WIDTH: usize, const PLACES: usize>(&self, place: usize) -> Digit {
        let (limbs, start) = (self.size.as_limbs(), WIDTH * place + 1);
        let pair = u128::from(limbs[start / 64]) | u128::from(*limbs.get(start / 64 + 1).unwrap_or(&0)) << 64;
        let (bits, half) = ((pair >> (start % 64)) as usize, 1 << (WIDTH - 1));
        let below_zero = place + 1 < PLACES && bits & half == 0;
        Digit {
            index: (if below_zero { !bits } else { bits } % half) as u8,
            negative: below_zero != self.negative,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scalar::element;
    use ark_ec::{AffineRepr, CurveGroup};
    use ark_secp256k1::{Affine, Fq};
    use proptest::prelude::*;

    fn sum_of_digits<const WIDTH: usize, const PLACES: usize>(odd: Odd) -> Fr {
        (0..PLACES).rev().map(|place| odd.digit::<WIDTH, PLACES>(place)).fold(Fr::from(0), |sum, digit| {
            let size = Fr::from(2 * digit.index as u64 + 1);
            sum * Fr::from(1 << WIDTH) + if digit.negative { -size } else { size }
        })
    }

    fn scalar() -> impl Strategy<Value = U256> {
        let edge =
            prop::sample::select(vec![U256::ZERO, word(LAMBDA), word(-LAMBDA), ORDER >> 1, A1, A2, MINUS_B1]);
        let near =
            (edge, 0..9u8).prop_map(|(edge, up)| edge.add_mod(ORDER - U256::from(4) + U256::from(up), ORDER));
        prop_oneof![any::<[u64; 4]>().prop_map(|limbs| U256::from_limbs(limbs) % ORDER), near]
    }

    #[test]
    fn beta_multiplies_by_lambda() {
        let (point, beta) = (Affine::generator(), element::<Fq>(BETA).unwrap());
        assert_eq!((point * LAMBDA).into_affine(), Affine::new(point.x * beta, point.y));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(10_000))]
        #[test]
        fn digits_add_up_to_their_scalar(scalar in scalar()) {
            let expected = element::<Fr>(scalar).unwrap();
            prop_assert_eq!(sum_of_digits::<8, 32>(Odd::whole(scalar)), expected);
            let halves = Odd::halves(scalar);
            prop_assert!(halves.iter().all(|half| half.size.bit(0) && half.size.bit_len() < HALF_BITS));
            let [a, b] = halves.map(sum_of_digits::<5, 26>);
            prop_assert_eq!(a + b * LAMBDA, expected);
            prop_assert!(checked_halves(expected).is_some());
        }
    }
}
