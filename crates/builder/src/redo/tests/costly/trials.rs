//! A redo that may have stopped the builder before.

use super::*;
use crate::trial::{Attempt, Finding, child_in_process};
use std::{cell::Cell, rc::Rc};

/// Its children die if `is_fatal` holds for what they ran to its end, and for all the values that they were given.
fn succeed(
    owed: &[(Arc<Transaction>, u64)],
    is_fatal: impl Fn(&Transaction, &[(ChainKey, Value)]) -> bool + 'static,
) -> Bench {
    let (mut child, mut given) = (child_in_process(), Vec::new());
    let mortal = move |attempt: Attempt| {
        let offer = attempt.transactions.clone();
        given.extend(attempt.values.clone());
        match child(attempt) {
            Finding::Survived { finished, .. } if offer[..finished].iter().any(|it| is_fatal(it, &given)) => {
                (child, given) = (child_in_process(), Vec::new());
                Finding::Stopped
            }
            finding => finding,
        }
    };
    let mut bench = Bench { commits: true, state, child: Some(Box::new(mortal)), ..Bench::new() };
    inherit(&mut bench, owed);
    bench.load_all();
    bench
}

fn inherit(bench: &mut Bench, owed: &[(Arc<Transaction>, u64)]) {
    let frame = frame_of(owed);
    bench.reorg_with(vec![RedoSource::Abandoned {
        frame: frame.header.hash(),
        skip: 0,
        count: owed.len() as u64,
    }]);
    bench.abandoned.push(frame);
    bench.take_over();
    bench.read_owed_keys();
}

/// A child that takes its time.
fn busy(_: Attempt) -> Finding {
    Finding::Survived {
        finished: 0,
        ends_refused: false,
        blocked_on: Vec::new(),
        missing: Vec::new(),
        took: Duration::ZERO,
    }
}

fn pay(user: u8, nonce: u64) -> (Arc<Transaction>, u64) {
    (sign(user, nonce, address(2), 1), 21_000)
}

#[test]
fn a_culprit_fails_however_long_its_keys_take_to_come() {
    let mut owed = Vec::from_iter((10..40).map(|user| (call(user, 0, WALKER), 200_000)));
    owed.push(pay(0, 0));
    let culprit = owed[27].0.hash;
    let mut bench = succeed(&owed, move |it, _| it.hash == culprit);
    let began = bench.now;
    assert!(bench.finish(&owed).into_iter().eq((0..owed.len()).filter(|place| *place != 27)));
    assert!(bench.now - began > Duration::from_secs(10));
}

#[test]
fn a_culprit_is_tried_with_the_nonce_that_a_failed_entry_gives_it() {
    let culprit = (call(PAYEE, 1, WALKER), 200_000);
    let owed = [pay(PAYEE, 0), (sign(0, 0, address(PAYEE), PLENTY), 21_000), culprit, pay(0, 1)];
    let culprit = owed[2].0.hash;
    assert_eq!(succeed(&owed, move |it, _| it.hash == culprit).finish(&owed), [1, 3]);
}

#[test]
fn a_culprit_that_runs_no_users_code_does_not_fail() {
    let exit = (crate::testing::sign_exit(0, 1, U256::ONE), 200_000);
    let owed = [pay(0, 0), exit, (call(10, 0, WALKER), 200_000), pay(0, 2), pay(0, 3)];
    let culprits = [0, 1, 2, 3].map(|place| owed[place].0.hash);
    assert_eq!(succeed(&owed, move |it, _| culprits.contains(&it.hash)).finish(&owed), [0, 1, 3, 4]);
}

#[test]
fn new_work_cannot_change_what_a_suspect_has_read_on_trial() {
    let owed = [(call(10, 0, WALKER), 200_000)];
    let (mut bench, rival, stranger) = (succeed(&owed, |_, _| false), call(12, 0, WALKER), pay(0, 0).0);
    // The child has the walk's start by now.
    bench.run_for(0.1);
    let child = bench.child.replace(Box::new(busy));
    (0..20).for_each(|_| bench.submit([&rival, &stranger]));
    assert_eq!(bench.executed, [stranger.hash]);
    bench.child = child;
    assert_eq!(bench.finish(&owed), [0]);
}

