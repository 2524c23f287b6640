//! Blocking JSON-RPC over HTTP, for everything but the workload's own sends.

use super::wire::{Reply, ReplyError, Status};
use alloy_primitives::{Address, U64};
use flotilla_protocol::{Chain, ChainIds};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::time::Duration;

const BATCH_CALLS: usize = 2_000;

#[derive(Debug, thiserror::Error)]
pub enum RpcFailure {
    #[error("{url}: {cause}")]
    Transport { url: String, cause: String },
    #[error(transparent)]
    Answered(#[from] ReplyError),
}

pub struct Http {
    agent: ureq::Agent,
    base: String,
}

impl Http {
    pub fn new(base: &str, timeout: Duration) -> Self {
        let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(timeout));
        Self { agent: config.build().into(), base: base.trim_end_matches('/').to_owned() }
    }

    /// A patient client for the first of `urls` that gives its status. There must be at least one.
    pub(crate) fn first_answering(urls: &[String]) -> Result<(Self, Status), RpcFailure> {
        let ask = |url: &String| {
            let status = Self::new(url, Duration::from_secs(3)).status()?;
            Ok((Self::new(url, Duration::from_secs(30)), status))
        };
        urls[1..].iter().fold(ask(&urls[0]), |found, url| found.or_else(|_| ask(url)))
    }

    /// Those of the network behind `urls`. There must be at least one.
    pub fn chain_ids(urls: &[String]) -> Result<ChainIds, RpcFailure> {
        let (http, _) = Self::first_answering(urls)?;
        let first: U64 = http.call(Chain::new(1), "eth_chainId", json!([]))?;
        let ids = ChainIds { base: first.to::<u64>().saturating_sub(1) };
        ids.check()
            .map(|()| ids)
            .map_err(|_| http.failure(format!("no network's first chain has the id {first}")))
    }

    pub(crate) fn status(&self) -> Result<Status, RpcFailure> {
        self.call(None, "flotilla_getStatus", json!([]))
    }

    /// The `flotilla_*` methods need no chain.
    pub fn call<T: DeserializeOwned>(
        &self,
        chain: Option<Chain>,
        method: &str,
        params: Value,
    ) -> Result<T, RpcFailure> {
        let text = self.post(chain, &request(0, method, params))?;
        self.result(serde_json::from_str(&text).map_err(|error| self.failure(error))?)
    }

    /// Each account's next nonce.
    pub fn nonces(&self, chain: Chain, accounts: &[Address]) -> Result<Vec<u64>, RpcFailure> {
        let mut nonces = Vec::with_capacity(accounts.len());
        for batch in accounts.chunks(BATCH_CALLS) {
            let ask = |(id, account)| request(id, "eth_getTransactionCount", json!([account, "latest"]));
            let text = self.post(Some(chain), &batch.iter().enumerate().map(ask).collect())?;
            let mut replies: Vec<Reply<'_>> =
                serde_json::from_str(&text).map_err(|error| self.failure(error))?;
            if replies.len() != batch.len() {
                return Err(self.failure("a batch's answer is incomplete"));
            }
            replies.sort_by_key(|reply| reply.id);
            for reply in replies {
                nonces.push(self.result::<U64>(reply)?.to());
            }
        }
        Ok(nonces)
    }

    fn post(&self, chain: Option<Chain>, body: &Value) -> Result<String, RpcFailure> {
        let url = format!("{}/chain/{}", self.base, chain.map_or(1, Chain::number));
        let response = self.agent.post(url).content_type("application/json").send(body.to_string());
        response
            .and_then(|mut response| response.body_mut().read_to_string())
            .map_err(|error| self.failure(error))
    }

    fn result<T: DeserializeOwned>(&self, reply: Reply<'_>) -> Result<T, RpcFailure> {
        match reply.error {
            Some(error) => Err(error.into()),
            None => serde_json::from_str(reply.result.map_or("null", |raw| raw.get()))
                .map_err(|error| self.failure(error)),
        }
    }

    fn failure(&self, cause: impl ToString) -> RpcFailure {
        RpcFailure::Transport { url: self.base.clone(), cause: cause.to_string() }
    }
}

fn request(id: usize, method: &str, params: Value) -> Value {
    json!({"jsonrpc": "2.0", "id": id, "method": method, "params": params})
}
