//! What both engines say of transactions that cannot be included.

use crate::{
    asm::*,
    duel::{CHAINS, Duel, call, signed, user},
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use flotilla_engine::{Clock, Forecasts, LeftOut, Limits, Order, Stats};
use flotilla_machine::MemoryState;
use flotilla_protocol::{Chain, Key, Refusal, StateReader, Transaction, Value};
use std::{sync::Arc, time::Duration};

const HOME: Chain = CHAINS[0];
/// Adds one to the slot that its input names, and to the next.
const COUNTER: Address = Address::repeat_byte(0xc0);

struct Partial<'a>(&'a MemoryState, fn(&Key) -> bool);

impl StateReader for Partial<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.1(key).then(|| self.0.value(chain, key))
    }
}

fn slot(number: u64) -> (Chain, Key) {
    (HOME, Key::Storage(COUNTER, U256::from(number)))
}

fn is_below_100(key: &Key) -> bool {
    !matches!(key, Key::Storage(_, slot) if *slot >= U256::from(100))
}

fn count(sender: u8, nonce: u64, slot: u64) -> Arc<Transaction> {
    signed(user(sender), TxEip1559 { nonce, ..call(HOME, COUNTER, U256::from(slot).to_be_bytes_vec()) })
}

/// Checks the serial engine, and the parallel one both before and after it has a program for the counter, with forecasts
/// and without.
fn assert_left_out(
    offer: &[Arc<Transaction>],
    limits: Limits,
    in_memory: fn(&Key) -> bool,
    expected: &[(usize, LeftOut)],
) {
    let play = |forecasts| play(Duel::with(true, forecasts), offer, limits, in_memory, expected);
    assert!(play(Forecasts::IfNeeded).redone > 0);
    assert!(play(Forecasts::Always).fragments > 0);
}

fn play(
    mut duel: Duel,
    offer: &[Arc<Transaction>],
    limits: Limits,
    in_memory: fn(&Key) -> bool,
    expected: &[(usize, LeftOut)],
) -> Stats {
    duel.parallel = duel.parallel.with_clock(Clock::stepping(Duration::from_micros(1)));
    let bump = |step| {
        asm()
            .ops(&[PUSH0, CALLDATALOAD])
            .push(step)
            .ops(&[ADD, DUP1, SLOAD])
            .push(1)
            .ops(&[ADD, SWAP1, SSTORE])
    };
    duel.install(HOME, COUNTER, &bump(0).then(bump(1)).0, 0);
    for round in 0..2 {
        let state = Partial(&duel.state, in_memory);
        let [parallel, serial] = [&mut duel.parallel, &mut duel.serial]
            .map(|engine| engine.execute(&state, &duel.slot, offer, limits));
        assert_eq!(serial.left_out, expected);
        assert_eq!(parallel.left_out, expected, "round {round}");
        assert_eq!(parallel.batch, serial.batch);
        assert_eq!(serial.batch.transactions.len() + expected.len(), offer.len());
        duel.frame(&[count(15, round, 50)]);
    }
    duel.parallel.stats()
}

#[test]
fn wrong_nonces_and_poor_senders_are_refused_and_hold_up_nobody() {
    let offer = [count(0, 0, 0), count(0, 0, 1), count(0, 2, 0), count(0, 1, 0), count(40, 0, 0)];
    let refusals = [
        (1, Refusal::NonceTooLow { expected: 1, got: 0 }),
        (2, Refusal::NonceTooHigh { expected: 1, got: 2 }),
        (4, Refusal::InsufficientFunds { balance: U256::ZERO, cost: U256::from(90_000_000) }),
    ];
    assert_left_out(
        &offer,
        Limits::NONE,
        |_| true,
        &refusals.map(|(index, refusal)| (index, LeftOut::Refused(refusal))),
    );
}

