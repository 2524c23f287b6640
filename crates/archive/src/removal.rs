//! What pruning does to chain nodes' objects.
//!
//! An object is named by its contents, so a writer may count on one that it finds there. It is therefore *retired*
//! before it is deleted: readers still find it, and writers do not.

use crate::{
    Archive, ArchiveError,
    error::optional,
    store::{Existing, Store},
};
use object_store::path::Path;
use std::collections::BTreeSet;

/// Of an object or a folder.
pub fn retired_name(name: &str) -> String {
    format!("spare-retired/{name}")
}

impl Archive {
    fn claims(&self) -> Path {
        self.folder.clone().join("pruning")
    }

    /// Fails if another runner has a claim. Each writes its own before it looks, so of two at least one sees the other.
    ///
    /// A claim never expires, since a runner that has only paused would go on deleting.
    pub async fn claim_pruning(&self, runner: &str) -> Result<(), ArchiveError> {
        let (folder, own) = (self.claims(), self.claims().join(runner));
        // An empty file fits on a full disk. In a bucket it would look like a folder's marker.
        let text = |store: &Store| if store.is_directory() { String::new() } else { runner.to_owned() };
        self.on_each(|store| store.write(&own, text(store).into(), Existing::Keep)).await?;
        let lists = self.on_each(|store| store.list(&folder)).await?;
        match lists.into_iter().flat_map(|found| found.objects).find(|name| name != runner) {
            Some(other) => Err(ArchiveError::BeingPruned(folder.join(other).to_string())),
            None => Ok(()),
        }
    }

    pub async fn release_pruning(&self, runner: &str) -> Result<(), ArchiveError> {
        let own = &self.claims().join(runner);
        self.on_each(|store| async move { optional(store.delete(own).await) }).await.map(drop)
    }

    /// The objects and folders directly in a folder. Every archive must answer.
    pub async fn all_in(&self, folder: &str) -> Result<BTreeSet<String>, ArchiveError> {
        let folder = self.object(folder);
        let lists = self.on_each(|store| store.list(&folder)).await?;
        Ok(lists.into_iter().flat_map(|found| [found.objects, found.folders]).flatten().collect())
    }

    /// It stays in an archive whose disk cannot read it, or which has other bytes under its retired name.
    pub async fn retire_object(&self, name: &str) -> Result<(), ArchiveError> {
        let (path, retired) = (&self.object(name), &self.object(&retired_name(name)));
        let moves = self.on_each(|store| async move {
            let bytes = match store.read_whole(path).await {
                Err(error) if error.needs_mending() => return Ok(()),
                bytes => bytes?,
            };
            store.duplicate(path, retired, bytes.clone()).await?;
            if store.read_whole(retired).await? == bytes {
                optional(store.delete(path).await)?;
            }
            Ok(())
        });
        moves.await.map(drop)
    }

    pub async fn delete_object(&self, name: &str) -> Result<(), ArchiveError> {
        let path = &self.object(name);
        self.on_each(|store| async move { optional(store.delete(path).await) }).await.map(drop)
    }
}
