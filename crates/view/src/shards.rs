//! The client for chain nodes.
//!
//! A request goes to one copy. If that fails, or takes much longer than it usually does, another copy is
//! asked too and the first good answer wins. The loser is then asked last for a while.

use crate::{
    Answers, ChainKey, Distrust, Urgency, Vetter, flight,
    pieces::{join_pages, join_pieces},
    replicas::{Duty, NodeId, Replicas},
    wanted::Wanted,
};
use flotilla_net::{Alarm, Network};
use flotilla_protocol::{
    Chain, Placement, Shard, Slot, Value,
    cluster::Cluster,
    rpc::{
        Request,
        shard::{
            Locate, PIECE_BYTES, Parts, Piece, Prove, ShardError, Sighting, Sought, StoredPart, Witness,
        },
    },
};
use futures::{
    FutureExt, Stream, TryFutureExt, TryStreamExt,
    future::{BoxFuture, FusedFuture, select},
    stream,
};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    ops::RangeInclusive,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep},
};

/// How long to wait for one copy.
#[derive(Clone, Copy)]
pub(crate) struct Waits {
    /// Before asking another too. `None` goes by the node's recent answers.
    pub hedge: Option<Duration>,
    pub give_up: Duration,
}

pub(crate) const SMALL: Waits = Waits { hedge: None, give_up: Duration::from_secs(3) };
const BLOCK: Waits = Waits { hedge: Some(Duration::from_millis(500)), give_up: Duration::from_secs(20) };
/// A node that no longer keeps a block must fetch all of it to give one part.
const PART: Waits = Waits { hedge: None, ..BLOCK };
/// For each piece of a witness. The node may still be working on the first.
const WITNESS: Waits = Waits { hedge: Some(Duration::from_millis(1500)), give_up: Duration::from_secs(20) };
const BEHIND_RETRY: Duration = Duration::from_millis(100);
/// How much longer an answer is awaited from nodes that are slow, and not silent.
pub const SLOW_ANSWER: Duration = Duration::from_secs(3);

/// Ends at `deadline`, or up to [`SLOW_ANSWER`] later for as long as the source of an answer `is_well`.
pub async fn wait_while_well(deadline: tokio::time::Instant, is_well: impl Fn() -> bool) {
    tokio::time::sleep_until(deadline).await;
    while is_well() && deadline.elapsed() < SLOW_ANSWER {
        tokio::time::sleep(BEHIND_RETRY).await;
    }
}

/// Why no copy answered: a node's own reason if any gave one, or else the last failure.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    #[error("no chain node is left to ask for {0}")]
    NoCopy(Shard),
    #[error("chain node {node} did not answer: {cause}")]
    Unreachable { node: String, cause: String },
    #[error("chain node {node}: {error}")]
    Refused { node: String, error: ShardError },
    #[error("chain node {node} is not believed: {cause}")]
    Distrusted { node: String, cause: Distrust },
    #[error("this node is stopping")]
    Stopped,
}

/// Values of keys as of one final slot.
#[derive(Clone, Debug)]
pub struct Fetched {
    pub slot: Slot,
    pub keys: Vec<ChainKey>,
    /// One for each key.
    pub values: Vec<Value>,
}

#[derive(Clone, Debug)]
pub struct Unfetched {
    pub keys: Vec<ChainKey>,
    pub error: FetchError,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Shards {
    /// One request keeps to one placement, so each starts from [`Self::newest`].
    pub(crate) replicas: Arc<Replicas>,
    shared: Arc<Shared>,
}

struct Shared {
    network: Network,
    vetter: Vetter,
    placements: watch::Receiver<Arc<Placement>>,
    newest: Mutex<Arc<Replicas>>,
    turn: AtomicUsize,
    were_all_reached: AtomicBool,
}

impl Shards {
    /// Keeps to the config's placement, and believes every node.
    pub fn new(network: &Network, cluster: &Cluster) -> Self {
        Self::following(network, watch::channel(Placement::of(cluster).into()).1, Vetter::default())
    }

    pub fn following(network: &Network, placements: watch::Receiver<Arc<Placement>>, vetter: Vetter) -> Self {
        let replicas = Arc::new(Replicas::new(network, placements.borrow().clone(), &vetter));
        let (network, newest) = (network.clone(), replicas.clone().into());
        let shared =
            Shared { network, vetter, placements, newest, turn: 0.into(), were_all_reached: true.into() };
        Self { replicas, shared: shared.into() }
    }

