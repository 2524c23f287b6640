//! Long and contended transactions wait while others go on, and still get the serial result.
//!
//! The engine here has one thread and a clock that counts work, so nothing depends on the machine's speed.

use crate::{
    asm::*,
    duel::{CHAINS, Duel, call, eagerly, user},
};
use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, U256, keccak256};
use flotilla_engine::{Clock, Engine, LeftOut, Limits, Options, Order, Pulse};
use flotilla_machine::MemoryState;
use flotilla_protocol::{
    Chain, EXPIRY_ADDRESS, Key, Params, Refusal, StateReader, TX_GAS_CAP, Transaction, Value,
};
use std::{collections::HashSet, num::NonZeroUsize, sync::Arc, time::Duration};

const HOME: Chain = CHAINS[0];
/// Rehashes slot 0 until its gas is nearly spent. No program covers it.
const GRINDER: Address = Address::repeat_byte(0xc0);
const OTHER: Address = Address::repeat_byte(0xc1);
/// The engine reads its clock about once in 16,000 gas, so the gas cap takes 100 ms.
const STEP: Duration = Duration::from_micros(100);
const FREE: Limits = Limits { time: Duration::from_millis(10), ..Limits::NONE };
const STRICT: Limits = Limits { order: Order::Strict, ..FREE };

/// Repeats `round` until less than 30,000 gas is left. The stack stays as it is.
fn until_spent(start: Asm, round: Asm) -> Asm {
    let at = start.0.len() as u64;
    start.ops(&[JUMPDEST]).then(round).push(30_000).ops(&[GAS, GT]).push(at).ops(&[JUMPI])
}

fn duel() -> Duel {
    duel_stepping(STEP)
}

fn duel_stepping(step: Duration) -> Duel {
    duel_by(Clock::stepping(step))
}

fn duel_by(clock: Clock) -> Duel {
    let mut duel = Duel::new();
    let params = Params { chains: CHAINS.len() as u8, base_fee: 7, ..Params::default() };
    duel.parallel = Engine::parallel(params, Options::new(NonZeroUsize::MIN)).unwrap().with_clock(clock);
    let start = asm().ops(&[PUSH0, BLOCKHASH, BLOBHASH, POP]).load(0).ops(&[PUSH0, MSTORE]);
    let round = asm().push(32).ops(&[PUSH0, KECCAK256, PUSH0, MSTORE]);
    duel.install(HOME, GRINDER, &until_spent(start, round).ops(&[PUSH0, MLOAD]).save(0).0, 0);
    duel
}

fn send(duel: &mut Duel, sender: u8, to: Address, gas_limit: u64) -> Arc<Transaction> {
    duel.sign(user(sender), TxEip1559 { gas_limit, ..call(HOME, to, Vec::new()) })
}

fn payment(duel: &mut Duel) -> Arc<Transaction> {
    duel.sign(user(14), TxEip1559 { value: U256::ONE, ..call(HOME, user(15), Vec::new()) })
}

/// Runs one call, checks its batch against serial execution of what it included, and applies it.
fn frame(duel: &mut Duel, offer: &[Arc<Transaction>], limits: Limits) -> Vec<(usize, LeftOut)> {
    let outcome = duel.parallel.execute(&duel.state, &duel.slot, offer, limits);
    let published: Vec<_> =
        outcome.batch.transactions.iter().map(|included| included.transaction.clone()).collect();
    assert_eq!(outcome.batch, duel.serial.execute(&duel.state, &duel.slot, &published, Limits::NONE).batch);
    duel.apply(&outcome.batch);
    duel.parallel.wait_for_background();
    outcome.left_out
}

/// Offers a transaction ahead of a payment, which must always pass. Gives the number of calls until it was included.
fn calls_to_include(duel: &mut Duel, long: Arc<Transaction>, mut between: impl FnMut(&mut Duel, u64)) -> u64 {
    let is_included = |number: &u64| {
        let offer = [long.clone(), payment(duel)];
        let left_out = frame(duel, &offer, FREE);
        assert!(
            matches!(&left_out[..], [] | [(0, LeftOut::Running | LeftOut::Throttled { .. })]),
            "{left_out:?}"
        );
        between(duel, *number);
        left_out.is_empty()
    };
    (1..600).find(is_included).expect("it must not starve")
}

