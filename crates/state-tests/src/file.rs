//! The JSON files of `GeneralStateTests`.

use crate::{CHAIN, Case, Exclusion};
use alloy_consensus::{TxEnvelope, TxType};
use alloy_eips::{Decodable2718, eip7840::BlobParams};
use alloy_primitives::{Address, B256, Bytes, U64, keccak256};
use flotilla_machine::{Env, MemoryState};
use flotilla_protocol::{
    ChainIds, ChainSet, Key, Transaction,
    genesis::{Alloc, Genesis, GenesisAccount},
};
use serde::Deserialize;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(transparent)]
    Folder(#[from] walkdir::Error),
    #[error("cannot read {}: {}", .0.display(), .1)]
    Read(PathBuf, std::io::Error),
    #[error("{} is not a state test: {}", .0.display(), .1)]
    Parse(PathBuf, serde_json::Error),
}

#[derive(Deserialize)]
struct Test {
    env: Block,
    pre: Alloc,
    transaction: Template,
    post: Forks,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Block {
    current_coinbase: Address,
    current_gas_limit: U64,
    current_number: U64,
    current_timestamp: U64,
    #[serde(default)]
    current_base_fee: U64,
    #[serde(default)]
    current_random: B256,
    #[serde(default)]
    current_excess_blob_gas: U64,
}

#[derive(Deserialize)]
struct Template {
    sender: Address,
}

#[derive(Deserialize)]
struct Forks {
    #[serde(default, rename = "Cancun")]
    cancun: Vec<Expectation>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Expectation {
    txbytes: Bytes,
    hash: B256,
    logs: B256,
    expect_exception: Option<String>,
}

/// Every JSON file in or under `folder`, in order.
pub fn find_files(folder: &Path) -> Result<Vec<PathBuf>, LoadError> {
    let entries = walkdir::WalkDir::new(folder).sort_by_file_name().into_iter();
    let mut paths =
        entries.map(|entry| entry.map(|entry| entry.into_path())).collect::<Result<Vec<_>, _>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
    Ok(paths)
}

/// A file's Cancun cases.
pub fn load(path: &Path) -> Result<Vec<Case>, LoadError> {
    let json = std::fs::read(path).map_err(|error| LoadError::Read(path.into(), error))?;
    let tests: BTreeMap<String, Test> =
        serde_json::from_slice(&json).map_err(|error| LoadError::Parse(path.into(), error))?;
    Ok(tests.iter().flat_map(|(name, test)| test.cases(name)).collect())
}

impl Test {
    fn cases(&self, name: &str) -> impl Iterator<Item = Case> {
        let (env, state) = (self.env.to_env(), Arc::new(self.state()));
        self.post.cancun.iter().enumerate().map(move |(index, expected)| Case {
            name: format!("{name}[{index}]"),
            env: env.clone(),
            state: state.clone(),
            transaction: self.decode(&expected.txbytes),
            exclusion: self.exclusion(&expected.txbytes),
            expects_refusal: expected.expect_exception.is_some(),
            state_root: expected.hash,
            logs_hash: expected.logs,
        })
    }

    /// The listed accounts, without the two that a network's genesis adds.
    fn state(&self) -> MemoryState {
        let mut state = MemoryState::default();
        for (key, value) in (Genesis { alloc: self.pre.clone(), ..Genesis::default() }).state(CHAIN) {
            if !matches!(key, Key::Account(address) if !self.pre.contains_key(&address)) {
                state.set(CHAIN, key, value);
            }
        }
        state
    }

    /// The tests are signed for Ethereum, or for no chain, so a gateway's decoder would refuse them.
    fn decode(&self, raw: &Bytes) -> Option<Transaction> {
        let envelope = TxEnvelope::decode_2718_exact(raw).ok()?;
        Some(Transaction {
            raw: raw.clone(),
            envelope,
            hash: keccak256(raw),
            signer: self.transaction.sender,
            home: CHAIN,
        })
    }

    fn exclusion(&self, raw: &Bytes) -> Option<Exclusion> {
        let blob_fee = BlobParams::cancun().calc_blob_fee(self.env.current_excess_blob_gas.to());
        let is_empty = |account: &GenesisAccount| {
            account.nonce.is_zero() && account.balance.is_zero() && account.code.is_empty()
        };
        if raw.first() == Some(&(TxType::Eip4844 as u8)) || blob_fee != 1 {
            Some(Exclusion::Blobs)
        } else {
            self.pre.values().any(is_empty).then_some(Exclusion::EmptyAccount)
        }
    }
}

impl Block {
    fn to_env(&self) -> Env {
        Env {
            chains: ChainSet::only(CHAIN),
            number: self.current_number.to(),
            rules: flotilla_protocol::Rules::NEWEST,
            timestamp: self.current_timestamp.to(),
            prevrandao: self.current_random,
            coinbase: self.current_coinbase,
            base_fee: self.current_base_fee.to(),
            burns_base_fee: true,
            gas_limit: self.current_gas_limit.to(),
            chain_ids: ChainIds { base: 0 },
            key_start: flotilla_protocol::KeyStart::Zero,
            always_tips: true,
            // The tests' convention.
            overridden_code: Default::default(),
            ancestor_hash: Arc::new(|_, number| keccak256(number.to_string())),
        }
    }
}
