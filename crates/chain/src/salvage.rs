//! What `flotilla restore` reads of a stopped node's store, and of the snapshots in the archive.

use crate::{
    Settings, blocks,
    error::Result,
    files::StoreDir,
    history::History,
    records,
    snapshot::{self, Snapshot, snapshot_folder},
};
use flotilla_log::server::{Archive, ArchiveError, restore::Remains};
use flotilla_protocol::{RecordHash, Shard, Slot};
use futures::{StreamExt, TryStreamExt, stream};
use std::fs;

const OBJECTS_AT_ONCE: usize = 8;

/// A store that is not open.
pub struct ChainDisk {
    dir: StoreDir,
    /// Its newest final one.
    pub slot: Slot,
    pub record: RecordHash,
    pub shards: Vec<Shard>,
}

impl ChainDisk {
    pub fn open(settings: &Settings) -> Result<Option<Self>> {
        let dir = StoreDir::of(&settings.data_dir);
        let head = dir.exists()?.then(|| History::open(&dir, settings.budget)?.head()).transpose()?;
        Ok(head.map(|head| {
            let shards = head.roots.into_keys().collect();
            Self { dir, slot: head.slot, record: head.record, shards }
        }))
    }

    /// Those that it has blocks of, in no order. Some are not final.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        let files = fs::read_dir(self.dir.blocks()).into_iter().flatten().flatten();
        files.filter_map(|file| file.file_name().to_str()?.parse().ok())
    }

    /// Leaves out what is damaged, since another disk may have it.
    pub fn remains(&self, slot: Slot) -> Remains {
        let mut remains = Remains::default();
        remains.headers.extend(records::read(&self.dir, slot, self.slot).ok().flatten());
        remains.blocks = blocks::read_all(&self.dir, slot).unwrap_or_default();
        remains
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

/// Reads every object of a snapshot.
pub async fn check_snapshot(archive: &Archive, shard: Shard, name: &str) -> Result<Soundness, ArchiveError> {
    let get =
        async |name: String| archive.whole_object(&name, |bytes| snapshot::is_named_by(&name, bytes)).await;
    let bytes = get(format!("{}/{name}", snapshot_folder(shard))).await?;
    let Some(snapshot) = bytes.and_then(|bytes| Snapshot::decode(shard, &bytes)) else {
        return Ok(Soundness::Useless);
    };
    let is_there = async |object: Option<_>| object.is_some();
    if !stream::iter(snapshot.state_objects()).map(get).buffered(OBJECTS_AT_ONCE).try_all(is_there).await? {
        return Ok(Soundness::Useless);
    }
    let chunks = stream::iter(snapshot.index.chunks()).map(async |chunk| {
        archive.whole_object(&chunk.object(), |bytes| chunk.decode(bytes).is_some()).await
    });
    let has_index = chunks.buffered(OBJECTS_AT_ONCE).try_all(is_there).await?;
    Ok(if has_index { Soundness::Whole } else { Soundness::StateOnly })
}
