//! Finding out what an archive holds.

use super::{ARCHIVE_AHEAD, Archive, ArchiveError, BULK_BYTES, mount::LOOK_TIMEOUT};
use flotilla_protocol::{RecordHash, Slot, SlotInfo};
use futures::{
    StreamExt, TryStreamExt,
    future::{ready, try_join_all},
    stream,
};
use object_store::{ObjectMeta, ObjectStoreExt};
use std::{collections::BTreeSet, ops::RangeInclusive};
use tokio::time::timeout;

const PARALLEL_READS: usize = 8;
const PARALLEL_PROBES: usize = 16;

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

    /// Reads a slot's index, and the rest of a small record. Of a large one it reads only the last byte.
    async fn probe(&self, slot: Slot) -> Result<(), ArchiveError> {
        let (info, layout) = self.index(slot).await?;
        match layout.last() {
            Some((_, last)) if last.end > BULK_BYTES => {
                self.read_range(slot, last.end - 1..last.end).await.map(drop)
            }
            _ => self.read_blocks(&info, &layout, |_, _| ()).await,
        }
    }

    /// The slots whose probes fail, and why.
    pub async fn probe_all(&self, slots: Vec<Slot>) -> Result<Vec<(Slot, ArchiveError)>, ArchiveError> {
        self.check_directory().await?;
        let probe = |slot| async move {
            let outcome = timeout(LOOK_TIMEOUT, self.probe(slot)).await;
            Some((slot, outcome.unwrap_or(Err(ArchiveError::Silent)).err()?))
        };
        Ok(stream::iter(slots).map(probe).buffer_unordered(PARALLEL_PROBES).filter_map(ready).collect().await)
    }

    /// Reads all of a slot's object, and checks it against its own header.
    pub async fn check_whole(&self, slot: Slot) -> Result<SlotInfo, ArchiveError> {
        let info = self.info(slot).await?;
        self.check(slot, info.header.hash()).await.map(|()| info)
    }

    /// Those of these slots that have an object, in order.
    async fn present(&self, slots: impl Iterator<Item = Slot>) -> Result<Vec<Slot>, ArchiveError> {
        self.check_directory().await?;
        let probe = |slot| async move {
            match self.store.head(&self.path(slot)).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(|_| Some(slot)),
            }
        };
        Ok(self.unless_replaced(try_join_all(slots.map(probe))).await??.into_iter().flatten().collect())
    }

    /// A later slot that the archive has, if it has any.
    pub async fn later_than(&self, slot: Slot) -> Result<Option<Slot>, ArchiveError> {
        let reach = ARCHIVE_AHEAD as u64;
        if let Some(&near) = self.present(slot.saturating_sub(reach) + 1..=slot + reach).await?.last() {
            return Ok(Some(near).filter(|near| *near > slot));
        }
        // The archive is far behind, or its older records have been moved off. Only a listing, which is slower, can tell.
        let objects = self.store.list_with_offset(Some(&self.prefix), &self.path(slot));
        let later = |object| ready(Ok(slot_of(&object).filter(|found| *found > slot)));
        Ok(self.unless_replaced(objects.try_filter_map(later).try_next()).await??)
    }

    /// Fails if another network has a folder here.
    pub async fn check_unshared(&self) -> Result<(), ArchiveError> {
        self.check_directory().await?;
        let is_hash = |name: &str| name.parse::<RecordHash>().is_ok();
        let mut folders = self.store.list_with_delimiter(Some(&self.root)).await?.common_prefixes.into_iter();
        let other = folders.find(|folder| *folder != self.prefix && folder.filename().is_some_and(is_hash));
        other.map_or(Ok(()), |folder| Err(ArchiveError::OtherNetwork(folder.to_string())))
    }

    /// Every slot that has an object.
    pub async fn slots(&self) -> Result<BTreeSet<Slot>, ArchiveError> {
        self.check_directory().await?;
        Ok(self
            .store
            .list_with_delimiter(Some(&self.prefix))
            .await?
            .objects
            .iter()
            .filter_map(slot_of)
            .collect())
    }

    /// Checks all of each record in turn, and reports its slot. Gives the last of those that follow each other from
    /// the first, or from genesis.
    pub async fn survey(
        &self,
        slots: RangeInclusive<Slot>,
        progress: impl Fn(Slot),
    ) -> Result<Option<SlotInfo>, ArchiveError> {
        let mut records = stream::iter(slots).map(|slot| self.check_whole(slot)).buffered(PARALLEL_READS);
        let mut newest = None::<SlotInfo>;
        while let Some(info) = records.try_next().await? {
            let (slot, parent) = (info.header.slot(), info.header.env.parent);
            let follows = match &newest {
                Some(previous) => previous.header.hash() == parent,
                None => slot > 1 || self.prefix.filename() == Some(&format!("{parent:x}")),
            };
            if !follows {
                break;
            }
            progress(slot);
            newest = Some(info);
        }
        Ok(newest)
    }

    /// Renames a stranded or damaged record to `<slot>.stranded-<its bytes' hash>`, so that its slot can be written.
    pub async fn set_aside(&self, slot: Slot) -> Result<(), ArchiveError> {
        let bytes = self.bulk_reader.get(&self.path(slot)).await?.bytes().await?;
        let name = format!("{slot:012}.stranded-{:x}", flotilla_protocol::codec::hash_bytes(&bytes));
        self.create(&self.prefix.clone().join(name), bytes.into()).await?;
        Ok(self.store.delete(&self.path(slot)).await?)
    }
}
