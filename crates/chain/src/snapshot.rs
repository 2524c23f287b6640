//! Snapshots: a shard's state at one final slot, in the archive. A node that finds no copy of a shard starts from one.
//!
//! | Object | Holds |
//! |---|---|
//! | `state/<hash>` | the leaves of one slice of a shard, or a piece of them |
//! | `snapshots/<chain>-<bits>-<index>/<slot>-<last slot of its index>-<the slot's record>-<hash>` | a [`Snapshot`] and whether its index is unproved. It is written last |
//!
//! A restore may give up the history that a snapshot is of. Another can have the same root, but not the same index.

use crate::{
    error::{Error, Failure},
    in_thread,
    index::Manifest,
    state::{Grid, Size, leaves},
    stored::Stored,
    transfer::{Supply, final_record},
};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_log::LogClient;
use flotilla_protocol::{
    Branch, RecordHeader, Shard, Slot,
    codec::{self, DecodeError},
};
use flotilla_view::{SizedCache, sized_cache};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub const SNAPSHOTS: &str = "snapshots";
/// A slice has up to twice this much, unless someone has crowded it.
const SLICE_BYTES: u64 = 1 << 20;
const OBJECT_BYTES: usize = 8 << 20;
const SLICES_AT_ONCE: usize = 4;
/// What replaying a transaction is taken to cost, in bytes of state,
const ENTRY_COST: u64 = 256;
/// and replaying [`INDEX_SLOTS`](crate::INDEX_SLOTS) empty slots.
const EMPTY_COST: u64 = 1 << 20;
/// Snapshots must stay well ahead of the records that an operator may move off, however long the read window is.
const MAX_LAG: u64 = 1 << 14;
/// No restored log is on an earlier branch.
const FIRST_RESTORED_BRANCH: Branch = 1 << 24;

/// Its first byte is its version, which any further change must raise.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub slot: Slot,
    pub size: Size,
    pub index: Manifest,
    pub slices: Grid,
    /// For each slice.
    objects: Vec<Vec<B256>>,
}

/// Where a shard's snapshots are, among the chain nodes' objects in the archive.
pub fn snapshot_folder(shard: Shard) -> String {
    format!("{SNAPSHOTS}/{}-{}-{}", shard.chain, shard.bits, shard.index)
}

/// By the last part of its folder's name.
pub fn shard_of_folder(name: &str) -> Option<Shard> {
    let numbers: Option<Vec<u8>> = name.split('-').map(|number| number.parse().ok()).collect();
    let [chain, bits, index] = numbers?[..] else { return None };
    let shard = Shard { chain: flotilla_protocol::Chain::new(chain)?, bits, index };
    (snapshot_folder(shard) == format!("{SNAPSHOTS}/{name}")).then_some(shard)
}

/// The shards whose snapshots have this one's state: itself, and then those that it may have been split from.
pub fn snapshot_sources(shard: Shard) -> impl Iterator<Item = Shard> {
    (0..=shard.bits).rev().map(move |bits| shard.ancestor(bits))
}

