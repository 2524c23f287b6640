//! `eth_call`, `eth_estimateGas` and `eth_createAccessList`, which follow calls across chains on one snapshot.

use super::{Api, Reply};
use crate::{
    limits,
    mirror::State,
    render::Json,
    rpc::{Params, RpcError},
};
use alloy_primitives::{Bytes, TxKind, U64, keccak256};
use alloy_rpc_types_eth::{TransactionRequest, state::StateOverride};
use flotilla_machine::{Env, Error, Estimate, Machine, Status, Unsigned};
use flotilla_protocol::{Chain, Key, TX_GAS_CAP, Value};
use serde_json::json;

impl Api {
    pub(super) async fn call(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (call, env, state) = self.prepare(chain, params, params.optional(2)?).await?;
        let outcome = self.simulate(state, move |machine, state| machine.call(&env, state, &call)).await?;
        match outcome.status {
            Status::Success => Ok(Json::of(&outcome.executed.output)),
            status => Err(failure(status, outcome.executed.output)),
        }
    }

    pub(super) async fn estimate_gas(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (call, env, state) = self.prepare(chain, params, params.optional(2)?).await?;
        match self.simulate(state, move |machine, state| machine.estimate_gas(&env, state, &call)).await? {
            Estimate::Gas(gas) => Ok(Json::quantity(gas)),
            Estimate::Fails { status, allowance, .. } if status.to_string() == "out of gas" => {
                Err(RpcError::Execution(format!("gas required exceeds allowance ({allowance})")))
            }
            Estimate::Fails { status, output, .. } => Err(failure(status, output)),
        }
    }

    pub(super) async fn create_access_list(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (call, env, state) = self.prepare(chain, params, params.optional(2)?).await?;
        let create =
            move |machine: &mut Machine, state: &mut State| machine.create_access_list(&env, state, &call);
        let (list, outcome) = self.simulate(state, create).await?;
        let mut result = json!({ "accessList": list, "gasUsed": U64::from(outcome.executed.gas_used) });
        if outcome.status != Status::Success {
            result["error"] = json!(outcome.status.to_string());
        }
        Ok(Json::of(&result))
    }

    /// Reads the first two arguments that all these methods share: the call and the block.
    pub(super) async fn prepare(
        &self,
        chain: Chain,
        params: &Params<'_>,
        overrides: Option<StateOverride>,
    ) -> Result<(Unsigned, Env, State), RpcError> {
        let call = unsigned(chain, params.required(0)?)?;
        if params.optional::<serde_json::Map<_, _>>(3)?.is_some_and(|overrides| !overrides.is_empty()) {
            return Err(RpcError::invalid_params("block overrides are not supported"));
        }
        let mut state = self.mirror.state(chain, params.or_default(1)?).await?;
        let env = Env::new(&self.mirror.params, &self.mirror.env(state.slot).await?);
        apply_overrides(&mut state, chain, overrides.unwrap_or_default()).await?;
        Ok((call, env, state))
    }

    /// Runs `attempt` on a worker, fetching the keys that it misses, until it misses none.
    pub(super) async fn simulate<T: Send + 'static>(
        &self,
        state: State,
        attempt: impl FnMut(&mut Machine, &mut State) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, RpcError> {
        let mut job = (state, attempt);
        for _ in 0..limits::FETCH_ROUNDS {
            let result;
            (result, job) = self.workers.execute(move |machine| (job.1(machine, &mut job.0), job)).await?;
            match result {
                Ok(value) => return Ok(value),
                Err(Error::Missing(keys)) => job.0.load(keys).await?,
                Err(Error::Refused(refusal)) => return Err(RpcError::Execution(refusal.to_string())),
            }
        }
        Err(RpcError::Limit(format!(
            "the call needs more than {} rounds of cold reads",
            limits::FETCH_ROUNDS
        )))
    }
}

fn failure(status: Status, output: Bytes) -> RpcError {
    match status {
        Status::Revert | Status::Undeclared => RpcError::Reverted(output),
        status => RpcError::Execution(status.to_string()),
    }
}

/// The nonce is ignored, so a client may estimate a transaction that has to wait for others.
fn unsigned(chain: Chain, request: TransactionRequest) -> Result<Unsigned, RpcError> {
    let invalid = |message: String| Err(RpcError::Execution(message));
    if let Some(id) = request.chain_id.filter(|id| *id != chain.id()) {
        return invalid(format!("chainId does not match node's (have={id}, want={})", chain.id()));
    }
    if request.gas_price.is_some() && request.has_eip1559_fields() {
        return invalid("both gasPrice and (maxFeePerGas or maxPriorityFeePerGas) specified".into());
    }
    if request.blob_versioned_hashes.as_ref().is_some_and(|hashes| !hashes.is_empty()) {
        return invalid("transaction type not supported".into());
    }
    let tip = request.gas_price.or(request.max_priority_fee_per_gas).unwrap_or(0);
    let fee_cap = request.gas_price.or(request.max_fee_per_gas);
    Ok(Unsigned {
        chain,
        from: request.from.unwrap_or_default(),
        to: request.to.unwrap_or(TxKind::Create),
        value: request.value.unwrap_or_default(),
        input: request.input.try_into_unique_input().map_err(RpcError::invalid_params)?.unwrap_or_default(),
        gas: request.gas.filter(|gas| *gas > 0).unwrap_or(TX_GAS_CAP),
        max_fee_per_gas: fee_cap.unwrap_or(0),
        max_priority_fee_per_gas: if fee_cap.is_some() { tip } else { 0 },
        access_list: request.access_list,
        authorizations: request.authorization_list.filter(|list| !list.is_empty()),
    })
}

/// Geth's state overrides. They apply on the URL's chain.
async fn apply_overrides(state: &mut State, chain: Chain, overrides: StateOverride) -> Result<(), RpcError> {
    for (address, changes) in overrides {
        if changes.move_precompile_to.is_some() {
            return Err(RpcError::invalid_params("movePrecompileToAddress is not supported"));
        }
        let mut account = state.account(chain, address).await?;
        account.balance = changes.balance.unwrap_or(account.balance);
        account.nonce = changes.nonce.unwrap_or(account.nonce);
        if let Some(code) = changes.code {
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
