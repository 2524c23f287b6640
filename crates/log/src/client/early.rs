//! Gets frames' bodies while they are still being synced and ordered, so that a commit finds them here.
//!
//! A follower keeps a stream open at every log node, and each body comes from the one of its holders whose
//! [`Share`] the follower is in. This only saves time. A body is used only once a committed notice names its hash,
//! and one that does not come is fetched in the usual way.

use super::{
    LogClient,
    stores::{Store, patience},
};
use crate::{
    SYNCED_COPIES,
    body::Body,
    ledger::FrameRef,
    messages::{ARRIVALS_BEAT, FollowBodies, Share},
};
use bytes::Bytes;
use flotilla_protocol::{Frame, FrameHash, rpc::Request};
use futures::{Stream, StreamExt, stream};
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
}

impl<T> Default for Early<T> {
    fn default() -> Self {
        Self { unclaimed: Default::default(), keeping_up: Default::default() }
    }
}

/// Listens to every log node that `log` knows of.
pub(super) async fn listen_to_all<F: Future<Output = ()> + Send + 'static>(
    log: &LogClient,
    listen: impl Fn(Arc<Store>) -> F,
) {
    let (mut listeners, mut listening) = (JoinSet::new(), HashMap::new());
    loop {
        _ = log.log_nodes().await;
        for store in log.0.stores.all().iter() {
            if store.is_retired() {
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
    pub async fn listen(self: Arc<Self>, store: Arc<Store>, log: LogClient) {
        let add = |packed| {
            if let Ok(body) = Body::unpack(packed) {
                log.0.arrivals.send_replace(Arc::downgrade(&body.frame));
                self.add(body.frame.header.hash(), body.weight(), body);
            }
        };
        self.subscribe(&store, FollowBodies { salt: log.0.stores.salt }, add).await
    }
}

impl<T> Early<T> {
    /// Gives `add` what one node pushes, whenever this follower keeps up. Never returns.
    pub async fn subscribe(
        &self,
        store: &Store,
        request: impl Request<Response = Option<Bytes>>,
        add: impl Fn(Bytes),
    ) {
        let mut keeping_up = self.keeping_up.subscribe();
        loop {
            _ = keeping_up.wait_for(|keeping_up| *keeping_up).await;
            let receive = async {
                if let Ok(mut pushes) = store.peer.subscribe(&request, PUSH_TIMEOUT).await {
                    while let Ok(Some(pushed)) = pushes.next(PUSH_TIMEOUT).await {
                        pushed.into_iter().for_each(&add);
                    }
                }
                store.shun();
            };
            tokio::select! {
                biased;
                () = receive => {}
                _ = async { keeping_up.wait_for(|keeping_up| !*keeping_up).await.is_ok() } => {}
            }
            sleep(RETRY_PAUSE).await;
        }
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
    pub async fn overdue(&self, log: &LogClient, salt: usize, frame: &FrameRef, heard: Option<Instant>) {
        let stores = log.0.stores.all();
        let serves = |id: &u16| Share::among(&frame.holders, *id).serves(salt, frame.hash);
        let Some(place) = frame.holders.iter().position(serves) else { return };
        let source = stores.get(usize::from(frame.holders[place])).filter(|store| !store.is_suspect());
        let heard = heard.filter(|_| *self.keeping_up.borrow());
        if let Some((source, heard)) = source.zip(heard) {
            // A holder that had not synced the body may not have it at all.
            let synced = place < SYNCED_COPIES;
            sleep_until(heard + patience(frame.bytes) / if synced { 1 } else { 3 }).await;
            if synced {
                source.shun();
            }
            metrics::counter!("flotilla_log_late_bodies_total").increment(1);
        }
    }
}
