//! Geth's overrides of the state and the block that a call runs in.

use crate::{error::RpcError, mirror::State};
use alloy_primitives::{Address, B256, U64, U256, keccak256};
use alloy_rpc_types_eth::state::StateOverride;
use flotilla_machine::Env;
use flotilla_protocol::{Chain, Key, Value};
use serde::Deserialize;

#[derive(Default)]
pub struct Overrides {
    /// They apply on the URL's chain.
    pub state: StateOverride,
    /// They apply on every chain, since all share a slot.
    pub block: BlockOverrides,
}

/// The aliases are Erigon's and alloy's names.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase", deny_unknown_fields)]
pub struct BlockOverrides {
    #[serde(alias = "blockNumber")]
    pub number: Option<U64>,
    #[serde(alias = "timestamp")]
    pub time: Option<U64>,
    gas_limit: Option<U64>,
    #[serde(alias = "coinbase")]
    fee_recipient: Option<Address>,
    #[serde(alias = "random")]
    prev_randao: Option<B256>,
    #[serde(alias = "baseFee")]
    base_fee_per_gas: Option<U64>,
    difficulty: Option<U256>,
    blob_base_fee: Option<U256>,
}

impl Overrides {
    pub async fn apply(self, chain: Chain, env: &mut Env, state: &mut State) -> Result<(), RpcError> {
        self.block.apply(env)?;
        for (address, changes) in self.state {
            if changes.move_precompile_to.is_some() {
                return Err(RpcError::invalid_params("movePrecompileToAddress is not supported"));
            }
            let mut account = state.account(chain, address).await?;
            account.balance = changes.balance.unwrap_or(account.balance);
            account.nonce = changes.nonce.unwrap_or(account.nonce);
            if let Some(code) = changes.code {
                if env.rules.built_in_code(&address).is_some() {
                    return Err(RpcError::InvalidParams(format!(
                        "the code at {address} cannot be overridden"
                    )));
                }
                env.overridden_code.insert((chain, address));
                account.code_hash = (!code.is_empty()).then(|| keccak256(&code));
                if let Some(hash) = account.code_hash {
                    state.set(chain, Key::Code(hash), Value::Code(code));
                }
            }
            state.set(chain, Key::Account(address), Value::account(account));
            match (&changes.state, &changes.state_diff) {
                (Some(_), Some(_)) => {
                    return Err(RpcError::Execution(format!(
                        "account {address} has both 'state' and 'stateDiff'"
                    )));
                }
                (Some(_), None) => state.clear_storage(chain, address),
                (None, _) => {}
            }
            for (slot, word) in changes.state.or(changes.state_diff).unwrap_or_default() {
                state.set(chain, Key::Storage(address, slot.into()), Value::word(word.into()));
            }
        }
        Ok(())
    }
}

impl BlockOverrides {
    fn apply(self, env: &mut Env) -> Result<(), RpcError> {
        if self.difficulty.is_some_and(|difficulty| !difficulty.is_zero())
            || self.blob_base_fee.is_some_and(|fee| fee != U256::ONE)
        {
            return Err(RpcError::invalid_params("difficulty is always 0, and blobBaseFee 1"));
        }
        let or = |given: Option<U64>, real| given.map_or(real, |given| given.to());
        env.number = or(self.number, env.number);
        env.timestamp = or(self.time, env.timestamp);
        env.gas_limit = or(self.gas_limit, env.gas_limit);
        env.base_fee = or(self.base_fee_per_gas, env.base_fee);
        env.coinbase = self.fee_recipient.unwrap_or(env.coinbase);
        env.prevrandao = self.prev_randao.unwrap_or(env.prevrandao);
        Ok(())
    }
}
