//! Scalar multiplication of a different point by a different number in each lane.

use super::{
    digits::{BETA, Digit, Halves, Odd, PLACES, WIDTH},
    field::{Element, limbs, number},
    point::{Affine, Jacobian},
    word::Vector,
};
use crate::scalar;
use alloy_primitives::U256;
use ark_ec::{AdditiveGroup, CurveGroup, PrimeGroup};
use ark_secp256k1::Projective;
use std::{array::from_fn, iter::successors, sync::LazyLock};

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

#[inline(always)]
pub fn load<V: Vector<N>, const N: usize>(any: V, numbers: [U256; N]) -> Element<V> {
    transpose(any, numbers.map(limbs).each_ref())
}

#[inline(always)]
pub fn store<V: Vector<N>, const N: usize>(element: Element<V>) -> [U256; N] {
    let limbs = element.0.map(V::lanes);
    from_fn(|lane| number(limbs.map(|limb| limb[lane])))
}

/// `scalars[lane] · point`.
#[inline(always)]
pub fn multiples<V: Vector<N>, const N: usize>(point: Affine<V>, scalars: [&Halves; N]) -> Jacobian<V> {
    let (table, shared_z) = odd_multiples(point);
    let (beta, mut tables) = (point.x.constant(BETA), [table; 2]);
    for entry in &mut tables[1] {
        entry.x = entry.x * beta;
    }
    let digits = |half: usize, place: usize| from_fn(|lane| scalars[lane][half][place]);
    let mut total = select(&tables[0], digits(0, PLACES - 1)).jacobian();
    for place in (0..PLACES).rev() {
        if place + 1 < PLACES {
            double(&mut total, WIDTH);
            add(&mut total, &select(&tables[0], digits(0, place)));
        }
        add(&mut total, &select(&tables[1], digits(1, place)));
    }
    Jacobian { z: total.z * shared_z, ..total }
}

/// Adds `scalars[lane] · G`.
#[inline(always)]
pub fn add_generator_multiples<V: Vector<N>, const N: usize>(total: &mut Jacobian<V>, scalars: [U256; N]) {
    let (scalars, any, table) = (scalars.map(Odd::whole), total.x.0[0], &GENERATOR_TABLE[..]);
    // All are fetched before the first is needed, so that their cache misses overlap.
    let mut terms = [Affine { x: total.x, y: total.y }; G_PLACES];
    for (place, term) in terms.iter_mut().enumerate() {
        let digits: [_; N] = from_fn(|lane| scalars[lane].digit::<G_WIDTH, G_PLACES>(place));
        let row = &table[place * G_ODD_DIGITS..];
        let axis = |axis: usize| from_fn(|lane| &row[usize::from(digits[lane].index)][axis]);
        *term = with_signs(Affine { x: transpose(any, axis(0)), y: transpose(any, axis(1)) }, digits);
    }
    for term in &terms {
        add(total, term);
    }
}

/// The x and y of `point`, `3·point`, `5·point` and so on, and the z that they all share.
///
/// Without their z they are affine points of a curve with another `b`, where the same formulas hold. So a sum of
/// them needs no inversion, and only takes that z as a factor at the end.
#[inline(always)]
fn odd_multiples<V: Vector<N>, const N: usize>(point: Affine<V>) -> ([Affine<V>; ODD_DIGITS], Element<V>) {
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

#[inline(always)]
fn select<V: Vector<N>, const N: usize>(table: &[Affine<V>; ODD_DIGITS], digits: [Digit; N]) -> Affine<V> {
    let mut chosen = table[usize::from(digits[0].index)];
    for (lane, digit) in digits.iter().enumerate() {
        let entry = &table[usize::from(digit.index)];
        chosen = Affine { x: blend(chosen.x, 1 << lane, entry.x), y: blend(chosen.y, 1 << lane, entry.y) };
    }
    with_signs(chosen, digits)
}

#[inline(always)]
fn with_signs<V: Vector<N>, const N: usize>(Affine { x, y }: Affine<V>, digits: [Digit; N]) -> Affine<V> {
    let mask = (0..N).fold(0, |mask, lane| mask | u8::from(digits[lane].negative) << lane);
    Affine { x, y: blend(y, mask, -y) }
}

#[inline(always)]
fn blend<V: Vector<N>, const N: usize>(mut element: Element<V>, mask: u8, other: Element<V>) -> Element<V> {
    for limb in 0..5 {
        element.0[limb] = element.0[limb].blend(mask, other.0[limb]);
    }
    element
}

#[inline(always)]
fn transpose<V: Vector<N>, const N: usize>(any: V, lanes: [&[u64; 5]; N]) -> Element<V> {
    let mut limbs = [any; 5];
    for (place, limb) in limbs.iter_mut().enumerate() {
        *limb = any.with_lanes(from_fn(|lane| lanes[lane][place]));
    }
    Element(limbs)
}

// One copy of each formula, so that the main loop fits the instruction cache.

#[inline(always)]
fn double<V: Vector<N>, const N: usize>(point: &mut Jacobian<V>, times: usize) {
    point.x.0[0].compiled(
        #[inline(always)]
        || {
            for _ in 0..times {
                point.double();
            }
        },
    )
}

#[inline(always)]
pub fn add<V: Vector<N>, const N: usize>(total: &mut Jacobian<V>, term: &Affine<V>) -> Element<V> {
    total.x.0[0].compiled(
        #[inline(always)]
        || total.add(term),
    )
}
