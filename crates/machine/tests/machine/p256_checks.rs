//! Releases up to 0.3.0 checked P-256 signatures with the `p256` crate, and their records must replay.

use alloy_primitives::{U256, uint};
use p256::ecdsa::{Signature, VerifyingKey, signature::hazmat::PrehashVerifier};
use revm::precompile::secp256r1::verify_impl;

const ORDER: U256 = uint!(0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551_U256);
const PRIME: U256 = uint!(0xffffffff00000001000000000000000000000000ffffffffffffffffffffffff_U256);

fn was_valid(input: &[u8]) -> Option<()> {
    let key = VerifyingKey::from_sec1_bytes(&[&[4], &input[96..]].concat()).ok()?;
    key.verify_prehash(&input[..32], &Signature::from_slice(&input[32..96]).ok()?).ok()
}

/// Adds the key that makes them valid. From `id` 2 on, `r` is a coordinate that was reduced by the order.
fn with_key(hash_r_s: [[u8; 32]; 3], id: u8) -> Option<Vec<u8>> {
    let signature = Signature::from_slice(hash_r_s[1..].as_flattened()).ok()?;
    let key = VerifyingKey::recover_from_prehash(&hash_r_s[0], &signature, id.try_into().ok()?).ok()?;
    Some([hash_r_s.as_flattened(), &key.to_encoded_point(false).as_bytes()[1..]].concat())
}

#[test]
fn both_libraries_agree_at_the_edges_of_every_field() {
    let [zero, one, five] = [0, 1, 5].map(U256::from);
    let edges = [zero, one, U256::from(3), five, ORDER / five, ORDER - one, ORDER, PRIME, U256::MAX];
    let (edges, mut valid) = (edges.map(|edge| edge.to_be_bytes::<32>()), [0; 4]);
    for case in (0..4 * edges.len().pow(3)).step_by(5) {
        let words = [1, 9, 81].map(|unit| edges[case / 4 / unit % edges.len()]);
        let Some(input) = with_key(words, case as u8 % 4) else { continue };
        assert!(verify_impl(&input) && was_valid(&input).is_some(), "{case}");
        valid[case % 4] += 1;
        for (field, edge) in (0..5).flat_map(|field| edges.map(|edge| (field, edge))) {
            let mut changed = input.clone();
            changed[32 * field..][..32].copy_from_slice(&edge);
            assert_eq!(verify_impl(&changed), was_valid(&changed).is_some(), "{case}, field {field}");
        }
    }
    assert!(valid.iter().all(|count| *count > 0), "{valid:?}");
}
