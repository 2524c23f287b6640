//! Gateways' windows in front of a bottleneck that reports nothing, in steps of 2 ms.

use flotilla_lanes::{Path, Place, Tuning, Windows};
use flotilla_protocol::{
    Overload,
    rpc::builder::{Backlog, Lane, LineId},
};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

const STEP: Duration = Duration::from_millis(2);
const GATEWAYS: usize = 2;
const CAPACITIES: [f64; 3] = [2_000.0, 20_000.0, 100_000.0];

#[derive(Clone, Copy)]
struct Spell {
    seconds: f64,
    /// Each per second.
    offered: f64,
    capacity: f64,
    /// From service to the receipt, and the part of that which the builder reports.
    path_ms: u64,
    commit_ms: u64,
    /// One send in this many waits 5 s for an earlier nonce, and nobody says so.
    early_every: u64,
    is_recovering: bool,
    /// One send in this many has a line of its own.
    apart: Option<(u64, Lane, LineId)>,
}

#[derive(Debug, Default)]
struct Tally {
    served: [f64; GATEWAYS],
    refused: u64,
    admitted_apart: f64,
    longest_ms: u128,
}

impl Tally {
    fn rate(&self, spell: Spell) -> f64 {
        self.served.iter().sum::<f64>() / spell.seconds
    }
}

struct Network {
    now: Instant,
    gateways: [Windows; GATEWAYS],
    sent: u64,
    queue: VecDeque<(usize, Place)>,
    /// Each until its time.
    served: VecDeque<(Instant, usize, Place)>,
    early: VecDeque<(Instant, usize, Place)>,
}

fn spell(seconds: f64, offered: f64, capacity: f64) -> Spell {
    Spell {
        seconds,
        offered,
        capacity,
        path_ms: 30,
        commit_ms: 0,
        early_every: u64::MAX,
        is_recovering: false,
        apart: None,
    }
}

impl Network {
    fn new() -> Self {
        let (queue, served, early) = Default::default();
        let gateways = [(); GATEWAYS].map(|()| Windows::new(Tuning::default()));
        Self { now: Instant::now(), gateways, sent: 0, queue, served, early }
    }

    fn after(calm: Spell) -> Self {
        let mut network = Self::new();
        assert_eq!(network.run(calm).refused, 0);
        network
    }

