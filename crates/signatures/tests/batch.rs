//! Batches against libsecp256k1's recovery, one signature at a time.

use alloy_primitives::{B256, Signature, U256};
use ark_ff::PrimeField;
use ark_secp256k1::{Fq, Fr};
use flotilla_protocol::recover_key;
use flotilla_signatures::batch::{Claim, all_hold};
use proptest::{prelude::*, sample::Index};

const N: U256 = U256::from_limbs(Fr::MODULUS.0);
const P: U256 = U256::from_limbs(Fq::MODULUS.0);

/// Half of them are at an edge of some range.
fn word() -> impl Strategy<Value = U256> {
    let edge = prop::sample::select(vec![U256::ZERO, U256::ONE << 128, N >> 1, N, P]);
    let near = |(edge, offset): (U256, u8)| edge.wrapping_add(U256::from(offset)).wrapping_sub(U256::from(4));
    prop_oneof![any::<[u64; 4]>().prop_map(U256::from_limbs), (edge, 0..9u8).prop_map(near)]
}

/// Any signature that recovers at all is a true one, of whichever key it gives.
fn true_signature() -> impl Strategy<Value = Claim> {
    let first_that_recovers = |(r, s, v, hash): (U256, U256, bool, U256)| {
        let (s, hash) = (s.reduce_mod((N >> 1) + U256::ONE).max(U256::ONE), B256::from(hash));
        let signature = |step: u64| Signature::new(r.reduce_mod(N).add_mod(U256::from(step), N), s, v);
        let signed =
            |signature| Some(Claim { signed: (signature, hash), key: recover_key(&signature, hash)? });
        (0..).map(signature).find_map(signed).unwrap()
    };
    (word(), word(), any::<bool>(), word()).prop_map(first_that_recovers)
}

proptest! {
    #[test]
    fn true_signatures_hold_together(batch in prop::collection::vec(true_signature(), 0..40), repeats in 1..3usize) {
        prop_assert!(all_hold(std::iter::repeat_n(&batch, repeats).flatten()));
    }

    #[test]
    fn a_changed_signature_fares_as_it_would_alone(
        mut batch in prop::collection::vec(true_signature(), 1..8),
        (at, other) in any::<(Index, Index)>(),
        (change, word) in (0..8, word()),
    ) {
        let other_key = other.get(&batch).key;
        let Claim { signed: (signature, hash), key } = at.get_mut(&mut batch);
        let (r, s, v) = (signature.r(), signature.s(), signature.v());
        match change {
            0 => *signature = Signature::new(word, s, v),
            1 => *signature = Signature::new(r, word, v),
            2 => *signature = Signature::new(r, s, !v),
            // These three satisfy the equation, and only the ranges refuse the first two.
            3 => *signature = Signature::new(r, N - s, !v),
            4 => *signature = Signature::new(r, s.wrapping_add(N), v),
            5 => *hash = U256::from_be_bytes(hash.0).wrapping_add(N).into(),
            6 => *hash = word.into(),
            _ => *key = other_key,
        }
        prop_assert_eq!(all_hold(batch.iter()), batch.iter().all(Claim::holds));
    }

    #[test]
    fn errors_that_would_cancel_in_a_plain_sum_are_found(claim in true_signature()) {
        let with_hash = |hash: U256| Claim { signed: (claim.signed.0, hash.into()), ..claim };
        let hash = U256::from_be_bytes(claim.signed.1.0);
        let pair = [hash.add_mod(U256::ONE, N), hash.add_mod(N - U256::ONE, N)].map(with_hash);
        prop_assert!(!all_hold(pair.iter()));
    }
}
