//! Choosing the nodes to copy from, and asking them.

use super::{PIN_LAPSE, Pin, Slice, Supply};
use crate::{
    READ_WINDOW,
    error::{Error, Failure},
    service::Reply,
    state::{Grid, Size},
};
use bytes::Bytes;
use flotilla_net::{Network, Peer};
use flotilla_protocol::{
    Holder, Placement, Shard, Slot,
    rpc::{
        Request,
        shard::{GetHolding, Holding},
    },
};
use flotilla_view::{Vetter, join_pieces};
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use std::{
    cmp::Reverse,
    collections::BTreeMap,
    convert::Infallible,
    ops::RangeInclusive,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::sleep;

pub const RETRY_PAUSE: Duration = Duration::from_millis(500);
pub const CALL_TIMEOUT: Duration = Duration::from_secs(20);
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// A dropped connection should not cost the copy so far.
const ROUNDS: usize = 3;

/// A node that has some final state.
pub struct Offer {
    peer: Peer,
    pub holding: Holding,
}

/// Asks the holders of some shards what they have. Also gives those that do not say, or are not believed.
pub async fn survey<'a>(
    net: &Network,
    vetter: &Vetter,
    placement: &'a Placement,
    wanted: &[Shard],
) -> (Vec<Offer>, Vec<&'a Holder>) {
    let holders = Vec::from_iter(
        placement.holders.iter().filter(|holder| wanted.iter().any(|&shard| holder.serves(shard))),
    );
    let ask = |peer: Peer| async move {
        let holding = call(&peer, &GetHolding, PROGRESS_TIMEOUT).await.ok()?;
        vetter.vet(&peer, PROGRESS_TIMEOUT).await.ok().map(|_| Offer { holding, peer })
    };
    let peers = Vec::from_iter(holders.iter().map(|holder| net.peer(&holder.spec())));
    let answers = join_all(peers.into_iter().map(ask)).await;
    let silent = holders
        .into_iter()
        .zip(&answers)
        .filter(|(_, answer)| answer.is_none())
        .map(|(holder, _)| holder)
        .collect();
    // Slot 0 has no verified roots.
    (answers.into_iter().flatten().filter(|offer| offer.holding.slot > 0).collect(), silent)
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
    /// and that is the one named least in `failed`. `start` picks the slot among those that they can read.
    pub async fn choose(
        mut offers: Vec<Offer>,
        wanted: &[Shard],
        failed: &[String],
        start: impl FnOnce(RangeInclusive<Slot>) -> Slot,
    ) -> Option<Self> {
        offers.sort_by_key(|Offer { peer, holding }| {
            (failed.iter().filter(|name| *name == peer.name()).count(), Reverse(holding.slot))
        });
        let best = |shard: Shard| offers.iter().position(|offer| offer.holding.has(shard));
        // One source may still be catching up, and the others can go back only so far.
        let slots: Vec<_> =
            wanted.iter().map(|&shard| Some(offers[best(shard)?].holding.slot)).collect::<Option<_>>()?;
        let (slot, newest) = (*slots.iter().min()?, *slots.iter().max()?);
        if newest - slot > READ_WINDOW / 2 {
            return None;
        }
        let oldest_in = |Offer { holding, .. }: &Offer, shard: Shard| {
            let held = holding.shards.iter().filter(|(held, _)| held.overlaps(shard) && holding.has(shard));
            held.map(|(_, oldest)| *oldest).max()
        };
        let oldest = |&shard: &Shard| offers.iter().filter_map(|offer| oldest_in(offer, shard)).min();
        let slot = start(wanted.iter().filter_map(oldest).max()?..=slot);

        let mut pins = Vec::new();
        for (place, offer) in offers.iter().enumerate() {
            let sends = |shard: &Shard| {
                oldest_in(offer, *shard).is_some_and(|oldest| oldest <= slot)
                    && (failed.is_empty() || best(*shard) == Some(place))
            };
            pins.push((
                offer.peer.clone(),
                Pin { slot, shards: wanted.iter().copied().filter(sends).collect() },
            ));
        }
        pins.retain(|(_, pin)| !pin.shards.is_empty());
        let pin = |(peer, pin): (Peer, Pin)| async move {
            Some((call(&peer, &pin, PROGRESS_TIMEOUT).await.ok()?, peer, pin))
        };
        let mut sources = Self { slot, shards: BTreeMap::new(), pins: Vec::new() };
        for (sizes, peer, pin) in join_all(pins.into_iter().map(pin)).await.into_iter().flatten() {
            for (&shard, size) in pin.shards.iter().zip(sizes) {
                let copies = sources.shards.entry(shard).or_insert(Copies { size, ..Copies::default() });
                copies.peers.push(peer.clone());
                copies.failures.push(AtomicUsize::new(0));
            }
            sources.pins.push((peer, pin));
        }
        (sources.shards.len() == wanted.len()).then_some(sources)
    }

    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.pins.iter().map(|(peer, _)| peer)
    }

    pub fn names(&self) -> Vec<&str> {
        self.peers().map(Peer::name).collect()
    }

    pub async fn keep_pinned(&self) -> Infallible {
        loop {
            sleep(PIN_LAPSE / 6).await;
            join_all(self.pins.iter().map(|(peer, pin)| peer.call(pin, PIN_LAPSE / 6))).await;
        }
    }
}

impl Supply for Sources {
    fn size(&self, shard: Shard) -> Size {
        self.shards[&shard].size
    }

    fn slice(&self, shard: Shard, slices: Grid, number: usize) -> BoxFuture<'_, Result<Bytes, Failure>> {
        let (copies, slot) = (&self.shards[&shard], self.slot);
        let piece =
            move |piece| copies.persist(move || copies.ask_any(Slice { shard, slices, number, slot, piece }));
        async move { join_pieces(piece(0).await?, piece).await }.boxed()
    }

    fn blame(&self, shard: Shard, cause: Error) -> Failure {
        let parts = self.shards.iter().filter(|(part, _)| shard.includes(**part));
        let nodes = parts.flat_map(|(_, copies)| &copies.peers).map(|peer| peer.name().into()).collect();
        Failure::Source { nodes, cause: cause.to_string() }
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
