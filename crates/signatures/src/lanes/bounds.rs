//! The proof that no limb overflows: the formulas themselves, run on intervals.
//!
//! They have no branch that depends on a value. So if each takes the widest elements to elements, with no step that
//! could wrap or lose a bit, then so does any sequence of them, on any input.

use super::{
    field::{Element, MODULUS, TOP_BITS, limbs},
    fma::Fma,
    ifma::Ifma,
    multiply::store,
    point::{Affine, Jacobian, y_at},
    word::{LIMB_BITS, Vector, Word},
};
use crate::scalar::{element, word};
use alloy_primitives::{U256, U512};
use ark_ff::Field;
use ark_secp256k1::Fq;
use proptest::prelude::*;

const LIMB_MAX: u64 = (1 << LIMB_BITS) - 1;
/// The largest limbs of an [`Element`].
const LARGEST: [u64; 5] = [LIMB_MAX, LIMB_MAX, LIMB_MAX, LIMB_MAX, (1 << TOP_BITS) + (1 << 8)];

fn any<const ROUNDS: bool>() -> Element<Interval<ROUNDS>> {
    Element(LARGEST.map(|most| Interval { least: 0, most }))
}

#[derive(Clone, Copy, Debug)]
struct Interval<const ROUNDS: bool> {
    least: u64,
    most: u64,
}

impl<const ROUNDS: bool> Interval<ROUNDS> {
    fn new(least: u128, most: u128) -> Self {
        Self { least: least as u64, most: most.try_into().expect("a word may overflow") }
    }

    fn ends(self) -> (u128, u128) {
        (self.least.into(), self.most.into())
    }

    fn product(self, other: Self) -> (u128, u128) {
        assert!(self.most.max(other.most) <= LIMB_MAX, "a factor may be cut short");
        (self.ends().0 * other.ends().0, self.ends().1 * other.ends().1)
    }

    fn low_bits_of((least, most): (u128, u128), bits: u32) -> Self {
        let all = (1 << bits) - 1;
        if least >> bits == most >> bits { Self::new(least & all, most & all) } else { Self::new(0, all) }
    }
}

impl<const ROUNDS: bool> Word for Interval<ROUNDS> {
    const ROUNDS: bool = ROUNDS;

    fn constant(self, value: u64) -> Self {
        Self { least: value, most: value }
    }

    fn plus(self, other: Self) -> Self {
        Self::new(self.ends().0 + other.ends().0, self.ends().1 + other.ends().1)
    }

    fn minus(self, other: Self) -> Self {
        assert!(self.least >= other.most, "a difference may be negative");
        Self { least: self.least - other.most, most: self.most - other.least }
    }

    fn low_bits(self, bits: u32) -> Self {
        Self::low_bits_of(self.ends(), bits)
    }

    fn shift_left(self, bits: u32) -> Self {
        Self::new(self.ends().0 << bits, self.ends().1 << bits)
    }

    fn shift_right(self, bits: u32) -> Self {
        Self { least: self.least >> bits, most: self.most >> bits }
    }

    fn plus_low(self, a: Self, b: Self) -> Self {
        let exact = Self::low_bits_of(a.product(b), LIMB_BITS);
        self.plus(if ROUNDS { Self::new(0, 1 << LIMB_BITS) } else { exact })
    }

    fn plus_high(self, a: Self, b: Self) -> Self {
        let (least, most) = a.product(b);
        self.plus(Self::new(least >> LIMB_BITS, (most >> LIMB_BITS) + u128::from(ROUNDS)))
    }

    fn plus_product(self, a: Self, b: u64) -> Self {
        let (least, most) = a.product(self.constant(b));
        assert!(most <= LIMB_MAX.into() && a.most <= u32::MAX.into(), "a product may be too large");
        self.plus(Self::new(least, most))
    }
}

#[test]
fn every_formula_takes_any_elements_to_elements() {
    formulas_keep_their_bounds(any::<false>());
    formulas_keep_their_bounds(any::<true>());
}

fn formulas_keep_their_bounds<const ROUNDS: bool>(any: Element<Interval<ROUNDS>>) {
    let (point, mut doubled) = (Affine { x: any, y: any }, Jacobian { x: any, y: any, z: any });
    let (mut sum, rescaled) = (doubled, point.rescaled(any));
    doubled.double();
    let ratio = sum.add(&point);
    let of_field = [any * any, any.squared(), -any, y_at(any), any.constant(U256::MAX)];
    let of_points = [doubled.x, doubled.y, doubled.z, sum.x, sum.y, sum.z, ratio, rescaled.x, rescaled.y];
    for Element(limbs) in of_field.into_iter().chain(of_points) {
        assert!(limbs.iter().zip(LARGEST).all(|(limb, largest)| limb.most <= largest), "{limbs:x?}");
    }
}

#[test]
#[should_panic = "a difference may be negative"]
fn too_few_moduli_are_found() {
    any::<false>().loose().minus(any().loose(), 1);
}

#[test]
#[should_panic = "a factor may be cut short"]
fn a_factor_without_its_carries_is_found() {
    Element(any::<false>().0.map(|limb| limb.plus(limb))).squared();
}

/// Limbs near their ends, which random signatures never reach.
fn extreme_limbs() -> impl Strategy<Value = [u64; 5]> {
    std::array::from_fn::<_, 5, _>(|limb| {
        let (largest, of_modulus) = (LARGEST[limb], limbs(MODULUS)[limb]);
        // A product of an odd limb and half the range is a tie, for a word that rounds.
        prop_oneof![
            0..=2u64,
            Just(largest / 2 + 1),
            largest - 2..=largest,
            of_modulus - 1..=of_modulus,
            0..=largest
        ]
    })
}

fn value(limbs: [u64; 5]) -> Fq {
    let whole = limbs.iter().rfold(U512::ZERO, |sum, limb| (sum << LIMB_BITS) + U512::from(*limb));
    element(U256::from(whole % U512::from(MODULUS))).unwrap()
}

fn agrees_with_arkworks<V: Vector<N>, const N: usize>(any: V, a: [u64; 5], b: [u64; 5]) {
    let [x, y] = [a, b].map(|limbs| Element(limbs.map(|limb| any.constant(limb))));
    let (a, b) = (value(a), value(b));
    let difference = x.loose().minus(y.loose().shift_left(3), 9).tight();
    let cases =
        [(x, a), (x * y, a * b), (x.squared(), a.square()), (-x, -a), (difference, a - b * Fq::from(8))];
    for (got, expected) in cases {
        assert_eq!(store(got), [word(expected); N]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]
    #[test]
    fn the_field_agrees_with_arkworks_at_the_ends_of_limbs(a in extreme_limbs(), b in extreme_limbs()) {
        Ifma::detect().inspect(|&any| agrees_with_arkworks(any, a, b));
        Fma::detect().inspect(|&any| agrees_with_arkworks(any, a, b));
    }
}
