//! The ledger of a log that `flotilla restore` has rebuilt.

use super::{
    Applied, Effects, FrameRef, History, Ledger, Listing, Outcome, Sealed, Status,
    history::Lineage,
    reorg::{Cause, Recovery},
};
use flotilla_protocol::{Branch, Lease, Placement, RecordHeader, Reorg, Slot, SlotEnv, Tip, codec};
use std::sync::Arc;

/// A restore cannot know how far the lost log's epochs and indexes had come. So it starts each from its newest slot
/// times this, which is past all that an earlier start can have reached. It also leaves each log this many Raft terms.
pub const RESTORE_STRIDE: u64 = 1 << 24;

/// The newest slot that the last restore brought back, or 0. Clients may have been told that it is final.
pub fn restored_through(lease: &Lease) -> Slot {
    lease.epoch / RESTORE_STRIDE
}

impl Status {
    pub fn restored_through(&self) -> Slot {
        restored_through(&self.lease)
    }

    /// Whether the log was ever restored or vouched for. Reorgs alone do not take the branch this high.
    pub fn may_have_gone_back(&self) -> bool {
        self.branch >= RESTORE_STRIDE
    }
}

impl Ledger {
    /// What a reorg back to this record would redo, and the frames for that. `None` if no reorg could end there.
    pub fn owed_after(&self, record: &RecordHeader) -> Option<(Reorg, Vec<FrameRef>)> {
        self.held(record.slot())
            .filter(|held| held.hash == record.hash() && record.slot() >= self.finalized)?;
        let (mut forked, cause) = (self.clone(), Cause::Operator { first: Vec::new(), nonce: 0 });
        let reorg = Arc::unwrap_or_clone(forked.fork(record.slot(), cause, &mut Effects::default()));
        Some((reorg, forked.recovery.abandoned().to_vec()))
    }

    /// This genesis ledger, moved on to where `newest` is final, `unfinal` are sealed on top of it, and nobody holds
    /// the lease.
    pub fn restored(
        self,
        history: History,
        newest: Listing,
        unfinal: Vec<Listing>,
        owed: Option<(Reorg, Vec<FrameRef>)>,
        placement: Placement,
    ) -> Self {
        let finalized = newest.info.header.slot();
        let last = &unfinal.last().unwrap_or(&newest).info.header;
        let fresh = last.slot() * RESTORE_STRIDE;
        let SlotEnv { timestamp, rules, settings, .. } =
            *owed.as_ref().map_or(&last.env, |(reorg, _)| &reorg.open);
        let tip =
            Tip::open(last.child(fresh, timestamp).upgraded(rules).configured(settings), self.params.chains);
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
            archived: finalized,
            lineage: Lineage { current: history, ..Lineage::default() },
            recovery: owed.map(|(reorg, frames)| Recovery::owing(reorg, frames)).unwrap_or_default(),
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
            let branch = known.max(least).max(self.history().branch) + 1 + Branch::from(offset);
            self.tip = Tip::open(SlotEnv { branch, ..open.clone() }, self.params.chains);
            // Every change of the tip has a notice, by which followers' cursors are checked.
            self.set_lease(self.lease.clone(), out);
        }
        Ok(Applied::Done)
    }

    /// The Raft term in which a log begins with this ledger. Voters that began with different ones can tell by that.
    pub fn first_term(&self) -> u64 {
        if self.sealed_slot() == 0 {
            return 0;
        }
        let digest = codec::hash_bytes(&self.encode());
        (1 + u64::from(u32::from_be_bytes([digest[0], digest[1], digest[2], digest[3]]))) * RESTORE_STRIDE
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Rejection, *};
    use crate::ledger::SlotInfo;
    use flotilla_protocol::Params;

    #[test]
    fn the_operator_cannot_reorg_a_restored_slot_which_may_have_been_final() {
        let params = Params { chains: 1, ..Params::default() };
        let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
        let [newest, first, second] = [true, false, false].map(|is_final| Listing {
            info: SlotInfo { header: tip.seal(0).into(), roots: None, is_final },
            frames: [].into(),
        });
        let placement = Placement { version: 1, holders: Vec::new(), splits: Vec::new() };
        let mut ledger = Ledger::genesis(params, Vec::new()).restored(
            History::default(),
            newest,
            vec![first, second],
            None,
            placement,
        );
        let mut reorg = |depth| ledger.inject(ledger.branch(), depth, Vec::new(), 7, &mut Effects::default());
        assert_eq!(reorg(1), Err(Rejection::TooDeep { unfinal: 0 }));
        assert!(reorg(0).is_ok());
    }
}
