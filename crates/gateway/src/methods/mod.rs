//! The API: which method does what, and the bounds that all reads share.

mod accounts;
mod blocks;
mod calls;
mod filters;
mod logs;
mod network;
mod sends;
mod subscriptions;
mod traces;

pub use subscriptions::{Push, Subscriptions};

use crate::{
    limits,
    mirror::Mirror,
    render::Json,
    rpc::{Call, Params, RpcError},
    send::Sender,
    workers::Workers,
};
use alloy_primitives::{Bytes, keccak256};
use flotilla_protocol::Chain;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// A reorg can take away the state that a read began on. It then starts again, up to this many times in all.
const ATTEMPTS: usize = 3;

type Reply = Result<Json, RpcError>;

pub struct Api {
    mirror: Arc<Mirror>,
    sender: Arc<Sender>,
    workers: Workers,
    reads: Arc<Semaphore>,
    subscriptions: Arc<Semaphore>,
    filters: filters::Filters,
    rendered: blocks::Rendered,
}

/// One connection, or one HTTP request.
pub struct Client {
    api: Arc<Api>,
    /// `None` at `/any`.
    chain: Option<Chain>,
    /// Only a WebSocket has these.
    subscriptions: Option<Subscriptions>,
}

impl Client {
    pub fn new(api: Arc<Api>, chain: Option<Chain>, subscriptions: Option<Subscriptions>) -> Self {
        Self { api, chain, subscriptions }
    }

    pub fn is_send(call: &Call) -> bool {
        call.method.starts_with("eth_sendRawTransaction")
    }

    pub async fn call(&self, call: &Call<'_>) -> Reply {
        let raw_params = call.params.map(|params| params.get());
        let params = || Params::parse(raw_params);
        let (api, chain) = (&self.api, self.chain);
        // Sends are polled by the connection's own task. The rest is boxed to keep their futures small.
        let reply = match (&*call.method, &self.subscriptions) {
            ("eth_sendRawTransactionSync", _) => api.send_and_wait(chain, &params()?).await,
            ("eth_sendRawTransaction", _) => Box::pin(api.send(chain, &params()?)).await,
            ("eth_subscribe", Some(open)) => Box::pin(open.subscribe(api, chain, &params()?)).await,
            ("eth_unsubscribe", Some(open)) => open.unsubscribe(&params()?),
            ("eth_subscribe" | "eth_unsubscribe", None) => {
                Err(RpcError::InvalidRequest("notifications not supported: use a WebSocket".into()))
            }
            (method, _) => api
                .spawn_read(chain, method.into(), raw_params.map(String::from))?
                .await
                .unwrap_or_else(|panic| Err(RpcError::Internal(panic.to_string()))),
        };
        reply.inspect_err(|error| {
            metrics::counter!("flotilla_gateway_errors_total", "code" => error.code().to_string())
                .increment(1);
        })
    }
}

impl Api {
    pub fn new(mirror: Arc<Mirror>, sender: Arc<Sender>, workers: Workers) -> Self {
        Self {
            mirror,
            sender,
            workers,
            reads: Arc::new(Semaphore::new(limits::CONCURRENT_READS)),
            subscriptions: Arc::new(Semaphore::new(limits::SUBSCRIPTIONS)),
            filters: filters::Filters::default(),
            rendered: blocks::Rendered::default(),
        }
    }

    pub fn has_chain(&self, chain: Chain) -> bool {
        self.mirror.params.all_chains().contains(chain)
    }

    /// A read has a task of its own, so that a client which stops listening holds up nobody else's turn.
    fn spawn_read(
        self: &Arc<Self>,
        chain: Option<Chain>,
        method: String,
        params: Option<String>,
    ) -> Result<tokio::task::JoinHandle<Reply>, RpcError> {
        let (api, turn) =
            (self.clone(), self.reads.clone().try_acquire_owned().map_err(|_| RpcError::OVERLOADED)?);
        metrics::counter!("flotilla_gateway_reads_total").increment(1);
        let read = async move {
            let (_turn, params) = (turn, Params::parse(params.as_deref())?);
            for _ in 0..ATTEMPTS {
                match api.read(chain, &method, &params).await {
                    Err(RpcError::Superseded) => {}
                    reply => return reply,
                }
            }
            Err(RpcError::Superseded)
        };
        let timed_out = |_| Err(RpcError::unavailable("request timed out"));
        let read = tokio::time::timeout(limits::READ_TIMEOUT, Box::pin(read));
        Ok(tokio::spawn(async move { read.await.unwrap_or_else(timed_out) }))
    }

