//! The ledger of a log that is rebuilt from its archive.

use super::{Ledger, Sealed, SlotInfo};
use flotilla_protocol::{Lease, Slot, Tip};

/// A restore cannot know how far the lost log's epochs, branches, indexes and Raft terms had come. So it starts
/// each from its newest slot times this, which is past all that an earlier start can have reached. The result
/// depends on the archive alone, so machines that restore apart agree.
pub(crate) const RESTORE_STRIDE: u64 = 1 << 24;

impl Ledger {
    /// This genesis ledger, moved on to where `newest` is final and archived and nobody holds the lease. The open
    /// slot is on a new branch, so its blocks do not share their hashes with lost ones.
    pub(crate) fn restored(self, newest: SlotInfo) -> Self {
        let slot: Slot = newest.header.slot();
        let fresh = slot * RESTORE_STRIDE;
        let tip = Tip::open(newest.header.child(fresh, newest.header.env.timestamp), self.params.chains);
        let mut sealed = Sealed::new(newest.header.clone(), Vec::new());
        sealed.listing.info = newest;
        Self {
            tip,
            sealed: [sealed].into(),
            lease: Lease { epoch: fresh, holder: None },
            verified: slot,
            finalized: slot,
            archived: slot,
            index: fresh,
            changed: fresh,
            ..self
        }
    }
}
