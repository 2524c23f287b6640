//! The log's nodes as keepers of bodies, and reading from whichever of them answer.

use super::{budget::Budget, peak::Peak};
use crate::{
    ledger::{FrameRef, StoreAddress, StoreId},
    messages::{LogNodes, StoreError, StoreInfo},
};
use flotilla_net::{CallError, Network, Peer, health::shun_time};
use flotilla_protocol::{FrameHash, rpc::Request};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

/// How long this many bytes take on a slow link.
pub fn crossing_time(bytes: u64) -> Duration {
    const SLOW_LINK_BYTES_PER_US: u64 = 20;
    Duration::from_micros(bytes / SLOW_LINK_BYTES_PER_US)
}

/// How long to wait for a body of this size to cross a link before also trying another node.
pub fn patience(bytes: u64) -> Duration {
    Duration::from_millis(25) + crossing_time(bytes)
}

/// To one node, for one read. It keeps the link busy, and its queue short.
const REQUESTS_AT_ONCE: usize = 2;
/// How long a node that was slow or failed is asked last, at least.
const SHUN: Duration = Duration::from_millis(500);
/// A node that is merely busy acknowledges some share in this time.
const SILENCE: Duration = Duration::from_millis(250);
/// A node that takes a share this soon is well, though it may have been shunned for a lost packet.
const PROMPT: Duration = Duration::from_millis(80);
const PUT_TIMEOUT: Duration = Duration::from_secs(5);
/// A node that owes acknowledgements for this much is sent no more. It fetches the bodies later.
const MAX_UPLOADING_BYTES: usize = 32 << 20;

pub struct Store {
    pub id: StoreId,
    pub peer: Peer,
    pub address: StoreAddress,
    pub alive: AtomicBool,
    pub has_room: AtomicBool,
    votes: AtomicBool,
    retired: AtomicBool,
    /// Bytes of shares that were sent and are not yet acknowledged.
    uploading: AtomicUsize,
    /// When it last acknowledged a share, or was sent one while it owed nothing.
    heard: Mutex<Instant>,
    /// Of the waits for its acknowledgements.
    peak: Mutex<Peak>,
    shunned_until: Mutex<Option<Instant>>,
}

impl Store {
    pub fn shun(&self) {
        self.shun_after(Duration::ZERO);
    }

    /// The same, for a node that a read `waited` for in vain.
    fn shun_after(&self, waited: Duration) {
        let mut until = self.shunned_until.lock();
        *until = (*until).max(Some(Instant::now() + shun_time(SHUN, waited)));
    }

    pub fn votes(&self) -> bool {
        self.votes.load(Relaxed)
    }

    /// Whether it can store new frames.
    pub fn is_usable(&self) -> bool {
        self.alive.load(Relaxed) && self.has_room.load(Relaxed)
    }

    pub fn is_retired(&self) -> bool {
        self.retired.load(Relaxed)
    }

    pub fn takes_more(&self) -> bool {
        !self.is_retired() && self.uploading.load(Relaxed) < MAX_UPLOADING_BYTES
    }

    /// Sends a request that has `bytes` of a body. The future must be run to its end.
    pub fn put<R>(self: &Arc<Self>, request: R, bytes: usize) -> impl Future<Output = R::Response> + use<R>
    where
        R: Request<Response = Result<(), StoreError>>,
    {
        let (store, sent) = (self.clone(), Instant::now());
        if store.uploading.fetch_add(bytes, Relaxed) == 0 {
            *store.heard.lock() = sent;
        }
        async move {
            let answer = store.peer.call(&request, PUT_TIMEOUT).await;
            let answer = answer.unwrap_or_else(|error| Err(StoreError::Failed(error.to_string())));
            store.uploading.fetch_sub(bytes, Relaxed);
            match &answer {
                Ok(()) => {
                    let now = Instant::now();
                    *store.heard.lock() = now;
                    store.peak.lock().note(now - sent, now);
                    store
                        .shunned_until
                        .lock()
                        .take_if(|until| sent.elapsed() < PROMPT || *until <= Instant::now());
                }
                Err(_) => store.shun(),
            }
            answer
        }
    }

    /// False if it has just failed, or owes acknowledgements and gives none.
    pub fn is_responsive(&self) -> bool {
        !self.is_suspect() && (self.uploading.load(Relaxed) == 0 || self.heard.lock().elapsed() <= SILENCE)
    }

