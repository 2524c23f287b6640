//! What may reach a delegated account while a redo owes that account's own sends.

use super::{deployments::old_branch_on, *};
use crate::testing::{sign_abroad_with_gas, sign_creation, sign_delegating};
use flotilla_protocol::ChainIds;
use rand::{RngExt, SeedableRng, rngs::StdRng};

/// The delegate. A call with 2 wei creates a contract, and one with 3 gives the caller all the coin.
const WALLET: Bytes = bytes!("34600214600f57" "34600314601557" "00" "5b5f5f5ff000" "5b5f5f5f5f47335af100");
/// Passes a call and its value on to the delegated account, and keeps what comes back.
const RELAY: Address = Address::repeat_byte(0xc6);
static PASS_ON: LazyLock<Bytes> = LazyLock::new(|| {
    [&hex!("34600410602457" "5f5f5f5f3473")[..], &DELEGATING[..], &hex!("5af1005b")].concat().into()
});
const PAYS: u64 = 1;
const CREATES: u64 = 2;
const DRAINS: u64 = 3;

fn with_wallet(key: &Key) -> Value {
    let contract =
        |code: &Bytes| Value::account(Account { code_hash: Some(keccak256(code)), ..Account::default() });
    match *key {
        Key::Account(who) if who == Address::repeat_byte(8) => contract(&WALLET),
        Key::Account(RELAY) => contract(&PASS_ON),
        Key::Code(hash) if hash == keccak256(WALLET) => Value::Code(WALLET),
        Key::Code(hash) if hash == keccak256(&*PASS_ON) => Value::Code(PASS_ON.clone()),
        _ => state(key),
    }
}

fn own(nonce: u64) -> Arc<Transaction> {
    sign(DELEGATOR, nonce, address(6), 1)
}

fn reach(user: u8, purpose: u64) -> Arc<Transaction> {
    sign(user, 0, *DELEGATING, purpose)
}

/// Submits each of `new` while the frames are owed, and gives those that pass them. All that was owed must be redone.
fn passing(frames: &[&[Arc<Transaction>]], new: &[&[Arc<Transaction>]]) -> Vec<usize> {
    let (mut bench, sources) = (Bench { state: with_wallet, ..idle() }, old_branch_on(with_wallet, frames));
    let owed = Vec::from_iter(frames.concat().into_iter().map(|it| (it, 0)));
    bench.reorg(1 + owed.len() as u64);
    bench.handle(Input::Run(RunNews::Surveyed(Survey::claims(&sources))));
    for together in new {
        let transactions = together.iter().map(|it| Pending::new(it.clone(), 0, bench.now)).collect();
        bench.handle(Input::Submitted { epoch: 1, transactions });
    }
    let (new, passed) = (new.concat(), bench.executed.clone());
    bench.handle(Input::Run(RunNews::Redo(Chunk::of(&sources, ChainIds::TEST))));
    assert!(bench.finish(&owed).into_iter().eq(0..owed.len()), "a revoked transaction was dropped");
    assert!(new.iter().all(|it| bench.executed.contains(&it.hash)));
    (0..new.len()).filter(|at| passed.contains(&new[*at].hash)).collect()
}

#[test]
fn payments_to_a_delegated_account_pass_its_own_revoked_sends() {
    let frames: &[&[_]] = &[&[own(0), own(1)], &[reach(2, PAYS)], &[own(2)]];
    assert_eq!(passing(frames, &[&[reach(0, PAYS)], &[reach(8, PAYS)]]), [0, 1]);
}

#[test]
fn a_call_that_would_take_their_nonce_or_their_coin_waits_and_others_do_not() {
    for purpose in [CREATES, DRAINS] {
        let new = [reach(0, purpose), sign(2, 0, address(6), 1)];
        assert_eq!(passing(&[&[own(0)]], &[&new, &[reach(8, purpose)]]), [1]);
    }
}

/// A send whose home is another chain can spend this chain's coin through `run`.
#[test]
fn a_call_takes_no_coin_from_a_send_that_is_owed_on_another_chain() {
    let new: &[&[_]] = &[&[reach(2, PAYS)], &[reach(0, DRAINS)]];
    assert_eq!(passing(&[&[sign_abroad(DELEGATOR, 0)]], new), [0]);
}

#[test]
fn a_revoked_call_waits_behind_the_accounts_send_on_another_chain() {
    assert_eq!(order_behind_its_costly_call(&[&[reach(0, DRAINS)]]), [0, 1]);
}

#[test]
fn payments_still_wait_if_anything_but_its_sends_raised_its_nonce() {
    let change = |nonce| sign_delegating(2, 0, (DELEGATOR, nonce), Address::repeat_byte(7));
    let own_change = sign_delegating(DELEGATOR, 0, (DELEGATOR, 1), Address::repeat_byte(7));
    let cases: [&[&[_]]; 6] = [
        &[&[reach(2, CREATES), own(1)]],
        &[&[own(0), reach(2, CREATES)]],
        &[&[own(0)], &[reach(2, CREATES), own(2)]],
        &[&[own(0), change(1), own(2)]],
        &[&[own(0)], &[change(1)], &[own(2)]],
        &[&[own_change, own(2)]],
    ];
    for (case, frames) in cases.into_iter().enumerate() {
        assert!(passing(frames, &[&[reach(0, PAYS)]]).is_empty(), "case {case}");
    }
}

