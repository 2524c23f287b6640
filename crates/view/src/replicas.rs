//! Which chain nodes hold each shard, and which of them to ask.

use crate::{
    Trust, Vetter,
    groups::{Group, Shape},
    lookups::Lookups,
    pacing::{Repeats, Tail},
    shards::{FetchError, SMALL, Waits},
};
use flotilla_net::{Network, Peer, health::shun_time};
use flotilla_protocol::{
    Chain, Placement, Shard, Slot,
    cluster::Role,
    rpc::{
        Request,
        shard::{Collect, Relay, Relayable, Relayed, ShardError},
    },
};
use foldhash::quality::FixedState;
use futures::{Stream, stream};
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    collections::HashSet,
    hash::{BuildHasher, RandomState},
    marker::PhantomData,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};
use tokio::{sync::Semaphore, time::Instant};

/// How long a node that was slow or failed is asked last, at least.
const SHUN: Duration = Duration::from_secs(2);
/// Limits on how long a node gets before another is asked too.
const LEAST_PATIENCE: Duration = Duration::from_millis(10);
const MOST_PATIENCE: Duration = Duration::from_millis(250);
/// A node lags for [`SHUN`] after it has kept more than this share of its last sixteen or so relayed requests waiting.
const MOST_LATENESS: f32 = 0.15;
/// Of questions about history, which clients can ask without limit.
const LOOKUPS_IN_FLIGHT: usize = 32;

/// A chain node's place in [`Replicas::nodes`].
pub(crate) type NodeId = usize;

pub(crate) struct Replica {
    pub name: String,
    peer: Peer,
    vetter: Vetter,
    health: Mutex<Health>,
}

struct Health {
    latency: Latency,
    shunned_until: Instant,
    /// What it said at its last poll, if it has had one.
    progress: Option<Option<Slot>>,
    /// How many reads it has to relay, and since when it has given no reply.
    owes: Option<(usize, Instant)>,
    /// How long its replies have taken, if it has relayed.
    relaying: Option<Latency>,
    lateness: f32,
    /// Another copy is then read first. Unlike shunning, this is no sign of a fault.
    lags_until: Instant,
}

/// A moving average.
#[derive(Default)]
pub(crate) struct Latency(pub Duration);

impl Latency {
    pub fn add(&mut self, sample: Duration) {
        self.0 = (self.0 * 7 + sample) / 8;
    }

    pub fn patience(&self, times: u32) -> Duration {
        (self.0 * times).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }
}

impl Replica {
    pub async fn call<T, R: Request<Response = Result<T, ShardError>>>(
        &self,
        request: &R,
        waits: Waits,
    ) -> Result<T, FetchError> {
        Ok(self.vetted_call(request, waits).await?.0)
    }

    async fn vetted_call<T, R: Request<Response = Result<T, ShardError>>>(
        &self,
        request: &R,
        waits: Waits,
    ) -> Result<(T, Trust), FetchError> {
        let started = Instant::now();
        let answer = self.peer.call(request, waits.give_up).await.map_err(|error| {
            self.shun();
            FetchError::Unreachable { node: self.name.clone(), cause: error.to_string() }
        })?;
        if waits.hedge.is_none() {
            self.health.lock().latency.add(started.elapsed());
        }
        let answer = answer.map_err(|error| self.refused(error))?;
        let trust = self.vetter.vet(&self.peer, waits.give_up).await.map_err(|cause| {
            self.shun();
            FetchError::Distrusted { node: self.name.clone(), cause }
        })?;
        Ok((answer, trust))
    }

    /// This node's answer, for a relay to pass on.
    pub async fn answer<R: Relayable>(&self, request: &R, give_up: Duration) -> Option<R::Response> {
        let answer = self.peer.call(request, give_up).await.ok()?;
        self.vetter.vet(&self.peer, give_up).await.ok().map(|_| answer)
    }

    /// The answers that this node gets from others, reply by reply, each with its request's place. They end early if it
    /// fails, or may have vetted them by an earlier log.
    pub fn relay<R: Relayable>(&self, request: Relay<R>) -> impl Stream<Item = Vec<(usize, R::Response)>> {
        let (count, waits) = (request.requests.len(), Waits { hedge: Some(MOST_PATIENCE), ..SMALL });
        stream::unfold((Some(request), None), move |(request, ticket)| async move {
            let reply = match request {
                Some(request) => self.vetted_call(&request, waits).await,
                None => self.vetted_call(&Collect::<R> { ticket: ticket?, of: PhantomData }, waits).await,
            };
            let Ok((Relayed { answers, rest }, Trust::Lasting)) = reply else { return None };
            answers.iter().all(|(place, _)| *place < count).then_some((answers, (None, rest)))
        })
    }

