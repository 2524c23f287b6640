//! A JSON-RPC client, for Ethereum or one of Flotilla's chains.

use crate::{Error, Key, Result, abi::Portal::PortalErrors};
use alloy_consensus::TxEip1559;
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{Address, B256, Bytes, Log, TxHash, U64, U128, keccak256};
use alloy_sol_types::{SolCall, SolEvent};
use flotilla_protocol::Account;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::{fmt::Display, thread, time::Duration};
use ureq::tls::{RootCerts, TlsConfig};

const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A node can lose sight of a transaction for a few polls while it is mined.
const MOST_MISSES: u8 = 12;

pub struct Node {
    name: &'static str,
    url: String,
    agent: ureq::Agent,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Receipt {
    pub transaction_hash: TxHash,
    pub contract_address: Option<Address>,
    status: U64,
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
        Self { name, url, agent: agent() }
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

    /// Fills in the chain, nonce and fees, and the gas if that is 0. Then sends it once, and waits for it to succeed.
    pub(crate) fn send(&self, key: &Key, mut tx: TxEip1559) -> Result<Receipt> {
        let fee = |method| self.request::<U128>(method, json!([])).map(|wei| wei.to::<u128>());
        if tx.gas_limit == 0 {
            let call = json!({
                "from": key.address(), "to": tx.to, "value": tx.value, "data": tx.input, "accessList": tx.access_list,
            });
            // Another user's call may come first, and leave this one more slots to write.
            tx.gas_limit = self.number("eth_estimateGas", json!([call]))?.saturating_mul(2);
        }
        tx.chain_id = self.number("eth_chainId", json!([]))?;
        tx.nonce = self.next_nonce(key.address())?;
        tx.max_fee_per_gas = fee("eth_gasPrice")?.saturating_mul(3);
        tx.max_priority_fee_per_gas = fee("eth_maxPriorityFeePerGas")?.min(tx.max_fee_per_gas);
        let (nonce, raw) = (tx.nonce, key.sign_transaction(tx));
        let hash = keccak256(&raw);
        let sent = self.request::<TxHash>("eth_sendRawTransaction", json!([raw]));
        match sent.and_then(|_| self.receipt(hash, key.address(), nonce)) {
            Ok(Some(receipt)) if receipt.status.is_zero() => Err(Error::Reverted(hash)),
            Ok(Some(receipt)) => Ok(receipt),
            Ok(None) => Err(Error::UnknownOutcome(hash, "it is no longer pending".into())),
            Err(error) => Err(Error::UnknownOutcome(hash, error.to_string())),
        }
    }

    fn next_nonce(&self, sender: Address) -> Result<u64> {
        self.number("eth_getTransactionCount", json!([sender, "pending"]))
    }

    /// Waits for as long as it is pending. A reorg can drop it, or leave a gap before its nonce.
    fn receipt(&self, hash: TxHash, sender: Address, nonce: u64) -> Result<Option<Receipt>> {
        let mut misses = 0;
        while misses < MOST_MISSES {
            if let Some(receipt) = self.request("eth_getTransactionReceipt", json!([hash]))? {
                return Ok(Some(receipt));
            }
            thread::sleep(POLL_INTERVAL);
            let is_lost = self.request::<Value>("eth_getTransactionByHash", json!([hash]))?.is_null();
            misses += u8::from(is_lost || self.next_nonce(sender)? <= nonce);
        }
        Ok(None)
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
