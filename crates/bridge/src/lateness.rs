//! For how long the network may confirm payments. A freeze voids all that follows the last checkpoint.

use crate::{
    Deployment, Result,
    abi::Portal,
    head::{Header, unix_time},
    queue::DEEP_S,
};
use alloy_primitives::U256;

/// How late a checkpoint may be.
const GRACE_S: u64 = 3 * 3600;
/// A message that is unserved for this long leaves two days until a freeze, in which even the longest delay lets a
/// checkpoint take in the last payment.
const NEAR_FREEZE_S: u64 = 5 * 86_400;
const _: () = assert!(DEEP_S < NEAR_FREEZE_S);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leeway {
    Until {
        /// By this machine's clock, in Unix seconds. It may have passed.
        time: u64,
        /// The newest that a payable checkpoint has, as JSON-RPC numbers it.
        block: u64,
        /// How far the network may run ahead of that block.
        ahead_s: u64,
    },
    Frozen,
}

impl Deployment {
    /// A node that is behind can only shorten it.
    pub fn leeway(&self) -> Result<Leeway> {
        let head = self.ethereum.head()?;
        if self.portal_at(head, Portal::isFrozenCall {})? {
            return Ok(Leeway::Frozen);
        }
        // A waiting checkpoint may be false. The next is due to be posted after one delay, and to pay after another.
        let number = self.last_payable(head)?;
        let posted_at = self.portal_at(head, Portal::postedAtCall { number })?;
        let ahead_s = 2 * self.portal_at(head, Portal::delayCall {})? + GRACE_S;
        let late_at = posted_at + ahead_s;
        let end =
            self.unserved_since(head, number)?.map_or(late_at, |since| late_at.min(since + NEAR_FREEZE_S));
        Ok(Leeway::Until {
            time: end.saturating_sub(head.timestamp.to::<u64>().saturating_sub(unix_time())),
            block: self.portal_at(head, Portal::checkpointsCall { number })?.slot,
            ahead_s,
        })
    }

    pub(crate) fn is_near_freeze(&self) -> Result<bool> {
        let head = self.ethereum.head()?;
        let since = self.unserved_since(head, self.last_payable(head)?)?;
        Ok(since.is_some_and(|since| head.timestamp.to::<u64>() >= since + NEAR_FREEZE_S)
            && !self.portal_at(head, Portal::isFrozenCall {})?)
    }

    /// The time of the first message that this checkpoint has not served.
    pub(crate) fn unserved_since(&self, at: Header, number: U256) -> Result<Option<u64>> {
        let served = self.portal_at(at, Portal::checkpointsCall { number })?.served;
        let is_waiting = served < self.portal_at(at, Portal::queueLengthCall {})?;
        is_waiting
            .then(|| Ok(self.portal_at(at, Portal::queueCall { index: U256::from(served) })?.time))
            .transpose()
    }
}
