//! Looks for transactions in the database, then in the runs on this disk, and then in the archive.

use super::{
    Prefix, Series,
    filter::Filter,
    prefix_of,
    recent::Found,
    run::{Chunk, Page},
};
use crate::{error::Result, files::StoreDir, history::History, service::Reply};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_log::LogClient;
use flotilla_protocol::{
    MAX_SHARD_BITS, Shard,
    rpc::shard::{Location, ShardError, Sighting, Sought},
};
use flotilla_view::{SizedCache, sized_cache};
use futures::future::join_all;
use parking_lot::Mutex;
use std::{fs::File, ops::Range, os::unix::fs::FileExt, sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

const READS_AT_ONCE: usize = 32;
/// How long a request waits for its reads to start. A caller waits 3 s for the answer.
const TURN_WAIT: Duration = Duration::from_secs(2);

/// A chunk that a lookup could not read from the archive, until someone has looked into that.
pub type Suspect = Arc<Mutex<Option<Chunk>>>;

pub struct Finder {
    log: LogClient,
    pub suspect: Suspect,
    reads: Semaphore,
    /// Directories, and pages from the archive, by chunk and offset. So polling for one hash is cheap.
    cached: SizedCache<(B256, u64), Bytes>,
}

/// A lookup, as far as this node's disk can take it.
pub struct Search {
    sought: Sought,
    /// For each series.
    found: [Vec<Location>; 2],
    elsewhere: Vec<(Series, Chunk)>,
    /// Whether the index is proved to lack nothing of the transaction.
    is_whole: bool,
}

impl Finder {
    pub fn new(log: LogClient, cached_bytes: u64) -> Self {
        Self {
            log,
            suspect: Suspect::default(),
            reads: Semaphore::new(READS_AT_ONCE),
            cached: sized_cache(cached_bytes),
        }
    }

    /// This may wait for the disk.
    pub fn begin(&self, history: &History, dir: &StoreDir, sought: Sought) -> Result<Search> {
        let (key, bucket) = (prefix_of(&sought.hash), Shard::of(sought.chain, MAX_SHARD_BITS, &sought.hash));
        let Found { listings: mut found, whole_after } = history.index.find(bucket, &key, sought.through)?;
        // Rows leave the database only after a manifest has them, so reading in this order misses none.
        let manifest = history.manifest(bucket);
        found.iter_mut().for_each(|found| found.retain(|location| location.slot > manifest.through));
        let mut elsewhere = Vec::new();
        for series in [Series::Entries, Series::Drops] {
            let found = &mut found[series as usize];
            for chunk in manifest.runs[series as usize].iter().rev().filter_map(|run| run.chunk_for(&key)) {
                if series == Series::Entries && (sought.drops_only || !found.is_empty()) {
                    elsewhere.clear();
                    break;
                }
                match self.find_on_disk(dir, chunk, &key) {
                    Some(locations) => found.extend(locations),
                    None if is_ruled_out(dir, chunk, &key) => {}
                    None => elsewhere.push((series, *chunk)),
                }
            }
        }
        let is_whole = !manifest.is_unproved && whole_after.is_some_and(|after| after <= manifest.through);
        Ok(Search { sought, found, elsewhere, is_whole })
    }

    /// `None` if the disk lacks the chunk, or has a damaged one.
    fn find_on_disk(&self, dir: &StoreDir, chunk: &Chunk, key: &Prefix) -> Option<Vec<Location>> {
        let file = File::open(dir.chunk(chunk.id)).ok()?;
        let read = |range| read_at(&file, range);
        let load = || read(chunk.directory()).filter(|bytes| chunk.has_directory(bytes)).map(weighed);
        // This thread must not wait for a read of the archive, as it would by sharing a load.
        let (directory, _) = self
            .cached
            .get(&(chunk.id, 0))
            .or_else(|| load().inspect(|directory| self.cached.insert((chunk.id, 0), directory.clone())))?;
        let page = Page::for_key(&directory, key);
        page.find(&read(page.bytes.clone())?, key)
    }

    /// Fails rather than say that a transaction is unknown, if the archive does not answer or the index is not whole.
    pub async fn finish(&self, Search { sought, mut found, elsewhere, is_whole }: Search) -> Reply<Sighting> {
        let (key, latest_start) = (&prefix_of(&sought.hash), Instant::now() + TURN_WAIT);
        let find = |(series, chunk): (Series, Chunk)| async move {
            let is_directory = |bytes: &[u8]| chunk.has_directory(bytes);
            let directory = self.read(&chunk, chunk.directory(), is_directory, latest_start).await?;
            let page = Page::for_key(&directory, key);
            let bytes = self.read(&chunk, page.bytes.clone(), |bytes| page.is(bytes), latest_start).await?;
            Ok::<_, ShardError>((series, page.find(&bytes, key).ok_or_else(|| damaged(&chunk))?))
        };
        let mut doubt = (!is_whole)
            .then(|| ShardError::Failed("its transaction index is being rebuilt from the records".into()));
        for outcome in join_all(elsewhere.into_iter().map(find)).await {
            match outcome {
                Ok((series, locations)) => found[series as usize].extend(locations),
                Err(failure) => doubt = Some(failure),
            }
        }
        let ([entries, drops], is_unproved) = (found, doubt.is_some());
        if let Some(doubt) = doubt.filter(|_| sought.drops_only || entries.is_empty()) {
            return Err(doubt);
        }
        let first_drop = drops.iter().min_by_key(|drop| (drop.slot, drop.frame));
        let counted = drops.iter().filter(|drop| drop.slot <= sought.through).count();
        Ok(Sighting {
            location: entries.first().or(first_drop).copied(),
            drops: counted.try_into().unwrap_or(u16::MAX),
            is_unproved,
        })
    }

    async fn read(
        &self,
        chunk: &Chunk,
        range: Range<u64>,
        is_whole: impl Fn(&[u8]) -> bool,
        latest_start: Instant,
    ) -> Reply<Bytes> {
        let place = (chunk.id, range.start);
        let fetch = async {
            let turn = timeout_at(latest_start, self.reads.acquire()).await;
            let _turn = turn.ok().filter(|_| Instant::now() < latest_start).ok_or(ShardError::Busy)?;
            metrics::counter!("flotilla_chain_archived_index_reads_total").increment(1);
            let bytes = self.log.get_object(&chunk.object(), Some(range), is_whole).await;
            bytes.map(weighed).map_err(|error| {
                *self.suspect.lock() = Some(*chunk);
                ShardError::Failed(error.to_string())
            })
        };
        Ok(self.cached.get_or_insert_async(&place, fetch).await?.0)
    }
}

/// By the chunk's filter, if this disk has one and its page is whole.
fn is_ruled_out(dir: &StoreDir, chunk: &Chunk, key: &Prefix) -> bool {
    let filter = Filter::of(chunk);
    let page = File::open(dir.filter(chunk.id)).ok().and_then(|file| read_at(&file, filter.page_for(key)));
    page.and_then(|page| filter.matches(&page, key)) == Some(false)
}

fn read_at(file: &File, range: Range<u64>) -> Option<Bytes> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).ok().map(|()| bytes.into())
}

fn weighed(bytes: Bytes) -> (Bytes, usize) {
    let size = bytes.len();
    (bytes, size)
}

fn damaged(chunk: &Chunk) -> ShardError {
    ShardError::Failed(format!("shards/{} in the archive is damaged", chunk.object()))
}
