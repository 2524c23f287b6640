//! The listed part of genesis, made by running the contracts' constructors and adding liquidity.

use super::{
    MAX_GENERATORS, NATIVE_GRANT, Population, RESERVE, RIVALS, SHARE_GRANT, User, Users, site::Site,
};
use crate::{
    contracts::{self, Artifact, Contract, DEPLOYER, Market, V3_FEE, init_code},
    workload::{Mistake, Pool, Version},
};
use alloy_primitives::{
    Address, Bytes, U256,
    aliases::{I24, U24, U160},
};
use alloy_sol_types::{SolValue, sol};
use flotilla_protocol::{
    Chain,
    genesis::{Alloc, Genesis, GenesisAccount},
};
use rayon::prelude::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

sol! {
    function createPair(address a, address b);
    function createPool(address a, address b, uint24 fee);
    function initialize(uint160 sqrtPriceX96);
    function donate(int24 lower, int24 upper, uint128 liquidity);
    function admit(address router, address a, address b);
}

/// What each token issues to the deployer, who stocks the pools and the arbitrageur from it.
const SUPPLY: u128 = 10u128.pow(36);
/// Half-widths, in ticks, of a V3 pool's narrow positions. Each holds a fifth of the full-range liquidity.
const NARROW_POSITIONS: [i32; 6] = [60, 120, 300, 600, 1200, 3000];

#[derive(Debug, thiserror::Error)]
pub enum DeployError {
    #[error("{0}")]
    Population(#[from] Mistake),
    #[error("{}: {cause}; --uniswap must name a node_modules folder with @uniswap/v2-core, v2-periphery and v3-core", path.display())]
    Artifact { path: PathBuf, cause: String },
    #[error("--uniswap must be given if and only if the population uses Uniswap's pools")]
    Flavour,
    #[error("genesis failed at {step}: {cause}")]
    Failed { step: String, cause: String },
}

/// Uniswap's init code, from its npm packages.
pub struct Uniswap {
    v2_factory: Bytes,
    v2_router: Bytes,
    v3_factory: Bytes,
}

impl Uniswap {
    pub fn read(node_modules: &Path) -> Result<Self, DeployError> {
        let read = |file: &str| {
            let path = node_modules.join("@uniswap").join(file);
            let parsed = std::fs::read(&path).and_then(|json| Ok(serde_json::from_slice::<Artifact>(&json)?));
            parsed
                .map(|artifact| artifact.bytecode)
                .map_err(|error| DeployError::Artifact { path, cause: error.to_string() })
        };
        Ok(Self {
            v2_factory: read("v2-core/build/UniswapV2Factory.json")?,
            v2_router: read("v2-periphery/build/UniswapV2Router02.json")?,
            v3_factory: read("v3-core/artifacts/contracts/UniswapV3Factory.sol/UniswapV3Factory.json")?,
        })
    }
}

impl Population {
    /// The contracts and their pools. The `funded` accounts get native coin, tokens and router allowances on
    /// every chain. Users and cold state come from [`Population::state`].
    pub fn genesis(&self, uniswap: Option<&Uniswap>, funded: &[Address]) -> Result<Genesis, DeployError> {
        self.validate()?;
        if uniswap.is_some() != self.uniswap {
            return Err(DeployError::Flavour);
        }
        let rivals = (0..RIVALS).map(|turn| self.rival(turn).address);
        let traders: Vec<Address> = rivals.chain(funded.iter().copied()).collect();
        let chains: Vec<Chain> = self.all_chains().iter().collect();
        let users = if self.own.needs_users() { Users::derive(self).all } else { Vec::new() };
        let build = |chain: Chain| Ok((chain, self.chain_alloc(chain, uniswap, &traders, &users)?));
        let mut chain_alloc: BTreeMap<Chain, Alloc> =
            chains.into_par_iter().map(build).collect::<Result<_, DeployError>>()?;

        let mut alloc = chain_alloc.values().next().cloned().unwrap_or_default();
        alloc.retain(|address, _| chain_alloc.values().all(|own| own.contains_key(address)));
        for own in chain_alloc.values_mut() {
            own.retain(|address, account| alloc.get(address) != Some(account));
        }
        let probers = (0..MAX_GENERATORS).map(|generator| self.prober(generator).address);
        let rich = GenesisAccount { balance: U256::from(NATIVE_GRANT), ..GenesisAccount::default() };
        alloc.extend(probers.chain(traders).map(|address| (address, rich.clone())));
        Ok(Genesis { alloc, chain_alloc, ..Genesis::default() })
    }