#[test]
fn a_long_transaction_runs_aside_while_others_pass() {
    let duel = &mut duel();
    let long = send(duel, 0, GRINDER, TX_GAS_CAP);
    assert_eq!(calls_to_include(duel, long, |_, _| {}), 2);
    assert_eq!(duel.parallel.stats().aside, 1);
}

#[test]
fn a_short_transaction_with_the_highest_gas_limit_does_not() {
    let duel = &mut duel();
    duel.install(HOME, OTHER, &asm().ops(&[PUSH0, BLOCKHASH, BLOBHASH]).save(0).0, 0);
    let padded = send(duel, 0, OTHER, TX_GAS_CAP);
    assert_eq!(calls_to_include(duel, padded, |_, _| {}), 1);
}

#[test]
fn one_costly_call_to_a_precompile_runs_aside() {
    let duel = &mut duel();
    let mut rounds = vec![0; 213];
    rounds[..4].copy_from_slice(&500_000u32.to_be_bytes());
    let blake2 = duel.sign(user(0), call(HOME, Address::with_last_byte(9), rounds));
    assert_eq!(calls_to_include(duel, blake2, |_, _| {}), 2);
    assert_eq!(duel.parallel.stats().aside, 1);
}

#[test]
fn a_result_from_aside_is_dropped_if_its_state_or_slot_has_changed() {
    let overwrite =
        |duel: &mut Duel| duel.state.set(HOME, Key::Storage(GRINDER, U256::ZERO), Value::word(U256::ONE));
    for disturb in [overwrite, Duel::next_slot] {
        let duel = &mut duel();
        let long = send(duel, 0, GRINDER, TX_GAS_CAP);
        assert_eq!(
            calls_to_include(duel, long, |duel, call| if call == 1 {
                disturb(duel)
            }),
            3
        );
        assert_eq!(duel.parallel.stats().aside, 1);
    }
}

#[test]
fn a_long_transaction_on_busy_state_reserves_it_and_never_takes_the_committer() {
    let duel = &mut duel();
    // Calls the grinder with too little gas for more than one round.
    duel.install(HOME, OTHER, &asm().ops(&[PUSH0; 5]).address(GRINDER).push(30_000).ops(&[CALL]).0, 0);
    let (long, mut short) = (send(duel, 0, GRINDER, TX_GAS_CAP), send(duel, 1, OTHER, 100_000));
    let mut held_up = 0;
    calls_to_include(duel, long, |duel, _| match &frame(duel, std::slice::from_ref(&short), FREE)[..] {
        [] => short = send(duel, 1, OTHER, 100_000),
        left_out => {
            assert_eq!(left_out, [(0, LeftOut::Throttled { chain: HOME, contract: GRINDER })]);
            held_up += 1;
        }
    });
    assert_eq!((held_up, duel.parallel.stats().aside), (1, 1));
}

#[test]
fn a_preferred_transaction_waits_for_no_reservation() {
    let duel = &mut duel();
    duel.install(HOME, OTHER, &asm().ops(&[PUSH0; 5]).address(GRINDER).push(30_000).ops(&[CALL]).0, 0);
    let (long, mut reserved) = (send(duel, 0, GRINDER, TX_GAS_CAP), 0);
    for _ in 0..4 {
        frame(duel, std::slice::from_ref(&long), FREE);
        reserved += usize::from(duel.parallel.reserving().is_some());
        let short = send(duel, 1, OTHER, 100_000);
        duel.parallel.prefer(vec![short.hash]);
        assert_eq!(frame(duel, &[short], FREE), []);
    }
    assert!(reserved > 0);
}

#[test]
#[should_panic(expected = "N2021:")]
fn known_n2021_a_long_transaction_is_included_though_preferred_ones_keep_writing_its_keys() {
    let duel = &mut duel();
    duel.install(HOME, OTHER, &asm().ops(&[PUSH0; 5]).address(GRINDER).push(30_000).ops(&[CALL]).0, 0);
    let long = send(duel, 0, GRINDER, TX_GAS_CAP);
    let is_included = (0..20).any(|_| {
        let short = send(duel, 1, OTHER, 100_000);
        duel.parallel.prefer(vec![short.hash]);
        assert_eq!(frame(duel, &[short], FREE), []);
        frame(duel, std::slice::from_ref(&long), FREE).is_empty()
    });
    assert!(is_included, "N2021: each of its runs went stale");
}

