//! Long and contended transactions wait while others go on, and still get the serial result.

use crate::{
    asm::*,
    duel::{CHAINS, Duel, call, user},
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use flotilla_engine::{LeftOut, Limits};
use flotilla_protocol::{Chain, Key, TX_GAS_CAP, Transaction, Value};
use std::{sync::Arc, time::Duration};

const HOME: Chain = CHAINS[0];
/// Rehashes slot 0 until its gas is nearly spent. No program covers it.
const GRINDER: Address = Address::repeat_byte(0xc0);

fn duel() -> Duel {
    let mut duel = Duel::new();
    let start = asm().ops(&[PUSH0, BLOCKHASH, POP]).load(0).ops(&[PUSH0, MSTORE, PC, JUMPDEST]);
    let round = asm().push(32).ops(&[PUSH0, KECCAK256, PUSH0, MSTORE]);
    let repeat = asm().push(30_000).ops(&[GAS, GT, DUP2]).push(1).ops(&[ADD, JUMPI]);
    duel.install(HOME, GRINDER, &start.then(round).then(repeat).ops(&[PUSH0, MLOAD]).save(0).0, 0);
    duel
}

fn grind(duel: &mut Duel, sender: u8, gas_limit: u64) -> Arc<Transaction> {
    duel.sign(user(sender), TxEip1559 { gas_limit, ..call(HOME, GRINDER, Vec::new()) })
}

fn payment(duel: &mut Duel) -> Arc<Transaction> {
    duel.sign(user(14), TxEip1559 { value: U256::ONE, ..call(HOME, user(15), Vec::new()) })
}

/// Runs one call, checks its batch against serial execution of what it included, and applies it.
fn frame(duel: &mut Duel, offer: &[Arc<Transaction>], time: Duration) -> Vec<(usize, LeftOut)> {
    let outcome = duel.parallel.execute(&duel.state, &duel.slot, offer, Limits { time, ..Limits::NONE });
    let published: Vec<_> =
        outcome.batch.transactions.iter().map(|included| included.transaction.clone()).collect();
    assert_eq!(outcome.batch, duel.serial.execute(&duel.state, &duel.slot, &published, Limits::NONE).batch);
    duel.apply(&outcome.batch);
    duel.parallel.wait_for_background();
    outcome.left_out
}

/// Offers a long transaction ahead of a payment until it is included, and gives the number of calls.
fn calls_to_include(duel: &mut Duel, between_calls: impl Fn(&mut Duel, u64)) -> u64 {
    let long = grind(duel, 0, TX_GAS_CAP);
    let is_included = |number: &u64| {
        let offer = [long.clone(), payment(duel)];
        let left_out = frame(duel, &offer, Duration::from_secs(600));
        assert!(left_out.is_empty() || left_out == [(0, LeftOut::Running)], "{left_out:?}");
        between_calls(duel, *number);
        left_out.is_empty()
    };
    (1..20).find(is_included).expect("it must not starve")
}

#[test]
fn a_transaction_at_the_gas_cap_runs_aside_while_others_pass() {
    let duel = &mut duel();
    assert!(calls_to_include(duel, |_, _| {}) > 1);
    assert_eq!(duel.parallel.stats().aside, 1);
}

#[test]
fn a_result_from_aside_is_dropped_if_its_state_or_slot_has_changed() {
    let undisturbed = calls_to_include(&mut duel(), |_, _| {});
    let overwrite = |duel: &mut Duel, number| {
        duel.state.set(HOME, Key::Storage(GRINDER, U256::ZERO), Value::word(U256::from(number)))
    };
    let disturbances: [fn(&mut Duel, u64); 2] = [overwrite, |duel, _| duel.next_slot()];
    for disturb in disturbances {
        let duel = &mut duel();
        assert!(calls_to_include(duel, disturb) > undisturbed);
        assert_eq!(duel.parallel.stats().aside, 0);
    }
}

/// The storm is far more than its share on any machine. A slow one may also run out of time, which the test allows.
#[test]
fn only_a_storms_excess_is_throttled() {
    let duel = &mut duel();
    let mut storm: Vec<_> = (0..600).map(|number| grind(duel, number as u8 % 12, 500_000)).collect();
    let mut throttled = 0;
    while !storm.is_empty() {
        let offer = [&storm[..], &[payment(duel)]].concat();
        let mut left_out = frame(duel, &offer, Duration::from_millis(60));
        if let Some((_, why)) = left_out.pop_if(|(index, _)| *index == storm.len()) {
            assert_eq!(why, LeftOut::NoRoom);
            assert_eq!(frame(duel, &offer[storm.len()..], Duration::MAX), []);
        }
        throttled += left_out
            .iter()
            .filter(|(_, why)| *why == LeftOut::Throttled { chain: HOME, contract: GRINDER })
            .count();
        assert!(left_out.iter().all(|(_, why)| why.will_return()));
        storm = left_out.iter().map(|(index, _)| offer[*index].clone()).collect();
    }
    assert!(throttled > 0);
}
