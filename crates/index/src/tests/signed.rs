//! Someone who lacks the indexer's key writes to the index.

use super::*;
use crate::sorted;
use alloy_primitives::{Signature, U256};
use flotilla_gateway::Payment;
use secp256k1::{Message, SecretKey, ecdsa::RecoverableSignature};

fn signing(dir: &tempfile::TempDir, key: u8) -> Arc<Index> {
    let key = SecretKey::from_secret_bytes([key; 32]).unwrap();
    let sign = move |digest: B256| {
        let signature = RecoverableSignature::sign_ecdsa_recoverable(Message::from_digest(digest.0), &key);
        let (parity, bytes) = signature.serialize_compact();
        Signature::from_bytes_and_parity(&bytes, u8::from(parity) == 1)
    };
    Arc::into_inner(open(&format!("file://{}", dir.path().display()))).unwrap().signing(sign).into()
}

#[test]
fn an_entry_or_a_run_counts_only_with_the_indexers_signature() {
    let ((dir, keyless), mut story) = (directory(), Story::new(7));
    let (index, stranger) = (signing(&dir, 1), signing(&dir, 2));
    story.grow(18).write(&index, 1..=18);
    merge(&index, 18, None).unwrap();
    story.is_served(&keyless, 5);

    // The run hides a slot's transactions.
    let mut forged = story.clone();
    forged.slots[2].1 = Rows::default();
    forged.write(&stranger, 1..=18);
    merge(&stranger, 18, None).unwrap();
    story.write(&index, 1..=18);
    story.is_served(&index, 20);

    let (origin, rows) = story.slots[17].clone();
    let (chain, from, to) = (story.chain(), Address::ZERO, Address::repeat_byte(1));
    let payment = Payment { chain, transaction: word(1), index: 0, token: None, from, to, value: U256::MAX };
    for writer in [&keyless, &stranger] {
        writer.put_slot(origin, &[payment], rows.clone()).unwrap();
        assert!(matches!(index.entry(18), Err(Error::Unsigned(1_018))));
    }
}

#[test]
fn a_file_that_only_claims_the_signed_rows_is_damaged_and_other_bytes_for_them_are_not() {
    let ((dir, _), mut story) = (directory(), Story::new(8));
    let index = signing(&dir, 1);
    story.grow(1).write(&index, 1..=1);
    let (mut rows, mut run) = (story.slots[0].1.transactions.clone(), index.entry(1).unwrap().into_run());
    rows.sort();
    let file = &mut run.files.get_mut("transactions").unwrap()[0];
    let forged = sorted::sealed(sorted::plain(&rows[1..], &params()).unwrap(), file.rows).unwrap().0;
    file.tail_hash = Some(B256::ZERO);
    index.check(&run).unwrap();
    std::fs::write(dir.path().join("index/v1/transactions/00000000/000000000001.parquet"), forged).unwrap();
    assert!(matches!(index.check(&index.entry(1).unwrap().into_run()), Err(Error::Damaged(_))));
}

#[test]
fn an_unsigned_index_is_served_once_it_is_adopted() {
    let ((dir, keyless), mut story) = (directory(), Story::new(9));
    story.grow(40).write(&keyless, 1..=40);
    merge(&keyless, 40, None).unwrap();
    let index = signing(&dir, 1);
    assert!(index.entry(40).is_err());
    assert_eq!([index.adopt().unwrap(), index.adopt().unwrap()], [42, 0]);
    story.is_served(&index, 20);
}
