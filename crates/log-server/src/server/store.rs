//! One node's frame bodies and, on a voter, the listings of final slots.
//!
//! Both are records of one journal. A body's key is its frame's hash, and a listing's is its slot number.
//! A segment is deleted once every slot in it may be. Whatever is read from disk is checked, and damage halts
//! the node.

use super::{Error, Halt, Tuning};
use crate::disk::{
    Disk,
    journal::{Journal, Label, Place, Write},
};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_log::{
    body::{Body, Head, MAX_FRAME_BYTES, MAX_HEAD_BYTES},
    cache::BodyCache,
    ledger::Listing,
    messages::{MAX_FRAMES_ASKED, StoreError},
};
use flotilla_protocol::{ChainSet, EncodedPart, FrameHash, Slot, codec};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::{Instant, timeout},
};

const FRAMES_READ_AT_ONCE: usize = 32;
/// How long the other voters have to commit an entry whose body this node has lost.
const MISS_PATIENCE: Duration = Duration::from_secs(5);
/// How long a body waits for others to be written before it is refused. The node fetches it later.
const QUEUE_PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Store {
    disk: Arc<dyn Disk>,
    journal: Journal,
    index: Arc<Mutex<Index>>,
    /// A permit for each byte that may be waiting for the disk.
    queue: Arc<Semaphore>,
    /// Sent on when a body has come, and when one is synced.
    arrivals: watch::Sender<()>,
    syncs: watch::Sender<()>,
    /// Since when each lost body has been asked for.
    missed: Mutex<HashMap<FrameHash, Instant>>,
    cache: Mutex<BodyCache>,
    free_bytes: AtomicU64,
    reserve_bytes: u64,
    halt: Halt,
}

/// What a body is stored for.
#[derive(Clone, Copy)]
pub(super) enum Need {
    Usual,
    /// An entry cannot commit without it, and holds up all others. It may use the reserve, but for a little that Raft needs.
    Quorum,
}

#[derive(Default)]
struct Index {
    /// Bodies that are being written.
    unsynced: HashMap<FrameHash, (Body, OwnedSemaphorePermit)>,
    places: HashMap<B256, Place>,
    /// From the oldest to the newest slot in each segment.
    segments: BTreeMap<u64, RangeInclusive<Slot>>,
}

impl Index {
    fn add(&mut self, label: Label, place: Place) {
        self.unsynced.remove(&label.key);
        self.places.insert(label.key, place);
        let slots = self.segments.entry(place.segment).or_insert(label.slot..=label.slot);
        *slots = label.slot.min(*slots.start())..=label.slot.max(*slots.end());
    }

    /// The closed segments that have only slots before `keep_from`.
    fn expired(&self, keep_from: Slot) -> impl Iterator<Item = (&u64, &RangeInclusive<Slot>)> {
        self.segments.iter().rev().skip(1).rev().filter(move |(_, slots)| *slots.end() < keep_from)
    }
}

pub(super) fn listing_key(slot: Slot) -> B256 {
    B256::left_padding_from(&slot.to_be_bytes())
}

impl Store {
    pub async fn open(
        disk: Arc<dyn Disk>,
        cache_bytes: usize,
        tuning: &Tuning,
        halt: Halt,
    ) -> Result<Self, Error> {
        let (journal, records) =
            Journal::open(disk.clone(), "bodies", tuning.segment_bytes, halt.clone()).await?;
        let mut index = Index::default();
        records.into_iter().for_each(|(label, place)| index.add(label, place));
        Ok(Self {
            free_bytes: disk.free_bytes().await?.into(),
            disk,
            journal,
            index: Arc::new(index.into()),
            queue: Semaphore::new(MAX_FRAME_BYTES).into(),
            arrivals: Default::default(),
            syncs: Default::default(),
            missed: Mutex::default(),
            cache: BodyCache::new(cache_bytes).into(),
            reserve_bytes: tuning.reserve_bytes,
            halt,
        })
    }

