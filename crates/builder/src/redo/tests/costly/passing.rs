//! Which new transactions pass a redo of frames that a builder really made.

use super::*;
use crate::testing::{sign_creation, sign_delegating};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// Whether `new` runs before the redo of `old`. In any case it runs, and `old` keep their results.
fn passes(old: &[Arc<Transaction>], new: Arc<Transaction>) -> bool {
    passes_on(idle, old, new)
}

fn passes_on(idle: impl Fn() -> Bench, old: &[Arc<Transaction>], new: Arc<Transaction>) -> bool {
    let mut before = idle();
    old.iter().for_each(|transaction| _ = before.seconds_to_answer(transaction));
    assert_eq!(before.executed.len(), old.len());

    let mut bench = idle();
    bench.abandon(&before.frames);
    bench.submit([&new]);
    bench.run_for(0.3);
    let has_passed = !bench.executed.is_empty();
    bench.load_all();
    bench.seconds_to_answer(&new);
    bench.run_for(0.5);
    assert!(bench.executed.contains(&new.hash));
    assert!(bench.results.iter().filter(|it| it.context.hash != new.hash).eq(&before.results));
    has_passed
}

#[test]
fn only_what_shares_no_written_key_with_the_redo_passes() {
    let (read, write) = (|user| sign(user, 0, ORACLE, 0), |user| sign_call(user, 0, ORACLE, bytes!("01")));
    assert!(passes(&[read(0)], read(2)));
    assert!(!passes(&[read(0)], write(2)));
    assert!(!passes(&[write(0)], read(2)));
    assert!(!passes(&[write(0)], write(2)));
    assert!(passes(&[write(0)], sign(2, 0, address(6), 1)));
}

#[test]
fn paying_a_fee_recipient_is_no_conflict_unless_a_revoked_transaction_uses_its_account() {
    let fee_recipient = Some(address(20));
    let settings = Some(flotilla_protocol::Settings { fee_recipient, ..Params::default().settings(None) });
    for standby in [Bench::new, Bench::parallel] {
        let idle = || {
            let mut bench = Bench { commits: true, state, settings, ..standby() };
            bench.reorg_with(Vec::new());
            bench.take_over();
            bench
        };
        let pay = |from, to| sign(from, 0, address(to), 1);
        assert!(passes_on(idle, &[pay(0, 8)], pay(2, 6)));
        assert!(!passes_on(idle, &[pay(0, 8)], pay(20, 6)));
        assert!(!passes_on(idle, &[pay(20, 8)], pay(2, 6)));
        assert!(!passes_on(idle, &[pay(0, 8), call(10, 0, TALLY), call(12, 0, TALLY)], pay(2, 6)));
    }
}

#[test]
fn nothing_takes_an_owed_address_or_reaches_it_before_its_code() {
    assert!(!passes(&[sign_creation(10, 0)], sign(0, 0, address(10).create(0), 1)));
    assert!(!passes(&[call(10, 0, FACTORY)], call(0, 0, FACTORY)));
    assert!(passes(&[call(10, 0, FACTORY)], sign_creation(0, 0)));
}

#[test]
fn an_authorization_waits_only_for_its_own_signers() {
    assert!(passes(&[sign(0, 0, address(8), 1)], sign_sponsored(2, 0, 6)));
    assert!(!passes(&[sign(0, 0, address(8), 1)], sign_sponsored(2, 0, 0)));
    // It had no effect, and would have one after its signer's send.
    assert!(!passes(&[sign_delegating(2, 0, (0, 1), ORACLE)], sign(0, 0, address(8), 1)));
}

