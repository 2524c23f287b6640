//! Which slots the archives have objects for. A year has 12 million, and a bucket lists a thousand at a time.

use crate::{Archive, ArchiveError, store::Store};
use flotilla_protocol::Slot;
use futures::future::try_join_all;
use std::{collections::BTreeSet, ops::Range};

type Result<T> = std::result::Result<T, ArchiveError>;

const PAGE: usize = 1000;
/// One page has so many slots, and shows the next.
const RANGE_SLOTS: Slot = PAGE as Slot - 1;
const RANGES_AT_ONCE: Slot = 64;

fn slot_of(name: &str) -> Option<Slot> {
    name.strip_suffix(".record")?.parse().ok()
}

impl Archive {
    /// Every slot that has an object.
    pub async fn slots(&self) -> Result<BTreeSet<Slot>> {
        Ok(self.on_each(|store| self.slots_in(store)).await?.into_iter().flatten().collect())
    }

    /// The last of those, or 0.
    pub async fn newest_slot(&self) -> Result<Slot> {
        Ok(self.on_each(|store| self.newest_in(store)).await?.into_iter().max().unwrap_or(0))
    }

    async fn slots_in(&self, store: &Store) -> Result<Vec<Slot>> {
        // Each page of a directory would read all of it.
        if store.is_directory() {
            return Ok(store.list(&self.folder).await?.objects.iter().filter_map(|it| slot_of(it)).collect());
        }
        let (mut slots, mut next, mut count) = (Vec::new(), Some(0), 1);
        while let Some(first) = next {
            let start = |place: Slot| (place * RANGE_SLOTS).saturating_add(first);
            let ranges = (0..count).map(|place| self.list_range(store, start(place)..start(place + 1)));
            for (within, following) in try_join_all(ranges).await? {
                slots.extend(within);
                next = following.filter(|slot| *slot > first);
            }
            count = RANGES_AT_ONCE.min(2 * count);
        }
        Ok(slots)
    }

    async fn newest_in(&self, store: &Store) -> Result<Slot> {
        if store.is_directory() {
            return Ok(self.slots_in(store).await?.into_iter().max().unwrap_or(0));
        }
        let (mut newest, mut end): (Slot, _) = (0, Slot::MAX);
        while end.saturating_sub(newest) > 1 {
            let probe = newest.midpoint(end).min(newest.saturating_mul(2).saturating_add(1));
            let (within, following) =
                self.list_range(store, probe..probe.saturating_add(RANGE_SLOTS)).await?;
            match (within.last(), following) {
                (_, Some(slot)) => newest = slot,
                (Some(&last), None) => return Ok(last),
                (None, None) => end = probe,
            }
        }
        Ok(newest)
    }

    pub(crate) async fn first_from(&self, store: &Store, slot: Slot) -> Result<Option<Slot>> {
        Ok(self.list_range(store, slot..slot).await?.1)
    }

    /// The slots in a range, and the first after it.
    async fn list_range(&self, store: &Store, range: Range<Slot>) -> Result<(Vec<Slot>, Option<Slot>)> {
        // The folders have names of letters, which sort after this.
        let (mut within, past_digits) = (Vec::new(), self.folder.clone().join(":"));
        let mut after = self.folder.clone().join(format!("{:012}", range.start));
        loop {
            let mut page = store.page(&self.folder, &after, PAGE).await?;
            let slots =
                page.iter().filter_map(|path| slot_of(path.filename()?).filter(|it| self.path(*it) == *path));
            for slot in slots.filter(|slot| *slot >= range.start) {
                if slot >= range.end {
                    return Ok((within, Some(slot)));
                }
                within.push(slot);
            }
            // Stranded records sort among the others, and may fill a page.
            match (page.len(), page.pop_last()) {
                (PAGE, Some(last)) if last < past_digits => after = last,
                _ => return Ok((within, None)),
            }
        }
    }
}