#[test]
fn a_long_transaction_does_not_reserve_the_fee_recipient() {
    let duel = &mut duel();
    duel.install(HOME, OTHER, &asm().ops(&[PUSH0; 5]).address(GRINDER).push(30_000).ops(&[CALL]).0, 0);
    let (long, mut reserved) = (send(duel, 0, GRINDER, TX_GAS_CAP), 0);
    calls_to_include(duel, long, |duel, _| {
        let is_reserved = duel.parallel.reserving().is_some();
        reserved += usize::from(is_reserved);
        let to_treasury = TxEip1559 { value: U256::ONE, ..call(HOME, duel.env().coinbase, Vec::new()) };
        let short = if is_reserved { duel.sign(user(1), to_treasury) } else { send(duel, 1, OTHER, 100_000) };
        assert_eq!(frame(duel, &[short], FREE), []);
    });
    assert!(reserved > 0);
}

#[test]
fn in_strict_order_long_transactions_run_aside_too() {
    let duel = &mut duel();
    let mut offer = Vec::from_iter((0..4).map(|sender| send(duel, sender, GRINDER, TX_GAS_CAP)));
    for _ in 0..100 {
        offer = frame(duel, &offer, STRICT).iter().map(|(index, _)| offer[*index].clone()).collect();
    }
    assert_eq!((offer.len(), duel.parallel.stats().aside), (0, 4));
}

#[test]
fn a_redo_of_long_transactions_ends_wherever_another_reorg_restarts_it() {
    for calls_before in 1..10 {
        let duel = &mut duel();
        let (owed, fork) = (
            Vec::from_iter((0..4).map(|sender| send(duel, sender, GRINDER, TX_GAS_CAP))),
            duel.state.clone(),
        );
        let left = [calls_before, 100].map(|calls| {
            let mut offer = owed.clone();
            duel.state = fork.clone();
            for _ in 0..calls {
                offer = frame(duel, &offer, STRICT).iter().map(|(index, _)| offer[*index].clone()).collect();
            }
            offer.len()
        });
        assert_eq!(left[1], 0, "it was restarted after {calls_before} calls");
    }
}

#[test]
fn a_time_with_no_calls_does_not_count_as_a_reservations() {
    let clock = Clock::stepping(STEP);
    let duel = &mut duel_by(clock.clone());
    duel.install(HOME, OTHER, &asm().ops(&[PUSH0; 5]).address(GRINDER).push(30_000).ops(&[CALL]).0, 0);
    let (long, mut short) = (send(duel, 0, GRINDER, TX_GAS_CAP), send(duel, 1, OTHER, 100_000));
    let mut has_paused = false;
    calls_to_include(duel, long, |duel, _| {
        if frame(duel, std::slice::from_ref(&short), FREE).is_empty() {
            short = send(duel, 1, OTHER, 100_000);
        } else if !std::mem::replace(&mut has_paused, true) {
            let resumes_at = clock.now() + Duration::from_secs(60);
            while clock.now() < resumes_at {}
            duel.state.set(HOME, Key::Storage(GRINDER, U256::ZERO), Value::word(U256::ONE));
        }
    });
    assert!(has_paused);
}

#[test]
fn an_engine_that_is_held_up_by_a_long_transaction_has_a_pulse() {
    let (duel, pulse) = (&mut duel(), Pulse::default());
    let long = send(duel, 0, GRINDER, TX_GAS_CAP);
    let params = Params { chains: CHAINS.len() as u8, base_fee: 7, ..Params::default() };
    let outcome =
        Engine::serial(params).with_pulse(pulse.clone()).execute(&duel.state, &duel.slot, &[long], STRICT);
    assert!(outcome.left_out.is_empty() && pulse.count() > 500);
}

/// Each key is the hash of the last key and its value.
fn chaser() -> Asm {
    chaser_from(PUSH0)
}

fn chaser_from(first_key: u8) -> Asm {
    let round = asm().ops(&[DUP1, SLOAD, ADD, PUSH0, MSTORE]).push(32).ops(&[PUSH0, KECCAK256]);
    until_spent(asm().ops(&[first_key]), round)
}

