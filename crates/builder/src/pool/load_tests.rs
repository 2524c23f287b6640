//! The pool under storms and overload, on a simulated clock, between real windows and a model of the engine.

use super::*;
use crate::testing::sign;
use alloy_primitives::{Address, U160};
use flotilla_engine::LeftOut;
use flotilla_lanes::{Pace, Path, Place, Windows};
use flotilla_protocol::{
    Key, Overload, Transaction,
    rpc::builder::{Backlog, Lane},
};

const FRAME: Duration = Duration::from_millis(10);
const SECOND: usize = 100;
const SLOT_FRAMES: u32 = 250;
const GATEWAYS: usize = 3;

/// Some traffic. Each transaction has a sender of its own.
#[derive(Clone, Copy)]
struct Source {
    per_frame: usize,
    /// It is spread evenly over these.
    lanes: u32,
    is_one_family: bool,
    gas: u32,
    cost: Duration,
    /// The engine gives it a third of a frame.
    is_serial: bool,
    /// How often each misses a key, which then takes a frame to come.
    cold_rounds: u8,
}

/// Takes half of the builder's time.
const PAYMENTS: Source = Source {
    per_frame: 200,
    lanes: 100,
    gas: 100_000,
    cost: Duration::from_micros(25),
    is_serial: false,
    cold_rounds: 0,
    is_one_family: false,
};
/// Would take one and a half builders.
const SWAPS: Source = Source {
    per_frame: 600,
    lanes: 1,
    gas: 400_000,
    cost: Duration::from_micros(25),
    is_serial: false,
    cold_rounds: 0,
    is_one_family: false,
};
/// Brings little gas, and would take eight times its share.
const TANGLE: Source = Source {
    per_frame: 26,
    lanes: 1,
    gas: 30_000,
    cost: Duration::from_millis(1),
    is_serial: true,
    cold_rounds: 0,
    is_one_family: false,
};

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    served: usize,
    /// On arrival, and at the deadline.
    refused: usize,
    late: usize,
    /// How often one was offered to a frame that had no time for it.
    cut: usize,
    /// From arrival at the gateway to execution or the deadline.
    longest_wait: Duration,
}

/// They take each slot in turn, and the builder keeps to their pace.
struct Verifiers {
    gas_per_frame: u64,
    pace: Pace,
    frames: u32,
    open_gas: u64,
    verdicts: VecDeque<(u64, Instant)>,
}

impl Verifiers {
    fn new(gas_per_frame: u64) -> Self {
        Self {
            gas_per_frame,
            pace: Pace::new(Tuning::default()),
            frames: 0,
            open_gas: 0,
            verdicts: VecDeque::new(),
        }
    }

    fn note_frame(&mut self, gas: u64, now: Instant) {
        self.pace.spend(gas, gas);
        (self.frames, self.open_gas) = (self.frames + 1, self.open_gas + gas);
        if self.frames.is_multiple_of(SLOT_FRAMES) {
            let (slot, gas) = (u64::from(self.frames / SLOT_FRAMES), std::mem::take(&mut self.open_gas));
            let begins = self.verdicts.back().map_or(now, |(_, at)| *at);
            self.verdicts.push_back((slot, begins + FRAME * (gas / self.gas_per_frame) as u32));
            self.pace.sealed(slot, gas, FRAME * SLOT_FRAMES, now);
        }
        if let Some((slot, _)) = self.verdicts.pop_front_if(|(_, at)| *at <= now) {
            self.pace.verified(slot, now);
        }
    }
}

struct Rig {
    now: Instant,
    tuning: Tuning,
    pool: Pool,
    gateways: Vec<Windows>,
    /// Each step is a frame's time: on the way to the pool, and back through the log.
    submitted: VecDeque<Vec<Pending>>,
    answers: VecDeque<Vec<(Pending, bool)>>,
    report: Backlog,
    path: Path,
    /// Who waits for keys, and how often each transaction has missed one.
    waiters: Vec<Ticket>,
    misses: HashMap<Address, u8>,
    /// The place of each transaction in flight.
    places: HashMap<Address, Place>,
    gateway_of: HashMap<Address, usize>,
    served_by_gateway: [usize; GATEWAYS],
    template: Transaction,
    senders: u64,
    /// How long a serial source may run in a frame.
    serial_time: Duration,
    verifiers: Option<Verifiers>,
}