/// Redoes the frames while the delegated account's sends wait behind its call on another chain, which has turned costly.
/// That call is place 0.
fn order_behind_its_costly_call(frames: &[&[Arc<Transaction>]]) -> Vec<usize> {
    order_behind(sign_abroad_with_gas(DELEGATOR, 0, CHASER, 1_000_000), frames)
}

/// The same, but it is user 10's transactions that wait.
fn order_behind_a_strangers(frames: &[&[Arc<Transaction>]]) -> Vec<usize> {
    order_behind(sign_with_gas(10, 0, CHASER, 0, 1_000_000), frames)
}

fn order_behind(costly: Arc<Transaction>, frames: &[&[Arc<Transaction>]]) -> Vec<usize> {
    let mut sources = old_branch_on(with_wallet, frames);
    sources[0] = source(&costly);
    let owed = Vec::from_iter([costly].into_iter().chain(frames.concat()).map(|it| (it, 0)));
    let (mut bench, mut chunk) =
        (Bench { state: with_wallet, ..idle() }, Chunk::of(&sources, ChainIds::TEST));
    chunk.items[0].effort = Effort::after_using(22_000);
    chunk.keys.retain(|(_, key)| !matches!(key, Key::Storage(CHASER, _)));
    bench.reorg(owed.len() as u64);
    bench.handle(Input::Run(RunNews::Surveyed(Survey::claims(&sources))));
    bench.handle(Input::Run(RunNews::Redo(chunk)));
    bench.finish(&owed)
}

#[test]
fn a_revoked_call_takes_neither_the_nonce_nor_the_coin_of_a_cheap_send_that_waits() {
    for purpose in [CREATES, DRAINS] {
        let (call, stranger) = (reach(0, purpose), sign_creation(2, 0));
        let together = order_behind_its_costly_call(&[&[own(0), call.clone(), stranger.clone()]]);
        let apart = order_behind_its_costly_call(&[&[own(0)], &[call], &[stranger]]);
        for order in [together, apart] {
            assert_eq!(Vec::from_iter(order.into_iter().filter(|place| *place < 3)), [0, 1, 2]);
        }
    }
}

#[test]
fn such_a_send_holds_up_no_strangers_deployment() {
    assert_eq!(order_behind_its_costly_call(&[&[own(0), sign_creation(2, 0)]]), [2, 0, 1]);
}

#[test]
fn whatever_waits_its_sends_and_its_creations_keep_their_nonces() {
    for seed in 0..20 {
        let (mut rng, mut old, mut with_nonces) = (StdRng::seed_from_u64(seed), Vec::new(), Vec::new());
        for place in 1..=30 {
            let (user, nonce, kind) =
                (10 + 2 * place as u8, with_nonces.len() as u64, rng.random_range(0..5));
            with_nonces.extend((kind < 2).then_some(place));
            old.push(match kind {
                0 => own(nonce),
                1 => reach(user, CREATES),
                2 => reach(user, PAYS),
                3 => call(user, 0, LOTTERY),
                _ => sign_creation(user, 0),
            });
        }
        let order = order_behind_its_costly_call(&Vec::from_iter(old.chunks(rng.random_range(1..20))));
        assert_eq!(order.len(), 31, "seed {seed}");
        assert!(order.iter().filter(|place| with_nonces.contains(place)).eq(&with_nonces), "seed {seed}");
    }
}

#[test]
fn an_account_that_a_competing_transaction_has_delegated_keeps_its_owed_nonces_too() {
    let (competing, send) =
        (sign_delegating(2, 0, (0, 0), Address::repeat_byte(8)), sign(0, 1, address(6), 1));
    let later_change = sign_delegating(12, 0, (0, 2), Address::repeat_byte(7));
    // How many of the call and that change are revoked. If neither is, the call is new.
    for (purpose, revoked) in (0..3).flat_map(|revoked| [(CREATES, revoked), (DRAINS, revoked)]) {
        let call = sign(8, 0, address(0), purpose);
        let old =
            [sign(0, 0, address(6), 1), sign_abroad(0, 0), send.clone(), call.clone(), later_change.clone()];
        let mut sources = old_branch_on(with_wallet, &Vec::from_iter(old[..3 + revoked].chunks(1)));
        sources[0] = source(&competing);
        sources[2] = Source { start: 2, ..source(&sign_abroad_with_gas(0, 0, CHASER, 1_000_000)) };
        let (mut bench, mut chunk) =
            (Bench { state: with_wallet, ..idle() }, Chunk::of(&sources, ChainIds::TEST));
        chunk.items[2].effort = Effort::after_using(22_000);
        bench.reorg(sources.len() as u64);
        bench.handle(Input::Run(RunNews::Surveyed(Survey::claims(&sources))));
        bench.handle(Input::Run(RunNews::Redo(chunk)));
        bench.run_for(0.5);
        assert_eq!(bench.executed, [competing.hash]);
        if revoked == 0 {
            bench.submit([&call]);
        }
        assert_eq!(
            bench.finish(&[(send.clone(), 0)]),
            [0],
            "call {purpose} dropped it, with {revoked} revoked"
        );
    }
}

