//! Choosing the nodes to copy from, and asking them.

use super::{PIN_LAPSE, Pin};
use crate::{READ_WINDOW, error::Error, service::Reply, state::Size};
use flotilla_net::{Node, Peer};
use flotilla_protocol::{
    Shard, Slot,
    cluster::NodeSpec,
    rpc::{Request, shard::Progress},
};
use futures::future::join_all;
use std::{
    cmp::Reverse,
    collections::BTreeMap,
    convert::Infallible,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::sleep;

pub const RETRY_PAUSE: Duration = Duration::from_millis(500);
pub const CALL_TIMEOUT: Duration = Duration::from_secs(20);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// A dropped connection should not cost the copy so far.
const ROUNDS: usize = 3;

pub enum Failure {
    /// One or more of these nodes is at fault. Another try may work.
    Source {
        nodes: Vec<String>,
        cause: String,
    },
    Log(String),
    Local(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Local(error)
    }
}

/// The nodes that can send one shard.
#[derive(Default)]
pub struct Copies {
    pub size: Size,
    peers: Vec<Peer>,
    /// For each peer.
    failures: Vec<AtomicUsize>,
    turn: AtomicUsize,
}

impl Copies {
    pub fn failure(&self, cause: impl ToString) -> Failure {
        Failure::Source {
            nodes: self.peers.iter().map(|peer| peer.name().into()).collect(),
            cause: cause.to_string(),
        }
    }

    /// The copies take turns to come first, among those that have failed least.
    pub fn in_turn(&self) -> Vec<(usize, &Peer)> {
        let mut order = Vec::from_iter(self.peers.iter().enumerate());
        order.rotate_left(self.turn.fetch_add(1, Relaxed) % self.peers.len());
        order.sort_by_key(|(place, _)| self.failures[*place].load(Relaxed));
        order
    }

    pub fn blame(&self, place: usize) {
        self.failures[place].fetch_add(1, Relaxed);
    }

    /// The first good answer.
    pub async fn ask_any<T, R: Request<Response = Reply<T>>>(&self, request: R) -> Result<T, String> {
        let mut cause = String::new();
        for (place, peer) in self.in_turn() {
            match call(peer, &request, CALL_TIMEOUT).await {
                Ok(answer) => return Ok(answer),
                Err(failed) => cause = failed,
            }
            self.blame(place);
        }
        Err(cause)
    }

    /// Repeats `ask` a few times until it succeeds.
    pub async fn persist<T, F: Future<Output = Result<T, String>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> Result<T, Failure> {
        for _ in 1..ROUNDS {
            if let Ok(answer) = ask().await {
                return Ok(answer);
            }
            sleep(RETRY_PAUSE).await;
        }
        ask().await.map_err(|cause| self.failure(cause))
    }
}

/// Who sends which shards, all as of one slot, which they have pinned.
pub struct Sources {
    pub slot: Slot,
    pub shards: BTreeMap<Shard, Copies>,
    pins: Vec<(Peer, Pin)>,
}

impl Sources {
    /// At first every copy of a shard is used. Once some have failed only one is, so that blame is clear,
    /// and that is the one named least in `failed`.
    pub async fn choose(node: &Node, wanted: &[Shard], failed: &[String]) -> Option<Self> {
        let shares_a_shard = |other: &&NodeSpec| other.shards.iter().any(|shard| wanted.contains(shard));
        let others =
            node.cluster.nodes.iter().filter(|other| other.name != node.spec.name).filter(shares_a_shard);
        let ask =
            async |other| Some((other, call(&node.net.peer(other), &Progress, PROGRESS_TIMEOUT).await.ok()?));
        let mut reached: Vec<(&NodeSpec, Slot)> =
            join_all(others.map(ask)).await.into_iter().flatten().collect();
        reached.sort_by_key(|(other, slot)| {
            (failed.iter().filter(|name| **name == other.name).count(), Reverse(*slot))
        });
        let best = |shard: &Shard| reached.iter().find(|(other, _)| other.shards.contains(shard));
        // One source may still be catching up, and the others can go back only so far. Slot 0 has no roots.
        let slots: Vec<_> = wanted.iter().map(|shard| Some(best(shard)?.1)).collect::<Option<_>>()?;
        let (slot, newest) = (*slots.iter().min()?, *slots.iter().max()?);
        if slot == 0 || newest - slot > READ_WINDOW / 2 {
            return None;
        }

        let pin = async |(other, _): &(&NodeSpec, Slot)| {
            let is_best = |shard: Shard| best(&shard).is_some_and(|(best, _)| best.name == other.name);
            let sends =
                |shard: &&Shard| other.shards.contains(shard) && (failed.is_empty() || is_best(**shard));
            let pin = Pin { slot, shards: wanted.iter().filter(sends).copied().collect() };
            let peer = (!pin.shards.is_empty()).then(|| node.net.peer(other))?;
            Some((call(&peer, &pin, PROGRESS_TIMEOUT).await.ok()?, peer, pin))
        };
        let mut sources = Self { slot, shards: BTreeMap::new(), pins: Vec::new() };
        for (sizes, peer, pin) in join_all(reached.iter().map(pin)).await.into_iter().flatten() {
            for (&shard, size) in pin.shards.iter().zip(sizes) {
                let copies = sources.shards.entry(shard).or_insert(Copies { size, ..Copies::default() });
                copies.peers.push(peer.clone());
                copies.failures.push(AtomicUsize::new(0));
            }
            sources.pins.push((peer, pin));
        }
        (sources.shards.len() == wanted.len()).then_some(sources)
    }

    pub fn names(&self) -> Vec<&str> {
        self.pins.iter().map(|(peer, _)| peer.name()).collect()
    }

    pub async fn keep_pinned(&self) -> Infallible {
        loop {
            sleep(PIN_LAPSE / 6).await;
            join_all(self.pins.iter().map(|(peer, pin)| peer.call(pin, PIN_LAPSE / 6))).await;
        }
    }
}

pub async fn call<T, R: Request<Response = Reply<T>>>(
    peer: &Peer,
    request: &R,
    timeout: Duration,
) -> Result<T, String> {
    let blame = |cause: &dyn std::error::Error| format!("{}: {cause}", peer.name());
    peer.call(request, timeout).await.map_err(|error| blame(&error))?.map_err(|error| blame(&error))
}
