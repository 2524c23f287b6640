//! Gets frames' bodies while they are still being synced and ordered, so that a commit finds them here.
//!
//! A follower keeps a stream open at every voter, and rebuilds each body from the shares that come first. This only saves
//! time. A body is used only once a committed notice names its hash, and one that does not come is fetched.

use super::{
    LogClient,
    stores::{Store, patience},
};
use crate::{
    body::Body,
    ledger::FrameRef,
    messages::{ARRIVALS_BEAT, FollowShares},
    shares::Assembler,
};
use flotilla_protocol::{Frame, FrameHash, rpc::Request};
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{
    sync::watch,
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, sleep_until},
};

/// Of bodies that no notice has named. The oldest go first, since they may never be committed.
const KEPT_BODIES: usize = 256;
const KEPT_BYTES: usize = 32 << 20;
/// A follower that is further behind would only have to throw early bodies away.
const MAX_LAG: Duration = Duration::from_millis(250);
const REFRESH_STORES: Duration = Duration::from_millis(500);
const PUSH_TIMEOUT: Duration = ARRIVALS_BEAT.saturating_mul(4);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// `T` is a body, or an extract of one.
pub(super) struct Early<T> {
    /// Each with its frame and its size.
    unclaimed: watch::Sender<VecDeque<(FrameHash, usize, T)>>,
    keeping_up: watch::Sender<bool>,
    /// The newest frames that were pushed, since an extract comes from two voters.
    pushed: Mutex<VecDeque<FrameHash>>,
}

impl<T> Default for Early<T> {
    fn default() -> Self {
        Self { unclaimed: Default::default(), keeping_up: Default::default(), pushed: Mutex::default() }
    }
}

/// Listens to every voter that `log` knows of.
pub(super) async fn listen_to_all<F: Future<Output = ()> + Send + 'static>(
    log: &LogClient,
    listen: impl Fn(Arc<Store>) -> F,
) {
    let (mut listeners, mut listening) = (JoinSet::new(), HashMap::new());
    loop {
        _ = log.log_nodes().await;
        for store in log.0.stores.all().iter() {
            if !store.votes() {
                listening.remove(&store.id).inspect(|(_, listener): &(_, AbortHandle)| listener.abort());
            } else if listening.get(&store.id).is_none_or(|(known, _)| !Arc::ptr_eq(known, store)) {
                let listener = listeners.spawn(listen(store.clone()));
                if let Some((_, moved)) = listening.insert(store.id, (store.clone(), listener)) {
                    moved.abort();
                }
            }
        }
        sleep(REFRESH_STORES).await;
        while listeners.try_join_next().is_some() {}
    }
}

/// Gives `add` what one node pushes. Returns a little after that has failed.
pub(super) async fn receive<P: serde::de::DeserializeOwned>(
    store: &Store,
    request: &impl Request<Response = Option<P>>,
    add: impl Fn(P),
) {
    if let Ok(mut pushes) = store.peer.subscribe(request, PUSH_TIMEOUT).await {
        while let Ok(Some(pushed)) = pushes.next(PUSH_TIMEOUT).await {
            pushed.into_iter().for_each(&add);
        }
    }
    store.shun();
    sleep(RETRY_PAUSE).await;
}

impl LogClient {
    /// The frames that reach this client's followers ahead of their commit, so that work on them can begin. They may never
    /// be committed, and a slow reader misses some.
    pub fn early_frames(&self) -> impl Stream<Item = Arc<Frame>> + use<> {
        let next = async |mut arrivals: watch::Receiver<Weak<Frame>>| {
            arrivals.changed().await.ok()?;
            let newest = arrivals.borrow_and_update().upgrade();
            Some((newest, arrivals))
        };
        stream::unfold(self.0.arrivals.subscribe(), next).filter_map(std::future::ready)
    }
}

impl Early<Body> {
    /// All of a follower's listeners have one assembler.
    pub async fn listen(
        self: Arc<Self>,
        store: Arc<Store>,
        assembler: Arc<Mutex<Assembler>>,
        log: LogClient,
    ) {
        let add = |share| {
            let enough = assembler.lock().add(share, Instant::now());
            if let Some(body) = enough.ok().flatten().and_then(|shares| shares.rebuild().ok()) {
                log.0.arrivals.send_replace(Arc::downgrade(&body.frame));
                self.add(body.frame.header.hash(), body.weight(), body);
            }
        };
        self.subscribe(&store, FollowShares, add).await
    }
}

impl<T> Early<T> {
    /// Gives `add` what one node pushes, whenever this follower keeps up. Never returns.
    pub async fn subscribe<P: serde::de::DeserializeOwned>(
        &self,
        store: &Store,
        request: impl Request<Response = Option<P>>,
        add: impl Fn(P),
    ) {
        let mut keeping_up = self.keeping_up.subscribe();
        loop {
            _ = keeping_up.wait_for(|keeping_up| *keeping_up).await;
            tokio::select! {
                biased;
                () = receive(store, &request, &add) => {}
                _ = async { keeping_up.wait_for(|keeping_up| !*keeping_up).await.is_ok() } => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// True the first time.
    pub fn is_new(&self, hash: FrameHash) -> bool {
        let mut pushed = self.pushed.lock();
        let is_new = !pushed.contains(&hash);
        if is_new {
            pushed.push_front(hash);
            pushed.truncate(KEPT_BODIES);
        }
        is_new
    }

    pub fn add(&self, hash: FrameHash, bytes: usize, new: T) {
        self.unclaimed.send_modify(|held| {
            held.push_back((hash, bytes, new));
            while held.len() > KEPT_BODIES
                || held.iter().map(|(_, bytes, _)| bytes).sum::<usize>() > KEPT_BYTES && held.len() > 1
            {
                held.pop_front();
            }
        });
    }

    /// `heard` is when the event that is being handed over was heard of, if it was news then.
    pub fn note_progress(&self, heard: Option<Instant>) {
        let now = heard.is_some_and(|heard| heard.elapsed() < MAX_LAG);
        self.keeping_up.send_if_modified(|before| std::mem::replace(before, now) != now);
    }

    /// Waits until the body is here. Cancel-safe.
    pub async fn claim(&self, hash: FrameHash) -> T {
        let mut unclaimed = self.unclaimed.subscribe();
        loop {
            let mut claimed = None;
            self.unclaimed.send_if_modified(|unclaimed| {
                claimed = unclaimed
                    .iter()
                    .rposition(|(held, ..)| *held == hash)
                    .and_then(|place| unclaimed.remove(place));
                false
            });
            match claimed {
                Some((.., body)) => return body,
                None => _ = unclaimed.changed().await,
            }
        }
    }

    /// Waits for as long as the body is likely to be on its way.
    pub async fn overdue(&self, frame: &FrameRef, heard: Option<Instant>) {
        if let Some(heard) = heard.filter(|_| *self.keeping_up.borrow()) {
            sleep_until(heard + patience(frame.bytes)).await;
            metrics::counter!("flotilla_log_late_bodies_total").increment(1);
        }
    }
}
