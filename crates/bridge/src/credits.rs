//! The relayer pays each credit in a transaction of its own, so a recipient's code can hold up no other deposit.

use crate::{BRIDGE, Deployment, Error, Key, Result, abi::Bridge, rpc::VerifiedSlot};
use alloy_eips::BlockNumberOrTag::{Finalized, Latest};
use alloy_primitives::{B256, U64, U256};
use std::collections::VecDeque;

/// It leaves the recipient over 250,000, after declaring 64 chains.
const GAS: u64 = 520_000;
/// Deliveries wait for no more than this many looks, and one payment.
const LOOKS_AT_ONCE: usize = 256;

/// A relayer that starts looks at every message again.
#[derive(Default)]
pub(crate) struct Credits {
    seen: u64,
    /// The final block at which it last looked. A restore can give that up, and with it what was paid.
    looked_at: Option<(U64, B256)>,
    /// The final messages that may be credits. New ones come first, and those that were tried last.
    open: VecDeque<u64>,
}

impl Credits {
    /// Says whether it got anywhere.
    pub fn pay_next(&mut self, deployment: &Deployment, key: &Key) -> Result<bool> {
        let VerifiedSlot { slot, hash, .. } = deployment.home.slot(Finalized)?;
        let is_kept =
            |(slot, hash): (U64, B256)| deployment.home.slot(slot.into()).is_ok_and(|it| it.hash == hash);
        if !self.looked_at.is_none_or(|last| last == (slot, hash) || is_kept(last)) {
            *self = Self::default();
        }
        // A node that is behind would show no credit where there is one.
        if self.looked_at.is_some_and(|(last, _)| slot < last) {
            return Ok(false);
        }
        self.looked_at = Some((slot, hash));
        let delivered = deployment.summary(slot.into())?.delivered;
        (self.seen..delivered).for_each(|index| self.open.push_front(index));
        self.seen = delivered;
        let before = self.open.len();
        for _ in 0..before.min(LOOKS_AT_ONCE) {
            let index = U256::from(self.open[0]);
            self.open.rotate_left(1);
            let is_owed =
                |at| deployment.home.read(BRIDGE, &Bridge::creditsCall { index }, at).map(|it| it.amount > 0);
            if !is_owed(slot.into())? {
                self.open.pop_back();
            } else if is_owed(Latest)? {
                let paid = deployment.send_to_bridge(key, Bridge::retryCall { index }, GAS);
                // Its recipient refuses it, and each try costs gas.
                if let Err(Error::Reverted(_)) = paid {
                    self.open.pop_back();
                }
                return paid.map(|_| true);
            }
        }
        Ok(self.open.len() < before)
    }
}
