//! The pool under storms and overload, on a simulated clock, between a model of a gateway and one of the engine.

use super::*;
use crate::testing::sign;
use alloy_primitives::{Address, U160};
use flotilla_engine::LeftOut;
use flotilla_protocol::{
    Transaction,
    rpc::builder::{Allowances, Lane},
};

const FRAME: Duration = Duration::from_millis(10);
const SECOND: usize = 100;
/// How many frames pass before a gateway has an allowance.
const WORD_DELAY: usize = 3;

/// Some traffic. Each transaction has a sender of its own.
#[derive(Clone, Copy)]
struct Source {
    per_frame: usize,
    /// It is spread evenly over these.
    lanes: u32,
    gas: u32,
    cost: Duration,
    /// The engine gives it a third of a frame.
    is_serial: bool,
}

/// Takes half of the builder's time.
const PAYMENTS: Source =
    Source { per_frame: 200, lanes: 100, gas: 100_000, cost: Duration::from_micros(25), is_serial: false };
/// Would take one and a half builders.
const SWAPS: Source =
    Source { per_frame: 600, lanes: 1, gas: 400_000, cost: Duration::from_micros(25), is_serial: false };
/// Brings little gas, and would take eight times its share.
const TANGLE: Source =
    Source { per_frame: 26, lanes: 1, gas: 30_000, cost: Duration::from_millis(1), is_serial: true };

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    served: usize,
    refused: usize,
    longest_wait: Duration,
}

struct Rig {
    now: Instant,
    pool: Pool,
    words: VecDeque<Allowances>,
    /// In hundredths of a transaction.
    tokens: HashMap<LineId, u64>,
    template: Transaction,
    senders: u64,
}

impl Rig {
    fn new() -> Self {
        let (template, words) =
            (Transaction::clone(&sign(1, 0, Address::ZERO, 0)), vec![Vec::new(); 1 + WORD_DELAY]);
        Self {
            now: Instant::now(),
            pool: Pool::default(),
            words: words.into(),
            tokens: HashMap::default(),
            template,
            senders: 0,
        }
    }

    fn run<const N: usize>(&mut self, frames: usize, sources: [Source; N]) -> [Tally; N] {
        let mut tallies = [Tally::default(); N];
        for _ in 0..frames {
            self.arrive(&sources, &mut tallies);
            self.now += FRAME;
            self.pool.expire(self.now);
            self.execute(&sources, &mut tallies);
            self.words.push_back(self.pool.lines.allowances());
        }
        tallies
    }

    fn arrive(&mut self, sources: &[Source], tallies: &mut [Tally]) {
        let fill = |(line, rate): (_, u32)| {
            (line, self.tokens.get(&line).map_or(0, |left| left % 100) + u64::from(rate))
        };
        self.tokens = self.words.pop_front().unwrap().into_iter().map(fill).collect();
        let allowances = &mut self.tokens;
        let longest = sources.iter().map(|source| source.per_frame).max().unwrap();
        for (step, (number, source)) in
            (0..longest).flat_map(|step| sources.iter().enumerate().map(move |it| (step, it)))
        {
            if step * source.per_frame / longest == (step + 1) * source.per_frame / longest {
                continue;
            }
            self.senders += 1;
            let lane = Lane(
                ((number as u32) << 24) | (((self.senders * 2_654_435_761) >> 16) as u32 % source.lanes),
            );
            let line =
                Some(LineId::Own(lane)).filter(|own| allowances.contains_key(own)).unwrap_or(LineId::Common);
            match allowances.get_mut(&line) {
                Some(0..100) => {
                    self.pool.lines.press(line);
                    tallies[number].refused += 1;
                    continue;
                }
                Some(left) => *left -= 100,
                None => {}
            }
            let mut signer = Address::from(U160::from(self.senders));
            signer[0] = number as u8;
            let mut pending =
                Pending::new(Transaction { signer, ..self.template.clone() }.into(), 0, self.now);
            (pending.lane, pending.gas_limit) = (lane, source.gas);
            self.pool.insert(pending).unwrap();
        }
    }

