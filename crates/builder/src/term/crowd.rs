//! How many frames have lately been executing at once. No I/O.

use std::time::{Duration, Instant};

const MEMORY: Duration = Duration::from_millis(100);
/// Helpers halve a frame's time. So with fewer than this out on average, frames would keep up one at a time.
const BUSY: f64 = 1.6;

pub struct Crowd {
    mean: f64,
    at: Instant,
}

impl Crowd {
    pub fn new(now: Instant) -> Self {
        Self { mean: 0.0, at: now }
    }

    /// Notes a frame that has just been settled.
    pub fn landed(&mut self, began: Instant, now: Instant) {
        let memories = |since| now.saturating_duration_since(since).div_duration_f64(MEMORY);
        let mean = self.mean * (-memories(self.at)).exp() + memories(began).min(1.0);
        *self = Self { mean, at: now };
    }

    /// Notes that frames are not keeping up, which those that run one at a time could not show.
    pub fn fell_behind(&mut self, now: Instant) {
        *self = Self { mean: self.mean.max(2.0 * BUSY), at: now };
    }

    pub fn is_busy(&self) -> bool {
        self.mean >= BUSY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_makes_it_busy_only_for_as_long_as_frames_then_overlap() {
        let mut now = Instant::now();
        let mut crowd = Crowd::new(now);
        // A frame lands every 4 ms.
        let mut after = |has_backlog: bool, frames, took| {
            if has_backlog {
                crowd.fell_behind(now);
            }
            for _ in 0..frames {
                now += Duration::from_millis(4);
                crowd.landed(now - Duration::from_millis(took), now);
            }
            crowd.is_busy()
        };
        assert!(!after(false, 500, 4));
        assert!(after(true, 5, 5) && !after(false, 100, 5));
        assert!(after(true, 500, 8));
    }
}