/// The slot of the snapshot that has this name in its folder, and the last slot of its index.
pub fn snapshot_slots(name: &str) -> Option<(Slot, Slot)> {
    let mut numbers = name.split('-').map(|number| number.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}

/// Whether the snapshot with this name is of the history in which its slot has this record. Release 0.2.0 named no
/// record, so its snapshots count only up to a network's first restore.
pub fn snapshot_belongs_to(name: &str, record: &RecordHeader) -> bool {
    match Vec::from_iter(name.split('-'))[..] {
        [_, _, named, _] => named == format!("{:x}", record.hash()),
        [_, _, _] => record.env.branch < FIRST_RESTORED_BRANCH,
        _ => false,
    }
}

/// The name of a shard's newest snapshot of the log's history, other than those `passed`.
pub async fn newest(log: &LogClient, shard: Shard, passed: &[String]) -> Result<Option<String>, Failure> {
    let names = log.list_objects(&snapshot_folder(shard)).await?;
    let finalized = log.status().await?.finalized;
    let dated = names.into_iter().filter_map(|name| Some((snapshot_slots(&name)?.0, name)));
    let mut usable =
        Vec::from_iter(dated.filter(|(slot, name)| (1..=finalized).contains(slot) && !passed.contains(name)));
    usable.sort();
    while let Some((slot, name)) = usable.pop() {
        match final_record(log, slot).await {
            Ok((record, _)) if snapshot_belongs_to(&name, &record) => return Ok(Some(name)),
            Ok(_) => tracing::debug!(%shard, name, "passing over a snapshot of another history"),
            Err(cause) => return Err(Failure::Log(cause)),
        }
    }
    Ok(None)
}

/// Every object's name ends with its hash.
pub fn is_named_by(name: &str, bytes: &[u8]) -> bool {
    name.ends_with(&format!("{:x}", codec::hash_bytes(bytes)))
}

fn state_object(hash: &B256) -> String {
    format!("state/{hash:x}")
}

async fn get(log: &LogClient, name: String) -> Result<Bytes, Failure> {
    Ok(log.get_object(&name, None, |bytes| is_named_by(&name, bytes)).await?)
}

async fn put(log: &LogClient, start_of_name: &str, bytes: Bytes) -> Result<B256, Failure> {
    let hash = codec::hash_bytes(&bytes);
    log.put_object(&format!("{start_of_name}{hash:x}"), bytes).await?;
    Ok(hash)
}

impl Snapshot {
    pub async fn read(log: &LogClient, shard: Shard, name: &str) -> Result<Self, Failure> {
        let bytes = get(log, format!("{}/{name}", snapshot_folder(shard))).await?;
        Self::decode(shard, &bytes).map_err(|cause| {
            Failure::Unusable(format!("cannot read {name} as a snapshot of {shard}: {cause}"))
        })
    }

    pub fn decode(shard: Shard, bytes: &[u8]) -> Result<Self, DecodeError> {
        let is_sound = |read: &Self| {
            read.slices.shard == shard
                && 1usize.checked_shl(read.slices.levels.into()) == Some(read.objects.len())
        };
        // Before release 0.4.0, no flag followed it.
        let legacy = |_| codec::decode(bytes).map(|snapshot| (snapshot, true));
        let (mut snapshot, is_unproved): (Self, _) = codec::decode(bytes).or_else(legacy)?;
        snapshot.index.is_unproved = is_unproved;
        Some(snapshot)
            .filter(is_sound)
            .ok_or_else(|| DecodeError::malformed("its slices are not the shard's"))
    }

    pub fn objects_of(&self, slice: usize) -> impl Iterator<Item = String> {
        self.objects[slice].iter().map(state_object)
    }

    pub fn state_objects(&self) -> impl Iterator<Item = String> {
        self.objects.iter().flatten().map(state_object)
    }
}

/// How far snapshots are behind the newest final slot. Whoever starts from one then replays a whole read window.
pub fn lag(read_window: u64) -> u64 {
    read_window.min(MAX_LAG)
}

fn slot_of_next(stored: &Stored) -> Slot {
    stored.slot.saturating_sub(lag(stored.read_window))
}

/// A shard that came lately lacks that slot's state, or has an index that is ahead of it. The slot's record would not
/// show which history such an index is of.
pub fn can_take(stored: &Stored, shard: Shard) -> bool {
    let slot = slot_of_next(stored);
    stored.history.manifest(shard).through <= slot && stored.tablets(shard, slot).is_ok()
}

/// Whether replaying from the last snapshot would cost more than reading the state `patience` times. So
/// snapshots add about as much to the archive as the records do, and a restore's time depends on the state.
/// One is also due if the archive does not confirm the first record that a replay needs.
pub async fn is_due(log: &LogClient, stored: &Stored, shard: Shard, index_slots: u64, patience: u64) -> bool {
    let (slot, index) = (slot_of_next(stored), stored.history.manifest(shard).within(shard));
    let (mut since, mut entries, mut first_needed) = (0, 0, 1);
    if let Ok(Some(name)) = newest(log, shard, &[]).await
        && let Ok(last) = Snapshot::read(log, shard, &name).await
    {
        (since, entries, first_needed) = (last.slot, last.index.entries(), last.index.through.max(1));
    }
    if log.is_moved_off(first_needed).await != Ok(false) {
        return true;
    }
    let size = stored.size_of(shard);
    let cost = index.entries().saturating_sub(entries) * ENTRY_COST
        + slot.saturating_sub(since) * EMPTY_COST / index_slots;
    cost >= size.bytes.max(EMPTY_COST) * patience
}

pub async fn take(log: &LogClient, stored: Arc<Stored>, shard: Shard) -> Result<(), Failure> {
    let (slot, size, index) =
        (slot_of_next(&stored), stored.size_of(shard), stored.history.manifest(shard).within(shard));
    assert!(can_take(&stored, shard));
    let record = final_record(log, slot).await.map_err(Failure::Log)?.0.hash();
    let slices = Grid { shard, levels: (size.bytes / SLICE_BYTES).max(1).ilog2() as u8 };
    let write = |number| {
        let stored = stored.clone();
        async move {
            let leaves = in_thread(move || stored.slice(slices, number, slot)).await?;
            let mut objects = Vec::new();
            for piece in leaves.chunks(OBJECT_BYTES) {
                objects.push(put(log, "state/", Bytes::copy_from_slice(piece)).await?);
            }
            Ok::<_, Failure>(objects)
        }
    };
    let objects = stream::iter(0..slices.buckets()).map(write).buffered(SLICES_AT_ONCE).try_collect().await?;
    let name = format!("{}/{slot:012}-{}-{record:x}-", snapshot_folder(shard), index.through);
    let is_unproved = index.is_unproved;
    let snapshot = codec::encode(&(Snapshot { slot, size, index, slices, objects }, is_unproved));
    put(log, &name, snapshot.into()).await?;
    tracing::info!(%shard, slot, bytes = size.bytes, "took a snapshot");
    metrics::counter!("flotilla_chain_snapshots_total").increment(1);
    Ok(())
}

/// A snapshot's leaves, cut as its reader wants them.
pub struct Reader<'a> {
    log: &'a LogClient,
    snapshot: &'a Snapshot,
    recent: SizedCache<usize, Bytes>,
}

