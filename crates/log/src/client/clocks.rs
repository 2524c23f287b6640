//! Which clocks to believe. No I/O.
//!
//! Timestamps never go back, so a jump ahead would last. A clock is *sound* while it has agreed with the network's
//! time and has not been set since, as its own node's monotonic clock shows. Sound clocks on two machines
//! outvote any number of others. One alone does not: it may be the only clock that has not been corrected.

use flotilla_net::ClockReading;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// Clocks that are this close agree, and one that is set by less counts as not set.
const AGREEMENT: Duration = Duration::from_secs(2);
const AGREEMENT_MS: i64 = AGREEMENT.as_millis() as i64;

#[derive(Clone, Debug)]
pub(super) struct Sample {
    pub name: String,
    pub machine: String,
    pub reading: ClockReading,
}

impl Sample {
    fn agrees_with(&self, time: Duration) -> bool {
        self.reading.now.abs_diff(time) <= AGREEMENT
    }
}

/// What is known of one run of a node.
#[derive(Clone, Copy)]
struct Past {
    started: Duration,
    /// How far its clock had been set when it last became sound.
    stepped_ms: i64,
    agreed: bool,
}

#[derive(Default)]
pub(super) struct Clocks(BTreeMap<String, Past>);

impl Clocks {
    /// The time by the voters' clocks and this node's, unless they leave a doubt.
    pub fn judge(&self, samples: &[Sample], has_every_voter: bool) -> Option<Duration> {
        let are_unanimous = |time: &Duration| samples.iter().all(|sample| sample.agrees_with(*time));
        if self.0.is_empty() {
            return majority(samples).filter(|time| has_every_voter && are_unanimous(time));
        }
        let backers = |time: Duration| machines(samples.iter().filter(|sample| sample.agrees_with(time)));
        self.sound_time(samples).filter(|time| are_unanimous(time) || backers(*time) > 1)
    }

    /// The time by every clock that can be heard: that of most machines, or else of the sound clocks.
    /// Machines that were set ahead of another count only if they are at least half of `all_machines`.
    pub fn judge_afresh(&self, samples: &[Sample], all_machines: usize) -> Option<Duration> {
        let is_doubtful_leap = |time: Duration| {
            let (backers, others): (Vec<_>, Vec<_>) =
                samples.iter().partition(|sample| sample.agrees_with(time));
            backers.iter().all(|sample| self.stepped_ms(sample) > AGREEMENT_MS)
                && others.iter().any(|sample| sample.reading.now < time)
                && 2 * machines(backers) < all_machines
        };
        majority(samples).filter(|time| !is_doubtful_leap(*time)).or_else(|| self.sound_time(samples))
    }

    /// Remembers which clocks agree with the `time` that was taken.
    pub fn note(&mut self, samples: &[Sample], time: Duration) {
        for sample in samples {
            let (past, agreed) = (self.past(sample), sample.agrees_with(time));
            if !agreed && past.is_none_or(|past| past.agreed) {
                let seconds = sample.reading.now.as_secs_f64() - time.as_secs_f64();
                tracing::warn!(
                    node = sample.name,
                    seconds = seconds.round(),
                    "a clock is off, and is ignored"
                );
            }
            // Otherwise the old figure stays, so that small steps add up.
            let stepped_ms = match agreed && !self.is_sound(sample) {
                true => sample.reading.stepped_ms,
                false => past.map_or(0, |past| past.stepped_ms),
            };
            self.0.insert(sample.name.clone(), Past { started: sample.reading.started, stepped_ms, agreed });
        }
    }

    fn sound_time(&self, samples: &[Sample]) -> Option<Duration> {
        majority(samples.iter().filter(|sample| self.is_sound(sample)))
    }

    fn past(&self, sample: &Sample) -> Option<Past> {
        self.0.get(&sample.name).copied().filter(|past| past.started == sample.reading.started)
    }

    /// Since it last became sound, or else since its node started.
    fn stepped_ms(&self, sample: &Sample) -> i64 {
        sample.reading.stepped_ms.saturating_sub(self.past(sample).map_or(0, |past| past.stepped_ms))
    }

    fn is_sound(&self, sample: &Sample) -> bool {
        self.past(sample).is_some_and(|past| past.agreed)
            && self.stepped_ms(sample).saturating_abs() <= AGREEMENT_MS
    }
}

fn machines<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> usize {
    BTreeSet::from_iter(samples.into_iter().map(|sample| &sample.machine)).len()
}

/// The median of the machines' clocks, if most of them agree with it.
fn majority<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> Option<Duration> {
    let mut machines = BTreeSet::new();
    let mut votes = Vec::from_iter(samples.into_iter().filter(|sample| machines.insert(&sample.machine)));
    votes.sort_unstable_by_key(|sample| sample.reading.now);
    let median = votes.get(votes.len().checked_sub(1)? / 2)?.reading.now;
    (2 * votes.iter().filter(|sample| sample.agrees_with(median)).count() > votes.len()).then_some(median)
}

