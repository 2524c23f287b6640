//! Recovery in the lanes of a vector: `Q = (s/r)·R − (h/r)·G`.
//!
//! [`field`] and [`point`] have the formulas, over any [`word::Word`]. They run on vectors here, and on intervals in
//! the tests of `bounds`, which prove that no limb overflows. [`multiply`] uses only what those tests cover.
//! Arithmetic modulo the group's order and the last division are arkworks'.
//!
//! | Step | Why two processes cannot share a wrong result |
//! |---|---|
//! | The y of `R`, and the digits of `s/r` | arkworks checks them |
//! | Multiples of `R` | They are taken on a random isomorphic curve, so every coordinate from there on is random |
//! | Multiples of `G` | The scalar has a random offset, whose multiple arkworks gives |
//! | The sum | arkworks checks that it is on the curve |

#[cfg(test)]
mod bounds;
mod digits;
mod field;
mod fma;
mod ifma;
mod multiply;
mod point;
mod word;

use crate::{Signed, scalar};
use alloy_primitives::{B256, U256};
use ark_ec::{CurveGroup, PrimeGroup};
use ark_ff::Field;
use ark_secp256k1::{Affine, Fq, Fr, Projective};
use digits::{Halves, checked_halves};
use multiply::{add, add_generator_multiples, load, multiples, store};
use std::{array::from_fn, sync::LazyLock};
use word::Vector;

struct Blinds {
    /// Of the isomorphic curve.
    scale: U256,
    offset: Fr,
    /// The x and y of `offset·G`.
    offset_point: [U256; 2],
}

static BLINDS: LazyLock<Blinds> = LazyLock::new(|| {
    let [scale, offset] = [(); 2].map(|()| scalar::of_hash(B256::new(rand::random())));
    let point = (Projective::generator() * offset).into_affine();
    Blinds { scale: scalar::word(scale), offset, offset_point: [point.x, point.y].map(scalar::word) }
});

/// By the widest lanes that the processor has, if it has any.
pub fn keys(batch: &[Signed]) -> Option<Vec<Option<Affine>>> {
    let narrow = || fma::Fma::detect().map(|any| keys_in(any, batch));
    ifma::Ifma::detect().map(|any| keys_in(any, batch)).or_else(narrow)
}

/// Spare lanes repeat the last item.
fn fill<'a, T, U, const N: usize>(items: &'a [T], field: impl Fn(&'a T) -> U) -> [U; N] {
    from_fn(|lane| field(&items[lane.min(items.len() - 1)]))
}

/// The points `R` that signatures name: x is `r`, and y has the parity `v`.
fn nonce_points<V: Vector<N>, const N: usize>(any: V, batch: &[Signed]) -> Vec<Option<Affine>> {
    let mut points = Vec::with_capacity(batch.len());
    for group in batch.chunks(N) {
        let x = fill(group, |(signature, _)| signature.r());
        let roots = any.compiled(
            #[inline(always)]
            || store(point::y_at(load(any, x))),
        );
        points.extend(group.iter().zip(roots).map(|((signature, _), y)| {
            scalar::point(signature.r(), y)
                .map(|point| if y.bit(0) == signature.v() { point } else { -point })
        }));
    }
    points
}

/// One signature's key is `of_point·point + (of_generator + offset)·G`.
struct Sum {
    place: usize,
    point: Affine,
    of_point: Halves,
    of_generator: Fr,
}

fn keys_in<V: Vector<N>, const N: usize>(any: V, batch: &[Signed]) -> Vec<Option<Affine>> {
    let sums = sums(batch, nonce_points(any, batch));
    let mut found = Vec::with_capacity(sums.len());
    for group in sums.chunks(N) {
        let [x, y, z] = any.compiled(
            #[inline(always)]
            || add_up(any, group),
        );
        found.extend((0..group.len()).map(|lane| jacobian([x[lane], y[lane], z[lane]])));
    }
    // A lane that met an exceptional addition has a Z of zero, and so comes out as (0, 0), which is no finite point.
    let (mut keys, mut inverses) =
        (vec![None; batch.len()], Vec::from_iter(found.iter().map(|point| point.z)));
    scalar::invert_all(&mut inverses);
    for ((sum, point), over_z) in sums.iter().zip(found).zip(inverses) {
        let squared = over_z.square();
        let key = Affine::new_unchecked(point.x * squared, point.y * squared * over_z);
        keys[sum.place] = Some(key).filter(scalar::is_finite_point);
    }
    keys
}

/// Each sum's Jacobian coordinates.
#[inline(always)]
fn add_up<V: Vector<N>, const N: usize>(any: V, group: &[Sum]) -> [[U256; N]; 3] {
    let x = load(any, fill(group, |sum| scalar::word(sum.point.x)));
    let y = load(any, fill(group, |sum| scalar::word(sum.point.y)));
    let (scale, [offset_x, offset_y]) = (x.constant(BLINDS.scale), BLINDS.offset_point);
    let mut total = multiples(point::Affine { x, y }.rescaled(scale), fill(group, |sum| &sum.of_point));
    total.z = total.z * scale;
    add(&mut total, &point::Affine { x: x.constant(offset_x), y: x.constant(offset_y) });
    add_generator_multiples(&mut total, fill(group, |sum| scalar::word(sum.of_generator)));
    [store(total.x), store(total.y), store(total.z)]
}

/// Leaves out the signatures that are out of range, or name no point.
fn sums(batch: &[Signed], points: Vec<Option<Affine>>) -> Vec<Sum> {
    let usable = batch.iter().zip(points).enumerate().filter_map(|(place, ((signature, hash), point))| {
        let (r, s) = scalar::r_and_s(signature)?;
        Some((r, (place, point?, s, scalar::of_hash(*hash))))
    });
    let (mut inverses, usable): (Vec<_>, Vec<_>) = usable.unzip();
    scalar::invert_all(&mut inverses);
    let sum = |((place, point, s, hash), over_r): ((_, _, Fr, Fr), Fr)| {
        let (of_point, of_generator) = (checked_halves(s * over_r)?, -hash * over_r - BLINDS.offset);
        Some(Sum { place, point, of_point, of_generator })
    };
    usable.into_iter().zip(inverses).filter_map(sum).collect()
}

fn jacobian(coordinates: [U256; 3]) -> Projective {
    let [x, y, z] = coordinates.map(|word| scalar::element::<Fq>(word).expect("it is fully reduced"));
    Projective::new_unchecked(x, y, z)
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::Signature;

    /// The crate's other tests use the widest lanes.
    #[test]
    fn the_narrow_lanes_find_every_key_that_libsecp256k1_does() {
        let word = || U256::from_limbs(rand::random());
        let signed = |_| (Signature::new(word(), word() >> 1, rand::random()), word().into());
        let (batch, Some(any)): (Vec<Signed>, _) = ((0..2_001).map(signed).collect(), fma::Fma::detect())
        else {
            return;
        };
        for (key, (signature, hash)) in keys_in(any, &batch).into_iter().zip(&batch) {
            assert_eq!(key.map(scalar::to_bytes), flotilla_protocol::recover_key(signature, *hash));
        }
    }
}
