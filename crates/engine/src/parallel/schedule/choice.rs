//! Whether to schedule the next call. A schedule runs much of a call twice, so it is kept only while it is the faster way.

use std::time::Duration;

/// A smaller call is never scheduled, and shows nothing.
const LEAST_OFFER: usize = 32;
/// Scheduling is tried once the committer has rerun one part in this many of the gas, in this many calls running. One
/// call may be only the first of a slot.
const CONTENDED: (u64, u32) = (4, 2);
/// It must take at most this much of an ordinary call's time. It is given up after this many calls running that don't.
const WORTHWHILE: (f64, u32) = (0.9, 3);
/// How many calls are scheduled before an ordinary one is timed again, and how many pass before another try. Each
/// starts at the first figure, and doubles up to the second.
const STINT: (u32, u32) = (8, 512);
const REST: (u32, u32) = (16, 1024);

/// How one call went.
pub struct Timing {
    pub offered: usize,
    pub time: Duration,
    pub gas: u64,
    /// Of the transactions that the committer ran in full.
    pub rerun_gas: u64,
}

#[derive(Default)]
pub struct Choice {
    /// Seconds for a unit of gas in the last contended calls that were not scheduled.
    ordinary: Option<f64>,
    contended: u32,
    losses: u32,
    /// The last lengths, and what is left of them.
    stint: u32,
    rest: u32,
    stint_left: u32,
    rest_left: u32,
}

impl Choice {
    pub fn schedules(&self, offered: usize) -> bool {
        self.stint_left > 0 && offered >= LEAST_OFFER
    }

    pub fn learn(&mut self, Timing { offered, time, gas, rerun_gas }: Timing) {
        if offered < LEAST_OFFER || gas == 0 {
            return;
        }
        let cost = time.as_secs_f64() / gas as f64;
        if self.stint_left > 0 {
            let has_won = self.ordinary.is_some_and(|ordinary| cost <= WORTHWHILE.0 * ordinary);
            (self.stint_left, self.losses) = (self.stint_left - 1, if has_won { 0 } else { self.losses + 1 });
            if self.losses == WORTHWHILE.1 {
                self.rest = (2 * self.rest).clamp(REST.0, REST.1);
                (self.stint, self.stint_left, self.rest_left) = (0, 0, self.rest);
            } else if self.stint_left == 0 {
                self.rest /= 2;
            }
            return;
        }
        self.rest_left = self.rest_left.saturating_sub(1);
        if rerun_gas < gas / CONTENDED.0 {
            (self.contended, self.stint, self.ordinary) = (0, 0, None);
            return;
        }
        // A call is often slow by chance, and never fast.
        self.ordinary = Some(self.ordinary.map_or(cost, |earlier| cost.min((earlier + cost) / 2.0)));
        self.contended = self.contended.saturating_add(1);
        if self.contended >= CONTENDED.1 && self.rest_left == 0 {
            self.stint = (2 * self.stint).clamp(STINT.0, STINT.1);
            (self.stint_left, self.losses) = (self.stint, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 10,000 calls are scheduled, if an ordinary one takes 1,000 µs.
    fn scheduled(choice: &mut Choice, micros: u64, rerun_gas: u64) -> usize {
        let mut call = || {
            let schedules = choice.schedules(100);
            let time = Duration::from_micros(if schedules { micros } else { 1000 });
            choice.learn(Timing { offered: 100, time, gas: 100, rerun_gas });
            schedules
        };
        (0..10_000).filter(|_| call()).count()
    }

    #[test]
    fn calls_are_scheduled_only_while_they_are_contended_and_that_is_faster() {
        let choice = &mut Choice::default();
        assert_eq!(scheduled(choice, 300, 10), 0);
        assert!(scheduled(choice, 300, 90) > 9900);
        assert!(scheduled(choice, 1500, 90) < 100);
        assert!(scheduled(choice, 300, 90) > 8900);
        assert!(scheduled(choice, 300, 10) <= 512);
    }
}
