//! The API: sends, subscriptions and reads.

mod accounts;
mod activity;
mod addresses;
mod blocks;
mod calls;
mod config;
mod evidence;
mod fanout;
mod feed;
mod fill;
mod filters;
mod foundry;
mod log_pages;
mod log_summary;
mod logs;
mod logs_after;
mod network;
mod next_nonce;
mod payments;
mod pending;
mod polls;
mod reads;
mod receipt_feeds;
mod receipts;
mod record_pieces;
mod revisions;
mod send_batches;
mod send_form;
mod sends;
mod silent;
mod simulate;
mod subscriptions;
mod traces;
mod turns;
mod unserved;
mod verdict;
mod watch;

pub use evidence::GenesisFiles;
pub use foundry::is_foundry;
pub use send_batches::{Answered, SendBatches};
pub use subscriptions::Subscriptions;

use crate::{
    clients::{Connection, Delivery, Payer, Quotas, Tcp, Use},
    error::RpcError,
    ledger::Reach,
    limits,
    message::{Call, Params},
    mirror::Mirror,
    render::Json,
    send::Sender,
    upstream::{Links, SETTLE_POLL, Upstream},
    workers::Workers,
};
use flotilla_protocol::{Chain, ChainIds, ChainSet, Overload, Refusal, Transaction};
use flotilla_view::sized_cache;
use futures::future::select_all;
use memchr::memmem::Finder;
use std::{
    convert::Infallible,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

const RENDERED_BYTES: u64 = 64 << 20;
const PART_LOGS_BYTES: u64 = 128 << 20;
const PART_RECEIPTS_BYTES: u64 = 128 << 20;
const REVISIONS_BYTES: u64 = 64 << 20;
const FETCHED_BYTES: u64 = 64 << 20;
const LOG_SUMMARIES_BYTES: u64 = 256 << 20;

static SEND: LazyLock<Finder> = LazyLock::new(|| Finder::new("eth_sendRawTransaction"));

pub type Reply = Result<Json, RpcError>;

pub struct Api {
    mirror: Arc<Mirror>,
    /// A follower has none.
    pub sender: Option<Arc<Sender>>,
    pub workers: Workers,
    genesis: Option<GenesisFiles>,
    pub quotas: Quotas,
    reads: Arc<turns::Shared>,
    reads_total: metrics::Counter,
    overloaded_total: metrics::Counter,
    /// Numbers filled transactions. It starts at random, so that gateways differ.
    fills: AtomicU64,
    suspended: calls::suspend::Suspended,
    filters: filters::Filters,
    polls: polls::Polls,
    silent: silent::Silent,
    unasked: foundry::Unasked,
    rendered: Arc<blocks::Rendered>,
    part_logs: Arc<log_pages::PartLogs>,
    part_receipts: Arc<receipt_feeds::PartReceipts>,
    /// By [`Reach`].
    fanouts: [Arc<fanout::Fanout>; 2],
    frame_revisions: Arc<revisions::FrameRevisions>,
    fetched: Arc<logs::Fetched>,
    log_summaries: Arc<log_summary::LogSummaries>,
    record_files: Arc<record_pieces::RecordFiles>,
}

/// One connection, or one HTTP request.
pub struct Client {
    api: Arc<Api>,
    pub connection: Connection,
    origin: Origin,
    /// `None` at `/any`.
    chain: Option<Chain>,
    /// Only a WebSocket has these.
    subscriptions: Option<Subscriptions>,
    reads: turns::Turns,
    relayed_polls: polls::Relayed,
    /// Its replies pile up unwritten, so it is given no more receipts to wait for.
    is_backlogged: AtomicBool,
    has_sent: AtomicBool,
    pub is_foundry: bool,
}

/// Whether the transport may stop polling a call while its client does not read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Polling {
    Steady,
    Pausable,
}

impl Polling {
    /// For a WebSocket's message, before it is parsed. A wrong guess costs only time, or memory that is counted.
    pub fn of(message: &[u8]) -> Self {
        if is_batch(message) || may_send(message) { Self::Pausable } else { Self::Steady }
    }
}

pub fn is_batch(message: &[u8]) -> bool {
    message.trim_ascii_start().starts_with(b"[")
}

pub fn may_send(message: &[u8]) -> bool {
    SEND.find(message).is_some()
}

pub enum Origin {
    /// With its way to a full gateway, which only a gateway that only sends uses.
    Client(Links, Tcp, Payer),
    /// A gateway that only sends, for one of its clients. Each call names its chain.
    Gateway,
}

