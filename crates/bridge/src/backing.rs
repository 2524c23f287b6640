//! Whether a genesis holds only what the portal backs. An attester signs nothing for one that does not.

use crate::{
    BRIDGE, COIN, Deployment, HOME, Result, Version,
    abi::{Bridge, Message, Portal},
    quorum::ATTESTERS,
};
use alloy_eips::BlockNumberOrTag::{Finalized, Latest};
use alloy_primitives::{Address, B256, U256, b256, keccak256};
use alloy_sol_types::SolValue;
use flotilla_machine::proxy_of;
use flotilla_protocol::{
    Key, Params,
    genesis::{Genesis, GenesisAccount},
};
use serde_json::json;
use std::{collections::HashSet, sync::OnceLock};

/// The bridge's code as each release builds it, with zero for the portal's address.
const BRIDGE_CODES: [B256; 3] = [
    b256!("0xc5f907a2df786b121cd18e7a345374dfb2db96bf9dc9ef7e354822518e45edab"),
    b256!("0xa9186df9ea4cff08f76c2a8cd8537b2e0e90a77e919c0891f4eab9c4afbfa14f"),
    b256!("0xaa2dcadf0c0eed272b6fc55b7f21b3bc1df559647eb24b0d2c289f2bed5c2533"),
];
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
    #[error("genesis has imported chains, whose coin and contracts an attester cannot check")]
    Imported,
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
    has_imports: bool,
    bridge: GenesisAccount,
    proxy: Address,
    /// All that have code or a nonce on any chain.
    contracts: HashSet<Address>,
    has_passed: OnceLock<()>,
}

impl Backing {
    pub fn of(genesis: &Genesis, params: &Params, is_test_network: bool) -> Self {
        let (mut coin, mut contracts) = (U256::ZERO, HashSet::new());
        for chain in params.all_chains().iter() {
            for (key, value) in genesis.state(chain) {
                if let Key::Account(address) = key
                    && (chain, address) != (HOME, BRIDGE)
                {
                    let account = value.as_account();
                    coin = coin.saturating_add(account.balance);
                    contracts.extend((account.nonce > 0 || account.code_hash.is_some()).then_some(address));
                }
            }
        }
        Self {
            coin: (!is_test_network).then_some(coin),
            has_imports: !genesis.imported.is_empty(),
            bridge: genesis
                .chain_alloc
                .get(&HOME)
                .and_then(|home| home.get(&BRIDGE))
                .cloned()
                .unwrap_or_default(),
            proxy: proxy_of(HOME, BRIDGE, params.chain_ids),
            contracts,
            has_passed: OnceLock::new(),
        }
    }

    /// All but tokens, whose wrapped addresses look like any other until they are deposited.
    pub fn check(&self, deployment: &Deployment) -> Result<()> {
        if self.has_passed.get().is_some() {
            return Ok(());
        }
        if self.has_imports {
            Err(Unbacked::Imported)?;
        }
        let (ethereum, portal) = (&deployment.ethereum, deployment.config.portal);
        match (self.coin, deployment.genesis_coin()?) {
            (Some(coin), backed) if coin > backed => Err(Unbacked::Coin { coin, backed })?,
            (None, _) if ethereum.number("eth_chainId", json!([]))? == MAINNET => Err(Unbacked::TestNetwork)?,
            _ if self.contracts.contains(&self.proxy) => Err(Unbacked::Proxy)?,
            _ => {}
        }
        let code = hash_without(&self.bridge.code, portal);
        if !BRIDGE_CODES.contains(&code) {
            Err(Unbacked::Code(code))?;
        }
        for (slot, word) in &self.bridge.storage {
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
    pub(crate) fn check_tokens(&self, deployment: &Deployment, messages: &[Message]) -> Result<()> {
        let tokens: HashSet<_> =
            messages.iter().map(|message| message.token).filter(|it| *it != COIN).collect();
        for token in tokens {
            // A follower that is behind, or has lost its gateway, has no latest block.
            let wrapped = deployment.home.read(BRIDGE, &Bridge::wrappedCall { token }, Finalized)?;
            if self.contracts.contains(&wrapped) {
                Err(Unbacked::Token(token))?;
            }
        }
        Ok(())
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Error};

    #[test]
    fn a_genesis_with_an_imported_chain_is_unbacked() {
        let chain = json!({
            "block": 1, "stateRoot": B256::ZERO, "manifest": B256::ZERO, "supply": "0x0", "leftOut": [], "replaces": [],
        });
        let imported = [(HOME, serde_json::from_value(chain).unwrap())].into();
        let backing = Backing::of(&Genesis { imported, ..Genesis::default() }, &Params::default(), false);
        let (ethereum, gateway, attesters) = Default::default();
        let config = Config { version: Version::NEWEST, portal: Address::ZERO, ethereum, gateway, attesters };
        assert!(matches!(backing.check(&Deployment::new(config)), Err(Error::Unbacked(Unbacked::Imported))));
    }
}