    /// How long it has lately kept a share waiting, or does now.
    pub(super) fn slowness(&self, now: Instant) -> Duration {
        let silence =
            if self.uploading.load(Relaxed) > 0 { now - *self.heard.lock() } else { Duration::ZERO };
        self.peak.lock().at(now).max(silence)
    }

    pub fn is_suspect(&self) -> bool {
        !self.alive.load(Relaxed) || self.shunned_until.lock().is_some_and(|until| Instant::now() < until)
    }
}

pub struct Stores {
    pub network: Network,
    /// Differs between nodes, to spread their reads.
    pub salt: usize,
    known: Mutex<Arc<[Arc<Store>]>>,
    /// That of the newest [`LogNodes`] from a leader, with how many they were.
    version: Mutex<(u64, usize)>,
    /// Bytes of bodies that are being fetched.
    downloading: AtomicU64,
    /// For asking another node while the first may yet answer.
    hedges: Mutex<Budget>,
}

/// Counts a body as being fetched, until dropped.
pub(super) struct Download<'a>(&'a Stores, u64);

impl Download<'_> {
    /// It shares its link with other bodies. Asking again for those that merely queue would slow all of them.
    pub fn patience(&self) -> Duration {
        let Self(stores, bytes) = self;
        let others = stores.downloading.load(Relaxed).saturating_sub(*bytes);
        patience(bytes + others / stores.all().len() as u64)
    }
}

impl Drop for Download<'_> {
    fn drop(&mut self) {
        self.0.downloading.fetch_sub(self.1, Relaxed);
    }
}

/// Some frame could not be read.
pub struct Shortfall {
    /// Every node answered, and none had it.
    pub lost: bool,
}

impl Stores {
    pub fn new(network: Network, first: &LogNodes) -> Self {
        let salt = network.name().bytes().map(usize::from).sum();
        let stores = Self {
            network,
            salt,
            known: Mutex::new([].into()),
            version: Mutex::new((first.version, 0)),
            downloading: 0.into(),
            hedges: Mutex::default(),
        };
        stores.update(&first.stores);
        stores
    }

    pub fn all(&self) -> Arc<[Arc<Store>]> {
        self.known.lock().clone()
    }

    /// Without those that are retired, so a place here is no id.
    pub fn remaining(&self) -> Vec<Arc<Store>> {
        self.all().iter().filter(|store| !store.is_retired()).cloned().collect()
    }

    /// Whether most voters pass this test.
    pub fn is_majority(&self, passes: impl Fn(&Store) -> bool) -> bool {
        let all = self.all();
        let voters = all.iter().filter(|store| store.votes());
        2 * voters.clone().filter(|voter| passes(voter)).count() > voters.count()
    }

    /// False if it has had later ones.
    pub fn adopt(&self, nodes: &LogNodes) -> bool {
        let mut newest = self.version.lock();
        let is_current = (nodes.version, nodes.stores.len()) >= *newest;
        if is_current {
            self.update(&nodes.stores);
            *newest = (nodes.version, nodes.stores.len());
        }
        is_current
    }

