//! A JSON-RPC client, for Ethereum or one of Flotilla's chains.

use crate::{Error, Result, abi::Portal::PortalErrors};
use alloy_consensus::TxEip1559;
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{Address, B256, Bytes, Log, TxHash, U64};
use alloy_sol_types::{SolCall, SolEvent};
use flotilla_protocol::Account;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::{
    fmt::Display,
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};
use ureq::tls::{RootCerts, TlsConfig};

const TIMEOUT: Duration = Duration::from_secs(60);
/// Five of Ethereum's slots.
const OLDEST_HEAD_S: u64 = 60;

pub struct Node {
    name: &'static str,
    url: String,
    agent: ureq::Agent,
    pub(crate) outbox: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Receipt {
    pub transaction_hash: TxHash,
    pub contract_address: Option<Address>,
    pub status: U64,
    logs: Vec<Log>,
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

impl Node {
    pub fn new(name: &'static str, url: String) -> Self {
        Self { name, url, agent: agent(), outbox: None }
    }

    /// Keeps each transaction in this folder from before it leaves until its outcome is known.
    pub fn with_outbox(self, outbox: Option<PathBuf>) -> Self {
        Self { outbox, ..self }
    }

    fn failure(&self, request: &str, cause: impl Display) -> Error {
        Error::Request { node: self.name, request: request.into(), cause: cause.to_string() }
    }

    pub fn request<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T> {
        let ask = || -> Result<T, Box<dyn std::error::Error>> {
            let body = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).to_string();
            let response = self.agent.post(&self.url).content_type("application/json").send(body)?;
            let (status, body) = (response.status(), response.into_body().read_to_vec()?);
            let reply: Value =
                serde_json::from_slice(&body).or(Err(format!("HTTP {status}, and no JSON")))?;
            match &reply["error"] {
                Value::Null => Ok(T::deserialize(&reply["result"])?),
                error => Err(explain(error).into()),
            }
        };
        ask().map_err(|cause| self.failure(method, cause))
    }

    pub(crate) fn number(&self, method: &str, params: Value) -> Result<u64> {
        Ok(self.request::<U64>(method, params)?.to())
    }

    pub(crate) fn read<C: SolCall>(&self, to: Address, call: &C, at: BlockNumberOrTag) -> Result<C::Return> {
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

    /// The node's newest block, which is Ethereum's only if the node keeps up.
    pub(crate) fn present(&self) -> Result<BlockNumberOrTag> {
        #[derive(Deserialize)]
        struct Head {
            number: U64,
            timestamp: U64,
        }
        if self.request::<Value>("eth_syncing", json!([]))? != false {
            return Err(Error::Syncing);
        }
        let head: Head = self.request("eth_getBlockByNumber", json!(["latest", false]))?;
        let age = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().saturating_sub(head.timestamp.to());
        if age > OLDEST_HEAD_S { Err(Error::Behind(age)) } else { Ok(head.number.to::<u64>().into()) }
    }
}

/// The name of the portal's error, or else the node's message.
fn explain(error: &Value) -> String {
    let name = Bytes::deserialize(&error["data"])
        .ok()
        .and_then(|data| PortalErrors::name_by_selector(*data.first_chunk()?));
    match (name, error["message"].as_str()) {
        (Some(name), _) => format!("it reverts with {name}"),
        (_, Some(message)) => message.into(),
        _ => error.to_string(),
    }
}

impl Receipt {
    pub fn events<E: SolEvent>(&self, contract: Address) -> impl Iterator<Item = E> {
        self.logs
            .iter()
            .filter(move |log| log.address == contract)
            .filter_map(|log| E::decode_log_data(log).ok())
    }
}

impl VerifiedSlot {
    pub fn state_roots(&self) -> Vec<B256> {
        self.blocks.iter().map(|block| block.state_root).collect()
    }
}
