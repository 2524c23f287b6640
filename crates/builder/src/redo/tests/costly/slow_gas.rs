//! Gas that takes long. The bench's clock moves at each call, so calls to a precompile take far longer than their gas says.

use super::*;

/// Calls a precompile until it has under 4,096 gas left.
const SLOW: Bytes = bytes!("5b5f5f5f5f60045afa505a611000105f57");
const TARGET: Address = Address::repeat_byte(0xca);
const GAS: u64 = 2_200_000;

fn slow(key: &Key) -> Value {
    match *key {
        Key::Account(TARGET) => {
            Value::account(Account { code_hash: Some(keccak256(SLOW)), ..Account::default() })
        }
        Key::Code(_) => Value::Code(SLOW),
        _ => state(key),
    }
}

fn redo_frames(bench: Bench, frames: &[Arc<Frame>]) -> Bench {
    let mut bench = Bench { commits: true, state: slow, ..bench };
    bench.take_over();
    bench.abandon(frames);
    // Running takes none of the bench's time.
    bench.wait(2);
    bench.load_all();
    bench
}

#[test]
fn calls_whose_gas_was_quick_and_is_now_slow_fail_once_they_have_spent_the_budget() {
    let owed = Vec::from_iter((10..110).map(|user| (sign_with_gas(user, 0, TARGET, 0, GAS), GAS)));
    let ran = redo_frames(Bench::new(), &[frame_of(&owed)]).finish(&owed).len();
    assert!((1..=3).contains(&ran), "each takes a second or more, and {ran} ran");
}

#[test]
fn a_call_that_was_as_slow_before_does_not_fail_even_under_another_builder() {
    let mut before = Bench { state: slow, ..idle() };
    before.seconds_to_answer(&sign_with_gas(10, 0, TARGET, 0, GAS));
    let mut bench = redo_frames(with_budget_spent(), &before.frames);
    bench.finish(&[]);
    assert!(before.results[0].gas_used > GAS - 5_000);
    assert_eq!(bench.results, before.results);
}

#[test]
fn pauses_cost_the_budget_nothing() {
    let owed = [(sign_with_gas(0, 0, CHASER, 0, 400_000), 22_000)];
    let mut bench = redo(&owed);
    while !bench.is_redone() {
        bench.wait(1);
    }
    assert_eq!(bench.finish(&owed), [0]);
}

#[test]
fn a_call_that_does_what_it_did_before_does_not_fail_though_its_frame_gives_no_time() {
    let (mut before, call) = (Bench { state: slow, ..idle() }, sign_with_gas(10, 0, TARGET, 0, GAS));
    before.seconds_to_answer(&call);
    let changes = before.frames[0].body.iter().map(|part| part.decode_changes().unwrap()).collect();
    let transactions =
        vec![Included { transaction: call, executed: before.results[0].clone().into(), revisions: 0 }];
    let untimed = encode(Batch { transactions, changes, ..Batch::default() });
    let mut bench = redo_frames(with_budget_spent(), &[untimed]);
    bench.finish(&[]);
    assert_eq!(bench.results, before.results);
}

/// Redoes 2,000 calls that now each take 19 ms by the engine's clock. Gives those that ran, and its time for all.
fn redo_slightly_slower_calls(bench: Bench) -> (Vec<usize>, Duration) {
    /// As [`SLOW`], but it stops at 100,000 gas.
    fn brief(key: &Key) -> Value {
        const BRIEF: Bytes = bytes!("5b5f5f5f5f60045afa505a620186a0105f57");
        match *key {
            Key::Account(TARGET) => {
                Value::account(Account { code_hash: Some(keccak256(BRIEF)), ..Account::default() })
            }
            Key::Code(_) => Value::Code(BRIEF),
            _ => state(key),
        }
    }
    let owed = Vec::from_iter((0..2_000).map(|nonce| (sign_with_gas(10, nonce, TARGET, 0, 149_000), 30_000)));
    let mut bench = Bench { commits: true, state: brief, ..bench };
    bench.take_over();
    bench.abandon(&[frame_of(&owed)]);
    bench.wait(2);
    bench.load_all();
    (bench.finish(&owed), bench.work.now())
}

#[test]
fn a_changed_call_of_under_twenty_milliseconds_runs_whatever_others_have_spent() {
    let (ran, _) = redo_slightly_slower_calls(with_budget_spent());
    // The first needs more than that, since it misses new keys and runs again.
    assert!(ran.ends_with(&Vec::from_iter(1..2_000)), "{} ran", ran.len());
}

#[test]
#[should_panic(expected = "K17:")]
fn known_k17_calls_that_each_turn_a_little_slower_keep_their_slot_open_for_under_ten_seconds() {
    let (_, took) = redo_slightly_slower_calls(Bench::new());
    assert!(took < Duration::from_secs(10), "K17: they took {took:?}");
}
