//! A redo whose transactions have turned costly, with a real sequencer and engine.

mod delegated;
mod deployments;
mod known;
mod long_calls;
mod refusals;
mod solos;

use super::*;
use crate::{
    clock::Clock,
    redo::effort::{Effort, Moment},
    testing::sign_with_gas,
};
use alloy_primitives::{Address, bytes, hex, keccak256};
use flotilla_protocol::ChainIds;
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
/// A user whose account delegates to one with no code.
const DELEGATOR: u8 = 252;
static DELEGATING: LazyLock<Address> = LazyLock::new(|| address(DELEGATOR));
const DELEGATION: Bytes = bytes!("ef0100" "0808080808080808080808080808080808080808");
/// What [`sign_sponsored`] changes that to.
const SPONSORED: Bytes = bytes!("ef0100" "0707070707070707070707070707070707070707");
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
        Key::Account(who) if who == *DELEGATING => {
            Value::account(Account { balance: rich().as_account().balance, ..contract(&DELEGATION) })
        }
        Key::Account(who) if who == address(PAYEE) => Value::Absent,
        Key::Account(_) => rich(),
        Key::Code(hash) => Value::Code(
            [CHASE, READ, DRAW, BURN.clone(), MAKE, STOP, DELEGATION, SPONSORED]
                .into_iter()
                .find(|it| keccak256(it) == hash)
                .unwrap(),
        ),
        Key::Storage(CHASER | READER | LOTTERY | BURNER, slot) => Value::Word(slot | U256::ONE),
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
    redo_on_its_state(Bench { commits: true, state, ..bench }, owed)
}

fn redo_on_its_state(mut bench: Bench, owed: &[(Arc<Transaction>, u64)]) -> Bench {
    bench.take_over();
    bench.reorg(owed.len() as u64);
    let sources = Vec::from_iter((0..).zip(owed).map(|(start, (it, _))| Source { start, ..source(it) }));
    let mut chunk = Chunk::of(&sources, ChainIds::TEST);
    chunk.items.iter_mut().zip(owed).for_each(|(item, (_, gas))| item.effort = Effort::after_using(*gas));
    bench.handle(Input::Run(RunNews::Surveyed(Survey::claims(&sources))));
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

    /// Lets the redo run to its end, and gives the places of what it executed, in their new order.
    fn finish(&mut self, owed: &[(Arc<Transaction>, u64)]) -> Vec<usize> {
        (0..1_200).any(|_| {
            self.submit([]);
            self.is_redone()
        });
        assert!(self.is_redone());
        self.executed.iter().filter_map(|hash| owed.iter().position(|(it, _)| it.hash == *hash)).collect()
    }
}

#[test]
fn chasers_hold_others_up_for_a_second_and_are_dropped_together() {
    let chasers = (10..18).flat_map(|user| [0, 1].map(|nonce| (call(user, nonce, CHASER), 22_000)));
    let payment = sign(0, 0, address(2), 1);
    let mut bench = redo(&Vec::from_iter(chasers.chain([(payment.clone(), 21_000)])));
    bench.run_for(1.5);
    assert!(bench.executed.is_empty());
    bench.run_for(0.3);
    assert_eq!(bench.executed, [payment.hash]);

    let (next, abroad) = (sign(0, 1, address(2), 1), sign_abroad(10, 0));
    bench.submit([&next, &abroad]);
    assert_eq!(bench.executed[1..], [next.hash], "only a chaser's signer still waits");
    bench.run_for(14.0);
    assert!(bench.is_redone());
    assert_eq!(bench.refused, [abroad.hash]);
    assert_eq!(bench.refusals, [Overload::RedoStalled.retry_in(Duration::from_secs(1))]);
    // This log opens no further slot, so the first must stay recent.
    bench.handle(Input::Time(Clock { time: Duration::ZERO, read_at: bench.now }));
    bench.submit([&abroad]);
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
    bench.run_for(16.0);
    assert!(bench.is_redone());
    assert!(bench.executed.iter().eq(owed[1..].iter().map(|(it, _)| &it.hash)));
}

#[test]
fn a_spender_waits_for_its_payment_whatever_it_sent_on_another_chain() {
    let owed = [
        (sign_with_gas(0, 0, CHASER, 0, 400_000), 400_000),
        (sign(0, 1, address(PAYEE), PLENTY), 21_000),
        (sign(PAYEE, 0, address(2), 1), 21_000),
        (sign_abroad(PAYEE, 0), 21_000),
    ];
    let is_funded_abroad =
        |(chain, key): &(_, _)| *chain != home(PAYEE) && *key == Key::Account(address(PAYEE));
    for after_invalid_record in [false, true] {
        let bench = Bench { after_invalid_record, is_rich: is_funded_abroad, ..Bench::new() };
        assert_eq!(redo_on(bench, &owed).finish(&owed), [0, 1, 2, 3]);
    }
}

#[test]
fn an_authorization_and_its_signers_transactions_do_not_pass_each_other() {
    let owed = [
        (call(10, 0, CHASER), 22_000),
        // It is too late for the nonce that it names.
        (call(0, 0, LOTTERY), 50_000),
        (sign_sponsored(2, 0, 0), 50_000),
        // It takes the nonce before its signer's transaction.
        (call(6, 0, LOTTERY), 50_000),
        (sign_sponsored(6, 1, 8), 50_000),
        (sign_abroad(8, 0), 21_000),
        (sign(8, 1, address(2), 1), 21_000),
    ];
    let order = redo(&owed).finish(&owed);
    for chain in [&[1, 2][..], &[3, 4, 5, 6]] {
        assert!(order.iter().filter(|place| chain.contains(place)).eq(chain), "{order:?}");
    }
}

