//! `eth_simulateV1`: made-up blocks of calls, each of which sees what the earlier ones did on every chain.

mod transfers;

use super::{
    Api, Reply,
    calls::{
        check_sendable, failure,
        overrides::{BlockOverrides, Overrides},
        unsigned,
    },
};
use crate::{
    clients::{Connection, hold},
    error::RpcError,
    message::Params,
    mirror::State,
    render::Json,
};
use alloy_consensus::{Header, Signed, TxEip1559, TxEnvelope, transaction::Recovered};
use alloy_eips::BlockId;
use alloy_primitives::{B256, Signature, U64, U256, keccak256};
use alloy_rpc_types_eth::{Transaction, TransactionRequest, state::StateOverride};
use flotilla_machine::{Env, Error, Machine, Outcome, Status, Unsigned};
use flotilla_protocol::{Chain, ChainIds, Log, Refusal, TX_GAS_CAP};
use serde::Deserialize;
use serde_json::json;
use std::{collections::BTreeMap, sync::Arc};

const MOST_BLOCKS: u64 = 256;
const MOST_CALLS: usize = 1_024;
const MOST_GAS: u64 = 16 * TX_GAS_CAP;
/// What one block, log or call takes as a JSON tree, apart from its data.
const ITEM_BYTES: usize = 4 << 10;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Request {
    block_state_calls: Vec<BlockRequest>,
    #[serde(default)]
    validation: bool,
    #[serde(default)]
    return_full_transactions: bool,
    #[serde(default)]
    trace_transfers: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase", deny_unknown_fields)]
struct BlockRequest {
    block_overrides: Option<BlockOverrides>,
    state_overrides: Option<StateOverride>,
    calls: Vec<TransactionRequest>,
}

#[derive(Clone, Copy)]
struct Options {
    validates: bool,
    traces_transfers: bool,
}

struct Ran {
    call: Unsigned,
    nonce: u64,
    outcome: Outcome,
}

struct MadeUp {
    header: alloy_rpc_types_eth::Header,
    ran: Vec<Ran>,
}

impl Api {
    pub(super) async fn simulate_blocks(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (request, base): (Request, BlockId) = (params.required(0)?, params.or_default(1)?);
        let options = Options { validates: request.validation, traces_transfers: request.trace_transfers };
        if request.block_state_calls.iter().map(|block| block.calls.len()).sum::<usize>() > MOST_CALLS {
            return Err(beyond_limit(MOST_CALLS as u64, "calls"));
        }
        let (mut env, mut state) = self.setting(chain, base).await?;
        // The newest state lies within the open block, so the first made-up block takes that one's place.
        let is_open = state.is_open;
        let parent = self.mirror.env(state.slot - u64::from(is_open)).await?;
        let (real_hash, base) = (env.ancestor_hash.clone(), self.mirror.number(parent.slot));
        let (mut hashes, mut first_time) = (vec![parent.block_hash(chain)], is_open.then_some(env.timestamp));
        let (step, mut gas_left, mut blocks) =
            (self.mirror.params.slot_ms.div_ceil(1_000), MOST_GAS, Vec::new());
        (env.number, env.timestamp) = (base, parent.timestamp);

        for BlockRequest { block_overrides, state_overrides, calls } in request.block_state_calls {
            let block = block_overrides.unwrap_or_default();
            let number = block.number.map_or(env.number + 1, |number| number.to());
            if number <= env.number {
                return Err(RpcError::Simulation(-38020, "block numbers must increase".into()));
            }
            if number - base > MOST_BLOCKS {
                return Err(beyond_limit(MOST_BLOCKS, "blocks"));
            }
            let mut advance = |env: &mut Env| {
                let time = first_time.take().unwrap_or(env.timestamp.saturating_add(step));
                (env.number, env.timestamp) = (env.number + 1, time);
            };
            while env.number + 1 < number {
                advance(&mut env);
                blocks.push(MadeUp::new(&env, &mut hashes, Vec::new())?);
            }
            if block.time.is_some_and(|time| time <= env.timestamp) {
                return Err(RpcError::Simulation(-38021, "block timestamps must increase".into()));
            }
            advance(&mut env);
            Overrides { state: state_overrides.unwrap_or_default(), block }
                .apply(chain, &mut env, &mut state)
                .await?;

            let (real_hash, made_up) = (real_hash.clone(), hashes.clone());
            env.ancestor_hash = Arc::new(move |chain, number| match number.checked_sub(base) {
                None | Some(0) => real_hash(chain, number),
                Some(later) => made_up.get(later as usize).map(evm_hash).unwrap_or_default(),
            });
            let (shared, mut ran) = (Arc::new(env.clone()), Vec::new());
            let mut room = env.gas_limit;
            for call in calls {
                let one;
                (one, state) = self.simulate_call(chain, shared.clone(), state, call, room, options).await?;
                room = room.saturating_sub(one.outcome.executed.gas_used);
                gas_left = gas_left
                    .checked_sub(one.outcome.gas_spent)
                    .ok_or_else(|| beyond_limit(MOST_GAS, "gas"))?;
                ran.push(one);
            }
            blocks.push(MadeUp::new(&env, &mut hashes, ran)?);
        }
        let (in_full, ids) = (request.return_full_transactions, self.chain_ids());
        self.workers
            .run(move || Ok(Json::array(blocks.into_iter().map(|block| render(block, in_full, ids)))))
            .await
    }

    /// `room` is the gas that its block has left.
    async fn simulate_call(
        &self,
        url: Chain,
        env: Arc<Env>,
        mut state: State,
        request: TransactionRequest,
        room: u64,
        Options { validates, traces_transfers }: Options,
    ) -> Result<(Ran, State), RpcError> {
        let home = request.chain_id.map_or(Ok(url), |id| self.chain_with_id(U64::from(id)))?;
        let (claimed, sender) = (request.nonce, super::accounts::sender_of(home, &request));
        if request.gas > Some(room) {
            return Err(RpcError::Simulation(-38015, format!("block gas limit reached: {room} gas is left")));
        }
        if validates && request.gas > Some(TX_GAS_CAP) {
            return Err(refused(Refusal::GasCap));
        }
        let mut call = unsigned(home, request, &env)?;
        call.gas = call.gas.min(room);
        let nonce = self.nonce_in(&mut state, sender.map_err(refused)?).await?;
        if validates {
            check_sendable(&call, &env).map_err(refused)?;
            call.access_list.get_or_insert_default();
            call.gas = call.gas.min(TX_GAS_CAP);
            match claimed.unwrap_or(nonce) {
                got if got < nonce => return Err(refused(Refusal::NonceTooLow { expected: nonce, got })),
                got if got > nonce => return Err(refused(Refusal::NonceTooHigh { expected: nonce, got })),
                _ if call.max_fee_per_gas < env.base_fee.into() => {
                    return Err(refused(Refusal::FeeCapTooLow));
                }
                _ => {}
            }
        }
        let attempted = call.clone();
        let run = move |machine: &mut Machine, state: &State| {
            if !traces_transfers {
                return machine.call(&env, state, &attempted);
            }
            let (mut outcome, root) = machine.trace_call(&env, state, &attempted)?;
            outcome.executed.logs = transfers::with_logs(root);
            Ok(outcome)
        };
        let connection = Connection::current();
        let attempt = move |machine: &mut Machine, state: &mut State| {
            let mut outcome = match run(machine, state) {
                Err(Error::Refused(refusal)) => return Ok(Err(refused(refusal))),
                result => result?,
            };
            state.commit(&outcome.access)?;
            let written = size_of_val(&std::mem::take(&mut outcome.access.touches)[..]);
            outcome.executed.journal = Vec::new();
            let logs = outcome.executed.logs.iter().map(|(_, log)| ITEM_BYTES + 5 * log.data.len());
            let bytes = ITEM_BYTES + written + 9 * outcome.executed.output.len() + logs.sum::<usize>();
            Ok(connection.hand_over(bytes, (outcome, bytes)))
        };
        let (made, state) = self.run_until_complete(state, attempt).await?;
        let (outcome, bytes) = { made? }.reply;
        hold(bytes)?;
        Ok((Ran { call, nonce, outcome }, state))
    }
}

/// What BLOCKHASH gives for a made-up block. As for a real one, that is not its hash.
fn evm_hash(hash: &B256) -> B256 {
    keccak256(hash)
}

fn beyond_limit(most: u64, what: &str) -> RpcError {
    RpcError::Simulation(-38026, format!("a simulation has at most {most} {what}"))
}

fn refused(refusal: Refusal) -> RpcError {
    let code = match refusal {
        Refusal::NonceTooLow { .. } => -38010,
        Refusal::NonceTooHigh { .. } => -38011,
        Refusal::FeeCapTooLow => -38012,
        Refusal::IntrinsicGas { .. } => -38013,
        Refusal::InsufficientFunds { .. } => -38014,
        _ => -32000,
    };
    RpcError::Simulation(code, refusal.to_string())
}

impl MadeUp {
    /// One block, after those with these `hashes`, to which it adds its own.
    fn new(env: &Env, hashes: &mut Vec<B256>, ran: Vec<Ran>) -> Result<Self, RpcError> {
        hold(ITEM_BYTES)?;
        let header = alloy_rpc_types_eth::Header::new(Header {
            parent_hash: hashes[hashes.len() - 1],
            number: env.number,
            timestamp: env.timestamp,
            beneficiary: env.coinbase,
            mix_hash: env.prevrandao,
            gas_limit: env.gas_limit,
            gas_used: ran.iter().map(|ran| ran.outcome.executed.gas_used).sum(),
            base_fee_per_gas: Some(env.base_fee),
            ..Header::default()
        });
        hashes.push(header.hash);
        Ok(Self { header, ran })
    }
}

fn render(MadeUp { header, ran }: MadeUp, in_full: bool, ids: ChainIds) -> Json {
    let (mut transactions, mut calls, mut log_counts) =
        (Vec::new(), Vec::new(), BTreeMap::<Chain, u64>::new());
    for (index, ran) in (0u64..).zip(&ran) {
        let tx_hash = keccak256([header.hash.as_slice(), &index.to_be_bytes()].concat());
        transactions.push(if in_full {
            json!(ran.transaction(tx_hash, &header, index, ids))
        } else {
            json!(tx_hash)
        });
        let Outcome { executed, status, .. } = &ran.outcome;
        let (mut logs, mut remote_logs) = (Vec::new(), Vec::new());
        for (chain, Log { address, topics, data }) in &executed.logs {
            let count = log_counts.entry(*chain).or_default();
            (if *chain == ran.call.chain { &mut logs } else { &mut remote_logs }).push(json!({
                "address": address,
                "topics": topics,
                "data": data,
                "chainId": U64::from(chain.id(ids)),
                "blockHash": header.hash,
                "blockNumber": U64::from(header.number),
                "blockTimestamp": U64::from(header.timestamp),
                "transactionHash": tx_hash,
                "transactionIndex": U64::from(index),
                "logIndex": U64::from(*count),
                "removed": false,
            }));
            *count += 1;
        }
        let mut call = json!({
            "status": U64::from(executed.context.success),
            "returnData": executed.output,
            "gasUsed": U64::from(executed.gas_used),
        });
        (call["logs"], call["remoteLogs"]) = (logs.into(), remote_logs.into());
        if *status != Status::Success {
            let error = failure(*status, executed.output.clone());
            let code = if matches!(error, RpcError::Reverted(_)) { error.code() } else { -32015 };
            call["error"] = json!({ "code": code, "message": error.to_string(), "data": executed.output });
        }
        calls.push(call);
    }
    let mut block = json!(header);
    block["evmHash"] = json!(evm_hash(&header.hash));
    (block["transactions"], block["calls"], block["uncles"]) = (transactions.into(), calls.into(), json!([]));
    Json::of(&block)
}

impl Ran {
    fn transaction(
        &self,
        hash: B256,
        block: &alloy_rpc_types_eth::Header,
        index: u64,
        ids: ChainIds,
    ) -> Transaction {
        let call = &self.call;
        let fields = TxEip1559 {
            chain_id: call.chain.id(ids),
            nonce: self.nonce,
            gas_limit: call.gas,
            max_fee_per_gas: call.max_fee_per_gas,
            max_priority_fee_per_gas: call.max_priority_fee_per_gas,
            to: call.to,
            value: call.value,
            access_list: call.access_list.clone().unwrap_or_default(),
            input: call.input.clone(),
        };
        let unsigned = Signed::new_unchecked(fields, Signature::new(U256::ZERO, U256::ZERO, false), hash);
        Transaction {
            inner: Recovered::new_unchecked(TxEnvelope::from(unsigned), call.from),
            block_hash: Some(block.hash),
            block_number: Some(block.number),
            block_timestamp: Some(block.timestamp),
            transaction_index: Some(index),
            effective_gas_price: Some(self.outcome.executed.context.gas_price),
        }
    }
}
