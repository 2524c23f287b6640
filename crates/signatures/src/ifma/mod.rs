//! Recovery in eight lanes: `Q = (s/r)·R − (h/r)·G`.
//!
//! [`field`] and [`point`] have the formulas, over any [`word::Word`]. They run on vectors here, and on intervals in
//! the tests of `bounds`, which prove that no limb overflows. [`multiply`] and [`sum`] use only what those tests cover.
//! Arithmetic modulo the group's order, the last inversion and the checks of the results are arkworks'.

#[cfg(test)]
mod bounds;
mod digits;
mod field;
mod multiply;
mod point;
mod sum;
mod word;

use crate::{Signed, scalar};
use alloy_primitives::U256;
use ark_ec::CurveGroup;
use ark_ff::batch_inversion;
use ark_secp256k1::{Affine, Fq, Fr, Projective};
use multiply::{add_generator_multiples, load, multiples, store};
use std::array::from_fn;
use word::LANES;

/// Proof that the processor has the instructions.
#[derive(Clone, Copy)]
pub struct Lanes(());

#[expect(unsafe_code)]
impl Lanes {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")).then_some(Self(()))
    }

    pub fn keys(self, batch: &[Signed]) -> Vec<Option<Affine>> {
        // SAFETY: only `detect` makes a `Lanes`, and it found the features.
        unsafe { keys(batch) }
    }

    pub fn nonce_points(self, batch: &[Signed]) -> Vec<Option<Affine>> {
        // SAFETY: as above.
        unsafe { nonce_points(batch) }
    }

    /// The sum of each point times its scalar, if the lanes are sound.
    pub fn weighted_sum(self, terms: &[(Affine, Fr)]) -> Projective {
        // SAFETY: as above.
        unsafe { sum::weighted_sum(terms) }
    }
}

/// Spare lanes repeat the last item.
fn fill<T, U>(items: &[T], field: impl Fn(&T) -> U) -> [U; LANES] {
    from_fn(|lane| field(&items[lane.min(items.len() - 1)]))
}

#[target_feature(enable = "avx512ifma")]
fn nonce_points(batch: &[Signed]) -> Vec<Option<Affine>> {
    let mut points = Vec::with_capacity(batch.len());
    for group in batch.chunks(LANES) {
        let roots = store(point::y_at(load(fill(group, |(signature, _)| signature.r()))));
        points.extend(group.iter().zip(roots).map(|((signature, _), y)| {
            scalar::point(signature.r(), y)
                .map(|point| if y.bit(0) == signature.v() { point } else { -point })
        }));
    }
    points
}

/// One signature's key is `of_point·point + of_generator·G`.
struct Sum {
    place: usize,
    point: Affine,
    of_point: Fr,
    of_generator: Fr,
}

#[target_feature(enable = "avx512ifma")]
fn keys(batch: &[Signed]) -> Vec<Option<Affine>> {
    let sums = sums(batch, nonce_points(batch));
    let mut found = Vec::with_capacity(sums.len());
    for group in sums.chunks(LANES) {
        let x = load(fill(group, |sum| scalar::word(sum.point.x)));
        let y = load(fill(group, |sum| scalar::word(sum.point.y)));
        let mut total = multiples(point::Affine { x, y }, fill(group, |sum| scalar::word(sum.of_point)));
        add_generator_multiples(&mut total, fill(group, |sum| scalar::word(sum.of_generator)));
        let (x, y, z) = (store(total.x), store(total.y), store(total.z));
        found.extend((0..group.len()).map(|lane| jacobian([x[lane], y[lane], z[lane]])));
    }
    // A lane that met an exceptional addition has a Z of zero, and so comes out as the identity.
    let mut keys = vec![None; batch.len()];
    for (sum, key) in sums.iter().zip(Projective::normalize_batch(&found)) {
        keys[sum.place] = Some(key).filter(scalar::is_finite_point);
    }
    keys
}

/// Leaves out the signatures that are out of range, or name no point.
fn sums(batch: &[Signed], points: Vec<Option<Affine>>) -> Vec<Sum> {
    let usable = batch.iter().zip(points).enumerate().filter_map(|(place, ((signature, hash), point))| {
        let (r, s) = scalar::r_and_s(signature)?;
        Some((r, Sum { place, point: point?, of_point: s, of_generator: -scalar::of_hash(*hash) }))
    });
    let (mut inverses, mut sums): (Vec<_>, Vec<_>) = usable.unzip();
    batch_inversion(&mut inverses);
    for (sum, over_r) in sums.iter_mut().zip(inverses) {
        sum.of_point *= over_r;
        sum.of_generator *= over_r;
    }
    sums
}

fn jacobian(coordinates: [U256; 3]) -> Projective {
    let [x, y, z] = coordinates.map(|word| scalar::element::<Fq>(word).expect("it is fully reduced"));
    Projective::new_unchecked(x, y, z)
}
