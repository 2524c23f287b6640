//! The users, contracts and cold state that a workload runs on.
//!
//! A [`Population`] is a few numbers. Every node derives the same state from them, so millions of users
//! and terabytes of cold state need no file.

mod deploy;
mod own;
mod site;
mod state;
mod users;

pub use deploy::{DeployError, Uniswap};
pub(crate) use own::GenesisCaller;
pub use own::{Creation, Deployment};
pub use state::{PopulationState, cold_value};
pub use users::{ChainWeights, User, Users};

use crate::{
    contracts::{Contract, Market, allowance_slot, balance_slot},
    keys::{Secret, Wallet},
    workload::{Kind, Mistake, Pool, Version, Workload, require, within},
};
use alloy_primitives::{Address, U256};
use flotilla_protocol::{Chain, ChainIds, ChainSet, MAX_CHAINS};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The version of a stored population. It changes whenever the same numbers would give another state.
pub const POPULATION_VERSION: u32 = 1;
pub const MAX_USERS: u32 = 50_000_000;
pub const MAX_COLD_KEYS: u64 = 1 << 32;
/// What one cold key is counted as: a 32-byte path, a 32-byte value, and their framing.
pub const COLD_KEY_BYTES: u64 = 72;
/// How many load generators can run at once. Each has a funded account for its probes.
pub const MAX_GENERATORS: u16 = 64;
const RIVALS: u64 = 8;

/// Each pool starts with this much of both its tokens.
pub const RESERVE: u128 = 10u128.pow(27);
const NATIVE_GRANT: u128 = 10u128.pow(24);
const TOKEN_GRANT: u128 = 10u128.pow(30);
/// Liquidity shares for each user. All users together hold at most half of a pool.
pub(crate) const SHARE_GRANT: u128 = RESERVE / 2 / MAX_USERS as u128;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Population {
    pub version: u32,
    pub seed: u64,
    pub chains: u8,
    /// The network's, which contracts see at genesis.
    #[serde(
        rename = "chain_id_base",
        default = "ChainIds::unnamed",
        skip_serializing_if = "ChainIds::go_unnamed"
    )]
    pub chain_ids: ChainIds,
    pub users: u32,
    pub chain_skew: f64,
    /// How many chains each user has, the home chain included.
    pub span: u8,
    /// The named pools. Every chain also has its [ordinary](Pool::ordinary) one.
    pub pools: BTreeSet<Pool>,
    /// Whether users start with liquidity shares.
    pub shares: bool,
    /// How many keys of cold state each chain has.
    pub cold_keys: u64,
    /// Whether the pools are Uniswap's.
    pub uniswap: bool,
    /// The workload's own contracts.
    #[serde(default, skip_serializing_if = "Deployment::is_empty")]
    pub own: Deployment,
}

impl Population {
    /// What `up --users N` makes: Tidewater's shape, with its pool on chain 7 or the last chain.
    pub fn standard(chains: u8, users: u32) -> Self {
        Self {
            version: POPULATION_VERSION,
            seed: 1,
            chains,
            chain_ids: ChainIds::TEST,
            users,
            chain_skew: 0.6,
            span: chains.min(5),
            pools: Chain::new(chains.min(7)).map(Pool::ordinary).into_iter().collect(),
            shares: false,
            cold_keys: u64::from(users / 64),
            uniswap: false,
            own: Deployment::default(),
        }
    }

    /// The smallest population that a workload needs.
    pub fn of(workload: &Workload, uniswap: bool) -> Self {
        let chain_skew = workload.phases.first().map_or(0.0, |phase| phase.chain_skew);
        Self {
            version: POPULATION_VERSION,
            seed: workload.seed,
            chains: workload.chains,
            chain_ids: ChainIds::TEST,
            users: workload.users,
            chain_skew,
            span: workload.mixes().map(|mix| mix.span()[1]).max().unwrap_or(1),
            pools: workload.mixes().filter_map(|mix| mix.pool).collect(),
            shares: workload.mixes().any(|mix| mix.kind == Kind::RemoveLiquidity),
            cold_keys: workload.cold_keys.unwrap_or_else(|| cold_keys_needed(workload)),
            uniswap,
            own: Deployment {
                called: workload.mixes().filter_map(|mix| mix.chain).collect(),
                ..workload.deployment.clone()
            },
        }
    }

