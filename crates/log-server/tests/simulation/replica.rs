//! Follows events with its own bookkeeping, and panics at any that breaks the log's promises.

use flotilla_protocol::{Branch, Event, FINALITY_DEPTH, Lease, RecordHash, Redo, Slot, Tip};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Default)]
pub struct Replica {
    /// False for a follower of records.
    pub sees_frames: bool,
    pub may_have_gone_back: bool,
    pub tip: Option<Tip>,
    pub caught_up: bool,
    pub lease: Lease,
    pub redo: Option<Arc<Redo>>,
    pub records: BTreeMap<Slot, RecordHash>,
    pub branches: BTreeMap<Slot, Branch>,
    pub verified: Slot,
    pub finalized: Slot,
}

impl Replica {
    pub fn of_frames() -> Self {
        Self { sees_frames: true, ..Self::default() }
    }

    pub fn apply(&mut self, event: &Event) {
        let chains = crate::world::CHAINS;
        if let Event::Start { base, open } = event {
            assert!(base.slot() >= self.finalized, "finality went backwards");
            assert!(
                self.sees_frames || base.slot() == self.finalized,
                "a follower of records skipped a slot"
            );
            assert_eq!(open.parent, base.hash());
            (self.verified, self.finalized, self.caught_up) = (base.slot(), base.slot(), false);
            self.records = [(base.slot(), base.hash())].into();
            self.branches = [(base.slot(), base.env.branch)].into();
            self.tip = Some(Tip::open(open.clone(), chains));
        }
        let tip = self.tip.as_mut().expect("Start comes first");
        match event {
            Event::Start { .. }
            | Event::Heartbeat
            | Event::Origins(_)
            | Event::Configured(_)
            | Event::Prioritised(_)
            | Event::Extract(_) => {}
            Event::CaughtUp { lease, redo, .. } => {
                assert!(lease.epoch >= self.lease.epoch, "a fence was undone");
                // Only a reorg can take away the records that made a slot final.
                let reorged = tip.env().branch > self.branches[&self.finalized];
                assert!(
                    self.finalized == 0 || reorged || self.finalized + FINALITY_DEPTH < tip.env().slot,
                    "a replayed slot became final too early"
                );
                (self.lease, self.redo, self.caught_up) = (lease.clone(), redo.clone(), true);
            }
            Event::Epoch(lease) => {
                assert_eq!(lease.epoch, self.lease.epoch + 1);
                self.lease = lease.clone();
            }
            Event::Frame(frame) => {
                assert!(frame.is_intact());
                assert!(
                    !self.caught_up || frame.header.epoch == self.lease.epoch,
                    "a fenced builder appended"
                );
                tip.extend(&frame.header).expect("a frame extends the tip");
            }
            Event::Sealed { record, next } => {
                assert_eq!((&record.env, next.parent), (tip.env(), record.hash()));
                assert!(!self.sees_frames || **record == *tip.record(), "a record is not exactly its frames");
                self.records.insert(record.slot(), record.hash());
                self.branches.insert(record.slot(), record.env.branch);
                *tip = Tip::open(next.clone(), chains);
            }
            Event::Verified { slot, .. } => {
                self.verified += 1;
                assert!(*slot == self.verified && *slot < tip.env().slot);
            }
            Event::Final { slot } => {
                self.finalized += 1;
                assert!(*slot == self.finalized && *slot <= self.verified, "an unverified slot became final");
                // Replayed history gives each old slot its finality at once, so it is checked at its end.
                assert!(
                    !self.caught_up || slot + FINALITY_DEPTH < tip.env().slot,
                    "a slot became final too early"
                );
            }
            Event::Reorg(reorg) => {
                let fork = reorg.fork.slot();
                assert!(fork >= self.finalized, "a reorg touched a final record");
                assert!(self.records.split_off(&(fork + 1)).values().eq(&reorg.dropped));
                assert_eq!(self.records[&fork], reorg.open.parent);
                // A vouch drops only the open slot, and takes its branch from the clock.
                let is_vouch = self.may_have_gone_back
                    && reorg.dropped.is_empty()
                    && reorg.open.branch > tip.env().branch.max(1 << 50);
                assert!(is_vouch || reorg.open.branch == tip.env().branch + 1);
                *tip = Tip::open(reorg.open.clone(), chains);
                (self.verified, self.redo) = (self.verified.min(fork), Some(reorg.redo.clone()));
            }
        }
    }
}
