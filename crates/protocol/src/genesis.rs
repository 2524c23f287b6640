//! The state of slot 0.

use crate::{Account, Chain, ChainSet, Key, SYSTEM_ADDRESS, Shard, Value};
use alloy_primitives::{Address, B256, Bytes, U256, address, bytes, keccak256};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The version of a genesis file.
pub const GENESIS_VERSION: u32 = 1;

/// The system contract's code. The machine never runs it; it is there so that the account counts as a contract.
pub const SYSTEM_CODE: Bytes = bytes!("0xfe");

/// Where Foundry and other tools expect a CREATE2 factory.
pub const CREATE2_FACTORY: Address = address!("0x4e59b44847b379578588920cA78FbF26c0B4956C");

/// Takes a 32-byte salt followed by init code, and returns the new contract's 20-byte address.
///
/// ```text
/// n = calldatasize - 32; calldatacopy(0, 32, n); a = create2(callvalue, 0, n, calldataload(0))
/// if a == 0 { revert(0, 0) }; mstore(0, a); return(12, 20)
/// ```
pub const CREATE2_FACTORY_CODE: Bytes =
    bytes!("0x5f35602036038060205f375f34f5806015575f5ffd5b5f526014600cf3");

/// Genesis state that is produced on demand, because it may not fit in memory.
pub trait GenesisState: Send + Sync {
    /// How many chunks a chain's state comes in. Chunks can be produced in parallel, and no key is in two.
    fn chunks(&self, chain: Chain) -> usize;

    /// Gives `sink` each key of one chunk, once.
    fn produce(&self, chain: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value));

    /// Gives `sink` every key of a chain, on this thread.
    fn produce_all(&self, chain: Chain, sink: &mut dyn FnMut(Key, Value)) {
        (0..self.chunks(chain)).for_each(|chunk| self.produce(chain, chunk, sink));
    }

    /// The same keys as the chain's last chunks give, if a formula can give them in any order.
    fn filler(&self, _: Chain) -> Option<Filler> {
        None
    }

    /// The rest of an imported chain's state, which no chunk has. Only its code can be in both.
    fn imported(&self, _: Shard) -> Result<Option<ImportedLeaves>, Unreadable> {
        Ok(None)
    }
}

/// Why a genesis cannot be had for now. It never means that a key is absent.
pub type Unreadable = Box<dyn std::error::Error + Send + Sync>;

/// One shard's imported leaves. Their keys are not kept, only their paths.
pub struct ImportedLeaves {
    pub count: u64,
    pub bytes: u64,
    /// Lists of encoded leaves, all in order of path. It blocks.
    pub pieces: Box<dyn Iterator<Item = Result<bytes::Bytes, Unreadable>> + Send>,
}

/// Storage slots `0..slots` of one contract. A shard sorts these by number, without writing them out twice.
pub struct Filler {
    /// This chunk and all later ones hold the filler and nothing else.
    pub first_chunk: usize,
    pub address: Address,
    /// At most `2^32`.
    pub slots: u64,
    /// What a slot holds, which is never zero.
    pub word: Box<dyn Fn(u32) -> U256 + Send + Sync>,
}

impl Filler {
    #[inline]
    pub fn key(&self, slot: u32) -> Key {
        Key::Storage(self.address, U256::from(slot))
    }
}

/// The accounts that are listed one by one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct Genesis {
    pub version: u32,
    /// Accounts that every chain starts with.
    #[serde(default)]
    pub alloc: Alloc,
    /// Accounts by chain number. They replace accounts of `alloc` that have the same address.
    #[serde(default)]
    pub chain_alloc: BTreeMap<Chain, Alloc>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub imported: BTreeMap<Chain, ImportedChain>,
}

/// Another chain's state, which a chain starts with besides its listed accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct ImportedChain {
    pub block: u64,
    /// Ethereum's root of that state, before any account was left out.
    pub state_root: B256,
    /// The hash of the list of its objects' hashes.
    pub manifest: B256,
    pub supply: U256,
    pub left_out: Vec<Address>,
    /// It has its own accounts at these addresses, so the listed ones are not on this chain.
    pub replaces: BTreeSet<Address>,
}

/// Geth's `alloc`.
pub type Alloc = BTreeMap<Address, GenesisAccount>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GenesisAccount {
    pub balance: U256,
    pub nonce: alloy_primitives::U64,
    #[serde(skip_serializing_if = "<[u8]>::is_empty")]
    pub code: Bytes,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub storage: BTreeMap<U256, U256>,
}

impl GenesisAccount {
    pub fn contract(code: Bytes) -> Self {
        Self { nonce: alloy_primitives::U64::ONE, code, ..Self::default() }
    }

