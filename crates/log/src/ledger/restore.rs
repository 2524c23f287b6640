//! The ledger of a log that `flotilla restore` has rebuilt.

use super::{Applied, Effects, Ledger, Listing, Outcome, Sealed};
use flotilla_protocol::{Branch, Lease, Placement, Slot, SlotEnv, Tip, codec};

/// A restore cannot know how far the lost log's epochs and indexes had come. So it starts each from its newest slot
/// times this, which is past all that an earlier start can have reached. It also leaves each log this many Raft terms.
pub(crate) const RESTORE_STRIDE: u64 = 1 << 24;

impl Ledger {
    /// This genesis ledger, moved on to where `newest` is final, `unfinal` are sealed on top of it, and nobody holds
    /// the lease. It depends on the arguments alone, so machines that restore apart agree.
    pub(crate) fn restored(
        self,
        archived: Slot,
        newest: Listing,
        unfinal: Vec<Listing>,
        placement: Placement,
    ) -> Self {
        let finalized = newest.info.header.slot();
        let last = &unfinal.last().unwrap_or(&newest).info.header;
        let fresh = last.slot() * RESTORE_STRIDE;
        let tip = Tip::open(last.child(fresh, last.env.timestamp), self.params.chains);
        let seal = |listing: Listing| Sealed {
            listing: listing.clone(),
            ..Sealed::new(listing.info.header, Vec::new())
        };
        Self {
            tip,
            sealed: [newest].into_iter().chain(unfinal).map(seal).collect(),
            lease: Lease { epoch: fresh, holder: None },
            verified: finalized,
            finalized,
            archived,
            index: fresh,
            changed: fresh,
            placement: Some(placement.into()),
            ..self
        }
    }

    /// Whether it is as a restore left it. Another restore may have left the same, so nobody may see its open slot yet.
    pub fn awaits_branch(&self) -> bool {
        let fresh = self.sealed_slot() * RESTORE_STRIDE;
        fresh > 0 && self.lease == Lease { epoch: fresh, holder: None } && self.tip.env().branch == fresh
    }

    pub(super) fn begin_branch(&mut self, least: Branch, offset: u32, out: &mut Effects) -> Outcome {
        if self.awaits_branch() {
            let open = self.tip.env();
            let known =
                self.sealed.iter().map(|sealed| sealed.header().env.branch).fold(open.branch, Branch::max);
            let branch = known.max(least) + 1 + Branch::from(offset);
            self.tip = Tip::open(SlotEnv { branch, ..open.clone() }, self.params.chains);
            // Every change of the tip has a notice, by which followers' cursors are checked.
            self.set_lease(self.lease.clone(), out);
        }
        Ok(Applied::Done)
    }

    /// The Raft term in which a log begins with this ledger. Voters that began with different ones can tell by that.
    pub(crate) fn first_term(&self) -> u64 {
        if self.sealed_slot() == 0 {
            return 0;
        }
        let digest = codec::hash_bytes(&self.encode());
        (1 + u64::from(u32::from_be_bytes([digest[0], digest[1], digest[2], digest[3]]))) * RESTORE_STRIDE
    }
}
