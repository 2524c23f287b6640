//! How a voter corrects its count of the network's time. No I/O.

use flotilla_log::ledger::MAX_TIME_GAP;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Clocks that are this close agree. It is more than the error of a reading.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(2);
/// Time runs fast or slow by at most one part in this many. chrony can slew a monotonic clock by one in 12.
const SLEW_DIVISOR: u32 = 10;

/// One voter's clocks, as times since the Unix epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub wall: Duration,
    /// The network's time, as its monotonic clock has counted it. A voter starts with none.
    pub count: Option<Duration>,
}

impl Reading {
    pub fn after(self, elapsed: Duration) -> Self {
        let later = |time: Duration| time.saturating_add(elapsed);
        Self { wall: later(self.wall), count: self.count.map(later) }
    }
}

/// The readings of the voters that answered, all as of one moment.
pub struct Round {
    /// By wall clock.
    readings: Vec<Reading>,
    majority: usize,
}

impl Round {
    pub fn new(mut readings: Vec<Reading>, voters: usize) -> Self {
        readings.sort_by_key(|reading| reading.wall);
        Self { readings, majority: voters / 2 + 1 }
    }

    /// The median wall clock. A silent voter counts as early, so that silence never moves time ahead.
    pub fn median(&self) -> Option<Duration> {
        Some(self.readings[self.readings.len().checked_sub(self.majority)?].wall)
    }

    /// The same, if it would stand whatever the silent voters' clocks showed.
    pub fn sure_median(&self) -> Option<Duration> {
        self.median().filter(|median| self.latest_median() - *median <= CLOCK_TOLERANCE)
    }

    /// The median if every silent voter's clock were ahead. Most voters must have answered.
    fn latest_median(&self) -> Duration {
        self.readings[self.majority - 1].wall
    }