impl Rig {
    fn new() -> Self {
        Self::with(Tuning::default(), 2)
    }

    fn with(tuning: Tuning, commit_frames: usize) -> Self {
        Self {
            now: Instant::now(),
            tuning,
            pool: Pool::new(tuning),
            gateways: (0..GATEWAYS).map(|_| Windows::new(tuning)).collect(),
            submitted: [Vec::new()].into(),
            answers: (0..commit_frames).map(|_| Vec::new()).collect(),
            report: Backlog::default(),
            path: Path::default(),
            waiters: Vec::new(),
            misses: HashMap::default(),
            places: HashMap::default(),
            gateway_of: HashMap::default(),
            served_by_gateway: [0; GATEWAYS],
            template: Transaction::clone(&sign(1, 0, Address::ZERO, 0)),
            senders: 0,
            serial_time: FRAME / 3,
            verifiers: None,
        }
    }

    fn run<const N: usize>(&mut self, frames: usize, sources: [Source; N]) -> [Tally; N] {
        let mut tallies = [Tally::default(); N];
        for _ in 0..frames {
            self.arrive(&sources, &mut tallies);
            self.submitted.pop_front().unwrap().into_iter().for_each(|it| self.pool.insert(it).unwrap());
            self.pool.expire(self.now);
            self.execute(&sources, &mut tallies);
            self.now += FRAME;
            for (pending, was_served) in self.answers.pop_front().unwrap() {
                let (gateway, place) = (
                    self.gateway_of.remove(&pending.sender().signer).unwrap(),
                    self.places.remove(&pending.sender().signer),
                );
                self.gateways[gateway].release(place.unwrap(), was_served.then_some(self.now));
                self.served_by_gateway[gateway] += usize::from(was_served);
            }
            let report = std::mem::replace(&mut self.report, self.pool.lines.backlog());
            self.gateways
                .iter_mut()
                .for_each(|it| it.follow(&[(Overload::Execution, &report)], self.path, self.now));
        }
        tallies
    }

    fn arrive(&mut self, sources: &[Source], tallies: &mut [Tally]) {
        let mut submitted = Vec::new();
        let longest = sources.iter().map(|source| source.per_frame).max().unwrap();
        for (step, (number, source)) in
            (0..longest).flat_map(|step| sources.iter().enumerate().map(move |it| (step, it)))
        {
            if step * source.per_frame / longest == (step + 1) * source.per_frame / longest {
                continue;
            }
            self.senders += 1;
            let random = self.senders.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let [kind, member] = [number as u32 + 1, (random >> 40) as u32 % source.lanes];
            let lane =
                Lane(member + 1).in_family(Lane(kind << 12 ^ if source.is_one_family { 0 } else { member }));
            let gateway = (random >> 20) as usize % GATEWAYS;
            let Ok(place) = self.gateways[gateway].admit(lane, self.now) else {
                tallies[number].refused += 1;
                continue;
            };
            let mut signer = Address::from(U160::from(self.senders));
            signer[0] = number as u8;
            self.places.insert(signer, place);
            self.gateway_of.insert(signer, gateway);
            let transaction = Transaction { signer, ..self.template.clone() };
            let mut pending = Pending::new(transaction.into(), gateway as u64, self.now);
            (pending.lane, pending.gas_limit) = (lane, source.gas);
            submitted.push(pending);
        }
        self.submitted.push_back(submitted);
    }

