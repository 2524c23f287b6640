//! `eth_call`, `eth_estimateGas` and `eth_createAccessList`, which follow calls across chains on one snapshot.

pub(super) mod overrides;
pub(super) mod suspend;

use super::{Api, Reply};
use crate::{clients::Connection, error::RpcError, limits, message::Params, mirror::State, render::Json};
use alloy_eips::BlockId;
use alloy_primitives::{Bytes, KECCAK256_EMPTY, TxKind, U64};
use alloy_rlp::Encodable;
use alloy_rpc_types_eth::TransactionRequest;
use flotilla_machine::{CALL_GAS_CAP, Env, Error, Estimate, Machine, Status, Unsigned};
use flotilla_protocol::{Chain, MAX_TX_BYTES, Refusal, Slot, TX_GAS_CAP, signed_expiry};
use overrides::Overrides;
use serde::de::IgnoredAny;
use serde_json::json;
use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

/// Most calls have all their keys after fewer rounds.
const ROUNDS_BEFORE_SUSPENDING: usize = 16;
/// What `r` and `s` add to a transaction in which they are zero.
pub(super) const SIGNATURE_BYTES: usize = 64;

impl Api {
    pub(super) async fn call(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (call, env, state) = self.prepare(chain, params, overrides(params)?).await?;
        let attempt = move |machine: &mut Machine, state: &mut State| {
            machine.call(&env, state, &call).map(|outcome| match outcome.status {
                Status::Success => Ok(Json::long_data(&outcome.executed.output)),
                status => Err(failure(status, outcome.executed.output)),
            })
        };
        self.simulate(state, attempt).await
    }

    pub(super) async fn estimate_gas(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (call, env, state) = self.prepare(chain, params, overrides(params)?).await?;
        check_sendable(&call, &env)?;
        let show = |estimate| match estimate {
            Estimate::Gas(gas) => Ok(Json::quantity(gas)),
            Estimate::Fails { status, allowance, .. } if status.to_string() == "out of gas" => {
                Err(RpcError::Execution(format!("gas required exceeds allowance ({allowance})")))
            }
            Estimate::Fails { status, output, .. } => Err(failure(status, output)),
        };
        let is_now = state.is_open && params.optional::<IgnoredAny>(3)?.is_none();
        let next = if is_now { next_blocks(&env, self.mirror.params.slot_ms) } else { Vec::new() };
        let estimate = move |machine: &mut Machine, state: &mut State| {
            Ok(show(match machine.estimate_gas(&env, state, &call)? {
                Estimate::Gas(gas) => Estimate::Gas(
                    next.iter().try_fold(gas, |gas, next| enough_in(next, machine, state, &call, gas))?,
                ),
                estimate => estimate,
            }))
        };
        self.simulate(state, estimate).await
    }

    pub(super) async fn create_access_list(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (call, env, state) = self.prepare(chain, params, overrides(params)?).await?;
        let create = move |machine: &mut Machine, state: &mut State| {
            let (list, outcome) = machine.create_access_list(&env, state, &call)?;
            let mut result = json!({ "accessList": list, "gasUsed": U64::from(outcome.executed.gas_used) });
            if outcome.status != Status::Success {
                result["error"] = json!(outcome.status.to_string());
            }
            Ok(Ok(Json::of(&result)))
        };
        self.simulate(state, create).await
    }

    /// Reads the first two arguments that all these methods share: the call and the block.
    pub(super) async fn prepare(
        &self,
        chain: Chain,
        params: &Params<'_>,
        overrides: Overrides,
    ) -> Result<(Unsigned, Env, State), RpcError> {
        let request = params.required(0)?;
        let (mut env, mut state) = self.setting(chain, params.or_default(1)?).await?;
        overrides.apply(chain, &mut env, &mut state).await?;
        let call = unsigned(chain, request, &env)?;
        Ok((call, env, state))
    }

    /// What calls at this block run in.
    pub(super) async fn setting(&self, chain: Chain, block: BlockId) -> Result<(Env, State), RpcError> {
        let (mut state, owed) = self.with_owed(|| self.mirror.state(chain, block)).await?;
        let env = self.env_on(state.slot).await?;
        state.redo = owed.filter(|_| state.is_open).map(|owed| (owed, env.coinbase));
        Ok((env, state))
    }

