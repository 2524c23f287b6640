//! What users, publishers and other chains' nodes have made.

use crate::{
    Target,
    cluster::RUNTIME,
    records::{EXPORT, FIXTURE},
};
use alloy_consensus::{SignableTransaction, TxEip1559};
use alloy_eips::{Encodable2718, eip2930::AccessListItem};
use alloy_primitives::{Address, B256, Signature};
use flotilla_exports::{Exports, Tip};
use flotilla_import::{Import, Limits, Progress};
use flotilla_protocol::{
    Chain, ChainIds, EXPIRY_ADDRESS, Key, NONCE_KEY_ADDRESS, SYSTEM_ADDRESS, Transaction, codec,
    naming_nonce_key,
};
use serde_json::json;
use std::{fs, path::PathBuf, sync::LazyLock};
use tempfile::{TempDir, tempdir};

const CHAIN: Chain = Chain::new(1).unwrap();

/// Exports of one slot, with that slot's file and its bytes.
static PUBLISHED: LazyLock<(Exports, PathBuf, Vec<u8>, TempDir)> = LazyLock::new(|| {
    let (dir, _runtime) = (tempdir().unwrap(), RUNTIME.enter());
    let exports = Exports::of(&format!("file://{}", dir.path().display()), None, FIXTURE.params.clone());
    let exports = exports.unwrap().signing(|_| Signature::test_signature());
    RUNTIME.block_on(exports.put(EXPORT.clone())).unwrap();
    let path = dir.path().join("exports/slots/000000000001");
    (exports, path.clone(), fs::read(path).unwrap(), dir)
});

fn without_hash(object: &[u8]) -> Vec<u8> {
    object.split_last_chunk::<32>().unwrap().0.into()
}

fn with_hash(input: &[u8]) -> Vec<u8> {
    [input, &codec::hash_bytes(input)[..]].concat()
}

fn first_tip() -> Tip {
    Tip::genesis(&FIXTURE.params, EXPORT.trusted.roots.values().map(|roots| roots.before).collect())
}

/// A published slot, less its hash. If an auditor passes the true record, it must reach the true roots.
pub const PUBLISHED_SLOT: Target = Target {
    name: "published-slot",
    seeds: || vec![without_hash(&PUBLISHED.2)],
    run: |input| {
        let (exports, path, ..) = &*PUBLISHED;
        fs::write(path, with_hash(input)).unwrap();
        let Ok(Some(export)) = RUNTIME.block_on(exports.get(1)) else { return false };
        let Ok(verified) = first_tip().verify(&export, |_, _| true) else { return false };
        assert!(verified.tip.header != EXPORT.record.header || verified.tip == Tip::claimed_by(&EXPORT));
        true
    },
};

/// An auditor's saved progress, less its hash.
pub const PROGRESS: Target = Target {
    name: "progress",
    seeds: || vec![without_hash(&first_tip().to_bytes(&FIXTURE.params))],
    run: |input| {
        Tip::from_bytes(&with_hash(input), &FIXTURE.params)
            .map(|tip| tip.verify(&EXPORT, |_, _| false).is_ok())
            .is_ok()
    },
};

/// Another chain's dump. How much of it is held in memory must not change what is imported.
pub const DUMP: Target = Target {
    name: "dump",
    seeds: || {
        let (user, contract) = (Address::repeat_byte(0x11), Address::repeat_byte(0x22));
        let storage = json!({"0x01": "0x02", "0x03": "0x04", B256::repeat_byte(5).to_string(): "ff"});
        let accounts = [
            json!({"address": user, "balance": "1000", "nonce": 1}),
            json!({"address": contract, "balance": "0x0", "nonce": "0x1", "code": "0x5f5f", "storage": storage}),
        ];
        let (root, listed) = (
            json!({"root": B256::ZERO}),
            json!({user.to_string(): accounts[0], contract.to_string(): accounts[1]}),
        );
        let whole = [json!({"root": B256::ZERO, "accounts": listed}), json!({"alloc": listed}), listed];
        let lines = format!("{root}\n{}\n{}\n", accounts[0], accounts[1]);
        whole.iter().map(ToString::to_string).chain([lines]).map(String::into_bytes).collect()
    },
    run: |input| {
        let (dir, progress) = (tempdir().unwrap(), &Progress::default());
        let import = |limits| {
            let (scratch, without) = (dir.path(), [].into());
            let import = Import {
                store: None,
                chain: CHAIN,
                block: 1,
                is_edited: true,
                without,
                scratch,
                limits,
                progress,
            };
            import.run(input).ok().map(|(hash, _)| hash)
        };
        let Some(manifest) = import(Limits::default()) else { return false };
        assert_eq!(import(Limits { held_slots: 2, ..Limits::default() }), Some(manifest));
        true
    },
};

/// A signed transaction's terms. It never counts in a key's sequence unless its access list names just that key.
pub const NONCE_KEY: Target = Target {
    name: "nonce-key",
    seeds: || {
        let expiry = AccessListItem { address: EXPIRY_ADDRESS, storage_keys: vec![B256::with_last_byte(9)] };
        let signed = |key: u8| {
            let access_list = vec![naming_nonce_key(B256::with_last_byte(key)), expiry.clone()].into();
            let (chain_id, to) = (CHAIN.id(ChainIds::TEST), Address::ZERO.into());
            let unsigned = TxEip1559 { chain_id, to, access_list, ..TxEip1559::default() };
            unsigned.into_signed(Signature::test_signature()).encoded_2718()
        };
        vec![signed(0), signed(1)]
    },
    run: |input| {
        let raw = input.to_vec().into();
        let Ok(transaction) = Transaction::with_signer(raw, Address::ZERO, ChainIds::TEST) else {
            return false;
        };
        let (sender, _) = (transaction.sender(), transaction.expires_at_ms());
        if sender.is_keyed() {
            let list = alloy_consensus::Transaction::access_list(&transaction.envelope).unwrap();
            assert!(
                list.iter()
                    .filter(|item| item.address == NONCE_KEY_ADDRESS)
                    .eq([&naming_nonce_key(sender.key)])
            );
            assert!(matches!(sender.nonce_leaf(), Key::Storage(SYSTEM_ADDRESS, _)));
        }
        transaction.nonce_key().is_ok()
    },
};