    /// Corrects a voter's `own` count, which was last corrected `elapsed` ago.
    pub fn steer(&self, own: Option<Duration>, elapsed: Duration) -> Option<Duration> {
        let Some(wall) = self.median() else { return own };
        // Counts differ if a monotonic clock stood still or drifted, or if the leader's has just jumped.
        let counts = self.readings.iter().filter_map(|reading| reading.count).chain(own);
        let nearest = counts.min_by_key(|count| count.abs_diff(wall))?;
        // A median that is not sure may be one stale clock, so it sets no count back at once.
        let stays = |own: &Duration| {
            own.abs_diff(nearest) <= CLOCK_TOLERANCE || nearest < *own && self.sure_median().is_none()
        };
        let count = own.filter(stays).unwrap_or(nearest);
        let slew = if count.abs_diff(wall) <= MAX_TIME_GAP { elapsed / SLEW_DIVISOR } else { Duration::ZERO };
        // If every count is past it too, a later clock may be the right one. The earliest count then sets the pace.
        let target = if self.sure_median().is_none() && nearest.saturating_sub(wall) > CLOCK_TOLERANCE {
            count.min(self.latest_median()).min(nearest.saturating_add(CLOCK_TOLERANCE))
        } else {
            wall
        };
        Some(target.clamp(count.saturating_sub(slew), count.saturating_add(slew)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: f64 = 1_800_000_000.0;
    const DAY: f64 = 86_400.0;
    const RIGHT: Voter = Voter { wall: 0.0, count: Some(0.0), drift: 0.0 };

    /// Its errors in seconds, and how much both gain each second.
    #[derive(Clone, Copy)]
    struct Voter {
        wall: f64,
        count: Option<f64>,
        drift: f64,
    }

    fn set(wall: f64) -> Voter {
        Voter { wall, ..RIGHT }
    }

    fn reading(voter: &Voter) -> Reading {
        let time = |error| Duration::from_secs_f64(START + error);
        Reading { wall: time(voter.wall), count: voter.count.map(time) }
    }

    /// The error of each count after some seconds. Of `voters`, only those `heard` answer.
    fn errors<const N: usize>(mut heard: [Voter; N], voters: usize, seconds: u32) -> [i64; N] {
        for _ in 0..seconds {
            let round = Round::new(heard.iter().map(reading).collect(), voters);
            for voter in &mut heard {
                let count = round.steer(reading(voter).count, Duration::from_secs(1));
                voter.count = count.map(|count| count.as_secs_f64() - START + voter.drift);
                voter.wall += voter.drift;
            }
        }
        heard.map(|voter| voter.count.unwrap().round() as i64)
    }

    #[test]
    fn clocks_that_are_over_an_hour_wrong_move_nothing_however_many_they_are() {
        for wrong in [DAY, -DAY, 3601.0] {
            assert_eq!(errors([RIGHT, set(wrong), set(wrong)], 3, 1000), [0; 3]);
            let restarted = Voter { count: None, ..set(wrong) };
            assert_eq!(errors([set(wrong), restarted, restarted], 3, 1000), [0; 3]);
        }
    }

    #[test]
    fn a_minority_gains_nothing_from_the_silence_of_others() {
        assert_eq!(errors([RIGHT, set(600.0)], 3, 1000), [0; 2]);
        assert_eq!(errors([RIGHT, set(600.0), set(600.0)], 5, 1000), [0; 3]);
        assert_eq!(errors([set(600.0); 2], 5, 1000), [0; 2]);
    }

    #[test]
    fn time_slews_to_a_correction_that_one_clock_lacks() {
        for step in [30, -30] {
            let voters = [RIGHT, set(step as f64), set(step as f64)];
            assert_eq!(
                [100, 300, 1000].map(|seconds| errors(voters, 3, seconds)),
                [[step / 3; 3], [step; 3], [step; 3]]
            );
        }
    }

    #[test]
    fn a_clock_that_drifts_ahead_is_outvoted_even_while_another_voter_is_down() {
        let fast = Voter { drift: 1.0 / 12.0, ..RIGHT };
        assert_eq!(errors([fast, RIGHT], 3, 1000), [0; 2]);
        assert_eq!(errors([fast, fast, RIGHT, RIGHT, RIGHT], 5, 1000), [0; 5]);
        assert_eq!(errors([Voter { drift: -fast.drift, ..RIGHT }, RIGHT, RIGHT], 3, 1000), [0; 3]);
    }

    #[test]
    fn a_voter_whose_clocks_stood_still_takes_the_count_of_the_others() {
        for wall in [0.0, -DAY] {
            assert_eq!(errors([Voter { count: Some(-DAY), ..set(wall) }, RIGHT, RIGHT], 3, 1), [0; 3]);
        }
    }

    #[test]
    fn nor_does_it_set_them_back_while_another_voter_is_down() {
        let paused = |seconds: f64| Voter { count: Some(-seconds), ..set(-seconds) };
        assert_eq!(errors([RIGHT, paused(60.0)], 3, 10)[0], -1);
        assert_eq!(errors([RIGHT, RIGHT, paused(DAY)], 5, 1000)[..2], [0; 2]);
    }

    #[test]
    fn time_keeps_pace_while_one_voter_is_down_and_anothers_clock_is_behind() {
        for behind in [-3.0, -60.0, -3000.0] {
            for slow in [set(behind), Voter { count: None, ..set(behind) }] {
                assert_eq!(errors([RIGHT, slow], 3, 1000), [0; 2]);
                assert_eq!(errors([RIGHT, slow, set(-30.0)], 5, 1000), [0; 3]);
            }
        }
    }

    #[test]
    fn counts_that_are_read_late_do_not_drag_each_other_back() {
        let (own, late) = (reading(&RIGHT), reading(&Voter { count: Some(-0.5), ..set(-60.0) }));
        assert_eq!(Round::new(vec![own, late], 3).steer(own.count, Duration::from_secs(1)), own.count);
    }

    #[test]
    fn while_a_voter_is_down_time_slews_back_as_far_as_both_other_clocks_ask() {
        assert_eq!(errors([set(-30.0), set(-60.0)], 3, 1000), [-30; 2]);
        assert_eq!(errors([set(-30.0); 2], 3, 1000), [-30; 2]);
    }

    #[test]
    fn a_lead_that_a_restarted_voter_takes_from_a_drifting_one_stops_growing() {
        let fast = Voter { wall: 5.0, count: Some(5.0), drift: 1.0 / 12.0 };
        assert_eq!(errors([fast, Voter { count: None, ..RIGHT }], 3, 1000), [7, 5]);
    }

    #[test]
    #[should_panic(expected = "N676:")]
    fn known_n676_time_keeps_pace_while_one_voter_is_down_and_anothers_clocks_stood_still() {
        let paused = Voter { count: Some(-60.0), ..set(-60.0) };
        assert_eq!(errors([RIGHT, paused], 3, 1000), [0; 2], "N676: time runs slow");
    }

    #[test]
    #[should_panic(expected = "N676:")]
    fn known_n676_a_voter_that_restarts_takes_no_stale_count() {
        let restarted = reading(&Voter { count: None, ..RIGHT });
        let paused = reading(&Voter { count: Some(-60.0), ..set(-60.0) });
        let count = Round::new(vec![restarted, paused], 3).steer(None, Duration::ZERO);
        assert!(count.is_none_or(|count| count + CLOCK_TOLERANCE >= restarted.wall), "N676: time falls back");
    }

    #[test]
    fn a_count_that_is_ahead_of_a_sure_median_is_set_back() {
        assert_eq!(errors([RIGHT, Voter { count: Some(DAY), ..RIGHT }], 3, 1), [0; 2]);
    }

    #[test]
    fn the_median_is_sure_only_if_no_silent_voter_could_change_it() {
        let is_sure =
            |heard: &[Voter]| Round::new(heard.iter().map(reading).collect(), 3).sure_median().is_some();
        assert!(is_sure(&[RIGHT, set(1.0)]) && is_sure(&[set(-DAY), RIGHT, set(DAY)]));
        assert!(!is_sure(&[RIGHT]) && !is_sure(&[RIGHT, set(-20.0)]));
    }
}
