//! What chain nodes keep in the archive, under `<genesis hash>/shards/`. The log does not look inside these objects.

use super::{Archive, ArchiveError};
use bytes::Bytes;
use object_store::{GetOptions, path::Path};
use std::{iter, ops::Range};

const SPARE_NAMES: usize = 2;

/// Where an object may be, in order.
pub fn object_names(name: &str) -> impl Iterator<Item = String> {
    iter::once(name.into()).chain((1..=SPARE_NAMES).map(move |spare| format!("spare-{spare}/{name}")))
}

impl Archive {
    /// Each piece of the name is escaped, so none leads out of the folder.
    fn object(&self, name: &str) -> Path {
        name.split('/').fold(self.prefix.clone().join("shards"), Path::join)
    }

    /// An object that exists stays as it is.
    pub async fn put_object(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        self.check_mounted().await?;
        let (archive, path) = (self.clone(), self.object(name));
        self.run(async move { archive.create(&path, bytes.into()).await.map(drop) }).await
    }

    pub async fn get_object(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Bytes>, ArchiveError> {
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let (store, path) = (self.store.clone(), self.object(name));
        match self.in_turn(async move { store.get_opts(&path, options).await?.bytes().await }).await? {
            Err(object_store::Error::NotFound { .. }) => self.check_directory().await.map(|()| None),
            found => Ok(Some(found?)),
        }
    }

    /// The object under this name or a spare one, if `is_whole` accepts it.
    pub async fn whole_object(
        &self,
        name: &str,
        is_whole: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Bytes>, ArchiveError> {
        for name in object_names(name) {
            if let found @ Some(_) = self.get_object(&name, None).await?.filter(|bytes| is_whole(bytes)) {
                return Ok(found);
            }
        }
        Ok(None)
    }

    pub async fn list_objects(&self, folder: &str) -> Result<Vec<String>, ArchiveError> {
        self.check_directory().await?;
        let listed =
            self.unless_replaced(self.store.list_with_delimiter(Some(&self.object(folder)))).await??.objects;
        Ok(listed.iter().filter_map(|object| Some(object.location.filename()?.into())).collect())
    }
}
