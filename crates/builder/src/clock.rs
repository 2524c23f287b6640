//! The network's time, as the builder knows it. No I/O.
//!
//! The builder never reads its own wall clock. It is told the voters' time, and counts on from there.

use flotilla_protocol::SlotEnv;
use std::time::{Duration, Instant};

/// Nothing new runs under an older timestamp. Users are promised 15 s, which leaves room for clocks that differ a little.
pub const MAX_AGE: Duration = Duration::from_secs(10);

/// The time since the Unix epoch, and when it was that.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub time: Duration,
    pub read_at: Instant,
    /// The machine's uptime then, which unlike an [`Instant`] runs on while it is suspended.
    pub uptime: Duration,
}

impl Clock {
    /// For a machine that starts now.
    pub fn new(time: Duration, now: Instant) -> Self {
        Self { time, read_at: now, uptime: Duration::ZERO }
    }

    /// Counts any suspension since it was read.
    pub fn advance(&mut self, uptime: Duration, now: Instant) {
        *self =
            Self { time: self.time.saturating_add(uptime.saturating_sub(self.uptime)), read_at: now, uptime };
    }

    /// For an answer that was up to `age` old when it was read. What the `last` one counts on to stands, as far as it can.
    pub fn after(self, age: Duration, last: Option<Self>) -> Self {
        let Some(mut last) = last else { return self };
        last.advance(self.uptime, self.read_at);
        Self { time: last.time.clamp(self.time, self.time.saturating_add(age)), ..self }
    }

    pub fn at(&self, now: Instant) -> Duration {
        self.time.saturating_add(now.saturating_duration_since(self.read_at))
    }

    /// For a slot that opens now.
    pub fn timestamp(&self, now: Instant) -> u64 {
        self.at(now).as_secs()
    }

    /// Whether a slot has a timestamp that was too old already `grace` ago.
    pub fn is_overdue(&self, env: &SlotEnv, grace: Duration, now: Instant) -> bool {
        let age = Duration::from_secs(self.timestamp(now).saturating_sub(env.timestamp));
        age > MAX_AGE + grace
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_is_read_late_does_not_set_the_clock_back_but_one_that_must_be_earlier_does() {
        let (ms, now) = (Duration::from_millis, Instant::now());
        let last = Clock::new(ms(5_000), now);
        let time_after = |answer, age| {
            let read = Clock { time: ms(answer), read_at: now + ms(1_000), uptime: ms(1_000) };
            read.after(ms(age), Some(last)).time.as_millis()
        };
        assert_eq!(
            [time_after(5_200, 900), time_after(5_200, 2), time_after(9_000, 900)],
            [6_000, 5_202, 9_000]
        );
    }
}