    pub fn refused(&self, error: ShardError) -> FetchError {
        if matches!(error, ShardError::Behind | ShardError::NotHeld | ShardError::Failed(_)) {
            self.shun();
        }
        FetchError::Refused { node: self.name.clone(), error }
    }

    pub fn progress(&self) -> Option<Slot> {
        self.health.lock().progress.flatten()
    }

    pub fn is_down(&self) -> bool {
        self.health.lock().progress == Some(None)
    }

    /// Nodes are asked in ascending order of this.
    pub fn reluctance(&self, now: Instant) -> (bool, Instant) {
        let health = self.health.lock();
        (health.progress == Some(None), health.shunned_until.max(now))
    }

    /// Least for the quickest that is free. One that is shunned, or has been silent for longer than `patience`, counts as
    /// busier. It is not ruled out, or a few stalls would put all the load on the rest, and make those late too.
    pub fn rank_as_relay(&self, patience: Duration, now: Instant) -> impl Ord + use<> {
        let health = self.health.lock();
        let (owed, since) = health.owes.unwrap_or((0, now));
        let is_suspect = health.shunned_until > now || since + patience <= now;
        let latency = health.relaying.as_ref().map_or(Duration::MAX, |latency| latency.0);
        (owed + 3 * usize::from(is_suspect), Reverse(since), health.shunned_until.max(now), latency)
    }

    pub fn note_relaying(&self, now: Instant) {
        self.health.lock().owes.get_or_insert((0, now)).0 += 1;
    }

    pub fn note_relayed(&self, took: Duration) {
        let mut health = self.health.lock();
        health.owes =
            health.owes.filter(|(count, _)| *count > 1).map(|(count, _)| (count - 1, Instant::now()));
        health.relaying.get_or_insert(Latency(took)).add(took);
    }

    /// Notes whether its answer held up a relay's reply.
    pub fn note_lateness(&self, is_late: bool) {
        let mut health = self.health.lock();
        health.lateness += (f32::from(is_late) - health.lateness) / 16.0;
        if is_late && health.lateness > MOST_LATENESS {
            health.lags_until = Instant::now() + SHUN;
        }
    }

    fn lags(&self, now: Instant) -> bool {
        self.health.lock().lags_until > now
    }

    pub fn shun(&self) {
        self.shun_after(Duration::ZERO);
    }

    /// The same, for a node that a request `waited` for in vain.
    pub fn shun_after(&self, waited: Duration) {
        self.health.lock().shunned_until = Instant::now() + shun_time(SHUN, waited);
    }

    pub fn note_progress(&self, progress: Option<Slot>) {
        let mut health = self.health.lock();
        if health.progress.replace(progress) == Some(None) && progress.is_some() {
            health.shunned_until = Instant::now();
        }
    }

    pub fn patience(&self) -> Duration {
        self.health.lock().latency.patience(4)
    }
}

/// A witness fills a small machine's link for longer than a builder's read may take, so different copies serve the two.
#[derive(Clone, Copy)]
pub(crate) enum Duty {
    ColdReads,
    Bulk,
}

impl Duty {
    /// Every reader must find the same. Counting ones spreads a duty evenly, wherever in the placement the copies lie.
    fn turn(self, copies: &[NodeId]) -> usize {
        (copies[0].count_ones() as usize + self as usize) % copies.len()
    }
}

/// The nodes of one placement.
pub(crate) struct Replicas {
    pub placement: Arc<Placement>,
    pub nodes: Vec<Replica>,
    pub groups: Vec<Group>,
    pub shape: Shape,
    /// How many turns slices have had to be polled.
    pub polled: AtomicUsize,
    pub repeats: Mutex<Repeats>,
    /// Of relayed answers.
    pub tail: Mutex<Tail>,
    /// Decides which copies and relays this reader prefers.
    seed: FixedState,
    /// Whether receipts wait for its reads.
    is_builder: bool,
    /// A permit for each that may be in flight.
    pub lookups: Semaphore,
    pub lines: Lookups,
    /// By chain index, then by shard index.
    holders: Vec<Vec<Vec<NodeId>>>,
}

