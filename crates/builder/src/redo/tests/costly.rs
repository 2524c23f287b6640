//! A redo whose transactions have turned costly, with a real sequencer and engine.

mod exits;
mod expiry;
mod known;
mod long_calls;
mod passing;
mod refusals;
mod serial;
mod slow_gas;
mod trials;
mod twice;
mod waiting;
mod weight;

use super::*;
use crate::{
    clock::Clock,
    redo::TIME_BUDGET,
    testing::{sign_call, sign_with_gas},
};
use alloy_primitives::{Address, bytes, hex, keccak256};
use flotilla_machine::exit::BRIDGE;
use std::sync::LazyLock;

/// Reads slots until its gas runs out. Each one's value is part of the next one's key.
const CHASER: Address = Address::repeat_byte(0xc0);
const CHASE: Bytes = bytes!("335b8054015f5260205f20600156");
/// Reads four such slots.
const READER: Address = Address::repeat_byte(0xc1);
const READ: Bytes = bytes!("338054015f5260205f208054015f5260205f208054015f5260205f20805400");
/// Draws a ticket, and unless it is paid then reads eight slots whose keys follow from it and from each other.
const LOTTERY: Address = Address::repeat_byte(0xc2);
const DRAW: Bytes = bytes!("5f54600101805f55" "3415600e57005b" "5f5260205f20805401" "5f5260205f20805401" "5f5260205f20805401" "5f5260205f20805401" "5f5260205f20805401" "5f5260205f20805401" "5f5260205f20805401" "5f5260205f20805401");
/// Burns its gas down to 700,000, and then reads 40 slots as [`CHASER`] does. That is too few rounds to be costly.
const BURNER: Address = Address::repeat_byte(0xc3);
static BURN: LazyLock<Bytes> = LazyLock::new(|| {
    [&hex!("5b5a620aae60105f5733")[..], &hex!("8054015f5260205f20").repeat(40)].concat().into()
});
/// Creates a contract whose code is [`STOP`], at an address that follows from its nonce.
const FACTORY: Address = Address::repeat_byte(0xc4);
const MAKE: Bytes = bytes!("6360015ff35f526004601c5ff0");
const STOP: Bytes = bytes!("00");
/// Stores the length of its input, if it has any. Otherwise it logs what it last stored.
const ORACLE: Address = Address::repeat_byte(0xc7);
const TELL: Bytes = bytes!("36600a575f545f5fa100" "5b365f55");
/// Burns its gas down to 700,000.
const SPINNER: Address = Address::repeat_byte(0xc8);
const SPIN: Bytes = bytes!("5b5a620aae60105f57");
/// Reads the timestamp.
const CLOCK: Address = Address::repeat_byte(0xc9);
const TIME: Bytes = bytes!("42");
/// Reads 56 slots as [`CHASER`] does, starting where the last call stopped.
const WALKER: Address = Address::repeat_byte(0xce);
static WALK: LazyLock<Bytes> = LazyLock::new(|| {
    [&hex!("5f54")[..], &hex!("5f5260205f20805401").repeat(56), &hex!("5f55")].concat().into()
});
/// Logs the coinbase's balance.
const TALLY: Address = Address::repeat_byte(0xcf);
const COUNT: Bytes = bytes!("41315f5fa1");
/// The user with no coin.
const PAYEE: u8 = 4;

fn state(key: &Key) -> Value {
    let contract = |code: &Bytes| Account { code_hash: Some(keccak256(code)), ..Account::default() };
    match *key {
        Key::Account(CHASER) => Value::account(contract(&CHASE)),
        Key::Account(READER) => Value::account(contract(&READ)),
        Key::Account(LOTTERY) => Value::account(contract(&DRAW)),
        Key::Account(BURNER) => Value::account(contract(&BURN)),
        Key::Account(FACTORY) => Value::account(contract(&MAKE)),
        Key::Account(ORACLE) => Value::account(contract(&TELL)),
        Key::Account(CLOCK) => Value::account(contract(&TIME)),
        Key::Account(SPINNER) => Value::account(contract(&SPIN)),
        Key::Account(TALLY) => Value::account(contract(&COUNT)),
        Key::Account(WALKER | BRIDGE) => Value::account(contract(&WALK)),
        Key::Account(who) if who == address(PAYEE) => Value::Absent,
        Key::Account(_) => rich(),
        Key::Code(hash) => {
            let known = [CHASE, READ, DRAW, BURN.clone(), MAKE, STOP, TELL, SPIN, TIME, COUNT, WALK.clone()];
            known.into_iter().find(|it| keccak256(it) == hash).map_or(Value::Absent, Value::Code)
        }
        Key::Storage(CHASER | READER | LOTTERY | BURNER | WALKER | BRIDGE, slot) => {
            Value::Word(slot | U256::ONE)
        }
        Key::Storage(..) => Value::Absent,
    }
}

