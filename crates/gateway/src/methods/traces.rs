//! The `debug_trace` methods, with geth's call tracer: one tree across all chains, or in a block one chain's share of it.

mod replay;
mod tree;

use super::{
    Api, Reply,
    calls::overrides::{BlockOverrides, Overrides},
};
use crate::{
    block::BlockRef, clients::Connection, error::RpcError, limits, message::Params, mirror::State,
    render::Json,
};
use alloy_primitives::TxHash;
use alloy_rpc_types_eth::state::StateOverride;
use flotilla_machine::{Env, Machine};
use flotilla_protocol::{Chain, ChainSet, StateReader};
use parking_lot::Mutex;
use replay::{Plan, Replay, Undo};
use serde::Deserialize;
use std::{collections::BTreeMap, mem::take, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};
use tree::TracerConfig;

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase", deny_unknown_fields)]
struct Options {
    tracer: Option<String>,
    tracer_config: Option<TracerConfig>,
    timeout: Option<String>,
    state_overrides: Option<StateOverride>,
    block_overrides: Option<BlockOverrides>,
    enable_memory: bool,
    enable_return_data: bool,
    // Clients send these whatever the tracer. Each forbids something that is never done here.
    #[serde(rename = "disableMemory")]
    _disable_memory: bool,
    #[serde(rename = "disableStack")]
    _disable_stack: bool,
    #[serde(rename = "disableStorage")]
    _disable_storage: bool,
    #[serde(rename = "reexec")]
    _reexec: u64,
}

#[derive(Clone, Copy)]
struct Tracing {
    config: TracerConfig,
    timeout: Duration,
}