    fn chain_alloc(
        &self,
        chain: Chain,
        uniswap: Option<&Uniswap>,
        traders: &[Address],
        users: &[User],
    ) -> Result<Alloc, DeployError> {
        let pools = self.pools_on(chain);
        let mut site = Site::new(chain, self.chain_ids);
        site.deploy_services(uniswap)?;
        for token in pools.iter().map(|pool| pool.index + 1).chain([0]).collect::<BTreeSet<u8>>() {
            let operators = (SUPPLY, Contract::SwapDesk.address(), Contract::Payments.address());
            site.create(Contract::Token(token), init_code("Token"), operators.abi_encode())?;
            site.call(
                Contract::Token(token).address(),
                contracts::transferCall { to: Contract::Arbitrage.address(), amount: U256::from(SUPPLY / 2) },
            )?;
        }
        if let Some(uniswap) = uniswap.filter(|_| pools.iter().any(|pool| pool.version == Version::V3)) {
            site.create(Contract::V3Factory, &uniswap.v3_factory, Vec::new())?;
        }
        for pool in &pools {
            site.open_pool(pool, self.uniswap)?;
        }
        if !self.own.is_empty() {
            self.deploy_own(&mut site, users)?;
        }

        let mut alloc = site.into_alloc();
        let grants = self.grants(pools);
        for (token, slot, word) in traders.iter().flat_map(|trader| grants.slots(*trader)) {
            alloc.entry(token).or_default().storage.insert(slot, word);
        }
        Ok(alloc)
    }
}

impl Site {
    fn deploy_services(&mut self, uniswap: Option<&Uniswap>) -> Result<(), DeployError> {
        use Contract::*;
        let factory = PoolFactory.address();
        if let Some(uniswap) = uniswap {
            self.create(PoolFactory, &uniswap.v2_factory, DEPLOYER.abi_encode())?;
            self.create(Router, &uniswap.v2_router, (factory, Address::ZERO).abi_encode())?;
        } else {
            self.create(PoolFactory, init_code("PoolFactory"), Vec::new())?;
            self.create(Router, init_code("Router"), factory.abi_encode())?;
        }
        self.create(SwapDesk, init_code("SwapDesk"), Settlement.address().abi_encode())?;
        self.create(Settlement, init_code("Settlement"), SwapDesk.address().abi_encode())?;
        [Fees, Payments, Arbitrage, Probe, Burner, Vault, Tangle]
            .into_iter()
            .try_for_each(|contract| self.create(contract, init_code(&format!("{contract:?}")), Vec::new()))
    }

    fn open_pool(&mut self, pool: &Pool, uniswap: bool) -> Result<(), DeployError> {
        let Market { router, base: a, quote: b } = pool.market();
        let address = pool.address(uniswap);
        match pool.version {
            Version::V2 => self.call(Contract::PoolFactory.address(), createPairCall { a, b })?,
            Version::V3 => {
                self.call(Contract::V3Factory.address(), createPoolCall { a, b, fee: U24::from(V3_FEE) })?;
                self.call(address, initializeCall { sqrtPriceX96: U160::ONE << 96 })?;
                self.create(Contract::V3Router(pool.index), init_code("V3Router"), address.abi_encode())?;
            }
        }
        if !self.has_code(address) {
            let cause =
                "the factory put it at another address, so this is not the expected bytecode".to_owned();
            return Err(DeployError::Failed { step: format!("pool {}", pool.index), cause });
        }
        for token in [a, b] {
            self.call(token, contracts::approveCall { spender: router, amount: U256::MAX })?;
        }
        // These shares go to an address with no key. They back the ones that genesis hands to users.
        const { assert!(SHARE_GRANT * (super::MAX_USERS as u128) < RESERVE) };
        let (max, min) = (U256::from(RESERVE), U256::ZERO);
        self.call(
            router,
            contracts::addLiquidityCall {
                a,
                b,
                maxA: max,
                maxB: max,
                minA: min,
                minB: min,
                to: DEPLOYER,
                deadline: U256::MAX,
            },
        )?;
        for width in NARROW_POSITIONS.into_iter().filter(|_| pool.version == Version::V3) {
            let upper = I24::unchecked_from(width);
            self.call(router, donateCall { lower: -upper, upper, liquidity: RESERVE / 5 })?;
        }
        [Contract::SwapDesk, Contract::Arbitrage]
            .into_iter()
            .try_for_each(|trader| self.call(trader.address(), admitCall { router, a, b }))
    }
}