    pub(crate) fn alarm(&self) -> &Alarm {
        &self.shared.network.alarm
    }

    /// Waits for the placement of this version, or a later one.
    pub async fn reach_placement(&self, version: u64) {
        _ = self.shared.placements.clone().wait_for(|placement| placement.version >= version).await;
    }

    pub(crate) fn newest(&self) -> Self {
        let mut replicas = self.shared.newest.lock();
        let placement = self.shared.placements.borrow();
        if placement.version != replicas.placement.version {
            *replicas = Replicas::new(&self.shared.network, placement.clone(), &self.shared.vetter).into();
        }
        Self { replicas: replicas.clone(), shared: self.shared.clone() }
    }

    /// Starts to read keys at final slots in `window`. Answers go to `reader` as they arrive, so a slow shard holds up only
    /// its own keys. Each key is in one answer.
    pub fn ask_for(
        &self,
        window: RangeInclusive<Slot>,
        keys: Vec<ChainKey>,
        urgency: Urgency,
        reader: Answers,
    ) {
        let shards = self.newest();
        let want = |key| Wanted::new(key, shards.shard_of(&key), window.clone(), reader.clone());
        flight::ask(&shards.replicas, keys.into_iter().map(want), urgency);
    }

    /// The same at once, for a reader of only these keys.
    pub fn read(
        &self,
        window: RangeInclusive<Slot>,
        keys: Vec<ChainKey>,
    ) -> impl Stream<Item = Result<Fetched, Unfetched>> + Send + '_ {
        let (reader, mut answers) = mpsc::unbounded_channel();
        self.ask_for(window, keys, Urgency::Now, reader);
        stream::poll_fn(move |context| answers.poll_recv(context))
    }

    /// Reads keys at exactly one final slot, and returns their values in the same order.
    pub async fn read_at(&self, slot: Slot, keys: &[ChainKey]) -> Result<Vec<Value>, FetchError> {
        let answers = self.read(slot..=slot, keys.to_vec()).map_err(|unfetched| unfetched.error);
        let answers: Vec<Fetched> = answers.try_collect().await?;
        let values: HashMap<_, _> = answers.iter().flat_map(|one| one.keys.iter().zip(&one.values)).collect();
        Ok(keys.iter().map(|key| values[key].clone()).collect())
    }

    /// A witness and the name of the node that gave it. To ask another copy, put that name in `avoid`.
    pub async fn witness(
        &self,
        request: &Witness,
        avoid: &[String],
    ) -> Result<(bytes::Bytes, String), FetchError> {
        let shards = self.newest();
        let nodes = &shards.replicas.nodes;
        let mut tried: Vec<_> = (0..nodes.len()).filter(|id| avoid.contains(&nodes[*id].name)).collect();
        let mut failure = FetchError::NoCopy(request.shard);
        loop {
            let (first, id) = match shards.ask(request.shard, &request.piece(0), WITNESS, tried.clone()).await
            {
                Ok(answer) => answer,
                Err(error) => return Err(failure.or_later(error)),
            };
            let node = &nodes[id];
            let piece = |number| async move { node.call(&request.piece(number), WITNESS).await };
            match join_pieces(first, piece).await {
                Ok(witness) => return Ok((witness, node.name.clone())),
                Err(error) => failure = failure.or_later(error),
            }
            tried.push(id);
        }
    }

    /// One piece of a witness, from any copy.
    pub async fn witness_piece(&self, request: &Witness, number: usize) -> Result<Piece, FetchError> {
        Ok(self.newest().ask(request.shard, &request.piece(number), WITNESS, Vec::new()).await?.0)
    }

    /// About the most that a witness can take.
    pub async fn witness_bytes(&self, request: &Witness) -> Result<usize, FetchError> {
        let first = self.witness_piece(request, 0).await?;
        Ok(first.bytes.len() + first.count.saturating_sub(1).saturating_mul(PIECE_BYTES))
    }

