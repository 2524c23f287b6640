//! What one who gives receipts knows of reorgs.

use std::cmp::max;

/// A reorg is acknowledged once each giver has [heard of it](Self::raise), or else once a lease that was asked for
/// before its commit has run out. So whatever this admits is from no branch whose reorg was acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lease<Time> {
    level: u64,
    until: Option<Time>,
}

impl<Time> Default for Lease<Time> {
    fn default() -> Self {
        Self { level: 0, until: None }
    }
}

impl<Time: Copy + Ord> Lease<Time> {
    /// The newest branch that it has heard of.
    pub fn level(&self) -> u64 {
        self.level
    }

    pub fn raise(&mut self, branch: u64) {
        self.level = max(self.level, branch);
    }

    /// The log was on `branch` after it was asked. `until` counts from the question, and not from the answer.
    pub fn renew(&mut self, branch: u64, until: Time) {
        self.raise(branch);
        self.until = max(self.until, Some(until));
    }

    pub fn holds(&self, now: Time) -> bool {
        Some(now) < self.until
    }

    /// Whether a receipt that is known to stand on this branch may be given.
    pub fn admits(&self, stands_on: u64, now: Time) -> bool {
        self.level <= stands_on && self.holds(now)
    }
}