/// Names one node for each time that is shown.
pub(super) fn describe(samples: &[Sample]) -> String {
    let mut distinct = Vec::<&Sample>::new();
    for sample in samples {
        if !distinct.iter().any(|other| other.agrees_with(sample.reading.now)) {
            distinct.push(sample);
        }
    }
    let shown = distinct.iter().map(|sample| format!("{} has {}", sample.name, sample.reading.now.as_secs()));
    Vec::from_iter(shown).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: i64 = 1_800_000_000;
    const DAY: i64 = 86_400;
    const RIGHT: Clock = Clock { error: 0, stepped: 0, run: 0 };

    /// In seconds.
    #[derive(Clone, Copy)]
    struct Clock {
        error: i64,
        stepped: i64,
        run: u64,
    }

    fn set(error: i64) -> Clock {
        Clock { error, stepped: error, run: 0 }
    }

    fn restarted(error: i64) -> Clock {
        Clock { error, stepped: 0, run: 1 }
    }

    /// How wrong the time is that gets taken. Each clock has a machine. Three are voters', and all answer.
    fn error(clocks: &mut Clocks, shown: &[Clock]) -> Option<i64> {
        error_among(clocks, shown, shown.len())
    }

    fn error_among(clocks: &mut Clocks, shown: &[Clock], machines: usize) -> Option<i64> {
        let sample = |(place, clock): (usize, &Clock)| Sample {
            name: place.to_string(),
            machine: place.to_string(),
            reading: ClockReading {
                now: Duration::from_secs((NOW + clock.error) as u64),
                started: Duration::from_secs(clock.run),
                stepped_ms: 1000 * clock.stepped,
            },
        };
        let samples = Vec::from_iter(shown.iter().enumerate().map(sample));
        let time = clocks.judge(&samples[..3], true).or_else(|| clocks.judge_afresh(&samples, machines))?;
        clocks.note(&samples[..3], time);
        Some(time.as_secs() as i64 - NOW)
    }

    fn running() -> Clocks {
        let mut clocks = Clocks::default();
        assert_eq!(error(&mut clocks, &[RIGHT; 3]), Some(0));
        clocks
    }

    #[test]
    fn two_right_machines_outvote_two_voters_that_were_set_even_once_their_nodes_restart() {
        for (sound, off) in (0..3).flat_map(|sound| [(sound, DAY), (sound, -DAY)]) {
            let (mut clocks, mut shown) = (running(), [set(off), set(off), set(off), RIGHT]);
            shown[sound] = RIGHT;
            for next in [1, 2] {
                assert_eq!(error(&mut clocks, &shown), Some(0));
                shown[(sound + next) % 3] = restarted(off);
            }
            assert_eq!(error(&mut clocks, &shown), Some(0));
        }
    }

    #[test]
    fn small_steps_add_up() {
        let mut clocks = running();
        let errors =
            [1, 2, 3, 4, 5].map(|off| error(&mut clocks, &[RIGHT, set(off), set(off), RIGHT]).unwrap());
        assert_eq!(errors, [1, 2, 0, 0, 0]);
    }

    #[test]
    fn one_clock_does_not_hold_back_the_correction_of_all_others() {
        for (machines, wrong) in (3..6).flat_map(|machines| (0..machines).map(move |wrong| (machines, wrong)))
        {
            for step in [30, -30] {
                let mut shown = vec![set(step); machines];
                shown[wrong] = RIGHT;
                for mut clocks in [running(), Clocks::default()] {
                    // The second time, a further machine is down.
                    for all in [machines, machines + 1] {
                        assert_eq!(error_among(&mut clocks, &shown, all), Some(step));
                    }
                }
            }
        }
    }

    #[test]
    fn two_machines_that_were_set_ahead_gain_nothing_from_the_silence_of_others() {
        let shown = [RIGHT, set(DAY), set(DAY)];
        assert_eq!(error_among(&mut running(), &shown, 5), Some(0));
        assert_eq!(error_among(&mut Clocks::default(), &shown, 5), None);
    }

    #[test]
    fn a_machine_whose_clocks_stood_still_believes_the_others() {
        let paused = Clock { error: -DAY, ..RIGHT };
        for others in [[RIGHT; 2], [RIGHT, restarted(0)], [restarted(0); 2]] {
            assert_eq!(error(&mut running(), &[paused, others[0], others[1]]), Some(0));
        }
    }

    #[test]
    fn a_builder_that_starts_believes_most_machines_or_waits() {
        let at_start = |shown: &[Clock]| error(&mut Clocks::default(), shown);
        for wrong in [set(DAY), set(-DAY), restarted(DAY), restarted(-DAY)] {
            assert_eq!(at_start(&[wrong, RIGHT, RIGHT]), Some(0));
            assert_eq!(at_start(&[wrong, wrong, RIGHT, RIGHT]), None);
            assert_eq!(at_start(&[wrong, wrong, RIGHT, RIGHT, RIGHT]), Some(0));
        }
    }

    /// It sees the same if two slow clocks are corrected, and the third is not.
    #[test]
    #[should_panic(expected = "K12:")]
    fn known_k12_two_of_three_machines_that_are_set_ahead_do_not_move_time() {
        let taken = error(&mut running(), &[RIGHT, set(DAY), set(DAY)]);
        assert_ne!(taken, Some(DAY), "K12: time moves a day ahead");
    }

    /// It sees the same after a stop of a day, if one clock has stood still.
    #[test]
    #[should_panic(expected = "K12:")]
    fn known_k12_a_builder_that_starts_doubts_most_machines_that_started_with_wrong_clocks() {
        let taken = error(&mut Clocks::default(), &[RIGHT, restarted(DAY), restarted(DAY)]);
        assert_ne!(taken, Some(DAY), "K12: time moves a day ahead");
    }
}
