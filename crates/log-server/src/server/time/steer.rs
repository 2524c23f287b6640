//! How a voter corrects its count of the network's time. No I/O.

use crate::server::seals::MAX_LEAD;
use flotilla_log::ledger::MAX_TIME_GAP;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Clocks that are this close agree. It is more than the error of a reading.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(2);
/// How far a count may be behind the time.
pub const MAX_LAG: Duration = Duration::from_secs(4);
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

/// The wall clocks that answered, in order, out of an electorate.
struct Poll {
    clocks: Vec<Duration>,
    majority: usize,
}

impl Poll {
    fn new(clocks: impl Iterator<Item = Duration>, electorate: usize) -> Self {
        let mut clocks = Vec::from_iter(clocks);
        clocks.sort();
        Self { clocks, majority: electorate / 2 + 1 }
    }

    /// A silent clock counts as early, so that silence never moves time ahead.
    fn median(&self) -> Option<Duration> {
        Some(self.clocks[self.clocks.len().checked_sub(self.majority)?])
    }

    /// The same, if it would stand whatever the silent clocks showed.
    fn sure_median(&self) -> Option<Duration> {
        self.median().filter(|median| self.latest_median().saturating_sub(*median) <= CLOCK_TOLERANCE)
    }

    /// The median if every silent clock were ahead. Most must have answered.
    fn latest_median(&self) -> Duration {
        self.clocks[self.majority - 1]
    }
}

/// The readings of the voters that answered, all as of one moment.
pub struct Round {
    readings: Vec<Reading>,
    voters: Poll,
    /// The voters and the panel together.
    everyone: Poll,
}

impl Round {
    /// `panel` has the wall clocks of some nodes that do not vote, with `None` for each that is silent or was not asked.
    pub fn new(readings: Vec<Reading>, voters: usize, panel: &[Option<Duration>]) -> Self {
        let walls = || readings.iter().map(|reading| reading.wall);
        let everyone = Poll::new(walls().chain(panel.iter().flatten().copied()), voters + panel.len());
        Self { voters: Poll::new(walls(), voters), everyone, readings }
    }

    /// The earliest and latest that any voter's clock or count shows.
    fn span(&self) -> (Duration, Duration) {
        let times =
            || self.readings.iter().flat_map(|reading| reading.count.into_iter().chain([reading.wall]));
        (times().min().unwrap_or_default(), times().max().unwrap_or_default())
    }

    /// Whether it takes the panel to settle the time.
    pub fn is_disputed(&self) -> bool {
        let (earliest, latest) = self.span();
        latest - earliest > CLOCK_TOLERANCE
    }

    /// The time, if most voters answered and no silent clock could change it. The panel only chooses between voters.
    pub fn settled(&self) -> Option<Duration> {
        let (median, (earliest, latest)) = (self.voters.median()?, self.span());
        if self.is_disputed() {
            Some(self.everyone.sure_median()?.clamp(earliest, latest))
        } else {
            Some(median)
        }
    }

    /// The same, or else the voters' own median if that is sure.
    pub fn sure_median(&self) -> Option<Duration> {
        self.settled().or(self.voters.sure_median())
    }

    /// The best guess at the time.
    pub fn median(&self) -> Option<Duration> {
        self.settled().or(self.voters.median())
    }

    /// Whether deadlines that have passed would be met under this count. Slewing would take ten times its lag.
    fn is_stale(&self, count: Duration, last_timestamp: Duration) -> bool {
        let lag = |time: Duration| time.saturating_sub(count);
        // Timestamps that wrong clocks once moved ahead prove nothing against a settled time.
        lag(self.settled().map_or(last_timestamp, |time| time.min(last_timestamp))) > MAX_LAG + MAX_LEAD
            || self.settled().is_some_and(|time| lag(time) > MAX_LAG && lag(time) <= MAX_TIME_GAP)
    }

    /// Corrects a voter's `own` count, which was last corrected `elapsed` ago. It has none if every count is stale.
    pub fn steer(
        &self,
        own: Option<Duration>,
        elapsed: Duration,
        last_timestamp: Duration,
    ) -> Option<Duration> {
        let is_current = |count: &Duration| !self.is_stale(*count, last_timestamp);
        let own = own.filter(is_current);
        let Some(wall) = self.median() else { return own };
        // Counts differ if a monotonic clock stood still or drifted, or if the leader's has just jumped.
        let counts = self.readings.iter().filter_map(|reading| reading.count).filter(is_current).chain(own);
        let nearest = counts.min_by_key(|count| count.abs_diff(wall))?;
        // A median that is not sure may be one stale clock, so it sets no count back at once.
        let stays = |own: &Duration| {
            own.abs_diff(nearest) <= CLOCK_TOLERANCE || nearest < *own && self.sure_median().is_none()
        };
        let count = own.filter(stays).unwrap_or(nearest);
        let slew = if count.abs_diff(wall) <= MAX_TIME_GAP { elapsed / SLEW_DIVISOR } else { Duration::ZERO };
        // If every count is past it too, a later clock may be the right one. The earliest count then sets the pace.
        let target = if self.sure_median().is_none() && nearest.saturating_sub(wall) > CLOCK_TOLERANCE {
            count.min(self.voters.latest_median()).min(nearest.saturating_add(CLOCK_TOLERANCE))
        } else {
            wall
        };
        Some(target.clamp(count.saturating_sub(slew), count.saturating_add(slew)))
    }
}