    pub(super) fn download(&self, bytes: u64) -> Download<'_> {
        self.downloading.fetch_add(bytes, Relaxed);
        Download(self, bytes)
    }

    pub fn update(&self, infos: &[StoreInfo]) {
        let mut known = self.known.lock();
        let updated = (0..).zip(infos).map(|(id, info)| {
            let same = known.get(usize::from(id)).filter(|store| store.address == info.address);
            let store = same.cloned().unwrap_or_else(|| self.connect(id, info.address.clone()));
            store.alive.store(info.alive, Relaxed);
            store.has_room.store(info.has_room, Relaxed);
            store.votes.store(info.votes, Relaxed);
            store.retired.store(info.is_retired, Relaxed);
            store
        });
        *known = updated.collect();
    }

    fn connect(&self, id: StoreId, address: StoreAddress) -> Arc<Store> {
        Arc::new(Store {
            id,
            peer: self.network.peer(&address.spec()),
            address,
            alive: true.into(),
            has_room: true.into(),
            votes: false.into(),
            retired: false.into(),
            uploading: 0.into(),
            heard: Instant::now().into(),
            peak: Mutex::default(),
            shunned_until: Mutex::default(),
        })
    }

    /// Gets something of each frame, by asking nodes for up to `batch` frames at a time.
    ///
    /// Each frame is asked of one node first. Whenever `patience` passes with no answer, or all have answered, what is
    /// still missing is asked of the next. Earlier requests keep running, so asking before they end has a [`Budget`].
    pub async fn gather<T, F>(
        &self,
        leader: &str,
        frames: &[FrameRef],
        batch: usize,
        patience: impl Fn() -> Duration,
        ask: impl Fn(Peer, Vec<FrameHash>) -> F,
    ) -> Result<Vec<T>, Shortfall>
    where
        F: Future<Output = Result<Result<Vec<Option<T>>, StoreError>, CallError>>,
    {
        let stores = self.all();
        let (choice, first) = (Choice::among(&stores, self.network.name(), leader), frames.first());
        let turn = self.salt + first.map_or(0, |frame| usize::from(frame.hash[0]));
        let candidates =
            frames.iter().enumerate().map(|(place, frame)| choice.order(frame, turn + place / batch));
        let candidates = Vec::from_iter(candidates);
        let mut found: Vec<Option<T>> = frames.iter().map(|_| None).collect();
        let (mut missing, mut all_answered) = (frames.len(), true);
        let mut unanswered = vec![0usize; stores.len()];
        let turns: Vec<_> = stores.iter().map(|_| Semaphore::new(REQUESTS_AT_ONCE)).collect();
        let mut requests = FuturesUnordered::new();
        let mean_bytes = frames.iter().map(|frame| frame.bytes as usize).sum::<usize>() / frames.len().max(1);
        self.hedges.lock().earn(frames.len() * mean_bytes);
        'rounds: for round in 0.. {
            let mut wanted = BTreeMap::<usize, Vec<usize>>::new();
            for place in (0..frames.len()).filter(|&place| found[place].is_none()) {
                if let Some(&store) = candidates[place].get(round) {
                    wanted.entry(store).or_default().push(place);
                }
            }
            if wanted.is_empty() && requests.is_empty() {
                break;
            }
            for (store, places) in wanted {
                for places in places.chunks(batch).map(<[_]>::to_vec) {
                    let hashes = places.iter().map(|&place| frames[place].hash).collect();
                    let answer = ask(stores[store].peer.clone(), hashes);
                    unanswered[store] += 1;
                    let turns = &turns[store];
                    requests.push(async move {
                        let _turn = turns.acquire().await;
                        (store, places, answer.await)
                    });
                }
            }
            while !requests.is_empty() {
                let Some((store, places, answer)) = next_within(&patience, &mut requests).await else {
                    if self.hedges.lock().try_spend(missing * mean_bytes) {
                        break;
                    }
                    continue;
                };
                unanswered[store] -= 1;
                let Ok(Ok(items)) = answer else {
                    stores[store].shun();
                    all_answered = false;
                    continue;
                };
                for (place, item) in places.into_iter().zip(items) {
                    if found[place].is_none() && item.is_some() {
                        found[place] = item;
                        missing -= 1;
                    }
                }
                if missing == 0 {
                    break 'rounds;
                }
            }
            // One late body says little about a node.
            let waited = if batch > 1 { patience() } else { Duration::ZERO };
            stores
                .iter()
                .zip(&unanswered)
                .filter(|(_, count)| **count > 0)
                .for_each(|(store, _)| store.shun_after(waited));
        }
        found.into_iter().collect::<Option<_>>().ok_or(Shortfall { lost: all_answered })
    }
}

/// The next answer, unless `patience` runs out first. That may grow meanwhile.
async fn next_within<F: Future>(
    patience: impl Fn() -> Duration,
    answers: &mut FuturesUnordered<F>,
) -> Option<F::Output> {
    let started = Instant::now();
    loop {
        match timeout_at(started + patience(), answers.next()).await {
            Ok(answer) => return answer,
            Err(_) if started.elapsed() >= patience() => return None,
            Err(_) => {}
        }
    }
}

/// Which nodes a read asks, by id, each with its rank. Lower is sooner.
struct Choice(Vec<(usize, Rank)>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Own,
    Usual,
    /// Every frame waits for its disk, links and cores.
    Leader,
    /// It may lack the newest frames.
    Full,
    /// A reader with a backlog finds every node late, and shuns them all.
    Shunned,
    Down,
}

