//! A snapshot's state, read straight from the archive by a program that is no node. Nothing here checks a root.

use crate::{
    salvage::{read_snapshot, whole},
    snapshot::{SNAPSHOTS, Snapshot, shard_of_folder, snapshot_belongs_to, snapshot_folder, snapshot_slots},
    state::Grid,
};
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_archive::{Archive, ArchiveError};
use flotilla_protocol::{Shard, Slot};
use futures::{StreamExt, TryStreamExt, stream};

const SLICES_AT_ONCE: usize = 8;

pub struct ArchivedSnapshot {
    /// In its shard's folder.
    pub name: String,
    pub slot: Slot,
    snapshot: Snapshot,
}

impl ArchivedSnapshot {
    /// The slot, shard and name of each that overlaps this shard, oldest first. One archive's answer is enough.
    pub async fn list(archive: &Archive, shard: Shard) -> Result<Vec<(Slot, Shard, String)>, ArchiveError> {
        let mut listed = Vec::new();
        let folders = archive.folders_in(SNAPSHOTS).await?;
        for of in folders.iter().filter_map(|name| shard_of_folder(name)).filter(|of| of.overlaps(shard)) {
            let names = archive.list_objects(&snapshot_folder(of)).await?;
            listed.extend(names.into_iter().filter_map(|name| Some((snapshot_slots(&name)?.0, of, name))));
        }
        listed.sort();
        Ok(listed)
    }

    /// `None` if it is absent, damaged, or seen to be of another history than the archive's records.
    pub async fn open(archive: &Archive, shard: Shard, name: &str) -> Result<Option<Self>, ArchiveError> {
        let read = read_snapshot(archive, shard, name).await?;
        let Some(snapshot) = read.filter(|it| snapshot_slots(name).is_some_and(|(slot, _)| slot == it.slot))
        else {
            return Ok(None);
        };
        let is_own = match archive.info(snapshot.slot).await {
            Err(error) if error.is_loss() || error.is_cold() => true,
            info => snapshot_belongs_to(name, &info?.header),
        };
        Ok(is_own.then(|| Self { name: name.into(), slot: snapshot.slot, snapshot }))
    }

    /// About how much one of its shard's parts has.
    pub fn bytes_in(&self, part: Shard) -> u64 {
        self.snapshot.size.bytes >> (part.bits - self.snapshot.slices.shard.bits)
    }

    /// Lists of encoded leaves that have all of a part, and perhaps more. `None` if an object is absent or damaged.
    pub async fn leaves(&self, archive: &Archive, part: Shard) -> Result<Option<Vec<Bytes>>, ArchiveError> {
        let numbers = self.snapshot.slices.covering(Grid { shard: part, levels: 0 }, 0..1);
        let slices = stream::iter(numbers).map(|number| self.slice(archive, number)).buffered(SLICES_AT_ONCE);
        Ok(slices.try_collect::<Vec<_>>().await?.into_iter().collect())
    }

    /// The number of [that list](Self::slice_with).
    pub fn slice_of(&self, path: &B256) -> usize {
        self.snapshot.slices.bucket_of(path)
    }

    /// The one such list that can have this path.
    pub async fn slice_with(&self, archive: &Archive, path: &B256) -> Result<Option<Bytes>, ArchiveError> {
        self.slice(archive, self.slice_of(path)).await
    }

    async fn slice(&self, archive: &Archive, number: usize) -> Result<Option<Bytes>, ArchiveError> {
        let mut bytes = Vec::new();
        for name in self.snapshot.objects_of(number) {
            let Some(piece) = whole(archive, name).await? else { return Ok(None) };
            bytes.extend_from_slice(&piece);
        }
        Ok(Some(bytes.into()))
    }
}