impl Replicas {
    pub fn new(network: &Network, placement: Arc<Placement>, vetter: &Vetter) -> Self {
        let (mut holders, mut nodes) = (Vec::<Vec<Vec<_>>>::new(), Vec::new());
        for (id, holder) in placement.holders.iter().enumerate() {
            for shard in &holder.shards {
                holders.resize(holders.len().max(shard.chain.index() + 1), Vec::new());
                let shards = &mut holders[shard.chain.index()];
                shards.resize(1 << shard.bits, Vec::new());
                shards[usize::from(shard.index)].push(id);
            }
            let health = Mutex::new(Health {
                latency: Latency::default(),
                shunned_until: Instant::now(),
                progress: None,
                owes: None,
                relaying: None,
                lateness: 0.0,
                lags_until: Instant::now(),
            });
            nodes.push(Replica {
                name: holder.name.clone(),
                peer: network.peer(&holder.spec()),
                vetter: vetter.clone(),
                health,
            });
        }
        let is_builder = network.role() == Some(Role::Builder);
        let machines = HashSet::<_>::from_iter(placement.holders.iter().map(|holder| &holder.host)).len();
        let shape = Shape::of(nodes.len(), machines, is_builder);
        // A standby shares the builder's relays, so that those have their connections when it takes over.
        let seed = FixedState::with_seed(if shape.is_wide() { 0 } else { RandomState::new().hash_one(0) });
        let copied = holders.iter().flatten().filter(|copies| copies.len() > 1);
        let serve_bulk = HashSet::from_iter(copied.map(|copies| copies[Duty::Bulk.turn(copies)]));
        let group = |first| {
            let members = first..nodes.len().min(first + shape.size);
            Group::new(members, &serve_bulk, shape, seed.hash_one((first, 0)) as usize)
        };
        Self {
            groups: (0..nodes.len()).step_by(shape.size).map(group).collect(),
            shape,
            nodes,
            polled: 0.into(),
            repeats: Repeats { restored_at: Instant::now() }.into(),
            tail: Tail(LEAST_PATIENCE).into(),
            seed,
            is_builder,
            lookups: Semaphore::new(LOOKUPS_IN_FLIGHT),
            lines: Lookups::default(),
            holders,
            placement,
        }
    }

    /// The chain has `2^bits` shards.
    pub fn bits(&self, chain: Chain) -> u8 {
        self.holders.get(chain.index()).map_or(0, |shards| shards.len().max(1).ilog2() as u8)
    }

    /// A shard from before a split is looked for where its first part is.
    pub fn holders(&self, shard: Shard) -> &[NodeId] {
        let shard = shard.parts(self.bits(shard.chain).max(shard.bits)).next().unwrap_or(shard);
        let copies = self.holders.get(shard.chain.index()).and_then(|all| all.get(usize::from(shard.index)));
        copies.map_or(&[], Vec::as_slice)
    }

    /// The holders of each shard of the network.
    pub fn by_shard(&self) -> impl Iterator<Item = &[NodeId]> {
        self.holders.iter().flatten().map(Vec::as_slice)
    }

    /// A holder of `shard` that is not in `tried`, and not shunned (or least recently). Callers that vary `turn`
    /// spread their requests over the copies.
    pub fn choose(&self, shard: Shard, turn: usize, tried: &[NodeId], now: Instant) -> Option<NodeId> {
        let holders = self.holders(shard);
        let in_turn = holders.iter().cycle().skip(turn.checked_rem(holders.len())?).take(holders.len());
        let rank = |id: &NodeId| (self.nodes[*id].reluctance(now), self.nodes[*id].lags(now));
        in_turn.copied().filter(|id| !tried.contains(id)).min_by_key(rank)
    }

    /// One reader keeps to one copy of shards that have the same holders, which makes for fewer and fuller requests.
    pub fn choose_for_read(&self, shard: Shard, tried: &[NodeId], now: Instant) -> Option<NodeId> {
        let any = self.seed.hash_one(self.holders(shard).first()?) as usize;
        let on_duty = self.turn_of(Duty::ColdReads, shard).filter(|_| self.is_builder);
        self.choose(shard, on_duty.unwrap_or(any), tried, now)
    }

    /// The turn at which the copy with this duty comes first. Only a large cluster's copies have duties.
    pub fn turn_of(&self, duty: Duty, shard: Shard) -> Option<usize> {
        let copies = self.holders(shard);
        (self.shape.size > 1 && !copies.is_empty()).then(|| duty.turn(copies))
    }
}
