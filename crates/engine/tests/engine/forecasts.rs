//! Contracts whose transactions all depend on the one before.

use crate::{
    asm::*,
    duel::{CHAINS, Duel, call, user},
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use flotilla_engine::{Forecasts, Limits};
use flotilla_machine::MemoryState;
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

const CONTRACT: Address = Address::repeat_byte(0xc0);
const FRAME: u64 = 100;

fn payments(duel: &mut Duel, values: impl Iterator<Item = u64>) -> Vec<Arc<Transaction>> {
    let send = |(number, value): (u8, u64)| {
        duel.sign(
            user(number % 16),
            TxEip1559 { value: U256::from(value), ..call(CHAINS[0], CONTRACT, Vec::new()) },
        )
    };
    (0..).zip(values).map(send).collect()
}

/// How many workers' guesses stand in each of 12 frames. Each transaction pays some value.
fn guesses_that_stand(code: &[u8]) -> Vec<u64> {
    let mut duel = Duel::new();
    duel.install(CHAINS[0], CONTRACT, code, 0);
    let frame = |_| {
        let offer = payments(&mut duel, (0..FRAME).map(|number| 1 + number % 5));
        let before = duel.parallel.stats().speculated;
        duel.frame(&offer);
        duel.parallel.stats().speculated - before
    };
    (0..12).map(frame).collect()
}

#[test]
fn workers_run_a_sale_whose_keys_come_from_a_counter() {
    let sale = asm().load(0).ops(&[CALLVALUE, ADD, DUP1]).save(0).ops(&[CALLER, SWAP1, SSTORE]);
    assert_eq!(guesses_that_stand(&sale.0)[6..], [FRAME; 6]);
}

#[test]
fn workers_run_a_factory_that_no_program_covers() {
    let factory = asm().ops(&[PUSH0, PUSH0, CALLVALUE, CREATE]).load(0).push(1).ops(&[ADD, DUP1]).save(0);
    assert_eq!(guesses_that_stand(&factory.ops(&[SSTORE]).0)[6..], [FRAME; 6]);
}

#[test]
fn workers_give_up_on_a_curve_that_sums_cannot_foretell() {
    let curve = asm().load(0).push(3).ops(&[MUL, CALLVALUE, ADD, DUP1]).save(0).ops(&[CALLER, SWAP1, SSTORE]);
    assert_eq!(guesses_that_stand(&curve.0)[8..], [0; 4]);
}

/// Counts workers' runs, each of which reads the contract's first slot once.
struct Runs<'a>(&'a MemoryState, AtomicU64);

impl StateReader for Runs<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.1.fetch_add((*key == Key::Storage(CONTRACT, U256::ZERO)).into(), Relaxed);
        self.0.get(chain, key)
    }
}

/// One call in the middle of each frame triples the counter, so only half the forecasts hold. Every fifth frame is too
/// small to be contended, which ends any streak.
#[test]
fn forecasts_that_are_often_wrong_stop_doubling_the_work_and_stay_stopped() {
    let tripled = asm().load(0).ops(&[CALLVALUE]).if_zero(asm().push(3).ops(&[MUL]));
    let sale = tripled.ops(&[CALLVALUE, ADD, DUP1]).save(0).ops(&[CALLER, SWAP1, SSTORE]);
    let mut duel = Duel::with(false, Forecasts::IfNeeded);
    duel.install(CHAINS[0], CONTRACT, &sale.0, 0);
    let runs = Vec::from_iter((1..=30).map(|frame| {
        let size = if frame % 5 == 0 { 1 } else { FRAME };
        let offer = payments(&mut duel, (0..size).map(|number| u64::from(number != FRAME / 2)));
        let state = Runs(&duel.state, AtomicU64::new(0));
        let (outcome, runs) = (duel.parallel.execute(&state, &duel.slot, &offer, Limits::NONE), state.1);
        duel.parallel.wait_for_background();
        duel.apply(&outcome.batch);
        runs.into_inner()
    }));
    assert_eq!(runs.iter().filter(|runs| **runs > FRAME * 3 / 2).count(), 1, "{runs:?}");
}

/// Has every key but one.
struct Without<'a>(&'a MemoryState, Key);

impl StateReader for Without<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.0.get(chain, key).filter(|_| *key != self.1)
    }
}

#[test]
fn a_sender_who_waits_for_a_key_spoils_nobody_elses_forecast() {
    let sale =
        asm().ops(&[CALLVALUE, SLOAD, POP]).load(0).ops(&[CALLVALUE, ADD, DUP1]).save(0).finish(RETURN);
    let mut duel = Duel::with(false, Forecasts::Always);
    duel.install(CHAINS[0], CONTRACT, &sale.0, 0);
    duel.state.set(CHAINS[0], Key::Storage(CONTRACT, U256::ZERO), Value::word(U256::ONE));
    let offer = payments(&mut duel, 1..=48);
    let state = Without(&duel.state, Key::Storage(CONTRACT, U256::ONE));
    let outcome = duel.parallel.execute(&state, &duel.slot, &offer, Limits::NONE);
    assert_eq!((outcome.left_out.len(), duel.parallel.stats().speculated), (3, 45));
}
