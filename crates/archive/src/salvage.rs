//! What the runs of `flotilla restore` on different machines leave for each other, under `<genesis hash>/salvage/`.

use super::{Archive, ArchiveError};
use flotilla_protocol::codec;
use object_store::{ObjectStoreExt, path::Path};
use serde::{Serialize, de::DeserializeOwned};

impl Archive {
    fn salvage(&self, folder: &str) -> Path {
        self.prefix.clone().join("salvage").join(folder)
    }

    /// Adds the object `<number>-<hash>` to a folder, and gives that name.
    pub async fn leave(
        &self,
        folder: &str,
        number: u64,
        value: &impl Serialize,
    ) -> Result<String, ArchiveError> {
        self.make_folder().await?;
        let bytes = codec::encode(value);
        let name = format!("{number:012}-{:x}", codec::hash_bytes(&bytes));
        self.create(&self.salvage(folder).join(&*name), bytes.into()).await.map(|_| name)
    }

    /// The number and name of each object in a folder, in order.
    pub async fn left(&self, folder: &str) -> Result<Vec<(u64, String)>, ArchiveError> {
        self.check_directory().await?;
        let objects = self.store.list_with_delimiter(Some(&self.salvage(folder))).await?.objects;
        let names = objects.iter().filter_map(|object| object.location.filename());
        let mut left = Vec::from_iter(
            names.filter_map(|name| Some((name.split_once('-')?.0.parse().ok()?, name.into()))),
        );
        left.sort();
        Ok(left)
    }

    pub async fn take<T: DeserializeOwned>(&self, folder: &str, name: &str) -> Result<T, ArchiveError> {
        let path = self.salvage(folder).join(name);
        let bytes = self.bulk_reader.get(&path).await?.bytes().await?;
        let is_whole = name.ends_with(&format!("{:x}", codec::hash_bytes(&bytes)));
        codec::decode(&bytes)
            .ok()
            .filter(|_| is_whole)
            .ok_or_else(|| ArchiveError::DamagedSalvage(path.to_string()))
    }
}
