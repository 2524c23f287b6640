//! Which chain nodes hold each shard, and which of them to ask.

use crate::{
    Trust, Vetter,
    groups::{Rota, group_size},
    lookups::Lookups,
    pacing::{LOOKUPS_IN_FLIGHT, Queue, READS_IN_FLIGHT},
    shards::{FetchError, SMALL, Waits},
};
use flotilla_net::{Network, Peer};
use flotilla_protocol::{
    Chain, Placement, Shard,
    rpc::{
        Request,
        shard::{Relay, Relayable, ShardError},
    },
};
use parking_lot::Mutex;
use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::Duration,
};
use tokio::{sync::Semaphore, time::Instant};

/// How long a node that was slow or failed is asked last.
const SHUN: Duration = Duration::from_secs(2);
/// Limits on how long a node gets before another is asked too.
const LEAST_PATIENCE: Duration = Duration::from_millis(10);
const MOST_PATIENCE: Duration = Duration::from_millis(250);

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
    /// Its last direct read was too slow for a relay to wait for.
    lagging: bool,
}

/// A moving average.
#[derive(Default)]
struct Latency(Duration);

impl Latency {
    fn add(&mut self, sample: Duration) {
        self.0 = (self.0 * 7 + sample) / 8;
    }

    fn patience(&self, times: u32) -> Duration {
        (self.0 * times).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }
}

/// Nodes whose reads travel together.
pub(crate) struct Group {
    pub rota: Rota,
    pub queue: Mutex<Queue>,
    /// Of relayed reads, which take two round trips.
    latency: Mutex<Latency>,
}

impl Group {
    /// How long a relay is to wait for the owners.
    pub fn wait(&self) -> Duration {
        self.latency.lock().patience(2)
    }

    pub fn took(&self, latency: Duration) {
        self.latency.lock().add(latency);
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

    /// The answers that this node gets from others. There are none if it fails, or may have vetted them by an earlier log.
    pub async fn relay<R: Relayable>(&self, request: &Relay<R>) -> Vec<Option<R::Response>> {
        let answers = self.vetted_call(request, Waits { hedge: Some(request.wait), ..SMALL }).await;
        match answers {
            Ok((answers, Trust::Lasting)) if answers.len() == request.requests.len() => answers,
            _ => Vec::new(),
        }
    }

    pub fn refused(&self, error: ShardError) -> FetchError {
        if matches!(error, ShardError::Behind | ShardError::NotHeld | ShardError::Failed(_)) {
            self.shun();
        }
        FetchError::Refused { node: self.name.clone(), error }
    }

    pub fn is_lagging(&self) -> bool {
        self.health.lock().lagging
    }

    pub fn set_lagging(&self, lagging: bool) {
        self.health.lock().lagging = lagging;
    }

    pub fn is_shunned(&self) -> bool {
        self.health.lock().shunned_until > Instant::now()
    }

    pub fn shun(&self) {
        self.health.lock().shunned_until = Instant::now() + SHUN;
    }

    pub fn welcome(&self) {
        self.health.lock().shunned_until = Instant::now();
    }

    pub fn patience(&self) -> Duration {
        self.health.lock().latency.patience(4)
    }
}

/// The nodes of one placement.
pub(crate) struct Replicas {
    pub placement: Arc<Placement>,
    pub nodes: Vec<Replica>,
    pub groups: Vec<Group>,
    pub group_size: usize,
    /// A permit for each request that may be in flight.
    pub reads: Semaphore,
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
                lagging: false,
            });
            nodes.push(Replica {
                name: holder.name.clone(),
                peer: network.peer(&holder.spec()),
                vetter: vetter.clone(),
                health,
            });
        }
        let group_size = group_size(nodes.len());
        let group = |first| Group {
            rota: Rota::new(
                first..nodes.len().min(first + group_size),
                RandomState::new().hash_one(first) as usize,
            ),
            queue: Mutex::default(),
            latency: Mutex::default(),
        };
        Self {
            groups: (0..nodes.len()).step_by(group_size).map(group).collect(),
            group_size,
            nodes,
            reads: Semaphore::new(READS_IN_FLIGHT),
            lookups: Semaphore::new(LOOKUPS_IN_FLIGHT),
            lines: Lookups::default(),
            holders,
            placement,
        }
    }

    pub fn group_of(&self, node: NodeId) -> &Group {
        &self.groups[node / self.group_size]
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
    /// spread their requests over the copies, but a request that is already waiting is joined. One turn picks the same
    /// node for shards with the same holders.
    pub fn choose(&self, shard: Shard, turn: usize, tried: &[NodeId]) -> Option<NodeId> {
        let holders = self.holders(shard);
        let in_turn = holders.iter().cycle().skip(turn.checked_rem(holders.len())?).take(holders.len());
        let now = Instant::now();
        let reluctance = |id: &NodeId| {
            let welcome_from = self.nodes[*id].health.lock().shunned_until.max(now);
            (welcome_from, !self.group_of(*id).queue.lock().has(*id))
        };
        in_turn.copied().filter(|id| !tried.contains(id)).min_by_key(reluctance)
    }
}
