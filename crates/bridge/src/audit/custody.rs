//! Making sure that the archive has the state which a checkpoint commits to, since an escape needs it.
//!
//! Each record is read back before its slot is verified. Snapshots come and go, so now and then the whole state is made
//! from the archive and held to the attester's own roots.

use super::notes::{Checked, Notes};
use crate::Result;
use flotilla_exports::{Horizon, Past, Tip};
use flotilla_protocol::Slot;

pub struct Custody {
    pub past: Past,
    pub horizon: Horizon,
    /// How many slots pass between checks.
    pub interval: u64,
}

impl Custody {
    /// Of a new store.
    pub(super) fn first_check(&self, start: Slot) -> Checked {
        Checked { slot: start, archive: (start == 0).then(|| self.past.archive().to_string()) }
    }

    /// The last slot that may be signed. A check can take hours, so it has a whole interval to pass.
    pub(super) fn limit(&self, checked: &Checked) -> Slot {
        checked.slot.saturating_add(self.interval.saturating_mul(2))
    }

    pub(super) fn check_if_due(&self, notes: &Notes, tip: &Tip) -> Result<()> {
        let (last, archive) = (notes.checked()?, Some(self.past.archive().to_string()));
        if last.archive == archive && tip.slot() - last.slot < self.interval {
            return Ok(());
        }
        self.past.check(tip.slot(), &tip.roots)?;
        tracing::info!("the archive has the whole state");
        let mut batch = notes.batch();
        batch.checked(&Checked { slot: tip.slot(), archive });
        batch.commit()
    }
}
