//! Ties archived records to the log's own history.
//!
//! An archive may be given whole records of another history, as from a backup that is older than a restore. So a voter
//! believes an archived header only if hashes lead to it from its ledger's newest final one. Each header lists its
//! [`WINDOW`] ancestors, so one anchor in each window is enough. Anchors are found once, and kept in memory. The
//! archive has a copy of each one's header, so that missing records hide no others.

use super::{Archive, ArchiveError, feed::Feed, store::Store};
use alloy_primitives::B256;
use flotilla_log::ledger::HistoryId;
use flotilla_protocol::{BLOCK_HASH_WINDOW, Chain, RecordHeader, Rules, Slot, SlotInfo};
use futures::{StreamExt, future::ready, stream};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::time::Instant;

pub(super) const WINDOW: u64 = BLOCK_HASH_WINDOW as u64;
/// A header lists its ancestors for every chain alike, and every network has this one.
pub(super) const CHAIN: Chain = Chain::new(1).expect("chains count from 1");
const PARALLEL_READS: usize = 16;
const CACHED_HEADERS: usize = 256;
/// How long a gap that no hash spans is taken to be still there.
const GAP_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Ancestry {
    archive: Archive,
    feed: Arc<Feed>,
    store: Arc<Store>,
    anchors: Mutex<Arc<Anchors>>,
}

/// Records that are known to be of one history.
#[derive(Default)]
struct Anchors {
    history: HistoryId,
    hashes: Mutex<BTreeMap<Slot, B256>>,
    /// The headers of those that were read last.
    headers: Mutex<VecDeque<Arc<RecordHeader>>>,
    /// Held during a walk. It has the slot below which the last one found no way, and when.
    walk: tokio::sync::Mutex<Option<(Slot, Instant)>>,
}

impl Anchors {
    fn add(&self, header: Arc<RecordHeader>) -> Arc<RecordHeader> {
        self.hashes.lock().insert(header.slot(), header.evm_hash(CHAIN));
        let mut headers = self.headers.lock();
        headers.truncate(CACHED_HEADERS - 1);
        headers.push_front(header.clone());
        header
    }
}

pub(super) fn listed_hash(descendant: &RecordHeader, slot: Slot) -> B256 {
    descendant.env.ancestor_hash(CHAIN, slot)
}

impl Ancestry {
    pub fn new(archive: Archive, feed: Arc<Feed>, store: Arc<Store>) -> Self {
        Self { archive, feed, store, anchors: Mutex::default() }
    }

    /// The log's own record of a final slot, from an archive that has it.
    pub async fn info(&self, slot: Slot) -> Result<SlotInfo, ArchiveError> {
        self.prove(self.archive.info(slot).await?).await
    }

    /// False if it is of another history, or nothing shows that it is not.
    pub async fn is_own(&self, found: &SlotInfo) -> bool {
        self.prove(found.clone()).await.is_ok_and(|own| own.header == found.header)
    }

    /// Finds the anchors as far back as the archive reaches, so that no reader need wait for that.
    pub async fn prepare(&self) {
        _ = self.descendant(1).await;
    }

    /// Copies the header of one of the log's own records, if it is an anchor.
    pub async fn keep(&self, own: &RecordHeader, copies: &[Archive]) -> Result<(), ArchiveError> {
        if own.slot().is_multiple_of(WINDOW) {
            for copy in copies {
                copy.put_anchor(own, own.evm_hash(CHAIN)).await?;
            }
        }
        Ok(())
    }

    /// The log's own record in the slot of `found`, which is most often `found` itself.
    async fn prove(&self, mut found: SlotInfo) -> Result<SlotInfo, ArchiveError> {
        let slot = found.header.slot();
        let descendant = self.descendant(slot).await?;
        let hash = if descendant.slot() == slot {
            descendant.hash()
        } else if descendant.slot() == slot + 1 {
            descendant.env.parent
        } else {
            let listed = listed_hash(&descendant, slot);
            if found.header.evm_hash(CHAIN) != listed {
                found = self.read(slot, listed).await?;
            }
            if found.header.env.rules >= Rules::V4 {
                return Ok(found);
            }
            // Under earlier rules, what is listed for a record fixes its parent, but not its own contents.
            self.header(slot + 1, listed_hash(&descendant, slot + 1)).await?.env.parent
        };
        if found.header.hash() == hash {
            return Ok(found);
        }
        self.archive.info_if(slot, |header| header.hash() == hash).await
    }

