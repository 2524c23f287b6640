//! Storage whose keys follow from a counter, and is never in memory at first.

use crate::{
    asm::*,
    duel::{CHAINS, Duel, call, user},
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use flotilla_engine::{Clock, LeftOut, Limits};
use flotilla_machine::MemoryState;
use flotilla_protocol::{Chain, Key, StateReader, Transaction, Value};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    collections::HashSet,
    sync::{Arc, LazyLock},
    time::Duration,
};

const CONTRACT: Address = Address::repeat_byte(0xc0);
const SLOW: Address = Address::repeat_byte(0xc1);
const TIME: Duration = Duration::from_secs(1);
const STEPS: u32 = 100_000;
static CLOCK: LazyLock<Clock> = LazyLock::new(|| Clock::stepping(TIME / STEPS));

/// Everything but the storage that has not been fetched. Reading [`SLOW`] takes half of [`TIME`].
struct Cache<'a>(&'a MemoryState, &'a HashSet<(Chain, Key)>);

impl StateReader for Cache<'_> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.0.get(chain, key).filter(|_| !matches!(key, Key::Storage(..)) || self.1.contains(&(chain, *key)))
    }

    fn prefetch(&self, keys: &[(Chain, Key)]) {
        if keys.contains(&(CHAINS[0], Key::Account(SLOW))) {
            (0..STEPS / 2).for_each(|_| _ = CLOCK.now());
        }
    }
}

/// Executes and applies one, and fetches what it names. Gives those left out, in another order, as a pool may.
fn frame(
    duel: &mut Duel,
    offer: &[Arc<Transaction>],
    fetched: &mut HashSet<(Chain, Key)>,
) -> Vec<Arc<Transaction>> {
    let outcome = duel.parallel.execute(&Cache(&duel.state, fetched), &duel.slot, offer, Limits::NONE);
    duel.parallel.wait_for_background();
    duel.apply(&outcome.batch);
    fetched.extend(outcome.wanted);
    let again = |(index, why): (usize, LeftOut)| {
        let LeftOut::Missing(keys) = why else { panic!("{why:?}") };
        fetched.extend(keys);
        offer[index].clone()
    };
    outcome.left_out.into_iter().rev().map(again).collect()
}

/// Has waves of users call the code, each once the last is included. Gives the calls that missed a key, and the keys fetched.
fn serve(code: Asm, waves: usize, users: u8) -> (usize, usize) {
    let (mut duel, mut fetched, mut rounds) = (Duel::new(), HashSet::new(), 0);
    duel.install(CHAINS[0], CONTRACT, &code.0, 0);
    let sender = |number| Address::left_padding_from(&[1, 0, 0, number]);
    (0..users).for_each(|number| duel.install(CHAINS[0], sender(number), &[], u64::MAX.into()));
    for _ in 0..waves {
        let pay =
            |number| TxEip1559 { value: U256::from(1 + number % 5), ..call(CHAINS[0], CONTRACT, Vec::new()) };
        let mut offer = Vec::from_iter((0..users).map(|number| duel.sign(sender(number), pay(number))));
        while !offer.is_empty() {
            offer = frame(&mut duel, &offer, &mut fetched);
            rounds += usize::from(!offer.is_empty());
        }
    }
    (rounds, fetched.len())
}

/// Adds to slot 0, and leaves the sum on the stack.
fn count(step: Asm) -> Asm {
    step.load(0).ops(&[ADD, DUP1]).save(0)
}

/// Stores the caller in both fields of `mapping[index]`.
fn fill_entry(index: Asm) -> Asm {
    let entry = index.ops(&[PUSH0, MSTORE]).push(7).push(32).ops(&[MSTORE]).push(64).ops(&[PUSH0, KECCAK256]);
    entry.ops(&[CALLER, DUP2, SSTORE]).push(1).ops(&[ADD, CALLER, SWAP1, SSTORE])
}

fn push_to_array() -> Asm {
    count(asm().push(1)).push(1).push(200).ops(&[SHL, ADD, CALLER, SWAP1, SSTORE])
}

#[test]
fn a_busy_counter_is_missed_only_at_first_and_is_not_fetched_far_ahead() {
    for (code, slots) in [(fill_entry(count(asm().ops(&[CALLVALUE]))), 600), (push_to_array(), 100)] {
        let (rounds, fetched) = serve(code, 50, 100);
        assert!(rounds <= 3 && fetched < 70 * slots, "{rounds} rounds for {fetched} keys");
    }
}

#[test]
fn so_is_one_that_single_calls_move() {
    for code in [fill_entry(count(asm().push(1))), push_to_array()] {
        let (rounds, fetched) = serve(code, 100, 1);
        assert!(rounds <= 5 && fetched < 250, "{rounds} rounds for {fetched} keys");
    }
}

#[test]
fn nothing_is_read_ahead_of_an_address() {
    assert_eq!(serve(fill_entry(asm().ops(&[ADDRESS])), 3, 100), (1, 2));
}