    fn execute(&mut self, sources: &[Source], tallies: &mut [Tally]) {
        let late = self.pool.evict_late(self.now - self.tuning.calm.deadline, self.now);
        let offer = self.pool.offer(self.verifiers.as_mut().map_or(u64::MAX, |it| it.pace.room(self.now)));
        let (mut spent, mut left_out) = (vec![Duration::ZERO; sources.len()], Vec::new());
        for (place, transaction) in offer.transactions.iter().enumerate() {
            let number = usize::from(transaction.signer[0]);
            if spent.iter().sum::<Duration>() >= FRAME {
                left_out.push((place, LeftOut::NoRoom));
                tallies[number].cut += 1;
            } else if sources[number].is_serial && spent[number] >= self.serial_time {
                left_out
                    .push((place, LeftOut::Throttled { chain: transaction.home, contract: Address::ZERO }));
            } else {
                spent[number] += sources[number].cost;
                if sources[number].cold_rounds > 0
                    && let misses = self.misses.entry(transaction.signer).or_default()
                    && *misses < sources[number].cold_rounds
                {
                    *misses += 1;
                    left_out.push((
                        place,
                        LeftOut::Missing(vec![(transaction.home, Key::Account(Address::ZERO))]),
                    ));
                }
            }
        }
        let settled = self.pool.settle(offer, left_out, self.now);
        if let Some(verifiers) = &mut self.verifiers {
            verifiers.note_frame(settled.included.iter().map(|it| u64::from(it.gas_limit)).sum(), self.now);
        }
        let waiters = settled.missing.into_iter().map(|(ticket, _)| ticket).collect();
        std::mem::replace(&mut self.waiters, waiters).into_iter().for_each(|ticket| self.pool.answer(ticket));
        let late = late.into_iter().flat_map(|it| it.1).chain(settled.shed.into_iter().flat_map(|it| it.1));
        let late = late.chain(settled.late.into_iter().flatten());
        let included = settled.included.into_iter().map(|it| (it, true));
        let answers: Vec<_> = included.chain(late.map(|it| (it, false))).collect();
        for (pending, was_served) in &answers {
            let tally = &mut tallies[usize::from(pending.transaction.signer[0])];
            *(if *was_served { &mut tally.served } else { &mut tally.late }) += 1;
            tally.longest_wait = tally.longest_wait.max(self.now - pending.arrived);
        }
        self.answers.push_back(answers);
    }
}

/// A storm has its place in the common line until that has been behind for a few frames.
#[track_caller]
fn assert_unharmed_at_onset(tally: Tally) {
    assert!(tally.refused + tally.late == 0 && tally.longest_wait <= 8 * FRAME, "{tally:?}");
}

#[track_caller]
fn assert_unharmed(tally: Tally) {
    assert!(tally.refused + tally.late == 0 && tally.longest_wait <= 3 * FRAME, "{tally:?}");
}

#[test]
fn a_storm_takes_all_the_room_that_is_left_and_no_more_from_its_first_frame() {
    let mut rig = Rig::new();
    rig.run(SECOND, [PAYMENTS]);
    let [payments, swaps] = rig.run(5 * SECOND, [PAYMENTS, SWAPS]);
    assert_unharmed(payments);
    assert!(swaps.served >= 5 * SECOND * 195, "{swaps:?}");
    let [_, swaps] = rig.run(SECOND, [PAYMENTS, SWAPS]);
    assert!(swaps.longest_wait <= 8 * FRAME, "{swaps:?}");
}

#[test]
fn equal_storms_share_that_room() {
    let (mut rig, sources) = (Rig::new(), [PAYMENTS, SWAPS, SWAPS, SWAPS]);
    assert_unharmed_at_onset(rig.run(SECOND / 5, sources)[0]);
    let [payments, storms @ ..] = rig.run(5 * SECOND, sources);
    assert_unharmed(payments);
    assert!(storms.iter().all(|storm| storm.served >= 5 * SECOND * 200 / 6), "{storms:?}");
}