impl Options {
    fn for_call(self) -> Result<(Tracing, Overrides), RpcError> {
        if self.tracer.as_deref() != Some("callTracer") || self.enable_memory || self.enable_return_data {
            return Err(RpcError::invalid_params(
                r#"the only tracer is the call tracer: pass {"tracer": "callTracer"}"#,
            ));
        }
        let timeout =
            self.timeout.map_or(Some(limits::READ_TIMEOUT), |text| humantime::parse_duration(&text).ok());
        let timeout =
            timeout.ok_or_else(|| RpcError::invalid_params(r#"invalid timeout: write it like "1m30s""#))?;
        let (state, block) =
            (self.state_overrides.unwrap_or_default(), self.block_overrides.unwrap_or_default());
        Ok((Tracing { config: self.tracer_config.unwrap_or_default(), timeout }, Overrides { state, block }))
    }

    fn for_replay(self) -> Result<Tracing, RpcError> {
        if self.state_overrides.is_some() || self.block_overrides.is_some() {
            return Err(RpcError::invalid_params("only debug_traceCall takes overrides"));
        }
        Ok(self.for_call()?.0)
    }
}

impl Tracing {
    async fn in_time<T>(self, work: impl Future<Output = Result<T, RpcError>>) -> Result<T, RpcError> {
        // On a busy gateway the work can end before its timer is looked at.
        let started = Instant::now();
        let result = timeout(self.timeout, work).await.ok().filter(|_| started.elapsed() <= self.timeout);
        result.ok_or_else(|| RpcError::Execution("execution timeout".into()))?
    }
}

impl Api {
    pub(super) async fn trace_call(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (tracing, overrides) = params.or_default::<Options>(2)?.for_call()?;
        if tracing.config.only_payments {
            return Err(RpcError::invalid_params(
                "onlyPayments is for the trace of a block or a transaction",
            ));
        }
        let (call, env, state) = self.prepare(chain, params, overrides).await?;
        let trace = self.simulate(state, move |machine, state| {
            Ok(tree::render(
                &machine.trace_call(&env, state, &call)?.1,
                tracing.config,
                &BTreeMap::new(),
                env.chain_ids,
            ))
        });
        tracing.in_time(trace).await
    }

    pub(super) async fn trace_transaction(&self, url: Option<Chain>, params: &Params<'_>) -> Reply {
        let (hash, tracing) = (params.required(0)?, params.or_default::<Options>(1)?.for_replay()?);
        self.mirror.catch_up().await?;
        let entry = self.mirror.entries(url, hash).await?.pop().ok_or(RpcError::UnknownTransaction)?;
        let mut traces = self.replay(*entry.block(), Some((entry.frame(), hash)), tracing).await?;
        Ok(traces.pop().ok_or(RpcError::UnknownTransaction)?.1)
    }

    pub(super) async fn trace_block(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let tracing = params.or_default::<Options>(1)?.for_replay()?;
        let block =
            self.mirror.block_by_id(chain, params.required(0)?).await?.ok_or(RpcError::UnknownBlock)?;
        if block.header.totals(chain).listed == 0 {
            return Ok(Json::array([]));
        }
        let traces = self.replay(block.header.block(chain), None, tracing).await?;
        let item = |hash, trace: Json| trace.enclosed(&[&format!(r#"{{"txHash":"{hash}","result":"#)], "}");
        Ok(Json::array(traces.into_iter().map(|(hash, trace)| item(hash, trace))))
    }

    /// Traces the transactions that a block lists, or `only` the one in this frame with this hash.
    async fn replay(
        &self,
        block: BlockRef,
        only: Option<(u32, TxHash)>,
        tracing: Tracing,
    ) -> Result<Vec<(TxHash, Json)>, RpcError> {
        let mut state = self.mirror.state_after(Some(block.slot - 1))?;
        let record = self.mirror.record(block.slot, self.chains_at(None)).await?;
        let record = record.filter(|(record, _)| record.header.env.branch == block.branch);
        let (record, _) = record.ok_or(RpcError::Superseded)?;
        let env = Env::new(&self.mirror.params, &record.header.env);
        let (mut replay, frames) = match only {
            Some((frame, _)) => (Replay::new(record, env.chain_ids), vec![frame]),
            None => {
                let replay = Replay::new(record, env.chain_ids);
                self.workers.run(move || replay.frames(block.chain).map(|frames| (replay, frames))).await?
            }
        };

        let shown = match only {
            _ if tracing.config.only_payments => ChainSet::EMPTY,
            Some(_) => env.chains,
            None => ChainSet::only(block.chain),
        };
        let (mut traces, charge) = (Vec::new(), Arc::new(Mutex::new(Connection::current().charge(0))));
        for frame in frames {
            let only = only.map(|(_, hash)| hash);
            let plan = move || Ok((replay.plan(&mut state, block.chain, frame, only)?, replay, state));
            let (mut stack, mut keys);
            (Plan { stack, keys }, replay, state) = self.workers.run(plan).await?;
            keys.retain(|(chain, key)| state.get(*chain, key).is_none());
            state.load(keys).await?;
            let (env, charge, mut undo) = (env.clone(), charge.clone(), Undo::default());
            // An attempt that misses a key keeps the transactions that it got through.
            let attempt = move |machine: &mut Machine, state: &mut State| {
                while let Some(next) = stack.last() {
                    let outcome = if next.is_traced {
                        let (outcome, mut root) = match next.is_failed_entry {
                            true => machine.trace_failed(&env, state, &next.transaction)?,
                            false => machine.trace_on(&env, state, &next.transaction, shown)?,
                        };
                        if only.is_none() {
                            tree::confine(&mut root, block.chain);
                        }
                        if tracing.config.only_payments {
                            tree::keep_payments(&mut root);
                        }
                        let trace = tree::render(&root, tracing.config, &next.earlier_logs, env.chain_ids);
                        match trace
                            .and_then(|trace| charge.lock().try_grow(trace.footprint()).map(|()| trace))
                        {
                            Ok(trace) => traces.push((next.transaction.hash, trace)),
                            Err(error) => return Ok(Err(error)),
                        }
                        outcome
                    } else if next.is_failed_entry {
                        machine.fail(&env, state, &next.transaction)?
                    } else {
                        machine.execute(&env, state, &next.transaction)?
                    };
                    undo.commit(state, &outcome.access)?;
                    stack.pop();
                }
                take(&mut undo).roll_back(state);
                Ok(Ok(take(&mut traces)))
            };
            let result;
            (result, state) = tracing.in_time(self.run_until_complete(state, attempt)).await?;
            traces = result?;
        }
        Ok(traces)
    }
}
