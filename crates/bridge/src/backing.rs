//! Whether a genesis holds only what the portal backs. An attester signs nothing for one that does not.

use crate::{
    BRIDGE, COIN, Deployment, Error, HOME, Imports, Result, Version,
    abi::{Bridge, Message, Portal},
    contract::Contract,
    quorum::ATTESTERS,
    rpc::decode_returns,
};
use alloy_eips::BlockNumberOrTag::Latest;
use alloy_primitives::{Address, B256, U256, b256, keccak256};
use alloy_sol_types::{SolCall, SolValue};
use flotilla_machine::proxy_of;
use flotilla_protocol::{
    Account, Chain, ChainSet, Key, MAX_CHAINS, Params, Value,
    genesis::{CREATE2_FACTORY, Genesis, GenesisAccount},
};
use serde_json::json;
use std::{collections::HashSet, sync::OnceLock};

/// The bridge's code as each release builds it, with zero for the portal's address.
const BRIDGE_CODES: [B256; 3] = [
    b256!("0xc5f907a2df786b121cd18e7a345374dfb2db96bf9dc9ef7e354822518e45edab"),
    b256!("0xa9186df9ea4cff08f76c2a8cd8537b2e0e90a77e919c0891f4eab9c4afbfa14f"),
    b256!("0xaa2dcadf0c0eed272b6fc55b7f21b3bc1df559647eb24b0d2c289f2bed5c2533"),
];
/// The hash of a wrapped token's code, which anyone can deploy at the token's address on any EVM chain.
pub(crate) const WRAPPED_CODE: B256 =
    b256!("0x51a1384a828e6b96f353233d353355f0579ad0dd253054c6aff679ce505069a8");
const QUEUE_HASH_SLOT: U256 = U256::from_limbs([2, 0, 0, 0]);
const MAINNET: u64 = 1;

#[derive(Debug, thiserror::Error)]
pub enum Unbacked {
    #[error("the balances on all chains add up to {coin} wei, but the portal backs only {backed}")]
    Coin { coin: U256, backed: U256 },
    #[error("a test network's coin is unbacked, so its portal cannot be on Ethereum's main network")]
    TestNetwork,
    #[error("the bridge's code is not one that a release builds: its hash is {0}")]
    Code(B256),
    #[error(
        "chain {0} was imported, and this attester has not seen its dump: run `flotilla bridge check-import`"
    )]
    Unchecked(Chain),
    #[error(
        "chain 1's import has an account at the bridge's address, {BRIDGE}. Import it again --without that"
    )]
    Occupied,
    #[error(
        "chain {0}'s import has a wrapped token, whose first deposit would stop all checkpoints. Import it again \
         --without each account whose codeHash is {WRAPPED_CODE}"
    )]
    Wrapped(Chain),
    #[error(
        "chain {0}'s import has an account with no code at {CREATE2_FACTORY}, so no token could be deposited there. \
         Import it again --without that"
    )]
    NoFactory(Chain),
    #[error("genesis gives the bridge storage that its constructor does not")]
    Storage,
    #[error("genesis has a contract at the bridge's proxy, which could mint any token")]
    Proxy,
    #[error("genesis has a contract at the wrapped address of token {0}, so nothing backs its balances")]
    Token(Address),
}

/// What matters of a genesis.
pub struct Backing {
    /// Besides the reserve. A test network's is not counted.
    coin: Option<U256>,
    imports: Option<Imports>,
    bridge: Contract,
    proxy: Address,
    /// All that are listed with code or a nonce, on any chain, but wrapped tokens with no storage.
    contracts: HashSet<Address>,
    has_passed: OnceLock<()>,
}

impl Backing {
    /// # Panics
    /// Unless `imports` has just the chains that genesis imports.
    pub fn of(genesis: &Genesis, params: &Params, is_test_network: bool, imports: Option<Imports>) -> Self {
        assert!(imports.iter().flat_map(|imports| &imports.chains).eq(&genesis.imported));
        let supplies = genesis.imported.values().map(|imported| imported.supply);
        let (mut coin, mut contracts) = (supplies.fold(U256::ZERO, U256::saturating_add), HashSet::new());
        for chain in params.all_chains().iter() {
            let is_empty_token =
                |it: &GenesisAccount| it.storage.is_empty() && keccak256(&it.code) == WRAPPED_CODE;
            let empty_tokens: HashSet<_> = genesis
                .listed(chain)
                .filter(|(_, it)| is_empty_token(it))
                .map(|(address, _)| *address)
                .collect();
            for (key, value) in genesis.state(chain) {
                if let Key::Account(address) = key
                    && (chain, address) != (HOME, BRIDGE)
                {
                    coin = coin.saturating_add(value.as_account().balance);
                    contracts
                        .extend((is_contract(&value) && !empty_tokens.contains(&address)).then_some(address));
                }
            }
        }
        Self {
            coin: (!is_test_network).then_some(coin),
            imports,
            bridge: Contract::of(genesis, params),
            proxy: proxy_of(HOME, BRIDGE, params.chain_ids),
            contracts,
            has_passed: OnceLock::new(),
        }
    }

