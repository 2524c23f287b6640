//! Notices a surge that has swamped the stages before they could measure it.
//!
//! A stage learns its wait from its turns, and a machine that is swamped has few of those and reports them late. All that
//! a gateway sees then is that the path through the builder and the log has become slow. A takeover or an election looks
//! the same, and sends must wait for those. So while the path is slow, it takes a few times its usual load and no more.

use crate::Tuning;
use std::time::{Duration, Instant};

/// The work in flight may grow this many times as fast as work was lately served, and by a few transactions besides.
const HEADROOM: f64 = 3.0;
const FEW: f64 = 64.0;
/// The rate is measured over about this long. The usual rate is its peak, which fades far more slowly.
const MEMORY: Duration = Duration::from_secs(1);
const PEAK_MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Surge {
    followed: Option<Instant>,
    /// Since then.
    served: usize,
    /// Per second. The usual rate does not fall while the path is slow.
    rate: f64,
    usual_rate: f64,
    /// Since when the path has been slow, and how much was in flight then.
    slow_since: Option<(Instant, usize)>,
}

impl Surge {
    pub fn served(&mut self) {
        self.served += 1;
    }

    /// Says whether there is one. `delay` is what the path takes apart from the waits in lines.
    pub fn follow(&mut self, delay: Duration, in_flight: usize, tuning: &Tuning, now: Instant) -> bool {
        let elapsed = now.saturating_duration_since(self.followed.replace(now).unwrap_or(now));
        let kept = (-elapsed.div_duration_f64(MEMORY)).exp();
        self.rate = self.rate * kept + std::mem::take(&mut self.served) as f64 / MEMORY.as_secs_f64();
        self.usual_rate = self.usual_rate.max(self.rate);
        if delay <= tuning.prompt_path {
            self.usual_rate *= (-elapsed.div_duration_f64(PEAK_MEMORY)).exp();
            self.slow_since = None;
            return false;
        }
        let (since, before) = *self.slow_since.get_or_insert((now, in_flight));
        let allowed = FEW + HEADROOM * self.usual_rate * now.saturating_duration_since(since).as_secs_f64();
        delay > tuning.slow_path && in_flight.saturating_sub(before) as f64 > allowed
    }

    pub fn is_path_prompt(&self) -> bool {
        self.slow_since.is_none()
    }
}
