//! Nonce keys, in the cases that random networks do not reach.

use super::{
    asm::*,
    duel::{CHAINS, Cache, Duel, call, difference, eager, signed, user},
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, U256};
use flotilla_engine::{Forecasts, LeftOut, Limits};
use flotilla_machine::Env;
use flotilla_protocol::{Account, HIGH_NONCE, Key, KeyStart, Params, Value, naming_nonce_key};
use std::collections::HashSet;

const TARGET: Address = Address::repeat_byte(0x11);

fn keyed(key: u8, nonce: u64) -> TxEip1559 {
    let access_list = vec![naming_nonce_key(B256::with_last_byte(key))].into();
    TxEip1559 { nonce, access_list, ..call(CHAINS[0], TARGET, Vec::new()) }
}

#[test]
fn programs_serve_one_accounts_many_keys() {
    let mut duel = Duel::new();
    duel.install(CHAINS[0], TARGET, &asm().load(0).push(1).ops(&[ADD]).save(0).0, 0);
    let mut before = 0;
    for nonce in 0..8 {
        before = duel.parallel.stats().redone;
        let offer = Vec::from_iter((1..=100).map(|key| signed(user(0), keyed(key, nonce))));
        assert_eq!(duel.frame(&offer).left_out, []);
    }
    assert_eq!(duel.parallel.stats().redone - before, 100);
}

/// Its own nonce stays zero, so it is empty while it has paid all that it has for gas.
#[test]
fn a_keyed_signer_can_be_an_empty_account() {
    for use_whole_programs in [true, false] {
        let mut duel = Duel::with(use_whole_programs, Forecasts::IfNeeded);
        duel.install(CHAINS[0], TARGET, &asm().ops(&[CALLER, EXTCODEHASH]).finish(RETURN).0, 0);
        for nonce in 0..4 {
            let offer = Vec::from_iter((0..16).map(|number| {
                let tx = TxEip1559 { max_fee_per_gas: 7, ..keyed(1, nonce) };
                let balance = U256::from(7 * tx.gas_limit + u64::from(number % 2));
                let account = Account { nonce: (number / 2 % 2).into(), balance, code_hash: None };
                duel.state.set(CHAINS[0], Key::Account(user(number)), Value::account(account));
                signed(user(number), tx)
            }));
            let outputs = duel.frame(&offer).batch.transactions.into_iter().map(|it| it.to_executed().output);
            assert_eq!(outputs.filter(|hash| **hash == B256::ZERO[..]).count(), 4);
        }
    }
}

#[test]
fn a_key_that_starts_at_the_accounts_nonce_pays_and_refuses_as_in_the_machine() {
    let (mut duel, mut parallel) = (Duel::new(), eager(&Params::default()));
    let env = Env { key_start: KeyStart::OwnNonce, ..duel.env() };
    for round in 0..6 {
        // Each round opens two keys at the account's nonce, offers both a lower one, and goes on with one.
        let [a, b] = [1, 2].map(|key| key + 2 * round as u8);
        let sends = [(a, 0), (a, round), (a, round + 1), (0, round), (b, 0), (b, round), (b, round + 1)];
        let offer = Vec::from_iter(sends.map(|(key, nonce)| signed(user(0), keyed(key, nonce))));
        let [ours, theirs] = [&mut parallel, &mut duel.serial]
            .map(|it| it.execute_in(&env, &duel.state, &offer, Limits::NONE));
        assert_eq!((difference(&ours, &theirs), theirs.batch.transactions.len()), (None, 4));
        parallel.wait_for_background();
        duel.apply(&theirs.batch);
    }
}

#[test]
fn a_key_that_starts_high_pays_and_refuses_as_in_the_machine() {
    let (mut duel, mut parallel) = (Duel::new(), eager(&Params::default()));
    let env = Env { key_start: KeyStart::High, ..duel.env() };
    for round in 0..6 {
        let ([a, b], first) = ([1, 2].map(|key| key + 2 * round as u8), HIGH_NONCE);
        let sends = [(a, 0), (a, round), (a, first), (0, round), (a, first + 1), (b, first), (b, first + 1)];
        let offer = Vec::from_iter(sends.map(|(key, nonce)| signed(user(0), keyed(key, nonce))));
        let [ours, theirs] = [&mut parallel, &mut duel.serial]
            .map(|it| it.execute_in(&env, &duel.state, &offer, Limits::NONE));
        assert_eq!((difference(&ours, &theirs), theirs.batch.transactions.len()), (None, 5));
        parallel.wait_for_background();
        duel.apply(&theirs.batch);
    }
}

#[test]
fn a_transaction_that_waits_holds_up_only_its_own_key() {
    let mut duel = Duel::new();
    let cold = Address::repeat_byte(0x22);
    let first = TxEip1559 { to: cold.into(), ..keyed(1, 0) };
    let offer = [first, keyed(1, 1), keyed(2, 0), keyed(0, 0)].map(|tx| signed(user(0), tx));
    let leaves = offer.iter().map(|it| it.sender().nonce_leaf());
    let held = HashSet::from_iter(
        leaves.chain([TARGET, duel.env().coinbase].map(Key::Account)).map(|key| (CHAINS[0], key)),
    );
    for engine in [&mut duel.parallel, &mut duel.serial] {
        let left_out = engine.execute(&Cache(&duel.state, &held), &duel.slot, &offer, Limits::NONE).left_out;
        let missing = LeftOut::Missing(vec![(CHAINS[0], Key::Account(cold))]);
        assert_eq!(left_out, [(0, missing), (1, LeftOut::Behind)]);
    }
}
