//! Reads a redo's abandoned frames back from the log.

use super::{Chunk, Kept, OwedKeys, RedoStart, Source, Survey, chunk::Content, owed::Gathering};
use crate::{digest::Digest, offload::offload, trial::Court};
use alloy_primitives::map::{B256Map, B256Set};
use flotilla_log::LogClient;
use flotilla_protocol::{ChainIds, FailedEntry, Frame, FrameHash, RedoSource, Slot};
use flotilla_view::{Census, ChainKey};
use futures::{FutureExt, Stream, StreamExt, future::join_all, stream};
use std::{collections::HashSet, pin::pin, sync::Arc, time::Duration};
use tokio::{sync::mpsc, time::sleep};

/// Frames are decoded and handed over in groups of about this many transactions, however small each is.
const GROUP: u64 = 2048;
/// How many groups are fetched and decoded at once.
const LOADING: usize = 6;
const RELOAD_PAUSE: Duration = Duration::from_millis(100);

type Group = Vec<(u64, RedoSource)>;

#[derive(Clone)]
pub struct Loader {
    pub log: LogClient,
    pub chain_ids: ChainIds,
    pub census: Census,
    pub kept: Kept,
    pub court: Option<Court>,
}

impl Loader {
    /// Sends the transactions from the cursor on.
    pub async fn load(self, start: RedoStart, chunks: mpsc::Sender<Chunk>) {
        let (census, is_distrusted) = (self.census.clone(), start.redo.after_invalid_record);
        let (first, ids) = (start.cursor, self.chain_ids);
        let suspects = if self.court.is_some() { start.suspects } else { 0 };
        let inherited_weight = Survey::weigh(&self.survey(&start.open_frames).await);
        let earlier = Arc::new(if suspects > 0 { self.earlier_reads(&start).await } else { Vec::new() });
        // Whatever made a record invalid may have spoiled what was kept.
        let kept = if is_distrusted { Kept::default() } else { self.kept.clone() };
        let mut loaded = pin!(self.read(groups(start.sources()), move |sources| {
            let mut chunk = Chunk { inherited_weight, ..Chunk::using(&kept, &sources, ids) };
            if is_distrusted {
                chunk.correct_signers();
            }
            if sources[0].start < first + suspects {
                chunk.suspect(if sources[0].start == first { &earlier } else { &[] });
            }
            chunk.keys = census.missing(&chunk.keys);
            chunk
        }));
        while let Some(mut chunk) = loaded.next().await {
            if is_distrusted {
                for ((branch, slot), failed) in std::mem::take(&mut chunk.failed) {
                    chunk.pardon(&match branch {
                        // The log cannot say so of a restored slot.
                        0 => HashSet::from_iter(failed),
                        _ => self.unowed(slot, failed).await,
                    });
                }
            }
            _ = chunks.send(chunk).await;
        }
    }

    /// Finds every key and signer that the redo has yet to get past.
    pub async fn owed_keys(self, start: RedoStart) -> OwedKeys {
        let all = Arc::new(Gathering::new(&start));
        let add = |group| self.add_keys(all.clone(), group);
        stream::iter(groups(start.key_sources())).for_each_concurrent(LOADING, add).await;
        all.finish()
    }

    async fn add_keys(&self, all: Arc<Gathering>, group: Group) {
        let (hashes, ids) =
            (Vec::from_iter(group.iter().filter_map(|(_, source)| frame_of(source))), self.chain_ids);
        let surveys = B256Map::from_iter(hashes.iter().copied().zip(self.survey(&hashes).await));
        offload(move || all.add(&group, |hash| surveys[hash].clone(), ids)).await
    }

    /// Reads only the frames whose surveys were not kept.
    pub async fn survey(&self, hashes: &[FrameHash]) -> Vec<Arc<Survey>> {
        let find = async |hash: FrameHash| match self.kept.survey(&hash) {
            Some(survey) => Ok(survey),
            None => Err(self.frame(hash).await),
        };
        let found = join_all(hashes.iter().copied().map(find)).await.into_iter();
        offload(|| found.map(|found| found.unwrap_or_else(|frame| Survey::of(&frame).into())).collect()).await
    }

    /// What the redone frames of the cursor's slot read. Later frames do not list those keys again, and a trial would take
    /// a round to find each.
    async fn earlier_reads(&self, start: &RedoStart) -> Vec<ChainKey> {
        let redone =
            start.key_sources().filter(|(place, source)| *place < start.cursor || source.transactions() == 0);
        let reads = |sources: Vec<Source>| {
            let parts = sources.iter().flat_map(|source| match &source.content {
                Content::Abandoned(frame, _) => Digest::of(frame).changes,
                Content::Competing(_) => Vec::new(),
            });
            Vec::from_iter(
                parts.flat_map(|(chain, changes)| changes.reads.into_iter().map(move |key| (chain, key))),
            )
        };
        self.read(groups(redone), reads).concat().await
    }

    /// Decodes groups of sources on other threads, and gives the results in order.
    fn read<T: Send + 'static>(
        &self,
        groups: Vec<Group>,
        decode: impl Fn(Vec<Source>) -> T + Clone + Send + 'static,
    ) -> impl Stream<Item = T> {
        let read = move |group: Group| {
            let decode = decode.clone();
            self.sources(group).then(|sources| offload(move || decode(sources)))
        };
        stream::iter(groups).map(read).buffered(LOADING)
    }

    async fn sources(&self, group: Group) -> Vec<Source> {
        let hashes = B256Set::from_iter(group.iter().filter_map(|(_, source)| frame_of(source)));
        let frames = join_all(hashes.into_iter().map(async |hash| (hash, self.frame(hash).await))).await;
        let frames = B256Map::from_iter(frames);
        group.into_iter().map(|owed| Source::new(owed, |hash| frames[hash].clone())).collect()
    }

    async fn unowed(&self, slot: Slot, failed: Vec<FailedEntry>) -> HashSet<FailedEntry> {
        loop {
            match self.log.unowed(slot, failed.clone()).await {
                Ok(unowed) => return unowed,
                Err(error) => {
                    tracing::warn!(%error, slot, "cannot check the failed entries of an invalid record")
                }
            }
            sleep(RELOAD_PAUSE).await;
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

fn frame_of(source: &RedoSource) -> Option<FrameHash> {
    if let RedoSource::Abandoned { frame, .. } = source { Some(*frame) } else { None }
}

/// Nothing passes a competing transaction, so it must not wait for the revoked ones after it to be read.
fn groups(sources: impl Iterator<Item = (u64, RedoSource)>) -> Vec<Group> {
    let group = |(place, source): &(u64, RedoSource)| (place / GROUP, frame_of(source).is_some());
    Vec::from_iter(sources).chunk_by(|one, next| group(one) == group(next)).map(<[_]>::to_vec).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn competing_transactions_are_loaded_apart_from_revoked_ones() {
        let competing = RedoSource::Competing(Default::default());
        let revoked = RedoSource::Abandoned { frame: Default::default(), skip: 0, count: 1 };
        let sources = (0..).zip([competing.clone(), competing, revoked.clone(), revoked]);
        assert!(groups(sources).iter().map(Vec::len).eq([2, 2]));
    }
}