/// The sweep waits, and the account's payment, in place 4, waits behind a slow call of its own. The last is a stranger's.
fn sweep_refill_and_pay(swept_through: Address) -> [Arc<Transaction>; 5] {
    let slow = sign_abroad_with_gas(DELEGATOR, 0, CHASER, 1_000_000);
    [sign(10, 1, swept_through, DRAINS), reach(0, PLENTY), slow, own(0), sign(2, 0, address(6), 1)]
}

#[test]
fn a_refill_does_not_pass_a_sweep_that_waits_so_the_accounts_payment_keeps_its_coin() {
    let old = sweep_refill_and_pay(*DELEGATING);
    for frame in 1..=old.len() {
        let mut order = order_behind_a_strangers(&Vec::from_iter(old.chunks(frame)));
        order.retain(|place| *place != 3);
        assert_eq!(order, [5, 0, 1, 2, 4]);
    }
}

#[test]
fn a_call_that_waits_holds_up_no_payment_to_an_account_that_is_owed_no_later_send() {
    let (sweep, refill) = (sign(10, 1, *DELEGATING, DRAINS), reach(0, PLENTY));
    assert_eq!(order_behind_a_strangers(&[&[sweep.clone(), refill.clone()]]), [2, 0, 1]);
    assert_eq!(order_behind_a_strangers(&[&[own(0)], &[sweep, refill]]), [1, 3, 0, 2]);
}

/// The account is then hidden from the very call that its send waits for.
#[test]
fn a_costly_call_to_the_account_itself_ends_or_is_dropped_and_its_send_follows() {
    fn chasing(key: &Key) -> Value {
        state(if *key == Key::Account(Address::repeat_byte(8)) { &Key::Account(CHASER) } else { key })
    }
    for executor in [Executor::serial, Executor::stepping] {
        for (gas, expected) in [(1_000_000, &[2, 0, 1][..]), (5_000_000, &[2, 1])] {
            let costly = sign_with_gas(10, 0, *DELEGATING, 0, gas);
            let owed = [costly, own(0), sign(2, 0, address(6), 1)].map(|it| (it, 22_000));
            let mut bench =
                redo_on_its_state(Bench { commits: true, state: chasing, ..Bench::with(executor) }, &owed);
            assert_eq!(bench.finish(&owed), expected);
        }
    }
}

#[test]
fn whatever_waits_among_sweeps_and_refills_every_send_is_redone() {
    for seed in 0..20 {
        let (mut rng, mut nonces, mut old) = (StdRng::seed_from_u64(seed), [1, 0, 0, 0, 0], Vec::new());
        let mut is_empty = false;
        while old.len() < 40 {
            let (at, kind) = (rng.random_range(0..4), rng.random_range(0..5));
            let (at, user) = if kind < 2 && !is_empty { (4, DELEGATOR) } else { (at, 10 + 2 * at as u8) };
            old.push(match kind {
                _ if user == DELEGATOR && rng.random() => own(nonces[at]),
                _ if user == DELEGATOR => sign_with_gas(user, nonces[at], LOTTERY, 0, 100_000),
                0..3 => {
                    is_empty = !is_empty;
                    sign(user, nonces[at], *DELEGATING, if is_empty { DRAINS } else { 1 << 58 })
                }
                _ => call(user, nonces[at], LOTTERY),
            });
            nonces[at] += 1;
        }
        let order = order_behind_a_strangers(&Vec::from_iter(old.chunks(rng.random_range(1..20))));
        assert_eq!(order.len(), 41, "seed {seed}: {order:?}");
    }
}

#[test]
#[should_panic(expected = "N385:")]
fn known_n385_a_refill_does_not_pass_a_sweep_that_goes_through_another_contract() {
    let order = order_behind_a_strangers(&Vec::from_iter(sweep_refill_and_pay(RELAY).chunks(1)));
    assert!([1, 2, 3].iter().all(|place| order.contains(place)));
    assert!(order.contains(&4), "N385: the account's payment was dropped");
}

#[test]
#[should_panic(expected = "N417:")]
fn known_n417_a_payment_passes_though_a_sweep_has_had_to_wait() {
    let passed = passing(&[&[own(0)]], &[&[reach(8, DRAINS)], &[reach(0, PAYS)]]);
    assert_eq!(passed, [1], "N417: the account stays hidden");
}