    /// Turns false well before bodies are refused, so that builders can stop in good order.
    pub fn has_room(&self) -> bool {
        self.free_bytes.load(Relaxed) > 3 * self.reserve_bytes
    }

    pub fn is_full(&self) -> bool {
        self.free_bytes.load(Relaxed) <= self.reserve_bytes
    }

    pub async fn measure_room(&self) -> io::Result<()> {
        let free = self.disk.free_bytes().await?;
        self.free_bytes.store(free, Relaxed);
        metrics::gauge!("flotilla_log_disk_free_bytes").set(free as f64);
        Ok(())
    }

    /// Whether the body is synced or being written.
    pub fn holds(&self, hash: &FrameHash) -> bool {
        let index = self.index.lock();
        index.unsynced.contains_key(hash) || index.places.contains_key(hash)
    }

    pub fn lacking(&self, frames: &[FrameHash]) -> Vec<FrameHash> {
        frames.iter().copied().filter(|hash| !self.holds(hash)).collect()
    }

    /// A follower needs a body that this leader has lost. If that goes on, only another leader can commit anything.
    pub fn miss(&self, frame: FrameHash) {
        if self.missed.lock().entry(frame).or_insert_with(Instant::now).elapsed() > MISS_PATIENCE {
            self.halt.with(Error::OwnBodyLost(frame));
        }
    }

    pub fn arrivals(&self) -> watch::Receiver<()> {
        self.arrivals.subscribe()
    }

    /// Waits until it [holds](Self::holds) these.
    pub async fn await_all(&self, frames: &[FrameHash]) {
        for hash in frames {
            _ = self.arrivals().wait_for(|()| self.holds(hash)).await;
        }
    }

