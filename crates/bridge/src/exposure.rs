//! What a restore must keep, so that the portal pays for no history that was given up.

use crate::{
    Deployment, Result,
    abi::Portal,
    head::Header,
    quorum::{ATTESTERS, QUORUM, ask},
};
use alloy_eips::BlockNumberOrTag::Finalized;
use flotilla_protocol::{FirstBlock, RecordHash, Slot};

/// The records that the portal pays for, or may come to.
pub struct Exposure {
    pub checkpoint: Option<(Slot, RecordHash)>,
    /// The newest that each attester may have signed, if it says.
    pub attested: [Option<(Slot, RecordHash)>; ATTESTERS],
    /// Whether the portal would take signatures of records besides those.
    pub is_open_ended: bool,
}

impl Deployment {
    /// Fails if Ethereum's node is behind.
    pub fn exposure(&self, first: FirstBlock) -> Result<Exposure> {
        // The portal and the attesters name a slot as JSON-RPC does.
        let in_slots = |(number, hash): (u64, RecordHash)| (first.nearest_slot(number), hash);
        // They may be slow, so the portal is read after them.
        let answers = Vec::from_iter(
            ask::<(Slot, RecordHash)>(&self.config.attesters, "record").into_iter().flatten().map(in_slots),
        );
        let head = self.ethereum.present()?;
        let last = self.last_checkpoint_at(head)?;
        // One that has lost its data has forgotten what it signed. Three signed the checkpoint, so three must have it.
        let have = |least: Slot| answers.iter().filter(|&&(slot, _)| slot >= least).count();
        // Around a rotation more are listed, and then five answers may lack one that counts.
        let are_all_known = self.config.attesters.len() == ATTESTERS
            && have(1) == ATTESTERS
            && have(first.nearest_slot(last.slot)) >= QUORUM;
        let attested = std::array::from_fn(|place| answers.get(place).copied());
        let is_open_ended = !are_all_known && !self.is_finally_shut(head)?;
        Ok(Exposure { checkpoint: last.record().map(in_slots), attested, is_open_ended })
    }

    /// A pause voids all signatures, and attesters give none while it lasts. A reorg would make them valid again.
    fn is_finally_shut(&self, head: Header) -> Result<bool> {
        let round_if_shut = |at| {
            let is_shut =
                self.portal_at(at, Portal::pausedCall {})? || self.portal_at(at, Portal::isFrozenCall {})?;
            is_shut.then(|| self.portal_at(at, Portal::roundCall {})).transpose()
        };
        let round = round_if_shut(head)?;
        Ok(round.is_some() && round == round_if_shut(self.ethereum.header(Finalized)?)?)
    }
}