#[test]
fn a_suspect_is_tried_on_what_the_redo_has_written() {
    let owed = draws(3);
    let (culprit, second_ticket) =
        (owed[2].0.hash, (Key::Storage(LOTTERY, U256::ZERO), Value::Word(U256::from(2))));
    let is_fatal = move |it: &Transaction, given: &[(ChainKey, Value)]| {
        it.hash == culprit && given.iter().any(|((_, key), value)| (*key, value.clone()) == second_ticket)
    };
    assert_eq!(succeed(&owed, is_fatal).finish(&owed), [0, 1]);
}

#[test]
fn a_trial_ends_though_its_suspects_always_lack_keys() {
    let owed = Vec::from_iter((10..20).flat_map(|user| [(call(user, 0, CHASER), 22_000), pay(user, 1)]));
    // The budget pays for 200 rounds, and each call is allowed nine. A round with a child takes the bench 20 ms: 5.8 s.
    // Their guesses overflow a small cache, so the dry runs that fail them fetch some 200 keys again, at 10 ms each.
    for (cache_mib, limit) in [(64, 3 * TIME_BUDGET), (1, 4 * TIME_BUDGET)] {
        let bench = Bench::with_cache(cache_mib, Executor::serial);
        let mut bench = Bench { commits: true, state, child: Some(Box::new(child_in_process())), ..bench };
        inherit(&mut bench, &owed);
        bench.load_all();
        let began = bench.now;
        assert!(bench.finish(&owed).into_iter().eq((1..20).step_by(2)));
        assert!(bench.now - began < limit, "with {cache_mib} MiB it took {:?}", bench.now - began);
    }
}

/// Follows a list from slot 1 to its end.
const FOLLOW: Bytes = bytes!("60015b548060025700");
const LIST: Address = Address::repeat_byte(0xcb);
const LINKS: u64 = 1_000;

fn list(key: &Key) -> Value {
    match *key {
        Key::Account(LIST) => {
            Value::account(Account { code_hash: Some(keccak256(FOLLOW)), ..Account::default() })
        }
        Key::Code(_) => Value::Code(FOLLOW),
        Key::Storage(LIST, slot) if slot < U256::from(LINKS) => Value::Word(slot + U256::ONE),
        _ => state(key),
    }
}

fn warm_list(bench: &mut Bench, is_warm: fn(&u64) -> bool) {
    let keys =
        (1..=LINKS).filter(is_warm).map(|slot| (home(10), Key::Storage(LIST, U256::from(slot)))).collect();
    bench.perform(Effect::Fetch { window: 0..=0, keys });
}

/// Tries a competitor that follows the list, of which the builder has the links that `is_warm`. Gives whether it is
/// executed, and how often the child's engine runs it.
fn try_competitor(is_warm: fn(&u64) -> bool) -> (bool, u32) {
    let (competitor, mut child, runs) = (call(10, 0, LIST), child_in_process(), Rc::new(Cell::new(0)));
    let counted = runs.clone();
    let counting = move |attempt| {
        let finding = child(attempt);
        counted.set(counted.get() + u32::from(matches!(finding, Finding::Survived { .. })));
        finding
    };
    let mut bench = Bench { commits: true, state: list, child: Some(Box::new(counting)), ..Bench::new() };
    bench.reorg_with(vec![RedoSource::Competing(competitor.raw.clone())]);
    bench.take_over();
    warm_list(&mut bench, is_warm);
    bench.read_owed_keys();
    bench.load_all();
    bench.finish(&[]);
    (bench.results.iter().any(|it| it.context.hash == competitor.hash && it.context.success), runs.get())
}

#[test]
fn a_competitor_on_trial_is_neither_charged_nor_run_again_for_keys_that_the_builder_has() {
    let outcome = try_competitor(|_| true);
    assert!(matches!(outcome, (true, ..10)), "{outcome:?}");
}

#[test]
fn a_competitor_on_trial_has_its_sixty_four_rounds_for_cold_keys_among_warm_ones() {
    let outcomes = [try_competitor(|link| link % 20 != 0), try_competitor(|link| link % 10 != 0)];
    assert!(matches!(outcomes, [(true, 50..60), (false, 60..75)]), "{outcomes:?}");
}

/// How often a child runs a call that now follows the list, taking `each` every time, before it fails.
fn runs_before_failing(each: Duration, is_warm: bool) -> u32 {
    let owed = [(call(10, 0, LIST), 23_000)];
    let (mut child, runs) = (child_in_process(), Rc::new(Cell::new(0)));
    let counted = runs.clone();
    let slow = move |attempt| {
        let mut finding = child(attempt);
        counted.set(counted.get() + 1);
        if let Finding::Survived { took, .. } = &mut finding {
            *took = each * counted.get();
        }
        finding
    };
    let mut bench = Bench { commits: true, state: list, child: Some(Box::new(slow)), ..Bench::new() };
    inherit(&mut bench, &owed);
    if is_warm {
        warm_list(&mut bench, |_| true);
    }
    bench.load_all();
    assert!(bench.finish(&owed).is_empty());
    runs.get()
}