    /// The slot must be final. Its caller may know that before any copy has stored it, so it waits for one to.
    pub async fn prove(&self, request: &Prove) -> Result<bytes::Bytes, FetchError> {
        let deadline = Instant::now() + WITNESS.give_up;
        loop {
            match self.newest().ask(request.shard, request, WITNESS, Vec::new()).await {
                Err(FetchError::Refused { error: ShardError::Behind, .. }) if Instant::now() < deadline => {}
                answer => return Ok(answer?.0),
            }
            sleep(BEHIND_RETRY).await;
        }
    }

    pub fn of_chain(&self, chain: Chain) -> impl Iterator<Item = Shard> + use<> {
        self.witnessed_in(chain, Slot::MAX)
    }

    /// The shards that have a witness for the chain's block of `slot`.
    pub fn witnessed_in(&self, chain: Chain, slot: Slot) -> impl Iterator<Item = Shard> + use<> {
        Shard::all(chain, self.shared.placements.borrow().bits_at(chain, slot))
    }

    /// Looks for a transaction in a chain's final blocks.
    pub async fn locate(&self, sought: Sought) -> Result<Sighting, FetchError> {
        let shards = self.newest();
        let replicas = shards.replicas.clone();
        let shard = Shard::of(sought.chain, replicas.bits(sought.chain), &sought.hash);
        let ask =
            move |batch| async move { Ok(shards.ask(shard, &Locate(batch), SMALL, Vec::new()).await?.0) };
        replicas.lines.locate(replicas.holders(shard), sought, ask).await
    }

    /// The same for many, at less cost. Each that fails or is late gives `None`.
    /// It waits past the `deadline` only while every shard answers its polls.
    pub async fn locate_all(
        &self,
        sought: impl Iterator<Item = Sought>,
        deadline: tokio::time::Instant,
    ) -> Vec<Option<Sighting>> {
        let shards = self.newest();
        let begin = |sought: Sought| {
            let replicas = &shards.replicas;
            let shard = Shard::of(sought.chain, replicas.bits(sought.chain), &sought.hash);
            replicas.lines.begin(replicas.holders(shard), sought, || {
                let shards = shards.clone();
                move |batch| async move { Ok(shards.ask(shard, &Locate(batch), SMALL, Vec::new()).await?.0) }
            })
        };
        let answers = Vec::from_iter(sought.map(begin));
        let (mut late, mut sightings) = (
            std::pin::pin!(wait_while_well(deadline, || self.were_all_reached()).fuse()),
            Vec::with_capacity(answers.len()),
        );
        for mut answer in answers {
            // Most come together, and polling each would use up the task's budget.
            let answer = match answer.try_recv() {
                Err(tokio::sync::oneshot::error::TryRecvError::Empty) if late.is_terminated() => None,
                Err(tokio::sync::oneshot::error::TryRecvError::Empty) => tokio::select! {
                    biased;
                    answer = answer => answer.ok(),
                    () = &mut late => None,
                },
                ready => ready.ok(),
            };
            sightings.push(answer.and_then(Result::ok));
        }
        sightings
    }

    /// The parts of one final block, or only the one from `frame`.
    pub async fn parts(
        &self,
        chain: Chain,
        slot: Slot,
        frame: Option<u32>,
    ) -> Result<Vec<StoredPart>, FetchError> {
        let shards = &self.newest();
        let shard = Shard::of_block(chain, shards.replicas.bits(chain), slot);
        let waits = if frame.is_some() { PART } else { BLOCK };
        let page = |request| async move { Ok(shards.ask(shard, &request, waits, Vec::new()).await?.0) };
        join_pages(Parts::of(chain, slot, frame), page).await
    }

    /// Whether some copy of every shard answered the last poll of [`Self::progress`].
    pub fn were_all_reached(&self) -> bool {
        self.shared.were_all_reached.load(Relaxed)
    }

    /// The first shard of which no copy answered its last poll.
    pub fn first_silent(&self) -> Option<Shard> {
        let replicas = self.newest().replicas;
        let is_silent =
            |shard: &Shard| replicas.holders(*shard).iter().all(|id| replicas.nodes[*id].is_down());
        replicas.placement.holders.iter().flat_map(|holder| &holder.shards).copied().find(is_silent)
    }