impl Client {
    pub fn new(
        api: Arc<Api>,
        connection: Connection,
        origin: Origin,
        chain: Option<Chain>,
        subscriptions: Option<Subscriptions>,
    ) -> Self {
        Self {
            api,
            reads: turns::Turns::new(connection.id().address, subscriptions.is_some()),
            connection,
            origin,
            chain,
            subscriptions,
            relayed_polls: polls::Relayed::default(),
            is_backlogged: AtomicBool::new(false),
            has_sent: AtomicBool::new(false),
            is_foundry: false,
        }
    }

    pub fn set_backlogged(&self, is_backlogged: bool) {
        self.is_backlogged.store(is_backlogged, Relaxed);
    }

    pub fn has_sent(&self) -> bool {
        self.has_sent.load(Relaxed)
    }

    /// A relayed call has been paid for on the client's own gateway.
    fn spend(&self, on: Use, cost: impl FnOnce() -> u32) -> Result<(), Refusal> {
        if on == Use::Send {
            self.has_sent.store(true, Relaxed);
        }
        match self.origin {
            Origin::Client(.., payer) => self.api.quotas.spend(payer, on, cost),
            Origin::Gateway => Ok(()),
        }
    }

    fn refusal_of_sync_send(&self) -> Option<Refusal> {
        let slow =
            Refusal::Overloaded { retry_after_ms: limits::RETRY_AFTER_MS, reason: Overload::SlowConnection };
        if self.is_backlogged.load(Relaxed) { Some(slow) } else { self.spend(Use::Send, || 1).err() }
    }

    /// A send is charged before it is read, since invalid bytes count too.
    fn unless_priority(&self, refusal: Option<Refusal>, transaction: &Transaction) -> Option<Refusal> {
        match refusal? {
            Refusal::Overloaded { reason: Overload::Quota, .. }
                if self.api.sender().has_priority(transaction) =>
            {
                self.spend(Use::Priority, || 1).err()
            }
            refusal => Some(refusal),
        }
    }

    pub fn is_send(call: &Call) -> bool {
        call.method.starts_with("eth_sendRawTransaction")
    }

    /// Sets `delivery` if something depends on the reply's being written, and `pass` if that is a send's receipt.
    pub async fn call(
        &self,
        call: &Call<'_>,
        polling: Polling,
        delivery: &mut Option<Delivery>,
        pass: &mut Option<crate::send::Pass>,
    ) -> Reply {
        let raw_params = call.params.map(|params| params.get());
        let params = || Params::parse(raw_params);
        let (api, method) = (&self.api, &*call.method);
        let chain = match self.origin {
            Origin::Client(..) => self.chain,
            Origin::Gateway => call.chain.filter(|chain| api.has_chain(*chain)),
        };
        // A follower has no open block.
        let foundrys_chain = chain.filter(|_| self.is_foundry && api.sender.is_some());
        if let Some(chain) = foundrys_chain
            && let Some(reply) = Box::pin(self.before_foundry(chain, method, raw_params, polling)).await
        {
            return reply.inspect_err(|error| api.count_errors(error, 1));
        }
        // The commonest calls are polled in place. The rest are boxed, to keep this future small.
        let reply = match (method, &self.subscriptions) {
            _ if api.sender.is_none() && (Self::is_send(call) || method == "eth_fillTransaction") => {
                Err(RpcError::MethodNotFound(
                    method.chars().take(64).collect(),
                    ": a follower only reads, so ask a gateway",
                ))
            }
            ("eth_sendRawTransactionSync", _) => {
                match api.send_and_wait(self, chain, raw_params, self.refusal_of_sync_send()) {
                    Ok(reply) => reply.await.map(|(receipt, its)| {
                        *pass = Some(its);
                        receipt
                    }),
                    Err(error) => Err(error),
                }
            }
            ("eth_sendRawTransaction", _) => {
                Box::pin(api.send(self, chain, &params()?, self.spend(Use::Send, || 1).err())).await
            }
            // ethers asks these beside each send, and throws their refusal as the send's. They hold no memory to speak of.
            ("eth_chainId" | "eth_blockNumber", _) => {
                api.reads_total.increment(1);
                Box::pin(api.read(chain, method, &params()?)).await
            }
            _ if method != "eth_unsubscribe"
                && let Err(refusal) = self.spend(Use::Read, || reads::weight(method, raw_params)) =>
            {
                Err(refusal.into())
            }
            ("eth_getFilterChanges", _) => {
                Box::pin(self.poll_filter(chain, raw_params, call.polled, polling, delivery)).await
            }
            ("eth_subscribe" | "eth_unsubscribe", Some(open)) => match api.upstream() {
                Some(upstream) if !open.is_about_reorgs(method, &params()?) => {
                    let reply = Box::pin(self.relay(upstream, chain, method, raw_params)).await;
                    let id = reply.as_ref().ok().filter(|_| method == "eth_subscribe");
                    *delivery = id.and_then(|id| self.start_relayed_once_delivered(id));
                    reply
                }
                _ if method == "eth_subscribe" => {
                    Box::pin(open.subscribe(self, chain, &params()?, delivery)).await
                }
                _ => open.unsubscribe(&params()?),
            },
            (subscriptions::START, Some(open)) if matches!(self.origin, Origin::Gateway) => {
                open.start(&params()?)
            }
            (SETTLE_POLL, _) if matches!(self.origin, Origin::Gateway) => self.settle_poll(&params()?),
            ("eth_subscribe" | "eth_unsubscribe", None) => {
                Err(RpcError::InvalidRequest("notifications not supported: use a WebSocket".into()))
            }
            ("eth_fillTransaction", _) => Box::pin(self.fill_transaction(chain, raw_params, polling)).await,
            (next_nonce::OWN | next_nonce::KEYED, _) if matches!(self.origin, Origin::Client(..)) => {
                match chain.and_then(|home| next_nonce::next_nonce_of(home, method, &params().ok()?)) {
                    Some(sender) => Box::pin(self.next_nonce(sender, polling)).await,
                    None => Box::pin(self.read(chain, method, raw_params, polling)).await,
                }
            }
            _ => self.read(chain, method, raw_params, polling).await,
        };
        if let (Some(_), Ok(result)) = (foundrys_chain, &reply) {
            self.after_foundry(method, result);
        }
        reply.inspect_err(|error| api.count_errors(error, 1))
    }
}

