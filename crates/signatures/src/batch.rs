//! Checks that many signatures recover to given keys, with two multi-scalar multiplications.
//!
//! A signature `(r, s, v)` of `h` names the point `R` whose x is `r` and whose y has the parity `v`. It recovers
//! to `Q` exactly if `R = (h/s)·G + (r/s)·Q`. The batch adds these equations up, each weighted by 128 fresh random
//! bits. The group's order is prime, so a sum with any false term holds with a probability of at most 2⁻¹²⁸.
//!
//! arkworks does all the arithmetic that decides, so this can vouch for keys that the lanes proposed. No value here
//! is secret from the signer but the weights, which are drawn after the signatures are fixed and used once.

use crate::{Signed, propose_nonce_points, scalar};
use alloy_primitives::{Signature, map::HashMap};
use ark_ec::{AffineRepr, VariableBaseMSM};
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

    let (mut weights, mut random) = (Vec::with_capacity(signed.len()), rand::rng());
    let (mut of_generator, mut of_keys) = (Fr::zero(), HashMap::<&PublicKey, Fr>::default());
    for (Claim { signed: (_, hash), key }, (r, inverse)) in claims.zip(rs.into_iter().zip(inverses)) {
        let weight = Fr::from(random.random::<u128>());
        weights.push(weight);
        let over_s = weight * inverse;
        of_generator += over_s * scalar::of_hash(*hash);
        *of_keys.entry(key).or_default() += over_s * r;
    }
    let terms = of_keys.into_iter().map(|(key, scalar)| Some((scalar::from_bytes(key)?, scalar)));
    let (keys, scalars): (Vec<_>, Vec<_>) =
        terms.chain([Some((Affine::generator(), of_generator))]).collect::<Option<_>>()?;
    // Short scalars take half the time, but only in a multiplication of their own.
    Some(Projective::msm(&nonce_points, &weights).ok()? - Projective::msm(&keys, &scalars).ok()?)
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