#[test]
fn a_childs_long_reruns_spend_the_budget() {
    for is_warm in [false, true] {
        // The budget lasts 2 s whatever it pays, and a run takes the bench 10 ms.
        let runs = runs_before_failing(Duration::from_millis(200), is_warm);
        assert!(runs < 200, "it ran {runs} times");
    }
}

#[test]
fn a_childs_short_reruns_over_keys_that_the_builder_has_spend_the_budget() {
    assert!(runs_before_failing(Duration::ZERO, true) < 500);
}

#[test]
#[should_panic(expected = "K16:")]
fn known_k16_the_builder_runs_no_suspect_before_its_child_does_though_the_budget_is_spent() {
    // Only a run can show that this call has turned costly.
    let is_failed = |bench| {
        let mut bench = Bench { commits: true, state: list, child: Some(Box::new(busy)), ..bench };
        inherit(&mut bench, &[(call(10, 0, LIST), 23_000)]);
        warm_list(&mut bench, |_| true);
        bench.load_all();
        bench.run_for(1.0);
        !bench.executed.is_empty()
    };
    assert!(!is_failed(Bench::new()));
    assert!(!is_failed(with_budget_spent()), "K16: it had a dry run in the builder");
}

#[test]
#[should_panic(expected = "N695:")]
fn known_n695_a_takeover_at_most_doubles_a_redo_of_calls_that_steer_each_others_cold_keys() {
    /// Each call reads one slot, which follows from the one that the call before it read.
    fn short_walk(key: &Key) -> Value {
        const STEP: Bytes = bytes!("5f54" "5f5260205f20805401" "5f55");
        match *key {
            Key::Account(WALKER) => {
                Value::account(Account { code_hash: Some(keccak256(STEP)), ..Account::default() })
            }
            Key::Code(_) => Value::Code(STEP),
            _ => state(key),
        }
    }
    let owed = Vec::from_iter((10..210).map(|user| (call(user, 0, WALKER), 50_000)));
    let second_redo = |mut bench: Bench| {
        bench.run_for(0.3);
        assert!(!bench.executed.is_empty() && !bench.is_redone());
        bench.abandon_again_for(&[]);
        let began = bench.now;
        bench.load_all();
        assert_eq!(bench.finish(&owed).len(), owed.len());
        bench.now - began
    };
    let fresh = || Bench { commits: true, state: short_walk, ..Bench::new() };
    let (mut incumbent, mut successor) =
        (fresh(), Bench { child: Some(Box::new(child_in_process())), ..fresh() });
    incumbent.take_over();
    incumbent.abandon(&[frame_of(&owed)]);
    incumbent.load_all();
    inherit(&mut successor, &owed);
    successor.load_all();
    let [usual, on_trial] = [incumbent, successor].map(second_redo);
    assert!(on_trial <= 2 * usual, "N695: it took {on_trial:?}, against {usual:?} with no takeover");
}

#[test]
fn a_failed_entry_does_not_have_the_child_run_all_later_suspects_again() {
    const OWED: u64 = 1200;
    // Every fourth is of the user who has no coin.
    let owed = Vec::from_iter((0..OWED / 4).flat_map(|nonce| {
        let paid = (0..3).map(move |step| (sign(USERS[0], 3 * nonce + step, address(USERS[1]), 1), 21_000));
        paid.chain([(sign(USERS[2], nonce, address(USERS[1]), 1), 21_000)])
    }));
    let (mut child, runs) = (child_in_process(), Rc::new(Cell::new(0)));
    let counted = runs.clone();
    let counting = move |attempt: Attempt| {
        counted.set(counted.get() + attempt.transactions.len() as u64);
        child(attempt)
    };
    let mut bench =
        Bench { commits: true, state: only_coin, child: Some(Box::new(counting)), ..Bench::new() };
    inherit(&mut bench, &owed);
    bench.load_all();
    for _ in 0..OWED {
        bench.submit([]);
    }

    let succeeded = bench.results.iter().map(|it| it.context.success);
    assert!(succeeded.eq((0..OWED).map(|place| place % 4 < 3)), "{} are done", bench.results.len());
    assert!(runs.get() < 16 * OWED, "the child was given {}", runs.get());
}