fn call(user: u8, nonce: u64, to: Address) -> Arc<Transaction> {
    sign_with_gas(user, nonce, to, 0, 5_000_000)
}

/// Each transaction comes with the gas that it used on the old branch.
fn redo(owed: &[(Arc<Transaction>, u64)]) -> Bench {
    redo_on(Bench::new(), owed)
}

fn redo_on(bench: Bench, owed: &[(Arc<Transaction>, u64)]) -> Bench {
    let mut bench = Bench { commits: true, state, ..bench };
    bench.take_over();
    bench.abandon(&[frame_of(owed)]);
    bench.load_all();
    bench
}

impl Bench {
    fn run_for(&mut self, seconds: f64) {
        (0..(seconds * 10.0) as u32).for_each(|_| self.submit([]));
    }

    fn is_redone(&self) -> bool {
        !self.sequencer.wants_redo()
    }

    /// Lets the redo run to its end, and gives the places of what it ran, in their new order.
    fn finish(&mut self, owed: &[(Arc<Transaction>, u64)]) -> Vec<usize> {
        (0..1_200).any(|_| {
            self.submit([]);
            self.is_redone()
        });
        assert!(self.is_redone());
        assert!(owed.iter().all(|(it, _)| self.executed.contains(&it.hash)), "a nonce is free");
        let ran = self.results.iter().filter(|it| it.gas_used > 0);
        ran.filter_map(|ran| owed.iter().position(|(it, _)| it.hash == ran.context.hash)).collect()
    }
}

/// One whose redos have no time for what exceeds its allowance.
fn with_budget_spent() -> Bench {
    let mut bench = Bench { commits: true, state, ..Bench::new() };
    bench.sequencer.set_redo_budget(Duration::ZERO);
    bench
}

#[test]
fn chasers_share_one_budget_and_then_fail_without_their_senders_payments() {
    let pair = |user| [(call(user, 0, CHASER), 22_000), (sign(user, 1, address(2), 1), 21_000)];
    let owed = Vec::from_iter((10..110).flat_map(pair));
    let (mut bench, stranger) = (redo(&owed), sign_sponsored(0, 0, 6));
    let began = bench.now;
    bench.submit([&stranger]);
    bench.run_for(TIME_BUDGET.as_secs_f64() - 0.2);
    assert_eq!(bench.executed, [stranger.hash]);
    assert!(bench.finish(&owed).into_iter().eq((1..200).step_by(2)));
    // Each is allowed eight rounds and needs a ninth. Its entry and its payment take a step each.
    assert!(
        bench.now - began < TIME_BUDGET + Duration::from_millis(10) * 100 * 11,
        "it took {:?}",
        bench.now - began
    );
}

#[test]
fn nothing_revoked_passes_a_call_that_has_turned_slow() {
    let owed = [
        (sign_with_gas(0, 0, CHASER, 0, 400_000), 22_000),
        (sign(0, 1, address(PAYEE), PLENTY), 21_000),
        (sign(PAYEE, 0, address(2), 1), 21_000),
        (sign_sponsored(6, 0, 0), 50_000),
        (sign(8, 0, address(10), 1), 21_000),
    ];
    for after_invalid_record in [false, true] {
        let bench = Bench { after_invalid_record, ..Bench::new() };
        assert_eq!(redo_on(bench, &owed).finish(&owed), [0, 1, 2, 3, 4]);
    }
}

fn draws(count: u8) -> Vec<(Arc<Transaction>, u64)> {
    (10..10 + count).map(|user| (call(user, 0, LOTTERY), 50_000)).collect()
}