    /// A slot's environment, which also has the slot's own hashes, since a call may be given a later number. Those
    /// of the open slot are zero.
    async fn env_on(&self, slot: Slot) -> Result<Env, RpcError> {
        let (real, sealed) = self.mirror.env_and_record(slot).await?;
        let mut env = Env::new(&self.mirror.params, &real);
        let next = sealed.map(|record| record.child(real.branch, 0));
        let (own, earlier) = (env.number, env.ancestor_hash);
        env.ancestor_hash = Arc::new(move |chain, number| match number == own {
            true => next.as_ref().map(|next| next.ancestor_hash(chain, slot)).unwrap_or_default(),
            false => earlier(chain, number),
        });
        Ok(env)
    }

    /// The attempt that succeeds makes the reply, which is counted from then on.
    pub(super) async fn simulate(
        &self,
        state: State,
        mut attempt: impl FnMut(&mut Machine, &mut State) -> Result<Reply, Error> + Send + 'static,
    ) -> Reply {
        let connection = Connection::current();
        let counted = move |machine: &mut Machine, state: &mut State| {
            attempt(machine, state).map(|reply| connection.hand_over_reply(reply))
        };
        self.run_until_complete(state, counted).await?.0?.reply
    }

    /// Runs `attempt` on a worker, fetching the keys that it misses, until it misses none or its request ends.
    pub(super) async fn run_until_complete<T: Send + 'static>(
        &self,
        mut state: State,
        attempt: impl FnMut(&mut Machine, &mut State) -> Result<T, Error> + Send + 'static,
    ) -> Result<(T, State), RpcError> {
        let reader = Arc::new(());
        state.reader = Some(Arc::downgrade(&reader));
        let (value, mut state) = self.run_in_rounds(state, attempt).await?;
        state.reader = None;
        Ok((value, state))
    }

    /// A round finds all the keys that do not depend on each other. But a walk along a list needs one for each entry,
    /// which is quadratic. So once running again takes longer than fetching those keys singly would, it is suspended
    /// at each miss instead, as soon as there is memory to spare.
    async fn run_in_rounds<T: Send + 'static>(
        &self,
        state: State,
        attempt: impl FnMut(&mut Machine, &mut State) -> Result<T, Error> + Send + 'static,
    ) -> Result<(T, State), RpcError> {
        let (mut job, mut spent) = ((state, attempt), Duration::ZERO);
        for round in 0..limits::FETCH_ROUNDS {
            let mut charge = Connection::current().charge(0);
            let run = move |machine: &mut Machine| {
                let started = Instant::now();
                let result = job.1(machine, &mut job.0);
                if let Err(Error::Missing(keys)) = &result {
                    charge.try_grow(size_of_val(&keys[..]))?;
                }
                Ok::<_, RpcError>((result, started.elapsed(), job, charge))
            };
            let (result, running, _charge);
            (result, running, job, _charge) = self.workers.execute(run).await??;
            let keys = match result {
                Ok(value) => return Ok((value, job.0)),
                Err(Error::Missing(keys)) => keys,
                Err(Error::Refused(refusal)) => return Err(RpcError::Execution(refusal.to_string())),
            };
            let (count, started) = (keys.len() as u32, Instant::now());
            job.0.load(keys).await?;
            spent += running;
            if round >= ROUNDS_BEFORE_SUSPENDING
                && running > started.elapsed() * count
                && let Some(room) = self.suspended.room(spent).await
            {
                let (result, state) = suspend::run(&self.workers, room, job.0, job.1).await?;
                return Ok((result.map_err(|error| RpcError::Execution(error.to_string()))?, state));
            }
        }
        Err(RpcError::Limit(format!(
            "the call needs more than {} rounds of cold reads",
            limits::FETCH_ROUNDS
        )))
    }
}

/// What a signed transaction must meet, whatever the state, and a call need not.
pub(super) fn check_sendable(call: &Unsigned, env: &Env) -> Result<(), Refusal> {
    if least_bytes(call) > MAX_TX_BYTES {
        return Err(Refusal::Oversized);
    }
    let expiry = call.access_list.as_ref().and_then(|list| signed_expiry(list));
    if env.is_past(expiry) { Err(Refusal::Expired) } else { Ok(()) }
}

