use super::{Chase, TURNS_AFTER};
use crate::{
    assembler::Linker,
    cold::ColdKeys,
    effect::{Effect, Job},
    executor::Executor,
    pending::Pending,
    pool::Pool,
    sequencer::{Input, Sequencer},
    testing::{home, pending, sign, sign_with_gas},
};
use alloy_primitives::{Address, TxHash, U256, hex, keccak256};
use flotilla_engine::LeftOut;
use flotilla_protocol::{Account, Event, Key, Lease, Overload, Params, Refusal, Transaction, Value};
use flotilla_view::Fetched;
use std::{
    collections::HashMap,
    slice::Chunks,
    sync::Arc,
    time::{Duration, Instant},
};

const LIST: Address = Address::repeat_byte(9);
/// Follows as many links from slot 0 as the call's value.
const CODE: [u8; 15] = hex!("345f5b549060019003908160025700");

fn walk(user: u8, links: u64) -> Arc<Transaction> {
    sign_with_gas(user, 0, LIST, links, 100_000 + 2_200 * links)
}

fn stored(key: &Key) -> Value {
    match key {
        Key::Storage(_, slot) => Value::word(keccak256(slot.to_be_bytes::<32>()).into()),
        Key::Code(_) => Value::Code(CODE.into()),
        Key::Account(address) => {
            let code_hash = (*address == LIST).then(|| keccak256(CODE));
            Value::account(Account { balance: U256::from(u64::MAX), code_hash, nonce: 0 })
        }
    }
}

/// In the test's own time.
struct Speed {
    /// How long shards take to answer.
    read_ms: u64,
    /// How often the builder's loop gets a core.
    turn_ms: u64,
}

const FAST: Speed = Speed { read_ms: 2, turn_ms: 1 };

/// Gives a new builder two calls and a payment every 5 ms. Returns, for each call, the millisecond in which it
/// succeeded, or its refusal.
fn start_cold(speed: Speed, calls: &[Arc<Transaction>]) -> Vec<Result<u64, Refusal>> {
    serve(speed, calls.chunks(2), (Executor::serial, &stored))
}

type World<'a> = (fn(&Params) -> Executor, &'a dyn Fn(&Key) -> Value);

/// The same for any batches of calls, with this engine and what the shards hold.
fn serve(
    speed: Speed,
    mut arrivals: Chunks<Arc<Transaction>>,
    (executor, stored): World,
) -> Vec<Result<u64, Refusal>> {
    let calls = arrivals.clone().flatten();
    let (params, start) = (Params { slot_ms: 3_600_000, ..Params::default() }, Instant::now());
    let mut sequencer = Sequencer::new("this".into(), params.clone(), 16, executor(&params), start);
    let logged = |event| Input::Log { index: 0, event, digest: None };
    let mut inputs = vec![
        (0, logged(Event::CaughtUp { lease: Lease::default(), redo: None, redo_cursor: 0 })),
        (0, logged(Event::Epoch(Lease { epoch: 1, holder: Some("this".into()) }))),
    ];
    let (mut assembler, mut outcomes) = (None, HashMap::<TxHash, _>::new());
    for ms in 0..1_000 {
        let now = start + Duration::from_millis(ms);
        if ms % 5 == 0 {
            let batch =
                arrivals.next().into_iter().flatten().cloned().chain([sign(0, ms / 5, Address::ZERO, 1)]);
            let transactions = batch.map(|transaction| Pending::new(transaction, 0, now)).collect();
            inputs.push((ms, Input::Submitted { epoch: 1, transactions }));
        }
        if ms % speed.turn_ms != 0 {
            continue;
        }
        inputs.extract_if(.., |(due, _)| *due <= ms).for_each(|(_, input)| sequencer.receive(input, now));
        sequencer.fetch(now);
        sequencer.sweep_and_step(now);
        sequencer.wait_for_engine();
        sequencer.fetch(now);
        for effect in sequencer.take_effects() {
            match effect {
                Effect::StartRun(run) => {
                    assembler = Some(Linker { epoch: 1, tip: run.tip });
                }
                Effect::Publish(Job::Frame { id, packing, .. }) => {
                    let batch = packing.batch();
                    assert!(batch.transactions.iter().all(|it| it.executed.context.success));
                    outcomes.extend(batch.transactions.iter().map(|it| (it.transaction.hash, Ok(ms))));
                    let frame = assembler.as_mut().unwrap().frame(packing.body(), 0);
                    id.set(frame.header.hash()).unwrap();
                    inputs.push((ms + 10, logged(Event::Frame(frame.into()))));
                }
                Effect::Fetch { keys, .. } => {
                    let values = keys.iter().map(|(_, key)| stored(key)).collect();
                    inputs.push((ms + speed.read_ms, Input::Fetched(Fetched { slot: 0, keys, values })));
                }
                Effect::Refuse { refusals, .. } => {
                    outcomes.extend(refusals.into_iter().map(|it| (it.hash, Err(it.refusal))));
                }
                _ => {}
            }
        }
    }
    calls.map(|call| outcomes[&call.hash].clone()).collect()
}

