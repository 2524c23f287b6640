//! One archive, as named bytes. Every call has a limit in time, and fails unless the archive has its id.

mod bucket;
pub mod directory;
mod mounts;
mod threads;

use crate::{ArchiveError, BULK_TIMEOUT, Location, S3Keys, location::Place};
use bucket::Bucket;
use bytes::Bytes;
use directory::Directory;
use flotilla_protocol::codec;
use object_store::{ObjectStore, PutPayload, path::Path};
use serde::de::DeserializeOwned;
use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

pub const ID_OBJECT: &str = "id";
/// A call may take this long, and a second more for each [`LEAST_RATE`] bytes.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const LEAST_RATE: u64 = 32 << 10;

pub struct Store {
    /// Its URL, less the id.
    pub name: String,
    kind: Kind,
}

enum Kind {
    Directory(Directory),
    Bucket(Bucket),
}

/// What an archive's [`ID_OBJECT`] must hold.
#[derive(Clone)]
struct Identity {
    name: String,
    id: Option<String>,
    is_required: bool,
}

impl Identity {
    fn check(&self, found: Option<String>) -> Result<(), ArchiveError> {
        let matches = !self.is_required || found.is_some() && found == self.id;
        matches.then_some(()).ok_or_else(|| ArchiveError::WrongId(self.name.clone()))
    }
}

fn id_in(object: &[u8]) -> String {
    String::from_utf8_lossy(object).trim().into()
}

/// What a write does if its object exists.
#[derive(Clone, Copy, PartialEq)]
pub enum Existing {
    Keep,
    Replace,
    /// For one that cannot be read, and so cannot be copied first. In a directory it stays as
    /// `<name>#unreadable-<inode>`. A bucket refuses unless it was written with the same bytes.
    Displace,
}

/// The names directly in a folder.
#[derive(Default)]
pub struct Entries {
    pub objects: Vec<String>,
    pub folders: Vec<String>,
}

fn time_for(bytes: u64) -> Duration {
    (CALL_TIMEOUT + Duration::from_secs(bytes / LEAST_RATE)).min(BULK_TIMEOUT)
}

/// Makes the same call on either kind of store, within a limit.
macro_rules! call {
    ($store:expr, $limit:expr, $method:ident($($argument:expr),*)) => {{
        let limit = $limit;
        let call = async {
            match &$store.kind {
                Kind::Directory(directory) => directory.$method($($argument),*).await,
                Kind::Bucket(bucket) => bucket.$method($($argument),*).await,
            }
        };
        tokio::time::timeout(limit, call).await.unwrap_or(Err(ArchiveError::Silent))
    }};
}

impl Store {
    pub fn open(location: &Location, keys: Option<&S3Keys>) -> Result<Self, ArchiveError> {
        Self::open_as(location, keys, true)
    }

    pub fn open_without_id(location: &Location, keys: Option<&S3Keys>) -> Result<Self, ArchiveError> {
        Self::open_as(location, keys, false)
    }

    fn open_as(location: &Location, keys: Option<&S3Keys>, is_required: bool) -> Result<Self, ArchiveError> {
        let identity = Identity { name: location.name.clone(), id: location.id.clone(), is_required };
        let kind = match &location.place {
            Place::Directory(path) => Kind::Directory(Directory::new(path.clone(), identity)),
            Place::Bucket(address) => {
                Kind::Bucket(Bucket::connect(address, keys.ok_or(ArchiveError::Credentials)?, identity)?)
            }
        };
        Ok(Self { name: location.name.clone(), kind })
    }

    pub fn in_process(store: Arc<dyn ObjectStore>, root: Path) -> Self {
        Self { name: store.to_string(), kind: Kind::Bucket(Bucket::in_process(store, root)) }
    }

    pub fn is_directory(&self) -> bool {
        matches!(self.kind, Kind::Directory(_))
    }

    /// Stores this id unless there is one, and gives the one that is stored.
    pub async fn init(&self, id: String) -> Result<String, ArchiveError> {
        call!(self, CALL_TIMEOUT, init(id))
    }

    pub async fn check_id(&self) -> Result<(), ArchiveError> {
        call!(self, CALL_TIMEOUT, check_id())
    }

    pub async fn size(&self, path: &Path) -> Result<u64, ArchiveError> {
        call!(self, CALL_TIMEOUT, size(path))
    }

    /// A range that passes the object's end comes back short.
    pub async fn read(&self, path: &Path, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let limit = match self.kind {
            Kind::Directory(_) => time_for(range.end - range.start),
            // Its client ends a read that makes no progress.
            Kind::Bucket(_) => BULK_TIMEOUT,
        };
        call!(self, limit, read(path, range))
    }

    pub async fn read_whole(&self, path: &Path) -> Result<Bytes, ArchiveError> {
        self.read(path, 0..self.size(path).await?).await
    }

    /// For bytes that have passed a checksum, so a failure is no damage.
    pub fn decode_whole<T: DeserializeOwned>(&self, path: &Path, bytes: &[u8]) -> Result<T, ArchiveError> {
        let object = || format!("{path} in {}", self.name);
        codec::decode(bytes).map_err(|cause| ArchiveError::OtherFormat { object: object(), cause })
    }

    /// On success the object exists, durably. Readers see all of the old one or all of the new.
    pub async fn write(
        &self,
        path: &Path,
        bytes: PutPayload,
        existing: Existing,
    ) -> Result<(), ArchiveError> {
        call!(self, time_for(bytes.content_length() as u64), write(path, bytes, existing)).map_err(|error| {
            match error {
                ArchiveError::Directory(cause) => {
                    ArchiveError::Unwritable { archive: self.name.clone(), cause }
                }
                other => other,
            }
        })
    }

    /// Gives the object that has these bytes a second name, unless that is taken. In a directory it takes no room.
    pub async fn duplicate(&self, path: &Path, second: &Path, bytes: Bytes) -> Result<(), ArchiveError> {
        let Kind::Directory(directory) = &self.kind else {
            return self.write(second, bytes.into(), Existing::Keep).await;
        };
        tokio::time::timeout(CALL_TIMEOUT, directory.link(path, second))
            .await
            .or(Err(ArchiveError::Silent))?
    }

    pub async fn delete(&self, path: &Path) -> Result<(), ArchiveError> {
        call!(self, CALL_TIMEOUT, delete(path))
    }

    pub async fn list(&self, folder: &Path) -> Result<Entries, ArchiveError> {
        call!(self, BULK_TIMEOUT, list(folder))
    }

    /// The first `count` objects after `after`, at any depth in a folder.
    pub async fn page(
        &self,
        folder: &Path,
        after: &Path,
        count: usize,
    ) -> Result<BTreeSet<Path>, ArchiveError> {
        call!(self, BULK_TIMEOUT, page(folder, after, count))
    }
}