/// Signed, it is no shorter than this, whatever its type, nonce and fees.
fn least_bytes(call: &Unsigned) -> usize {
    let listed = call.access_list.as_ref().map_or(0, Encodable::length);
    call.input.length() + listed + call.authorizations.as_ref().map_or(0, Encodable::length) + SIGNATURE_BYTES
}

/// The block after the open one, at each time that a slot of this length can give it, and if it comes early.
fn next_blocks(open: &Env, slot_ms: u64) -> Vec<Env> {
    let (own, known) = (open.number, open.ancestor_hash.clone());
    // A real hash is not zero, which is cheaper to store.
    let hash = move |chain, number| if number == own { KECCAK256_EMPTY } else { known(chain, number) };
    let next = Env { number: own.saturating_add(1), ancestor_hash: Arc::new(hash), ..open.clone() };
    let steps = BTreeSet::from([1, slot_ms / 1000, slot_ms / 1000 + 1]);
    steps.iter().map(|step| Env { timestamp: open.timestamp.saturating_add(*step), ..next.clone() }).collect()
}

/// Raises an estimate if it would fall short in the `next` block. Uniswap's first swap in a block costs more than the rest.
fn enough_in(
    next: &Env,
    machine: &mut Machine,
    state: &State,
    call: &Unsigned,
    gas: u64,
) -> Result<u64, Error> {
    if machine.call(next, state, &Unsigned { gas, ..call.clone() })?.status == Status::Success {
        return Ok(gas);
    }
    Ok(if let Estimate::Gas(more) = machine.estimate_gas(next, state, call)? { more.max(gas) } else { gas })
}

fn overrides(params: &Params) -> Result<Overrides, RpcError> {
    Ok(Overrides { state: params.or_default(2)?, block: params.or_default(3)? })
}

pub(super) fn failure(status: Status, output: Bytes) -> RpcError {
    match status {
        Status::Revert | Status::Undeclared => RpcError::Reverted(output),
        status => RpcError::Execution(status.to_string()),
    }
}

pub(super) fn validate(request: &TransactionRequest, own_id: u64) -> Result<(), RpcError> {
    let invalid = |message: String| Err(RpcError::Execution(message));
    if let Some(id) = request.chain_id.filter(|id| *id != own_id) {
        return invalid(format!("chainId does not match node's (have={id}, want={own_id})"));
    }
    if request.gas_price.is_some() && request.has_eip1559_fields() {
        return invalid("both gasPrice and (maxFeePerGas or maxPriorityFeePerGas) specified".into());
    }
    if request.sidecar.is_some()
        || request.blob_versioned_hashes.as_ref().is_some_and(|hashes| !hashes.is_empty())
    {
        return invalid("transaction type not supported".into());
    }
    Ok(())
}

/// The nonce is ignored, so a client may estimate a transaction that has to wait for others.
pub(super) fn unsigned(chain: Chain, request: TransactionRequest, env: &Env) -> Result<Unsigned, RpcError> {
    validate(&request, chain.id(env.chain_ids))?;
    let tip = request.gas_price.or(request.max_priority_fee_per_gas).unwrap_or(0);
    // A tip with no cap is within its cap.
    let uncapped = if tip > 0 { tip.saturating_add(env.base_fee.into()) } else { 0 };
    let max_fee_per_gas = request.gas_price.or(request.max_fee_per_gas).unwrap_or(uncapped);
    // A caller that offers a fee must be able to pay for all its gas.
    let usual_gas = if max_fee_per_gas == 0 { CALL_GAS_CAP } else { TX_GAS_CAP };
    Ok(Unsigned {
        chain,
        from: request.from.unwrap_or_default(),
        to: request.to.unwrap_or(TxKind::Create),
        value: request.value.unwrap_or_default(),
        input: request.input.try_into_unique_input().map_err(RpcError::invalid_params)?.unwrap_or_default(),
        gas: request.gas.filter(|gas| *gas > 0).unwrap_or(usual_gas),
        max_fee_per_gas,
        max_priority_fee_per_gas: tip,
        access_list: request.access_list,
        authorizations: request.authorization_list.filter(|list| !list.is_empty()),
    })
}
