//! How far a reader that waits for the archive can still get, once no node runs. Exports do not show that, since a
//! publisher may yet store one.

use crate::Result;
use flotilla_archive::Archive;
use flotilla_chain::{snapshot_belongs_to, snapshot_folder, snapshot_slots, snapshot_sources};
use flotilla_protocol::{RecordHash, RecordHeader, Shard, Slot};
use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};
use tokio::runtime::Handle;

const MOST_SLOTS: usize = 256;

pub struct Horizon {
    /// The one that is read, and then any from which that may yet be given records.
    pub archives: Vec<Archive>,
    pub runtime: Handle,
}

impl Horizon {
    /// That of the first archive's record, if it has one.
    pub fn hash_of(&self, slot: Slot) -> Result<Option<RecordHash>> {
        match self.runtime.block_on(self.archives[0].info(slot)) {
            Err(error) if error.is_not_found() => Ok(None),
            info => Ok(Some(info?.header.hash())),
        }
    }

    /// If the first archive has a snapshot of each shard after a missing record: the records that a restore from those needs.
    pub fn restart_after(&self, missing: Slot, shards: &[Shard]) -> Result<Option<RangeInclusive<Slot>>> {
        self.runtime.block_on(async {
            let (archive, mut first, mut last) = (&self.archives[0], Slot::MAX, missing);
            for shard in shards {
                let Some((slot, indexed)) = newest_snapshot(archive, *shard, missing).await? else {
                    return Ok(None);
                };
                (first, last) = (first.min(indexed), last.max(slot));
            }
            Ok(Some(first..=last).filter(|needed| !needed.is_empty()))
        })
    }

    /// The newest archived record, or this one if none is later. `None` unless a few headers lead from this one to it.
    pub fn after(&self, mut last: Arc<RecordHeader>) -> Result<Option<Arc<RecordHeader>>> {
        self.runtime.block_on(async {
            'archives: for archive in &self.archives {
                for _ in 0..MOST_SLOTS {
                    match archive.info(last.slot() + 1).await {
                        Ok(next) if next.header.extends(&last) => last = next.header,
                        Err(error) if !error.is_not_found() => return Err(error.into()),
                        // Only a listing sees across a long gap.
                        Err(_) if archive.newest_slot().await? <= last.slot() => continue 'archives,
                        _ => break,
                    }
                }
                return Ok(None);
            }
            Ok(Some(last))
        })
    }
}

/// Its slot and the last of its index, which are both later than `after`.
async fn newest_snapshot(archive: &Archive, shard: Shard, after: Slot) -> Result<Option<(Slot, Slot)>> {
    for source in snapshot_sources(shard) {
        let names = archive.list_objects(&snapshot_folder(source)).await?;
        let dated = BTreeSet::from_iter(names.iter().filter_map(|name| Some((snapshot_slots(name)?, name))));
        for ((slot, indexed), name) in dated.into_iter().rev().filter(|((_, indexed), _)| *indexed > after) {
            let is_own = match archive.info(slot).await {
                Err(error) if error.is_not_found() => false,
                info => snapshot_belongs_to(name, &info?.header),
            };
            if is_own {
                return Ok(Some((slot, indexed)));
            }
        }
    }
    Ok(None)
}