#[cfg(test)]
mod tests {
    use super::{super::PANEL, *};

    const START: f64 = 1_800_000_000.0;
    const DAY: f64 = 86_400.0;
    const RIGHT: Voter = Voter { wall: 0.0, count: Some(0.0), drift: 0.0 };
    const RIGHT_PANEL: [Option<f64>; PANEL] = [Some(0.0); PANEL];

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
        Reading { wall: time(voter.wall), count: voter.count.map(time) }
    }

    fn time(error: f64) -> Duration {
        Duration::from_secs_f64(START + error)
    }

    /// Of `voters`, only those `heard` answer.
    fn round(heard: &[Voter], voters: usize, panel: [Option<f64>; PANEL]) -> Round {
        Round::new(heard.iter().map(reading).collect(), voters, &panel.map(|error| error.map(time)))
    }

    /// The error of each count after some seconds, while the panel is silent.
    fn errors<const N: usize>(heard: [Voter; N], voters: usize, seconds: u32) -> [i64; N] {
        errors_beside([None; PANEL], heard, voters, seconds)
    }

    fn errors_beside<const N: usize>(
        panel: [Option<f64>; PANEL],
        mut heard: [Voter; N],
        voters: usize,
        seconds: u32,
    ) -> [i64; N] {
        for _ in 0..seconds {
            let round = round(&heard, voters, panel);
            for voter in &mut heard {
                let count = round.steer(reading(voter).count, Duration::from_secs(1), Duration::ZERO);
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
        assert_eq!(
            Round::new(vec![own, late], 3, &[]).steer(own.count, Duration::from_secs(1), Duration::ZERO),
            own.count
        );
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
    fn the_panel_tells_a_paused_voter_from_one_that_is_ahead_while_another_is_down() {
        for error in [-60.0, 60.0, -DAY] {
            let wrong = Voter { count: Some(error), ..set(error) };
            assert_eq!(errors_beside(RIGHT_PANEL, [RIGHT, wrong], 3, 1), [0; 2]);
            assert_eq!(errors_beside(RIGHT_PANEL, [RIGHT, wrong], 3, 1000), [0; 2]);
        }
    }

    #[test]
    fn the_panel_outvotes_wall_clocks_that_the_counts_contradict() {
        for error in [-1800.0, 1800.0] {
            assert_eq!(errors_beside(RIGHT_PANEL, [RIGHT, set(error), set(error)], 3, 1000), [0; 3]);
            assert_eq!(errors_beside(RIGHT_PANEL, [set(error); 3], 3, 1000), [0; 3]);
        }
    }

    #[test]
    fn the_panel_alone_moves_nothing() {
        for error in [-600.0, 600.0] {
            assert_eq!(errors_beside([Some(error); PANEL], [RIGHT; 3], 3, 1000), [0; 3]);
            let off = set(3.0_f64.copysign(error));
            assert_eq!(
                errors_beside([Some(error); PANEL], [RIGHT, RIGHT, off], 3, 1000),
                [off.wall as i64; 3]
            );
        }
    }

    #[test]
    fn a_stale_count_is_neither_taken_nor_kept() {
        let paused = |error| Voter { count: Some(error), ..set(error) };
        // Either the panel shows it, or a timestamp does.
        for (error, panel, last) in
            [(-60.0, RIGHT_PANEL, -DAY), (-60.0, [None; PANEL], -1.0), (-DAY, RIGHT_PANEL, -1.0)]
        {
            let round = round(&[Voter { count: None, ..RIGHT }, paused(error)], 3, panel);
            for own in [None, Some(time(error))] {
                assert_eq!(round.steer(own, Duration::ZERO, time(last)), None);
            }
        }
    }

    #[test]
    fn a_settled_count_outlasts_timestamps_that_were_moved_ahead() {
        let round = round(&[RIGHT; 3], 3, [None; PANEL]);
        assert_eq!(round.steer(Some(time(0.0)), Duration::ZERO, time(DAY)), Some(time(0.0)));
    }

    #[test]
    fn slow_clocks_at_a_start_settle_nothing_against_one_right_voter() {
        let starting = [0.0, -1800.0, -1800.0].map(|wall| Voter { count: None, ..set(wall) });
        assert_eq!(round(&starting, 3, [None; PANEL]).settled(), None);
        assert_eq!(round(&starting, 3, RIGHT_PANEL).settled(), Some(time(0.0)));
    }

    #[test]
    fn a_count_that_is_ahead_of_a_sure_median_is_set_back() {
        assert_eq!(errors([RIGHT, Voter { count: Some(DAY), ..RIGHT }], 3, 1), [0; 2]);
    }

    #[test]
    fn the_median_is_sure_only_if_no_silent_voter_could_change_it() {
        let is_sure = |heard: &[Voter]| round(heard, 3, [None; PANEL]).sure_median().is_some();
        assert!(is_sure(&[RIGHT, set(1.0)]) && is_sure(&[set(-DAY), RIGHT, set(DAY)]));
        assert!(!is_sure(&[RIGHT]) && !is_sure(&[RIGHT, set(-20.0)]));
    }
}
