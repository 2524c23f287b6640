//! A JSON-RPC client, for Ethereum or one of Flotilla's chains.

use crate::{Error, Outbox, Result, abi::Portal::PortalErrors, head::Header};
use alloy_consensus::TxEip1559;
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{Address, B256, Bytes, Log, TxHash, U64};
use alloy_sol_types::{SolCall, SolEvent};
use flotilla_protocol::Account;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::{
    fmt::Display,
    sync::{Arc, atomic::AtomicU64},
    thread,
    time::{Duration, Instant},
};
use ureq::tls::{RootCerts, TlsConfig};

const TIMEOUT: Duration = Duration::from_secs(60);
/// How long a request is tried again.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Network {
    Ethereum,
    Flotilla,
}

pub struct Node {
    pub(crate) network: Network,
    url: String,
    agent: ureq::Agent,
    pub(crate) outbox: Option<Arc<Outbox>>,
    /// The block of the last transaction that this process has sent.
    pub(crate) newest_receipt: AtomicU64,
    /// When it last said that it was not syncing, in Unix seconds.
    pub(crate) synced_at: AtomicU64,
}

enum Failure {
    Unanswered(String),
    /// A JSON-RPC error.
    Refused(Value),
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Receipt {
    pub transaction_hash: TxHash,
    pub contract_address: Option<Address>,
    pub status: U64,
    pub block_number: U64,
    pub block_hash: Option<B256>,
    pub logs: Vec<Log>,
}

/// A reply of `flotilla_getSlot` for a verified slot.
#[derive(Deserialize)]
pub(crate) struct VerifiedSlot {
    pub slot: U64,
    pub hash: B256,
    blocks: Vec<Block>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Block {
    state_root: B256,
}

pub(crate) fn agent() -> ureq::Agent {
    #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
    let tls = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(rustls::crypto::ring::default_provider().into());
    let config =
        ureq::Agent::config_builder().tls_config(tls.root_certs(RootCerts::PlatformVerifier).build());
    config.timeout_global(Some(TIMEOUT)).proxy(None).http_status_as_error(false).build().into()
}

/// A transaction for [`Node::send`] to complete.
pub(crate) fn calling(contract: Address, call: &impl SolCall) -> TxEip1559 {
    TxEip1559 { to: contract.into(), input: call.abi_encode().into(), ..TxEip1559::default() }
}

fn request_body(method: &str, params: Value) -> String {
    json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).to_string()
}

pub(crate) fn as_call(sender: Address, tx: &TxEip1559) -> Value {
    json!({"from": sender, "to": tx.to, "value": tx.value, "data": tx.input, "accessList": tx.access_list})
}

pub(crate) fn retrying<T, E>(
    patience: Duration,
    attempt: impl Fn() -> Result<T, E>,
    may_pass: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let (began, mut backoff) = (Instant::now(), FIRST_BACKOFF);
    loop {
        match attempt() {
            Err(error) if may_pass(&error) && began.elapsed() < patience => thread::sleep(backoff),
            outcome => return outcome,
        }
        backoff = LONGEST_BACKOFF.min(2 * backoff);
    }
}

impl Node {
    pub fn new(network: Network, url: String) -> Self {
        Self {
            network,
            url,
            agent: agent(),
            outbox: None,
            newest_receipt: AtomicU64::new(0),
            synced_at: AtomicU64::new(0),
        }
    }

    /// Keeps each transaction there from before it leaves until its outcome is told.
    pub fn with_outbox(self, outbox: Option<Arc<Outbox>>) -> Self {
        Self { outbox, ..self }
    }

    fn failure(&self, request: &str, cause: impl Display) -> Error {
        Error::Request { node: self.network, request: request.into(), cause: cause.to_string() }
    }

    /// It tries again for a while, so the request must be one that can be repeated.
    pub fn request<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T> {
        self.request_within(PATIENCE, method, params)
    }

    pub(crate) fn request_within<T: DeserializeOwned>(
        &self,
        patience: Duration,
        method: &str,
        params: Value,
    ) -> Result<T> {
        let body = request_body(method, params);
        let may_pass = |failure: &Failure| match failure {
            Failure::Unanswered(_) => true,
            // Providers share no codes for throttling, or for a block that one of their nodes lacks.
            Failure::Refused(error) => self.network == Network::Ethereum && !is_revert(error),
        };
        match retrying(patience, || self.post(&body), may_pass) {
            Ok(result) => T::deserialize(result).map_err(|cause| self.failure(method, cause)),
            Err(Failure::Unanswered(cause)) => Err(self.failure(method, cause)),
            Err(Failure::Refused(error)) => Err(self.failure(method, explain(&error))),
        }
    }