/// Its first transaction leaves it too little for the second, whose guess saw the balance from before.
#[test]
fn a_guess_does_not_stand_for_a_sender_who_has_since_become_too_poor() {
    let mut duel = Duel::with(false, Forecasts::IfNeeded);
    duel.install(HOME, user(40), &[], 90_000_001);
    duel.frame(&[count(0, 0, 0)]);
    let outcome = duel.frame(&[count(0, 1, 0), count(0, 2, 0), count(40, 0, 0), count(40, 1, 0)]);
    assert!(matches!(outcome.left_out[..], [(3, LeftOut::Refused(Refusal::InsufficientFunds { .. }))]));
    assert_eq!(duel.parallel.stats().shifted, 1);
}

/// A probe reverts with the counter and with an account's balance, unless the counter is 10. A call with no data counts.
#[test]
fn a_revert_is_postponed_only_while_nothing_depends_on_it() {
    let mut duel = Duel::with(false, Forecasts::IfNeeded);
    // By the wall clock, a worker that lost its core would hurry and make no guess to postpone.
    duel.parallel = duel.parallel.with_clock(Clock::stepping(Duration::from_micros(1)));
    let count = asm().load(0).push(1).ops(&[ADD]).save(0).ops(&[STOP]);
    let goes_on = asm().load(0).push(10).ops(&[XOR]).if_zero(asm().ops(&[STOP]));
    let seen = asm().load(0).ops(&[PUSH0, CALLDATALOAD, BALANCE, ADD]).finish(REVERT);
    duel.install(
        HOME,
        COUNTER,
        &asm().ops(&[CALLDATASIZE]).if_zero(count).set(1, 1).set(2, 1).then(goes_on).then(seen).0,
        0,
    );
    let count = || call(HOME, COUNTER, Vec::new());
    let probe = |account| call(HOME, COUNTER, word(user(account)).to_be_bytes_vec());
    // Gives how many were postponed, and the places of those left out. These then get through at once.
    let mut frame = |offer: &[(u8, TxEip1559)]| {
        let offer = Vec::from_iter(offer.iter().map(|(sender, tx)| duel.sign(user(*sender), tx.clone())));
        let (limits, before) =
            (Limits { time: Duration::from_secs(600), ..Limits::NONE }, duel.parallel.stats());
        let outcome = duel.parallel.execute(&duel.state, &duel.slot, &offer, limits);
        let included = Vec::from_iter(outcome.batch.transactions.iter().map(|it| it.transaction.clone()));
        assert_eq!(outcome.batch, duel.frame(&included).batch);
        let left_out = Vec::from_iter(outcome.left_out.iter().map(|(index, _)| *index));
        assert_eq!(
            duel.frame(&Vec::from_iter(left_out.iter().map(|index| offer[*index].clone()))).left_out,
            []
        );
        (duel.parallel.stats().postponed - before.postponed, left_out)
    };
    frame(&[(0, count()), (1, probe(9))]);
    assert_eq!(frame(&[(0, count()), (1, probe(9)), (0, count()), (2, probe(0)), (0, count())]), (2, vec![]));
    assert_eq!(frame(&[(0, count()), (1, probe(9)), (2, probe(1))]), (1, vec![2]));
    assert_eq!(frame(&[(0, count()), (1, probe(9)), (0, probe(1))]), (0, vec![1]));
    assert_eq!(frame(&[(0, count()), (1, probe(9)), (1, count())]), (0, vec![]));
    assert_eq!(frame(&[(0, count()), (0, count()), (1, probe(9)), (0, count())]), (0, vec![2]));
}

#[test]
fn a_miss_reports_all_its_keys_and_holds_up_only_its_sender() {
    let offer = [count(0, 0, 100), count(0, 1, 0), count(1, 0, 0), count(0, 2, 99)];
    let expected = [
        (0, LeftOut::Missing(vec![slot(100), slot(101)])),
        (1, LeftOut::Behind),
        (3, LeftOut::Missing(vec![slot(100)])),
    ];
    assert_left_out(&offer, Limits::NONE, is_below_100, &expected);
}

#[test]
fn in_strict_order_nothing_passes_a_miss() {
    let offer = [count(0, 0, 0), count(1, 0, 99), count(2, 0, 0), count(3, 0, 200)];
    let expected = [
        (1, LeftOut::Missing(vec![slot(100)])),
        (2, LeftOut::Behind),
        (3, LeftOut::Missing(vec![slot(200), slot(201)])),
    ];
    assert_left_out(&offer, Limits { order: Order::Strict, ..Limits::NONE }, is_below_100, &expected);
}