#[test]
fn a_successor_knows_of_reads_that_only_a_redone_frame_lists() {
    let mut before = idle();
    [0, 2].into_iter().for_each(|user| _ = before.seconds_to_answer(&sign(user, 0, ORACLE, 0)));
    let mut bench = idle();
    bench.abandon(&before.frames);
    bench.load_sources(0..1);
    bench.take_over();
    assert_eq!(bench.start.as_ref().unwrap().cursor, 1);
    bench.read_owed_keys();

    let (write, stranger) = (sign_call(6, 0, ORACLE, bytes!("01")), sign(8, 0, address(10), 1));
    bench.submit([&write, &stranger]);
    assert_eq!(bench.executed[1..], [stranger.hash]);
}

#[test]
fn nothing_reads_what_one_call_of_a_frame_has_set_and_a_later_one_will_clear() {
    let (set, stuck) = (sign_call(0, 0, ORACLE, bytes!("01")), sign(2, 0, address(2), 1));
    let mut batch = batch_of(&[(set.clone(), 44_000), (stuck, 21_000)]);
    let reads = [Key::Account(ORACLE), Key::Storage(ORACLE, U256::ZERO)];
    batch.changes.get_mut(&set.home).unwrap().reads.extend(reads);
    let frames = [encode(batch)];
    for takes_over in [false, true] {
        let mut bench = Bench { unreadable: Some(Key::Account(address(2))), ..idle() };
        bench.abandon(&frames);
        bench.load_all();
        bench.run_for(0.3);
        if takes_over {
            bench.take_over();
            bench.read_owed_keys();
        }
        let (read, stranger) = (sign(6, 0, ORACLE, 0), sign(8, 0, address(10), 1));
        bench.submit([&read, &stranger]);
        bench.run_for(0.3);
        assert_eq!(bench.executed, [set.hash, stranger.hash]);
    }
}

/// A restore makes such a redo of what follows a lost frame.
#[test]
fn nothing_passes_competing_transactions_that_follow_an_abandoned_frame() {
    let [first, last] = [0, 8].map(|user| sign(user, 0, address(user), 1));
    let [second, third, new] = [2, 6, 10].map(|user| sign_call(user, 0, ORACLE, bytes!("01")));
    let mut bench = idle();
    let [before, after] = [&first, &last].map(|it| {
        let frame = frame_of(&[(it.clone(), 21_000)]);
        bench.abandoned.push(frame.clone());
        RedoSource::Abandoned { frame: frame.header.hash(), skip: 0, count: 1 }
    });
    let competing = |it: &Transaction| RedoSource::Competing(it.raw.clone());
    bench.reorg_with(vec![before, competing(&second), competing(&third), after]);
    bench.read_owed_keys();
    bench.submit([&new]);
    for source in 0..4 {
        bench.run_for(0.1);
        bench.load_sources(source..source + 1);
    }
    bench.run_for(0.3);
    assert_eq!(bench.executed, [first, second, third, new, last].map(|it| it.hash));
}

/// Payments, deployments, factories, delegations and contracts that share state, among few users.
pub fn anything(rng: &mut StdRng, bench: &Bench) -> Arc<Transaction> {
    let [user, other] = [(); 2].map(|()| 2 * rng.random_range(0..60));
    let nonce = |user| bench.value((home(user), Key::Account(address(user)))).as_account().nonce;
    let made = [address(other), address(other).create(0), FACTORY.create(rng.random_range(0..4))];
    match rng.random_range(0..9) {
        0 => sign_creation(user, nonce(user)),
        1 => {
            sign_delegating(user, nonce(user), (other, nonce(other)), *[FACTORY, ORACLE].choose(rng).unwrap())
        }
        2 => sign_call(user, nonce(user), ORACLE, vec![1; rng.random_range(1..9)].into()),
        3..6 => call(user, nonce(user), *[FACTORY, ORACLE, LOTTERY, READER].choose(rng).unwrap()),
        _ => sign(user, nonce(user), *made.choose(rng).unwrap(), u64::MAX / 3),
    }
}

