//! Bounds the committer's time that any one contended contract can take in a call.

use alloy_consensus::Transaction as _;
use alloy_primitives::Address;
use flotilla_protocol::{Chain, Transaction};
use foldhash::HashMap;
use std::time::Duration;

pub type Contract = (Chain, Address);

/// For how many calls a target stays marked.
const MARKED_CALLS: u8 = 64;

pub fn target(transaction: &Transaction) -> Contract {
    (transaction.home, transaction.envelope.to().unwrap_or_default())
}

#[derive(Default)]
pub struct Shares {
    /// `None` while nothing is throttled.
    share: Option<Duration>,
    /// Includes what a contract overspent in earlier calls.
    used: HashMap<Contract, Duration>,
    /// By all contracts in this call.
    total: Duration,
}

impl Shares {
    pub fn start_call(&mut self, share: Option<Duration>) {
        self.total = Duration::ZERO;
        let repaid = std::mem::replace(&mut self.share, share).unwrap_or(Duration::MAX);
        self.used.retain(|_, used| {
            *used = used.saturating_sub(repaid);
            !used.is_zero()
        });
    }

    pub fn is_enforced(&self) -> bool {
        self.share.is_some()
    }

    pub fn is_spent(&self, contract: &Contract) -> bool {
        self.share.is_some_and(|share| self.used.get(contract).is_some_and(|used| *used >= share))
    }

    /// Whether all contracts together have used less than one share of this call.
    pub fn is_quiet(&self) -> bool {
        self.share.is_some_and(|share| self.total < share)
    }

    pub fn charge(&mut self, contract: Contract, time: Duration) {
        self.total += time;
        *self.used.entry(contract).or_default() += time;
    }
}

/// Targets of which something has lately been seen.
#[derive(Default)]
pub struct Marked(HashMap<Contract, u8>);

impl Marked {
    pub fn next_call(&mut self, newly: impl IntoIterator<Item = Contract>) {
        self.0.retain(|_, calls| {
            *calls -= 1;
            *calls > 0
        });
        self.0.extend(newly.into_iter().map(|target| (target, MARKED_CALLS)));
    }

    pub fn remove(&mut self, target: &Contract) {
        self.0.remove(target);
    }

    pub fn contains(&self, target: &Contract) -> bool {
        self.0.contains_key(target)
    }
}
