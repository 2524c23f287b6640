//! For how long the network may confirm payments. A freeze voids all that follows the last checkpoint.

use crate::{
    Deployment, Result,
    abi::Portal,
    head::{BLOCK_S, Header, unix_time},
    queue::DEEP_S,
};
use alloy_eips::BlockNumberOrTag::Latest;
use alloy_primitives::U256;
use std::time::Duration;

/// How late a checkpoint may be.
const GRACE_S: u64 = 3 * 3600;
/// A message that is unserved for this long leaves two days until a freeze, in which even the longest delay lets a
/// checkpoint take in the last payment.
const NEAR_FREEZE_S: u64 = 5 * 86_400;
const _: () = assert!(DEEP_S < NEAR_FREEZE_S);

const LEAST_PAUSE_S: u64 = 2;
/// So much of Ethereum's time passes between readings of the portal, which take a dozen requests each.
const READING_S: u64 = 120;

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
    /// No checkpoint can follow until the owner ends that.
    Paused,
    Frozen,
}

/// Reads the [`Leeway`] at a rate that a provider's plan allows: a lease is hours long.
pub struct Lookout {
    deployment: Deployment,
    /// The portal's delay, and Ethereum's time at the last reading.
    last: Option<(u64, u64)>,
}

impl Lookout {
    pub fn new(deployment: Deployment) -> Self {
        Self { deployment, last: None }
    }

    /// How long to wait before the next look. Only a test chain's delay is short enough to matter.
    pub fn pause(&self) -> Duration {
        Duration::from_secs(self.last.map_or(0, |(delay, _)| delay).clamp(LEAST_PAUSE_S, BLOCK_S))
    }

    /// `None` until Ethereum has moved on far enough, so an older block never replaces a newer one's reading.
    pub fn look(&mut self) -> Result<Option<Leeway>> {
        let Self { deployment, last } = self;
        let is_due = |head: Header| {
            last.is_none_or(|(delay, at)| head.timestamp.to::<u64>() >= at + delay.min(READING_S))
        };
        if !is_due(deployment.ethereum.header(Latest)?) {
            return Ok(None);
        }
        // Behind a balancer, this may be another node's.
        let head = deployment.ethereum.head()?;
        if !is_due(head) {
            return Ok(None);
        }
        let delay =
            last.map_or_else(|| deployment.portal_at(head, Portal::delayCall {}), |(delay, _)| Ok(delay))?;
        let leeway = deployment.leeway(head, delay)?;
        *last = Some((delay, head.timestamp.to()));
        Ok(Some(leeway))
    }
}

impl Deployment {
    fn leeway(&self, head: Header, delay: u64) -> Result<Leeway> {
        if self.portal_at(head, Portal::isFrozenCall {})? {
            return Ok(Leeway::Frozen);
        }
        if self.portal_at(head, Portal::pausedCall {})? {
            return Ok(Leeway::Paused);
        }
        // A waiting checkpoint may be false. The next is due to be posted after one delay, and to pay after another.
        let number = self.last_payable(head)?;
        let posted_at = self.portal_at(head, Portal::postedAtCall { number })?;
        let ahead_s = 2 * delay + GRACE_S;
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
