//! How far recent calls were from the kind that one thread gets through quickly.

/// About so many of the latest transactions count.
const WINDOW: f64 = 2048.0;
/// A rerun counts as one transaction for each so much gas.
const RERUN_GAS: u64 = 100_000;
/// A call whose transactions use more than this on average takes too long, even on programs.
const HEAVY_GAS: u64 = 300_000;
/// Helpers matter to a call that postpones more than one rerun in so many transactions.
const FEW_POSTPONED: u64 = 16;

/// What one call did.
#[derive(Default)]
pub struct Going {
    pub included: u64,
    /// Of those, how many by whole programs.
    pub drafted: u64,
    pub gas: u64,
    pub rerun_gas: u64,
    pub postponed: u64,
    pub has_throttled: bool,
    /// A long transaction is.
    pub is_aside: bool,
}

pub struct Roughness {
    /// Both fade.
    all: f64,
    rough: f64,
    /// Of the last call.
    pub needs_helpers: bool,
}

impl Default for Roughness {
    fn default() -> Self {
        Self { all: 1.0, rough: 1.0, needs_helpers: true }
    }
}

impl Roughness {
    pub fn note(&mut self, going: Going) {
        let Going { included, drafted, gas, rerun_gas, postponed, has_throttled, is_aside } = going;
        let heavy = if gas > included * HEAVY_GAS { included } else { 0 };
        let rough = (included - drafted).max(rerun_gas / RERUN_GAS).max(heavy);
        let kept = WINDOW / (WINDOW + included as f64);
        (self.all, self.rough) = (kept * self.all + included as f64, kept * self.rough + rough as f64);
        self.needs_helpers = is_aside || heavy > 0 || postponed * FEW_POSTPONED > included;
        if has_throttled || is_aside {
            self.rough = self.all;
        }
    }

    pub fn share(&self) -> f64 {
        self.rough / self.all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_last_few_thousand_transactions_and_any_hold_up_at_once() {
        let mut roughness = Roughness::default();
        let mut after = |calls, drafted, gas, has_throttled| {
            (0..calls).for_each(|_| {
                roughness.note(Going { included: 500, drafted, gas, has_throttled, ..Going::default() })
            });
            (100.0 * roughness.share()).round()
        };
        assert_eq!(after(1, 500, 40_000_000, false), 0.0);
        assert_eq!(after(30, 400, 40_000_000, false), 20.0);
        assert_eq!(after(1, 500, 40_000_000, true), 100.0);
        assert_eq!(after(20, 500, 40_000_000, false), 1.0);
        assert_eq!(after(30, 500, 400_000_000, false), 100.0);
    }

    #[test]
    fn reruns_and_throttling_alone_are_no_use_for_helpers() {
        let rerun = || Going { included: 500, gas: 50_000_000, has_throttled: true, ..Going::default() };
        let goings = [
            rerun(),
            Going { postponed: 75, ..rerun() },
            Going { is_aside: true, ..rerun() },
            Going { gas: 500_000_000, ..rerun() },
        ];
        let needs_helpers = |going| {
            let mut roughness = Roughness::default();
            roughness.note(going);
            roughness.needs_helpers
        };
        assert_eq!(goings.map(needs_helpers), [false, true, true, true]);
    }
}
