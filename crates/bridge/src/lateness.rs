//! For how long the network may confirm payments. A freeze voids all that follows the last checkpoint.

use crate::{
    Deployment, Result,
    abi::Portal,
    head::{BLOCK_S, Header, MOST_AGE, unix_time},
    queue::DEEP_S,
    quorum::{QUORUM, ask, prompt},
    rpc::PATIENCE,
};
use alloy_eips::BlockNumberOrTag::Latest;
use alloy_primitives::U256;
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, time::Duration};

/// How late a checkpoint may be.
const GRACE_S: u64 = 3 * 3600;
/// A message that is unserved for this long leaves two days until a freeze, in which even the longest delay lets a
/// checkpoint take in the last payment.
const NEAR_FREEZE_S: u64 = 5 * 86_400;
const _: () = assert!(DEEP_S < NEAR_FREEZE_S);

const LEAST_PAUSE_S: u64 = 2;
/// So much of Ethereum's time passes between readings of the portal, which take a dozen requests each.
const READING_S: u64 = 120;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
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

impl Leeway {
    /// The most that three of these attesters allow, so that two can add nothing. `None` if there are fewer.
    fn agreed(said: &[Self]) -> Option<Self> {
        let terms = Vec::from_iter(said.iter().filter_map(|leeway| match *leeway {
            Self::Until { time, block, ahead_s } => Some([time, block, ahead_s]),
            Self::Paused | Self::Frozen => None,
        }));
        let third = |term: usize| {
            let mut values = Vec::from_iter(terms.iter().map(|terms| terms[term]));
            values.sort_unstable_by_key(|value| Reverse(*value));
            values.get(QUORUM - 1).copied()
        };
        match [0, 1, 2].map(third) {
            [Some(time), Some(block), Some(ahead_s)] => Some(Self::Until { time, block, ahead_s }),
            _ if said.iter().filter(|leeway| **leeway == Self::Frozen).count() >= QUORUM => {
                Some(Self::Frozen)
            }
            _ => (said.len() >= QUORUM).then_some(Self::Paused),
        }
    }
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

    /// While its Ethereum node fails, it goes by the attesters, each of which has its own.
    pub fn look(&mut self) -> Result<Option<Leeway>> {
        self.read().or_else(|error| {
            let said = Vec::from_iter(prompt(&ask(&self.deployment.config.attesters, "leeway"), PATIENCE));
            let Some(leeway) = Leeway::agreed(&said) else { return Err(error) };
            tracing::warn!(%error, "cannot read the portal, and goes by the attesters' word");
            Ok(Some(leeway))
        })
    }

    /// `None` until Ethereum has moved on far enough, so an older block never replaces a newer one's reading.
    fn read(&mut self) -> Result<Option<Leeway>> {
        let Self { deployment, last } = self;
        let is_due = |head: Header| {
            last.is_none_or(|(delay, at)| head.timestamp.to::<u64>() >= at + delay.min(READING_S))
        };
        if !is_due(deployment.ethereum.header(Latest)?.within(MOST_AGE)?) {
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
    pub(crate) fn leeway_now(&self) -> Result<Leeway> {
        let head = self.ethereum.head()?;
        self.leeway(head, self.portal_at(head, Portal::delayCall {})?)
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_attesters_can_add_nothing_to_what_the_others_allow() {
        let until = |time, block| Leeway::Until { time, block, ahead_s: time + block };
        let (truth, lies) =
            (until(5, 5), [Leeway::Frozen, Leeway::Paused, until(9, 9), until(1, 9), until(9, 1)]);
        for pair in lies.iter().flat_map(|one| lies.map(|other| [*one, other])) {
            let with = |honest: &[Leeway]| Leeway::agreed(&[honest, &pair].concat());
            assert_eq!(with(&[]), None);
            for honest in [truth, Leeway::Paused, Leeway::Frozen] {
                assert_eq!(with(&[honest; 3]), Some(honest));
            }
            match with(&[truth]) {
                Some(Leeway::Until { time, block, ahead_s }) => {
                    assert!(time.max(block) <= 5 && ahead_s <= 10)
                }
                other => assert_eq!(other, Some(Leeway::Paused)),
            }
        }
    }
}
