//! How much may be asked of a second node while the first may yet answer. So a slow link gets little extra work.

use tokio::time::Instant;

/// Each byte that is asked for the first time earns this much.
const SHARE: f64 = 0.1;
/// So does time, in bytes a second. Otherwise a reader that is stuck would earn nothing.
const TRICKLE: f64 = 500e3;
const MOST_SAVED: f64 = 8e6;
/// So even after the largest body, another may follow within a second.
const MOST_OWED: f64 = TRICKLE;

/// Bytes that may be asked for again.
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

    pub fn try_spend(&mut self, bytes: usize) -> bool {
        self.earn(0);
        let has_any = self.saved > 0.0;
        if has_any {
            self.saved = (self.saved - bytes as f64).max(-MOST_OWED);
        }
        has_any
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[tokio::test(start_paused = true)]
    async fn a_tenth_of_what_is_read_may_be_asked_for_again_and_nothing_waits_over_a_second() {
        let mut budget = Budget::default();
        assert!(budget.try_spend(128 << 20) && !budget.try_spend(1));
        tokio::time::sleep(Duration::from_millis(1001)).await;
        assert!(budget.try_spend(100_000));
        let resend = |_: &u32| {
            budget.earn(100_000);
            budget.try_spend(100_000)
        };
        assert_eq!((0..1000).filter(resend).count(), 100);
    }
}
