//! Which clocks to believe. No I/O.
//!
//! Timestamps never go back, so a jump ahead would last. A clock is *sound* while it has agreed with the network's
//! time and has not been set since, as its own node's monotonic clock shows. Sound clocks outvote any number of others.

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
    /// Whether that is the machine which judges.
    pub is_local: bool,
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
        if self.0.is_empty() {
            let are_unanimous = |time: &Duration| samples.iter().all(|sample| sample.agrees_with(*time));
            return majority(samples).filter(|time| has_every_voter && are_unanimous(time));
        }
        let sound = Vec::from_iter(samples.iter().filter(|sample| self.is_sound(sample)));
        // A paused machine's clocks all stop, so it may have slept through the others' restarts.
        let restarted = samples.iter().filter(|sample| !sample.is_local && self.past(sample).is_none());
        let may_have_slept = sound.iter().all(|sample| sample.is_local) && restarted.count() > 1;
        majority(sound).filter(|_| !may_have_slept)
    }

    /// The time by every clock that can be heard: that of most machines, unless all of those were set ahead of another.
    pub fn judge_afresh(&self, samples: &[Sample]) -> Option<Duration> {
        let time = majority(samples)?;
        let (backers, others): (Vec<_>, Vec<_>) = samples.iter().partition(|sample| sample.agrees_with(time));
        let is_leap = backers.iter().all(|sample| self.stepped_ms(sample) > AGREEMENT_MS)
            && others.iter().any(|sample| sample.reading.now < time);
        (!is_leap).then_some(time)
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

    /// How wrong the time is that gets taken. Each clock has a machine. Three are voters', and the first is local.
    fn error(clocks: &mut Clocks, shown: &[Clock]) -> Option<i64> {
        let sample = |(place, clock): (usize, &Clock)| Sample {
            name: place.to_string(),
            machine: place.to_string(),
            is_local: place == 0,
            reading: ClockReading {
                now: Duration::from_secs((NOW + clock.error) as u64),
                started: Duration::from_secs(clock.run),
                stepped_ms: 1000 * clock.stepped,
            },
        };
        let samples = Vec::from_iter(shown.iter().enumerate().map(sample));
        let time = clocks.judge(&samples[..3], true).or_else(|| clocks.judge_afresh(&samples))?;
        clocks.note(&samples[..3], time);
        Some(time.as_secs() as i64 - NOW)
    }

    fn running() -> Clocks {
        let mut clocks = Clocks::default();
        assert_eq!(error(&mut clocks, &[RIGHT; 3]), Some(0));
        clocks
    }

    #[test]
    fn one_sound_clock_outvotes_two_that_were_set_even_once_their_nodes_restart() {
        for (sound, off) in (0..3).flat_map(|sound| [(sound, DAY), (sound, -DAY)]) {
            let (mut clocks, mut shown) = (running(), [set(off); 3]);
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
        let errors = [1, 2, 3, 4, 5].map(|off| error(&mut clocks, &[RIGHT, set(off), set(off)]).unwrap());
        assert_eq!(errors, [1, 2, 0, 0, 0]);
    }

    #[test]
    fn time_jumps_only_once_every_clock_has() {
        let mut clocks = running();
        assert_eq!(error(&mut clocks, &[set(DAY), set(DAY), set(DAY), RIGHT]), None);
        assert_eq!(error(&mut clocks, &[set(DAY); 4]), Some(DAY));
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
        assert_eq!(at_start(&[set(DAY), set(DAY), RIGHT]), None);
    }

    /// It sees the same after a stop of a day, if one clock has stood still.
    #[test]
    #[should_panic(expected = "K12:")]
    fn known_k12_a_builder_that_starts_doubts_most_machines_that_started_with_wrong_clocks() {
        let taken = error(&mut Clocks::default(), &[RIGHT, restarted(DAY), restarted(DAY)]);
        assert_ne!(taken, Some(DAY), "K12: time moves a day ahead");
    }
}
