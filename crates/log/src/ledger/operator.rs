//! The keys that the operator has revoked.

use super::{Applied, Ledger, Outcome, Rejection};
use flotilla_net::Revocations;

const MAX_REVOKED_NAMES: usize = 4096;
/// So that a stolen operator's key cannot use a name's generations up, and shut out the keys that would replace it.
const MAX_GENERATION_STEP: u64 = 1 << 16;

impl Ledger {
    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    pub fn revoke(&mut self, more: &Revocations) -> Outcome {
        let step = |(name, least): (&String, &u64)| least.saturating_sub(self.revocations.least(name));
        let mut merged = self.revocations.clone();
        merged.merge(more);
        if merged.0.len() > MAX_REVOKED_NAMES || more.0.iter().map(step).max() > Some(MAX_GENERATION_STEP) {
            return Err(Rejection::Invalid("that would revoke too many keys".into()));
        }
        self.revocations = merged;
        Ok(Applied::Done)
    }
}