#[test]
fn a_redo_of_720_calls_that_steer_each_others_keys_ends_in_ten_seconds_and_so_answers_a_resend() {
    let owed = many_draws();
    let mut bench = redo_on(Bench::with(Executor::counting), &owed);
    let start = bench.now;
    bench.submit([&owed[719].0]);
    assert_eq!(bench.finish(&owed).len(), owed.len());
    assert!(bench.now - start <= Duration::from_secs(10), "it took {:?}", bench.now - start);
    assert!(
        bench.refusals.iter().all(|it| matches!(it, Refusal::NonceTooLow { .. })),
        "{:?}",
        bench.refusals
    );
}

/// Three from each of 240 users.
fn many_draws() -> Vec<(Arc<Transaction>, u64)> {
    (0..3).flat_map(|nonce| (10..250).map(move |user| (call(user, nonce, LOTTERY), 50_000))).collect()
}

#[test]
fn a_slow_redo_of_what_costs_the_same_keeps_its_order() {
    let owed = [draws(80), vec![(sign(0, 0, address(2), 1), 21_000)]].concat();
    assert!(redo(&owed).finish(&owed).into_iter().eq(0..owed.len()));
}

#[test]
fn calls_that_need_other_keys_but_no_more_of_them_do_not_fail_when_others_have_spent_the_budget() {
    let owed = [vec![(call(0, 0, CHASER), 22_000)], draws(240)].concat();
    assert!(redo(&owed).finish(&owed).into_iter().eq(1..owed.len()));
}

#[test]
fn nor_does_one_whose_keys_new_work_would_move() {
    let owed = draws(1);
    let mut bench = redo_on(with_budget_spent(), &owed);
    // Each moves the ticket on, and needs no cold key.
    bench.stream = (0..4_000).map(|nonce| sign(0, nonce, LOTTERY, 1)).collect();
    assert_eq!(bench.finish(&owed), [0]);
    bench.run_for(0.5);
    assert!(bench.executed.len() > 50 && bench.refused.is_empty());
}

#[test]
fn keys_that_the_old_branch_read_cost_nothing() {
    let (mut before, chaser) = (idle(), sign_with_gas(10, 0, CHASER, 0, 600_000));
    while before.executed.is_empty() {
        before.submit([&chaser]);
    }
    let mut bench = with_budget_spent();
    bench.take_over();
    bench.abandon(&before.frames);
    bench.load_all();
    bench.finish(&[]);
    assert_eq!(bench.results, before.results);

    let for_new_keys = [(chaser, 600_000)];
    assert!(redo_on(with_budget_spent(), &for_new_keys).finish(&for_new_keys).is_empty());
}

#[test]
fn gas_alone_fails_a_call_only_if_it_has_grown_and_the_budget_is_spent() {
    let redone = |bench, to, gas_before| {
        let pay = |user, nonce| (sign(user, nonce, address(2), 1), 21_000);
        // It now needs over 520,000.
        let owed = [pay(0, 0), (sign_with_gas(10, 0, to, 0, 1_220_000), gas_before), pay(10, 1), pay(0, 1)];
        redo_on(bench, &owed).finish(&owed)
    };
    for to in [BURNER, SPINNER] {
        assert_eq!(redone(with_budget_spent(), to, 120_000), [0, 2, 3]);
        assert_eq!(redone(with_budget_spent(), to, 220_000), [0, 1, 2, 3]);
        assert_eq!(redone(Bench::new(), to, 22_000), [0, 1, 2, 3]);
    }
}

#[test]
fn a_call_that_first_used_millions_of_gas_has_an_allowance_too() {
    let runs = |gas_before| {
        let owed = [(sign_with_gas(10, 0, SPINNER, 0, 12_000_000), gas_before)];
        redo_on(with_budget_spent(), &owed).finish(&owed) == [0]
    };
    assert_eq!([2_200_000, 5_000_000, 5_800_000].map(runs), [false, false, true]);
}

#[test]
fn calls_that_have_grown_spend_the_budget_though_none_of_them_waits() {
    let owed =
        Vec::from_iter((0..3_000).map(|nonce| (sign_with_gas(10, nonce, SPINNER, 0, 1_200_000), 22_000)));
    let mut bench = Bench::new();
    bench.sequencer.set_redo_budget(Duration::from_millis(1));
    let ran = redo_on(bench, &owed).finish(&owed).len();
    assert!(0 < ran && ran < owed.len(), "{ran}");
}

