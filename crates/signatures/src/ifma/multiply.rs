//! Scalar multiplication of a different point by a different number in each lane.

use super::{
    digits::{BETA, Digit, HALF_BITS, Odd},
    field::{self, limbs, number},
    point,
    word::{LANES, Vector, mask},
};
use crate::scalar;
use alloy_primitives::U256;
use ark_ec::{AdditiveGroup, CurveGroup, PrimeGroup};
use ark_secp256k1::Projective;
use std::{array::from_fn, iter::successors, sync::LazyLock};

type Element = field::Element<Vector>;
type Affine = point::Affine<Vector>;
type Jacobian = point::Jacobian<Vector>;

/// The digits for a point that is met once.
const WIDTH: usize = 5;
const PLACES: usize = HALF_BITS.div_ceil(WIDTH);
const ODD_DIGITS: usize = 1 << (WIDTH - 1);

/// The digits for the generator. Its table takes 320 KiB, so it can stay in a core's cache beside other work.
const G_WIDTH: usize = 8;
const G_PLACES: usize = 256usize.div_ceil(G_WIDTH);
const G_ODD_DIGITS: usize = 1 << (G_WIDTH - 1);

/// The limbs of x and y for every digit in every place, so that no doubling is needed.
static GENERATOR_TABLE: LazyLock<Vec<[[u64; 5]; 2]>> = LazyLock::new(|| {
    let next_place = |base: &Projective| Some((0..G_WIDTH).fold(*base, |point, _| point.double()));
    let odd_multiples = |base: Projective| {
        let twice = base.double();
        successors(Some(base), move |point| Some(point + twice)).take(G_ODD_DIGITS)
    };
    let bases = successors(Some(Projective::generator()), next_place).take(G_PLACES);
    let points = Projective::normalize_batch(&Vec::from_iter(bases.flat_map(odd_multiples)));
    points.iter().map(|point| [point.x, point.y].map(scalar::word).map(limbs)).collect()
});

#[target_feature(enable = "avx512ifma")]
pub fn load(numbers: [U256; LANES]) -> Element {
    transpose(numbers.map(limbs).each_ref())
}

#[target_feature(enable = "avx512ifma")]
pub fn store(element: Element) -> [U256; LANES] {
    let limbs = element.0.map(Vector::lanes);
    from_fn(|lane| number(limbs.map(|limb| limb[lane])))
}

/// `scalars[lane] · point`.
#[target_feature(enable = "avx512ifma")]
pub fn multiples(point: Affine, scalars: [U256; LANES]) -> Jacobian {
    let (table, shared_z) = odd_multiples(point);
    let (beta, halves) = (point.x.constant(BETA), scalars.map(Odd::halves));
    let term =
        |half: usize, place| select(&table, from_fn(|lane| halves[lane][half].digit::<WIDTH, PLACES>(place)));
    let mut total = term(0, PLACES - 1).jacobian();
    for place in (0..PLACES).rev() {
        if place + 1 < PLACES {
            double(&mut total, WIDTH);
            add(&mut total, &term(0, place));
        }
        let Affine { x, y } = term(1, place);
        add(&mut total, &Affine { x: x * beta, y });
    }
    Jacobian { z: total.z * shared_z, ..total }
}

/// Adds `scalars[lane] · G`.
#[target_feature(enable = "avx512ifma")]
pub fn add_generator_multiples(total: &mut Jacobian, scalars: [U256; LANES]) {
    let scalars = scalars.map(Odd::whole);
    // All are fetched before the first is needed, so that their cache misses overlap.
    let terms: [Affine; G_PLACES] = from_fn(|place| {
        let digits: [_; LANES] = from_fn(|lane| scalars[lane].digit::<G_WIDTH, G_PLACES>(place));
        let row = &GENERATOR_TABLE[place * G_ODD_DIGITS..];
        let coordinate = |axis: usize| transpose(from_fn(|lane| &row[digits[lane].index][axis]));
        with_signs(Affine { x: coordinate(0), y: coordinate(1) }, digits)
    });
    terms.iter().for_each(|term| _ = add(total, term));
}

/// The x and y of `point`, `3·point`, `5·point` and so on, and the z that they all share.
///
/// Without their z they are affine points of a curve with another `b`, where the same formulas hold. So a sum of
/// them needs no inversion, and only takes that z as a factor at the end.
#[target_feature(enable = "avx512ifma")]
fn odd_multiples(point: Affine) -> ([Affine; ODD_DIGITS], Element) {
    let mut twice = point.jacobian();
    double(&mut twice, 1);
    let (first, step) = (point.rescaled(twice.z), Affine { x: twice.x, y: twice.y });
    let mut last = first.jacobian();
    let (mut table, mut ratios) = ([first; ODD_DIGITS], [last.z; ODD_DIGITS]);
    for index in 1..ODD_DIGITS {
        ratios[index] = add(&mut last, &step);
        table[index] = Affine { x: last.x, y: last.y };
    }
    let mut to_last = ratios[0];
    for index in (1..ODD_DIGITS).rev() {
        to_last = to_last * ratios[index];
        table[index - 1] = table[index - 1].rescaled(to_last);
    }
    (table, last.z * twice.z)
}

#[target_feature(enable = "avx512ifma")]
fn select(table: &[Affine; ODD_DIGITS], digits: [Digit; LANES]) -> Affine {
    let mut masks = [0; ODD_DIGITS];
    digits.iter().enumerate().for_each(|(lane, digit)| masks[digit.index] |= 1 << lane);
    let mut chosen = table[0];
    for (entry, mask) in table.iter().zip(masks).skip(1) {
        chosen = Affine { x: blend(chosen.x, mask, entry.x), y: blend(chosen.y, mask, entry.y) };
    }
    with_signs(chosen, digits)
}

#[inline(always)]
fn with_signs(Affine { x, y }: Affine, digits: [Digit; LANES]) -> Affine {
    Affine { x, y: blend(y, mask(|lane| digits[lane].negative), -y) }
}

#[inline(always)]
fn blend(mut element: Element, mask: u8, other: Element) -> Element {
    for (limb, other) in element.0.iter_mut().zip(&other.0) {
        *limb = limb.blend(mask, *other);
    }
    element
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn transpose(lanes: [&[u64; 5]; LANES]) -> Element {
    let limb = |limb: usize| Vector::new(from_fn(|lane| lanes[lane][limb]));
    field::Element([limb(0), limb(1), limb(2), limb(3), limb(4)])
}

// One copy of each formula, so that the main loop fits the instruction cache.

#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn double(point: &mut Jacobian, times: usize) {
    for _ in 0..times {
        point.double();
    }
}

#[inline(never)]
#[target_feature(enable = "avx512ifma")]
pub fn add(total: &mut Jacobian, term: &Affine) -> Element {
    total.add(term)
}