impl Choice {
    fn among(stores: &[Arc<Store>], own: &str, leader: &str) -> Self {
        let rank = |store: &Store| match &store.address.name {
            _ if !store.alive.load(Relaxed) => Rank::Down,
            _ if store.is_suspect() => Rank::Shunned,
            name if name == own => Rank::Own,
            _ if !store.has_room.load(Relaxed) => Rank::Full,
            name if name == leader => Rank::Leader,
            _ => Rank::Usual,
        };
        let remaining = stores.iter().filter(|store| !store.is_retired());
        let mut ranked = Vec::from_iter(remaining.map(|store| (usize::from(store.id), rank(store))));
        ranked.sort_by_key(|(_, rank)| *rank);
        Self(ranked)
    }

    /// Nodes of one rank take turns.
    fn order(&self, frame: &FrameRef, turn: usize) -> Vec<usize> {
        let mut ranked = self.0.clone();
        ranked
            .chunk_by_mut(|one, next| one.1 == next.1)
            .for_each(|equals| equals.rotate_left(turn % equals.len()));
        ranked.sort_by_key(|&(id, rank)| (rank.max(Rank::Full), !frame.holders.contains(&(id as StoreId))));
        ranked.into_iter().map(|(id, _)| id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_net::testing::{TestCluster, specs};
    use flotilla_protocol::{ChainSet, cluster::Role};

    #[tokio::test]
    async fn reads_are_spread_over_mirrors_and_voters_and_spare_the_leader() {
        let test = TestCluster::new(Default::default(), specs(Role::Log, 5));
        let mut nodes = LogNodes::of(test.cluster.founders());
        (nodes.stores[3].votes, nodes.stores[4].votes, nodes.stores[2].alive) = (false, false, false);
        let choice = Choice::among(&Stores::new(test.operator(), &nodes).all(), "reader", "log-0");
        let (hash, chains) = (FrameHash::ZERO, ChainSet::first(1));
        let frame = |holders| FrameRef { hash, slot: 1, holders, chains, transactions: 1, bytes: 1 };
        let orders = [0, 1, 2].map(|turn| choice.order(&frame(Vec::new()), turn));
        assert_eq!(orders, [[1, 3, 4, 0, 2], [3, 4, 1, 0, 2], [4, 1, 3, 0, 2]]);
        assert_eq!(choice.order(&frame(vec![2, 0, 4]), 0), [4, 0, 1, 3, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_with_a_backlog_does_not_wait_for_a_voter_that_is_down() {
        assert!(reads_a_backlog_in_time(true).await);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "N1100:")]
    async fn known_n1100_nor_for_one_that_only_it_cannot_reach() {
        assert!(reads_a_backlog_in_time(false).await, "N1100: reads wait for that voter");
    }

    /// As a gateway that is behind reads extracts. Each voter cuts a few at a time, and a call to a lost one takes seconds to fail.
    async fn reads_a_backlog_in_time(is_loss_reported: bool) -> bool {
        const FRAMES: u32 = 400;
        const CUT: Duration = Duration::from_millis(8);
        let test = TestCluster::new(Default::default(), specs(Role::Log, 5));
        let mut nodes = LogNodes::of(test.cluster.founders());
        nodes.stores[3].alive = !is_loss_reported;
        let stores = &Stores::new(test.operator(), &nodes);
        let cutters =
            &BTreeMap::from_iter(stores.all().iter().map(|it| (it.address.name.clone(), Semaphore::new(1))));
        let ask = |peer: Peer, _| async move {
            if peer.name() == "log-3" {
                tokio::time::sleep(Duration::from_secs(3)).await;
                return Err(CallError::Unknown("timed out".into()));
            }
            let _turn = cutters[peer.name()].acquire().await;
            tokio::time::sleep(CUT).await;
            Ok(Ok(vec![Some(())]))
        };
        let read = |nth: u32| async move {
            let (hash, chains) = (FrameHash::repeat_byte(nth as u8), ChainSet::first(1));
            let frame =
                FrameRef { hash, slot: 1, holders: Vec::new(), chains, transactions: 1, bytes: 400_000 };
            stores.gather("log-0", &[frame], 1, || patience(400_000), ask).await.is_ok()
        };
        let started = Instant::now();
        assert!(futures::stream::iter(0..FRAMES).map(read).buffered(64).all(std::future::ready).await);
        started.elapsed() < CUT * FRAMES / 2
    }
}