#[test]
fn a_slow_redo_keeps_its_slot_open_and_once_that_is_old_serves_only_what_does_not_read_the_time() {
    let mut bench = redo(&[(sign_with_gas(10, 0, CHASER, 0, 1_000_000), 22_000)]);
    bench.handle(Input::Time(Clock::new(Duration::from_secs(1_000), bench.now)));
    bench.take_over();
    bench.read_owed_keys();
    bench.load_all();
    let (payment, timed) = (sign(0, 0, address(2), 1), call(6, 0, CLOCK));
    bench.submit([&timed, &payment]);
    assert_eq!(bench.executed, [payment.hash]);
    assert!(bench.seconds_to_answer(&timed) < 2.0);
    assert_eq!(bench.refusals, [Overload::RedoStalled.retry_in(Duration::from_secs(1))]);
    assert!(bench.seals == 0 && !bench.is_redone());
}

#[test]
fn a_shard_that_is_down_costs_the_budget_nothing() {
    let owed = [(sign_with_gas(10, 0, CHASER, 0, 100_000), 21_000), (sign(0, 0, address(2), 1), 21_000)];
    let next = |slot: U256| keccak256((slot + (slot | U256::ONE)).to_be_bytes::<32>()).into();
    // By then the call is beyond its allowance.
    let key = Key::Storage(CHASER, (0..20).fold(address(10).into_word().into(), |slot, _| next(slot)));
    let mut bench = redo_on(Bench { unreadable: Some(key), ..Bench::new() }, &owed);
    (0..200).for_each(|_| bench.handle(Input::FetchFailed(vec![(home(10), key)])));
    assert!(bench.executed.is_empty());
    bench.unreadable = None;
    bench.handle(Input::FetchFailed(vec![(home(10), key)]));
    assert_eq!(bench.finish(&owed), [0, 1]);
}

fn idle() -> Bench {
    let mut bench = Bench { commits: true, state, ..Bench::new() };
    bench.take_over();
    bench
}

impl Bench {
    /// Sends it, and gives the seconds until its outcome.
    fn seconds_to_answer(&mut self, send: &Arc<Transaction>) -> f64 {
        let sent = self.now;
        self.submit([send]);
        while !self.executed.contains(&send.hash) && !self.refused.contains(&send.hash) {
            assert!(self.now < sent + Duration::from_secs(120), "an outcome never came");
            self.submit([]);
        }
        (self.now - sent).as_secs_f64()
    }
}

#[test]
fn a_nonce_that_an_authorization_has_made_next_runs_in_a_second() {
    let (mut bench, next, sponsored) = (idle(), sign(0, 1, address(2), 1), sign_sponsored(2, 0, 0));
    bench.submit([&next]);
    bench.submit([&sponsored]);
    assert_eq!(bench.executed[0], sponsored.hash);
    let seconds = bench.seconds_to_answer(&next);
    assert!(seconds <= 1.0, "its outcome came after {seconds} s");
}

#[test]
fn a_nonce_that_a_delegated_accounts_create_has_made_next_runs_in_a_second() {
    fn delegated(key: &Key) -> Value {
        let (creator, create) = (Address::repeat_byte(0xc4), bytes!("5f5f5ff000"));
        let delegation = Bytes::from([&hex!("ef0100")[..], &creator[..]].concat());
        let with = |code| Value::account(Account { code_hash: Some(keccak256(code)), ..rich().as_account() });
        match *key {
            Key::Account(who) if who == address(0) => with(&delegation),
            Key::Account(who) if who == creator => with(&create),
            Key::Code(hash) if hash == keccak256(&create) => Value::Code(create),
            Key::Code(_) => Value::Code(delegation),
            _ => state(key),
        }
    }
    let mut bench = Bench { state: delegated, ..idle() };
    let (next, creating) = (sign(0, 1, address(2), 1), call(2, 0, address(0)));
    bench.submit([&next]);
    bench.seconds_to_answer(&creating);
    let seconds = bench.seconds_to_answer(&next);
    assert!(seconds <= 1.0, "its outcome came after {seconds} s");
    assert_eq!(bench.executed, [creating.hash, next.hash]);
}
