//! Which clocks to believe. No I/O.
//!
//! Timestamps never go back, so a jump ahead would last. A clock is *sound* while it has agreed with the network's
//! time and has not been set since, as its own node's monotonic clock shows. Sound clocks on two machines
//! outvote any number that are not. One alone does not: it may be the only clock that has not been corrected.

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

    /// Whether it would agree, had it not been set since its node started.
    fn kept(&self, time: Duration) -> bool {
        let unset_ms = self.reading.now.as_millis() as i128 - i128::from(self.reading.stepped_ms);
        unset_ms.abs_diff(time.as_millis() as i128) <= AGREEMENT.as_millis()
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
            return undisputed(samples).filter(|time| has_every_voter && are_unanimous(time));
        }
        let backers = |time: Duration| machines(samples.iter().filter(|sample| sample.agrees_with(time)));
        // Sound clocks that differ have drifted, and any of them may be the right one.
        let has_drift =
            |time| samples.iter().any(|sample| self.is_sound(sample) && !sample.agrees_with(time));
        self.sound_time(samples).filter(|time| are_unanimous(time) || backers(*time) > 1 && !has_drift(*time))
    }

    /// The time by every clock that can be heard: that of most of `all_machines`, so that silence sways nothing.
    /// Failing that, it is that of the sound clocks, or at a start one that nothing casts doubt on.
    pub fn judge_afresh(&self, samples: &[Sample], all_machines: usize) -> Option<Duration> {
        majority(samples, all_machines)
            .or_else(|| if self.0.is_empty() { undisputed(samples) } else { self.sound_time(samples) })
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
        let sound = || samples.iter().filter(|sample| self.is_sound(sample));
        majority(sound(), machines(sound()))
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

/// The time of most machines that answer, if each of the others was set away from it, and not all were set.
fn undisputed(samples: &[Sample]) -> Option<Duration> {
    let stepped = samples.iter().filter(|sample| sample.reading.stepped_ms.saturating_abs() > AGREEMENT_MS);
    let heard = machines(samples);
    let time = majority(samples, heard).filter(|_| machines(stepped) < heard)?;
    let witnesses = samples.iter().filter(|sample| sample.agrees_with(time) || sample.kept(time));
    (machines(witnesses) == heard).then_some(time)
}

/// The median of the machines' clocks, if over half of `electorate` agree with it.
fn majority<'a>(samples: impl IntoIterator<Item = &'a Sample>, electorate: usize) -> Option<Duration> {
    let mut machines = BTreeSet::new();
    let mut votes = Vec::from_iter(samples.into_iter().filter(|sample| machines.insert(&sample.machine)));
    votes.sort_unstable_by_key(|sample| sample.reading.now);
    let median = votes.get(votes.len().checked_sub(1)? / 2)?.reading.now;
    (2 * votes.iter().filter(|sample| sample.agrees_with(median)).count() > electorate).then_some(median)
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

    fn sample(node: &str, machine: usize, clock: Clock) -> Sample {
        Sample {
            name: format!("{node}-{machine}"),
            machine: machine.to_string(),
            reading: ClockReading {
                now: Duration::from_secs((NOW + clock.error) as u64),
                started: Duration::from_secs(clock.run),
                stepped_ms: 1000 * clock.stepped,
            },
        }
    }

    /// How wrong the time is that gets taken. Each clock has a machine. Three are voters', and all answer.
    fn error(clocks: &mut Clocks, shown: &[Clock]) -> Option<i64> {
        error_among(clocks, shown, shown.len())
    }

    fn error_among(clocks: &mut Clocks, shown: &[Clock], machines: usize) -> Option<i64> {
        let samples = Vec::from_iter(shown.iter().enumerate().map(|(place, it)| sample("main", place, *it)));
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

    /// Its monotonic clock has gone with it, so it does not look set.
    fn slewed(error: i64) -> Clock {
        Clock { error, ..RIGHT }
    }

    #[test]
    fn a_minority_of_clocks_that_drift_is_outvoted() {
        for sign in [1, -1] {
            let mut clocks = running();
            let shown = |off| [RIGHT, slewed(sign * off), slewed(sign * off), RIGHT, RIGHT, RIGHT];
            let errors = [1, 2, 3, 4, 15].map(|off| error(&mut clocks, &shown(off)).unwrap());
            assert_eq!(errors, [sign, 2 * sign, 0, 0, 0]);
        }
    }

    #[test]
    #[should_panic(expected = "N338:")]
    fn known_n338_one_drifting_clock_is_outvoted_while_another_of_three_machines_is_down() {
        let heard = [sample("main", 0, slewed(15)), sample("main", 1, RIGHT)];
        let taken = running().judge_afresh(&heard, 3).map(|time| time.as_secs() as i64 - NOW);
        assert_eq!(taken, Some(0), "N338: the builder counts on by its own clock, which may be the fast one");
    }

    #[test]
    fn one_clock_does_not_hold_back_the_correction_of_all_others() {
        for (machines, wrong) in (3..6).flat_map(|machines| (0..machines).map(move |wrong| (machines, wrong)))
        {
            for step in [30, -30] {
                let mut shown = vec![set(step); machines];
                shown[wrong] = RIGHT;
                for mut clocks in [running(), Clocks::default()] {
                    assert_eq!(error(&mut clocks, &shown), Some(step));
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

    /// What has become of a machine with two nodes, since all clocks agreed. One that has moved was set wrong, or
    /// else was corrected: nobody can tell which.
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Machine {
        Silent,
        Kept,
        KeptAndRestarted,
        Moved,
        MovedAndOneNodeRestarted,
        MovedAndRestarted,
    }

    #[derive(Debug)]
    struct Case {
        machines: Vec<Machine>,
        /// They are on the first machines.
        voters: usize,
        /// Its machine.
        builder: usize,
        is_starting: bool,
        step: i64,
    }

    impl Case {
        /// Each in which the builder's machine answers, and two voters do.
        fn all() -> impl Iterator<Item = Self> {
            use Machine::*;
            let states = [Silent, Kept, KeptAndRestarted, Moved, MovedAndOneNodeRestarted, MovedAndRestarted];
            let clusters =
                [(3, 3), (4, 3), (5, 3), (5, 5), (6, 3)].into_iter().flat_map(move |(size, voters)| {
                    let machines =
                        move |n| Vec::from_iter((0..size).map(|at| states[n / 6usize.pow(at) % 6]));
                    (0..6usize.pow(size)).map(move |n| (machines(n), voters))
                });
            let cases = clusters.flat_map(|(machines, voters)| {
                (0..8).map(move |bits| Self {
                    builder: [0, machines.len() - 1][bits & 1],
                    is_starting: bits & 2 > 0,
                    step: [DAY, -DAY][bits / 4],
                    machines: machines.clone(),
                    voters,
                })
            });
            cases.filter(|case| case.machines[case.builder] != Silent && case.heard_voters() >= 2)
        }

        fn heard_voters(&self) -> usize {
            self.machines[..self.voters].iter().filter(|it| **it != Machine::Silent).count()
        }

        /// By how much the time moves that the builder takes.
        fn read(&self, clocks: &mut Clocks, machines: &[Machine]) -> Option<i64> {
            let (mut first, mut others) = (Vec::new(), Vec::new());
            for (place, machine) in machines.iter().enumerate() {
                let (moved, fresh) = (set(self.step), restarted(self.step));
                let [main, gateway] = match machine {
                    Machine::Silent => continue,
                    Machine::Kept => [RIGHT; 2],
                    Machine::KeptAndRestarted => [restarted(0); 2],
                    Machine::Moved => [moved; 2],
                    Machine::MovedAndOneNodeRestarted => [moved, fresh],
                    Machine::MovedAndRestarted => [fresh; 2],
                };
                if place < self.voters { &mut first } else { &mut others }.push(sample("main", place, main));
                others.push(sample("gateway", place, gateway));
                if place == self.builder {
                    let own = if self.is_starting { restarted(main.error) } else { set(main.error) };
                    first.push(sample("builder", place, own));
                }
            }
            let has_every_voter = !machines[..self.voters].contains(&Machine::Silent);
            let afresh = || clocks.judge_afresh(&[&first[..], &others].concat(), machines.len());
            let time = clocks.judge(&first, has_every_voter).or_else(afresh)?;
            clocks.note(&first, time);
            Some(time.as_secs() as i64 - NOW)
        }

        /// With `None`, a builder that starts waits, and a running one counts on from the old time.
        fn allowed(&self) -> Vec<Option<i64>> {
            use Machine::*;
            let all = self.machines.len();
            let count = |states: &[Machine], is_counted: &dyn Fn(usize) -> bool| {
                (0..all).filter(|at| is_counted(*at) && states.contains(&self.machines[*at])).count()
            };
            let keeping = [Kept, KeptAndRestarted];
            let moving = [Moved, MovedAndOneNodeRestarted, MovedAndRestarted];
            let (kept, moved) = (count(&keeping, &|_| true), count(&moving, &|_| true));
            let is_first = |at| at < self.voters || at == self.builder;
            let (kept_first, moved_first) = (count(&keeping, &is_first), count(&moving, &is_first));
            let (old, new) = (Some(0), Some(self.step));
            if !self.is_starting {
                return match 2 * moved > all {
                    true if kept_first <= 1 => vec![new],
                    true => vec![old, new],
                    false if keeping.contains(&self.machines[self.builder]) => vec![old],
                    false => vec![old, None],
                };
            }
            let has_every_voter = self.heard_voters() == self.voters;
            // K12: it sees the same as after a long stop with no wrong clock.
            let is_blind = (kept == 0 && self.machines.contains(&MovedAndRestarted))
                || (has_every_voter
                    && kept_first == 0
                    && self.machines[..self.voters].contains(&MovedAndRestarted));
            vec![if moved == 0 || (has_every_voter && moved_first == 0) {
                old
            } else if is_blind || 2 * moved > all {
                new
            } else {
                old.filter(|_| {
                    2 * kept > all || (kept > moved && !self.machines.contains(&MovedAndRestarted))
                })
            }]
        }
    }

    #[test]
    fn time_moves_only_with_most_of_all_machines_whichever_are_silent_or_restarted() {
        for case in Case::all() {
            let (mut clocks, calm) = (Clocks::default(), vec![Machine::Kept; case.machines.len()]);
            if !case.is_starting {
                assert_eq!(case.read(&mut clocks, &calm), Some(0));
            }
            let taken = case.read(&mut clocks, &case.machines);
            assert!(case.allowed().contains(&taken), "{taken:?} in {case:?}");
            let next = case.read(&mut clocks, &case.machines);
            assert!(next == taken || (taken, next) == (Some(0), None), "then {next:?} in {case:?}");
            assert_eq!(case.read(&mut clocks, &calm), Some(0), "once all is well, after {case:?}");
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
