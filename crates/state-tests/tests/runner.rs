//! The runner's verdicts and exit code, on a case small enough to work out by hand.

use alloy_consensus::{SignableTransaction, TxEnvelope, TxLegacy};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Signature, U256, keccak256};
use alloy_trie::{TrieAccount, root::state_root_unhashed};
use serde_json::json;
use std::process::Command;

const SENDER: Address = Address::repeat_byte(0xaa);
const RECIPIENT: Address = Address::repeat_byte(0xbb);

/// Runs a free transfer of 3 wei, expecting the recipient to end with `received`.
fn run_transfer(received: u64) -> (Option<i32>, String) {
    let transfer =
        TxLegacy { gas_limit: 21_000, to: RECIPIENT.into(), value: U256::from(3), ..Default::default() };
    let raw = TxEnvelope::from(transfer.into_signed(Signature::test_signature())).encoded_2718();
    let account =
        |nonce, balance: u64| TrieAccount { nonce, balance: U256::from(balance), ..Default::default() };
    let root = state_root_unhashed([(SENDER, account(1, 7)), (RECIPIENT, account(0, received))]);
    let test = json!({"transfer": {
        "env": {"currentCoinbase": Address::ZERO, "currentGasLimit": "0xffff", "currentNumber": "0x01",
                "currentTimestamp": "0x01", "currentRandom": B256::ZERO},
        "pre": {SENDER.to_string(): {"balance": "0x0a"}},
        "transaction": {"sender": SENDER},
        "post": {"Cancun": [{"txbytes": Bytes::from(raw), "hash": root, "logs": keccak256([0xc0])}]},
    }});
    run_on(Some(&test.to_string()))
}

fn run_on(file: Option<&str>) -> (Option<i32>, String) {
    let folder = tempfile::tempdir().unwrap();
    file.inspect(|text| std::fs::write(folder.path().join("test.json"), text).unwrap());
    let output = Command::new(env!("CARGO_BIN_EXE_state-tests")).arg(folder.path()).output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap().lines().last().unwrap_or("").into())
}

#[test]
fn the_right_root_passes_and_a_wrong_one_fails() {
    assert_eq!(run_transfer(3), (Some(0), "1 passed, 0 failed".into()));
    assert_eq!(run_transfer(4), (Some(1), "0 passed, 1 failed".into()));
}

#[test]
fn a_broken_file_or_an_empty_folder_is_not_a_pass() {
    assert_eq!(run_on(Some("{")), (Some(1), "0 passed, 1 failed".into()));
    assert_eq!(run_on(None).0, Some(1));
}
