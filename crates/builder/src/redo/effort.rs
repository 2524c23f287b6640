//! What one of a redo's transactions may cost. No I/O.
//!
//! Everything behind it waits. It was admitted for what it cost on the old branch, and on the new one it can take
//! another path, even on purpose. So once a redo has run for a while, one that has become far costlier is dropped.
//! One that does what it did before never is: its keys are fetched together, and it needs the same gas.

use crate::pool::MAX_FETCH_ROUNDS;
use flotilla_engine::LeftOut;
use flotilla_view::ChainKey;
use std::time::Duration;

/// Nothing is dropped for its cost until a redo has run for this long.
pub const LENIENCE: Duration = Duration::from_secs(2);
/// A transaction may use twice the gas that it did, and this much more.
const SPARE_GAS: u64 = 200_000;
/// Finding out takes the execution thread. One that may use more than this can only have grown fourfold.
const MOST_TRIED_GAS: u64 = flotilla_protocol::TX_GAS_CAP / 4;

#[derive(Debug, Default)]
pub struct Effort {
    /// The gas that it may use, until that has been tried. A competing transaction has no such limit.
    allowance: Option<u64>,
    is_long: bool,
    /// Rounds of fetching, each for keys that the last one revealed, and that last one's keys.
    rounds: u8,
    missing: Vec<ChainKey>,
}

impl Effort {
    pub fn after_using(gas: u64) -> Self {
        let allowance =
            Some(gas.saturating_mul(2).saturating_add(SPARE_GAS)).filter(|gas| *gas <= MOST_TRIED_GAS);
        Self { allowance, ..Self::default() }
    }

    /// Notes why the engine left it waiting. If the transactions before it `moved`, they may be why its keys changed.
    pub fn note(&mut self, verdict: &LeftOut, moved: bool) {
        match verdict {
            LeftOut::Missing(keys) if keys.first().is_some_and(|key| !self.missing.contains(key)) => {
                self.rounds = self.rounds.saturating_add((!moved).into());
                self.missing.clone_from(keys);
            }
            LeftOut::Running | LeftOut::Throttled { .. } => self.is_long = true,
            _ => {}
        }
    }

    /// Asked at its turn. `burns_over` runs it, and says whether it spends more than that much gas.
    /// With `is_suspect` it need not have proved long first.
    pub fn is_excessive(&mut self, is_suspect: bool, burns_over: impl FnOnce(u64) -> bool) -> bool {
        self.rounds > MAX_FETCH_ROUNDS
            || self.allowance.take_if(|_| self.is_long || is_suspect).is_some_and(burns_over)
    }
}
