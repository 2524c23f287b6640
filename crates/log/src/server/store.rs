//! One node's frame bodies and, on a voter, the listings of final slots.
//!
//! Both are records of one journal. A body's key is its frame's hash, and a listing's is its slot number.
//! A segment is deleted once every slot in it may be. Whatever is read from disk is checked, and damage halts
//! the node.

use super::{Error, Halt, Tuning};
use crate::{
    body::{Body, Head, MAX_FRAME_BYTES, MAX_HEAD_BYTES},
    cache::BodyCache,
    disk::{
        Disk,
        journal::{Journal, Label, Place, Write},
    },
    ledger::Listing,
    messages::{MAX_FRAMES_ASKED, StoreError},
};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_protocol::{ChainSet, EncodedPart, FrameHash, Slot, codec};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

pub(super) struct Store {
    disk: Arc<dyn Disk>,
    journal: Journal,
    index: Arc<Mutex<Index>>,
    cache: Mutex<BodyCache>,
    free_bytes: AtomicU64,
    reserve_bytes: u64,
    halt: Halt,
}

#[derive(Default)]
struct Index {
    places: HashMap<B256, Place>,
    /// The newest slot in each segment.
    segments: BTreeMap<u64, Slot>,
}

impl Index {
    fn add(&mut self, label: Label, place: Place) {
        self.places.insert(label.key, place);
        let newest = self.segments.entry(place.segment).or_default();
        *newest = label.slot.max(*newest);
    }
}

fn listing_key(slot: Slot) -> B256 {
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
            cache: BodyCache::new(cache_bytes).into(),
            reserve_bytes: tuning.reserve_bytes,
            halt,
        })
    }

    /// Turns false well before bodies are refused, so that builders can stop in good order.
    pub fn has_room(&self) -> bool {
        self.free_bytes.load(Relaxed) > 3 * self.reserve_bytes
    }

    pub async fn measure_room(&self) -> io::Result<()> {
        let free = self.disk.free_bytes().await?;
        self.free_bytes.store(free, Relaxed);
        metrics::gauge!("flotilla_log_disk_free_bytes").set(free as f64);
        Ok(())
    }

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
    pub async fn put(&self, packed: Bytes) -> Result<(), StoreError> {
        if packed.len() > MAX_FRAME_BYTES {
            return Err(StoreError::Invalid(format!("a frame may take {MAX_FRAME_BYTES} bytes")));
        }
        let body = Body::unpack(packed).map_err(|error| StoreError::Invalid(error.to_string()))?;
        let label = Label { slot: body.frame.header.position.slot, key: body.frame.header.hash() };
        if self.has_body(&label.key) {
            return Ok(());
        }
        if self.free_bytes.load(Relaxed) < self.reserve_bytes + body.packed.len() as u64 {
            return Err(StoreError::Full);
        }
        self.cache.lock().insert(label.key, &body);
        metrics::counter!("flotilla_log_stored_bytes_total").increment(body.packed.len() as u64);
        let written = async { self.write(label, body.packed).await?.await };
        written.await.map(drop).map_err(|error| StoreError::Failed(error.to_string()))
    }

    /// Queues the listing, and returns a way to wait until it is synced.
    pub async fn put_listing(
        &self,
        listing: &Listing,
    ) -> io::Result<impl Future<Output = io::Result<Place>> + use<>> {
        let slot = listing.info.header.slot();
        self.write(Label { slot, key: listing_key(slot) }, codec::encode(listing).into()).await
    }

    async fn write(
        &self,
        label: Label,
        data: Bytes,
    ) -> io::Result<impl Future<Output = io::Result<Place>> + use<>> {
        let ((write, durable), index) = (Write::new(label, data), self.index.clone());
        let done = Box::new(move |place| {
            index.lock().add(label, place);
            (write.done)(place);
        });
        self.journal.reserve().await?.send(Write { label, data: write.data, new_segment: false, done });
        Ok(durable)
    }

    pub async fn body(&self, hash: FrameHash) -> Result<Option<Bytes>, StoreError> {
        if let Some(body) = self.cache.lock().get(&hash) {
            return Ok(Some(body.packed));
        }
        self.read(hash, |place| self.journal.read(place)).await
    }

    pub async fn listing(&self, slot: Slot) -> Result<Option<Listing>, StoreError> {
        self.read(
            listing_key(slot),
            |place| async move { Ok(codec::decode(&self.journal.read(place).await?)?) },
        )
        .await
    }

    pub async fn parts(
        &self,
        frames: Vec<FrameHash>,
        chains: ChainSet,
    ) -> Result<Vec<Option<Vec<EncodedPart>>>, StoreError> {
        if frames.len() > MAX_FRAMES_ASKED {
            return Err(StoreError::Invalid(format!("a request may name {MAX_FRAMES_ASKED} frames")));
        }
        let read = |hash| async move {
            let Some(Body { frame, .. }) = self.cache.lock().get(&hash) else {
                return self.read(hash, |place| self.read_parts(hash, place, chains)).await;
            };
            let parts =
                frame.header.parts.iter().zip(&frame.body).filter(|(info, _)| chains.contains(info.chain));
            Ok(Some(parts.map(|(_, part)| part.clone()).collect()))
        };
        stream::iter(frames).map(read).buffered(4).try_collect().await
    }

    async fn read_parts(
        &self,
        hash: FrameHash,
        place: Place,
        chains: ChainSet,
    ) -> Result<Vec<EncodedPart>, Error> {
        let start = self.journal.read_unchecked(place, std::iter::once(0..MAX_HEAD_BYTES).collect()).await?;
        let head =
            start.first().and_then(|start| Head::read(start).ok()).filter(|head| head.header.hash() == hash);
        let head = head.ok_or_else(|| self.journal.corrupt(place))?;
        let wanted = head.parts().filter(|(info, _)| chains.contains(info.chain));
        let (hashes, ranges): (Vec<_>, Vec<_>) = wanted.map(|(info, range)| (info.hash, range)).unzip();
        let parts: Vec<_> =
            self.journal.read_unchecked(place, ranges).await?.into_iter().map(EncodedPart).collect();
        parts
            .iter()
            .map(EncodedPart::hash)
            .eq(hashes)
            .then_some(parts)
            .ok_or_else(|| self.journal.corrupt(place))
    }

    async fn read<T, F>(&self, key: B256, read: impl FnOnce(Place) -> F) -> Result<Option<T>, StoreError>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let Some(place) = self.place(&key) else { return Ok(None) };
        match read(place).await {
            Ok(value) => Ok(Some(value)),
            // Its segment was deleted meanwhile.
            Err(_) if self.place(&key) != Some(place) => Ok(None),
            Err(error) => {
                let failure = StoreError::Failed(error.to_string());
                self.halt.with(error);
                Err(failure)
            }
        }
    }

    /// Deletes what it can of the slots before `keep_from`.
    pub async fn trim(&self, keep_from: Slot) -> io::Result<()> {
        let mut unwanted = Vec::new();
        {
            let index = &mut *self.index.lock();
            let open = index.segments.last_key_value().map_or(0, |(&segment, _)| segment);
            unwanted.extend(index.segments.extract_if(..open, |_, newest| *newest < keep_from));
            if !unwanted.is_empty() {
                index.places.retain(|_, place| index.segments.contains_key(&place.segment));
            }
        }
        for (segment, _) in unwanted {
            self.journal.remove(segment).await?;
        }
        Ok(())
    }

    /// Frees the memory of frames that nobody is likely to ask for again.
    pub fn cool(&self, finalized: Slot) {
        self.cache.lock().release(finalized.saturating_sub(2));
    }
}
