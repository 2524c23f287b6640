//! Tells this gateway's times by the builder's clock, so that a deadline counts a batch's transit and retries. No I/O.

use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};

/// When that clock showed zero.
#[derive(Default)]
pub struct BuilderClock(Option<Instant>);

impl BuilderClock {
    /// The clock showed `reading` at some time `during` a call. The estimate moves only as far as that proves it wrong, so
    /// a slow call changes nothing.
    pub fn note(&mut self, reading: Duration, during: RangeInclusive<Instant>) {
        if let [Some(earliest), Some(latest)] =
            [during.start(), during.end()].map(|at| at.checked_sub(reading))
        {
            self.0 = Some(self.0.map_or(earliest, |zero| zero.clamp(earliest, latest)));
        }
    }

    pub fn at(&self, time: Instant) -> Option<Duration> {
        self.0.map(|zero| time.saturating_duration_since(zero))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_call_changes_nothing_and_a_jump_of_either_clock_is_followed_at_once() {
        let (mut clock, start, ms) = (BuilderClock::default(), Instant::now(), Duration::from_millis);
        let mut after = |reading, asked, heard| {
            clock.note(ms(reading), start + ms(asked)..=start + ms(heard));
            clock.at(start + ms(heard)).unwrap().as_millis()
        };
        assert_eq!(after(101, 0, 2), 103);
        assert_eq!(after(1_100, 10, 3_000), 3_101);
        assert_eq!(after(9_000, 3_000, 3_002), 9_000);
        assert_eq!(after(9_010, 8_000, 8_002), 9_012);
    }
}
