//! The gateway: Ethereum JSON-RPC for every chain, over HTTP and WebSocket.
//!
//! - `mirror` follows the log's committed frames into a `ledger` of recent slots and a view of the state,
//!   and asks the log and the chain nodes for anything older.
//! - `send` recovers signatures, batches transactions to the builder and holds them until they have an outcome.
//! - `rpc` is the transport, `methods` the API, and `message` and `render` the JSON.
//! - `aside` has a slow gateway's load balancer pass it over.
//! - `clients` and `workers` share the gateway's memory and threads among connections.
//!
//! A gateway that only sends gets only headers and its own entries. `upstream` passes its reads on to a full one.
//!
//! A gateway stores nothing. Receipts come only from frames that the log has committed.

mod aside;
mod block;
mod clients;
mod error;
#[cfg(test)]
mod fixtures;
mod follow;
mod history;
mod ledger;
mod limits;
mod message;
mod methods;
mod mirror;
mod receipt;
mod render;
mod rpc;
mod send;
mod slot_payments;
mod upstream;
mod workers;

pub use follow::Events;
pub use history::{
    Candidates, FinalHeader, Freshness, History, HistoryError, Listing, LogSearch, Payment, serve_history,
};
pub use methods::GenesisFiles;
pub use rpc::{readiness, serve_bounded};
pub use send::fence_gateways;
pub use slot_payments::{Need, Outlook, PaymentCache, SlotPayments};

use flotilla_lanes::Tuning;
use flotilla_log::LogClient;
use flotilla_net::{Node, Router, ServeError, listen_ip};
use flotilla_protocol::{ExtendError, Slot};
use flotilla_view::{Shards, SharedView, Vetter};
use futures::future::BoxFuture;
use std::{io, net::SocketAddr, sync::Arc};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("gateway {0} has no rpc_port")]
    NoPort(String),
    #[error("cannot serve JSON-RPC on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Serve(#[from] ServeError),
    #[error("the log gave a frame of slot {slot} that cannot be applied: {cause}")]
    Frame { slot: Slot, cause: ExtendError },
    #[error(transparent)]
    Rules(#[from] flotilla_protocol::UnknownRules),
    #[error(transparent)]
    OtherHistory(#[from] flotilla_log::OtherHistory),
    #[error("cannot start threads: {0}")]
    Threads(io::Error),
    #[error("the thread that follows the log panicked")]
    FollowerPanicked,
}

/// Runs a gateway. Returns only on a fatal error.
pub async fn run(node: Node) -> Result<(), Error> {
    run_with_genesis(node, None).await
}

/// Like [`run`], and serves the genesis too.
pub async fn run_with_genesis(node: Node, genesis: Option<GenesisFiles>) -> Result<(), Error> {
    run_tuned(node, genesis, Tuning::default()).await
}

/// Like [`run_with_genesis`], with other values for flow control. Builders must have the same.
/// It is boxed so that this crate compiles it, and its callers do not.
pub fn run_tuned(
    node: Node,
    genesis: Option<GenesisFiles>,
    tuning: Tuning,
) -> BoxFuture<'static, Result<(), Error>> {
    Box::pin(serve(node, None, genesis, tuning))
}

/// Like [`run`], given what a [`Select::Frames`](flotilla_log::Select::Frames) follower of the log sees.
pub async fn run_on(node: Node, events: Events) -> Result<(), Error> {
    serve(node, Some(events), None, Tuning::default()).await
}

async fn serve(
    node: Node,
    events: Option<Events>,
    genesis: Option<GenesisFiles>,
    tuning: Tuning,
) -> Result<(), Error> {
    let port = node.spec.rpc_port.ok_or_else(|| Error::NoPort(node.spec.name.clone()))?;
    let address = SocketAddr::new(listen_ip(&node.spec.host), port);

    let log = LogClient::of(&node);
    // Given events need not be the log's.
    let vetter = if events.is_some() { Vetter::default() } else { Vetter::new(log.clone()) };
    let shards = Shards::following(&node.net, log.placements(), vetter);
    // Half the cache is for state, and a quarter each for final and abandoned slots.
    let view = SharedView::new(shards, node.spec.cache_mib / 2);
    let slot_bytes = (node.spec.cache_mib as usize / 4) << 20;
    let workers = workers::Workers::start(node.spec.threads.div_ceil(2)).map_err(Error::Threads)?;
    let mirror = Arc::new(mirror::Mirror::new(node.cluster.params.clone(), log, view, slot_bytes));
    let sender = Arc::new(send::Sender::new(node.clone(), mirror.clone(), tuning));
    let quotas = clients::Quotas::new(node.cluster.quotas.clone());
    let api = Arc::new(methods::Api::new(mirror.clone(), Some(sender.clone()), workers, genesis, quotas));
    let followed = sender.followed.clone();
    let (clients, mut router) = (rpc::clients_beside(node.spec.cache_mib), mirror.fence.route(Router::new()));
    router = sender.aside.clone().route(router);
    if !node.spec.sends_only {
        router = rpc::serve_tunnels(
            upstream::answer_senders(router, &mirror, sender.clone(), node.ready.clone()),
            clients.clone(),
            api.clone(),
        );
    }

    tokio::select! {
        never = node.ready.on_stop(sender.drain()) => match never {},
        result = node.serve(router) => Ok(result?),
        result = rpc::serve(address, node.ready.clone(), clients, api.clone()) => result.map_err(|cause| Error::Listen { address, cause }),
        result = follow::follow(events, mirror, sender.clone(), node.spec.threads) => result,
        other = followed.other_history() => Err(other.into()),
        never = api.run() => match never {},
        never = sender.clone().run() => match never {},
    }
}
