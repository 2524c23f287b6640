//! Expected failures, for the manual's known issues. Time is the bench's own, and a round of cold reads takes 10 ms.

use super::*;

fn walks() -> Vec<(Arc<Transaction>, u64)> {
    (10..90).map(|user| (call(user, 0, WALKER), 200_000)).collect()
}

#[test]
#[should_panic(expected = "K17:")]
fn known_k17_k33_a_redo_of_calls_whose_cold_keys_all_follow_from_each_other_ends_in_seventeen_seconds() {
    let owed = walks();
    let mut bench = redo_on(Bench::with(Executor::counting), &owed);
    bench.run_for(17.0);
    assert!(bench.is_redone(), "K17: {} of {} are redone", bench.executed.len(), owed.len());
}

#[test]
#[should_panic(expected = "K32:")]
fn known_k32_a_takeover_just_after_a_reorg_serves_strangers_however_long_its_frames_take_to_read() {
    let (mut bench, send) = (Bench { commits: true, ..Bench::new() }, sign(0, 0, address(2), 1));
    bench.reorg(1);
    bench.take_over();
    bench.submit([&send]);
    bench.run_for(2.0);
    assert_eq!(bench.executed, [send.hash], "K32: nothing passes until the redo's keys are known");
}

#[test]
#[should_panic(expected = "K37:")]
fn known_k37_a_resend_of_a_revoked_transaction_has_its_receipt_in_ten_seconds() {
    let owed = walks();
    let mut bench = redo_on(Bench::with(Executor::counting), &owed);
    bench.submit([&owed[79].0]);
    bench.run_for(10.0);
    assert!(
        bench.executed.contains(&owed[79].0.hash),
        "K37: its gateway can only say that it awaits the redo"
    );
}

/// One of its causes. No rate can be shown in the bench's time.
#[test]
#[should_panic(expected = "K39:")]
fn known_k39_a_rejected_records_redo_fetches_no_final_key_again() {
    let owed = [(sign(0, 0, address(2), 1), 21_000)];
    let needs_no_shard = |after_invalid_record| {
        let mut bench = Bench { state, after_invalid_record, ..Bench::new() };
        bench.warm(0);
        bench.unreadable = Some(Key::Account(address(0)));
        if after_invalid_record {
            bench.handle(Input::Distrust(0));
            bench.follow(Event::CaughtUp { lease: Lease::default(), redo: None, redo_cursor: 0 });
        }
        let mut bench = redo_on(bench, &owed);
        bench.run_for(1.0);
        bench.is_redone()
    };
    assert!(needs_no_shard(false));
    assert!(needs_no_shard(true), "K39: the view forgot what the shards had told it");
}

#[test]
#[should_panic(expected = "K40:")]
fn known_k40_k45_a_refusal_for_state_that_does_not_come_takes_a_tenth_of_a_second() {
    let mut bench = Bench { unreadable: Some(Key::Account(address(0))), ..idle() };
    let seconds = bench.seconds_to_answer(&sign(0, 0, address(2), 1));
    assert!(matches!(bench.refusals[..], [Refusal::Overloaded { .. }]), "{:?}", bench.refusals);
    assert!(seconds <= 0.1, "K40: it came after {seconds} s");
}

#[test]
#[should_panic(expected = "K44:")]
fn known_k38_k44_a_send_has_its_outcome_in_a_second_however_slow_the_log_is() {
    let mut bench = Bench { commits: false, ..idle() };
    let [first, unfunded] = [0, PAYEE].map(|user| sign(user, 0, address(2), 1));
    bench.submit([&first]);
    bench.submit([&unfunded]);
    bench.run_for(1.0);
    assert_eq!(bench.executed, [first.hash]);
    assert_eq!(bench.refused, [unfunded.hash], "K44: its refusal rests on a frame that is not committed");
}

/// To refuse them is right. This is the limit that `check` puts on such refusals, as `slow-refusal`.
#[test]
#[should_panic(expected = "K47:")]
fn known_k47_most_refusals_of_calls_that_steer_each_others_cold_keys_take_a_tenth_of_a_second() {
    let mut bench = Bench { commits: true, state, ..Bench::with(Executor::counting) };
    let calls = &many_draws()[..400];
    bench.take_over();
    let transactions = calls.iter().map(|(call, _)| Pending::new(call.clone(), 0, bench.now)).collect();
    bench.handle(Input::Submitted { epoch: 1, transactions });
    let prompt = bench.refused.len();
    bench.run_for(0.9);
    let refused = bench.refused.len();
    assert_eq!(bench.executed.len() + refused, calls.len());
    assert!(refused < 100 || 4 * prompt >= 3 * refused, "K47: {prompt} of {refused} were prompt");
}

#[test]
#[should_panic(expected = "U15:")]
fn known_u15_a_competitor_reads_a_timestamp_of_at_most_fifteen_seconds_ago() {
    fn logs_the_time(key: &Key) -> Value {
        const LOG: Bytes = bytes!("425f5fa1");
        match *key {
            Key::Account(CLOCK) => {
                Value::account(Account { code_hash: Some(keccak256(LOG)), ..Account::default() })
            }
            Key::Code(_) => Value::Code(LOG),
            _ => state(key),
        }
    }
    let mut bench = Bench { state: logs_the_time, ..idle() };
    bench.abandon_for(&[call(10, 0, CLOCK)], &[frame_of(&[(sign(0, 0, address(2), 1), 21_000)])]);
    let now = Params::default().timestamp + 60;
    bench.handle(Input::Time(Clock::new(Duration::from_secs(now), bench.now)));
    bench.load_all();
    bench.finish(&[]);
    let age = now - U256::from_be_bytes(bench.results[0].logs[0].1.topics[0].0).to::<u64>();
    assert!(age <= 15, "U15: it was {age} s old");
}
