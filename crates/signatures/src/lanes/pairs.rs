//! Adds many pairs of affine points with one inversion. Each sum then takes six multiplications, and a Jacobian one eleven.

use super::{
    field::Element,
    multiply::{load, store},
    point::Affine,
    word::Vector,
};
use crate::scalar;
use alloy_primitives::U256;
use ark_ff::batch_inversion;
use ark_secp256k1::Fq;

/// The places of two points, and of their sum.
pub type Pair = [usize; 3];

/// No pair may read what another writes. If some pair's points have the same x, all of that lane's sums are off the curve.
pub fn add_pairs<V: Vector<N>, const N: usize>(any: V, points: &mut [Affine<V>], pairs: &[Pair]) {
    any.compiled(
        #[inline(always)]
        || {
            let (mut product, mut runs) = (load(any, [U256::ONE; N]), Vec::with_capacity(pairs.len()));
            for &[a, b, _] in pairs {
                let run = points[a].run_to(&points[b]);
                runs.push((run, product));
                product = product * run;
            }
            let mut inverse = inverse(any, product);
            for (&[a, b, sum], &(run, of_earlier)) in pairs.iter().zip(&runs).rev() {
                points[sum] = points[a].plus(&points[b], inverse * of_earlier);
                inverse = inverse * run;
            }
        },
    )
}

/// Zero stays zero.
#[inline(always)]
fn inverse<V: Vector<N>, const N: usize>(any: V, element: Element<V>) -> Element<V> {
    let mut lanes = store(element).map(|word| scalar::element::<Fq>(word).expect("it is fully reduced"));
    batch_inversion(&mut lanes);
    load(any, lanes.map(scalar::word))
}
