//! What the runs of `flotilla restore` on different machines leave for each other, under `<genesis hash>/salvage/`.

use crate::{Archive, ArchiveError, hash_name, store::Existing};
use bytes::Bytes;
use flotilla_protocol::codec;
use object_store::path::Path;
use serde::{Serialize, de::DeserializeOwned};

impl Archive {
    fn salvage(&self, folder: &str) -> Path {
        self.folder.clone().join("salvage").join(folder)
    }

    /// Adds the object `<number>-<hash>` to a folder, and gives that name.
    pub async fn leave(
        &self,
        folder: &str,
        number: u64,
        value: &impl Serialize,
    ) -> Result<String, ArchiveError> {
        let bytes = Bytes::from(codec::encode(value));
        let name = format!("{number:012}-{}", hash_name(&bytes).await?);
        let path = self.salvage(folder).join(&*name);
        self.on_each(|store| store.write(&path, bytes.clone().into(), Existing::Keep)).await.map(|_| name)
    }

    /// The number and name of each object in a folder of any archive, in order.
    pub async fn left(&self, folder: &str) -> Result<Vec<(u64, String)>, ArchiveError> {
        let names = self.names_in(&self.salvage(folder)).await?.into_iter();
        let mut left =
            Vec::from_iter(names.filter_map(|name| Some((name.split_once('-')?.0.parse().ok()?, name))));
        left.sort();
        Ok(left)
    }

    pub async fn take<T: DeserializeOwned>(&self, folder: &str, name: &str) -> Result<T, ArchiveError> {
        let path = &self.salvage(folder).join(name);
        self.on_any(|store| async move {
            let bytes = store.read_whole(path).await?;
            if !name.ends_with(&hash_name(&bytes).await?) {
                return Err(ArchiveError::DamagedSalvage(path.to_string()));
            }
            store.decode_whole(path, &bytes)
        })
        .await
    }
}
