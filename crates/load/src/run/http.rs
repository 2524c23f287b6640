//! Blocking JSON-RPC over HTTP, for everything but the workload's own sends.

use super::wire::{Reply, ReplyError, Status};
use crate::history::Overload;
use alloy_primitives::{Address, U64};
use backon::{BlockingRetryable, ConstantBuilder};
use flotilla_protocol::{Chain, ChainIds};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::time::Duration;

const BATCH_CALLS: usize = 2_000;
const RETRIES: ConstantBuilder =
    ConstantBuilder::new().with_delay(Duration::from_millis(200)).with_jitter().with_max_times(100);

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

    /// Each account's next nonce. What the gateway refuses for load is asked for again.
    pub fn nonces(&self, chain: Chain, accounts: &[Address]) -> Result<Vec<u64>, RpcFailure> {
        let is_overload = |failure: &RpcFailure| matches!(failure, RpcFailure::Answered(error) if Overload::parse(&error.message).is_some());
        let mut nonces = Vec::with_capacity(accounts.len());
        for batch in accounts.chunks(BATCH_CALLS) {
            nonces.extend((|| self.batch_of_nonces(chain, batch)).retry(RETRIES).when(is_overload).call()?);
        }
        Ok(nonces)
    }

    fn batch_of_nonces(&self, chain: Chain, accounts: &[Address]) -> Result<Vec<u64>, RpcFailure> {
        let ask = |(id, account)| request(id, "eth_getTransactionCount", json!([account, "latest"]));
        let text = self.post(Some(chain), &accounts.iter().enumerate().map(ask).collect())?;
        let mut replies: Vec<Reply<'_>> = serde_json::from_str(&text).map_err(|error| self.failure(error))?;
        if replies.len() != accounts.len() {
            return Err(self.failure("a batch's answer is incomplete"));
        }
        replies.sort_by_key(|reply| reply.id);
        replies.into_iter().map(|reply| Ok(self.result::<U64>(reply)?.to())).collect()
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };

    #[test]
    fn nonces_are_asked_for_again_only_after_a_refusal_for_load() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let http = Http::new(&format!("http://{}", listener.local_addr().unwrap()), Duration::from_secs(30));
        let replies = [
            json!({"id": 0, "error": {"code": -32005, "message": "overloaded: retry in 200 ms"}}),
            json!({"id": 0, "result": "0x7"}),
            json!({"id": 0, "error": {"code": -32602, "message": "no such chain"}}),
        ];
        std::thread::spawn(move || {
            for (reply, stream) in replies.into_iter().zip(listener.incoming().flatten()) {
                let mut request = BufReader::new(&stream);
                request.skip_until(b'}').and_then(|_| request.skip_until(b']')).unwrap();
                write!(&stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n[{reply}]").unwrap();
            }
        });
        let ask = || http.nonces(Chain::new(1).unwrap(), &[Address::ZERO]);
        assert_eq!(ask().unwrap(), [7]);
        assert!(matches!(ask(), Err(RpcFailure::Answered(ReplyError { code: -32602, .. }))));
    }
}
