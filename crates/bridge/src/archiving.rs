//! An attester that follows the network signs only slots that its archive has, so that a restore can reach them.

use crate::{Attester, Result, history::Sealed};
use flotilla_exports::Horizon;
use flotilla_protocol::{RecordHash, Slot};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub struct Archiving {
    horizon: Horizon,
    /// The archive has every record from a checkpoint's up to this block's.
    reached: Mutex<Option<Slot>>,
    /// No restore is coming then, and users can escape from a follower. So all final payments may count.
    pub(crate) is_near_freeze: AtomicBool,
}

impl Archiving {
    pub fn new(horizon: Horizon) -> Self {
        Self { horizon, reached: Mutex::default(), is_near_freeze: AtomicBool::default() }
    }
}

impl Attester {
    /// The newest slot that it may sign. It confirms later ones too, so an archive's outage causes no veto.
    pub(crate) fn signable(&self) -> Result<Sealed> {
        let newest = self.history.newest()?;
        let Some(archiving) = self.archiving.as_ref().filter(|it| !it.is_near_freeze.load(Relaxed)) else {
            return Ok(newest);
        };
        let (first, mut reached) = (self.params.first_block, archiving.reached.lock());
        // No restore gives that up, and older records may have been deleted.
        let checkpointed = || self.deployment.payable_checkpoint(self.deployment.ethereum.head()?);
        let start = reached.map_or_else(|| checkpointed().map(|(_, it)| it.slot.max(first.number(0))), Ok)?;
        let reached = reached.insert(start);
        while *reached < newest.slot {
            let next = *reached + 1;
            match archiving.horizon.hash_of(first.nearest_slot(next))? {
                Some(hash) if hash == self.history.slot(next)?.hash => *reached = next,
                _ => return self.history.slot(*reached),
            }
        }
        Ok(newest)
    }

    /// The newest that it can ever sign, while no node runs.
    pub(crate) fn furthest(&self) -> Result<(Slot, RecordHash)> {
        match self.archiving {
            Some(_) => self.signable().map(|newest| (newest.slot, newest.hash)),
            None => self.history.furthest(),
        }
    }
}
