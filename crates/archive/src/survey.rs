//! Finding out what the archives hold. Each of these needs every archive, since either may have what the other lacks.

use crate::{ARCHIVE_AHEAD, Archive, ArchiveError, error::optional, store::Store};
use flotilla_protocol::{RecordHash, Slot};
use futures::future::try_join_all;
use object_store::path::Path;
use std::collections::BTreeSet;

impl Archive {
    /// The hash of a slot's record, if an archive has one.
    pub async fn hash_of(&self, slot: Slot) -> Result<Option<RecordHash>, ArchiveError> {
        let (mut hash, mut damage) = (None, None);
        for index in self.on_each(|store| async move { Ok(self.stored(store, slot).index().await) }).await? {
            match index.map(|(info, _)| info.header.hash()) {
                Ok(found) if *hash.get_or_insert(found) != found => return Err(ArchiveError::Diverged(slot)),
                Ok(_) | Err(ArchiveError::NotFound(_)) => {}
                Err(error) if error.needs_mending() => damage = Some(error),
                Err(error) => return Err(error),
            }
        }
        damage.filter(|_| hash.is_none()).map_or(Ok(hash), Err)
    }

    /// A later slot that an archive has, if there is any.
    pub async fn later_than(&self, slot: Slot) -> Result<Option<Slot>, ArchiveError> {
        let found =
            self.on_each(|store| async move { Ok(self.later_in(store, slot).await.transpose()) }).await?;
        // One archive's record counts, though the other is out of reach.
        found.into_iter().flatten().min_by_key(Result::is_err).transpose()
    }

    async fn later_in(&self, store: &Store, slot: Slot) -> Result<Option<Slot>, ArchiveError> {
        store.check_id().await?;
        let reach = ARCHIVE_AHEAD as u64;
        let find = |slot| async move { optional(store.size(&self.path(slot)).await.map(|_| slot)) };
        let near = try_join_all((slot.saturating_sub(reach) + 1..=slot + reach).map(find)).await?;
        if let Some(near) = near.into_iter().flatten().max() {
            return Ok(Some(near).filter(|near| *near > slot));
        }
        // The archive is far behind, or its older records have been moved off. Only a listing, which is slower, can tell.
        self.first_from(store, slot + 1).await
    }

    /// Fails if another network has a folder here.
    pub async fn check_unshared(&self) -> Result<(), ArchiveError> {
        let root = Path::default();
        let mut folders =
            self.on_each(|store| store.list(&root)).await?.into_iter().flat_map(|root| root.folders);
        let other = folders.find(|name| name != self.folder.as_ref() && name.parse::<RecordHash>().is_ok());
        other.map_or(Ok(()), |folder| Err(ArchiveError::OtherNetwork(folder)))
    }

    pub(crate) async fn names_in(&self, folder: &Path) -> Result<BTreeSet<String>, ArchiveError> {
        Ok(self
            .on_each(|store| store.list(folder))
            .await?
            .into_iter()
            .flat_map(|found| found.objects)
            .collect())
    }
}
