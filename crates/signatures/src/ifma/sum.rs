//! A multi-scalar multiplication by Pippenger's buckets. Each lane takes one byte of every scalar.
//!
//! arkworks first moves the points to a random isomorphic curve, and each bucket starts at a random point. So no
//! input can choose what the lanes compute with, nor bring about an exceptional addition.

use super::{
    field::{self, limbs},
    jacobian,
    multiply::{add, store},
    point,
    word::{LANES, Vector, Word},
};
use crate::scalar;
use alloy_primitives::{B256, U256};
use ark_ec::{AdditiveGroup, CurveGroup, PrimeGroup};
use ark_ff::Field;
use ark_secp256k1::{Affine, Fq, Fr, Projective};

type Jacobian = point::Jacobian<Vector>;
/// The limbs of x and y.
type Limbs = [[u64; 5]; 2];
/// The fifteen limbs of one lane's point.
type Bucket = [Vector; 2];

const BUCKETS: usize = 256;

#[target_feature(enable = "avx512ifma")]
pub fn weighted_sum(terms: &[(Affine, Fr)]) -> Projective {
    let random = || scalar::of_hash(B256::new(rand::random()));
    let scale: Fq = scalar::element(scalar::word(random())).expect("the order is below the modulus");
    let (squared, cubed) = (scale.square(), scale.square() * scale);
    let blind = |point: Affine| [point.x * squared, point.y * cubed].map(scalar::word).map(limbs);
    let terms = Vec::from_iter(terms.iter().map(|&(point, weight)| (blind(point), scalar::word(weight))));
    let (of_bucket, of_running) = (random(), random());
    let starts =
        [of_bucket, of_running].map(|weight| blind((Projective::generator() * weight).into_affine()));

    let mut total = Projective::ZERO;
    for word in (0..U256::LIMBS).rev() {
        let Jacobian { x, y, z } = sums_by_byte(&terms, word, &starts);
        let (x, y, z) = (store(x), store(y), store(z));
        for lane in (0..LANES).rev() {
            let sum = jacobian([x[lane], y[lane], z[lane]]);
            total = (0..8).fold(total, |total, _| total.double()) + Projective { z: sum.z * scale, ..sum };
        }
    }
    // Each byte's sum has 1 + 2 + … + 255 buckets' starts in it, and the running sum's start 255 times.
    let starts = (of_bucket * Fr::from(128) + of_running) * scalar::of_hash(B256::repeat_byte(255));
    total - Projective::generator() * starts
}

/// The sum of the points, each times one byte of this word of its scalar.
#[target_feature(enable = "avx512ifma")]
fn sums_by_byte(terms: &[(Limbs, U256)], word: usize, [bucket, running]: &[Limbs; 2]) -> Jacobian {
    let mut buckets = vec![to_buckets(&in_all_lanes(bucket).jacobian()); BUCKETS];
    for (point, weight) in terms {
        let digits = weight.as_limbs()[word].to_le_bytes().map(usize::from);
        if digits == [0; LANES] {
            continue;
        }
        let mut sums = from_buckets(std::array::from_fn(|lane| &buckets[digits[lane]][lane]));
        add(&mut sums, &in_all_lanes(point));
        for (lane, sum) in to_buckets(&sums).into_iter().enumerate() {
            buckets[digits[lane]][lane] = sum;
        }
    }
    let (mut running, mut total) = (in_all_lanes(running).jacobian(), None);
    for sums in buckets[1..].iter().rev() {
        add_jacobian(&mut running, &from_buckets(sums.each_ref()));
        match &mut total {
            Some(total) => add_jacobian(total, &running),
            None => total = Some(running),
        }
    }
    total.expect("there are buckets")
}

/// Adds them on the curve where `term` is affine.
#[target_feature(enable = "avx512ifma")]
fn add_jacobian(total: &mut Jacobian, term: &Jacobian) {
    point::Affine { x: total.x, y: total.y } = point::Affine { x: total.x, y: total.y }.rescaled(term.z);
    add(total, &point::Affine { x: term.x, y: term.y });
    total.z = total.z * term.z;
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn in_all_lanes([x, y]: &Limbs) -> point::Affine<Vector> {
    let zero = Vector::new([0; LANES]);
    let mut point = point::Affine { x: field::Element([zero; 5]), y: field::Element([zero; 5]) };
    for limb in 0..5 {
        (point.x.0[limb], point.y.0[limb]) = (zero.constant(x[limb]), zero.constant(y[limb]));
    }
    point
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn to_buckets(Jacobian { x, y, z }: &Jacobian) -> [Bucket; LANES] {
    let ([x0, x1, x2, x3, x4], [y0, y1, y2, y3, y4], [z0, z1, z2, z3, z4]) = (x.0, y.0, z.0);
    let first = Vector::transpose([x0, x1, x2, x3, x4, y0, y1, y2]);
    let second = Vector::transpose([y3, y4, z0, z1, z2, z3, z4, z4]);
    let mut buckets = [[x0; 2]; LANES];
    for lane in 0..LANES {
        buckets[lane] = [first[lane], second[lane]];
    }
    buckets
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn from_buckets([a, b, c, d, e, f, g, h]: [&Bucket; LANES]) -> Jacobian {
    let [x0, x1, x2, x3, x4, y0, y1, y2] =
        Vector::transpose([a[0], b[0], c[0], d[0], e[0], f[0], g[0], h[0]]);
    let [y3, y4, z0, z1, z2, z3, z4, _] = Vector::transpose([a[1], b[1], c[1], d[1], e[1], f[1], g[1], h[1]]);
    let element = field::Element;
    Jacobian {
        x: element([x0, x1, x2, x3, x4]),
        y: element([y0, y1, y2, y3, y4]),
        z: element([z0, z1, z2, z3, z4]),
    }
}
