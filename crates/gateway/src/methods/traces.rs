//! `debug_traceTransaction` and `debug_traceCall`, with geth's call tracer: one tree across all chains.

use super::{
    Api, Reply,
    calls::overrides::{BlockOverrides, Overrides},
};
use crate::{
    mirror::State,
    render::Json,
    rpc::{Params, RpcError, revert_reason},
};
use alloy_primitives::{TxHash, U64};
use alloy_rpc_types_eth::state::StateOverride;
use flotilla_machine::{CallFrame, Env, Error, Machine, Scheme, Status};
use flotilla_protocol::{Chain, ChainSet, EntryKind, Part, Record, StateReader, Transaction};
use flotilla_view::ChainKey;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Options {
    tracer: Option<String>,
    tracer_config: Option<TracerConfig>,
    state_overrides: Option<StateOverride>,
    block_overrides: Option<BlockOverrides>,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct TracerConfig {
    only_top_call: bool,
}

impl Options {
    fn config(&self) -> Result<TracerConfig, RpcError> {
        match self.tracer.as_deref() {
            Some("callTracer") => Ok(self.tracer_config.unwrap_or_default()),
            _ => Err(RpcError::invalid_params(
                r#"the only tracer is the call tracer: pass {"tracer": "callTracer"}"#,
            )),
        }
    }
}

/// What must run again to reach a transaction, given the state before its frame.
struct Replay {
    /// The transaction itself, then the earlier ones that could have affected it, newest first.
    stack: Vec<Transaction>,
    /// Keys that the frame used on their chains, to be fetched together.
    keys: Vec<ChainKey>,
}

impl Api {
    pub(super) async fn trace_call(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let options: Options = params.or_default(2)?;
        let config = options.config()?;
        let overrides = Overrides {
            state: options.state_overrides.unwrap_or_default(),
            block: options.block_overrides.unwrap_or_default(),
        };
        let (call, env, state) = self.prepare(chain, params, overrides).await?;
        self.simulate(state, move |machine, state| {
            Ok(render(&machine.trace_call(&env, state, &call)?.1, config))
        })
        .await
    }

    pub(super) async fn trace_transaction(&self, url: Option<Chain>, params: &Params<'_>) -> Reply {
        let (hash, config) = (params.required(0)?, params.or_default::<Options>(1)?.config()?);
        self.mirror.catch_up().await?;
        let entry = self.mirror.entries(url, hash).await?.pop().ok_or(RpcError::UnknownTransaction)?;
        let (block, frame) = (*entry.block(), entry.frame());
        let mut state = self.mirror.state_after(Some(block.slot - 1))?;
        let record = self.mirror.record(block.slot, self.mirror.params.all_chains()).await?;
        let record =
            record.map(|(record, _)| record).filter(|record| record.header.env.branch == block.branch);
        let record = record.ok_or(RpcError::Superseded)?;
        let env = Env::new(&self.mirror.params, &record.header.env);

        let rewind = move || Ok((advance_to_frame(&mut state, &record, frame, hash)?, state));
        let (Replay { mut stack, mut keys }, mut state) = self.workers.run(rewind).await?;
        keys.retain(|(chain, key)| state.get(*chain, key).is_none());
        state.load(keys).await?;
        // An attempt that misses a key keeps the transactions that it got through.
        let replay = move |machine: &mut Machine, state: &mut State| -> Result<Json, Error> {
            while let [_, .., earlier] = &stack[..] {
                let outcome = machine.execute(&env, state, earlier)?;
                state.commit(&outcome.access);
                stack.pop();
            }
            Ok(render(&machine.trace(&env, state, &stack[0])?.1, config))
        };
        self.simulate(state, replay).await
    }
}

/// Moves `state` from the start of the slot to the start of `frame`, on the chains that matter to `hash`.
fn advance_to_frame(
    state: &mut State,
    record: &Record,
    frame: u32,
    hash: TxHash,
) -> Result<Replay, RpcError> {
    let mut parts = Vec::new();
    for block in record.blocks.values() {
        // Frame numbers ascend, and are inside the parts.
        let count = block.partition_point(|part| part.decode().is_ok_and(|part| part.frame < frame));
        parts.extend(
            block.get(count).map(|part| part.decode()).transpose()?.filter(|part| part.frame == frame),
        );
    }
    let (stack, chains) = predecessors(&parts, hash)?;
    for chain in chains.iter() {
        for part in &record.blocks[&chain] {
            let part = part.decode()?;
            if part.frame >= frame {
                break;
            }
            part.changes.writes.into_iter().for_each(|(key, value)| state.set(chain, key, value));
        }
    }
    let relevant = parts.iter().filter(|part| chains.contains(part.chain));
    let keys = relevant.flat_map(|part| part.changes.keys().map(|key| (part.chain, *key))).collect();
    Ok(Replay { stack, keys })
}

/// Walks back through one frame, collecting each transaction that shares a chain with those collected so far.
fn predecessors(frame: &[Part], hash: TxHash) -> Result<(Vec<Transaction>, ChainSet), RpcError> {
    let mut order = BTreeMap::<_, (ChainSet, Option<_>)>::new();
    for part in frame {
        for entry in &part.entries {
            let (touched, home) = order.entry(entry.order()).or_default();
            touched.insert(part.chain);
            if let EntryKind::Home { raw, .. } = &entry.kind {
                *home = Some((raw, &entry.context));
            }
        }
    }
    let (mut stack, mut chains) = (Vec::new(), ChainSet::EMPTY);
    for (touched, home) in order.into_values().rev() {
        if let Some((raw, context)) = home
            && (context.hash == hash || !touched.intersection(chains).is_empty())
        {
            chains = chains.union(touched);
            stack.push(Transaction::with_signer(raw.clone(), context.signer)?);
        }
    }
    if stack.is_empty() { Err(RpcError::UnknownTransaction) } else { Ok((stack, chains)) }
}

fn render(root: &CallFrame, config: TracerConfig) -> Json {
    Json::of(&tree(root, config))
}

fn tree(frame: &CallFrame, config: TracerConfig) -> Value {
    let mut call = json!({
        "type": frame.scheme.name(),
        "chainId": U64::from(frame.chain.id()),
        "from": frame.from,
        "to": frame.to,
        "gas": U64::from(frame.gas),
        "gasUsed": U64::from(frame.gas_used),
        "input": frame.input,
    });
    if frame.scheme != Scheme::StaticCall {
        call["value"] = json!(frame.value);
    }
    if !frame.output.is_empty() {
        call["output"] = json!(frame.output);
    }
    if frame.status != Status::Success {
        call["error"] = json!(frame.status.to_string());
        if let Some(reason) = revert_reason(&frame.output) {
            call["revertReason"] = json!(reason);
        }
    }
    if !config.only_top_call && !frame.calls.is_empty() {
        call["calls"] = frame.calls.iter().map(|inner| tree(inner, config)).collect();
    }
    call
}
