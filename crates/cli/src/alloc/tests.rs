use super::*;
use alloy_consensus::EMPTY_ROOT_HASH;
use alloy_primitives::b256;
use flotilla_load::dev_accounts;
use flotilla_machine::{COIN_LOG_ADDRESS, proxy};
use serde_json::{Value, json};

const HOLDER: Address = Address::repeat_byte(0x11);
/// Ethereum's root of storage that has only 0x2a in slot 1.
const ROOT: B256 = b256!("0xfcbdb9e7191a6bc6efbe2e1903a50bd3c79312366db1e46acf7e94788c2b4c3e");

fn parse(file: &Value) -> Result<Alloc> {
    super::parse(&serde_json::value::to_raw_value(file)?).map(|(accounts, _)| accounts)
}

fn account(fields: serde_json::Value) -> Result<GenesisAccount> {
    Ok(parse(&json!({HOLDER.to_string(): fields}))?[&HOLDER].clone())
}

#[test]
fn without_a_prefix_storage_is_hex_and_a_balance_is_decimal() {
    let storage = json!({format!("{:064x}", 0x10): format!("{:064x}", 0x20), "0x01": "ff"});
    let read = account(json!({"balance": "10", "nonce": 1, "storage": storage})).unwrap();
    assert_eq!(read.balance, U256::from(10));
    let expected = [(0x10, 0x20), (1, 0xff)].map(|(slot, word)| (U256::from(slot), U256::from(word)));
    assert_eq!(read.storage, expected.into());
}

#[test]
fn storage_that_could_be_decimal_is_refused_unless_a_root_confirms_it() {
    for storage in [json!({"10": "0x1"}), json!({"0x1": "1000000"}), json!({"0x1": "1e18"})] {
        let error = account(json!({"nonce": 1, "storage": storage})).unwrap_err().to_string();
        assert!(error.contains(&format!("{HOLDER}.storage")) && error.contains("decimal or hex"), "{error}");
    }
    let root = storage_root_unhashed([(B256::with_last_byte(1), U256::from(0x64))]);
    let dumped = account(json!({"nonce": 1, "root": root, "storage": {"0x01": "64"}})).unwrap();
    assert_eq!(dumped.storage[&U256::ONE], U256::from(0x64));
}

#[test]
fn an_address_in_mixed_case_needs_its_checksum() {
    let right = Address::repeat_byte(0xab).to_string();
    for text in [&right, &right[2..], &right.to_lowercase(), &right[2..].to_uppercase()] {
        assert!(parse(&json!({text: {}})).is_ok(), "{text}");
    }
    let typed = format!("{}1", &right[..41]);
    for text in [&typed, &typed[2..]] {
        let error = parse(&json!({text: {}})).unwrap_err().to_string();
        assert!(error.contains(&format!("{text} has a wrong checksum")), "{error}");
    }
}

/// Whether a new network takes the account. A refusal must name it.
fn takes(address: Address, fields: Value, is_test_network: bool) -> bool {
    let file = tempfile::NamedTempFile::new().unwrap();
    serde_json::to_writer(&file, &json!({address.to_string(): fields})).unwrap();
    let added =
        add(&mut Genesis::default(), file.path().to_str().unwrap(), &Params::default(), is_test_network);
    added.inspect_err(|error| assert!(format!("{error:#}").contains(&address.to_string()))).is_ok()
}

#[test]
fn only_a_test_network_funds_public_keys() {
    let (public, funds) = (dev_accounts()[9].address, || json!({"balance": "1"}));
    assert!(takes(public, funds(), true) && takes(HOLDER, funds(), false));
    assert!(!takes(public, funds(), false));
    // Hardhat's last, Besu's first, and that of the key 1.
    for public in [
        "8626f6940e2eb28930efb4cef49b2d1f2c9c1199",
        "fe3b557e8fb62b89f4916b721be55ceb828dbd73",
        "7e5f4552091a69125d5dfcb7b8c2659029395bdf",
    ] {
        assert!(!takes(public.parse().unwrap(), funds(), false), "{public}");
    }
}

#[test]
fn no_code_passes_for_the_coin_logger_or_for_another_addresss_proxy() {
    let (ids, chain) = (Params::default().chain_ids, "2".parse().unwrap());
    let proxy = || json!({"nonce": 1, "code": proxy::code(chain, HOLDER, ids)});
    assert!(takes(proxy::proxy_of(chain, HOLDER, ids), proxy(), true));
    assert!(!takes(HOLDER, proxy(), true));
    assert!(!takes(COIN_LOG_ADDRESS, json!({"code": "0x00"}), true));
}

#[test]
fn other_clients_notes_and_nulls_are_skipped() {
    let read = account(json!({"balance": "0x10", "secretKey": "0x01", "comment": "", "code": null})).unwrap();
    assert_eq!(read, GenesisAccount { balance: U256::from(16), ..GenesisAccount::default() });
}

#[test]
fn what_would_be_dropped_is_refused() {
    let misspelt = account(json!({"balanse": "0x10"})).unwrap_err();
    assert!(misspelt.to_string().contains("unknown field `balanse`"), "{misspelt}");
    let system = parse(&json!({SYSTEM_ADDRESS.to_string(): {"balance": "1"}})).unwrap_err();
    assert!(system.to_string().contains("the system contract's address"), "{system}");
}

