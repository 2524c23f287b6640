//! What the operator has added to the ledger: revoked keys, and how they and the placement are stored.

use super::{Applied, Ledger, Outcome, Rejection, history::Lineage};
use flotilla_net::Revocations;
use flotilla_protocol::codec::{self, DecodeError};
use serde::{Deserialize, Serialize};

const MAX_REVOKED_NAMES: usize = 4096;
/// So that a stolen operator's key cannot use a name's generations up, and shut out the keys that would replace it.
const MAX_GENERATION_STEP: u64 = 1 << 16;

impl Ledger {
    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    pub(super) fn revoke(&mut self, more: &Revocations) -> Outcome {
        let step = |(name, least): (&String, &u64)| least.saturating_sub(self.revocations.least(name));
        let mut merged = self.revocations.clone();
        merged.merge(more);
        if merged.0.len() > MAX_REVOKED_NAMES || more.0.iter().map(step).max() > Some(MAX_GENERATION_STEP) {
            return Err(Rejection::Invalid("that would revoke too many keys".into()));
        }
        self.revocations = merged;
        Ok(Applied::Done)
    }

    /// As in a Raft snapshot. What each release added follows what the one before wrote.
    pub fn encode(&self) -> Vec<u8> {
        let added = Since04 {
            lineage: self.lineage.clone(),
            time_jump: self.time_jump,
            final_branches: self.final_branches.clone(),
        };
        match (&self.placement, &self.revocations) {
            operators if added != Since04::default() => codec::encode(&(self, operators, added)),
            (None, revocations) if revocations.0.is_empty() => codec::encode(self),
            operators => codec::encode(&(self, operators)),
        }
    }

    pub fn decode(snapshot: &[u8]) -> Result<Self, DecodeError> {
        let (ledger, (placement, revocations), Since04 { lineage, time_jump, final_branches }) =
            match codec::decode::<Self>(snapshot) {
                Err(DecodeError::Trailing(_)) => match codec::decode(snapshot) {
                    Err(DecodeError::Trailing(_)) => codec::decode(snapshot)?,
                    earlier => earlier
                        .map(|(ledger, operators): (Self, _)| (ledger, operators, Since04::default()))?,
                },
                plain => return plain,
            };
        Ok(Self { placement, revocations, lineage, time_jump, final_branches, ..ledger })
    }
}

/// The fields that a snapshot has had since release 0.4.0.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Since04 {
    lineage: Lineage,
    time_jump: super::TimeJump,
    final_branches: super::FinalBranches,
}
