//! The API: sends, subscriptions and reads.

mod accounts;
mod activity;
mod blocks;
mod calls;
mod evidence;
mod executed_logs;
mod filters;
mod logs;
mod network;
mod reads;
mod sends;
mod simulate;
mod subscriptions;
mod traces;
mod turns;
mod watch;

pub use evidence::GenesisFiles;
pub use subscriptions::{Push, Subscriptions};

use crate::{
    clients::Connection,
    error::RpcError,
    limits,
    message::{Call, Params},
    mirror::Mirror,
    render::Json,
    send::Sender,
    workers::Workers,
};
use flotilla_protocol::{Chain, Refusal};
use flotilla_view::sized_cache;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use tokio::sync::Semaphore;

const RENDERED_BYTES: u64 = 64 << 20;
const LOGGED_BYTES: u64 = 128 << 20;
const PART_LOGS_BYTES: u64 = 32 << 20;
const FETCHED_BYTES: u64 = 64 << 20;

type Reply = Result<Json, RpcError>;

pub struct Api {
    mirror: Arc<Mirror>,
    sender: Arc<Sender>,
    workers: Workers,
    genesis: Option<GenesisFiles>,
    reads: Arc<Semaphore>,
    reads_total: metrics::Counter,
    overloaded_total: metrics::Counter,
    filters: filters::Filters,
    rendered: Arc<blocks::Rendered>,
    logged: Arc<watch::Logged>,
    part_logs: Arc<executed_logs::PartLogs>,
    fetched: logs::Fetched,
}

/// One connection, or one HTTP request.
pub struct Client {
    api: Arc<Api>,
    pub connection: Connection,
    /// `None` at `/any`.
    chain: Option<Chain>,
    /// Only a WebSocket has these.
    subscriptions: Option<Subscriptions>,
    reads: turns::Turns,
    /// Its replies pile up unwritten, so it is given no more receipts to wait for.
    is_backlogged: AtomicBool,
}

impl Client {
    pub fn new(
        api: Arc<Api>,
        connection: Connection,
        chain: Option<Chain>,
        subscriptions: Option<Subscriptions>,
    ) -> Self {
        Self {
            api,
            connection,
            chain,
            reads: turns::Turns::new(subscriptions.is_some()),
            subscriptions,
            is_backlogged: AtomicBool::new(false),
        }
    }

    pub fn set_backlogged(&self, is_backlogged: bool) {
        self.is_backlogged.store(is_backlogged, Relaxed);
    }

    pub fn is_send(call: &Call) -> bool {
        call.method.starts_with("eth_sendRawTransaction")
    }

    pub async fn call(&self, call: &Call<'_>) -> Reply {
        let raw_params = call.params.map(|params| params.get());
        let params = || Params::parse(raw_params);
        let (api, chain) = (&self.api, self.chain);
        // The commonest calls are polled in place. The rest are boxed, to keep this future small.
        let reply = match (&*call.method, &self.subscriptions) {
            ("eth_sendRawTransactionSync", _) => {
                match api.send_and_wait(chain, params()?, self.is_backlogged.load(Relaxed)) {
                    Ok(reply) => reply.await,
                    Err(error) => Err(error),
                }
            }
            ("eth_sendRawTransaction", _) => Box::pin(api.send(chain, &params()?)).await,
            ("eth_subscribe", Some(open)) => Box::pin(open.subscribe(self, &params()?)).await,
            ("eth_unsubscribe", Some(open)) => open.unsubscribe(&params()?),
            ("eth_subscribe" | "eth_unsubscribe", None) => {
                Err(RpcError::InvalidRequest("notifications not supported: use a WebSocket".into()))
            }
            (method, _) => self.read(method, raw_params).await,
        };
        reply.inspect_err(|error| match error {
            RpcError::Refused(Refusal::Overloaded { reason, .. }) => {
                api.overloaded_total.increment(1);
                metrics::counter!("flotilla_gateway_overloaded_total", "reason" => reason.name())
                    .increment(1);
            }
            error => errors_total(error).increment(1),
        })
    }
}

fn errors_total(error: &RpcError) -> metrics::Counter {
    metrics::counter!("flotilla_gateway_errors_total", "code" => error.code().to_string())
}

impl Api {
    pub fn new(
        mirror: Arc<Mirror>,
        sender: Arc<Sender>,
        workers: Workers,
        genesis: Option<GenesisFiles>,
    ) -> Self {
        Self {
            mirror,
            sender,
            workers,
            genesis,
            reads: Arc::new(Semaphore::new(limits::CONCURRENT_READS)),
            reads_total: metrics::counter!("flotilla_gateway_reads_total"),
            overloaded_total: errors_total(&RpcError::OVERLOADED),
            filters: filters::Filters::default(),
            rendered: Arc::new(sized_cache(RENDERED_BYTES)),
            logged: Arc::new(sized_cache(LOGGED_BYTES)),
            part_logs: Arc::new(sized_cache(PART_LOGS_BYTES)),
            fetched: sized_cache(FETCHED_BYTES),
        }
    }

    pub fn has_chain(&self, chain: Chain) -> bool {
        self.mirror.params.all_chains().contains(chain)
    }
}
