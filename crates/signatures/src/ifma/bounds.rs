//! The proof that no limb overflows: the formulas themselves, run on intervals.
//!
//! They have no branch that depends on a value. So if each takes the widest elements to elements, with no step that
//! could wrap or lose a bit, then so does any sequence of them, on any input.

use super::{
    field::{Element, MODULUS, TOP_BITS, limbs, number},
    point::{Affine, Jacobian, y_at},
    word::{LIMB_BITS, Word},
};
use crate::scalar::{element, word};
use alloy_primitives::{U256, U512};
use ark_ff::Field;
use ark_secp256k1::Fq;
use proptest::prelude::*;

const LIMB_MAX: u64 = (1 << LIMB_BITS) - 1;
/// The largest limbs of an [`Element`].
const LARGEST: [u64; 5] = [LIMB_MAX, LIMB_MAX, LIMB_MAX, LIMB_MAX, (1 << TOP_BITS) + (1 << 8)];
const ANY: Element<Interval> = {
    const fn up_to(limb: usize) -> Interval {
        Interval { least: 0, most: LARGEST[limb] }
    }
    Element([up_to(0), up_to(1), up_to(2), up_to(3), up_to(4)])
};

#[derive(Clone, Copy, Debug)]
struct Interval {
    least: u64,
    most: u64,
}

impl Interval {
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

impl Word for Interval {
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
        self.plus(Self::low_bits_of(a.product(b), LIMB_BITS))
    }

    fn plus_high(self, a: Self, b: Self) -> Self {
        let (least, most) = a.product(b);
        self.plus(Self::new(least >> LIMB_BITS, most >> LIMB_BITS))
    }

    fn plus_product(self, a: Self, b: Self) -> Self {
        assert!(a.product(b).1 <= LIMB_MAX.into(), "a product may have a high half");
        self.plus_low(a, b)
    }
}

#[test]
fn every_formula_takes_any_elements_to_elements() {
    let (point, mut doubled) = (Affine { x: ANY, y: ANY }, Jacobian { x: ANY, y: ANY, z: ANY });
    let (mut sum, rescaled) = (doubled, point.rescaled(ANY));
    doubled.double();
    let ratio = sum.add(&point);
    let of_field = [ANY * ANY, ANY.squared(), -ANY, y_at(ANY), ANY.constant(U256::MAX)];
    let of_points = [doubled.x, doubled.y, doubled.z, sum.x, sum.y, sum.z, ratio, rescaled.x, rescaled.y];
    for Element(limbs) in of_field.into_iter().chain(of_points) {
        assert!(limbs.iter().zip(LARGEST).all(|(limb, largest)| limb.most <= largest), "{limbs:x?}");
    }
}

#[test]
#[should_panic = "a difference may be negative"]
fn too_few_moduli_are_found() {
    ANY.loose().minus(ANY.loose(), 1);
}

#[test]
#[should_panic = "a factor may be cut short"]
fn a_factor_without_its_carries_is_found() {
    Element(ANY.0.map(|limb| limb.plus(limb))).squared();
}

/// Limbs near their ends, which random signatures never reach.
fn extreme_limbs() -> impl Strategy<Value = [u64; 5]> {
    std::array::from_fn::<_, 5, _>(|limb| {
        let (largest, of_modulus) = (LARGEST[limb], limbs(MODULUS)[limb]);
        prop_oneof![0..=2u64, largest - 2..=largest, of_modulus - 1..=of_modulus, 0..=largest]
    })
}

fn value(limbs: [u64; 5]) -> Fq {
    let whole = limbs.iter().rfold(U512::ZERO, |sum, limb| (sum << LIMB_BITS) + U512::from(*limb));
    element(U256::from(whole % U512::from(MODULUS))).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]
    /// An interval of one number computes just as a lane does.
    #[test]
    fn the_field_agrees_with_arkworks_at_the_ends_of_limbs(a in extreme_limbs(), b in extreme_limbs()) {
        let [x, y] = [a, b].map(|limbs| Element(limbs.map(|limb| ANY.0[0].constant(limb))));
        let (a, b) = (value(a), value(b));
        let difference = x.loose().minus(y.loose().shift_left(3), 9).tight();
        let cases = [(x, a), (x * y, a * b), (x.squared(), a.square()), (-x, -a), (difference, a - b * Fq::from(8))];
        for (got, expected) in cases {
            prop_assert_eq!(number(got.0.map(|limb| limb.most)), word(expected));
        }
    }
}