#[test]
fn offers_fit_what_runs_and_storms_of_unequal_cost_still_share_by_time() {
    let storm = |micros| Source { cost: Duration::from_micros(micros), ..SWAPS };
    let (mut rig, sources) = (Rig::new(), [PAYMENTS, storm(15), storm(30), storm(60)]);
    rig.run(SECOND, sources);
    let [payments, storms @ ..] = rig.run(5 * SECOND, sources);
    assert_unharmed(payments);
    let times = [0, 1, 2].map(|at| sources[1 + at].cost * storms[at].served as u32);
    let left = FRAME / 2 * 5 * SECOND as u32;
    assert!(times.iter().all(|time| *time >= left / 4), "{times:?}");
    let [served, cut] =
        [|it: &Tally| it.served, |it: &Tally| it.cut].map(|count| storms.iter().map(count).sum::<usize>());
    assert!(cut * 4 < served, "{storms:?}");
}

#[test]
fn a_storm_that_becomes_cheap_soon_has_all_the_room_again() {
    let (mut rig, storm) = (Rig::new(), |micros| Source { cost: Duration::from_micros(micros), ..SWAPS });
    rig.run(2 * SECOND, [PAYMENTS, storm(100)]);
    rig.run(SECOND / 5, [PAYMENTS, storm(20)]);
    let [payments, cheap] = rig.run(SECOND, [PAYMENTS, storm(20)]);
    assert_unharmed(payments);
    assert!(cheap.served >= SECOND * 245, "{cheap:?}");
}

#[test]
fn a_large_lane_that_keeps_up_is_not_taken_for_a_storm() {
    let popular = Source { per_frame: 100, gas: 1_000_000, ..SWAPS };
    let (mut rig, sources) = (Rig::new(), [PAYMENTS, popular, SWAPS, TANGLE]);
    // Until the storms are known to be overloaded, it takes turns with them whenever it has fallen behind.
    let [_, at_first, ..] = rig.run(SECOND, sources);
    assert_unharmed_at_onset(at_first);
    let [payments, popular, ..] = rig.run(4 * SECOND, sources);
    assert_unharmed(payments);
    assert_unharmed(popular);
}

#[test]
fn a_storm_that_brings_little_gas_is_contained_by_its_cost_through_any_number_of_lanes() {
    for lanes in [1, 20, 1 << 16] {
        let mut rig = Rig::new();
        let [payments, tangle] = rig.run(5 * SECOND, [PAYMENTS, Source { lanes, ..TANGLE }]);
        assert_unharmed(payments);
        assert!(tangle.served >= 5 * SECOND * 3, "{lanes} lanes: {tangle:?}");
        assert!(tangle.refused + tangle.late > 0 && rig.pool.len() < 2_000, "{lanes} lanes: {tangle:?}");
    }
}

#[test]
fn a_backlog_that_drains_soon_is_never_refused() {
    let (mut rig, hot) = (Rig::new(), Source { per_frame: 140, ..SWAPS });
    let burst =
        rig.run(1, [PAYMENTS, hot].map(|source| Source { per_frame: 12 * source.per_frame, ..source }));
    let after = rig.run(2 * SECOND, [PAYMENTS, hot]);
    assert!(burst.iter().chain(&after).all(|tally| tally.refused + tally.late == 0), "{after:?}");
    assert_eq!(rig.pool.len(), 0);
}

#[test]
fn every_outcome_comes_by_the_deadline_and_capacity_is_used_from_the_first_frame_of_any_surge() {
    for (micros, times, commit_frames) in [(25, 3, 2), (25, 3, 30), (500, 10, 2), (5_000, 100, 2)] {
        let (mut rig, capacity) = (Rig::with(Tuning::default(), commit_frames), 10_000 / micros);
        let surge =
            Source { per_frame: times * capacity, cost: Duration::from_micros(micros as u64), ..PAYMENTS };
        let [tally] = rig.run(5 * SECOND, [surge]);
        assert!(tally.longest_wait <= rig.tuning.calm.deadline + 3 * FRAME, "{tally:?}");
        assert!(tally.served * 100 >= 5 * SECOND * capacity * 95, "{tally:?}");
        assert!(tally.late * 50 < tally.refused, "{tally:?}");
        rig.served_by_gateway = [0; GATEWAYS];
        rig.run(2 * SECOND, [surge]);
        let served = rig.served_by_gateway;
        assert!(served.iter().all(|served| served * 5 >= 2 * SECOND * capacity), "{served:?}");
    }
}

