//! Scalar multiplication of a different point by a different number in each lane.

use super::{
    digits::{BETA, Digit, Halves, Odd, PLACES, WIDTH},
    field::{Element, limbs, number},
    pairs::Pair,
    point::{Affine, Jacobian},
    word::Vector,
};
use crate::scalar;
use alloy_primitives::U256;
use ark_ec::{AdditiveGroup, CurveGroup, PrimeGroup};
use ark_secp256k1::Projective;
use std::{
    array::from_fn,
    iter::{repeat_n, successors},
    sync::LazyLock,
};

const ODD_DIGITS: usize = 1 << (WIDTH - 1);

/// The digits for the generator. Its table takes 320 KiB, so it can stay in a core's cache beside other work.
const G_WIDTH: usize = 8;
const G_PLACES: usize = 256usize.div_ceil(G_WIDTH);
const G_ODD_DIGITS: usize = 1 << (G_WIDTH - 1);

/// Each group of signatures has this many points: the odd multiples of `R`, then `2R`, `4R` and so on, then the terms for `G`.
pub const POINTS: usize = G_TERMS + G_PLACES;
const POWERS: usize = ODD_DIGITS;
/// Their sum ends up here.
pub const G_TERMS: usize = POWERS + WIDTH - 1;
const _: () = assert!(G_PLACES == 1 << WIDTH);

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

/// Appends a group's [`POINTS`], given its `R` and the scalars for `G`. Returns the z that the multiples of `R` share.
///
/// Without their z they are affine points of a curve with another `b`, where the same formulas hold. So a sum of
/// them only takes that z as a factor at the end.
#[inline(always)]
pub fn lay_out<V: Vector<N>, const N: usize>(
    points: &mut Vec<Affine<V>>,
    point: Affine<V>,
    of_generator: [U256; N],
) -> Element<V> {
    let (mut last, mut powers, mut ratios) = (point.jacobian(), [point; WIDTH], [point.x; WIDTH]);
    for power in 1..WIDTH {
        ratios[power] = double(&mut last, 1);
        powers[power] = Affine { x: last.x, y: last.y };
    }
    let mut to_last = point.x.constant(U256::ONE);
    for power in (1..WIDTH).rev() {
        to_last = to_last * ratios[power];
        powers[power - 1] = powers[power - 1].rescaled(to_last);
    }
    points.extend(repeat_n(powers[0], POWERS));
    points.extend(&powers[1..]);
    let (scalars, any, table) = (of_generator.map(Odd::whole), point.x.0[0], &GENERATOR_TABLE[..]);
    for place in 0..G_PLACES {
        let digits: [_; N] = from_fn(|lane| scalars[lane].digit::<G_WIDTH, G_PLACES>(place));
        let row = &table[place * G_ODD_DIGITS..];
        let axis = |axis: usize| from_fn(|lane| &row[usize::from(digits[lane].index)][axis]);
        points.push(with_signs(Affine { x: transpose(any, axis(0)), y: transpose(any, axis(1)) }, digits));
    }
    last.z
}

/// The sums to make in one of [`WIDTH`] rounds. Each halves the terms for `G`. All but the last double the odd multiples of `R`.
pub fn pairs(round: usize) -> impl Iterator<Item = Pair> {
    let (known, terms) = ((1 << round) % ODD_DIGITS, G_PLACES >> (round + 1));
    let multiples = (0..known).map(move |place| [place, POWERS + round, known + place]);
    multiples.chain((G_TERMS..G_TERMS + terms).map(move |place| [place, place + terms, place]))
}

/// Appends two terms for each place of the scalars for `R`, once the group that starts at `first` has its odd multiples.
#[inline(always)]
pub fn select_terms<V: Vector<N>, const N: usize>(
    points: &mut Vec<Affine<V>>,
    first: usize,
    scalars: [&Halves; N],
) {
    let mut tables = [*points[first..].first_chunk::<ODD_DIGITS>().expect("a group starts there"); 2];
    for entry in &mut tables[1] {
        entry.x = entry.x * entry.x.constant(BETA);
    }
    for term in 0..2 * PLACES {
        points.push(select(&tables[term % 2], from_fn(|lane| scalars[lane][term % 2][term / 2])));
    }
}

/// The multiple of `R`, once the first of each place's two terms is their sum.
#[inline(always)]
pub fn add_places<V: Vector<N>, const N: usize>(terms: &[Affine<V>]) -> Jacobian<V> {
    let mut total = terms[2 * (PLACES - 1)].jacobian();
    for place in (0..PLACES - 1).rev() {
        double(&mut total, WIDTH);
        add(&mut total, &terms[2 * place]);
    }
    total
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

/// Returns the last ratio of a new z to the old.
#[inline(always)]
fn double<V: Vector<N>, const N: usize>(point: &mut Jacobian<V>, times: usize) -> Element<V> {
    point.x.0[0].compiled(
        #[inline(always)]
        || {
            let mut ratio = point.z;
            for _ in 0..times {
                ratio = point.double();
            }
            ratio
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