    async fn read(&self, url: Option<Chain>, method: &str, params: &Params<'_>) -> Reply {
        let chain = url.ok_or(RpcError::NoChain);
        match method {
            "web3_clientVersion" => Ok(Json::of(&concat!("flotilla/v", env!("CARGO_PKG_VERSION")))),
            "web3_sha3" => Ok(Json::of(&keccak256(params.required::<Bytes>(0)?))),
            "net_version" => Ok(Json::of(&chain?.id().to_string())),
            "net_listening" => Ok(Json::of(&true)),
            "net_peerCount" | "eth_maxPriorityFeePerGas" => Ok(Json::quantity(0u8)),
            "eth_chainId" => Ok(Json::quantity(chain?.id())),
            "eth_syncing" => self.mirror.catch_up().await.map(|()| Json::of(&false)),
            "eth_mining" => Ok(Json::of(&false)),
            "eth_coinbase" => Ok(Json::of(&self.mirror.params.coinbase)),
            "eth_accounts" => Ok(Json::array([])),
            "eth_sendTransaction" | "eth_signTransaction" | "eth_sign" => Err(RpcError::NoKeys),

            "eth_gasPrice" => Ok(Json::quantity(self.mirror.params.base_fee)),
            "eth_blobBaseFee" => Ok(Json::quantity(1u8)),
            "eth_feeHistory" => self.fee_history(chain?, params).await,

            "eth_getBalance" => self.balance(chain?, params).await,
            "eth_getTransactionCount" => self.nonce(chain?, params).await,
            "eth_getCode" => self.code(chain?, params).await,
            "eth_getStorageAt" => self.storage(chain?, params).await,
            "eth_call" => self.call(chain?, params).await,
            "eth_estimateGas" => self.estimate_gas(chain?, params).await,
            "eth_createAccessList" => self.create_access_list(chain?, params).await,
            "debug_traceCall" => self.trace_call(chain?, params).await,
            "debug_traceTransaction" => self.trace_transaction(url, params).await,

            "eth_blockNumber" => self.block_number().await,
            "eth_getBlockByNumber" | "eth_getBlockByHash" => self.block(chain?, params).await,
            "eth_getBlockReceipts" => self.block_receipts(chain?, params).await,
            "eth_getBlockTransactionCountByNumber" | "eth_getBlockTransactionCountByHash" => {
                self.count_in_block(chain?, params, |totals| totals.listed).await
            }
            "eth_getUncleCountByBlockNumber" | "eth_getUncleCountByBlockHash" => {
                self.count_in_block(chain?, params, |_| 0).await
            }
            "eth_getUncleByBlockNumberAndIndex" | "eth_getUncleByBlockHashAndIndex" => Ok(Json::null()),
            "eth_getTransactionByBlockNumberAndIndex" | "eth_getTransactionByBlockHashAndIndex" => {
                self.transaction_at(chain?, params).await
            }
            "eth_getTransactionByHash" => self.transaction(chain?, params).await,
            "eth_getRawTransactionByHash" | "debug_getRawTransaction" => {
                self.raw_transaction(chain?, params).await
            }
            "eth_getTransactionReceipt" => self.receipt(url, params).await,

            "eth_getLogs" => self.logs(chain?, params.required(0)?).await,
            "eth_newFilter" => self.new_filter(chain?, logs::Watch::logs(params.required(0)?)).await,
            "eth_newBlockFilter" => self.new_filter(chain?, logs::Watch::BlockHashes).await,
            "eth_newPendingTransactionFilter" => {
                self.new_filter(chain?, logs::Watch::TransactionHashes).await
            }
            "eth_getFilterChanges" => self.filter_changes(params).await,
            "eth_getFilterLogs" => self.filter_logs(params).await,
            "eth_uninstallFilter" => self.uninstall_filter(params),

            "flotilla_getStatus" => self.network_status().await,
            "flotilla_getSlot" => self.slot(params).await,
            "flotilla_getRecord" => self.record(params).await,
            "flotilla_getTransactionStatus" => self.transaction_status(url, params).await,
            "flotilla_getJournal" => self.journal(url, params).await,
            _ => Err(RpcError::MethodNotFound(method.chars().take(64).collect())),
        }
    }
}