    fn code_hash(&self) -> Option<B256> {
        (!self.code.is_empty()).then(|| keccak256(&self.code))
    }
}

impl Default for Genesis {
    fn default() -> Self {
        Self {
            version: GENESIS_VERSION,
            alloc: Alloc::new(),
            chain_alloc: BTreeMap::new(),
            imported: BTreeMap::new(),
        }
    }
}

/// The machine tells a used address by its nonce or code, so it could not see that this one has storage.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("account {0} has `storage` but neither `code` nor a `nonce`")]
pub struct OrphanStorage(pub Address);

/// The listed and imported accounts of all chains together must have less than this. The other half of a balance's range is left
/// for generated accounts. Coins are only moved or burned, so no balance can then overflow.
pub const MAX_SUPPLY: U256 = U256::ONE.wrapping_shl(255);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the balances on all chains add up to 2^255 wei or more, so one could overflow: lower that of {0}")]
pub struct ExcessSupply(pub Richest);

/// What has the largest balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Richest {
    #[error("{0}")]
    Account(Address),
    #[error("chain {0}'s import")]
    Import(Chain),
}

impl Genesis {
    pub fn check_supply(&self, chains: ChainSet) -> Result<(), ExcessSupply> {
        let listed = || chains.iter().flat_map(|chain| self.listed(chain));
        let listed = || listed().map(|(address, account)| (account.balance, Richest::Account(*address)));
        let balances =
            || listed().chain(self.imported.iter().map(|(chain, it)| (it.supply, Richest::Import(*chain))));
        let supply = balances().fold(U256::ZERO, |sum, (balance, _)| sum.saturating_add(balance));
        balances()
            .max()
            .filter(|_| supply >= MAX_SUPPLY)
            .map_or(Ok(()), |(_, richest)| Err(ExcessSupply(richest)))
    }

    fn is_replaced(&self, chain: Chain, address: &Address) -> bool {
        self.imported.get(&chain).is_some_and(|imported| imported.replaces.contains(address))
    }

    pub fn listed(&self, chain: Chain) -> impl Iterator<Item = (&Address, &GenesisAccount)> {
        let own = self.chain_alloc.get(&chain);
        let shared =
            self.alloc.iter().filter(move |(address, _)| own.is_none_or(|own| !own.contains_key(*address)));
        shared.chain(own.into_iter().flatten()).filter(move |(address, _)| !self.is_replaced(chain, address))
    }

    pub fn validate(&self) -> Result<(), OrphanStorage> {
        let mut accounts = self.alloc.iter().chain(self.chain_alloc.values().flatten());
        let orphan =
            accounts.find(|(_, it)| !it.storage.is_empty() && it.code.is_empty() && it.nonce.is_zero());
        orphan.map_or(Ok(()), |(address, _)| Err(OrphanStorage(*address)))
    }

    /// A chain's listed accounts, with the CREATE2 factory and the system contract.
    pub fn state(&self, chain: Chain) -> BTreeMap<Key, Value> {
        let factory = GenesisAccount::contract(CREATE2_FACTORY_CODE);
        let system = GenesisAccount::contract(SYSTEM_CODE);
        let mut accounts = BTreeMap::from([(&CREATE2_FACTORY, &factory)]);
        accounts.retain(|address, _| !self.is_replaced(chain, address));
        accounts.extend(self.listed(chain));
        accounts.insert(&SYSTEM_ADDRESS, &system);

        let mut state = BTreeMap::new();
        for (&address, listed) in accounts {
            let code_hash = listed.code_hash();
            let account = Account { nonce: listed.nonce.to(), balance: listed.balance, code_hash };
            state.insert(Key::Account(address), Value::account(account));
            state.extend(code_hash.map(|hash| (Key::Code(hash), Value::Code(listed.code.clone()))));
            for (&slot, &word) in &listed.storage {
                state.insert(Key::Storage(address, slot), Value::word(word));
            }
        }
        state.retain(|_, value| *value != Value::Absent);
        state
    }
}

impl GenesisState for Genesis {
    fn chunks(&self, _: Chain) -> usize {
        1
    }

    fn produce(&self, chain: Chain, _: usize, sink: &mut dyn FnMut(Key, Value)) {
        self.state(chain).into_iter().for_each(|(key, value)| sink(key, value));
    }

    fn imported(&self, Shard { chain, .. }: Shard) -> Result<Option<ImportedLeaves>, Unreadable> {
        if self.imported.contains_key(&chain) {
            return Err(format!(
                "chain {chain}'s genesis was imported, and this does not read imported state"
            )
            .into());
        }
        Ok(None)
    }
}
