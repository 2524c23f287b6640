//! Contracts that tools expect at fixed addresses.
//!
//! Elsewhere they get there by transactions with no chain id. Those have no home chain, so here they can run only
//! while a genesis is being made.

use crate::files;
use alloy_consensus::{Transaction as _, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::{Address, Bytes, TxKind, U64, U256, address};
use anyhow::{Context, Result, ensure};
use flotilla_machine::{Env, Machine, MemoryState, Status, Unsigned};
use flotilla_protocol::{
    Account, Chain, Key, Params, RecordHeader, Value,
    genesis::{Alloc, CREATE2_FACTORY, CREATE2_FACTORY_CODE, Genesis, GenesisAccount},
    recover_signer,
};
use serde::Deserialize;
use std::{collections::BTreeMap, path::Path};

/// It works as the usual CREATE2 factory does.
const SAFE_FACTORY: Address = address!("0x914d7Fec6aaC8cd542e72Bca78B30650d45643d7");
/// The project's own implementations, by their names in `contracts/genesis`.
const COMPILED: [(&str, Address); 2] = [
    ("Multicall", address!("0xcA11bde05977b3631167028862bE2a173976CA11")),
    ("Registry", address!("0x1820a4B7618BdE71Dce8cdc73aAB6C95905faD24")),
];

#[derive(Deserialize)]
pub struct Artifact {
    pub bytecode: Bytes,
}

/// Fills those of the usual addresses that the genesis leaves empty.
pub fn add_defaults(genesis: &mut Genesis, factory: Option<Bytes>) -> Result<()> {
    let artifacts: BTreeMap<String, Artifact> =
        serde_json::from_str(include_str!("../../../contracts/genesis/compiled.json"))?;
    let compiled = COMPILED.map(|(name, address)| (address, artifacts[name].bytecode.clone()));
    let factories =
        factory.map(|code| (CREATE2_FACTORY, code)).into_iter().chain([(SAFE_FACTORY, CREATE2_FACTORY_CODE)]);
    for (address, code) in compiled.into_iter().chain(factories) {
        genesis.alloc.entry(address).or_insert(GenesisAccount::contract(code));
    }
    Ok(())
}

/// Runs the signed creation in a file of hex on each chain, as if that were empty, and adds what it leaves.
pub fn deploy(genesis: &mut Genesis, params: &Params, path: &Path) -> Result<()> {
    let raw: Bytes = files::read_text(path)?.trim().parse().context("it is not hex")?;
    let signed = TxEnvelope::decode_2718_exact(&raw).context("it is not a signed transaction")?;
    ensure!(signed.chain_id().is_none() && signed.is_create(), "it is not a creation with no chain id");
    let from =
        recover_signer(signed.signature(), signed.signature_hash()).context("its signature is invalid")?;

    let create = |chain| {
        Ok((chain, create(params, chain, from, signed.nonce(), signed.value(), signed.input().clone())?))
    };
    let created: Vec<_> = params.all_chains().iter().map(create).collect::<Result<_>>()?;
    if created.iter().all(|(_, contracts)| *contracts == created[0].1) {
        genesis.alloc.extend(created[0].1.clone());
    } else {
        for (chain, contracts) in created {
            genesis.chain_alloc.entry(chain).or_default().extend(contracts);
        }
    }
    Ok(())
}

/// The contracts that a creation leaves on an empty chain.
pub fn create(
    params: &Params,
    chain: Chain,
    from: Address,
    nonce: u64,
    value: U256,
    input: Bytes,
) -> Result<Alloc> {
    let (env, mut state) = (Env::new(params, &RecordHeader::genesis(params).env), MemoryState::default());
    state.set(chain, Key::Account(from), Value::account(Account { nonce, ..Account::default() }));
    let call = Unsigned {
        from,
        value,
        access_list: Some(Default::default()),
        ..Unsigned::new(chain, TxKind::Create, input)
    };
    let outcome = Machine::new().call(&env, &state, &call)?;
    ensure!(outcome.status == Status::Success, "on chain {chain}: {}", outcome.status);
    state.commit(&outcome.access);
    Ok(contracts_of(&state, chain))
}

fn contracts_of(state: &MemoryState, chain: Chain) -> Alloc {
    let mut contracts = Alloc::new();
    for (_, key, value) in state.iter() {
        match (*key, value.as_account()) {
            (Key::Account(address), Account { nonce, code_hash: Some(hash), .. }) => {
                let contract = contracts.entry(address).or_default();
                (contract.nonce, contract.code) =
                    (U64::from(nonce), state.value(chain, &Key::Code(hash)).as_code());
            }
            (Key::Storage(address, slot), _) => {
                _ = contracts.entry(address).or_default().storage.insert(slot, value.as_word())
            }
            _ => {}
        }
    }
    contracts.retain(|_, contract| !contract.code.is_empty());
    contracts
}