    /// A header of the log's that lists a final slot. For the newest, it is the slot's own.
    async fn descendant(&self, slot: Slot) -> Result<Arc<RecordHeader>, ArchiveError> {
        let (history, newest) = self.feed.read(|ledger| (ledger.history().id, ledger.final_header().clone()));
        if slot > newest.slot() {
            return Err(ArchiveError::Unlinked(slot));
        }
        let is_near = |header: &RecordHeader| header.slot() <= slot + WINDOW;
        if is_near(&newest) {
            return Ok(newest);
        }
        let anchors = self.anchors_of(history);
        if let Some(near) = self.anchor_after(&anchors, slot).await.filter(|header| is_near(header)) {
            return Ok(near);
        }
        let mut gap = anchors.walk.lock().await;
        let mut known = self.anchor_after(&anchors, slot).await.unwrap_or(newest);
        if !is_near(&known) && gap.is_some_and(|(end, at)| end == known.slot() && at.elapsed() < GAP_PAUSE) {
            return Err(ArchiveError::Unlinked(slot));
        }
        loop {
            known = self.walk(&anchors, known, slot).await;
            if is_near(&known) {
                return Ok(known);
            }
            let Some(ancestor) = self.oldest_ancestor(&known).await else {
                *gap = Some((known.slot(), Instant::now()));
                return Err(ArchiveError::Unlinked(slot));
            };
            known = anchors.add(ancestor);
        }
    }

    /// A voter that rejoins may be given the ledger of another history.
    fn anchors_of(&self, history: HistoryId) -> Arc<Anchors> {
        let mut anchors = self.anchors.lock();
        if anchors.history != history {
            *anchors = Arc::new(Anchors { history, ..Anchors::default() });
        }
        anchors.clone()
    }

    /// The nearest that can still be read. Those before it are forgotten.
    async fn anchor_after(&self, anchors: &Anchors, slot: Slot) -> Option<Arc<RecordHeader>> {
        loop {
            let (&anchor, &hash) = anchors.hashes.lock().range(slot + 1..).next()?;
            if let Some(cached) = anchors.headers.lock().iter().find(|header| header.slot() == anchor) {
                return Some(cached.clone());
            }
            match self.header(anchor, hash).await {
                Ok(header) => return Some(anchors.add(header)),
                Err(_) => anchors.hashes.lock().remove(&anchor),
            };
        }
    }

    /// Goes back towards `slot` by the multiples of [`WINDOW`], for as long as it finds them. Gives the last.
    async fn walk(&self, anchors: &Anchors, mut known: Arc<RecordHeader>, slot: Slot) -> Arc<RecordHeader> {
        let slots = (slot / WINDOW + 1..known.slot().div_ceil(WINDOW)).rev();
        let read = |window| async move { (window * WINDOW, self.archive.info(window * WINDOW).await) };
        let mut reads = stream::iter(slots).map(read).buffered(PARALLEL_READS);
        while let Some((slot, found)) = reads.next().await {
            let listed = listed_hash(&known, slot);
            let header = match found {
                Ok(info) if info.header.evm_hash(CHAIN) == listed => Ok(info.header),
                _ => self.header(slot, listed).await,
            };
            let Ok(header) = header else { break };
            known = anchors.add(header);
        }
        known
    }

    /// Of those that a header lists, and that can be read. It must list a whole window.
    async fn oldest_ancestor(&self, header: &RecordHeader) -> Option<Arc<RecordHeader>> {
        let slots = stream::iter(header.slot() - WINDOW..header.slot());
        let reads = slots.map(|slot| self.read(slot, listed_hash(header, slot))).buffered(PARALLEL_READS);
        reads.filter_map(|found| ready(found.ok())).next().await.map(|info| info.header)
    }

    /// The header that its descendants list with this hash, even if only an anchor's copy is left.
    async fn header(&self, slot: Slot, listed: B256) -> Result<Arc<RecordHeader>, ArchiveError> {
        match self.read(slot, listed).await {
            Err(error) if slot.is_multiple_of(WINDOW) => {
                let copy = self.archive.anchor(slot, listed).await?;
                copy.filter(|header| header.evm_hash(CHAIN) == listed).map(Arc::new).ok_or(error)
            }
            found => Ok(found?.header),
        }
    }

    /// The record that its descendants list with this hash. One that is not archived yet is on the voter's disk.
    async fn read(&self, slot: Slot, listed: B256) -> Result<SlotInfo, ArchiveError> {
        let is_listed = |header: &RecordHeader| header.evm_hash(CHAIN) == listed;
        match self.store.listing(slot).await {
            Ok(Some(listing)) if is_listed(&listing.info.header) => Ok(listing.info),
            _ => self.archive.info_if(slot, is_listed).await,
        }
    }
}