fn errors_total(error: &RpcError) -> metrics::Counter {
    metrics::counter!("flotilla_gateway_errors_total", "code" => error.code().to_string())
}

fn refusals_total(reason: Overload) -> metrics::Counter {
    metrics::counter!("flotilla_gateway_overloaded_total", "reason" => reason.name())
}

impl Api {
    pub fn new(
        mirror: Arc<Mirror>,
        sender: Option<Arc<Sender>>,
        workers: Workers,
        genesis: Option<GenesisFiles>,
        quotas: Quotas,
    ) -> Self {
        // Alerts subtract these, so they must exist from the start.
        for reason in [Overload::Quota, Overload::Paused] {
            refusals_total(reason).increment(0);
        }
        let part_logs = Arc::new(log_pages::PartLogs::new(PART_LOGS_BYTES));
        Self {
            mirror,
            sender,
            workers,
            genesis,
            quotas,
            reads: Arc::default(),
            reads_total: metrics::counter!("flotilla_gateway_reads_total"),
            overloaded_total: errors_total(&RpcError::OVERLOADED),
            fills: rand::random::<u64>().into(),
            suspended: calls::suspend::Suspended::default(),
            filters: filters::Filters::default(),
            polls: polls::Polls::default(),
            silent: silent::Silent::default(),
            unasked: foundry::Unasked::default(),
            rendered: Arc::new(sized_cache(RENDERED_BYTES)),
            fanouts: [Reach::Sealed, Reach::Executed]
                .map(|reach| fanout::Fanout::new(reach, part_logs.clone())),
            part_logs,
            part_receipts: Arc::new(sized_cache(PART_RECEIPTS_BYTES)),
            frame_revisions: Arc::new(sized_cache(REVISIONS_BYTES)),
            log_summaries: Arc::new(sized_cache(LOG_SUMMARIES_BYTES)),
            fetched: Arc::new(sized_cache(FETCHED_BYTES)),
            record_files: Arc::default(),
        }
    }

    fn count_errors(&self, error: &RpcError, count: u64) {
        match error {
            RpcError::Refused(Refusal::Overloaded { reason, .. }) => {
                self.overloaded_total.increment(count);
                refusals_total(*reason).increment(count);
            }
            RpcError::Relayed(_) => {}
            error => errors_total(error).increment(count),
        }
    }

    /// Gives subscriptions their logs.
    pub async fn run(&self) -> Infallible {
        let start = |fanout: &Arc<fanout::Fanout>| {
            self.workers.runtimes.readers.spawn(fanout.clone().run(self.mirror.clone()))
        };
        match select_all(self.fanouts.iter().map(start)).await.0 {
            Err(stopped) => std::panic::resume_unwind(stopped.into_panic()),
        }
    }

    /// Only a gateway that only sends has one.
    fn upstream(&self) -> Option<&Arc<Upstream>> {
        self.sender.as_ref()?.upstream.as_ref()
    }

    pub fn chain_ids(&self) -> ChainIds {
        self.mirror.params.chain_ids
    }

    /// The URL's chain, or at `/any` all.
    fn chains_at(&self, url: Option<Chain>) -> ChainSet {
        url.map_or(self.mirror.source.chains(self.mirror.params.all_chains()), ChainSet::only)
    }

    pub fn has_chain(&self, chain: Chain) -> bool {
        self.chains_at(None).contains(chain)
    }
}
