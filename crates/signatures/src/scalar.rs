//! Numbers and points one at a time, as arkworks has them.

use alloy_primitives::{B256, Signature, U256};
use ark_ff::{BigInt, PrimeField, Zero};
use ark_secp256k1::{Affine, Fr};
use flotilla_protocol::PublicKey;

/// The number of points on the curve.
pub const ORDER: U256 = U256::from_limbs(Fr::MODULUS.0);

/// `None` unless the word is below the field's modulus.
pub fn element<F: PrimeField<BigInt = BigInt<4>>>(word: U256) -> Option<F> {
    F::from_bigint(BigInt(word.into_limbs()))
}

pub fn word(element: impl PrimeField<BigInt = BigInt<4>>) -> U256 {
    U256::from_limbs(element.into_bigint().0)
}

/// A signature's `r` and `s`, unless one is out of range. EIP-2 allows only the lower half for `s`.
pub fn r_and_s(signature: &Signature) -> Option<(Fr, Fr)> {
    let nonzero = |word| element(word).filter(|scalar: &Fr| !scalar.is_zero());
    Some((nonzero(signature.r())?, nonzero(Some(signature.s()).filter(|s| *s <= ORDER >> 1)?)?))
}

/// Inverts each element that is not zero. Lehmer's algorithm is several times as quick as arkworks', which checks it.
pub fn invert_all<F: PrimeField<BigInt = BigInt<4>>>(elements: &mut [F]) {
    let mut product = F::ONE;
    let nonzero = elements.iter_mut().filter(|element| !element.is_zero());
    let earlier = |element: &F| {
        let all = product * element;
        std::mem::replace(&mut product, all)
    };
    let earlier = Vec::from_iter(nonzero.map(|element| &*element).map(earlier));
    let inverse = word(product).inv_mod(U256::from_limbs(F::MODULUS.0)).and_then(element::<F>);
    let mut inverse = inverse.filter(|inverse| product * inverse == F::ONE).expect("the modulus is prime");
    for (element, earlier) in elements.iter_mut().filter(|it| !it.is_zero()).rev().zip(earlier.iter().rev()) {
        (*element, inverse) = (inverse * earlier, inverse * *element);
    }
}

pub fn of_hash(hash: B256) -> Fr {
    element(U256::from_be_bytes(hash.0).reduce_mod(ORDER)).expect("it is reduced")
}

/// `None` unless the coordinates are those of a point on the curve.
pub fn point(x: U256, y: U256) -> Option<Affine> {
    Some(Affine::new_unchecked(element(x)?, element(y)?)).filter(is_finite_point)
}

/// arkworks counts the identity as on the curve.
pub(crate) fn is_finite_point(point: &Affine) -> bool {
    !ark_ec::AffineRepr::is_zero(point) && point.is_on_curve()
}

pub fn to_bytes(point: Affine) -> PublicKey {
    B256::from(word(point.x)).concat_const(B256::from(word(point.y))).0
}
