//! Tells this gateway's times by the builder's clock, so that a deadline counts a batch's transit. No I/O.

use std::time::{Duration, Instant};

/// The builder's clock may lose this share of the time that passes here.
const DRIFT: u32 = 100;

/// When that clock showed zero, at the latest, and when that was worked out.
#[derive(Default)]
pub struct BuilderClock(Option<(Instant, Instant)>);

impl BuilderClock {
    /// The clock showed `reading` before `now`. The quickest reading counts, so a slow one changes little.
    /// Gives how much slower this one was.
    pub fn note(&mut self, reading: Duration, now: Instant) -> Duration {
        if let Some(latest) = now.checked_sub(reading) {
            let known = self.0.map(|(zero, at)| zero + now.saturating_duration_since(at) / DRIFT);
            self.0 = Some((known.map_or(latest, |zero| zero.min(latest)), now));
        }
        self.at(now).unwrap_or_default().saturating_sub(reading)
    }

    pub fn at(&self, time: Instant) -> Option<Duration> {
        self.0.map(|(zero, _)| time.saturating_duration_since(zero))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_slow_reading_nor_a_jump_of_either_clock_makes_a_batch_seem_much_older() {
        let (mut clock, start, ms) = (BuilderClock::default(), Instant::now(), Duration::from_millis);
        let mut after = |reading, heard| {
            clock.note(ms(reading), start + ms(heard));
            clock.at(start + ms(heard)).unwrap().as_millis()
        };
        assert_eq!(after(100, 0), 100);
        assert_eq!(after(1_100, 3_000), 3_070);
        // This machine's clock stood still, and then the builder's.
        assert_eq!(after(9_000, 3_000), 9_000);
        assert_eq!(after(9_010, 8_000), 13_950);
        assert_eq!(after(601_010, 600_000), 601_010);
    }
}
