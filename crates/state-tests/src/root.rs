//! Ethereum's own commitments to state and logs, which only these tests use.

use alloy_primitives::{Address, B256, U256, keccak256};
use alloy_trie::{
    TrieAccount,
    root::{state_root_unhashed, storage_root_unhashed},
};
use flotilla_machine::MemoryState;
use flotilla_protocol::{Account, Key, Log};
use std::collections::BTreeMap;

pub fn state_root(state: &MemoryState) -> B256 {
    let mut accounts = BTreeMap::<Address, (Account, Vec<(B256, U256)>)>::new();
    for (_, key, value) in state.iter() {
        match *key {
            Key::Account(address) => accounts.entry(address).or_default().0 = value.as_account(),
            Key::Storage(address, slot) => {
                accounts.entry(address).or_default().1.push((slot.into(), value.as_word()))
            }
            Key::Code(_) => {}
        }
    }
    state_root_unhashed(accounts.into_iter().map(|(address, (account, storage))| {
        let (storage_root, code_hash) = (storage_root_unhashed(storage), account.evm_code_hash());
        (address, TrieAccount { nonce: account.nonce, balance: account.balance, storage_root, code_hash })
    }))
}

pub fn logs_hash<'a>(logs: impl Iterator<Item = &'a Log>) -> B256 {
    let convert =
        |log: &Log| alloy_primitives::Log::new_unchecked(log.address, log.topics.clone(), log.data.clone());
    keccak256(alloy_rlp::encode(Vec::from_iter(logs.map(convert))))
}
