//! Checks that many signatures recover to given keys, with one multi-scalar multiplication.
//!
//! A signature `(r, s, v)` of `h` names the point `R` whose x is `r` and whose y has the parity `v`. It recovers
//! to `Q` exactly if `R = (h/s)·G + (r/s)·Q`. The batch adds these equations up, each weighted by 128 fresh random
//! bits. The group's order is prime, so a sum with any false term holds with a probability of at most 2⁻¹²⁸.
//!
//! This can vouch for keys that the lanes proposed. They may add up the terms in `R` and `Q`, but they never see `h`,
//! and must arrive at the multiple of `G` that arkworks makes from it. Their sums are of freshly random numbers, so no
//! signer can aim at a fault of theirs, and one that happens fails the batch. No value here is secret from the signer
//! but the random ones, which are drawn after the signatures are fixed and used once.

use crate::{Signed, propose_nonce_points, scalar};
use alloy_primitives::{Signature, map::HashMap};
use ark_ec::{PrimeGroup, VariableBaseMSM};
use ark_ff::{Zero, batch_inversion};
use ark_secp256k1::{Affine, Fr, Projective};
use flotilla_protocol::{PublicKey, recover_key};
use rand::RngExt;

/// That a signature recovers to a key.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub signed: Signed,
    pub key: PublicKey,
}

impl Claim {
    /// By libsecp256k1.
    pub fn holds(&self) -> bool {
        recover_key(&self.signed.0, self.signed.1) == Some(self.key)
    }
}

/// Whether [`Claim::holds`] for them all. It is quicker than that from about a hundred claims on.
pub fn all_hold<'a>(claims: impl Iterator<Item = &'a Claim> + Clone) -> bool {
    weighted_difference(claims).is_some_and(|difference| difference.is_zero())
}

/// `None` if a signature is one that recovery refuses, or a key is not on the curve.
fn weighted_difference<'a>(claims: impl Iterator<Item = &'a Claim> + Clone) -> Option<Projective> {
    let signed = Vec::from_iter(claims.clone().map(|claim| claim.signed));
    let nonce_points = nonce_points(&signed)?;
    let (rs, mut inverses): (Vec<_>, Vec<_>) =
        signed.iter().map(|(signature, _)| scalar::r_and_s(signature)).collect::<Option<_>>()?;
    batch_inversion(&mut inverses);

    let (mut terms, mut random) = (Vec::with_capacity(2 * signed.len()), rand::rng());
    let (mut of_generator, mut of_keys) = (Fr::zero(), HashMap::<&PublicKey, Fr>::default());
    for ((Claim { signed: (_, hash), key }, point), (r, inverse)) in
        claims.zip(nonce_points).zip(rs.into_iter().zip(inverses))
    {
        let weight = Fr::from(random.random::<u128>());
        terms.push((point, weight));
        let over_s = weight * inverse;
        of_generator += over_s * scalar::of_hash(*hash);
        *of_keys.entry(key).or_default() -= over_s * r;
    }
    for (key, scalar) in of_keys {
        terms.push((scalar::from_bytes(key)?, scalar));
    }
    Some(weighted_sum(&terms, signed.len()) - Projective::generator() * of_generator)
}

/// The first `short` scalars have 128 bits.
fn weighted_sum(terms: &[(Affine, Fr)], short: usize) -> Projective {
    #[cfg(target_arch = "x86_64")]
    if let Some(lanes) = crate::ifma::Lanes::detect() {
        return lanes.weighted_sum(terms);
    }
    sum_by_arkworks(terms, short)
}

/// Short scalars take half the time, but only in a multiplication of their own.
fn sum_by_arkworks(terms: &[(Affine, Fr)], short: usize) -> Projective {
    let (points, scalars): (Vec<_>, Vec<_>) = terms.iter().copied().unzip();
    Projective::msm_unchecked(&points[..short], &scalars[..short])
        + Projective::msm_unchecked(&points[short..], &scalars[short..])
}

fn nonce_points(signed: &[Signed]) -> Option<Vec<Affine>> {
    let proposed = propose_nonce_points(signed).into_iter().zip(signed);
    proposed.map(|(point, (signature, _))| point.or_else(|| nonce_point(signature))).collect()
}

fn nonce_point(signature: &Signature) -> Option<Affine> {
    let mut compressed = [2 + u8::from(signature.v()); 33];
    compressed[1..].copy_from_slice(&signature.r().to_be_bytes::<32>());
    let [_tag, coordinates @ ..] =
        secp256k1::PublicKey::from_slice(&compressed).ok()?.serialize_uncompressed();
    scalar::from_bytes(&coordinates)
}

#[cfg(test)]
mod tests {
    use super::*;
    use ark_ec::CurveGroup;

    #[test]
    fn sums_are_those_of_arkworks_even_if_terms_repeat_or_cancel() {
        let random = || scalar::of_hash(rand::random::<[u8; 32]>().into());
        let points = [(); 5].map(|()| (Projective::generator() * random()).into_affine());
        let scalars = [Fr::zero(), Fr::from(1), Fr::from(-1), Fr::from(u128::MAX), random(), random()];
        for count in [0, 1, 2, 30, 2_000] {
            let term = |_| {
                let point = points[rand::random_range(0..points.len())];
                let scalar = scalars.get(rand::random_range(0..2 * scalars.len())).copied();
                (if rand::random() { point } else { -point }, scalar.unwrap_or_else(random))
            };
            let terms = Vec::from_iter((0..count).map(term));
            let expected: Projective = terms.iter().map(|&(point, scalar)| point * scalar).sum();
            assert_eq!([weighted_sum(&terms, 0), sum_by_arkworks(&terms, count / 2)], [expected; 2]);
        }
    }
}
