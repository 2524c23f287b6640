//! Which log nodes are well, but have lately been slower than the others to sync the same bodies.

use crate::ledger::StoreId;
use std::{collections::BTreeMap, time::Duration};

/// The weight of each new sample.
const WEIGHT: f64 = 1.0 / 32.0;
/// A longer lag is a fault, which gets a node shunned.
const LONGEST: Duration = Duration::from_millis(50);
/// A node is slow if it lags half as much again as the median node, and this much more.
const MARGIN: Duration = Duration::from_millis(1);

/// By how much each node's answers have followed the first for the same body.
#[derive(Default)]
pub(super) struct Lags(BTreeMap<StoreId, Duration>);

impl Lags {
    pub fn note(&mut self, store: StoreId, lag: Duration) {
        let mean = self.0.entry(store).or_default();
        *mean = mean.mul_f64(1.0 - WEIGHT) + lag.min(LONGEST).mul_f64(WEIGHT);
    }

    /// Always fewer than half.
    pub fn slow(&self) -> Vec<StoreId> {
        let mut lags = Vec::from_iter(self.0.values().copied());
        lags.sort_unstable();
        let most = lags.get(lags.len() / 2).map(|median| *median * 3 / 2 + MARGIN);
        self.0.iter().filter(|(_, lag)| Some(**lag) > most).map(|(store, _)| *store).collect()
    }
}
