//! How recently the log is known to have been on a branch, with no call for each question.
//!
//! Each push says when a quorum last confirmed the leader, by the leader's clock. Regular readings of that clock give a
//! time on this node's that is no later. So a push that has lain in a socket, or a pause of either node, shows as age.

use super::LogClient;
use crate::messages::{GetUptime, Uptime};
use flotilla_protocol::Branch;
use std::{convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep};

const READING_INTERVAL: Duration = Duration::from_millis(100);
/// Readings older than this are not used.
const LONGEST_SPAN: Duration = Duration::from_secs(1);
/// How far two monotonic clocks may differ in rate. The leader's lease allows about as much.
const DRIFT: f64 = 0.004;

/// The log was on `branch` at `as_of` or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmed {
    pub branch: Branch,
    pub as_of: Instant,
}

#[derive(Default)]
pub(super) struct Confirmations {
    /// The leader's clock, and when it was asked for.
    reading: Option<(Uptime, Instant)>,
    pub pushed: Option<(Branch, Uptime)>,
}

impl Confirmations {
    fn newest(&self) -> Option<Confirmed> {
        let (branch, at) = self.pushed?;
        Some(Confirmed { branch, as_of: self.no_later_than(at)? })
    }

    fn no_later_than(&self, time: Uptime) -> Option<Instant> {
        let (read, asked) = self.reading.filter(|(read, _)| read.boot == time.boot)?;
        let span = Some(Duration::from_micros(time.micros.abs_diff(read.micros)))
            .filter(|span| *span < LONGEST_SPAN)?;
        match time.micros >= read.micros {
            true => Some(asked + span.mul_f64(1.0 - DRIFT)),
            false => asked.checked_sub(span.mul_f64(1.0 + DRIFT)),
        }
    }

    /// A request that was slow to arrive would make every confirmation look old, so one such is passed over.
    fn note(&mut self, read: Uptime, asked: Instant) {
        let is_recent = self.reading.is_some_and(|(_, last)| asked < last + 2 * READING_INTERVAL);
        if !is_recent || self.no_later_than(read) < Some(asked) {
            self.reading = Some((read, asked));
        }
    }
}

impl LogClient {
    /// As of the newest push to a follower of frames. That is noted before the follower gives the push's events.
    /// Builders have no use for it, and get `None`.
    pub fn confirmed(&self) -> Option<Confirmed> {
        // A time that has yet to come shows that one of the clocks has jumped.
        self.0.confirmations.lock().newest().filter(|confirmed| confirmed.as_of <= Instant::now())
    }

    pub(super) async fn read_leaders_clock(&self) -> Infallible {
        loop {
            let asked = Instant::now();
            if let Ok(read) = self.0.leader.call(&GetUptime, Duration::ZERO).await {
                self.0.confirmations.lock().note(read, asked);
            }
            sleep(READING_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_confirmation_is_dated_no_later_than_it_was_made_and_only_by_a_recent_reading_of_that_boot() {
        let (asked, at) = (Instant::now(), |boot, millis: u64| Uptime { boot, micros: 1000 * millis });
        let date = |made| {
            let known = Confirmations { reading: Some((at(1, 5000), asked)), pushed: Some((7, made)) };
            known.newest().map(|confirmed| confirmed.as_of)
        };
        assert_eq!(date(at(1, 5500)), Some(asked + Duration::from_millis(498)));
        assert_eq!(date(at(1, 4500)), Some(asked - Duration::from_millis(502)));
        assert_eq!([at(2, 5000), at(1, 6000)].map(date), [None; 2]);
    }
}