#[test]
fn a_chase_that_can_end_by_the_deadline_is_served_and_any_other_is_refused_by_then() {
    for gas in [100_000, 1_500_000] {
        let chase = |cold_rounds| Source { per_frame: 1, gas, cold_rounds, ..PAYMENTS };
        let mut rig = Rig::new();
        let [payments, brief, endless] = rig.run(5 * SECOND, [PAYMENTS, chase(25), chase(50)]);
        assert_unharmed(payments);
        assert!(brief.served > 4 * SECOND && brief.refused + brief.late == 0, "{brief:?}");
        assert!(endless.late > 4 * SECOND && endless.served == 0, "{endless:?}");
        assert!(endless.longest_wait <= rig.tuning.calm.deadline + FRAME, "{endless:?}");
    }
}

/// As in a builder's first seconds, when it has neither the state nor programs that predict the keys.
#[test]
fn an_excess_of_calls_that_keep_missing_keys_is_refused_on_arrival() {
    for (cold_rounds, per_frame) in [(2, 40), (3, 20), (5, 12), (8, 20)] {
        let cost = Duration::from_micros(100);
        let [_, cold] =
            Rig::new().run(3 * SECOND, [PAYMENTS, Source { per_frame, cost, cold_rounds, ..SWAPS }]);
        // Half of each frame is left, and each call is executed once more for every miss.
        let room = 3 * SECOND * 50 / usize::from(cold_rounds + 1);
        assert!(cold.late == 0 && cold.served * 10 >= room * 9, "{cold_rounds} misses: {cold:?}");
    }
}

#[test]
fn at_three_times_capacity_all_kinds_are_served_promptly_and_service_then_recovers() {
    let mut rig = Rig::new();
    let calm = [PAYMENTS, Source { per_frame: 100, ..SWAPS }];
    let surge = calm.map(|source| Source { per_frame: 4 * source.per_frame, ..source });
    rig.run(4 * SECOND, surge);
    let [payments, hot] = rig.run(4 * SECOND, surge);
    assert_eq!(payments.served + hot.served, 4 * SECOND * 400, "{payments:?} {hot:?}");
    assert!(hot.served * 6 > payments.served, "{payments:?} {hot:?}");
    assert!(payments.longest_wait <= 6 * FRAME && hot.longest_wait <= 10 * FRAME, "{payments:?} {hot:?}");

    rig.run(SECOND, calm);
    assert!(rig.gateways.iter().all(|windows| windows.limited() == 0));
    rig.run(SECOND, calm).into_iter().for_each(assert_unharmed);
}

/// The main workload's shares: a hot pool's two lanes, one contract on every chain, and the rest. At 10 µs each, it needs the whole builder.
fn main_mix(times: f64, micros: u64) -> [Source; 4] {
    let part = |per_frame: f64, source| Source {
        per_frame: (times * per_frame) as usize,
        cost: Duration::from_micros(micros),
        ..source
    };
    let family = Source { lanes: 64, is_one_family: true, gas: 500_000, ..SWAPS };
    [part(640.0, PAYMENTS), part(160.0, family), part(120.0, SWAPS), part(80.0, SWAPS)]
}

/// As measured: for a quarter of a second most calls miss a key, and have no program.
#[test]
fn a_cold_builder_refuses_nothing_that_it_can_serve_once_warm() {
    let mut rig = Rig { path: Path { is_warming: true, ..Path::default() }, ..Rig::new() };
    let cold = rig.run(SECOND / 4, main_mix(0.4, 40).map(|source| Source { cold_rounds: 1, ..source }));
    let warm = rig.run(SECOND / 2, main_mix(0.4, 10));
    assert!(cold.iter().chain(&warm).all(|it| it.refused + it.late == 0), "{cold:?} {warm:?}");
}