    /// Fails only if the node says that it would revert, so a node that will not say stops nothing.
    pub(crate) fn refuse_revert(&self, sender: Address, tx: &TxEip1559) -> Result<()> {
        match self.post(&request_body("eth_call", json!([as_call(sender, tx), "latest"]))) {
            Err(Failure::Refused(error)) if is_revert(&error) => Err(Error::WouldRevert(explain(&error))),
            _ => Ok(()),
        }
    }

    fn post(&self, body: &str) -> Result<Value, Failure> {
        let exchange = || -> Result<_, ureq::Error> {
            let response = self.agent.post(&self.url).content_type("application/json").send(body)?;
            Ok((response.status(), response.into_body().read_to_vec()?))
        };
        let (status, body) = exchange().map_err(|error| Failure::Unanswered(error.to_string()))?;
        let mut reply: Value = serde_json::from_slice(&body).unwrap_or_default();
        if !reply["error"].is_null() {
            return Err(Failure::Refused(reply["error"].take()));
        }
        let result = reply.get_mut("result").map(Value::take);
        result.ok_or_else(|| Failure::Unanswered(format!("HTTP {status}, and no JSON-RPC reply")))
    }

    pub(crate) fn number(&self, method: &str, params: Value) -> Result<u64> {
        Ok(self.request::<U64>(method, params)?.to())
    }

    pub(crate) fn read<C: SolCall>(&self, to: Address, call: &C, at: BlockNumberOrTag) -> Result<C::Return> {
        self.call(to, call, json!(at))
    }

    /// By hash, so that a node which lacks the block fails, and gives no other's state.
    pub(crate) fn read_at<C: SolCall>(&self, to: Address, call: &C, at: Header) -> Result<C::Return> {
        self.call(to, call, json!({"blockHash": at.hash}))
    }

    fn call<C: SolCall>(&self, to: Address, call: &C, at: Value) -> Result<C::Return> {
        let output: Bytes =
            self.request("eth_call", json!([{"to": to, "data": Bytes::from(call.abi_encode())}, at]))?;
        C::abi_decode_returns(&output)
            .or(Err(self.failure(C::SIGNATURE, format!("{to} has no such contract at block {at}"))))
    }

    /// Without its code.
    pub(crate) fn account(&self, address: Address, at: BlockNumberOrTag) -> Result<Account> {
        let nonce = self.number("eth_getTransactionCount", json!([address, at]))?;
        Ok(Account { nonce, balance: self.request("eth_getBalance", json!([address, at]))?, code_hash: None })
    }

    pub(crate) fn slot(&self, at: BlockNumberOrTag) -> Result<VerifiedSlot> {
        self.request("flotilla_getSlot", json!([at]))
    }
}

/// Of a call to the bridge that no node has answered.
pub(crate) fn decode_returns<C: SolCall>(output: &[u8]) -> Result<C::Return> {
    C::abi_decode_returns(output).or(Err(Error::NoAnswer))
}

fn is_revert(error: &Value) -> bool {
    error["code"] == 3 || error.to_string().to_lowercase().contains("revert")
}

/// The name of the portal's error, or else the node's message.
fn explain(error: &Value) -> String {
    let name = Bytes::deserialize(&error["data"])
        .ok()
        .and_then(|data| PortalErrors::name_by_selector(*data.first_chunk()?));
    match (name, error["message"].as_str()) {
        (Some(name), _) => format!("it reverts with {name}"),
        (_, Some(message)) => match error["data"]["reason"].as_str() {
            Some(reason) => format!("{message} ({reason})"),
            None => message.into(),
        },
        _ => error.to_string(),
    }
}

pub(crate) fn events<E: SolEvent>(logs: &[Log], contract: Address) -> impl Iterator<Item = E> {
    logs.iter().filter(move |log| log.address == contract).filter_map(|log| E::decode_log_data(log).ok())
}

impl Receipt {
    /// For a read that follows a success, whose failure must not pass for the transaction's.
    pub fn then<T>(&self, read: Result<T>) -> Result<T> {
        read.map_err(|cause| Error::Unread(self.transaction_hash, cause.to_string()))
    }

    pub fn events<E: SolEvent>(&self, contract: Address) -> impl Iterator<Item = E> {
        events(&self.logs, contract)
    }
}

impl VerifiedSlot {
    pub fn state_roots(&self) -> Vec<B256> {
        self.blocks.iter().map(|block| block.state_root).collect()
    }
}
