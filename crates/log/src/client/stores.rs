//! The log's nodes as keepers of bodies, and reading from whichever of them answer.

use super::{Safety, hedging::Budget};
use crate::{
    SYNCED_COPIES,
    ledger::{FrameRef, StoreAddress, StoreId},
    messages::{GetBody, LogNodes, StoreError, StoreInfo},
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
pub(super) fn crossing_time(bytes: u64) -> Duration {
    const SLOW_LINK_BYTES_PER_US: u64 = 20;
    Duration::from_micros(bytes / SLOW_LINK_BYTES_PER_US)
}

/// How long to wait for a body of this size to cross a link before also trying another node.
pub(super) fn patience(bytes: u64) -> Duration {
    Duration::from_millis(25) + crossing_time(bytes)
}

/// To one node, for one read. It keeps the link busy, and its queue short.
const REQUESTS_AT_ONCE: usize = 2;
/// How long a node that was slow or failed is asked last, at least.
const SHUN: Duration = Duration::from_millis(500);
/// A node that is merely busy acknowledges some body in this time.
const SILENCE: Duration = Duration::from_millis(250);
/// A node that syncs a body this soon is well, though it may have been shunned for a lost packet.
const PROMPT: Duration = Duration::from_millis(80);
const PUT_TIMEOUT: Duration = Duration::from_secs(5);
/// A node that owes acknowledgements for this much is sent no more. Repair gives it its copies later.
const MAX_UPLOADING_BYTES: usize = 32 << 20;

pub struct Store {
    pub id: StoreId,
    pub peer: Peer,
    pub address: StoreAddress,
    pub alive: AtomicBool,
    pub has_room: AtomicBool,
    retired: AtomicBool,
    /// Bytes of bodies that were sent and are not yet acknowledged.
    pub uploading: AtomicUsize,
    /// When it last acknowledged a body, or was sent one while it owed nothing.
    heard: Mutex<Instant>,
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

    /// Whether it has synced a body since it was last shunned.
    pub fn is_proven(&self) -> bool {
        self.shunned_until.lock().is_none()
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
                    *store.heard.lock() = Instant::now();
                    store
                        .shunned_until
                        .lock()
                        .take_if(|until| sent.elapsed() < PROMPT || *until <= Instant::now());
                }
                Err(StoreError::Incomplete) => {}
                Err(error) => {
                    store.shun();
                    store.has_room.fetch_and(*error != StoreError::Full, Relaxed);
                }
            }
            answer
        }
    }

    /// Whether it owes acknowledgements and gives none. Then what it owes says nothing about its link.
    pub fn is_silent(&self) -> bool {
        self.uploading.load(Relaxed) > 0 && self.heard.lock().elapsed() > SILENCE
    }

    /// Whether it answers a request that needs no disk, or acknowledges a body while that waits on a busy link.
    pub async fn answers(&self, within: Duration) -> bool {
        let heard = *self.heard.lock();
        self.peer.call(&GetBody(FrameHash::ZERO), within).await.is_ok()
            || self.uploading.load(Relaxed) > 0 && *self.heard.lock() > heard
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
    /// With how many stores a leader had then, which is 0 until one has answered.
    safety: Mutex<(Arc<Safety>, usize)>,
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
            safety: Mutex::new((Safety::of(first).into(), 0)),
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

    /// Its version never falls.
    pub fn safety(&self) -> Arc<Safety> {
        self.safety.lock().0.clone()
    }

    /// False if it has had later ones.
    pub fn adopt(&self, nodes: &LogNodes) -> bool {
        let mut newest = self.safety.lock();
        let is_current = (nodes.version, nodes.stores.len()) >= (newest.0.version, newest.1);
        if is_current {
            self.update(&nodes.stores);
            *newest = (Safety::of(nodes).into(), nodes.stores.len());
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
            retired: false.into(),
            uploading: 0.into(),
            heard: Instant::now().into(),
            shunned_until: Mutex::default(),
        })
    }

    /// Gets something of each frame, by asking nodes for up to `batch` frames at a time.
    ///
    /// Each frame is asked of one of its holders first. Whenever `patience` passes with no answer, or all have
    /// answered, what is still missing is asked of the next node: its other holders, and then all the rest,
    /// since a repair may have moved it. Earlier requests keep running, so asking before they end has a [`Budget`].
    pub async fn gather<T, F>(
        &self,
        frames: &[FrameRef],
        batch: usize,
        patience: impl Fn() -> Duration,
        ask: impl Fn(Peer, Vec<FrameHash>) -> F,
    ) -> Result<Vec<T>, Shortfall>
    where
        F: Future<Output = Result<Result<Vec<Option<T>>, StoreError>, CallError>>,
    {
        let stores = self.all();
        let suspect: Vec<_> = stores.iter().map(|store| store.is_suspect()).collect();
        let own = stores.iter().position(|store| store.peer.name() == self.network.name());
        let mut candidates: Vec<_> =
            frames.iter().map(|frame| candidates(frame, &suspect, own, self.salt)).collect();
        candidates.iter_mut().for_each(|ids| ids.retain(|&id| !stores[id].is_retired()));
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
                    if self.hedges.lock().try_spend(missing * mean_bytes, true) {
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
            // A follower asks for single bodies, and fetches those that a shunned node pushes as well.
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

/// Every node, in the order in which to ask for `frame`. Readers spread over the holders that synced it,
/// except that a log node prefers its `own` copy.
fn candidates(frame: &FrameRef, suspect: &[bool], own: Option<usize>, salt: usize) -> Vec<usize> {
    let mut holders: Vec<_> =
        frame.holders.iter().map(|&id| usize::from(id)).filter(|&id| id < suspect.len()).collect();
    let synced = holders.len().min(SYNCED_COPIES);
    holders[..synced].rotate_left((salt + usize::from(frame.hash[0])) % synced.max(1));
    holders.sort_by_key(|&id| (suspect[id], Some(id) != own));
    let others: Vec<_> = (0..suspect.len()).filter(|id| !holders.contains(id)).collect();
    [holders, others].concat()
}
