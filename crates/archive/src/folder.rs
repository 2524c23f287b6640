//! Named bytes at an archive's kind of URL, which belong to no network and need no id.
//!
//! So an absence here may be a mount that is missing. It suits objects that their readers know by hash.

use crate::{
    Archive, ArchiveError, Entries, Location, S3Keys,
    store::{Existing, Store},
};
use bytes::Bytes;
use std::{ops::Range, sync::Arc};

pub struct Folder(Arc<Store>);

impl Archive {
    /// The top of each archive. These do need their ids.
    pub fn roots(&self) -> Vec<Folder> {
        self.stores.iter().cloned().map(Folder).collect()
    }
}

impl Folder {
    /// Contacts nothing.
    pub fn open(url: &str, keys: Option<S3Keys>) -> Result<Self, ArchiveError> {
        Store::open_without_id(&Location::parse(url)?, keys.as_ref()).map(|store| Self(store.into()))
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub async fn get(&self, name: &str) -> Result<Bytes, ArchiveError> {
        self.0.read_whole(&name.into()).await
    }

    /// A range that passes the object's end comes back short.
    pub async fn read(&self, name: &str, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        self.0.read(&name.into(), range).await
    }

    /// `None` only if the store says that it has none.
    pub async fn find(&self, name: &str) -> Result<Option<Bytes>, ArchiveError> {
        crate::error::optional(self.get(name).await)
    }

    /// It durably takes the place of any object with that name.
    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        self.0.write(&name.into(), bytes.into(), Existing::Replace).await
    }

    pub async fn delete(&self, name: &str) -> Result<(), ArchiveError> {
        self.0.delete(&name.into()).await
    }

    pub async fn list(&self, folder: &str) -> Result<Entries, ArchiveError> {
        self.0.list(&folder.into()).await
    }
}
