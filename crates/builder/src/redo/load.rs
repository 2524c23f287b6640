//! Reads a redo's abandoned frames back from the log.

use super::{Chunk, Claims, RedoStart};
use crate::{
    digest,
    offload::offload,
    pending::Sender,
    trial::{self, Court, Hearing, Ruling, Sitting},
};
use flotilla_engine::Order;
use flotilla_log::LogClient;
use flotilla_protocol::{Frame, FrameHash, RedoSource};
use flotilla_view::Census;
use futures::{Stream, StreamExt, stream};
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::{sync::mpsc, time::sleep};

/// How many abandoned frames are fetched and decoded at once.
const LOADING: usize = 8;
const RELOAD_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Loader {
    pub log: LogClient,
    pub census: Census,
    pub court: Option<Court>,
}

impl Loader {
    /// Sends the transactions from the cursor on, the suspect ones after their trial.
    pub async fn load(self, start: RedoStart, chunks: mpsc::Sender<Chunk>) {
        let sources: Vec<_> = start.redo.remaining(start.cursor).collect();
        let mut place = 0;
        let load = |source: RedoSource| {
            let is_suspect = place < start.suspects;
            place += source.transactions();
            self.chunk(source, start.redo.after_invalid_record, is_suspect)
        };
        let mut loaded = pin!(stream::iter(sources).map(load).buffered(LOADING));
        if let Some(court) = self.court.clone() {
            try_out(court, start.suspects, &mut loaded, &chunks).await;
        }
        while let Some(chunk) = loaded.next().await {
            _ = chunks.send(chunk).await;
        }
    }

    /// Finds every sender that the redo has yet to reach.
    pub async fn survey(self, start: RedoStart) -> Claims {
        sleep(start.patience).await;
        let sources: Vec<_> = start.redo.remaining(start.cursor).collect();
        let survey = |source: RedoSource| async { (source.transactions(), self.senders(source).await) };
        let mut surveyed = pin!(stream::iter(sources).map(survey).buffered(LOADING));
        let (mut claims, mut end) = (Claims::default(), start.cursor);
        while let Some((transactions, senders)) = surveyed.next().await {
            end += transactions;
            claims.extend(senders.into_iter().map(|sender| (sender, end)));
        }
        claims
    }

    /// Only a trial needs to be told of the keys that the view has.
    async fn chunk(&self, source: RedoSource, recover_signers: bool, is_suspect: bool) -> Chunk {
        match source {
            RedoSource::Competing(raw) => offload(|| Chunk::competing(raw)).await,
            RedoSource::Abandoned { frame, skip, count } => {
                let (frame, places) = (self.frame(frame).await, skip as usize..(skip + count) as usize);
                let census = self.census.clone();
                let decode = move || {
                    let mut chunk = Chunk::abandoned(digest::parts(&frame), places, recover_signers);
                    if !is_suspect {
                        chunk.keys = census.missing(&chunk.keys);
                    }
                    chunk
                };
                offload(decode).await
            }
        }
    }

    async fn senders(&self, source: RedoSource) -> Vec<Sender> {
        match source {
            RedoSource::Competing(raw) => Vec::from_iter(offload(|| digest::sender(raw)).await),
            RedoSource::Abandoned { frame, .. } => {
                let frame = self.frame(frame).await;
                offload(move || digest::senders(&frame)).await
            }
        }
    }

    async fn frame(&self, hash: FrameHash) -> Arc<Frame> {
        loop {
            match self.log.read_frame(hash).await {
                Ok(frame) => return frame,
                Err(error) => tracing::warn!(%error, frame = %hash, "cannot read an abandoned frame"),
            }
            sleep(RELOAD_PAUSE).await;
        }
    }
}

/// Executes the first `suspects` transactions in a child, in their order, and passes them on without the guilty.
async fn try_out(
    court: Court,
    mut suspects: u64,
    loaded: &mut (impl Stream<Item = Chunk> + Unpin),
    cleared: &mpsc::Sender<Chunk>,
) {
    let mut sitting = Sitting::new(court, Order::Strict);
    while suspects > 0 {
        let mut group = Chunk::default();
        while group.len() < trial::GROUP.min(suspects as usize)
            && let Some(chunk) = loaded.next().await
        {
            group.append(chunk);
        }
        suspects = suspects.saturating_sub(group.len() as u64);
        metrics::counter!("flotilla_builder_suspects_total").increment(group.len() as u64);
        let mut hearing = Hearing::new(group.transactions().collect(), group.keys.iter().copied().collect());
        // A builder that cannot start a child goes on even so: the redo has no other way to end.
        while let Some((transactions, ruling)) = sitting.rule(&mut hearing).await {
            if ruling == Ruling::Guilty {
                transactions.iter().for_each(|culprit| group.strike(&culprit.hash));
            }
        }
        _ = cleared.send(group).await;
    }
}
