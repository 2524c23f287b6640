//! What chain nodes keep in the archive, under `<genesis hash>/shards/`.
//!
//! The archive does not know their formats. So if a name holds other bytes than it should, those stay, and the right
//! ones go under a spare name, where readers look next.

use crate::{
    Archive, ArchiveError, HEDGE_DELAY,
    error::optional,
    hash_name,
    removal::retired_name,
    store::{Existing, Store},
};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, iter, ops::Range};
use tokio::time::sleep;

const SPARE_NAMES: usize = 2;
/// The folders of a network that [`ObjectScrub`] covers.
const SCRUBBED: [&str; 2] = ["shards", "salvage"];
/// How many names it holds at once.
const PAGE: usize = 10_000;

/// Where an object may be written, in order.
pub fn object_names(name: &str) -> impl Iterator<Item = String> {
    iter::once(name.into()).chain((1..=SPARE_NAMES).map(move |spare| format!("spare-{spare}/{name}")))
}

/// Where it may be read, in order.
pub fn readable_names(name: &str) -> impl Iterator<Item = String> {
    object_names(name).chain([retired_name(name)])
}

/// What a name holds, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ObjectState {
    Whole,
    Absent,
    Damaged,
}

impl Archive {
    /// Each piece of the name is escaped, so none leads out of the folder.
    pub(crate) fn object(&self, name: &str) -> Path {
        name.split('/').fold(self.folder.clone().join("shards"), Path::join)
    }

    /// An object that exists stays as it is.
    pub async fn put_object(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        let path = self.object(name);
        self.on_each(|store| store.write(&path, bytes.clone().into(), Existing::Keep)).await.map(drop)
    }

    /// Reads all of an object, whose bytes should have this hash in hex, and gives the worst of its copies' states.
    pub async fn check_object(&self, name: &str, hash: &str) -> Result<ObjectState, ArchiveError> {
        let path = &self.object(name);
        let states = self.on_each(|store| async move {
            match store.read_whole(path).await {
                Ok(bytes) if hash_name(&bytes).await? == hash => Ok(ObjectState::Whole),
                Ok(_) | Err(ArchiveError::BadSector(_)) => Ok(ObjectState::Damaged),
                Err(ArchiveError::NotFound(_)) => Ok(ObjectState::Absent),
                Err(error) => Err(error),
            }
        });
        Ok(states.await?.into_iter().fold(ObjectState::Whole, Ord::max))
    }