    pub fn validate(&self) -> Result<(), Mistake> {
        within("version", self.version, POPULATION_VERSION..=POPULATION_VERSION)?;
        within("chains", self.chains, 1..=MAX_CHAINS)?;
        within("users", self.users, 0..=MAX_USERS)?;
        within("chain_skew", self.chain_skew, 0.0..=4.0)?;
        within("span", self.span, 1..=self.chains)?;
        within("cold_keys", self.cold_keys, 0..=MAX_COLD_KEYS)?;
        self.validate_own()?;
        self.pools.iter().try_for_each(|pool| {
            within("pool.chain", pool.chain.number(), 1..=self.chains)?;
            within("pool.index", pool.index, 0..=Pool::INDEXES - 1)?;
            require(self.uniswap || pool.version == Version::V2, "pool.version", "v3 needs --uniswap")
        })
    }

    /// Whether genesis gave the users everything that `workload` has them use.
    pub fn supports(&self, workload: &Workload) -> Result<(), Mistake> {
        self.validate()?;
        let needed = Self::of(workload, self.uniswap);
        let covers = |key, has: u32, needs: u32| {
            require(has >= needs, key, format_args!("the workload needs {needs} and the cluster has {has}"))
        };
        covers("chains", self.chains.into(), needed.chains.into())?;
        covers("users", self.users, needed.users)?;
        covers("span", self.span.into(), needed.span.into())?;
        require(needed.pools.is_subset(&self.pools), "pool", "the cluster's genesis does not name it")?;
        require(self.shares || !needed.shares, "kind", "the cluster's users have no liquidity to remove")?;
        self.own.covers(&needed.own)?;
        let cold = workload.phases.iter().any(|phase| phase.cold_share > 0.0);
        require(self.cold_keys > 0 || !cold, "cold_share", "the cluster has no cold state")
    }

    pub fn all_chains(&self) -> ChainSet {
        ChainSet::first(self.chains)
    }

    /// The account from which a load generator sends its probes.
    pub fn prober(&self, generator: u16) -> Wallet {
        Secret::derive("probers", self.seed).plus(generator.into()).wallet()
    }

    /// The accounts that sign faults' transactions, in turn. A reorg may abandon the previous one's.
    pub fn rival(&self, turn: u64) -> Wallet {
        Secret::derive("rivals", self.seed).plus(turn % RIVALS).wallet()
    }

    /// All the pools of one chain.
    pub fn pools_on(&self, chain: Chain) -> BTreeSet<Pool> {
        self.named_on(chain).chain([Pool::ordinary(chain)]).collect()
    }

    fn named_on(&self, chain: Chain) -> impl Iterator<Item = Pool> {
        self.pools.iter().copied().filter(move |pool| pool.chain == chain)
    }

    /// What an account needs to use these pools.
    fn grants(&self, pools: impl IntoIterator<Item = Pool>) -> Grants {
        let mut grants = BTreeSet::new();
        for pool in pools {
            let Market { router, base, quote } = pool.market();
            for token in [base, quote] {
                grants.extend([Grant::Balance(token, TOKEN_GRANT), Grant::Allowance(token, router)]);
            }
            match pool.version {
                _ if !self.shares => {}
                Version::V2 => {
                    let token = pool.address(self.uniswap);
                    grants.extend([Grant::Balance(token, SHARE_GRANT), Grant::Allowance(token, router)]);
                }
                Version::V3 => {
                    grants.extend([Grant::Balance(Contract::V3Router(pool.index).address(), SHARE_GRANT)])
                }
            }
        }
        Grants(grants.into_iter().collect())
    }
}

/// Enough for the busiest chain, with a margin for chance.
fn cold_keys_needed(workload: &Workload) -> u64 {
    let in_phase = |phase: &crate::workload::Phase| {
        let named: f64 =
            phase.mix.iter().filter(|mix| mix.named_chain().is_some()).map(|mix| mix.share).sum();
        let top = ChainWeights::new(workload.chains, phase.chain_skew).largest_share();
        phase.transactions() as f64 * phase.cold_share * (named + (1.0 - named) * top)
    };
    let expected: f64 = workload.phases.iter().map(in_phase).sum();
    if expected > 0.0 { ((expected * 1.25) as u64 + 256).min(MAX_COLD_KEYS) } else { 0 }
}

/// One storage slot that genesis sets for an account, in the token given first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Grant {
    Balance(Address, u128),
    Allowance(Address, Address),
}

struct Grants(Vec<Grant>);

impl Grants {
    /// Each grant's contract, slot and value.
    fn slots(&self, owner: Address) -> impl Iterator<Item = (Address, U256, U256)> {
        let mut balance = None;
        let mut allowance = (Address::ZERO, U256::ZERO);
        self.0.iter().map(move |grant| match *grant {
            Grant::Balance(token, amount) => {
                (token, *balance.get_or_insert_with(|| balance_slot(owner)), U256::from(amount))
            }
            Grant::Allowance(token, spender) => {
                if allowance.0 != spender {
                    allowance = (spender, allowance_slot(owner, spender));
                }
                (token, allowance.1, U256::MAX)
            }
        })
    }
}
