//! Contracts whose transactions all depend on the one before.

use crate::{
    asm::*,
    duel::{CHAINS, Duel, call, user},
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};

const CONTRACT: Address = Address::repeat_byte(0xc0);
const FRAME: u64 = 100;

/// How many workers' guesses stand in each of 12 frames. Each transaction pays some value.
fn guesses_that_stand(code: &[u8]) -> Vec<u64> {
    let mut duel = Duel::new();
    duel.install(CHAINS[0], CONTRACT, code, 0);
    let frame = |_| {
        let send = |number: u64| {
            let value = U256::from(1 + number % 5);
            duel.sign(user(number as u8 % 16), TxEip1559 { value, ..call(CHAINS[0], CONTRACT, Vec::new()) })
        };
        let (offer, before) = (Vec::from_iter((0..FRAME).map(send)), duel.parallel.stats().speculated);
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