    /// For a genesis that can still be changed.
    pub fn check_new(&self, deployment: &Deployment) -> Result<()> {
        self.imports.iter().try_for_each(Imports::check_usable)?;
        self.check(deployment)
    }

    /// All but tokens, whose wrapped addresses look like any other until they are deposited.
    pub fn check(&self, deployment: &Deployment) -> Result<()> {
        if self.has_passed.get().is_some() {
            return Ok(());
        }
        if let Some(imports) = &self.imports {
            imports.check_dumps()?;
            if imports.has(ChainSet::only(HOME), BRIDGE, |account| *account != Value::Absent)? {
                Err(Unbacked::Occupied)?;
            }
        }
        let (ethereum, portal) = (&deployment.ethereum, deployment.config.portal);
        match (self.coin, deployment.genesis_coin()?) {
            (Some(coin), backed) if coin > backed => Err(Unbacked::Coin { coin, backed })?,
            (None, _) if ethereum.number("eth_chainId", json!([]))? == MAINNET => Err(Unbacked::TestNetwork)?,
            _ if self.has_contract(self.proxy)? => Err(Unbacked::Proxy)?,
            _ => {}
        }
        let code = hash_without(&self.bridge.account.code, portal);
        if !BRIDGE_CODES.contains(&code) {
            Err(Unbacked::Code(code))?;
        }
        for (slot, word) in &self.bridge.account.storage {
            let is_right = match *slot {
                QUEUE_HASH_SLOT => B256::from(*word) == deployment.id()?,
                _ => *word == U256::ONE && names_first_attester(deployment, *slot)?,
            };
            if !is_right {
                Err(Unbacked::Storage)?;
            }
        }
        self.has_passed.get_or_init(|| ());
        Ok(())
    }

    /// The portal pays no token before a checkpoint has its first deposit, so refusing that one protects all deposits.
    pub(crate) fn check_tokens(&self, messages: &[Message]) -> Result<()> {
        let tokens: HashSet<_> =
            messages.iter().map(|message| message.token).filter(|it| *it != COIN).collect();
        for token in tokens {
            let output = self
                .bridge
                .call(Bridge::wrappedCall { token }.abi_encode().into(), |_| Err(Error::NoAnswer))?;
            if self.has_contract(decode_returns::<Bridge::wrappedCall>(&output)?)? {
                Err(Unbacked::Token(token))?;
            }
        }
        Ok(())
    }

    fn has_contract(&self, address: Address) -> Result<bool> {
        let is_imported = |imports: &Imports| imports.has(ChainSet::first(MAX_CHAINS), address, is_contract);
        Ok(self.contracts.contains(&address) || self.imports.as_ref().map_or(Ok(false), is_imported)?)
    }
}

/// No other account can have storage.
fn is_contract(account: &Value) -> bool {
    let Account { nonce, code_hash, .. } = account.as_account();
    nonce > 0 || code_hash.is_some()
}

/// Whether this is the place, in the bridge's `isAttester`, of an attester that the portal began with.
fn names_first_attester(deployment: &Deployment, slot: U256) -> Result<bool> {
    if deployment.config.version < Version::V3 {
        // Its attesters never change, and both contracts store them alike.
        let request = json!([deployment.config.portal, slot, Latest]);
        return Ok(deployment.ethereum.request::<U256>("eth_getStorageAt", request)? == U256::ONE);
    }
    for place in 0..ATTESTERS {
        let attester = deployment.portal(Portal::firstAttestersCall { place: U256::from(place) })?;
        if keccak256((attester, U256::ZERO).abi_encode()) == B256::from(slot) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn hash_without(code: &[u8], portal: Address) -> B256 {
    let mut blanked = code.to_vec();
    for (start, found) in code.windows(portal.len()).enumerate().filter(|(_, found)| **found == portal[..]) {
        blanked[start..][..found.len()].fill(0);
    }
    keccak256(blanked)
}
