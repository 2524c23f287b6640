//! What one of a redo's transactions may cost, once it has stepped out of the order. No I/O.
//!
//! It is compared only with itself. One that does what it did before is never dropped, however long it waits: its keys
//! are fetched together, and it needs the same gas.

use crate::pool::MAX_FETCH_ROUNDS;
use flotilla_engine::LeftOut;
use flotilla_protocol::{Refusal, TX_GAS_CAP};
use flotilla_view::ChainKey;

/// A transaction may use twice the gas that it did and, until the redo is overdue, this much more.
const SPARE_GAS: u64 = 200_000;
/// Finding out holds up the execution thread. One that may use more than this can only have grown fourfold.
const MOST_TRIED_GAS: u64 = TX_GAS_CAP / 4;
/// Its gas is tried again after so many setbacks.
const SETBACKS: u32 = 16;

#[derive(Debug, Default)]
pub struct Effort {
    /// On the old branch. A competing transaction has none.
    gas_used: Option<u64>,
    pub is_long: bool,
    /// The keys that it last waited for.
    pub missing: Vec<ChainKey>,
    /// How often it has missed other keys, or the engine has given up on it.
    setbacks: u32,
    /// The allowance that it last kept to, and after how many [`SETBACKS`].
    tried: Option<(u64, u32)>,
}

impl Effort {
    pub fn after_using(gas: u64) -> Self {
        Self { gas_used: Some(gas), ..Self::default() }
    }

    /// Notes why it was left out at its turn. Before that, what it asks for is only a guess.
    pub fn note(&mut self, verdict: &LeftOut) {
        let before = std::mem::take(&mut self.missing);
        match verdict {
            LeftOut::Missing(keys) => {
                self.setbacks += u32::from(keys.first().is_none_or(|key| !before.contains(key)));
                self.missing.clone_from(keys);
            }
            LeftOut::Refused(Refusal::Overloaded { .. }) => self.setbacks += 1,
            LeftOut::Running | LeftOut::Throttled { .. } => self.is_long = true,
            _ => {}
        }
    }

    /// Whether it has had more rounds than new work gets, and one more for each abandoned frame. Transactions that move
    /// each other's keys get through one at a time, as they first did.
    pub fn is_hopeless(&self, frames: u32) -> bool {
        self.setbacks > u32::from(MAX_FETCH_ROUNDS) + frames
    }

    /// The gas that it may use, if it is time to try that.
    pub fn take_trial(&mut self, is_overdue: bool) -> Option<u64> {
        let spare = if is_overdue { 0 } else { SPARE_GAS };
        let trial = (self.gas_used?.saturating_mul(2).saturating_add(spare), self.setbacks / SETBACKS);
        let is_due = (self.is_long || trial.1 > 0) && trial.0 <= MOST_TRIED_GAS;
        (is_due && self.tried.replace(trial) != Some(trial)).then_some(trial.0)
    }
}
