//! Whether to schedule the next call. A schedule runs much of a call twice, so it is kept only while it is the faster way.

use std::time::Duration;

/// A smaller call is never scheduled, and shows nothing.
const LEAST_OFFER: usize = 32;
/// Scheduling is tried once the committer has rerun one part in this many of the gas, in this many calls running. One
/// call may be only the first of a slot.
const CONTENDED: (u64, u32) = (6, 2);
/// How many calls are scheduled before ordinary ones are timed again. It starts at the first figure, and doubles.
const STINT: (u32, u32) = (8, 512);
/// A stint ends early once it is behind by this many calls' time. Being ahead earns it up to the second figure.
const CREDIT: (f64, f64) = (2.0, 8.0);
/// This many ordinary calls then follow for each that it has lost, which bounds what tries can cost.
const REST: f64 = 50.0;

/// How one call went.
#[derive(Default)]
pub struct Timing {
    pub offered: usize,
    pub time: Duration,
    pub gas: u64,
    /// Of the transactions that the committer ran in full.
    pub rerun_gas: u64,
    /// Much of it ran in the machine, and may soon have programs. Or forecasts are about to be tried.
    pub is_learning: bool,
    /// It had no room for all that was offered.
    pub is_cut_short: bool,
    /// It was scheduled, and most of its second runs had to follow one another.
    pub is_one_chain: bool,
}

#[derive(Default)]
pub struct Choice {
    /// Seconds for a unit of gas in the last two contended calls that were not scheduled. The faster one counts.
    ordinary: [f64; 2],
    /// The last of those had no room for all its offer.
    was_cut_short: bool,
    contended: u32,
    stint: u32,
    stint_left: u32,
    /// In calls' time.
    credit: f64,
    rest_left: u32,
}

impl Choice {
    pub fn schedules(&self, offered: usize) -> bool {
        self.stint_left > 0 && offered >= LEAST_OFFER
    }

    pub fn learn(&mut self, timing: Timing) {
        let Timing { offered, time, gas, rerun_gas, is_learning, is_cut_short, is_one_chain } = timing;
        if offered < LEAST_OFFER || gas == 0 {
            return;
        }
        let cost = time.as_secs_f64() / gas as f64;
        if self.stint_left > 0 {
            let ordinary = self.ordinary[0].min(self.ordinary[1]);
            self.contended = 0;
            let worst = match () {
                // Calls that keep up are small, and so cost more for their gas than those that work off a backlog.
                () if self.was_cut_short && !is_cut_short => 0.0,
                () if is_learning => -0.25,
                // One call can be slow by any amount, as when a thread loses its core.
                () => -1.0,
            };
            // The committer runs one chain as fast as any thread can, whatever two ordinary calls seemed to show.
            let gain = if is_one_chain { -1.0 } else { (1.0 - cost / ordinary).max(worst) };
            (self.stint_left, self.credit) = (self.stint_left - 1, (self.credit + gain).min(CREDIT.1));
            if self.credit <= 0.0 || (self.stint_left == 0 && self.credit <= CREDIT.0) {
                // After stints that were won, a loss is more often a slow spell of the machine's.
                let has_won = self.stint > STINT.0;
                (self.stint, self.stint_left) = (0, 0);
                self.rest_left = if has_won { 0 } else { (REST * (CREDIT.0 - self.credit)) as u32 };
            }
            return;
        }
        self.rest_left = self.rest_left.saturating_sub(1);
        if is_learning {
            return;
        } else if rerun_gas < gas / CONTENDED.0 {
            (self.contended, self.stint) = (0, 0);
            return;
        }
        (self.ordinary, self.was_cut_short) = ([cost, self.ordinary[0]], is_cut_short);
        self.contended = self.contended.saturating_add(1);
        if self.contended >= CONTENDED.1 && self.rest_left == 0 {
            self.credit = if self.stint == 0 { CREDIT.0 } else { self.credit };
            self.stint = (2 * self.stint).clamp(STINT.0, STINT.1);
            self.stint_left = self.stint;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 10,000 calls are scheduled, if an ordinary one takes 1,000 µs and scheduled ones take turns at `micros`.
    fn scheduled(choice: &mut Choice, micros: &[u64], rerun_gas: u64) -> usize {
        let mut call = |number: usize| {
            let schedules = choice.schedules(100);
            let time = Duration::from_micros(if schedules { micros[number % micros.len()] } else { 1000 });
            choice.learn(Timing {
                offered: 100,
                time,
                gas: 100,
                rerun_gas,
                is_learning: false,
                is_one_chain: false,
                is_cut_short: false,
            });
            schedules
        };
        (0..10_000).filter(|number| call(*number)).count()
    }

    #[test]
    fn calls_are_scheduled_only_while_they_are_contended_and_that_is_faster() {
        let choice = &mut Choice::default();
        assert_eq!(scheduled(choice, &[300], 10), 0);
        assert!(scheduled(choice, &[300], 90) > 9900);
        assert!(scheduled(choice, &[2000], 90) < 220);
        assert!(scheduled(choice, &[1500], 90) < 420);
        let with_stalls = [&[400; 17][..], &[9000; 3]].concat();
        assert!(scheduled(choice, &with_stalls, 90) > 9500);
        assert!(scheduled(choice, &[300], 10) <= 512);
    }

    #[test]
    fn a_schedule_that_keeps_up_where_ordinary_calls_cannot_outlasts_small_calls_and_slow_spells() {
        let choice = &mut Choice::default();
        let mut call = |number: &u32| {
            let schedules = choice.schedules(100);
            let (micros, is_cut_short) = match number % 200 {
                _ if !schedules => (1000, true),
                190.. => (3000, true),
                at => (if at % 2 == 0 { 700 } else { 1400 }, false),
            };
            let time = Duration::from_micros(micros);
            choice.learn(Timing {
                offered: 100,
                time,
                gas: 100,
                rerun_gas: 90,
                is_learning: false,
                is_one_chain: false,
                is_cut_short,
            });
            schedules
        };
        assert!((0..10_000).filter(&mut call).count() > 9000);
    }

    #[test]
    fn a_schedule_of_one_chain_is_given_up_even_if_it_seems_faster() {
        let choice = &mut Choice::default();
        let call = |_: &u32| {
            let is_one_chain = choice.schedules(100);
            let time = Duration::from_micros(if is_one_chain { 500 } else { 1000 });
            choice.learn(Timing {
                offered: 100,
                time,
                gas: 100,
                rerun_gas: 90,
                is_one_chain,
                ..Timing::default()
            });
            is_one_chain
        };
        assert!((0..10_000).filter(call).count() < 220);
    }

    #[test]
    fn slow_calls_at_the_start_are_soon_forgotten() {
        let choice = &mut Choice::default();
        for _ in 0..2 {
            let time = Duration::from_secs(1);
            choice.learn(Timing {
                offered: 100,
                time,
                gas: 100,
                rerun_gas: 90,
                is_learning: false,
                is_one_chain: false,
                is_cut_short: false,
            });
        }
        assert!(scheduled(choice, &[2000], 90) < 220);
    }
}
