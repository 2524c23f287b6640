//! What `flotilla restore` reads of a stopped node's store, and of the snapshots in the archive.

use crate::{
    Settings, blocks,
    error::Result,
    files::StoreDir,
    history::History,
    index::Chunk,
    legacy::Unheaded,
    records,
    snapshot::{self, Snapshot, snapshot_folder},
    window::slots_in,
    witnesses,
};
use flotilla_archive::{Archive, ArchiveError};
use flotilla_log::{Progress, SlotInfo};
use flotilla_protocol::{Chain, EncodedPart, FINALITY_DEPTH, RecordHash, Shard, Slot, codec::DecodeError};
use futures::{StreamExt, TryStreamExt, stream};

const OBJECTS_AT_ONCE: usize = 8;

/// A store that is not open.
pub struct ChainDisk {
    dir: StoreDir,
    /// Its newest final one.
    pub slot: Slot,
    pub record: RecordHash,
    pub shards: Vec<Shard>,
}

/// What one folder of a store has undamaged of a slot.
pub struct StoredSlot {
    pub header: Option<SlotInfo>,
    pub blocks: Vec<(Chain, Vec<EncodedPart>)>,
    pub unheaded: Option<Unheaded>,
}

impl ChainDisk {
    pub fn open(settings: &Settings) -> Result<Option<Self>> {
        let dir = StoreDir::of(&settings.data_dir);
        if !dir.exists()? {
            return Ok(None);
        }
        let head = History::open(&dir, settings.budget)?.head()?;
        Ok(Some(Self { dir, slot: head.slot, record: head.record, shards: head.roots.into_keys().collect() }))
    }

    /// The blocks and headers of a store whose head is corrupt, and none of its state.
    pub fn headless(settings: &Settings) -> Self {
        let dir = StoreDir::of(&settings.data_dir);
        Self { dir, slot: 0, record: RecordHash::ZERO, shards: Vec::new() }
    }

    pub fn progress(&self) -> Progress {
        let sealed = self.later_headers().map(|info| (info.header.env.branch, info.header.slot())).max();
        Progress {
            newest_final: (self.slot, self.record),
            sealed: sealed.unwrap_or_default(),
            has_shards: !self.shards.is_empty(),
            bookmark: crate::bookmark::read(&self.dir),
        }
    }

    /// The headers after the head's, in no order. Some may be final, as damage can silently undo the head's writes.
    pub fn later_headers(&self) -> impl Iterator<Item = SlotInfo> {
        [self.dir.clone(), self.dir.leftovers()].into_iter().flat_map(move |dir| {
            let later = Vec::from_iter(slots_in(&dir.records()).filter(|slot| *slot > self.slot));
            later.into_iter().filter_map(move |slot| self.header_in(&dir, slot))
        })
    }

    /// Those that it has anything of, in no order and some twice. Some are not final.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        let folders = [self.dir.clone(), self.dir.leftovers()].map(|dir| [dir.blocks(), dir.records()]);
        folders.into_iter().flatten().flat_map(|folder| slots_in(&folder))
    }

    /// A slot after the head was final if it was verified, and enough were sealed on top of it.
    fn header_in(&self, dir: &StoreDir, slot: Slot) -> Option<SlotInfo> {
        let read = |slot| records::read(dir, slot, self.slot).ok().flatten();
        let child_of =
            |parent, slot| read(slot).filter(|it| it.header.env.parent == parent).map(|it| it.header.hash());
        let info = read(slot)?;
        let is_final = info.is_final
            || info.roots.is_some()
                && (slot + 1..=slot + FINALITY_DEPTH).try_fold(info.header.hash(), child_of).is_some();
        Some(SlotInfo { is_final, ..info })
    }

    pub fn read(&self, slot: Slot) -> impl Iterator<Item = StoredSlot> {
        let dirs = [self.dir.clone()].into_iter().chain((slot > self.slot).then(|| self.dir.leftovers()));
        dirs.map(move |dir| {
            let (header, blocks) =
                (self.header_in(&dir, slot), blocks::read_all(&dir, slot).unwrap_or_default());
            let witnesses_of = |slot| witnesses::read_all(&dir, slot).ok().flatten();
            let unheaded =
                header.is_none().then(|| witnesses_of(slot)).flatten().map(|(record, witnesses)| {
                    let parent = witnesses_of(slot - 1).map(|(parent, _)| parent);
                    Unheaded {
                        record,
                        parent,
                        is_final: slot <= self.slot,
                        blocks: blocks.clone(),
                        witnesses,
                    }
                });
            StoredSlot { header, blocks, unheaded }
        })
    }
}

/// How much of a snapshot the archive has undamaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Soundness {
    Whole,
    /// Some of its index must be made again from the records.
    StateOnly,
    Useless,
}

/// `None` if it is absent or damaged.
pub(crate) async fn read_snapshot(
    archive: &Archive,
    shard: Shard,
    name: &str,
) -> Result<Option<Snapshot>, ArchiveError> {
    let object = format!("{}/{name}", snapshot_folder(shard));
    match whole(archive, object.clone()).await?.map(|bytes| Snapshot::decode(shard, &bytes)) {
        Some(Err(cause @ DecodeError::Version(_))) => Err(ArchiveError::OtherFormat { object, cause }),
        read => Ok(read.and_then(Result::ok)),
    }
}

pub(crate) async fn whole(archive: &Archive, name: String) -> Result<Option<bytes::Bytes>, ArchiveError> {
    archive.whole_object(&name, |bytes| snapshot::is_named_by(&name, bytes)).await
}

/// Reads every object of a snapshot.
pub async fn check_snapshot(archive: &Archive, shard: Shard, name: &str) -> Result<Soundness, ArchiveError> {
    check_newest_of_snapshot(archive, shard, name, u64::MAX).await
}

/// Reads all of its state, and about so many of the newest rows of its index.
pub async fn check_newest_of_snapshot(
    archive: &Archive,
    shard: Shard,
    name: &str,
    mut rows: u64,
) -> Result<Soundness, ArchiveError> {
    let Some(snapshot) = read_snapshot(archive, shard, name).await? else { return Ok(Soundness::Useless) };
    let get = |name| whole(archive, name);
    let is_there = async |object: Option<_>| object.is_some();
    if !stream::iter(snapshot.state_objects()).map(get).buffered(OBJECTS_AT_ONCE).try_all(is_there).await? {
        return Ok(Soundness::Useless);
    }
    let mut newest = Vec::from_iter(snapshot.index.chunks());
    newest.reverse();
    newest.retain(|chunk| {
        let left = rows.saturating_sub(chunk.rows.into());
        std::mem::replace(&mut rows, left) > 0
    });
    Ok(if has_chunks(archive, newest).await? { Soundness::Whole } else { Soundness::StateOnly })
}

pub(crate) async fn has_chunks(archive: &Archive, chunks: Vec<&Chunk>) -> Result<bool, ArchiveError> {
    let chunks = stream::iter(chunks).map(async |chunk| {
        archive.whole_object(&chunk.object(), |bytes| chunk.decode(bytes).is_some()).await
    });
    chunks.buffered(OBJECTS_AT_ONCE).try_all(async |object| object.is_some()).await
}
