//! When a late body is sent again, and how much of that there may be. So a slow link gets little extra work.

use std::time::Duration;
use tokio::time::Instant;

/// Each byte that is sent for the first time earns this much.
const SHARE: f64 = 0.1;
/// So does time, in bytes a second. Otherwise a sender that is stuck would earn nothing.
const TRICKLE: f64 = 500e3;
const MOST_SAVED: f64 = 8e6;
/// Only for bodies that are very late. It is enough for all that are on their way to a node when that fails.
const RESERVE: f64 = 5e6;
/// So even after the largest body, another may follow within a second.
const MOST_OWED: f64 = TRICKLE;

const LEAST_PATIENCE: Duration = Duration::from_millis(10);
/// The median moves by this factor at each sample.
const STEP: f64 = 1.05;

/// Bytes that may be sent again.
pub(super) struct Budget {
    saved: f64,
    at: Instant,
}

impl Default for Budget {
    fn default() -> Self {
        Self { saved: MOST_SAVED, at: Instant::now() }
    }
}

impl Budget {
    pub fn earn(&mut self, bytes: usize) {
        let waited = std::mem::replace(&mut self.at, Instant::now()).elapsed();
        self.saved = (self.saved + SHARE * bytes as f64 + TRICKLE * waited.as_secs_f64()).min(MOST_SAVED);
    }

    pub fn try_spend(&mut self, bytes: usize, is_urgent: bool) -> bool {
        self.earn(0);
        let has_any = self.saved > if is_urgent { 0.0 } else { RESERVE };
        if has_any {
            self.saved = (self.saved - bytes as f64).max(-MOST_OWED);
        }
        has_any
    }
}

/// Follows the median of recent waits.
pub(super) struct Waits(Duration);

impl Default for Waits {
    fn default() -> Self {
        Self(LEAST_PATIENCE)
    }
}

impl Waits {
    pub fn note(&mut self, wait: Duration) {
        self.0 = wait.clamp(self.0.div_f64(STEP), self.0.mul_f64(STEP)).max(LEAST_PATIENCE / 2);
    }

    /// A wait that is longer than this is unusual.
    pub fn patience(&self) -> Duration {
        2 * self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_tenth_of_what_is_sent_may_be_sent_again_and_nothing_waits_over_a_second() {
        let mut budget = Budget::default();
        assert!(budget.try_spend(4_000_000, false) && !budget.try_spend(1, false));
        assert!(budget.try_spend(128 << 20, true) && !budget.try_spend(1, true));
        tokio::time::sleep(Duration::from_millis(1001)).await;
        assert!(budget.try_spend(100_000, true));
        let resend = |_: &u32| {
            budget.earn(100_000);
            budget.try_spend(100_000, true)
        };
        assert_eq!((0..1000).filter(resend).count(), 100);
    }

    #[test]
    fn patience_follows_the_usual_wait_and_not_the_rare_one() {
        let mut waits = Waits::default();
        (1..200).for_each(|nth| waits.note(Duration::from_millis(if nth % 5 == 0 { 5000 } else { 100 })));
        assert_eq!(waits.patience(), Duration::from_millis(200));
    }
}
