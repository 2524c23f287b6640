//! A chain node's side of [`Relay`]: it asks other nodes, and returns the answers of those that it believes.

use crate::{Shards, Vetter};
use flotilla_net::{Network, Router};
use flotilla_protocol::{
    Placement,
    rpc::shard::{Progress, Read, Relay, Relayable, ShardError},
};
use futures::future::join_all;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// The most requests in one [`Relay`].
pub(crate) const MAX_RELAYED: usize = 256;
/// The longest that a relay waits. It is also how long it tries to connect, so that a short wait ends no handshake.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// Makes a chain node a relay.
pub fn add_relay_routes(
    router: Router,
    network: &Network,
    placements: watch::Receiver<Arc<Placement>>,
    vetter: Vetter,
) -> Router {
    let reads = Shards::following(network, placements, vetter);
    let polls = reads.clone();
    router
        .route(move |request: Relay<Read>| relay(reads.newest(), request))
        .route(move |request: Relay<Progress>| relay(polls.newest(), request))
}

async fn relay<R: Relayable>(
    shards: Shards,
    Relay { placement, wait, requests }: Relay<R>,
) -> Result<Vec<Option<R::Response>>, ShardError> {
    if requests.len() > MAX_RELAYED {
        return Err(ShardError::TooLarge);
    }
    if placement != shards.replicas.placement.version {
        return Ok(Vec::new());
    }
    metrics::counter!("flotilla_chain_relayed_requests_total").increment(requests.len() as u64);
    let (peers, deadline) = (&shards.replicas.nodes, Instant::now() + wait.min(LONGEST_WAIT));
    let ask = |(node, request): (usize, R)| async move {
        timeout_at(deadline, peers.get(node)?.answer(&request, LONGEST_WAIT)).await.ok()?
    };
    Ok(join_all(requests.into_iter().map(ask)).await)
}
