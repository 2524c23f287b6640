//! Batches against libsecp256k1's recovery, one signature at a time.

use super::{
    LEAST_IN_BATCH, Signers,
    batch::{Signed, all_hold},
    check_claims,
};
use crate::Fault;
use alloy_primitives::{B256, Signature, U256};
use ark_ff::PrimeField;
use ark_secp256k1::{Fq, Fr};
use flotilla_load::{Population, Traffic, Workload};
use flotilla_protocol::{Refusal, Transaction, recover_key};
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
fn true_signature() -> impl Strategy<Value = Signed> {
    let first_that_recovers = |(r, s, v, hash): (U256, U256, bool, U256)| {
        let (s, hash) = (s.reduce_mod((N >> 1) + U256::ONE).max(U256::ONE), B256::from(hash));
        let signature = |step: u64| Signature::new(r.reduce_mod(N).add_mod(U256::from(step), N), s, v);
        let signed = |signature| Some(Signed { signature, hash, key: recover_key(&signature, hash)? });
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
        let Signed { signature, hash, key } = at.get_mut(&mut batch);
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
        prop_assert_eq!(all_hold(batch.iter()), batch.iter().all(Signed::holds));
    }

    #[test]
    fn errors_that_would_cancel_in_a_plain_sum_are_found(signed in true_signature()) {
        let with_hash = |hash: U256| Signed { hash: hash.into(), ..signed };
        let hash = U256::from_be_bytes(signed.hash.0);
        let pair = [hash.add_mod(U256::ONE, N), hash.add_mod(N - U256::ONE, N)].map(with_hash);
        prop_assert!(!all_hold(pair.iter()));
    }
}

fn transactions(count: usize) -> Vec<Transaction> {
    let text = format!(
        "name = 'few'\nseed = 3\nchains = 2\nusers = 9\n\
         [[phase]]\nseconds = 2\nrate = {count}\nmix = [{{ kind = 'transfer', share = 1.0 }}]"
    );
    let workload = Workload::parse(&text).unwrap();
    let population = Population::of(&workload, false);
    let traffic = Traffic::new(workload, population).unwrap().lane(0, 1);
    traffic.take(count).map(|generated| Transaction::recover(generated.signed.raw).unwrap()).collect()
}

#[test]
fn a_transaction_that_names_another_known_signer_is_found_out() {
    for count in [LEAST_IN_BATCH / 2, LEAST_IN_BATCH * 2] {
        let (signers, mut claims, all) = (Signers::new(1 << 20), Vec::new(), transactions(count));
        for transaction in &all {
            let decoded = signers.decode(transaction.raw.clone(), transaction.signer, &mut claims);
            assert_eq!(decoded.as_ref(), Ok(transaction));
        }
        assert!(claims.len() >= count - 9);
        assert_eq!(check_claims(&claims), Ok(()));

        let forged = all.iter().find(|other| other.signer != all[0].signer).unwrap();
        signers.decode(forged.raw.clone(), all[0].signer, &mut claims).unwrap();
        let refused = Fault::Refused(forged.hash, Refusal::InvalidSender);
        assert_eq!(check_claims(&claims), Err(refused.on(forged.home)));
    }
}

#[test]
fn a_false_name_teaches_no_key() {
    let (signers, mut claims, all) = (Signers::new(1 << 20), Vec::new(), transactions(1));
    for _ in 0..2 {
        assert_eq!(signers.decode(all[0].raw.clone(), [7; 20].into(), &mut claims).as_ref(), Ok(&all[0]));
    }
    assert!(claims.is_empty());
}
