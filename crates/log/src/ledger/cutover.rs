//! The move from rules 1 to 5, under which nothing is built any more, to rules 6.
//!
//! The sealed slots keep their frames, and are verified and become final under their own rules. So does the open one,
//! unless a redo has only half filled it.

use super::{Applied, Effects, Ledger, Outcome};
use alloy_primitives::B256;
use flotilla_protocol::{Lease, Rules, Seal, Sealing, Slot, Tip};

impl Ledger {
    /// Whether the open slot has rules that no builder follows. Nobody may then see it, or take an epoch.
    pub fn awaits_cutover(&self) -> bool {
        self.tip.env().rules < Rules::V6
    }

    /// The newest unfinal slot that could not be redone under its own rules, or 0.
    pub(super) fn built_before_cutover(&self) -> Slot {
        let is_old = |rules| rules < Rules::V6 && !self.awaits_cutover();
        let old = self.unfinal().map(|sealed| &sealed.header().env).take_while(|env| is_old(env.rules));
        old.last().map_or(0, |env| env.slot)
    }

    pub(super) fn cut_over(&mut self, salt: B256, out: &mut Effects) -> Outcome {
        if !self.awaits_cutover() {
            return Ok(Applied::Done);
        }
        // A new or restored log has no builder to fence, and is known by its epoch.
        let epoch = self.lease.epoch + u64::from(self.lease.holder.is_some());
        self.set_lease(Lease { epoch, holder: None }, out);
        let open = self.tip.env().clone();
        // A seal would push what is owed into later blocks than it had. Redos under earlier rules kept no block, and
        // their transactions could end differently if they ran again.
        let is_half_redone = open.rules >= Rules::V4 && self.recovery.unfinished().is_some();
        if self.open_frames.is_empty() || is_half_redone {
            self.tip = Tip::open(open.upgraded(Rules::V6), self.params.chains);
            if !self.open_frames.is_empty() {
                self.reopen(self.branch() + 1, out)?;
            }
        } else {
            let sealing = Sealing { salt, verified: self.verified };
            self.seal(Seal { rules: Rules::V6, sealing, ..self.tip.plain_seal(open.timestamp) }, out)?;
        }
        Ok(Applied::Done)
    }
}
