//! Lets new transactions pay their fees while a redo still owes its own. No I/O.
//!
//! Fees commute, so the recipient's account is owed only if a revoked transaction had another use for it. A frame's write
//! does not show that. So a frame with such a use also lists a marker: a read of the recipient's last storage slot.

use alloy_primitives::Address;
use flotilla_engine::Outcome;
use flotilla_protocol::{Key, Redo, RedoSource, Settings, SlotEnv, weight};

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FeeRecipient(pub Address);

impl FeeRecipient {
    fn under(settings: Option<Settings>) -> Option<Self> {
        settings?.fee_recipient.map(Self)
    }

    /// The open slot's, if every slot of the redo had the same.
    pub fn throughout(redo: &Redo, open: &SlotEnv) -> Option<Self> {
        let recipient = Self::under(open.settings);
        let differs = |source: &RedoSource| match source {
            RedoSource::Slot { settings, .. } => Self::under(*settings) != recipient,
            _ => false,
        };
        recipient.filter(|_| !redo.sources.iter().any(differs))
    }

    /// Call it for every outcome that may become a frame.
    pub fn mark_uses(outcome: &mut Outcome, env: &SlotEnv) {
        let Some(marker) = Self::under(env.settings).map(Self::marker) else { return };
        for chain in outcome.coinbase_used.iter() {
            if outcome.batch.changes.entry(chain).or_default().add_read(marker) {
                outcome.load.weight += weight::KEY;
            }
        }
    }

    pub(super) fn account(self) -> Key {
        Key::Account(self.0)
    }

    pub(super) fn marker(self) -> Key {
        Key::fee_marker(self.0)
    }
}
