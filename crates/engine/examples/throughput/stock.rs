//! The yardstick: revm as its crate ships it, with its own handler and its own database in memory.

use crate::market::Market;
use alloy_consensus::Transaction as _;
use flotilla_protocol::{Batch, Chain, Included, Key, SlotEnv, StateReader, Transaction, Value};
use revm::{
    Context, ExecuteCommitEvm, MainBuilder, MainContext,
    bytecode::Bytecode,
    context::{CfgEnv, TxEnv},
    database::InMemoryDB,
    primitives::{U256, hardfork::SpecId},
    state::AccountInfo,
};
use std::time::{Duration, Instant};

/// How long revm takes over the batches' transactions, from the market's state. It must agree on their gas and their
/// success. `None` if any crosses chains, which revm cannot do.
pub fn time(market: &Market, frames: &[(&SlotEnv, &Batch)]) -> Option<Duration> {
    let all = || frames.iter().flat_map(|(slot, batch)| batch.transactions.iter().map(move |it| (*slot, it)));
    if all().any(|(_, included)| included.executed.context.declared.iter().count() > 1) {
        return None;
    }
    let mut time = Duration::ZERO;
    for chain in market.params.all_chains().iter() {
        let own = Vec::from_iter(all().filter(|(_, included)| included.transaction.home == chain));
        let mut evm = Context::mainnet()
            .with_db(database(market, chain, frames))
            .with_cfg(CfgEnv::new_with_spec(SpecId::OSAKA).with_chain_id(chain.id(market.params.chain_ids)))
            .modify_block_chained(|block| block.basefee = market.params.base_fee)
            .build_mainnet();
        let started = Instant::now();
        for (slot, Included { transaction, executed, .. }) in own {
            (evm.block.number, evm.block.timestamp) = (U256::from(slot.slot), U256::from(slot.timestamp));
            let result = evm.transact_commit(environment(transaction)).unwrap();
            assert_eq!(
                (result.tx_gas_used(), result.is_success()),
                (executed.gas_used, executed.context.success)
            );
        }
        time += started.elapsed();
    }
    Some(time)
}

/// It holds only the keys that the batches use, which favours revm.
fn database(market: &Market, chain: Chain, frames: &[(&SlotEnv, &Batch)]) -> InMemoryDB {
    let (state, mut database) = (market.state(), InMemoryDB::default());
    let get = |key: &Key| state.get(chain, key).unwrap();
    let used = frames.iter().filter_map(|(_, batch)| batch.changes.get(&chain)).flat_map(|it| it.keys());
    // Accounts sort before storage.
    for key in std::collections::BTreeSet::from_iter(used) {
        match (*key, get(key)) {
            (Key::Account(address), Value::Account(account)) => {
                let hash = account.evm_code_hash();
                let code = Bytecode::new_raw(get(&Key::Code(hash)).as_code());
                database.insert_account_info(
                    address,
                    AccountInfo::new(account.balance, account.nonce, hash, code),
                );
            }
            (Key::Storage(address, slot), Value::Word(word)) => {
                database.insert_account_storage(address, slot, word).unwrap()
            }
            _ => {}
        }
    }
    database
}

/// With no tip, since Flotilla charges none.
fn environment(Transaction { envelope, signer, .. }: &Transaction) -> TxEnv {
    TxEnv::builder()
        .tx_type(Some(2))
        .caller(*signer)
        .gas_limit(envelope.gas_limit())
        .max_fee_per_gas(envelope.max_fee_per_gas())
        .gas_priority_fee(Some(0))
        .kind(envelope.kind())
        .value(envelope.value())
        .data(envelope.input().clone())
        .nonce(envelope.nonce())
        .chain_id(envelope.chain_id())
        .access_list(envelope.access_list().cloned().unwrap_or_default())
        .build_fill()
}
