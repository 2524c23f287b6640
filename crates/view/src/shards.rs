//! The client for chain nodes.
//!
//! A request goes to one copy. If that fails, or takes much longer than it usually does, another copy is
//! asked too and the first good answer wins. The loser is then asked last for a while.

use crate::{
    ChainKey, Distrust, Vetter, flight,
    groups::Rota,
    pacing::{Seat, requests},
    pieces::{join_pages, join_pieces},
    replicas::{NodeId, Replicas},
};
use flotilla_net::{Alarm, Network};
use flotilla_protocol::{
    Chain, Placement, Shard, Slot, Value,
    cluster::Cluster,
    rpc::{
        Request,
        shard::{
            Locate, PIECE_BYTES, Parts, Progress, Prove, Relay, ShardError, Sighting, Sought, StoredPart,
            Values, Witness,
        },
    },
};
use futures::{
    FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt,
    future::{BoxFuture, Either, join_all, ready, select},
    stream::{self, BoxStream, FuturesUnordered},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    ops::RangeInclusive,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// How long to wait for one copy.
#[derive(Clone, Copy)]
pub(crate) struct Waits {
    /// Before asking another too. `None` goes by the node's recent answers.
    pub hedge: Option<Duration>,
    pub give_up: Duration,
}

pub(crate) const SMALL: Waits = Waits { hedge: None, give_up: Duration::from_secs(3) };
const BLOCK: Waits = Waits { hedge: Some(Duration::from_millis(500)), give_up: Duration::from_secs(20) };
/// For each piece of a witness. The node may still be working on the first.
const WITNESS: Waits = Waits { hedge: Some(Duration::from_millis(1500)), give_up: Duration::from_secs(20) };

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
    polls: AtomicUsize,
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
        let shared = Shared {
            network,
            vetter,
            placements,
            newest,
            turn: 0.into(),
            polls: 0.into(),
            were_all_reached: true.into(),
        };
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

    /// Reads keys at final slots in `window`, with one request for each node or group of nodes. Answers come as they
    /// arrive, so a slow shard holds up only the keys that went with it. Each key is in one answer.
    pub fn read(
        &self,
        window: RangeInclusive<Slot>,
        keys: Vec<ChainKey>,
    ) -> impl Stream<Item = Result<Fetched, Unfetched>> + Send + '_ {
        self.newest().read_untried(window, keys, Vec::new()).flat_map(stream::iter)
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

    /// About the most that a witness can take.
    pub async fn witness_bytes(&self, request: &Witness) -> Result<usize, FetchError> {
        let (first, _) = self.newest().ask(request.shard, &request.piece(0), WITNESS, Vec::new()).await?;
        Ok(first.bytes.len() + first.count.saturating_sub(1).saturating_mul(PIECE_BYTES))
    }

    pub async fn prove(&self, request: &Prove) -> Result<bytes::Bytes, FetchError> {
        Ok(self.newest().ask(request.shard, request, WITNESS, Vec::new()).await?.0)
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

    /// The parts of one final block, or only the one from `frame`.
    pub async fn parts(
        &self,
        chain: Chain,
        slot: Slot,
        frame: Option<u32>,
    ) -> Result<Vec<StoredPart>, FetchError> {
        let shards = &self.newest();
        let shard = Shard::of_block(chain, shards.replicas.bits(chain), slot);
        let waits = if frame.is_some() { SMALL } else { BLOCK };
        let page = |request| async move { Ok(shards.ask(shard, &request, waits, Vec::new()).await?.0) };
        join_pages(Parts::of(chain, slot, frame), page).await
    }

    /// The newest final slot that some copy of every shard can serve, if each has a copy that answers.
    pub async fn progress(&self) -> Option<Slot> {
        let (shards, poll) = (self.newest(), self.shared.polls.fetch_add(1, Relaxed));
        let polls = shards.replicas.groups.iter().map(|group| shards.progress_of(&group.rota, poll));
        let reached = join_all(polls).await.concat();
        let by_shard =
            shards.replicas.by_shard().map(|holders| holders.iter().filter_map(|id| reached[*id]).max());
        let progress = by_shard.min().flatten();
        self.shared.were_all_reached.store(progress.is_some(), Relaxed);
        progress
    }

    /// Whether some copy of every shard answered the last poll of [`Self::progress`].
    pub fn were_all_reached(&self) -> bool {
        self.shared.were_all_reached.load(Relaxed)
    }

    /// Polls [`Self::progress`] for ever. That also finds dead nodes, and those that are back, before a read has to.
    pub fn watch_progress(&self) -> BoxStream<'_, Slot> {
        stream::repeat(()).filter_map(|()| sleep(PROGRESS_INTERVAL).then(|()| self.progress())).boxed()
    }

    /// Each member's progress. They relay in turn, which keeps their connections open and in use when reads are few.
    async fn progress_of(&self, rota: &Rota, poll: usize) -> Vec<Option<Slot>> {
        let (nodes, mut relayed) = (&self.replicas.nodes, Vec::new());
        if rota.members.len() > 1 {
            let requests = rota.members.clone().map(|member| (member, Progress)).collect();
            let request =
                Relay { placement: self.replicas.placement.version, wait: PROGRESS_INTERVAL / 4, requests };
            let answers = nodes[rota.after(rota.first, poll)].relay(&request);
            relayed = timeout(PROGRESS_INTERVAL / 2, answers).await.unwrap_or_default();
        }
        let settle = async |(member, relayed): (NodeId, Option<Result<Slot, ShardError>>)| {
            let answer = match relayed {
                Some(answer) => answer.map_err(|error| nodes[member].refused(error)),
                None => nodes[member].call(&Progress, Waits { give_up: PROGRESS_INTERVAL, ..SMALL }).await,
            };
            answer.inspect(|_| nodes[member].welcome()).ok()
        };
        relayed.resize(rota.members.len(), None);
        join_all(rota.members.clone().zip(relayed).map(settle)).await
    }

    fn shard_of(&self, (chain, key): &ChainKey) -> Shard {
        match self.replicas.bits(*chain) {
            0 => Shard { chain: *chain, bits: 0, index: 0 },
            bits => Shard::of(*chain, bits, &key.path()),
        }
    }

    fn read_untried(
        &self,
        window: RangeInclusive<Slot>,
        keys: Vec<ChainKey>,
        tried: Vec<NodeId>,
    ) -> FuturesUnordered<BoxFuture<'static, Vec<Result<Fetched, Unfetched>>>> {
        let turn = self.shared.turn.fetch_add(1, Relaxed);
        let mut chosen = HashMap::<_, _, foldhash::fast::RandomState>::default();
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for key in keys {
            let shard = self.shard_of(&key);
            let node = chosen.entry(shard).or_insert_with(|| self.replicas.choose(shard, turn, &tried));
            by_node.entry(node.ok_or(shard)).or_default().push(key);
        }
        let (answers, mut reads) = (FuturesUnordered::new(), Vec::new());
        for (node, keys) in by_node {
            match node {
                Ok(node) => reads.extend(requests(&keys).map(|keys| (node, keys.to_vec()))),
                Err(shard) => {
                    answers
                        .push(ready(vec![Err(Unfetched { keys, error: FetchError::NoCopy(shard) })]).boxed());
                }
            }
        }
        let size = self.replicas.group_size;
        let by_group = reads.chunk_by(|(one, _), (next, _)| one / size == next / size);
        let seats: Vec<_> =
            by_group.flat_map(|reads| flight::board(&self.replicas, &window, reads)).collect();
        for ((node, keys), seat) in reads.into_iter().zip(seats) {
            let (shards, window, tried) = (self.clone(), window.clone(), tried.clone());
            answers.push(async move { shards.read_from(node, seat, window, keys, tried).await }.boxed());
        }
        answers
    }

    /// Waits for `node` to answer, and reads from other copies if need be.
    async fn read_from(
        &self,
        node: NodeId,
        seat: Seat,
        window: RangeInclusive<Slot>,
        keys: Vec<ChainKey>,
        mut tried: Vec<NodeId>,
    ) -> Vec<Result<Fetched, Unfetched>> {
        let (first, overdue) = seat.split();
        let others = async {
            tried.push(node);
            let answers = self.read_untried(window, keys.clone(), tried).concat().await;
            // Any values are worth having: they end the wait for all but the shards that are really down.
            match answers.first() {
                Some(Err(failed)) if answers.iter().all(Result::is_err) => Err(failed.error.clone()),
                _ => Ok(Either::Right(answers)),
            }
        };
        match self.race(node, overdue, first.map_ok(Either::Left), others).await {
            Ok(Either::Left(Values { slot, values })) => vec![Ok(Fetched { slot, keys, values })],
            Ok(Either::Right(answers)) => answers,
            Err(error) => vec![Err(Unfetched { keys, error })],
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
            let turn = self.shared.turn.fetch_add(1, Relaxed);
            let node = self.replicas.choose(shard, turn, &tried).ok_or(FetchError::NoCopy(shard))?;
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
        self.race(node, overdue, first, others).await
    }

    /// Runs `first`, which asks `node`, and then `others` too if that fails or is `overdue`.
    async fn race<T>(
        &self,
        node: NodeId,
        overdue: impl Future<Output = ()> + Send,
        first: impl Future<Output = Result<T, FetchError>> + Send,
        others: impl Future<Output = Result<T, FetchError>> + Send,
    ) -> Result<T, FetchError> {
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
                let others = pin!(others.inspect_ok(|_| replica.shun()));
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
    fn or_later(self, later: Self) -> Self {
        match (&self, &later) {
            (_, Self::NoCopy(_))
            | (Self::Refused { .. } | Self::Distrusted { .. }, Self::Unreachable { .. }) => self,
            _ => later,
        }
    }
}
