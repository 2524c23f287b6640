//! Gets one gateway's [extracts](Extract): pushed ahead of their commit, or else fetched after it.
//!
//! One is used only if its header has the committed hash, and it agrees with the committed origins. Failing that, the
//! gateway cuts its own from the whole frame.

use super::{
    LogClient, LogError,
    early::Early,
    stores::{Store, patience},
};
use crate::{
    ledger::FrameRef,
    messages::{FollowExtracts, GetExtract, StoreError},
};
use flotilla_net::Peer;
use flotilla_protocol::{Extract, FrameHash, Origins, Session};
use std::{sync::Arc, time::Duration};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A gateway that starts asks for hundreds at once, and to ask a second node would only double the work.
const REPLAY_PATIENCE: Duration = Duration::from_millis(300);
/// About how many times its encoding an extract takes in memory.
const EXPANSION: usize = 4;

impl Early<Extract> {
    pub(super) async fn listen(self: Arc<Self>, store: Arc<Store>, session: Session) {
        let add = |(frame, encoded): (FrameHash, bytes::Bytes)| {
            if self.is_new(frame)
                && let Ok(extract) = Extract::decode(&encoded)
            {
                self.add(extract.header.hash(), EXPANSION * encoded.len(), extract);
            }
        };
        self.subscribe(&store, FollowExtracts { session }, add).await
    }
}

impl LogClient {
    pub(super) async fn fetch_extract(
        &self,
        frame: &FrameRef,
        origins: Arc<Origins>,
        session: Session,
        is_replay: bool,
    ) -> Result<Extract, LogError> {
        let patience = if is_replay { REPLAY_PATIENCE } else { patience(frame.bytes) };
        let request = &GetExtract { frame: frame.hash, origins, session };
        let check = |encoded: bytes::Bytes| {
            let extract =
                Extract::decode(&encoded).ok().filter(|extract| extract.header.hash() == frame.hash);
            extract.ok_or_else(|| StoreError::Failed("it sent a damaged extract".into()))
        };
        let ask = |peer: Peer, _| async move {
            let answer = peer.call(request, CALL_TIMEOUT).await?;
            Ok(answer.and_then(|encoded| Ok(vec![encoded.map(check).transpose()?])))
        };
        let extract = self.gather(std::slice::from_ref(frame), 1, || patience, ask).await?.remove(0);
        if request.origins.agree_with(&extract, session) {
            return Ok(extract);
        }
        // Either its cutter or the builder is at fault, and only the frame's hashes can settle which.
        tracing::warn!(frame = %frame.hash, "an extract differs from the builder's digest, so the whole frame is read");
        let (whole, origins) = (self.fetch_body(frame).await?.frame, request.origins.clone());
        let cut = move || Extract::cut(&whole, &origins, &[session]).remove(0);
        tokio::task::spawn_blocking(cut).await.map_err(|_| LogError::Unavailable)
    }
}