    /// The shards whose every copy has just been slow or failed.
    pub fn failing(&self) -> Vec<Shard> {
        let (replicas, now) = (self.newest().replicas, tokio::time::Instant::now());
        let is_shunned = |id: &usize| replicas.nodes[*id].reluctance(now).1 > now;
        let of_shunned = (0..replicas.nodes.len())
            .filter(is_shunned)
            .flat_map(|id| &replicas.placement.holders[id].shards);
        of_shunned.copied().filter(|shard| replicas.holders(*shard).iter().all(is_shunned)).collect()
    }

    pub(crate) fn note_reach(&self, were_all_reached: bool) {
        self.shared.were_all_reached.store(were_all_reached, Relaxed);
    }

    fn shard_of(&self, (chain, key): &ChainKey) -> Shard {
        match self.replicas.bits(*chain) {
            0 => Shard { chain: *chain, bits: 0, index: 0 },
            bits => Shard::of(*chain, bits, &key.path()),
        }
    }

    /// Asks the copies of `shard` that are not in `tried`, and says which one answered.
    fn ask<'a, T: Send + 'a, R: Request<Response = Result<T, ShardError>>>(
        &'a self,
        shard: Shard,
        request: &'a R,
        waits: Waits,
        mut tried: Vec<NodeId>,
    ) -> BoxFuture<'a, Result<(T, NodeId), FetchError>> {
        Box::pin(async move {
            let of_bulk = self.replicas.turn_of(Duty::Bulk, shard).filter(|_| R::BULK);
            let turn = of_bulk.unwrap_or_else(|| self.shared.turn.fetch_add(1, Relaxed));
            let node =
                self.replicas.choose(shard, turn, &tried, Instant::now()).ok_or(FetchError::NoCopy(shard))?;
            tried.push(node);
            let first = self.replicas.nodes[node].call(request, waits).map_ok(|answer| (answer, node));
            self.hedge(node, waits, first, self.ask(shard, request, waits, tried)).await
        })
    }

    /// Runs `first`, which asks `node`, once there is room for a lookup, and then `others` too if that fails or is slow.
    async fn hedge<T>(
        &self,
        node: NodeId,
        waits: Waits,
        first: impl Future<Output = Result<T, FetchError>> + Send,
        others: impl Future<Output = Result<T, FetchError>> + Send,
    ) -> Result<T, FetchError> {
        let room = self.replicas.lookups.acquire().await.ok();
        let patience = self.replicas.nodes[node].patience();
        let overdue = async move {
            // A slow or dead node gives up its room, so that it holds nobody else back.
            sleep(patience).await;
            drop(room);
            if let Some(longer) = waits.hedge {
                sleep(longer.saturating_sub(patience)).await;
            }
        };
        let replica = &self.replicas.nodes[node];
        let mut first = pin!(first);
        let prompt = tokio::select! {
            biased;
            answer = &mut first => Some(answer),
            () = overdue => None,
        };
        match prompt {
            Some(Ok(answer)) => Ok(answer),
            Some(Err(error)) => others.await.map_err(|later| error.or_later(later)),
            None => {
                metrics::counter!("flotilla_view_hedges_total").increment(1);
                let others = pin!(others.inspect_ok(|_| replica.shun_after(waits.hedge.unwrap_or_default())));
                match select(first, others).await.factor_first() {
                    (Ok(answer), _) => Ok(answer),
                    (Err(error), slower) => slower.await.map_err(|later| error.or_later(later)),
                }
            }
        }
    }
}

impl FetchError {
    /// Whichever of two failures says more.
    pub(crate) fn or_later(self, later: Self) -> Self {
        match (&self, &later) {
            // The copy that is away may go further back.
            (Self::Refused { error: ShardError::Pruned { .. }, .. }, Self::Unreachable { .. }) => later,
            (Self::Unreachable { .. }, Self::Refused { error: ShardError::Pruned { .. }, .. }) => self,
            (_, Self::NoCopy(_))
            | (Self::Refused { .. } | Self::Distrusted { .. }, Self::Unreachable { .. }) => self,
            _ => later,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_is_awaited_longer_than_a_silent_one() {
        for (well_for, waited) in [(0, 1_000), (2_500, 2_500), (60_000, 4_000)] {
            let start = tokio::time::Instant::now();
            wait_while_well(start + Duration::from_secs(1), || start.elapsed().as_millis() < well_for).await;
            assert_eq!(start.elapsed().as_millis(), waited);
        }
    }
}
