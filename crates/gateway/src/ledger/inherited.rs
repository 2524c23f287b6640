//! What a reorg revoked before this gateway began to follow the log.

use super::Place;
use alloy_primitives::{TxHash, map::B256Map};
use flotilla_protocol::{ChainSet, Outline};

/// The transactions in the abandoned frames of an unfinished redo, with that revocation counted.
#[derive(Default)]
pub struct Inherited(B256Map<Place>);

impl Inherited {
    /// Frames may come in any order.
    pub fn add(&mut self, parts: &[Outline]) {
        for part in parts {
            let place = |home, dropped| Place {
                frame: part.frame,
                home,
                chains: ChainSet::only(home),
                revisions: 1,
                dropped,
            };
            for hash in &part.dropped {
                self.0.entry(*hash).or_insert(place(part.chain, true));
            }
            for entry in &part.entries {
                let place = self.0.entry(entry.context.hash).or_insert(place(entry.context.home, false));
                place.dropped = false;
                place.chains.insert(part.chain);
                place.revisions = place.revisions.max(entry.revisions.unwrap_or(0).saturating_add(1));
            }
        }
    }

    pub(super) fn place(&self, hash: &TxHash) -> Option<Place> {
        self.0.get(hash).copied()
    }
}