#[test]
fn a_long_walk_through_keys_in_memory_runs_once() {
    let duel = &mut duel();
    duel.install(HOME, OTHER, &chaser().0, 0);
    let walk = send(duel, 0, OTHER, 1_000_000);
    calls_to_include(duel, walk, |_, _| {});
    assert_eq!(duel.parallel.stats().aside, 1);
}

/// Of [`OTHER`]'s storage it has only what has been fetched.
struct Cold<'a>(&'a MemoryState, &'a HashSet<(Chain, Key)>);

impl StateReader for Cold<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let is_cold = matches!(key, Key::Storage(OTHER, _)) && !self.1.contains(&(chain, *key));
        (!is_cold).then(|| self.0.value(chain, key))
    }
}

/// How many keys each round of fetching asks for, up to `most` rounds.
fn fetches(code: Asm, most: usize) -> Vec<usize> {
    let duel = &mut duel();
    duel.install(HOME, OTHER, &code.0, 0);
    let offer = [send(duel, 0, OTHER, TX_GAS_CAP)];
    let (mut fetched, mut rounds) = (HashSet::new(), Vec::new());
    let limits = Limits { time: Duration::from_secs(1), ..FREE };
    while rounds.len() < most
        && let Some((_, why)) =
            duel.parallel.execute(&Cold(&duel.state, &fetched), &duel.slot, &offer, limits).left_out.pop()
    {
        let LeftOut::Missing(keys) = why else { panic!("{why:?}") };
        rounds.push(keys.len());
        fetched.extend(keys);
    }
    rounds
}

#[test]
fn rounds_of_dependent_cold_keys_stay_small_and_those_of_independent_ones_grow() {
    let dependent = fetches(chaser(), 64);
    assert!(dependent.iter().all(|keys| *keys < 128), "{dependent:?}");

    let first = asm().ops(&[PUSH32]).ops(&keccak256([]).0);
    let independent = fetches(until_spent(first, asm().ops(&[DUP1, SLOAD, POP]).push(1).ops(&[ADD])), 64);
    assert!(independent.len() < 16 && independent.iter().sum::<usize>() > 7000, "{independent:?}");
}

#[test]
fn mints_whose_cold_keys_follow_a_counter_share_one_round_of_fetching() {
    let duel = &mut duel();
    let next = asm().load(0).push(1).ops(&[ADD, DUP1]).save(0);
    duel.install(
        HOME,
        OTHER,
        &next.ops(&[PUSH0, MSTORE, CALLER]).push(32).ops(&[PUSH0, KECCAK256, SSTORE]).0,
        0,
    );
    let offer = Vec::from_iter((0..40).map(|number| send(duel, number % 16, OTHER, 100_000)));
    for order in [Order::Free, Order::Strict] {
        let mut fetched = HashSet::from([(HOME, Key::Storage(OTHER, U256::ZERO))]);
        let limits = Limits { time: Duration::from_secs(10), order, ..FREE };
        for (_, why) in
            duel.parallel.execute(&Cold(&duel.state, &fetched), &duel.slot, &offer, limits).left_out
        {
            let LeftOut::Missing(keys) = why else { panic!("{why:?}") };
            fetched.extend(keys);
        }
        let outcome = duel.parallel.execute(&Cold(&duel.state, &fetched), &duel.slot, &offer, limits);
        assert_eq!(outcome.left_out, []);
        assert_eq!(outcome.batch, duel.serial.execute(&duel.state, &duel.slot, &offer, Limits::NONE).batch);
    }
}

/// Their runs each wait for a key at every step, so that they go on for as many calls as the test likes.
#[test]
fn in_order_by_signer_long_transactions_that_get_no_thread_are_refused() {
    let duel = &mut duel();
    duel.install(HOME, OTHER, &chaser().0, 0);
    let offer = Vec::from_iter((0..4).map(|sender| send(duel, sender, OTHER, TX_GAS_CAP)));
    let is_refused =
        |(_, why): &(usize, LeftOut)| matches!(why, LeftOut::Refused(Refusal::Overloaded { .. }));
    let limits = Limits { order: Order::BySigner, ..FREE };
    let refused =
        (0..600).map(|_| frame(duel, &offer, limits)).find(|left_out| left_out.iter().any(is_refused));
    assert_eq!(refused.expect("three wait behind the first")[0], (0, LeftOut::Running));
}