/// As when its host takes its cores away. The busy lanes get lines of their own, and no room until the rest is served.
#[test]
fn a_slow_spell_of_a_warm_builder_refuses_nothing() {
    let mut rig = Rig::new();
    rig.run(SECOND / 2, main_mix(0.4, 10));
    let slow = rig.run(SECOND / 4, main_mix(0.4, 50));
    let after = rig.run(SECOND / 2, main_mix(0.4, 10));
    assert!(slow.iter().chain(&after).all(|it| it.refused + it.late == 0), "{slow:?} {after:?}");
}

#[test]
fn a_cold_builder_still_refuses_a_surge_on_arrival() {
    let mut rig = Rig { path: Path { is_warming: true, ..Path::default() }, ..Rig::new() };
    let cold = rig.run(SECOND / 4, main_mix(2.0, 40).map(|source| Source { cold_rounds: 1, ..source }));
    let warm = rig.run(SECOND * 3 / 4, main_mix(2.0, 10));
    let (refused, late) =
        cold.iter().chain(&warm).fold((0, 0), |sum, it| (sum.0 + it.refused, sum.1 + it.late));
    assert!(late * 8 < refused, "{late} late, {refused} on arrival");
}

#[test]
fn in_a_general_surge_a_large_family_is_served_at_least_half_as_often_as_the_rest() {
    for times in [0.3, 0.6] {
        let mut rig = Rig::new();
        // It takes five times as long, so these are 1.5 and 3 times the capacity.
        rig.run(SECOND, main_mix(times, 50));
        let [rest, family, ..] = rig.run(2 * SECOND, main_mix(times, 50));
        let share = |it: Tally| it.served as f64 / (it.served + it.refused + it.late) as f64;
        assert!(share(family) > share(rest) / 2.0, "{times}: {family:?} {rest:?}");
    }
}

#[test]
fn a_cheap_lane_keeps_its_rate_among_many_costly_ones_and_their_backlog_is_short() {
    let (mut rig, hot) = (Rig::new(), Source { per_frame: 20, ..SWAPS });
    let costly = Source {
        per_frame: 32,
        lanes: 12,
        gas: 500_000,
        cost: Duration::from_millis(2),
        is_serial: false,
        cold_rounds: 0,
        is_one_family: false,
    };
    rig.run(5 * SECOND, [hot, costly]);
    let [hot, costly] = rig.run(2 * SECOND, [hot, costly]);
    assert!(hot.served >= 2 * SECOND * 18 && costly.served >= 2 * SECOND * 4, "{hot:?} {costly:?}");
    assert!(rig.pool.len() < 300, "{} wait", rig.pool.len());
}

#[test]
fn traffic_that_needs_four_fifths_of_the_builder_recovers_from_a_backlog_during_a_storm() {
    let (mut rig, payments) = (Rig::new(), Source { per_frame: 320, ..PAYMENTS });
    rig.run(2 * SECOND, [payments, SWAPS]);
    let [burst, _] = rig.run(1, [Source { per_frame: 3_000, ..payments }, SWAPS]);
    let [draining, _] = rig.run(3 * SECOND, [payments, SWAPS]);
    assert_eq!(burst.refused + burst.late + draining.refused + draining.late, 0);
    assert_unharmed(rig.run(SECOND, [payments, SWAPS])[0]);
}

#[test]
fn a_storm_on_one_contract_of_every_chain_is_refused_alone() {
    let (mut rig, sources) = (Rig::new(), [PAYMENTS, Source { lanes: 64, is_one_family: true, ..SWAPS }]);
    assert_unharmed_at_onset(rig.run(SECOND, sources)[0]);
    let [payments, storm] = rig.run(3 * SECOND, sources);
    assert_unharmed(payments);
    assert!(storm.served >= 3 * SECOND * 195, "{storm:?}");
}