    fn execute(&mut self, sources: &[Source], tallies: &mut [Tally]) {
        let offer = self.pool.offer();
        let (mut spent, mut left_out) = (vec![Duration::ZERO; sources.len()], Vec::new());
        for (place, transaction) in offer.transactions.iter().enumerate() {
            let number = usize::from(transaction.signer[0]);
            if spent.iter().sum::<Duration>() >= FRAME {
                left_out.push((place, LeftOut::NoRoom));
            } else if sources[number].is_serial && spent[number] >= FRAME / 3 {
                left_out
                    .push((place, LeftOut::Throttled { chain: transaction.home, contract: Address::ZERO }));
            } else {
                spent[number] += sources[number].cost;
            }
        }
        let settled = self.pool.settle(offer, left_out, self.now);
        for pending in settled.included {
            let tally = &mut tallies[usize::from(pending.transaction.signer[0])];
            tally.served += 1;
            tally.longest_wait = tally.longest_wait.max(self.now - pending.arrived);
        }
        settled
            .refused
            .iter()
            .for_each(|(it, _)| tallies[usize::from(it.transaction.signer[0])].refused += 1);
    }
}

#[track_caller]
fn assert_unharmed(tally: Tally) {
    assert!(tally.refused == 0 && tally.longest_wait <= 3 * FRAME, "{tally:?}");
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
    let [payments, storms @ ..] = Rig::new().run(5 * SECOND, [PAYMENTS, SWAPS, SWAPS, SWAPS]);
    assert_unharmed(payments);
    assert!(storms.iter().all(|storm| storm.served >= 5 * SECOND * 200 / 6), "{storms:?}");
}

#[test]
fn a_large_lane_that_keeps_up_is_not_taken_for_a_storm() {
    let popular = Source { per_frame: 100, gas: 1_000_000, ..SWAPS };
    let (mut rig, sources) = (Rig::new(), [PAYMENTS, popular, SWAPS, TANGLE]);
    // Until the storms are metered, it takes turns with them whenever it has fallen behind.
    let [_, at_first, ..] = rig.run(SECOND, sources);
    assert!(at_first.refused == 0 && at_first.longest_wait <= 8 * FRAME, "{at_first:?}");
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
        assert!(tangle.refused > 0 && rig.pool.len() < 2_000, "{lanes} lanes: {tangle:?}");
    }
}

#[test]
fn a_backlog_that_drains_is_never_refused() {
    let (mut rig, hot) = (Rig::new(), Source { per_frame: 140, ..SWAPS });
    // Over three seconds of the builder's time.
    let burst =
        rig.run(1, [PAYMENTS, hot].map(|source| Source { per_frame: 360 * source.per_frame, ..source }));
    let after = rig.run(22 * SECOND, [PAYMENTS, hot]);
    assert!(burst.iter().chain(&after).all(|tally| tally.refused == 0), "{after:?}");
    assert_eq!(rig.pool.len(), 0);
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
    assert!(payments.longest_wait <= 5 * FRAME && hot.longest_wait <= 10 * FRAME, "{payments:?} {hot:?}");

    rig.run(SECOND, calm);
    assert!(rig.pool.lines.allowances().is_empty());
    rig.run(SECOND, calm).into_iter().for_each(assert_unharmed);
}

#[test]
fn a_cheap_lane_keeps_its_rate_among_many_costly_ones_and_their_backlog_is_short() {
    let (mut rig, hot) = (Rig::new(), Source { per_frame: 20, ..SWAPS });
    let costly =
        Source { per_frame: 32, lanes: 12, gas: 500_000, cost: Duration::from_millis(2), is_serial: false };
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
    assert_eq!(burst.refused + draining.refused, 0);
    assert_unharmed(rig.run(SECOND, [payments, SWAPS])[0]);
}