#[test]
fn by_signer_a_miss_or_a_refusal_holds_up_its_signer_on_every_chain() {
    let abroad = |sender| signed(user(sender), call(CHAINS[1], COUNTER, Vec::new()));
    let offer = [count(0, 0, 99), abroad(0), count(1, 1, 0), abroad(1), abroad(2)];
    let expected = [
        (0, LeftOut::Missing(vec![slot(100)])),
        (1, LeftOut::Behind),
        (2, LeftOut::Refused(Refusal::NonceTooHigh { expected: 0, got: 1 })),
        (3, LeftOut::Behind),
    ];
    assert_left_out(&offer, Limits { order: Order::BySigner, ..Limits::NONE }, is_below_100, &expected);
}

#[test]
fn a_transaction_whose_gas_limit_does_not_fit_waits() {
    let offer = [count(0, 0, 0), count(1, 0, 0), count(1, 1, 0)];
    assert_left_out(
        &offer,
        Limits { gas: 900_001, ..Limits::NONE },
        |_| true,
        &[(1, LeftOut::NoRoom), (2, LeftOut::Behind)],
    );
}

#[test]
fn with_no_time_only_the_first_transaction_runs() {
    let offer = [count(0, 0, 0), count(1, 0, 0)];
    assert_left_out(
        &offer,
        Limits { time: Duration::ZERO, ..Limits::NONE },
        |_| true,
        &[(1, LeftOut::NoRoom)],
    );
}

#[test]
fn a_panic_costs_only_its_own_transaction() {
    let offer = [count(0, 0, 0), count(1, 0, 100), count(2, 0, 0)];
    let panics = |key: &Key| is_below_100(key) || panic!("a planted fault");
    assert_left_out(&offer, Limits::NONE, panics, &[(1, LeftOut::Panicked)]);
    let at_sender = |key: &Key| *key != Key::Account(user(1)) || panic!("a planted fault");
    assert_left_out(&offer, Limits::NONE, at_sender, &[(1, LeftOut::Panicked)]);
}

/// Every read is slow and every guess is stale, so a worker cannot finish its share within the limit.
#[test]
fn in_strict_order_slow_guesses_are_not_thrown_away() {
    let mut duel = Duel::new();
    duel.install(HOME, COUNTER, &asm().load(0).push(1).ops(&[ADD]).save(0).0, 0);
    let slow = |key: &Key| {
        std::thread::sleep(Duration::from_millis(if matches!(key, Key::Storage(..)) { 60 } else { 0 }));
        true
    };
    let offer: Vec<_> = (0..16).map(|sender| count(sender, 0, 0)).collect();
    let limits = Limits { time: Duration::from_millis(800), order: Order::Strict, ..Limits::NONE };
    assert_eq!(duel.parallel.execute(&Partial(&duel.state, slow), &duel.slot, &offer, limits).left_out, []);
}

/// The last guess outlasts the limit, and is stale. Its slice is too long to be redone for free.
#[test]
fn a_late_call_still_redoes_the_programs_that_it_has_run() {
    let mut duel = Duel::new();
    let scramble = (0..100).fold(asm().load(0), |code, _| code.ops(&[DUP1, MUL]).push(3).ops(&[ADD]));
    duel.install(HOME, COUNTER, &scramble.save(0).0, 0);
    (0..4).for_each(|nonce| _ = duel.frame(&[count(15, nonce, 0)]));
    const TIME: Duration = Duration::from_millis(600);
    let slow = |key: &Key| {
        std::thread::sleep(if *key == Key::Account(user(1)) { TIME } else { Duration::ZERO });
        true
    };
    let (offer, limits) = ([count(0, 0, 0), count(1, 0, 0)], Limits { time: TIME, ..Limits::NONE });
    let outcome = duel.parallel.execute(&Partial(&duel.state, slow), &duel.slot, &offer, limits);
    assert_eq!(outcome.left_out, []);
    assert_eq!(outcome.batch, duel.serial.execute(&duel.state, &duel.slot, &offer, Limits::NONE).batch);
}