fn draws(count: u8) -> Vec<(Arc<Transaction>, u64)> {
    (10..10 + count).map(|user| (call(user, 0, LOTTERY), 50_000)).collect()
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
fn transactions_that_move_each_others_keys_are_not_dropped_however_long_they_take() {
    let owed = draws(240);
    assert_eq!(redo(&owed).finish(&owed).len(), owed.len());
}

#[test]
fn nor_is_one_whose_keys_are_moved_by_new_work_which_is_served_meanwhile() {
    let owed = draws(1);
    let mut bench = redo_on(Bench::new(), &owed);
    // Each moves the ticket on, and needs no cold key.
    bench.stream = (0..4_000).map(|nonce| sign(0, nonce, LOTTERY, 1)).collect();
    assert_eq!(bench.finish(&owed), [0]);
    assert!(bench.executed.iter().position(|hash| *hash == owed[0].0.hash) > Some(8));
}

#[test]
fn one_that_needs_far_more_gas_is_redone_if_it_ends_in_time() {
    let owed = [(sign_with_gas(10, 0, CHASER, 0, 600_000), 22_000), (sign(10, 1, address(2), 1), 21_000)];
    assert_eq!(redo(&owed).finish(&owed), [0, 1]);
}

#[test]
fn gas_alone_drops_a_call_only_if_it_has_grown_and_the_redo_is_overdue() {
    let redone = |gas_before, grace| {
        // It now needs about 390,000.
        let burner = (sign_with_gas(10, 0, BURNER, 0, 1_000_000), gas_before);
        let owed = [burner, (sign(10, 1, address(2), 1), 21_000), (sign(0, 0, address(2), 1), 21_000)];
        let mut bench = Bench::new();
        bench.sequencer.set_redo_grace(grace);
        let mut places = redo_on(bench, &owed).finish(&owed);
        places.sort();
        places
    };
    assert_eq!(redone(22_000, Duration::ZERO), [2]);
    assert_eq!(redone(100_000, Duration::ZERO), [0, 1, 2]);
    assert_eq!(redone(22_000, crate::redo::GRACE), [0, 1, 2]);
}

#[test]
fn a_chaser_that_had_paid_for_its_gas_is_dropped_once_the_redo_is_overdue() {
    let mut bench = redo(&[(call(10, 0, CHASER), 5_000_000)]);
    bench.run_for(14.5);
    assert!(!bench.is_redone());
    bench.run_for(1.0);
    assert!(bench.is_redone() && bench.executed.is_empty());
}

#[test]
fn one_that_has_stepped_out_does_not_get_the_present_time() {
    let owed = [(sign_with_gas(10, 0, CHASER, 0, 1_000_000), 22_000)];
    let mut bench = redo(&owed);
    // The present is far from the redo's timestamp, and nothing new waits.
    bench.handle(Input::Time(Clock { time: Duration::from_secs(1_000), read_at: bench.now }));
    while bench.executed.is_empty() {
        assert_eq!(bench.seals, 0);
        bench.submit([]);
    }
}

#[test]
fn nothing_is_dropped_or_passed_for_a_shard_that_is_down() {
    let owed = [0, 2].map(|user| (sign(user, 0, address(PAYEE), 1), 21_000));
    let mut bench = Bench { commits: true, unreadable: Some(Key::Account(address(0))), ..Bench::new() };
    bench.take_over();
    bench.reorg(2);
    let sources = [0, 1].map(|start| Source { start, ..source(&owed[start as usize].0) });
    bench.handle(Input::Run(RunNews::Redo(Chunk::of(&sources, ChainIds::TEST))));
    let key = (home(0), Key::Account(address(0)));
    (0..200).for_each(|_| bench.handle(Input::FetchFailed(vec![key])));
    assert!(bench.executed.is_empty());
    bench.unreadable = None;
    bench.handle(Input::FetchFailed(vec![key]));
    assert_eq!(bench.executed, owed.map(|(it, _)| it.hash));
}

#[test]
fn only_rounds_on_one_state_count_against_a_transaction_and_only_until_the_redo_changes_it() {
    let missing = |slot: u64| {
        flotilla_engine::LeftOut::Missing(vec![(home(0), Key::Storage(READER, U256::from(slot)))])
    };
    let [mut patient, mut disturbed, mut chasing] = [30_000; 3].map(Effort::after_using);
    let still = Moment::default();
    for round in 0..1_000 {
        patient.note(&missing(0), still);
        disturbed.note(&missing(round), Moment { other_steps: round / 60, ..still });
        chasing.note(&missing(round), still);
    }
    assert!(!patient.is_costly(still) && patient.take_trial(u64::MAX).is_none());
    assert!(!disturbed.is_costly(still) && disturbed.take_solo().is_some());
    assert!(chasing.is_costly(still) && chasing.take_trial(u64::MAX) == Some(260_000));
    assert!(!chasing.is_costly(Moment { redone: 1, ..still }));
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
