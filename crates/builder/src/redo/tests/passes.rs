//! A redo whose transactions have turned costly, with a real sequencer and engine.

use super::*;
use crate::{redo::effort::Effort, testing::sign_with_gas};
use alloy_primitives::{Address, bytes, keccak256};

/// Reads slots until its gas runs out. Each one's value is part of the next one's key.
const CHASER: Address = Address::repeat_byte(0xc0);
const CHASE: Bytes = bytes!("335b8054015f5260205f20600156");
/// Reads four such slots.
const READER: Address = Address::repeat_byte(0xc1);
const READ: Bytes = bytes!("338054015f5260205f208054015f5260205f208054015f5260205f20805400");
/// The user with no coin.
const PAYEE: u8 = 4;

fn state(key: &Key) -> Value {
    let contract = |code: &Bytes| Account { code_hash: Some(keccak256(code)), ..Account::default() };
    match *key {
        Key::Account(CHASER) => Value::account(contract(&CHASE)),
        Key::Account(READER) => Value::account(contract(&READ)),
        Key::Account(who) if who == address(PAYEE) => Value::Absent,
        Key::Account(_) => Value::account(Account { balance: U256::from(u64::MAX), ..Account::default() }),
        Key::Code(hash) => Value::Code(if hash == keccak256(CHASE) { CHASE } else { READ }),
        Key::Storage(CHASER | READER, slot) => Value::Word(slot | U256::ONE),
        Key::Storage(..) => Value::Absent,
    }
}

fn call(user: u8, nonce: u64, to: Address) -> Arc<Transaction> {
    sign_with_gas(user, nonce, to, 0, 5_000_000)
}

/// Each transaction comes with the gas that it used on the old branch.
fn redo(owed: &[(Arc<Transaction>, u64)]) -> Bench {
    let mut bench = Bench { commits: true, state, ..Bench::new() };
    bench.take_over();
    bench.reorg(owed.len() as u64);
    let sources = Vec::from_iter((0..).zip(owed).map(|(start, (it, _))| Source { start, ..source(it) }));
    let mut chunk = Chunk::of(&sources);
    chunk.items.iter_mut().zip(owed).for_each(|(item, (_, gas))| item.effort = Effort::after_using(*gas));
    bench.handle(Input::Run(RunNews::Surveyed(sources.iter().flat_map(Source::claims).collect())));
    bench.handle(Input::Run(RunNews::Redo(chunk)));
    bench
}

impl Bench {
    fn run_for(&mut self, seconds: f64) {
        (0..(seconds * 10.0) as u32).for_each(|_| self.submit([]));
    }

    fn is_redone(&self) -> bool {
        !self.sequencer.wants_redo()
    }
}

#[test]
fn chasers_hold_others_up_for_a_second_and_are_dropped_together() {
    let chasers = (10..18).flat_map(|user| [0, 1].map(|nonce| (call(user, nonce, CHASER), 22_000)));
    let payment = sign(0, 0, address(2), 1);
    let mut bench = redo(&Vec::from_iter(chasers.chain([(payment.clone(), 21_000)])));
    bench.run_for(0.8);
    assert!(bench.executed.is_empty());
    bench.run_for(0.4);
    assert_eq!(bench.executed, [payment.hash]);

    let (next, abroad) = (sign(0, 1, address(2), 1), sign_abroad(10, 0));
    bench.submit([&next, &abroad]);
    assert_eq!(bench.executed[1..], [next.hash], "only a chaser's signer still waits");
    bench.run_for(1.3);
    assert!(bench.is_redone());
    assert_eq!(bench.executed[2..], [abroad.hash]);
}

#[test]
fn one_that_steps_out_keeps_its_signers_order_and_its_payee_is_not_dropped() {
    let owed = [
        (call(10, 0, CHASER), 22_000),
        (call(0, 0, READER), 30_000),
        (sign(0, 1, address(PAYEE), PLENTY), 21_000),
        (sign_abroad(0, 0), 21_000),
        (sign(PAYEE, 0, address(2), 1), 21_000),
    ];
    let mut bench = redo(&owed);
    bench.run_for(3.0);
    assert!(bench.is_redone());
    assert!(bench.executed.iter().eq(owed[1..].iter().map(|(it, _)| &it.hash)));
}

#[test]
fn a_chaser_that_had_paid_for_its_gas_is_dropped_once_the_redo_is_overdue() {
    let mut bench = redo(&[(call(10, 0, CHASER), 5_000_000)]);
    bench.run_for(4.0);
    assert!(!bench.is_redone());
    bench.run_for(0.6);
    assert!(bench.is_redone() && bench.executed.is_empty());
}

#[test]
fn nothing_is_dropped_or_passed_for_a_shard_that_is_down() {
    let owed = [0, 2].map(|user| (sign(user, 0, address(PAYEE), 1), 21_000));
    let mut bench = Bench { commits: true, unreadable: Some(Key::Account(address(0))), ..Bench::new() };
    bench.take_over();
    bench.reorg(2);
    let sources = [0, 1].map(|start| Source { start, ..source(&owed[start as usize].0) });
    bench.handle(Input::Run(RunNews::Redo(Chunk::of(&sources))));
    let key = (home(0), Key::Account(address(0)));
    (0..80).for_each(|_| bench.handle(Input::FetchFailed(vec![key])));
    assert!(bench.executed.is_empty());
    bench.unreadable = None;
    bench.handle(Input::FetchFailed(vec![key]));
    assert_eq!(bench.executed, owed.map(|(it, _)| it.hash));
}

#[test]
fn waiting_for_the_same_keys_never_counts_against_a_transaction() {
    let missing = |slot: u64| {
        flotilla_engine::LeftOut::Missing(vec![(home(0), Key::Storage(READER, U256::from(slot)))])
    };
    let (mut patient, mut chasing) = (Effort::after_using(30_000), Effort::after_using(30_000));
    for round in 0..1_000 {
        patient.note(&missing(0));
        chasing.note(&missing(round));
    }
    assert!(!patient.is_hopeless(0) && patient.take_trial(true).is_none());
    assert!(chasing.is_hopeless(0) && chasing.take_trial(true) == Some(60_000));
}