    /// All of an object, or a range, from any archive that has it. It is not checked.
    pub async fn get_object(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Bytes>, ArchiveError> {
        let (path, range) = (&self.object(name), &range);
        let found = self.on_any(|store| async move {
            match range {
                Some(range) => store.read(path, range.clone()).await,
                None => store.read_whole(path).await,
            }
        });
        optional(found.await)
    }

    /// The object under this name or a spare one, in any archive, that `is_whole` accepts.
    pub async fn whole_object(
        &self,
        name: &str,
        is_whole: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Bytes>, ArchiveError> {
        let mut failure = None;
        for name in readable_names(name) {
            for copy in self.copies() {
                match copy.get_object(&name, None).await {
                    Ok(Some(bytes)) if is_whole(&bytes) => return Ok(Some(bytes)),
                    outcome => failure = failure.or(outcome.err()),
                }
            }
        }
        failure.map_or(Ok(None), Err)
    }

    /// The names in a folder, in the archives that answer. It takes all of them to say that there is none.
    pub async fn list_objects(&self, folder: &str) -> Result<Vec<String>, ArchiveError> {
        let (folder, mut names, mut failure) = (self.object(folder), BTreeSet::new(), None);
        let mut lists = FuturesUnordered::from_iter(self.stores.iter().map(|store| store.list(&folder)));
        loop {
            let list = tokio::select! {
                biased;
                list = lists.next() => list,
                () = sleep(5 * HEDGE_DELAY), if !names.is_empty() => None,
            };
            match list {
                Some(Ok(found)) => names.extend(found.objects),
                Some(Err(error)) => failure = Some(error),
                None => return failure.filter(|_| names.is_empty()).map_or(Ok(Vec::from_iter(names)), Err),
            }
        }
    }

    /// The folders in a folder, in the first archive that answers.
    pub async fn folders_in(&self, folder: &str) -> Result<Vec<String>, ArchiveError> {
        let folder = self.object(folder);
        Ok(self.on_any(|store| store.list(&folder)).await?.folders)
    }

    /// Gives every archive each version of an object that may be the whole one. Says its size, and how often it wrote.
    async fn scrub_object(&self, path: &Path) -> Result<(u64, u64), ArchiveError> {
        let reads = self.on_each(|store| async move { Ok(store.read_whole(path).await) }).await?;
        let (readable, mut held, mut writes) = (reads.iter().flatten().next().cloned(), Vec::new(), 0);
        for (store, read) in self.stores.iter().zip(reads) {
            held.push(match (read, &readable) {
                (Err(ArchiveError::BadSector(_)), Some(other)) => {
                    store.write(path, other.clone().into(), Existing::Displace).await?;
                    writes += 1;
                    readable.clone()
                }
                (read, _) => optional(read)?,
            });
        }
        let size = held.iter().flatten().map(Bytes::len).max().unwrap_or(0) as u64;
        if held.iter().all(|bytes| *bytes == held[0]) {
            return Ok((size, writes));
        }
        // Most names end with the hash of all their bytes. Only chain nodes can judge the rest.
        let mut whole = None;
        for bytes in held.iter().flatten() {
            if path.as_ref().ends_with(&hash_name(bytes).await?) {
                whole = Some(bytes);
            }
        }
        for (store, own) in self.stores.iter().zip(&held) {
            let other = held.iter().flatten().find(|other| Some(*other) != own.as_ref());
            let Some(other) = other.filter(|other| whole.is_none_or(|whole| whole == *other)) else {
                continue;
            };
            match (own, whole) {
                (None, _) => store.write(path, other.clone().into(), Existing::Keep).await?,
                (_, Some(_)) => store.write(path, other.clone().into(), Existing::Replace).await?,
                _ if self.add_spare(store, path, other).await? => {}
                _ => continue,
            }
            tracing::warn!(%path, archive = store.name, "an object has been copied from the other archive");
            writes += 1;
        }
        Ok((size, writes))
    }

    /// False if a spare name has these bytes already.
    async fn add_spare(&self, store: &Store, path: &Path, bytes: &Bytes) -> Result<bool, ArchiveError> {
        let damaged = || ArchiveError::DamagedObject(path.to_string());
        let name = path.as_ref().split_once("/shards/").ok_or_else(damaged)?.1;
        let name =
            name.strip_prefix("spare-").and_then(|rest| rest.split_once('/')).map_or(name, |(_, name)| name);
        for name in object_names(name) {
            let spare = self.object(&name);
            match optional(store.read_whole(&spare).await)? {
                None => {
                    return store.write(&spare, bytes.clone().into(), Existing::Keep).await.map(|()| true);
                }
                Some(found) if found == bytes => return Ok(false),
                Some(_) => {}
            }
        }
        Err(damaged())
    }
}

/// How far one pass over everything but the records has come.
#[derive(Default)]
pub struct ObjectScrub {
    /// A place in [`SCRUBBED`].
    folder: usize,
    after: Path,
    queue: BTreeSet<Path>,
}

impl ObjectScrub {
    /// Mends each archive's copy of the next object from the other's, and gives its size and the number of writes.
    /// `None` at the end of the pass. An object that fails is passed over.
    pub async fn step(&mut self, archive: &Archive) -> Result<Option<(u64, u64)>, ArchiveError> {
        loop {
            if let Some(path) = self.queue.pop_first() {
                self.after = path;
                return archive.scrub_object(&self.after).await.map(Some);
            }
            let Some(folder) = SCRUBBED.get(self.folder) else { return Ok(None) };
            let folder = archive.folder.clone().join(*folder);
            let pages = archive.on_each(|store| store.page(&folder, &self.after, PAGE)).await?;
            self.queue = BTreeSet::from_iter(pages.into_iter().flatten()).into_iter().take(PAGE).collect();
            if self.queue.is_empty() {
                *self = Self { folder: self.folder + 1, ..Self::default() };
            }
        }
    }
}
