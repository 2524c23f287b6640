//! How far a reader that waits for the archive can still get, once no node runs. Exports do not show that, since a
//! publisher may yet store one.

use crate::Result;
use flotilla_archive::Archive;
use flotilla_protocol::{RecordHash, RecordHeader, Slot};
use std::sync::Arc;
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

    /// The newest archived record, or this one if none is later. `None` unless a few headers lead from this one to it.
    pub fn after(&self, mut last: Arc<RecordHeader>) -> Result<Option<Arc<RecordHeader>>> {
        self.runtime.block_on(async {
            'archives: for archive in &self.archives {
                for _ in 0..MOST_SLOTS {
                    match archive.info(last.slot() + 1).await {
                        Ok(next) if next.header.extends(&last) => last = next.header,
                        Err(error) if !error.is_not_found() => return Err(error.into()),
                        Err(_) if archive.later_than(last.slot()).await?.is_none() => continue 'archives,
                        _ => break,
                    }
                }
                return Ok(None);
            }
            Ok(Some(last))
        })
    }
}
