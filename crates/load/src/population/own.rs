//! A workload's own contracts in genesis.

use super::{Population, User, deploy::DeployError, site::Site};
use crate::{
    contracts::{DEPLOYER, own_address, own_nonce},
    workload::{Caller, Mistake, Setup, each, require, within},
};
use alloy_dyn_abi::DynSolValue;
use alloy_eips::eip7702::constants::EIP7702_DELEGATION_DESIGNATOR;
use alloy_primitives::{Address, Bytes, TxKind, U256};
use flotilla_protocol::{Chain, ChainSet};
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What these calls store is listed in the genesis file, which every node reads whole.
const MAX_USER_CALLS: u64 = 1_000_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    pub contracts: Vec<Creation>,
    pub setup: Vec<Setup>,
    /// The chains that calls name. Every user has native coin there.
    pub called: BTreeSet<Chain>,
    /// The time that constructors and set-up calls see. A new cluster sets it to the present.
    pub timestamp: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Creation {
    pub name: String,
    pub chains: BTreeSet<Chain>,
    /// Linked, and followed by the constructor's arguments.
    pub init_code: Bytes,
    pub value: U256,
    #[serde(default)]
    pub delegate: bool,
}

/// The deployer, or a user with its number from 1.
pub(crate) struct GenesisCaller(Address, u64);

impl GenesisCaller {
    pub const DEPLOYER: Self = Self(DEPLOYER, 1);
}

impl Caller for GenesisCaller {
    fn sender(&self) -> Address {
        self.0
    }

    fn sequence(&self) -> u64 {
        self.1
    }

    fn recipient(&mut self) -> Address {
        unreachable!("the arguments of genesis are not random")
    }

    fn user_operation(&mut self, _: Vec<u8>) -> DynSolValue {
        unreachable!("the arguments of genesis are not random")
    }

    fn random(&mut self) -> &mut dyn Rng {
        unreachable!("the arguments of genesis are not random")
    }
}

impl Deployment {
    /// For a state that is only held in memory: earlier than any slot, and the same in every run.
    const DEFAULT_TIMESTAMP: u64 = 1_790_000_000;

    pub fn is_empty(&self) -> bool {
        self.contracts.is_empty()
    }

    pub(crate) fn find(&self, name: &str) -> Result<&Creation, Mistake> {
        let found = self.contracts.iter().find(|contract| contract.name == name);
        found.ok_or_else(|| Mistake::new("contract", format_args!("no [[contract]] is named {name:?}")))
    }

    pub(crate) fn validate(&self, chains: u8) -> Result<(), Mistake> {
        each("contract", &self.contracts, |contract| {
            let first = |chain: &Chain| self.delegate_on(*chain) == Some(contract);
            require(
                !contract.delegate || contract.chains.iter().all(first),
                "delegate",
                "an earlier contract on its chain has it too",
            )?;
            contract.chains.iter().try_for_each(|chain| within("chains", chain.number(), 1..=chains))
        })?;
        each("setup", &self.setup, |setup| {
            self.reaches(&setup.contract, setup.chain, ChainSet::EMPTY)?;
            self.setup_call(setup).map(drop)
        })
    }

    /// Whether a cluster that began with this one has all that `needed` would give it.
    pub(super) fn covers(&self, needed: &Self) -> Result<(), Mistake> {
        const REMEDY: &str = "make a new cluster with --workload";
        each("contract", &needed.contracts, |wanted| {
            let absent = format_args!("the cluster's genesis has no {}; {REMEDY}", wanted.name);
            let held = self.find(&wanted.name).map_err(|_| Mistake::new("name", absent))?;
            let same = (&held.init_code, held.value, held.delegate)
                == (&wanted.init_code, wanted.value, wanted.delegate);
            require(same, "artifact", format_args!("the cluster has other code or `args`; {REMEDY}"))?;
            let everywhere = wanted.chains.is_subset(&held.chains);
            require(everywhere, "chains", format_args!("the cluster has it on fewer; {REMEDY}"))
        })?;
        let made = needed.setup.iter().all(|setup| self.setup.contains(setup));
        require(made, "setup", format_args!("the cluster's genesis made other calls; {REMEDY}"))?;
        let funded = needed.called.is_subset(&self.called);
        require(funded, "chain", format_args!("the cluster's users have no coin on a call's chain; {REMEDY}"))
    }

    pub(super) fn needs_users(&self) -> bool {
        self.setup.iter().any(|setup| setup.each_user)
    }

    fn delegate_on(&self, chain: Chain) -> Option<&Creation> {
        self.contracts.iter().find(|contract| contract.delegate && contract.chains.contains(&chain))
    }

    /// The code of users' accounts, if they have any.
    pub(super) fn delegation(&self, chain: Chain) -> Option<Bytes> {
        let delegate = own_address(&self.delegate_on(chain)?.name);
        Some([&EIP7702_DELEGATION_DESIGNATOR[..], delegate.as_slice()].concat().into())
    }

    fn setup_on(&self, chain: Chain) -> impl Iterator<Item = (usize, &Setup)> {
        self.setup.iter().enumerate().filter(move |(_, setup)| {
            let deployed = self.reaches(&setup.contract, Some(chain), ChainSet::EMPTY).is_ok();
            deployed && setup.chain.is_none_or(|only| only == chain)
        })
    }
}

impl Population {
    pub(super) fn validate_own(&self) -> Result<(), Mistake> {
        self.own.validate(self.chains)?;
        let per_user = |chain| self.own.setup_on(chain).filter(|(_, setup)| setup.each_user).count() as u64;
        let (called, homes): (Vec<Chain>, _) =
            self.all_chains().iter().partition(|chain| self.own.called.contains(chain));
        let each = called.into_iter().map(per_user).sum::<u64>()
            + homes.into_iter().map(per_user).max().unwrap_or(0);
        let cause = format_args!(
            "with {each} set-up calls each, there can be at most {}",
            MAX_USER_CALLS / each.max(1)
        );
        require(each * u64::from(self.users) <= MAX_USER_CALLS, "users", cause)
    }

    /// Creates the contracts in order, and then makes the set-up calls in order.
    pub(super) fn deploy_own(&self, site: &mut Site, users: &[User]) -> Result<(), DeployError> {
        let (own, chain) = (&self.own, site.chain);
        site.admit_strangers(own.timestamp.unwrap_or(Deployment::DEFAULT_TIMESTAMP))?;
        for (index, contract) in own.contracts.iter().enumerate().filter(|(_, it)| it.chains.contains(&chain))
        {
            let step = format!("contract[{index}], the constructor of {} on chain {chain}", contract.name);
            let creator = (DEPLOYER, own_nonce(&contract.name));
            site.transact(&step, creator, TxKind::Create, contract.value, contract.init_code.to_vec())?;
        }
        for (index, setup) in own.setup_on(chain) {
            let step = format!("setup[{index}], {}.{} on chain {chain}", setup.contract, setup.function);
            let call = own.setup_call(setup)?;
            let mut make = |mut caller: GenesisCaller| {
                let (value, input) = (U256::from(call.value.draw(&mut caller)), call.input.draw(&mut caller));
                site.transact(&step, (caller.0, 0), TxKind::Call(call.to), value, input)
            };
            if setup.each_user {
                let senders = users.iter().filter(|user| user.home == chain || own.called.contains(&chain));
                senders.zip(1..).try_for_each(|(user, number)| make(GenesisCaller(user.address, number)))?;
            } else {
                make(GenesisCaller::DEPLOYER)?;
            }
        }
        Ok(())
    }
}
