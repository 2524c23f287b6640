//! The placement of shards, once the operator has changed the config's.

use super::{Applied, Ledger, Outcome, Rejection};
use flotilla_protocol::Placement;
use std::sync::Arc;

impl Ledger {
    pub fn placement(&self) -> Option<&Arc<Placement>> {
        self.placement.as_ref()
    }

    pub fn placement_version(&self) -> u64 {
        self.placement.as_ref().map_or(0, |placement| placement.version)
    }

    pub(super) fn place_shards(&mut self, mut next: Placement) -> Outcome {
        let is_repeat = |now: &Arc<Placement>| (now.version, &now.holders) == (next.version, &next.holders);
        if self.placement.as_ref().is_some_and(is_repeat) {
            return Ok(Applied::Done);
        }
        let earlier_splits = self.placement.as_ref().map_or(&[][..], |now| &now.splits);
        if next.version != self.placement_version() + 1 || !next.splits.starts_with(earlier_splits) {
            return Err(Rejection::Invalid("another command has changed the placement meanwhile".into()));
        }
        next.validate(self.params.all_chains()).map_err(Rejection::Invalid)?;
        next.splits[earlier_splits.len()..].iter_mut().for_each(|split| split.through = self.sealed_slot());
        self.placement = Some(next.into());
        Ok(Applied::Done)
    }
}
