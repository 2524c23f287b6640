//! Finding out what an archive holds.

use super::{ARCHIVE_AHEAD, Archive, ArchiveError};
use crate::ledger::SlotInfo;
use flotilla_protocol::{RecordHash, Slot};
use futures::{
    StreamExt, TryStreamExt,
    future::{ready, try_join_all},
    stream,
};
use object_store::{ObjectMeta, ObjectStoreExt};
use std::collections::BTreeSet;

const PARALLEL_READS: usize = 8;

/// All of a network's archive.
pub struct Survey {
    /// The first record that was read, and how many before it the archive lacks.
    pub first: Slot,
    pub missing: u64,
    /// The end of the records that follow each other from there.
    pub newest: SlotInfo,
    /// Later slots that have an object, in order. A missing record, or one of another history, cuts them off.
    pub stranded: Vec<Slot>,
}

fn slot_of(object: &ObjectMeta) -> Option<Slot> {
    object.location.filename()?.strip_suffix(".record")?.parse().ok()
}

impl Archive {
    /// The hash of a slot's record, if the archive has one.
    pub async fn hash_of(&self, slot: Slot) -> Result<Option<RecordHash>, ArchiveError> {
        self.check_directory().await?;
        match self.info(slot).await {
            Err(error) if error.is_not_found() => Ok(None),
            info => Ok(Some(info?.header.hash())),
        }
    }

    /// Those of these slots that have an object, in order.
    pub(in crate::server) async fn present(
        &self,
        slots: impl Iterator<Item = Slot>,
    ) -> Result<Vec<Slot>, ArchiveError> {
        self.check_directory().await?;
        let probe = |slot| async move {
            match self.store.head(&self.path(slot)).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(|_| Some(slot)),
            }
        };
        Ok(try_join_all(slots.map(probe)).await?.into_iter().flatten().collect())
    }

    /// A later slot that the archive has, if it has any.
    pub(in crate::server) async fn later_than(&self, slot: Slot) -> Result<Option<Slot>, ArchiveError> {
        let reach = ARCHIVE_AHEAD as u64;
        if let Some(&near) = self.present(slot.saturating_sub(reach) + 1..=slot + reach).await?.last() {
            return Ok(Some(near).filter(|near| *near > slot));
        }
        // The archive is far behind, or its older records have been moved off. Only a listing, which is slower, can tell.
        let objects = self.store.list_with_offset(Some(&self.prefix), &self.path(slot));
        let later = |object| ready(Ok(slot_of(&object).filter(|found| *found > slot)));
        Ok(objects.try_filter_map(later).try_next().await?)
    }

    /// Fails if another network has a folder here.
    pub(in crate::server) async fn check_unshared(&self) -> Result<(), ArchiveError> {
        self.check_directory().await?;
        let is_hash = |name: &str| name.parse::<RecordHash>().is_ok();
        let mut folders = self.store.list_with_delimiter(Some(&self.root)).await?.common_prefixes.into_iter();
        let other = folders.find(|folder| *folder != self.prefix && folder.filename().is_some_and(is_hash));
        other.map_or(Ok(()), |folder| Err(ArchiveError::OtherNetwork(folder.to_string())))
    }

    /// Reads the header of every record from slot `first` on and, if `whole`, checks its blocks. Without that slot's it
    /// starts at slot 1. Reports each slot, and the last to come.
    pub async fn survey(
        &self,
        first: Slot,
        whole: bool,
        progress: impl Fn(Slot, Slot),
    ) -> Result<Survey, ArchiveError> {
        self.check_directory().await?;
        let objects = self.store.list_with_delimiter(Some(&self.prefix)).await?.objects;
        let slots: BTreeSet<_> = objects.iter().filter_map(slot_of).collect();
        let first = if slots.contains(&first) { first } else { 1 };
        let missing = first - 1 - slots.range(1..first).count() as u64;
        let unbroken = (first..).take_while(|slot| slots.contains(slot)).last().unwrap_or(0);
        let read = |slot| async move {
            let info = self.info(slot).await?;
            if whole {
                self.check(slot, info.header.hash()).await?;
            }
            Ok::<_, ArchiveError>(info)
        };
        let mut records = stream::iter(first..=unbroken).map(read).buffered(PARALLEL_READS);
        let mut newest = None::<SlotInfo>;
        while let Some(info) = records.try_next().await? {
            let parent = info.header.env.parent;
            let follows = match &newest {
                Some(previous) => previous.header.hash() == parent,
                None => first > 1 || self.prefix.filename() == Some(&format!("{parent:x}")),
            };
            if !follows {
                break;
            }
            progress(info.header.slot(), unbroken);
            newest = Some(info);
        }
        let newest = newest.ok_or_else(|| ArchiveError::NoRecords(self.prefix.to_string()))?;
        Ok(Survey {
            first,
            missing,
            stranded: slots.range(newest.header.slot() + 1..).copied().collect(),
            newest,
        })
    }

    /// Renames a stranded record to `<slot>.stranded-<its bytes' hash>`, so that its slot can be written.
    pub async fn set_aside(&self, slot: Slot) -> Result<(), ArchiveError> {
        let bytes = self.store.get(&self.path(slot)).await?.bytes().await?;
        let name = format!("{slot:012}.stranded-{:x}", flotilla_protocol::codec::hash_bytes(&bytes));
        self.create(&self.prefix.clone().join(name), bytes.into()).await?;
        Ok(self.store.delete(&self.path(slot)).await?)
    }
}