    /// Ends once the body is no longer being written.
    pub fn await_synced(&self, hash: &FrameHash) -> BoxFuture<'static, ()> {
        let (index, hash, mut syncs) = (self.index.clone(), *hash, self.syncs.subscribe());
        Box::pin(async move {
            if syncs.wait_for(|()| !index.lock().unsynced.contains_key(&hash)).await.is_err() {
                // The node is stopping, and the body never will be synced.
                std::future::pending().await
            }
        })
    }

    /// Ends once every body that it holds now is synced.
    pub async fn flush(&self) {
        let unsynced = Vec::from_iter(self.index.lock().unsynced.keys().copied());
        for hash in unsynced {
            self.await_synced(&hash).await;
        }
    }

    /// Whether the body is synced.
    pub fn has_body(&self, hash: &FrameHash) -> bool {
        self.place(hash).is_some()
    }

    pub fn has_listing(&self, slot: Slot) -> bool {
        self.place(&listing_key(slot)).is_some()
    }

    fn place(&self, key: &B256) -> Option<Place> {
        self.index.lock().places.get(key).copied()
    }

    /// Returns once the body is synced.
    pub async fn put(&self, body: Body) -> Result<(), StoreError> {
        let hash = body.frame.header.hash();
        self.take(hash, body, Need::Usual).await?;
        tokio::select! {
            biased;
            () = self.await_synced(&hash) => Ok(()),
            error = self.journal.failure() => Err(StoreError::Failed(error.to_string())),
        }
    }

    /// Checks a body, and [takes](Self::take) it.
    pub async fn take_packed(&self, packed: Bytes, need: Need) -> Result<(), StoreError> {
        if packed.len() > MAX_FRAME_BYTES {
            return Err(StoreError::Invalid(format!("a frame may take {MAX_FRAME_BYTES} bytes")));
        }
        let body = Body::unpack(packed).map_err(|error| StoreError::Invalid(error.to_string()))?;
        self.take(body.frame.header.hash(), body, need).await
    }

    /// Returns once it [holds](Self::holds) the body, whose header has this hash.
    pub async fn take(&self, hash: FrameHash, body: Body, need: Need) -> Result<(), StoreError> {
        if self.holds(&hash) {
            return Ok(());
        }
        let queueing = self.queue.clone().acquire_many_owned(body.packed.len().min(MAX_FRAME_BYTES) as u32);
        let Ok(Ok(queued)) = timeout(QUEUE_PATIENCE, queueing).await else {
            return Err(StoreError::Failed("its disk is too far behind".into()));
        };
        let turn = self.journal.reserve().await.map_err(|error| StoreError::Failed(error.to_string()))?;
        let (bytes, free) = (body.packed.len() as u64, self.free_bytes.load(Relaxed));
        let fits = match need {
            Need::Usual => !self.is_full(),
            Need::Quorum => free.saturating_sub(bytes) >= self.reserve_bytes / 16,
        };
        {
            let index = &mut *self.index.lock();
            if index.places.contains_key(&hash) || index.unsynced.contains_key(&hash) {
                return Ok(());
            }
            if !fits {
                return Err(StoreError::Full);
            }
            index.unsynced.insert(hash, (body.clone(), queued));
        }
        self.free_bytes.update(Relaxed, Relaxed, |free| free.saturating_sub(bytes));
        self.cache.lock().insert(hash, &body);
        metrics::counter!("flotilla_log_stored_bytes_total").increment(bytes);
        turn.send(self.record(Label { slot: body.frame.header.position.slot, key: hash }, body.packed).0);
        self.arrivals.send_replace(());
        Ok(())
    }

    /// Queues the listing, and returns a way to wait until it is synced.
    pub async fn put_listing(
        &self,
        listing: &Listing,
    ) -> io::Result<impl Future<Output = io::Result<Place>> + use<>> {
        let slot = listing.info.header.slot();
        let (write, durable) =
            self.record(Label { slot, key: listing_key(slot) }, codec::encode(listing).into());
        self.journal.reserve().await?.send(write);
        Ok(durable)
    }

    /// A write that enters the index once it is durable.
    fn record(&self, label: Label, data: Bytes) -> (Write, impl Future<Output = io::Result<Place>> + use<>) {
        let ((write, durable), index, syncs) =
            (Write::new(label, data), self.index.clone(), self.syncs.clone());
        let done = Box::new(move |place| {
            index.lock().add(label, place);
            syncs.send_replace(());
            (write.done)(place);
        });
        (Write { done, ..write }, durable)
    }

    pub fn in_memory(&self, hash: &FrameHash) -> Option<Body> {
        let cached = self.cache.lock().get(hash);
        cached.or_else(|| self.index.lock().unsynced.get(hash).map(|(body, _)| body.clone()))
    }

    pub async fn body(&self, hash: FrameHash) -> Result<Option<Bytes>, StoreError> {
        match self.in_memory(&hash) {
            Some(body) => Ok(Some(body.packed)),
            None => self.read(hash, Ok).await,
        }
    }

    pub async fn listing(&self, slot: Slot) -> Result<Option<Listing>, StoreError> {
        self.read(listing_key(slot), |data| Ok(codec::decode(&data)?)).await
    }

    pub async fn parts(
        &self,
        frames: Vec<FrameHash>,
        chains: ChainSet,
    ) -> Result<Vec<Option<Vec<EncodedPart>>>, StoreError> {
        if frames.len() > MAX_FRAMES_ASKED {
            return Err(StoreError::Invalid(format!("a request may name {MAX_FRAMES_ASKED} frames")));
        }
        let cached = |hash| {
            let frame = self.in_memory(hash)?.frame;
            let parts =
                frame.header.parts.iter().zip(&frame.body).filter(|(info, _)| chains.contains(info.chain));
            Some(parts.map(|(_, part)| part.clone()).collect())
        };
        let mut found: Vec<_> = frames.iter().map(cached).collect();
        for (frames, found) in frames.chunks(FRAMES_READ_AT_ONCE).zip(found.chunks_mut(FRAMES_READ_AT_ONCE)) {
            let missing = frames.iter().zip(found).filter(|(_, parts)| parts.is_none());
            let (on_disk, gaps): (Vec<_>, Vec<_>) =
                missing.filter_map(|(hash, gap)| Some(((*hash, self.place(hash)?), gap))).unzip();
            let read = self.unless_deleted(&on_disk, self.read_parts(&on_disk, chains).await)?;
            gaps.into_iter().zip(read.into_iter().flatten()).for_each(|(gap, parts)| *gap = Some(parts));
        }
        Ok(found)
    }

    /// Reads the frames' headers together, and then their wanted parts together.
    async fn read_parts(
        &self,
        frames: &[(FrameHash, Place)],
        chains: ChainSet,
    ) -> Result<Vec<Vec<EncodedPart>>, Error> {
        let starts: Vec<_> = frames.iter().map(|&(_, place)| (place, 0..MAX_HEAD_BYTES)).collect();
        let (mut pieces, mut hashes) = (Vec::new(), Vec::new());
        for (&(hash, place), start) in frames.iter().zip(self.journal.read_unchecked(&starts).await?) {
            let head = Head::read(&start).ok().filter(|head| head.header.hash() == hash);
            let head = head.ok_or_else(|| self.journal.corrupt(place))?;
            let wanted: Vec<_> = head.parts().filter(|(info, _)| chains.contains(info.chain)).collect();
            hashes.push((place, wanted.iter().map(|(info, _)| info.hash).collect::<Vec<_>>()));
            pieces.extend(wanted.into_iter().map(|(_, range)| (place, range)));
        }
        let mut data = self.journal.read_unchecked(&pieces).await?.into_iter().map(EncodedPart);
        let check = |(place, hashes): (Place, Vec<B256>)| {
            let parts: Vec<_> = data.by_ref().take(hashes.len()).collect();
            parts
                .iter()
                .map(EncodedPart::hash)
                .eq(hashes)
                .then_some(parts)
                .ok_or_else(|| self.journal.corrupt(place))
        };
        hashes.into_iter().map(check).collect()
    }

    async fn read<T>(
        &self,
        key: B256,
        decode: fn(Bytes) -> Result<T, Error>,
    ) -> Result<Option<T>, StoreError> {
        let Some(place) = self.place(&key) else { return Ok(None) };
        self.unless_deleted(&[(key, place)], self.journal.read(place).await.and_then(decode))
    }

    /// A failed read halts the node, unless one of its records was deleted meanwhile.
    fn unless_deleted<T>(
        &self,
        records: &[(B256, Place)],
        read: Result<T, Error>,
    ) -> Result<Option<T>, StoreError> {
        match read {
            Ok(value) => Ok(Some(value)),
            Err(_) if records.iter().any(|(key, place)| self.place(key) != Some(*place)) => Ok(None),
            Err(error) => {
                let failure = StoreError::Failed(error.to_string());
                self.halt.with(error);
                Err(failure)
            }
        }
    }

    /// The slots of each segment that [`trim`](Self::trim) could delete.
    pub fn expired(&self, keep_from: Slot) -> Vec<RangeInclusive<Slot>> {
        self.index.lock().expired(keep_from).map(|(_, slots)| slots.clone()).collect()
    }

    /// Deletes the segments before `keep_from` whose slots `may_go`.
    pub async fn trim(
        &self,
        keep_from: Slot,
        may_go: impl Fn(&RangeInclusive<Slot>) -> bool,
    ) -> io::Result<()> {
        let mut unwanted = Vec::new();
        {
            let index = &mut *self.index.lock();
            unwanted.extend(
                index.expired(keep_from).filter(|(_, slots)| may_go(slots)).map(|(&segment, _)| segment),
            );
            unwanted.iter().for_each(|segment| _ = index.segments.remove(segment));
            if !unwanted.is_empty() {
                index.places.retain(|_, place| index.segments.contains_key(&place.segment));
            }
        }
        for segment in unwanted {
            self.journal.remove(segment).await?;
        }
        Ok(())
    }

    /// Frees the memory of frames that nobody is likely to ask for again.
    pub fn cool(&self, finalized: Slot) {
        self.cache.lock().release(finalized.saturating_sub(2));
    }
}