    fn run(&mut self, spell: Spell) -> Tally {
        let (mut tally, step) = (Tally::default(), STEP.as_secs_f64());
        for nth in 0..(spell.seconds / step) as u32 {
            let due = |rate: f64| {
                ((rate * step * f64::from(nth + 1)).floor() - (rate * step * f64::from(nth)).floor()) as usize
            };
            self.now += STEP;
            let (now, commit_wait) = (self.now, Duration::from_millis(spell.commit_ms));
            let path = Path { is_recovering: spell.is_recovering, commit_wait, ..Path::default() };
            let waits = spell.apart.iter().map(|(.., line)| (*line, Duration::ZERO)).collect();
            let lines = Backlog { waits, overflow: Vec::new() };
            let stages = Vec::from_iter(spell.apart.map(|_| (Overload::Execution, &lines)));
            self.gateways.iter_mut().filter(|it| it.is_due(now)).for_each(|it| it.follow(&stages, path, now));
            for _ in 0..due(spell.offered) {
                self.sent += 1;
                let gateway = (self.sent.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize % GATEWAYS;
                let apart = spell.apart.filter(|(every, ..)| self.sent.is_multiple_of(*every));
                let admitted = self.gateways[gateway].admit(apart.map_or(Lane(0), |(_, lane, _)| lane), now);
                tally.admitted_apart += f64::from(admitted.is_ok() && apart.is_some());
                match admitted {
                    Ok(place) if self.sent.is_multiple_of(spell.early_every) => {
                        self.early.push_back((now + Duration::from_secs(5), gateway, place))
                    }
                    Ok(place) => self.queue.push_back((gateway, place)),
                    Err(_) => tally.refused += 1,
                }
            }
            let turn = self.queue.drain(..due(spell.capacity).min(self.queue.len()));
            self.served
                .extend(turn.map(|(to, place)| (now + Duration::from_millis(spell.path_ms), to, place)));
            while let Some((_, gateway, place)) = self.served.pop_front_if(|(at, ..)| *at <= now) {
                self.gateways[gateway].release(place, Some(now));
                tally.served[gateway] += 1.0;
                tally.longest_ms = tally.longest_ms.max((now - place.since).as_millis());
            }
            while let Some((_, gateway, place)) = self.early.pop_front_if(|(at, ..)| *at <= now) {
                self.gateways[gateway].release(place, None);
            }
        }
        tally
    }
}

#[test]
fn any_load_below_capacity_is_served_from_a_standing_start() {
    for (capacity, path_ms) in
        CAPACITIES.into_iter().flat_map(|it| [2, 30, 90, 150, 250, 350].map(|ms| (it, ms)))
    {
        let tally = Network::new().run(Spell { path_ms, ..spell(2.0, 0.95 * capacity, capacity) });
        assert_eq!(tally.refused, 0, "{capacity}, {path_ms} ms");
    }
}

#[test]
fn so_is_the_main_workload_by_a_builder_that_starts_cold() {
    let mut network = Network::new();
    for (seconds, capacity) in [(0.15, 0.0), (0.5, 33_000.0), (2.0, 100_000.0)] {
        assert_eq!(network.run(spell(seconds, 40_000.0, capacity)).refused, 0, "{capacity}");
    }
}

#[test]
fn a_slow_path_carries_its_load_however_it_became_slow() {
    for path_ms in [200, 300, 400] {
        let slow = |seconds, offered| Spell { path_ms, ..spell(seconds, offered, 50_000.0) };
        let mut from_the_start = Network::new();
        from_the_start.run(slow(8.0, 40_000.0));
        let mut in_calm = Network::after(spell(2.0, 40_000.0, 50_000.0));
        let mut in_a_surge = Network::new();
        in_a_surge.run(spell(2.0, 150_000.0, 50_000.0));
        in_a_surge.run(Spell { commit_ms: path_ms - 20, ..slow(12.0, 40_000.0) });
        for (nth, network) in [&mut from_the_start, &mut in_calm, &mut in_a_surge].into_iter().enumerate() {
            assert_eq!(network.run(slow(2.0, 40_000.0)).refused, 0, "{path_ms} ms, {nth}");
        }
    }
}

#[test]
fn an_overload_is_served_at_capacity_and_its_wait_stays_short() {
    for (capacity, times) in CAPACITIES.into_iter().flat_map(|it| [1.2, 2.0, 3.0].map(|times| (it, times))) {
        for early_every in [u64::MAX, 13] {
            let surge = |seconds| Spell { early_every, ..spell(seconds, times * capacity, capacity) };
            let mut network = Network::after(spell(2.0, capacity / 2.0, capacity));
            let onset = network.run(surge(8.0));
            let settled = network.run(surge(4.0));
            let case = format!("{capacity} × {times}, {early_every}: {onset:?} {settled:?}");
            assert!(onset.longest_ms < 1_000 && onset.rate(surge(8.0)) > 0.98 * capacity, "{case}");
            assert!(
                settled.longest_ms < if capacity < 10_000.0 || times < 2.0 { 700 } else { 360 },
                "{case}"
            );
            assert!(settled.served.iter().all(|served| *served > 4.0 * capacity * 0.4), "{case}");
            network.run(spell(1.5, capacity / 2.0, capacity));
            assert!(!network.gateways.iter().any(Windows::is_surging), "{case}");
        }
    }
}

/// The part of the capacity that a line gets, once a surge of `times` the capacity has settled. It has a fifth of that.
fn share_in_a_surge(times: f64, lane: Lane, line: LineId) -> f64 {
    let surge =
        |seconds| Spell { apart: Some((5, lane, line)), ..spell(seconds, times * 50_000.0, 50_000.0) };
    let mut network = Network::new();
    network.run(surge(6.0));
    network.run(surge(10.0)).admitted_apart / (10.0 * 50_000.0)
}

#[test]
fn priority_calls_get_more_of_a_bottleneck_than_a_family_and_that_more_than_a_storm() {
    let [family, storm] = [Lane(7), Lane(1).in_family(Lane(7))].map(|lane| (lane, LineId::Own(lane)));
    let lines = [(Lane::PRIORITY, LineId::Priority), family, storm];
    let shares = lines.map(|(lane, line)| share_in_a_surge(3.0, lane, line));
    assert!(shares.is_sorted_by(|more, less| *more > 1.1 * less), "{shares:?}");
}

#[test]
fn a_line_that_needs_under_its_share_of_a_bottleneck_is_served_in_full_and_any_other_gets_that_share() {
    let (priority, family) = ((Lane::PRIORITY, LineId::Priority), (Lane(7), LineId::Own(Lane(7))));
    for (times, (lane, line), least, most) in [
        (2.0, priority, 0.399, 0.401),
        (5.0, priority, 0.49, 0.6),
        (1.5, family, 0.299, 0.301),
        (5.0, family, 0.33, 0.45),
    ] {
        let share = share_in_a_surge(times, lane, line);
        assert!((least..most).contains(&share), "{line:?} gets {share} at {times} times the capacity");
    }
}

#[test]
#[should_panic(expected = "V7:")]
fn known_v7_a_path_that_turns_slow_in_an_overload_still_carries_the_capacity() {
    let mut network = Network::new();
    network.run(spell(2.0, 150_000.0, 50_000.0));
    let slow = |seconds| Spell { path_ms: 400, ..spell(seconds, 150_000.0, 50_000.0) };
    network.run(slow(10.0));
    let rate = network.run(slow(4.0)).rate(slow(4.0));
    assert!(rate > 40_000.0, "V7: it carries {rate}");
}

#[test]
fn the_wait_does_not_creep_up_in_a_long_overload() {
    let mut network = Network::new();
    network.run(spell(60.0, 40_000.0, 20_000.0));
    let settled = network.run(spell(1.0, 40_000.0, 20_000.0));
    assert!(settled.longest_ms < 360, "{settled:?}");
}

#[test]
fn a_loss_of_capacity_delays_only_what_was_in_flight() {
    let mut network = Network::after(spell(2.0, 40_000.0, 50_000.0));
    network.run(spell(3.0, 40_000.0, 15_000.0));
    let settled = network.run(spell(1.0, 40_000.0, 15_000.0));
    assert!(settled.longest_ms < 450 && settled.served.iter().sum::<f64>() > 14_900.0, "{settled:?}");
}

#[test]
fn a_hiccup_refuses_nothing() {
    for (capacity, seconds) in CAPACITIES.into_iter().flat_map(|it| [0.1, 0.25, 0.42].map(|time| (it, time)))
    {
        let calm = spell(3.0, 0.7 * capacity, capacity);
        let mut network = Network::after(calm);
        for spell in [Spell { seconds, capacity: 0.0, ..calm }, calm] {
            assert_eq!(network.run(spell).refused, 0, "{capacity}, {seconds} s");
        }
    }
}

#[test]
fn a_takeover_refuses_nothing_though_the_successor_starts_cold() {
    for (capacity, outage) in
        [50e3, 70e3, 100e3].into_iter().flat_map(|it| [0.2, 0.5, 1.27].map(|time| (it, time)))
    {
        let mut network = Network::after(spell(2.0, 40_000.0, capacity));
        for (seconds, capacity) in [(outage, 0.0), (0.5, capacity / 3.0), (8.5, capacity)] {
            let tally = network.run(Spell { is_recovering: true, ..spell(seconds, 40_000.0, capacity) });
            assert!(tally.refused == 0 && tally.longest_ms < 1_700, "{capacity}, {outage} s: {tally:?}");
        }
        assert_eq!(network.run(spell(1.0, 40_000.0, capacity)).refused, 0);
    }
}

#[test]
fn a_surge_gains_no_long_wait_from_a_fault() {
    let mut network = Network::after(spell(2.0, 40_000.0, 60_000.0));
    for (seconds, capacity) in [(1.0, 0.0), (9.0, 60_000.0)] {
        let tally = network.run(Spell { is_recovering: true, ..spell(seconds, 200_000.0, capacity) });
        assert!(tally.longest_ms < 2_700, "{tally:?}");
    }
}