#[test]
fn only_a_storms_excess_is_throttled() {
    let duel = &mut duel();
    let mut storm: Vec<_> = (0..150).map(|number| send(duel, number as u8 % 12, GRINDER, 300_000)).collect();
    let mut throttled = 0;
    while !storm.is_empty() {
        let offer = [&storm[..], &[payment(duel)]].concat();
        let left_out = frame(duel, &offer, Limits { time: Duration::from_millis(200), ..FREE });
        assert!(
            left_out.iter().all(|(index, why)| *index < storm.len() && why.will_return()),
            "{left_out:?}"
        );
        throttled += left_out
            .iter()
            .filter(|(_, why)| *why == LeftOut::Throttled { chain: HOME, contract: GRINDER })
            .count();
        storm = left_out.iter().map(|(index, _)| offer[*index].clone()).collect();
    }
    assert!(throttled > 0);
}

/// Why a call at the gas cap is left out in the end, if it is, when a slot ends after every frame or, if seals `wait`,
/// whenever the engine does not need it.
fn end_across_slots(duel: &mut Duel, to: Address, wait: bool) -> Option<(usize, LeftOut)> {
    let offer = [send(duel, 0, to, TX_GAS_CAP)];
    let end = (0..5_000).find_map(|_| {
        if !(wait && duel.parallel.needs_slot()) {
            duel.next_slot();
        }
        match frame(duel, &offer, FREE).pop() {
            Some((_, why)) if why.will_return() => None,
            end => Some(end),
        }
    });
    end.expect("it has an outcome")
}

#[test]
fn a_transaction_that_takes_longer_than_a_slot_executes_unless_it_read_the_slot() {
    let round = || asm().push(32).ops(&[PUSH0, KECCAK256, PUSH0, MSTORE]);
    for op in [CALLER, TIMESTAMP, NUMBER, DIFFICULTY] {
        let duel = &mut duel();
        let code = until_spent(asm().ops(&[op, PUSH0, MSTORE]), round()).ops(&[PUSH0, MLOAD]).save(0);
        duel.install(HOME, OTHER, &code.0, 0);
        assert_eq!(end_across_slots(duel, OTHER, false).is_none(), op == CALLER, "{op:#x}");
    }
}

#[test]
fn one_that_read_the_slot_executes_if_a_seal_waits_for_it() {
    assert_eq!(end_across_slots(&mut duel(), GRINDER, true), None);
}

#[test]
fn a_result_from_aside_is_refused_once_its_transaction_has_expired() {
    let duel = &mut duel();
    duel.install(HOME, OTHER, &until_spent(asm(), asm()).0, 0);
    let storage_keys = vec![U256::from(duel.slot.timestamp * 1000 + 1).into()];
    let access_list = vec![AccessListItem { address: EXPIRY_ADDRESS, storage_keys }].into();
    let offer =
        [duel.sign(
            user(0),
            TxEip1559 { gas_limit: TX_GAS_CAP, access_list, ..call(HOME, OTHER, Vec::new()) },
        )];
    assert!(frame(duel, &offer, FREE)[0].1.will_return());
    duel.next_slot();
    let end = (0..100).map(|_| frame(duel, &offer, FREE).remove(0).1).find(|why| !why.will_return());
    assert_eq!(end, Some(LeftOut::Refused(Refusal::Expired)));
}

#[test]
fn a_long_call_runs_again_after_a_change_of_settings() {
    let first = flotilla_protocol::Settings { base_fee: 7, ..Params::default().settings(None) };
    let mut changes = [first; 2];
    (changes[0].base_fee, changes[1].fee_recipient) = (5, Some(user(13)));
    for changed in changes {
        let duel = &mut duel();
        duel.install(HOME, OTHER, &until_spent(asm(), asm()).0, 0);
        let long = send(duel, 0, OTHER, TX_GAS_CAP);
        calls_to_include(duel, long, |duel, _| duel.slot.settings = Some(changed));
    }
}