#[test]
fn a_new_builder_serves_every_walk_of_a_cold_list_within_a_round_trip_for_each_link() {
    for (callers, links) in [(1, 60), (200, 60), (200, 150)] {
        let calls = Vec::from_iter((1..=callers).map(|user| walk(user, links)));
        for (place, outcome) in (0..).zip(start_cold(FAST, &calls)) {
            let waited = outcome.unwrap() - place / 2 * 5;
            assert!(waited <= links * 5 / 2, "call {place} of {callers} took {waited} ms for {links} links");
        }
    }
}

#[test]
fn a_walk_that_outlasts_the_deadline_is_refused_for_cold_reads_and_holds_up_no_short_one() {
    // These three are on one chain, and come together.
    let outcomes = start_cold(FAST, &[walk(2, 1_000), walk(4, 8), walk(6, 1_000)]);
    assert!(matches!(outcomes[1], Ok(..=50)), "{outcomes:?}");
    for long in [&outcomes[0], &outcomes[2]] {
        assert!(matches!(long, Err(Refusal::Overloaded { reason: Overload::ColdReads, .. })), "{long:?}");
    }
}

/// Whether a walk of 60 links, which a fast builder serves, is served beside a short one.
fn serves_a_walk(speed: Speed) -> bool {
    match &start_cold(speed, &[walk(2, 60), walk(4, 8)])[..] {
        [Ok(_), Ok(_)] => true,
        [Err(Refusal::Overloaded { .. }), Ok(_)] => false,
        outcomes => panic!("{outcomes:?}"),
    }
}

#[test]
#[should_panic(expected = "K38:")]
fn known_k38_a_new_builder_that_gets_a_core_every_twelve_milliseconds_serves_a_walk() {
    assert!(serves_a_walk(Speed { turn_ms: 12, ..FAST }), "K38: each link waits for the loop");
}

#[test]
#[should_panic(expected = "K40:")]
fn known_k40_a_new_builder_serves_a_walk_whose_reads_together_outlast_the_deadline() {
    assert!(serves_a_walk(Speed { read_ms: 12, ..FAST }), "K40: each link takes a round trip");
}

/// One of its causes. A standby that has just started holds only what the unfinal frames read.
#[test]
#[should_panic(expected = "N434:")]
fn known_n434_a_builder_that_has_just_started_serves_a_popular_call_in_a_tenth_of_a_second() {
    let calls = Vec::from_iter((1..=200).map(|user| walk(user, 60)));
    let waits =
        Vec::from_iter((0..).zip(start_cold(FAST, &calls)).map(|(place, at)| at.unwrap() - place / 2 * 5));
    assert!(waits[199] <= 100, "{waits:?}");
    assert!(waits[0] <= 100, "N434: the first waited {} ms, and the last {}", waits[0], waits[199]);
}

#[test]
fn a_round_costs_two_runs_however_many_wait_and_though_time_runs_out() {
    let (mut pool, mut cold, mut chase) = (Pool::default(), ColdKeys::default(), Chase::default());
    let (now, link) = (Instant::now(), |number: usize| (home(0), Key::Storage(LIST, U256::from(number))));
    (0..100).for_each(|user| pool.insert(pending(user, 0, 0, now)).unwrap());
    let (offer, misses) = (pool.offer(u64::MAX), (0..100).map(|at| (at, LeftOut::Missing(vec![link(1)]))));
    for (waiter, _) in pool.settle(offer, misses.collect(), now).missing {
        cold.want(link(1), Some(waiter), now);
    }
    for round in 1..=TURNS_AFTER[0] {
        let mut runs = 0;
        let missing = |_: &Transaction| {
            runs += 1;
            Some(vec![link(round + 1)])
        };
        chase.key_arrived(&mut pool, cold.arrived(&link(round)));
        chase.advance(&mut pool, &mut cold, |_| None, now);
        chase.advance(&mut pool, &mut cold, missing, now);
        assert_eq!((runs, pool.runnable()), if round < TURNS_AFTER[0] { (2, 0) } else { (0, 100) });
    }
}

#[test]
fn one_senders_cold_keys_are_fetched_together() {
    // Each takes the next number, and stores at its hash, as an order book does.
    let code = hex!("5f54600101805f555f52600160205f205500");
    let stored = |key: &Key| match key {
        Key::Code(_) => Value::Code(code.into()),
        Key::Account(LIST) => {
            Value::account(Account { code_hash: Some(keccak256(code)), ..Account::default() })
        }
        Key::Storage(..) => Value::Absent,
        key => stored(key),
    };
    let calls = Vec::from_iter((0..700).map(|nonce| sign(1, nonce, LIST, 0)));
    let served = serve(Speed { read_ms: 10, ..FAST }, calls.chunks(7), (Executor::unhurried, &stored));
    for (place, outcome) in (0..).zip(served) {
        assert!(outcome.as_ref().is_ok_and(|at| *at <= place / 7 * 5 + 60), "call {place}: {outcome:?}");
    }
}
