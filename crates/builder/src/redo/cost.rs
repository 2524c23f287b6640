//! What bounds a redo's time. No I/O.
//!
//! On the new branch a transaction can take another path, even on purpose, and in strict order every wait for it is
//! everyone's. So each has an allowance, which follows from the gas that it used before. Time spent beyond allowances
//! comes from one budget, and once that is spent a transaction that exceeds its own fails.
//!
//! An allowance counts gas and reads, never time. So a transaction that does what it did before cannot fail, however slow
//! the machine or the shards are, and whoever has spent the budget.

use crate::pool::MAX_FETCH_ROUNDS;
use flotilla_engine::LeftOut;
use flotilla_protocol::TX_GAS_CAP;
use flotilla_view::ChainKey;
use foldhash::HashSet;
use std::time::{Duration, Instant};

/// What each builder of a redo spends on transactions that exceed their allowances.
pub const TIME_BUDGET: Duration = Duration::from_secs(2);
/// A longer time between two attempts at a frame is the log's or a shard's doing.
const LONGEST_ATTEMPT: Duration = Duration::from_millis(250);

/// A transaction may use twice the gas that it did, and this much more.
const SPARE_GAS: u64 = 200_000;
/// A dry run holds up the execution thread, so it gets no more than this until the budget is spent.
pub const MOST_DRY_RUN_GAS: u64 = TX_GAS_CAP / 4;
/// It may wait for new keys once for each cold read that its old gas could have paid for, and this much more often.
const SPARE_ROUNDS: u64 = 8;
const COLD_READ_GAS: u64 = 2_100;
const INTRINSIC_GAS: u64 = 21_000;

/// What one transaction has cost at its turn.
#[derive(Debug, Default)]
pub struct Cost {
    /// On the old branch. A competing transaction has none.
    old_gas: Option<u64>,
    /// The keys that it last waited for.
    pub missing: Vec<ChainKey>,
    /// How often it has waited for keys that the old branch did not read.
    rounds: u64,
    is_long: bool,
    /// What a dry run has been given since it last got keys.
    tried_gas: u64,
    has_exceeded: bool,
}

impl Cost {
    pub fn after_using(gas: u64) -> Self {
        Self { old_gas: Some(gas), ..Self::default() }
    }

    fn allowed_gas(&self) -> Option<u64> {
        Some(self.old_gas?.saturating_mul(2).saturating_add(SPARE_GAS))
    }

    fn allowed_rounds(&self) -> u64 {
        let paid_for = self.old_gas.unwrap_or(TX_GAS_CAP).saturating_sub(INTRINSIC_GAS) / COLD_READ_GAS;
        (paid_for + SPARE_ROUNDS).min(MAX_FETCH_ROUNDS.into())
    }

    pub fn has_exceeded_allowance(&self) -> bool {
        self.has_exceeded
    }

    /// How much of this gas is beyond its allowance.
    pub fn excess(&self, gas_used: u64) -> u64 {
        self.allowed_gas().map_or(0, |allowed| gas_used.saturating_sub(allowed))
    }

    /// Notes why it had to wait at its turn. `is_old` says whether the old branch read a key.
    pub fn note_wait(&mut self, verdict: LeftOut, is_old: impl Fn(&ChainKey) -> bool) {
        let before = HashSet::from_iter(std::mem::take(&mut self.missing));
        match verdict {
            LeftOut::Missing(keys) => {
                // All but one of the keys may be wrong guesses, and a failed read is asked for again.
                self.rounds += u64::from(!keys.iter().any(|key| is_old(key) || before.contains(key)));
                self.has_exceeded |= self.rounds > self.allowed_rounds();
                (self.missing, self.tried_gas) = (keys, 0);
            }
            LeftOut::Running | LeftOut::Throttled { .. } => self.is_long = true,
            _ => {}
        }
    }

    /// The gas for a dry run, if one would now show something: that it exceeds its gas, or what leads to its new keys.
    pub fn dry_run_gas(&self, gas_limit: u64, is_budget_spent: bool) -> Option<u64> {
        let is_tried =
            |allowed: &u64| *allowed < gas_limit && (is_budget_spent || *allowed <= MOST_DRY_RUN_GAS);
        let allowed = self.allowed_gas().filter(is_tried);
        let is_useful = self.rounds > 0 || (allowed.is_some() && (self.is_long || is_budget_spent));
        let gas = allowed.unwrap_or(MOST_DRY_RUN_GAS);
        (is_useful && self.tried_gas < gas && !self.has_exceeded).then_some(gas)
    }

    pub fn note_dry_run(&mut self, gas: u64, needs_more: bool) {
        self.tried_gas = gas;
        self.has_exceeded |= needs_more && self.allowed_gas().is_some_and(|allowed| allowed <= gas);
    }
}

pub struct TimeBudget {
    left: Duration,
    /// When the last attempt at a frame began, the share of it that went beyond allowances, and whether it left a long
    /// transaction running.
    last: Option<(Instant, f64, bool)>,
    /// What that one has taken and not been charged. Only its result may show that it went beyond its allowance.
    long_run: Duration,
}

impl TimeBudget {
    pub fn new(left: Duration) -> Self {
        Self { left, last: None, long_run: Duration::ZERO }
    }

    pub fn is_spent(&self) -> bool {
        self.left.is_zero()
    }

    /// This share of the time from `now` until [`Self::stop`] is spent.
    pub fn start(&mut self, share: f64, is_running: bool, now: Instant) {
        self.last = Some((now, share, is_running));
    }

    /// A wait for a shard that is down costs nothing.
    pub fn stop(&mut self, is_shard_down: bool, now: Instant) {
        if let Some((since, share, is_running)) = self.last.take().filter(|_| !is_shard_down) {
            let took = now.saturating_duration_since(since).min(LONGEST_ATTEMPT);
            self.left = self.left.saturating_sub(took.mul_f64(share));
            if is_running {
                self.long_run += took.mul_f64(1.0 - share);
            }
        }
    }

    /// This share of the time that the next frame was waited for is spent.
    pub fn end_long_run(&mut self, share: f64) {
        self.left = self.left.saturating_sub(std::mem::take(&mut self.long_run).mul_f64(share));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_run_is_charged_once_its_result_shows_an_excess() {
        let is_spent = |is_running, share| {
            let (mut budget, mut now) = (TimeBudget::new(TIME_BUDGET), Instant::now());
            for _ in 0..30 {
                budget.start(0.0, is_running, now);
                now += Duration::from_millis(100);
                budget.stop(false, now);
            }
            budget.end_long_run(share);
            budget.is_spent()
        };
        assert_eq!([is_spent(true, 0.7), is_spent(true, 0.5), is_spent(false, 0.7)], [true, false, false]);
    }
}
