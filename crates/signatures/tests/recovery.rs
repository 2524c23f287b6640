//! Batches against libsecp256k1, one signature at a time.

use alloy_consensus::{SignableTransaction, TxEip1559, TxEip2930, TxEip7702, TxEnvelope, TxLegacy};
use alloy_eips::Encodable2718;
use alloy_primitives::{B256, Signature, U256};
use ark_ec::AffineRepr;
use ark_ff::PrimeField;
use ark_secp256k1::{Affine, Fq};
use flotilla_protocol::{Chain, ChainIds, Transaction, recover_key};
use flotilla_signatures::{
    Signed, propose_keys, recover_keys, recover_signers,
    scalar::{ORDER, to_bytes, word},
};
use rayon::prelude::*;

/// Returns how many true signatures the lanes gave no key for.
fn compare(batch: &[Signed]) -> usize {
    let expected = Vec::from_iter(batch.iter().map(|(signature, hash)| recover_key(signature, *hash)));
    assert_eq!(recover_keys(batch), expected, "{batch:?}");
    let proposed = propose_keys(batch).into_iter().map(|key| key.map(to_bytes));
    proposed.zip(expected).filter(|(proposed, expected)| proposed != expected).count()
}

fn has_lanes() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

fn random_word() -> U256 {
    U256::from_limbs(rand::random())
}

/// Half of these name a point, and each of those is a true signature of some key.
fn random() -> Signed {
    (Signature::new(random_word(), random_word() >> 1, rand::random()), random_word().into())
}

#[test]
fn random_batches_of_every_size_need_no_fallback() {
    for size in 0..100 {
        let left = compare(&Vec::from_iter((0..size).map(|_| random())));
        assert!(left == 0 || size == 1 || !has_lanes(), "{left} of {size}");
    }
}

#[test]
fn the_edges_of_every_range_agree() {
    let (modulus, x) = (U256::from_limbs(Fq::MODULUS.0), word(Affine::generator().x));
    let powers = [52, 104, 128, 156, 208, 255].map(|bits| U256::ONE << bits);
    let centres = [U256::ZERO, ORDER >> 1, ORDER, modulus, modulus - ORDER].into_iter().chain(powers);
    let near = centres.flat_map(|centre| [centre - U256::ONE, centre, centre + U256::ONE]);
    let edges = Vec::from_iter(near.chain([U256::from(2), U256::from(3), x, ORDER - x]));
    edges.par_iter().for_each(|&r| {
        for (&s, v) in edges.iter().flat_map(|s| [(s, false), (s, true)]) {
            compare(&Vec::from_iter(edges.iter().map(|&hash| (Signature::new(r, s, v), hash.into()))));
        }
    });
}

/// With `R = ±G` and small scalars, a sum can meet the negative of its last term, and so give no key.
#[test]
fn exceptional_additions_fall_back_and_spare_the_other_lanes() {
    let x = word(Affine::generator().x);
    let times_x = |factor: u64| x.mul_mod(U256::from(factor), ORDER);
    let mut keyless = 0;
    for of_point in (1..8).chain(250..260) {
        let crafted = (0..8).flat_map(|of_generator| {
            let s = times_x(of_point).min(ORDER - times_x(of_point));
            [false, true].map(|v| (Signature::new(x, s, v), B256::from(times_x(of_generator))))
        });
        let batch = Vec::from_iter(crafted.flat_map(|crafted| [crafted, random()]));
        assert!(compare(&batch) == 0 || !has_lanes());
        keyless += recover_keys(&batch).iter().step_by(2).filter(|key| key.is_none()).count();
    }
    assert!(keyless > 0, "no addition was exceptional");
}

#[test]
fn every_type_of_transaction_has_its_signer() {
    let chain_id = Chain::new(7).unwrap().id(ChainIds::TEST);
    let mut transactions = Vec::new();
    for length in 0..100 {
        let (input, (signature, _)) = (|| vec![1; 3 * length].into(), random());
        let legacy = TxLegacy { chain_id: Some(chain_id), input: input(), ..Default::default() };
        let envelopes: [TxEnvelope; 4] = [
            legacy.into_signed(signature).into(),
            TxEip2930 { chain_id, input: input(), ..Default::default() }.into_signed(signature).into(),
            TxEip1559 { chain_id, input: input(), ..Default::default() }.into_signed(signature).into(),
            TxEip7702 { chain_id, input: input(), ..Default::default() }.into_signed(signature).into(),
        ];
        let decode = |envelope: TxEnvelope| {
            Transaction::with_signer(envelope.encoded_2718().into(), [7; 20].into(), ChainIds::TEST)
        };
        transactions.extend(envelopes.map(|envelope| decode(envelope).unwrap()));
    }
    let alone = |transaction: &Transaction| {
        Some(Transaction::recover(transaction.raw.clone(), ChainIds::TEST).ok()?.signer)
    };
    let expected = Vec::from_iter(transactions.iter().map(alone));
    assert!(expected.contains(&None) && expected.iter().any(Option::is_some));
    assert_eq!(recover_signers(&transactions), expected);
}
