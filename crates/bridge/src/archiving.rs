//! An attester that follows the network signs only slots that its archive has, so that a restore can reach them.

use crate::{Attester, Result, history::Sealed};
use flotilla_exports::Horizon;
use flotilla_protocol::{RecordHash, Shard, Slot};
use parking_lot::Mutex;
use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

pub struct Archiving {
    horizon: Horizon,
    shards: Vec<Shard>,
    /// The archive has every record up to this block's, from a checkpoint's or from snapshots of all shards.
    reached: Mutex<Option<Slot>>,
    /// The blocks from the last gap up to those snapshots, which no restore can stop at.
    passed: Mutex<Range<Slot>>,
    /// No restore is coming then, and users can escape from a follower. So all final payments may count.
    pub(crate) is_near_freeze: AtomicBool,
}

impl Archiving {
    pub fn new(horizon: Horizon, shards: Vec<Shard>) -> Self {
        Self {
            horizon,
            shards,
            reached: Mutex::default(),
            passed: Mutex::default(),
            is_near_freeze: AtomicBool::default(),
        }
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
        let has = |number: Slot| -> Result<bool> {
            let hash = archiving.horizon.hash_of(first.nearest_slot(number))?;
            Ok(hash.is_some() && number <= newest.slot && hash == Some(self.history.slot(number)?.hash))
        };
        while *reached < newest.slot {
            let next = *reached + 1;
            if has(next)? {
                *reached = next;
                continue;
            }
            // An archive that has replaced a lost one has a gap for good.
            let restart = archiving.horizon.restart_after(first.nearest_slot(next), &archiving.shards)?;
            let Some(needed) = restart else { return self.history.slot(*reached) };
            for slot in needed.clone().rev() {
                if !has(first.number(slot))? {
                    return self.history.slot(*reached);
                }
            }
            *reached = first.number(*needed.end());
            *archiving.passed.lock() = next..*reached;
        }
        Ok(newest)
    }

    pub(crate) fn may_sign(&self, slot: Slot) -> Result<bool> {
        Ok(slot <= self.signable()?.slot && !self.archiving.iter().any(|it| it.passed.lock().contains(&slot)))
    }

    /// The newest that it can ever sign, while no node runs.
    pub(crate) fn furthest(&self) -> Result<(Slot, RecordHash)> {
        match self.archiving {
            Some(_) => self.signable().map(|newest| (newest.slot, newest.hash)),
            None => self.history.furthest(),
        }
    }
}
