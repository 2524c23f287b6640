//! Checks that many signatures recover to given keys, with two multi-scalar multiplications.
//!
//! A signature `(r, s, v)` of `h` names the point `R` whose x is `r` and whose y has the parity `v`. It recovers
//! to `Q` exactly if `R = (h/s)·G + (r/s)·Q`. The batch adds these equations up, each weighted by 128 fresh random
//! bits. The group's order is prime, so a sum with any false term holds with a probability of at most 2⁻¹²⁸.
//!
//! libsecp256k1 finds `R`, and arkworks does the arithmetic. No value here is secret from the signer but the weights,
//! which are drawn after the signatures are fixed and used once.

use alloy_primitives::{B256, Signature, U256, map::HashMap};
use ark_ec::{AffineRepr, VariableBaseMSM};
use ark_ff::{BigInt, PrimeField, Zero, batch_inversion};
use ark_secp256k1::{Affine, Fq, Fr, Projective};
use flotilla_protocol::{PublicKey, recover_key};
use rand::RngExt;

const ORDER: U256 = U256::from_limbs(Fr::MODULUS.0);

#[derive(Clone, Copy, Debug)]
pub struct Signed {
    pub signature: Signature,
    pub hash: B256,
    /// Must have come from a recovery, and so be on the curve.
    pub key: PublicKey,
}

impl Signed {
    pub fn holds(&self) -> bool {
        recover_key(&self.signature, self.hash) == Some(self.key)
    }
}

/// Whether [`Signed::holds`] for them all.
pub fn all_hold<'a>(batch: impl Iterator<Item = &'a Signed> + Clone) -> bool {
    weighted_difference(batch).is_some_and(|difference| difference.is_zero())
}

/// `None` if a signature is one that recovery refuses.
fn weighted_difference<'a>(batch: impl Iterator<Item = &'a Signed> + Clone) -> Option<Projective> {
    let low_s = |signed: &Signed| nonzero_scalar(Some(signed.signature.s()).filter(|s| *s <= ORDER >> 1)?);
    let mut inverses = batch.clone().map(low_s).collect::<Option<Vec<_>>>()?;
    batch_inversion(&mut inverses);

    let (mut nonce_points, mut weights, mut random) = (Vec::new(), Vec::new(), rand::rng());
    let (mut of_generator, mut of_keys) = (Fr::zero(), HashMap::<&PublicKey, Fr>::default());
    for (Signed { signature, hash, key }, inverse) in batch.zip(inverses) {
        let weight = Fr::from(random.random::<u128>());
        nonce_points.push(nonce_point(signature)?);
        weights.push(weight);
        let over_s = weight * inverse;
        of_generator += over_s * element::<Fr>(U256::from_be_bytes(hash.0).reduce_mod(ORDER))?;
        *of_keys.entry(key).or_default() += over_s * nonzero_scalar(signature.r())?;
    }
    let terms = of_keys.into_iter().map(|(key, scalar)| Some((point(key)?, scalar)));
    let (keys, scalars): (Vec<_>, Vec<_>) =
        terms.chain([Some((Affine::generator(), of_generator))]).collect::<Option<_>>()?;
    // Short scalars take half the time, but only in a multiplication of their own.
    Some(Projective::msm(&nonce_points, &weights).ok()? - Projective::msm(&keys, &scalars).ok()?)
}

fn nonce_point(signature: &Signature) -> Option<Affine> {
    let mut compressed = [2 + u8::from(signature.v()); 33];
    compressed[1..].copy_from_slice(&signature.r().to_be_bytes::<32>());
    point(&secp256k1::PublicKey::from_slice(&compressed).ok()?.serialize_uncompressed()[1..])
}

fn point(coordinates: &[u8]) -> Option<Affine> {
    let (x, y) = coordinates.split_at(32);
    Some(Affine::new_unchecked(element::<Fq>(U256::from_be_slice(x))?, element(U256::from_be_slice(y))?))
}

fn nonzero_scalar(word: U256) -> Option<Fr> {
    element(word).filter(|scalar: &Fr| !scalar.is_zero())
}

/// `None` unless the word is below the field's modulus.
fn element<F: PrimeField<BigInt = BigInt<4>>>(word: U256) -> Option<F> {
    F::from_bigint(BigInt(word.into_limbs()))
}
