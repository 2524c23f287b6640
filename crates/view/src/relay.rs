//! A chain node's side of [`Relay`]: it asks other nodes, and returns the answers of those that it believes.
//!
//! No reply waits for the slowest. A request's stragglers are kept until their reader [collects](Collect) them.

use crate::{Shards, Vetter, pacing::MAX_PARTS};
use flotilla_net::{Network, Router};
use flotilla_protocol::{
    Placement,
    rpc::shard::{Collect, Progress, Read, Relay, Relayable, Relayed, ShardError},
};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// The longest that a relay waits. It is also how long it tries to connect.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// An answer waits for others to share its reply for as long as it took itself, since collecting them would take a round
/// trip too. These are the limits.
const LEAST_LINGER: Duration = Duration::from_millis(2);
const MOST_LINGER: Duration = Duration::from_millis(6);
/// The most requests whose stragglers are kept.
const MOST_KEPT: usize = 1024;

type Calls<T> = FuturesUnordered<BoxFuture<'static, Option<(usize, T)>>>;
/// With their ticket, and when that was given.
type Kept<T> = (u64, Instant, Calls<T>);

struct Relayer<R: Relayable> {
    name: String,
    shards: Shards,
    /// Oldest first.
    kept: Mutex<VecDeque<Kept<R::Response>>>,
}

/// Makes a chain node a relay.
pub fn add_relay_routes(
    router: Router,
    network: &Network,
    placements: watch::Receiver<Arc<Placement>>,
    vetter: Vetter,
) -> Router {
    let shards = Shards::following(network, placements, vetter);
    let router = Relayer::<Read>::serve(router, network.name(), shards.clone());
    Relayer::<Progress>::serve(router, network.name(), shards)
}

impl<R: Relayable> Relayer<R> {
    fn serve(router: Router, name: &str, shards: Shards) -> Router {
        let starter = Arc::new(Self { name: name.into(), shards, kept: Mutex::default() });
        let collector = starter.clone();
        router
            .route(move |request: Relay<R>| starter.clone().start(request))
            .route(move |request: Collect<R>| collector.clone().collect(request.ticket))
    }

    async fn start(self: Arc<Self>, request: Relay<R>) -> Result<Relayed<R::Response>, ShardError> {
        let (Relay { placement, requests }, replicas) = (request, self.shards.newest().replicas);
        if requests.len() > MAX_PARTS {
            return Err(ShardError::TooLarge);
        }
        metrics::counter!("flotilla_chain_relayed_requests_total").increment(requests.len() as u64);
        let is_own =
            |(node, _): &(usize, R)| replicas.nodes.get(*node).is_some_and(|it| it.name == self.name);
        let own = requests.iter().position(is_own);
        let ask = |(place, (node, request)): (usize, (usize, R))| {
            let replicas = replicas.clone();
            async move { Some((place, replicas.nodes.get(node)?.answer(&request, LONGEST_WAIT).await?)) }
                .boxed()
        };
        let calls = requests
            .into_iter()
            .filter(|_| placement == replicas.placement.version)
            .enumerate()
            .map(ask)
            .collect();
        Ok(self.reply(calls, own).await)
    }

    async fn collect(self: Arc<Self>, ticket: u64) -> Result<Relayed<R::Response>, ShardError> {
        let calls = {
            let mut kept = self.kept.lock();
            kept.iter().rposition(|(other, ..)| *other == ticket).and_then(|at| kept.remove(at))
        };
        Ok(self.reply(calls.map(|(.., calls)| calls).unwrap_or_default(), None).await)
    }

    /// `own` is the place of the request that this node answers itself, a round trip ahead of the others.
    async fn reply(&self, mut calls: Calls<R::Response>, own: Option<usize>) -> Relayed<R::Response> {
        let began = Instant::now();
        let (mut answers, mut deadline) = (Vec::new(), began + LONGEST_WAIT);
        while let Ok(Some(ended)) = timeout_at(deadline, calls.next()).await {
            if let Some(answer) = ended {
                let now = Instant::now();
                let took = if Some(answer.0) == own { MOST_LINGER } else { now - began };
                deadline = deadline.min(now + took.clamp(LEAST_LINGER, MOST_LINGER));
                answers.push(answer);
            }
        }
        let rest = (!calls.is_empty() && !answers.is_empty()).then(|| self.keep(calls));
        Relayed { answers, rest }
    }

    /// A ticket is random, so that one from before a restart names no other reader's answers.
    fn keep(&self, calls: Calls<R::Response>) -> u64 {
        let (ticket, now, mut kept) = (RandomState::new().hash_one(0), Instant::now(), self.kept.lock());
        while kept.len() >= MOST_KEPT || kept.front().is_some_and(|(_, since, _)| *since + LONGEST_WAIT < now)
        {
            kept.pop_front();
        }
        kept.push_back((ticket, now, calls));
        ticket
    }
}
