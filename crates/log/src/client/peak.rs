//! Which nodes have lately been slow to answer. No I/O.

use std::time::Duration;
use tokio::time::Instant;

/// A starved machine stalls again and again, and answers promptly in between.
const HALF_LIFE: Duration = Duration::from_secs(2);
const TOLERANCE: Duration = Duration::from_millis(10);

/// The longest recent wait, which fades.
#[derive(Default)]
pub(super) struct Peak(Option<(Instant, Duration)>);

impl Peak {
    pub fn note(&mut self, wait: Duration, now: Instant) {
        if wait > self.at(now) {
            self.0 = Some((now, wait));
        }
    }

    pub fn at(&self, now: Instant) -> Duration {
        let faded =
            |(at, wait): (Instant, Duration)| wait.mul_f64((-(now - at).div_duration_f64(HALF_LIFE)).exp2());
        self.0.map(faded).unwrap_or_default()
    }
}

/// A peak over this is far above those of the `needed` quickest. What delays all alike singles none out.
pub(super) fn usual_limit(mut peaks: Vec<Duration>, needed: usize) -> Duration {
    peaks.sort_unstable();
    2 * peaks.into_iter().take(needed).next_back().unwrap_or_default() + TOLERANCE
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: fn(u64) -> Duration = Duration::from_millis;

    #[test]
    fn a_stall_marks_a_node_for_some_seconds_unless_the_others_share_it() {
        let (mut peak, start) = (Peak::default(), Instant::now());
        peak.note(MS(80), start);
        peak.note(MS(2), start + MS(100));
        let is_slow = |after, others| {
            let own = peak.at(start + MS(after));
            own > usual_limit(vec![own, MS(others), MS(others), MS(900), MS(900)], 2)
        };
        assert!(is_slow(200, 3) && is_slow(4_000, 3));
        assert!(!is_slow(6_000, 3) && !is_slow(200, 60));
    }
}