#[test]
fn a_popular_token_is_not_taken_for_a_storm_beside_one_that_is_mostly_refused() {
    let (mut rig, token) = (Rig::new(), Source { per_frame: 260, is_one_family: true, ..PAYMENTS });
    rig.run(3 * SECOND, [token, SWAPS]);
    rig.run(1, [Source { per_frame: 2_000, ..token }, SWAPS]);
    rig.run(6, [token, SWAPS]);
    assert_eq!(rig.pool.lines.own_lines(), 1);
}

#[test]
fn long_calls_on_many_contracts_are_refused_alone() {
    let long = Source {
        per_frame: 10,
        lanes: 64,
        gas: 2_000_000,
        cost: Duration::from_millis(2),
        is_serial: false,
        cold_rounds: 0,
        is_one_family: false,
    };
    let mut rig = Rig::new();
    assert_unharmed_at_onset(rig.run(2 * SECOND, [PAYMENTS, long])[0]);
    let [payments, long] = rig.run(3 * SECOND, [PAYMENTS, long]);
    assert_unharmed_at_onset(payments);
    assert!(long.served >= 3 * SECOND * 2 && long.late == 0, "{long:?}");
}

/// As when the committer loses its core for a moment.
#[test]
fn a_contract_that_is_throttled_for_a_few_frames_is_not_taken_for_a_storm() {
    let hot = Source { per_frame: 140, cost: Duration::from_micros(5), is_serial: true, ..SWAPS };
    for frames in 1..=3 {
        let mut rig = Rig::new();
        rig.run(SECOND, [PAYMENTS, hot]);
        rig.serial_time = Duration::from_micros(1);
        rig.run(frames, [PAYMENTS, hot]);
        rig.serial_time = FRAME / 3;
        rig.run(SECOND, [PAYMENTS, hot]).into_iter().for_each(assert_unharmed_at_onset);
    }
}

/// As with arbitrage, whose cost swings: a line that was once overloaded stands behind others that nearly keep up.
#[test]
fn no_line_starves_among_others_that_nearly_keep_up() {
    let (mut rig, mut late, mut refused) = (Rig::new(), 0, 0);
    for spell in 0..60 {
        let cost = Duration::from_micros([60, 130, 90, 170, 110, 70, 150][spell % 7]);
        let pool = |per_frame| Source { per_frame, gas: 1_000_000, cost, ..SWAPS };
        let sources = [Source { gas: 21_000, ..PAYMENTS }, pool(20), pool(15), pool(12), pool(10), pool(8)];
        let [payments, pools @ ..] = rig.run(SECOND * 2 / 5, sources);
        assert_eq!(payments.refused + payments.late, 0);
        pools.iter().for_each(|pool| (late, refused) = (late + pool.late, refused + pool.refused));
    }
    assert!(late * 50 < refused, "{late} late, {refused} on arrival");
}

/// One of its causes. The pace starts only when a verdict is late, and must then fall below the ordinary load.
#[test]
#[should_panic(expected = "N671:")]
fn known_n671_payments_keep_their_rate_beside_a_storm_that_overloads_the_verifiers() {
    let capacity = PAYMENTS.per_frame as u64 * u64::from(PAYMENTS.gas) * 5 / 4;
    let mut rig = Rig { verifiers: Some(Verifiers::new(capacity)), ..Rig::new() };
    let storm = |per_frame| Source { per_frame, ..SWAPS };
    // The builder itself has room for all.
    let sources =
        [PAYMENTS, storm(60), storm(340)].map(|source| Source { cost: Duration::from_micros(10), ..source });
    assert_unharmed(rig.run(10 * SECOND, [sources[0]])[0]);
    let [payments, ..] = rig.run(20 * SECOND, sources);
    assert!(payments.served * 100 >= 20 * SECOND * PAYMENTS.per_frame * 95, "N671: {payments:?}");
}
