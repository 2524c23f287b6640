//! Cuts frames into [extracts](Extract). One holder does so for all gateways, while the frame is being committed.

use super::{arrivals::Followers, store::Store};
use bytes::Bytes;
use flotilla_log::{
    body::Body,
    messages::{GetExtract, StoreError},
};
use flotilla_protocol::{Extract, Frame, Origins, Session};
use std::sync::Arc;
use tokio::{sync::Semaphore, task::spawn_blocking};

/// Past this, gateways miss some extracts, and ask for those once they are committed.
const CUTS_AT_ONCE: usize = 8;

pub(super) struct Extracts {
    pub followers: Followers<Session>,
    pushed: Arc<Semaphore>,
    asked: Arc<Semaphore>,
}

impl Default for Extracts {
    fn default() -> Self {
        let [pushed, asked] = [CUTS_AT_ONCE, CUTS_AT_ONCE / 2].map(Semaphore::new).map(Arc::new);
        Self { followers: Followers::default(), pushed, asked }
    }
}

impl Extracts {
    pub fn push(&self, frame: &Arc<Frame>, origins: &Arc<Origins>) {
        let (sessions, followers): (Vec<_>, Vec<_>) = self.followers.with_room().into_iter().unzip();
        if !sessions.is_empty()
            && let Ok(turn) = self.pushed.clone().try_acquire_owned()
        {
            let (frame, origins) = (frame.clone(), origins.clone());
            spawn_blocking(move || {
                for (extract, follower) in Extract::cut(&frame, &origins, &sessions).iter().zip(followers) {
                    _ = follower.try_send(extract.encode());
                }
                drop(turn);
            });
        }
    }

    pub async fn read(&self, store: &Store, request: GetExtract) -> Result<Option<Bytes>, StoreError> {
        let turn = self.asked.clone().acquire_owned().await;
        let Some(packed) = store.body(request.frame).await? else { return Ok(None) };
        let cut = move || {
            let (_turn, body) = (turn, Body::unpack(packed).ok()?);
            Some(Extract::cut(&body.frame, &request.origins, &[request.session])[0].encode())
        };
        let extract = spawn_blocking(cut).await.ok().flatten();
        extract.map(Some).ok_or_else(|| StoreError::Failed("its copy of the body is damaged".into()))
    }
}