#[test]
fn after_a_busy_call_the_next_names_the_keys_of_those_who_waited_in_line() {
    let mut duel = Duel::new();
    duel.parallel = duel.parallel.with_clock(CLOCK.clone());
    let chained = asm().load(0).push(3).ops(&[MUL]).push(5).ops(&[ADD, DUP1]).save(0);
    duel.install(CHAINS[0], CONTRACT, &chained.ops(&[CALLER, SWAP1, SSTORE]).0, 0);
    let key = |slot: u64| (CHAINS[0], Key::Storage(CONTRACT, U256::from(slot)));
    let send = |(number, to)| duel.sign(user(number), call(CHAINS[0], to, Vec::new()));
    let (offer, fetched) =
        (Vec::from_iter((0..).zip([CONTRACT, CONTRACT, SLOW]).map(send)), HashSet::from([key(0)]));
    let [busy, next] = [&offer[..], &[]].map(|offer| {
        duel.parallel.execute(
            &Cache(&duel.state, &fetched),
            &duel.slot,
            offer,
            Limits { time: TIME, ..Limits::NONE },
        )
    });
    assert_eq!(busy.left_out[..2], [0, 1].map(|index| (index, LeftOut::Missing(vec![key(5)]))));
    assert_eq!(next.wanted[..3], [5, 20, 65].map(key));
}

#[test]
fn scouts_learn_to_name_the_entry_that_a_later_caller_will_read() {
    let (mut duel, mut fetched) = (Duel::new(), HashSet::new());
    duel.install(CHAINS[0], CONTRACT, &fill_entry(asm().load(0)).ops(&[CALLER]).save(0).0, 0);
    let (mut scout, mut senders) = (duel.parallel.scout(), (1..).map(|number| CONTRACT.create(number)));
    let calls = [(); 5].map(|()| {
        let mut offer = Vec::from_iter(senders.by_ref().take(100).map(|sender| {
            duel.install(CHAINS[0], sender, &[], u64::MAX.into());
            duel.sign(sender, call(CHAINS[0], CONTRACT, Vec::new()))
        }));
        let (mut keys, mut calls) = (Vec::new(), 0);
        scout.keys(offer.iter().map(|it| &**it), usize::MAX, &mut keys);
        fetched.extend(keys);
        while !offer.is_empty() {
            (offer, calls) = (frame(&mut duel, &offer, &mut fetched), calls + 1);
        }
        calls
    });
    // The second wave still misses the entry of the first's last caller.
    assert!(calls[0] > 90 && calls[1..] == [2, 1, 1, 1], "{calls:?}");
}

/// A call with arguments queues its caller and one of them. One without works through the whole queue, and writes a
/// nested mapping's entry for each.
fn order_queue(is_owner_first: bool, argument: usize, entry_field: u64) -> Asm {
    let nested = |index: Asm| {
        asm().push(32).ops(&[MSTORE]).then(index).ops(&[PUSH0, MSTORE]).push(64).ops(&[PUSH0, KECCAK256])
    };
    let field = |offset| asm().load(0).push(offset).ops(&[ADD, SLOAD]);
    let [outer, inner] = if is_owner_first { [0, 1] } else { [1, 0] }.map(|offset| nested(field(offset)));
    let fill = asm().push(7).then(outer).then(inner).push(entry_field).ops(&[ADD, CALLER, SWAP1, SSTORE]);
    let step = asm().load(0).if_zero(asm().ops(&[STOP])).then(fill).push(2).load(0).ops(&[SUB]).save(0);
    let order =
        count(asm().push(2)).ops(&[CALLER, DUP2, SSTORE]).push(1).ops(&[ADD]).push(4 + 32 * argument as u64);
    let keeper = asm().ops(&[JUMPDEST, CALLDATASIZE]).if_zero(step.ops(&[PUSH0, JUMP]));
    keeper.then(order).ops(&[CALLDATALOAD, SWAP1, SSTORE])
}

/// New orders come before the keeper in every frame, so fetching what it has missed would never get it through.
#[test]
fn a_keeper_gets_through_a_queue_that_keeps_growing() {
    for seed in 0..16 {
        let (mut duel, mut random) = (Duel::new(), StdRng::seed_from_u64(seed));
        let argument = random.random_range(0..4);
        let code = order_queue(seed % 2 == 0, argument, random.random_range(0..8));
        duel.install(CHAINS[0], CONTRACT, &code.0, 0);
        let queue = (0..1000).map(|slot| (CHAINS[0], Key::Storage(CONTRACT, U256::from(slot))));
        let (mut scout, mut fetched) = (duel.parallel.scout(), HashSet::from_iter(queue));
        let (mut numbers, mut waiting) = (1.., Vec::new());
        let got_through = [(); 12].map(|()| {
            let mut offer = Vec::from_iter(numbers.by_ref().take(5).map(|number| {
                duel.install(CHAINS[0], CONTRACT.create(number), &[], u64::MAX.into());
                let mut arguments = [(); 4].map(|()| random.random_range(0..3u8));
                arguments[argument] = random.random_range(0..12);
                let arguments = arguments.map(|word| U256::from(word).to_be_bytes::<32>());
                let input = [&[1; 4], arguments.as_flattened()].concat();
                duel.sign(CONTRACT.create(number), call(CHAINS[0], CONTRACT, input))
            }));
            let mut keys = Vec::new();
            scout.keys(offer.iter().map(|it| &**it), usize::MAX, &mut keys);
            fetched.extend(keys);
            offer.push(
                waiting.pop().unwrap_or_else(|| duel.sign(user(0), call(CHAINS[0], CONTRACT, Vec::new()))),
            );
            waiting = frame(&mut duel, &offer, &mut fetched);
            waiting.is_empty()
        });
        assert!(!got_through[0] && got_through[8..] == [true; 4], "{got_through:?}");
    }
}