#[test]
fn a_networks_own_genesis_is_read_if_no_chain_has_accounts_of_its_own() {
    let file = json!({"alloc": {HOLDER.to_string(): {"balance": "1"}}, "chainAlloc": {"1": {}, "2": {}}});
    assert_eq!(parse(&file).unwrap().len(), 1);
}

#[test]
fn a_balance_that_is_blank_or_inexact_is_refused() {
    let balance = |json: &str| account(json!({"balance": json.parse::<Value>().unwrap()}));
    for (json, advice) in [
        (r#""""#, "not a decimal or 0x hex number"),
        (r#""0x""#, "not a decimal or 0x hex number"),
        (r#""1e18""#, "not a decimal or 0x hex number"),
        ("100000000000000000001", "in quotes"),
        ("-1", "in quotes"),
    ] {
        let error = balance(json).unwrap_err().to_string();
        assert!(error.contains(".balance") && error.contains(advice), "{json}: {error}");
    }
    assert_eq!(balance(r#""100000000000000000001""#).unwrap().balance, U256::from(10u128.pow(20) + 1));
    assert_eq!(balance("18446744073709551615").unwrap().balance, U256::from(u64::MAX));
}

#[test]
fn state_dumps_give_their_accounts() {
    let (code, slot) = (Bytes::from([0x5f]), B256::with_last_byte(1).to_string());
    let expected = GenesisAccount {
        balance: U256::from(16),
        nonce: U64::from(1),
        code: code.clone(),
        storage: [(U256::from(1), U256::from(0x2a))].into(),
    };
    let anvil =
        json!({"nonce": 1, "balance": "0x10", "code": code, "storage": {&slot: B256::with_last_byte(0x2a)}});
    let geth = json!({
        "nonce": 1, "balance": "16", "code": code, "storage": {&slot: "2a"},
        "root": ROOT, "codeHash": keccak256(&code), "address": HOLDER, "key": keccak256(HOLDER),
    });
    for fields in [anvil, geth] {
        let dump = json!({"block": {"number": "0x1"}, "accounts": {HOLDER.to_string(): fields}});
        assert_eq!(parse(&dump).unwrap(), [(HOLDER, expected.clone())].into());
    }
    assert!(account(json!({"balance": "1", "root": EMPTY_ROOT_HASH, "codeHash": keccak256([])})).is_ok());
}

#[test]
fn a_dump_that_lacks_an_account_is_refused_unless_its_root_is_removed() {
    let other = Address::repeat_byte(0x22);
    let whole = json!({HOLDER.to_string(): {"balance": "1"}, other.to_string(): {"balance": "2"}});
    let root = format!("{:x}", state_root(&parse(&whole).unwrap()));
    assert_eq!(parse(&json!({"root": root, "accounts": whole})).unwrap().len(), 2);
    let part = json!({HOLDER.to_string(): {"balance": "1"}});
    let error = parse(&json!({"root": root, "accounts": part})).unwrap_err().to_string();
    assert!(error.contains("state `root`"), "{error}");
    assert_eq!(parse(&json!({"accounts": part})).unwrap().len(), 1);
}

#[test]
fn a_dump_that_is_not_whole_is_refused() {
    for (file, cause) in [
        (json!({"accounts": {HOLDER.to_string(): {"codeHash": keccak256([0x5f])}}}), "dump the code too"),
        (json!({"accounts": {HOLDER.to_string(): {"root": B256::repeat_byte(1)}}}), "dump the storage too"),
        (json!({HOLDER.to_string(): {"root": ROOT, "storage": {"0x02": "0x2a"}}}), "dump the storage too"),
        (json!({"accounts": {}, "next": "AAE="}), "one page of several"),
        (json!({"accounts": {"pre(0x01)": {}}}), r#""pre(0x01)" is not an address"#),
        (json!({"alloc": {}, HOLDER.to_string(): {}}), "is beside `alloc`"),
        (json!({"alloc": {}, "0x11": {}}), "is beside `alloc`"),
        (json!({"alloc": {}, "Alloc": {}}), "is beside `alloc`"),
        (json!({"alloc": {}, "Accounts": {}}), "is beside `alloc`"),
        (json!({"alloc": {}, "chainAlloc": {"2": {HOLDER.to_string(): {}}}}), "as CHAIN=FILE"),
        (json!({"alloc": {}, "accounts": {}}), "duplicate field `alloc`"),
        (json!("0x1f8b08"), "expected a JSON object of accounts"),
    ] {
        let error = parse(&file).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn the_last_listing_wins_however_it_is_spelt() {
    let (holder, folder) = (Address::repeat_byte(0xab), tempfile::tempdir().unwrap());
    let last = r#"{"nonce": 3, "storage": {"0x1": "1", "0x01": "2", "0x1": "3"}}"#;
    let path = folder.path().join("alloc.json");
    let text =
        format!(r#"{{"{holder}": {{"nonce": 1}}, "{holder:#x}": {{"nonce": 2}}, "{holder}": {last}}}"#);
    std::fs::write(&path, text).unwrap();
    let mut genesis = Genesis::default();
    add(&mut genesis, path.to_str().unwrap(), &Params::default(), false).unwrap();
    let GenesisAccount { nonce, storage, .. } = &genesis.alloc[&holder];
    assert_eq!((nonce.to(), storage[&U256::ONE].to()), (3u8, 3u8));
}