impl<'a> Reader<'a> {
    pub fn new(log: &'a LogClient, snapshot: &'a Snapshot) -> Self {
        Self { log, snapshot, recent: sized_cache(64 * SLICE_BYTES) }
    }

    async fn stored_slice(&self, number: usize) -> Result<Bytes, Failure> {
        let fetch = async {
            let mut bytes = Vec::new();
            for hash in &self.snapshot.objects[number] {
                bytes.extend_from_slice(&get(self.log, state_object(hash)).await?);
            }
            let size = bytes.len();
            Ok::<_, Failure>((bytes.into(), size))
        };
        Ok(self.recent.get_or_insert_async(&number, fetch).await?.0)
    }
}

impl Supply for Reader<'_> {
    fn size(&self, shard: Shard) -> Size {
        let (Size { leaves, bytes }, bits) =
            (self.snapshot.size, shard.bits - self.snapshot.slices.shard.bits);
        Size { leaves: leaves >> bits, bytes: bytes >> bits }
    }

    fn is_checked_later(&self) -> bool {
        true
    }

    fn slice(&self, shard: Shard, slices: Grid, number: usize) -> BoxFuture<'_, Result<Bytes, Failure>> {
        async move {
            let mut bytes = Vec::new();
            for stored in self.snapshot.slices.covering(slices, number..number + 1) {
                let stored = self.stored_slice(stored).await?;
                let all =
                    leaves::decode(&stored).ok_or_else(|| self.blame(shard, Error::BadLeaves(shard)))?;
                let wanted = all
                    .into_iter()
                    .filter(|leaf| slices.shard.contains(leaf.path) && slices.bucket_of(leaf.path) == number);
                wanted.for_each(|leaf| leaves::put(&mut bytes, leaf));
            }
            Ok(bytes.into())
        }
        .boxed()
    }

    fn blame(&self, shard: Shard, cause: Error) -> Failure {
        Failure::Unusable(format!("the snapshot of {shard} at slot {} is wrong: {cause}", self.snapshot.slot))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::Chain;

    #[test]
    fn a_snapshot_has_the_bytes_of_release_0_4_0_and_one_with_no_flag_is_unproved() {
        let (stored, shard) =
            (include_bytes!("snapshot-0.4.0.bin"), Shard::of_block(Chain::new(1).unwrap(), 0, 1));
        let snapshot = Snapshot::decode(shard, stored).unwrap();
        assert!(!snapshot.index.is_unproved && snapshot.index.entries() > 0);
        assert!(snapshot.size.leaves < snapshot.size.bytes);
        assert_eq!(codec::encode(&(snapshot, false)), stored);
        assert!(Snapshot::decode(shard, &stored[..stored.len() - 1]).unwrap().index.is_unproved);
    }
}