/// The builder's deadline is the only one for new transactions.
#[test]
fn an_idle_engine_refuses_none_of_sixteen_long_calls() {
    let duel = &mut duel();
    duel.install(HOME, OTHER, &chaser().0, 0);
    let mut offer = Vec::from_iter((0..16).map(|sender| send(duel, sender, OTHER, TX_GAS_CAP)));
    while !offer.is_empty() {
        let left_out = frame(duel, &offer, FREE);
        assert!(left_out.iter().all(|(_, why)| why.will_return()), "{left_out:?}");
        offer = left_out.iter().map(|(index, _)| offer[*index].clone()).collect();
    }
}

/// One key in 32 of [`OTHER`]'s is cold until it has been fetched.
struct Patchy<'a>(Cold<'a>);

impl StateReader for Patchy<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let is_warm = matches!(key, Key::Storage(_, slot) if slot.byte(0) >= 8);
        if is_warm { self.0.0.get(chain, key) } else { self.0.get(chain, key) }
    }
}

/// If they took turns, all would end together, and a deadline would get them all.
#[test]
fn long_calls_that_need_several_runs_finish_oldest_first() {
    let duel = &mut duel();
    duel.install(HOME, OTHER, &chaser_from(CALLER).0, 0);
    let mut offer = Vec::from_iter((0..16).map(|sender| send(duel, sender, OTHER, 2_000_000)));
    let (mut fetched, mut waiting) = (HashSet::new(), Vec::new());
    while !offer.is_empty() {
        let state = Patchy(Cold(&duel.state, &fetched));
        let mut left_out = duel.parallel.execute(&state, &duel.slot, &offer, FREE).left_out;
        duel.parallel.wait_for_background();
        // Those that come back with their keys join the line at its end.
        left_out.sort_by_key(|(_, why)| matches!(why, LeftOut::Missing(_)));
        offer = left_out.iter().map(|(index, _)| offer[*index].clone()).collect();
        waiting.push((fetched.len(), offer.len()));
        for (_, why) in left_out {
            assert!(why.will_return(), "{why:?}");
            if let LeftOut::Missing(keys) = why {
                fetched.extend(keys);
            }
        }
    }
    let (_, halfway) = waiting.iter().find(|(keys, _)| *keys >= fetched.len() * 2 / 3).unwrap();
    assert!(*halfway <= 10, "{halfway} of 16 wait when two thirds of the work is done");
}

#[test]
fn long_calls_that_are_no_longer_offered_give_up_their_places_and_a_resend_collects_a_result() {
    // So coarse a clock lets each call answer just one of a run's questions.
    let duel = &mut duel_stepping(10 * STEP);
    duel.install(HOME, OTHER, &chaser_from(CALLER).0, 0);
    let [begun, queued, newer] = [0, 1, 2].map(|sender| send(duel, sender, OTHER, 300_000));
    for refused in [&begun, &queued] {
        assert_eq!(frame(duel, std::slice::from_ref(refused), FREE), [(0, LeftOut::Running)]);
    }
    let mut calls = |long: Arc<Transaction>| {
        (1..1000).find(|_| frame(duel, std::slice::from_ref(&long), FREE).is_empty()).unwrap()
    };
    calls(newer);
    assert_eq!(calls(begun), 1);
    assert!(calls(queued) > 100, "it ran while nobody wanted it");
}

#[test]
fn workers_take_few_calls_of_a_slow_contract_at_a_time_and_so_leave_none_to_the_committer() {
    let mut duel =
        Duel::with_options(Options { use_whole_programs: false, threads: NonZeroUsize::MIN, ..eagerly() });
    duel.parallel = duel.parallel.with_clock(Clock::stepping(Duration::from_micros(100)));
    let contract = Address::repeat_byte(0xc0);
    duel.install(CHAINS[0], contract, &asm().log(1).0, 0);
    let on_committer = [(); 3].map(|()| {
        let offer = Vec::from_iter(
            (0..16).map(|number| duel.sign(user(number), call(CHAINS[0], contract, Vec::new()))),
        );
        let (before, limits) =
            (duel.parallel.stats().speculated, Limits { time: Duration::from_secs(60), ..Limits::NONE });
        let batch = duel.parallel.execute(&duel.state, &duel.slot, &offer, limits).batch;
        duel.apply(&batch);
        duel.parallel.wait_for_background();
        16 - (duel.parallel.stats().speculated - before)
    });
    assert!(on_committer[0] > 8 && on_committer[2] == 0, "{on_committer:?}");
}