#[test]
fn whatever_is_sent_meanwhile_no_revoked_result_changes() {
    let (mut passed, mut waited) = (0, 0);
    for seed in 0..24 {
        let (mut rng, mut before, mut bench) = (StdRng::seed_from_u64(seed), idle(), idle());
        for _ in 0..10 {
            before.submit([(); 3].map(|()| anything(&mut rng, &before)).each_ref());
        }
        bench.abandon(&before.frames);
        for source in 0..before.frames.len() {
            let new = anything(&mut rng, &bench);
            bench.submit([&new]);
            *if bench.executed.contains(&new.hash) { &mut passed } else { &mut waited } += 1;
            bench.load_sources(source..source + 1);
        }
        bench.finish(&[]);
        let redone = bench.results.iter().filter(|it| before.executed.contains(&it.context.hash));
        assert!(redone.eq(&before.results), "seed {seed}");
    }
    assert!(passed >= 24 && waited >= 24, "{passed} passed, and {waited} waited");
}

#[test]
fn a_key_is_owed_on_every_chain_that_a_revoked_transaction_reached() {
    // A `run` with one leg, which pays user 3 on the other chain.
    let (chain, to) = (U256::from(home(3).id(ChainIds::TEST)), address(3).into_word().into());
    let [none, one, word, data] = [0, 1, 32, 128].map(U256::from);
    let legs = [word, one, word, chain, to, one, data, none].map(|it| it.to_be_bytes::<32>());
    let input = [&keccak256("run((uint256,address,uint256,bytes)[])")[..4], legs.as_flattened()].concat();
    let run = [sign_call(0, 0, flotilla_protocol::SYSTEM_ADDRESS, input.into())];
    assert!(!passes(&run, sign(3, 0, address(5), 1)));
    assert!(passes(&run, sign(7, 0, address(5), 1)));
}

#[test]
fn a_read_stays_owed_through_a_second_reorg_though_its_first_reader_was_replaced() {
    let mut before = idle();
    [0, 2].into_iter().for_each(|user| _ = before.seconds_to_answer(&sign(user, 0, ORACLE, 0)));
    let mut bench = idle();
    bench.abandon_for(&[sign(0, 0, address(12), 1)], &before.frames);
    bench.load_sources(0..2);
    assert_eq!(bench.cursor, 2);
    bench.abandon_again_for(&[]);

    let (write, stranger) = (sign_call(6, 0, ORACLE, bytes!("01")), sign(8, 0, address(10), 1));
    bench.submit([&write, &stranger]);
    assert_eq!(bench.executed, [stranger.hash]);
    bench.load_all();
    bench.seconds_to_answer(&write);
    assert!(bench.results.contains(&before.results[1]) && bench.executed.contains(&write.hash));
}

#[test]
fn a_stranger_passes_the_redo_of_a_busy_slot_unless_that_was_full() {
    let full = Params::default().slot_gas_limit / 16_000_000;
    for (calls, expected) in [(100, 1), (full, 0)] {
        let owed = Vec::from_iter((0..calls).map(|nonce| (call(10, nonce, SPINNER), 16_000_000)));
        let mut bench = idle();
        bench.abandon(&Vec::from_iter(owed.chunks(50).map(frame_of)));
        bench.submit([&sign(0, 0, address(2), 1)]);
        assert_eq!(bench.executed.len(), expected);
    }
}

#[test]
fn a_stranger_waits_for_a_redo_that_needs_the_slots_whole_budget_of_code() {
    for (contracts, expected) in [(1_000u64, 1), (8_000, 0)] {
        let reads = Vec::from_iter((0..contracts).map(|nth| Key::Code(U256::from(nth).into())));
        let owed = call(10, 0, SPINNER);
        let mut batch = batch_of(&[(owed.clone(), 16_000_000)]);
        batch.changes.get_mut(&owed.home).unwrap().reads = reads;
        let mut bench = idle();
        bench.abandon(&[encode(batch)]);
        bench.submit([&sign(0, 0, address(2), 1)]);
        assert_eq!(bench.executed.len(), expected);
    }
}
