//! Where the final records come from: the public JSON-RPC, as for any outsider.

mod pieces;

use alloy_primitives::{B256, U64};
use flotilla_protocol::{ChainSet, FirstBlock, MAX_CHAINS, Overload, Record, RecordHash, Slot};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::json;
use std::{
    sync::atomic::{AtomicUsize, Ordering},
    thread,
    time::{Duration, Instant},
};
use ureq::tls::{RootCerts, TlsConfig};

const TIMEOUT: Duration = Duration::from_secs(120);
const FINALITY_PATIENCE: Duration = Duration::from_secs(30);
const MAX_REPLY_BYTES: u64 = 4 << 30;
/// How many times each gateway is tried for one request.
const ROUNDS: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(300);

#[derive(Clone, Debug)]
pub struct FinalSlot {
    pub record: Record,
    /// Each chain's state root before and after, by chain index. `None` if it has not been verified.
    pub roots: Vec<Option<(B256, B256)>>,
}

#[derive(Debug, thiserror::Error)]
#[error("{request}: {cause}")]
pub struct SourceError {
    pub request: String,
    pub cause: String,
}

pub trait Source: Sync {
    /// Gives `wanted` a fair time to become final first.
    fn newest_final(&self, wanted: Slot) -> Result<Slot, SourceError>;
    fn fetch(&self, slot: Slot) -> Result<FinalSlot, SourceError>;
}

/// Reads the record with this slot and hash from somewhere other than a gateway.
pub type RecordReader = Box<dyn Fn(Slot, RecordHash) -> Result<Record, String> + Send + Sync>;

/// Asks gateways in turn, moving on when one fails.
pub struct Gateways {
    urls: Vec<String>,
    current: AtomicUsize,
    agent: ureq::Agent,
    reader: Option<RecordReader>,
    first_block: FirstBlock,
}

#[derive(Deserialize)]
struct Reply<T> {
    result: Option<T>,
    error: Option<serde_json::Value>,
}

/// Why a call failed, with the gateway's error object if it gave one.
struct Failure {
    error: SourceError,
    object: serde_json::Value,
}

impl From<Failure> for SourceError {
    fn from(failure: Failure) -> Self {
        failure.error
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct SlotReply {
    slot: U64,
    record_bytes: U64,
    hash: RecordHash,
    blocks: Vec<BlockReply>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct BlockReply {
    chain_id: U64,
    parent_state_root: Option<B256>,
    state_root: Option<B256>,
}

impl Gateways {
    /// Takes base URLs, such as `http://127.0.0.1:8545`. With a `reader`, they are asked only for hashes and roots.
    pub fn new(urls: &[String], reader: Option<RecordReader>) -> Self {
        #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
        let provider = rustls::crypto::ring::default_provider().into();
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::PlatformVerifier)
            .unversioned_rustls_crypto_provider(provider);
        Self {
            reader,
            first_block: FirstBlock::default(),
            urls: urls.iter().map(|url| format!("{}/chain/1", url.trim_end_matches('/'))).collect(),
            current: AtomicUsize::new(0),
            agent: ureq::Agent::config_builder()
                .timeout_global(Some(TIMEOUT))
                .proxy(None)
                .tls_config(tls.build())
                .build()
                .into(),
        }
    }

    /// For a network whose blocks start there.
    pub fn numbered_from(self, first_block: FirstBlock) -> Self {
        Self { first_block, ..self }
    }

    /// What JSON-RPC calls a slot.
    pub fn number(&self, slot: Slot) -> U64 {
        U64::from(self.first_block.number(slot))
    }

    pub fn slot(&self, number: U64) -> Slot {
        self.first_block.nearest_slot(number.to())
    }

    /// A `null` result is an error.
    pub fn call<T: DeserializeOwned>(
        &self,
        method: &str,
        params: serde_json::Value,
    ) -> Result<T, SourceError> {
        Ok(self.try_call(method, params)?)
    }

    fn try_call<T: DeserializeOwned>(&self, method: &str, params: serde_json::Value) -> Result<T, Failure> {
        let request = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).to_string();
        let (mut cause, mut object) = ("no gateway was named".to_owned(), serde_json::Value::Null);
        for _ in 0..ROUNDS * self.urls.len() {
            let current = self.current.load(Ordering::Relaxed);
            let url = &self.urls[current % self.urls.len()];
            match self.post(url, &request) {
                Ok(Reply { result: Some(result), .. }) => return Ok(result),
                Ok(Reply { error: Some(error), .. }) => (cause, object) = (format!("{url}: {error}"), error),
                Ok(_) => cause = format!("{url}: it has no such slot"),
                Err(error) => cause = format!("{url}: {error}"),
            }
            self.current.fetch_max(current + 1, Ordering::Relaxed);
            thread::sleep(RETRY_PAUSE);
        }
        Err(Failure { error: SourceError { request: format!("{method}{params}"), cause }, object })
    }

    /// Waits for its quota. To fail instead would waste what the earlier calls for one record have spent.
    fn post<T: DeserializeOwned>(
        &self,
        url: &str,
        request: &str,
    ) -> Result<Reply<T>, Box<dyn std::error::Error>> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let mut response = self.agent.post(url).content_type("application/json").send(request)?;
            let body = response.body_mut().with_config().limit(MAX_REPLY_BYTES).read_to_vec()?;
            let reply: Reply<T> = serde_json::from_slice(&body)?;
            match reply.error.as_ref().and_then(quota_wait) {
                Some(wait) if Instant::now() < deadline => thread::sleep(wait.min(TIMEOUT)),
                _ => return Ok(reply),
            }
        }
    }
}

fn quota_wait(error: &serde_json::Value) -> Option<Duration> {
    let data = Some(&error["data"]).filter(|data| data["reason"] == Overload::Quota.name())?;
    data["retryAfterMs"].as_u64().map(Duration::from_millis)
}

impl Source for Gateways {
    fn newest_final(&self, wanted: Slot) -> Result<Slot, SourceError> {
        let deadline = Instant::now() + FINALITY_PATIENCE;
        loop {
            let newest = self.slot(self.call::<SlotReply>("flotilla_getSlot", json!(["finalized"]))?.slot);
            if newest >= wanted || Instant::now() >= deadline {
                return Ok(newest);
            }
            thread::sleep(RETRY_PAUSE);
        }
    }

    fn fetch(&self, slot: Slot) -> Result<FinalSlot, SourceError> {
        let number = self.number(slot);
        let SlotReply { hash, blocks, record_bytes, .. } = self.call("flotilla_getSlot", json!([number]))?;
        let record = match &self.reader {
            Some(read) => read(slot, hash),
            None => {
                let ids = ChainSet::first(MAX_CHAINS).iter().zip(blocks.iter().map(|block| block.chain_id));
                Ok(self.record(slot, record_bytes.to(), &Vec::from_iter(ids))?)
            }
        };
        let record = record.map_err(|cause| SourceError { request: format!("record {slot}"), cause })?;
        let roots = blocks.iter().map(|block| block.parent_state_root.zip(block.state_root)).collect();
        Ok(FinalSlot { record, roots })
    }
}
