//! Call trees, as geth's call tracer writes them.

use crate::{
    error::{RpcError, revert_reason},
    render::Json,
};
use alloy_primitives::{Address, B256, Bytes, U64, U256};
use flotilla_machine::{CallFrame, MAX_TRACE_BYTES, Scheme, Status, TracedLog};
use flotilla_protocol::{Chain, ChainIds, SYSTEM_ADDRESS};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default, rename_all = "camelCase", deny_unknown_fields)]
pub struct TracerConfig {
    only_top_call: bool,
    with_log: bool,
    /// No input or output is kept, so no transaction can make such a trace too large.
    pub only_payments: bool,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Call<'a> {
    r#type: &'static str,
    chain_id: U64,
    from: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    to: Option<Address>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<U256>,
    gas: U64,
    gas_used: U64,
    input: &'a Bytes,
    #[serde(skip_serializing_if = "<[u8]>::is_empty")]
    output: &'a Bytes,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    revert_reason: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    insufficient_funds: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    logs: Vec<Log<'a>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    calls: Vec<Call<'a>>,
}

#[derive(Serialize)]
struct Log<'a> {
    address: Address,
    topics: &'a [B256],
    data: &'a Bytes,
    index: U64,
    position: U64,
}

/// Leaves only what ran on `chain`, since indexers take every frame of a block for a call on that block's chain.
/// A frame elsewhere that leads here becomes an empty call of the system contract, which still shows a failure.
pub fn confine(frame: &mut CallFrame, chain: Chain) -> bool {
    frame.calls.retain_mut(|inner| confine(inner, chain));
    if frame.chain == chain {
        return true;
    }
    (frame.chain, frame.scheme, frame.from, frame.to) = (chain, Scheme::Call, SYSTEM_ADDRESS, SYSTEM_ADDRESS);
    (frame.value, frame.paid, frame.input, frame.output, frame.logs) = Default::default();
    !frame.calls.is_empty()
}

/// Leaves only the calls that paid coin, with the amount paid as their value, and those that lead to them. Says whether
/// there are any.
pub fn keep_payments(frame: &mut CallFrame) -> bool {
    frame.calls.retain_mut(keep_payments);
    (frame.input, frame.output) = Default::default();
    frame.value = frame.payment();
    !frame.value.is_zero() || !frame.calls.is_empty()
}

/// Logs are numbered on from `earlier_logs`, as in each chain's block.
pub fn render(
    root: &CallFrame,
    config: TracerConfig,
    earlier_logs: &BTreeMap<Chain, u64>,
    ids: ChainIds,
) -> Result<Json, RpcError> {
    Ok(Json::of(&call(root, config, earlier_logs, ids)?))
}

fn call<'a>(
    frame: &'a CallFrame,
    config: TracerConfig,
    earlier_logs: &BTreeMap<Chain, u64>,
    ids: ChainIds,
) -> Result<Call<'a>, RpcError> {
    if frame.is_abridged {
        let limit = MAX_TRACE_BYTES >> 20;
        return Err(RpcError::Limit(format!(
            "the calls pass more than {limit} MiB of data: use onlyTopCall"
        )));
    }
    let mut calls = Vec::new();
    for inner in frame.calls.iter().filter(|_| !config.only_top_call) {
        calls.push(call(inner, config, earlier_logs, ids)?);
    }
    let first_log = earlier_logs.get(&frame.chain).copied().unwrap_or(0);
    let log = |TracedLog { log, index, position }: &'a TracedLog| Log {
        address: log.address,
        topics: &log.topics,
        data: &log.data,
        index: U64::from(first_log + *index as u64),
        position: U64::from(calls.len().min(*position)),
    };
    let has_failed = frame.status != Status::Success;
    let is_create = matches!(frame.scheme, Scheme::Create | Scheme::Create2);
    Ok(Call {
        r#type: frame.scheme.name(),
        chain_id: U64::from(frame.chain.id(ids)),
        from: frame.from,
        to: (!(is_create && has_failed)).then_some(frame.to),
        value: (frame.scheme != Scheme::StaticCall).then_some(frame.value),
        gas: U64::from(frame.gas),
        gas_used: U64::from(frame.gas_used),
        input: &frame.input,
        output: &frame.output,
        error: has_failed.then(|| frame.status.to_string()),
        revert_reason: has_failed.then(|| revert_reason(&frame.output)).flatten(),
        insufficient_funds: frame.is_unfunded,
        logs: frame.logs.iter().filter(|_| config.with_log).map(log).collect(),
        calls,
    })
}
