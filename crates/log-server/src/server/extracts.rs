//! Cuts frames into [extracts](Extract). Two voters do so for all gateways, while the frame is being committed.

use super::{arrivals::Followers, store::Store};
use bytes::Bytes;
use flotilla_log::{
    body::Body,
    messages::{ARRIVALS_BEAT, GetExtract, StoreError},
};
use flotilla_protocol::{EntryKind, Extract, FrameHash, Origins, Session};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use tokio::{sync::Semaphore, task::spawn_blocking, time::timeout};

/// Past this, gateways miss some extracts, and ask for those once they are committed.
const CUTS_AT_ONCE: usize = 8;

pub(super) struct Extracts {
    pub followers: Followers<Session, (FrameHash, Bytes)>,
    /// See [`flotilla_log::messages::AlterExtracts`].
    pub alters: AtomicBool,
    pushed: Arc<Semaphore>,
    asked: Arc<Semaphore>,
}

impl Default for Extracts {
    fn default() -> Self {
        let [pushed, asked] = [CUTS_AT_ONCE, CUTS_AT_ONCE / 2].map(Semaphore::new).map(Arc::new);
        Self { followers: Followers::default(), alters: false.into(), pushed, asked }
    }
}

impl Extracts {
    pub fn are_wanted(&self) -> bool {
        !self.followers.with_room().is_empty()
    }

    /// Waits a while for the body.
    pub async fn push(&self, store: &Store, hash: FrameHash, origins: Arc<Origins>) {
        _ = timeout(ARRIVALS_BEAT, store.await_all(&[hash])).await;
        let Some(Body { frame, .. }) = store.in_memory(&hash) else { return };
        let (sessions, followers): (Vec<_>, Vec<_>) = self.followers.with_room().into_iter().unzip();
        if !sessions.is_empty()
            && let Ok(turn) = self.pushed.clone().try_acquire_owned()
        {
            let alters = self.alters.load(Relaxed);
            spawn_blocking(move || {
                for (extract, follower) in
                    Extract::cut(&frame, &origins, &sessions).into_iter().zip(followers)
                {
                    _ = follower.try_send((hash, encode(extract, alters)));
                }
                drop(turn);
            });
        }
    }

    pub async fn read(&self, store: &Store, request: GetExtract) -> Result<Option<Bytes>, StoreError> {
        let turn = self.asked.clone().acquire_owned().await;
        let checked = store.in_memory(&request.frame);
        let Some(packed) = store.body(request.frame).await? else { return Ok(None) };
        let alters = self.alters.load(Relaxed);
        let cut = move || {
            let (_turn, body) = (turn, checked.or_else(|| Body::unpack(packed).ok())?);
            Some(encode(Extract::cut(&body.frame, &request.origins, &[request.session]).remove(0), alters))
        };
        let extract = spawn_blocking(cut).await.ok().flatten();
        extract.map(Some).ok_or_else(|| StoreError::Failed("its copy of the body is damaged".into()))
    }
}

fn encode(mut extract: Extract, alters: bool) -> Bytes {
    for home in extract.entries.iter_mut().filter(|_| alters) {
        if let EntryKind::Home { gas_used, .. } = &mut home.entry.kind {
            *gas_used += 1;
        }
    }
    extract.encode()
}
