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
    body::{Body, Head, MAX_HEAD_BYTES},
    cache::BodyCache,
    ledger::Listing,
    messages::{MAX_FRAMES_ASKED, StoreError},
};
use flotilla_probe::{Bug, is_planted};
use flotilla_protocol::{ChainSet, EncodedPart, FrameHash, Slot, codec};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

const FRAMES_READ_AT_ONCE: usize = 32;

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
    /// From the oldest to the newest slot in each segment.
    segments: BTreeMap<u64, RangeInclusive<Slot>>,
}

impl Index {
    fn add(&mut self, label: Label, place: Place) {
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
    pub async fn put(&self, body: Body) -> Result<(), StoreError> {
        let label = Label { slot: body.frame.header.position.slot, key: body.frame.header.hash() };
        if self.has_body(&label.key) {
            return Ok(());
        }
        if self.free_bytes.load(Relaxed) < self.reserve_bytes + body.packed.len() as u64 {
            return Err(StoreError::Full);
        }
        self.cache.lock().insert(label.key, &body);
        metrics::counter!("flotilla_log_stored_bytes_total").increment(body.packed.len() as u64);
        if is_planted(Bug::EarlyBodyAck) && self.write(label, body.packed.clone()).await.is_ok() {
            return Ok(());
        }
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
        self.read(hash, Ok).await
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
            let frame = self.cache.lock().get(hash)?.frame;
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
