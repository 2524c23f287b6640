//! A workload's own contracts: the `[[contract]]` and `[[setup]]` tables, and calls to them.

use super::{
    Kind, Mistake, Mix, Workload,
    arguments::{Amount, Encoding, Scope, VARIABLES, spell_out},
    artifact::Artifact,
    require, within,
};
use crate::{
    contracts::own_address,
    population::{Creation, Deployment, GenesisCaller},
};
use alloy_primitives::Address;
use flotilla_protocol::{Chain, ChainSet};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, path::Path, path::PathBuf};
use toml::Value;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OwnContract {
    pub name: String,
    /// Relative to the workload's file.
    pub artifact: PathBuf,
    /// Omitted: all.
    pub chains: Option<Vec<Chain>>,
    #[serde(default)]
    pub args: Vec<Value>,
    pub value: Option<Value>,
    /// Whether users' accounts delegate to it, as by EIP-7702.
    #[serde(default)]
    pub delegate: bool,
}

/// A call that genesis makes on each of a contract's chains, once all contracts exist.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Setup {
    pub contract: String,
    /// Only on this chain.
    pub chain: Option<Chain>,
    pub function: String,
    #[serde(default)]
    pub args: Vec<Value>,
    pub value: Option<Value>,
    /// Whether each user makes the call, instead of the deployer.
    #[serde(default)]
    pub each_user: bool,
}

/// A call whose arguments fit its function.
#[derive(Clone, Debug)]
pub struct Call {
    pub to: Address,
    pub input: Encoding,
    pub value: Amount,
}

impl Deployment {
    fn call(
        &self,
        contract: &str,
        function: &str,
        args: &[Value],
        value: Option<&Value>,
        genesis: bool,
    ) -> Result<Call, Mistake> {
        let scope = Scope { contracts: &|name| self.find(name).ok().map(|_| own_address(name)), genesis };
        let (input, value) = (Encoding::new(function, args, scope)?, Amount::new(value, scope)?);
        Ok(Call { to: own_address(&self.find(contract)?.name), input, value })
    }

    pub fn setup_call(&self, setup: &Setup) -> Result<Call, Mistake> {
        self.call(&setup.contract, &setup.function, &setup.args, setup.value.as_ref(), true)
    }

    /// For a mix of kind `call`.
    pub fn mix_call(&self, mix: &Mix) -> Result<Call, Mistake> {
        let (contract, function) = mix.target()?;
        self.call(contract, function, &mix.args, mix.value.as_ref(), false)
    }

    /// Requires the contract to be on `chain`, or on all of `all` if there is none.
    pub(crate) fn reaches(&self, contract: &str, chain: Option<Chain>, all: ChainSet) -> Result<(), Mistake> {
        let chains = &self.find(contract)?.chains;
        match chain {
            Some(chain) => {
                require(chains.contains(&chain), "chain", format_args!("{contract} is not on {chain}"))
            }
            None => {
                let everywhere = all.iter().all(|chain| chains.contains(&chain));
                require(
                    everywhere,
                    "chain",
                    format_args!("it is needed, since {contract} is not on every chain"),
                )
            }
        }
    }
}

impl Mix {
    /// A call's contract and function.
    pub(crate) fn target(&self) -> Result<(&str, &str), Mistake> {
        let needed = |key| Mistake::new(key, "a call needs it");
        let contract = self.contract.as_deref().ok_or_else(|| needed("contract"))?;
        Ok((contract, self.function.as_deref().ok_or_else(|| needed("function"))?))
    }
}

impl Workload {
    /// Reads the artifacts, fills in `deployment`, and replaces each function by its signature.
    pub(super) fn link(&mut self, folder: Option<&Path>) -> Result<(), Mistake> {
        let mut artifacts = BTreeMap::new();
        for (index, contract) in self.contracts.iter().enumerate() {
            let (creation, artifact) =
                self.creation(contract, folder).map_err(|mistake| mistake.under("contract", index))?;
            let first = artifacts.insert(contract.name.clone(), artifact).is_none();
            require(first, &format!("contract[{index}].name"), "an earlier contract has it too")?;
            self.deployment.contracts.push(creation);
        }
        let signature = |contract: &str, function: &str| {
            self.deployment.find(contract)?;
            artifacts[contract].signature(function).map_err(|cause| Mistake::new("function", cause))
        };
        for (index, setup) in self.setup.iter_mut().enumerate() {
            setup.args.iter_mut().chain(&mut setup.value).for_each(spell_out);
            setup.function = signature(&setup.contract, &setup.function)
                .map_err(|mistake| mistake.under("setup", index))?;
        }
        for (number, phase) in self.phases.iter_mut().enumerate() {
            for (index, mix) in phase.mix.iter_mut().enumerate().filter(|(_, mix)| mix.kind == Kind::Call) {
                let found = mix.target().and_then(|(contract, function)| signature(contract, function));
                mix.function =
                    Some(found.map_err(|mistake| mistake.under("mix", index).under("phase", number))?);
            }
        }
        self.deployment.setup = self.setup.clone();
        Ok(())
    }

    fn creation(
        &self,
        contract: &OwnContract,
        folder: Option<&Path>,
    ) -> Result<(Creation, Artifact), Mistake> {
        let name = &contract.name;
        let plain = name.chars().all(|letter| letter.is_alphanumeric() || "_-".contains(letter));
        require(plain && !name.is_empty(), "name", "it may have only letters, digits, _ and -")?;
        require(!VARIABLES.contains(&name.as_str()), "name", format_args!("${name} has its own meaning"))?;
        within("chains", contract.chains.as_ref().map_or(1, Vec::len), 1..=usize::from(u8::MAX))?;

        let folder =
            folder.ok_or_else(|| Mistake::new("artifact", "only a workload in a file can have one"))?;
        let path = folder.join(&contract.artifact);
        let in_file = |cause: String| Mistake::new("artifact", format_args!("{}: {cause}", path.display()));
        let artifact = Artifact::read(&path).map_err(|error| in_file(error.to_string()))?;
        let contracts = |name: &str| {
            self.contracts.iter().any(|contract| contract.name == name).then(|| own_address(name))
        };
        let mut code = artifact.init_code(contracts).map_err(in_file)?;

        let scope = Scope { contracts: &contracts, genesis: true };
        let parameters = artifact.abi.constructor.as_ref().map_or(&[][..], |constructor| &constructor.inputs);
        let mut deployer = GenesisCaller::DEPLOYER;
        code.extend(Encoding::of(parameters, &contract.args, scope)?.draw(&mut deployer));
        let chains = match &contract.chains {
            Some(chains) => chains.iter().copied().collect(),
            None => self.all_chains().iter().collect(),
        };
        let value =
            alloy_primitives::U256::from(Amount::new(contract.value.as_ref(), scope)?.draw(&mut deployer));
        Ok((
            Creation {
                name: name.clone(),
                chains,
                init_code: code.into(),
                value,
                delegate: contract.delegate,
            },
            artifact,
        ))
    }
}
