//! When calls run, and their deadline. Long ones have an engine that runs them aside. Its clock counts work, and each of its calls
//! answers one of a run's questions. So a run takes 10 ms for each key that it asks for.

use super::*;

/// A paid call adds one to slot 0. Any other burns its gas down to 4,000,000, and reads `KEYS` slots that follow from
/// that one.
const SCANNER: Address = Address::repeat_byte(0xc5);
const SCAN: Bytes = bytes!("5f543415600d576001015f5500" "5b5a623d090010600d57" "60071b");
/// Passes its value on to [`SCANNER`], so that the engine does not take the call for a long one.
const RELAY: Address = Address::repeat_byte(0xc6);
const PASS_ON: Bytes = bytes!("5f5f5f5f3473" "c5c5c5c5c5c5c5c5c5c5c5c5c5c5c5c5c5c5c5c5" "5af1");

fn scanning<const KEYS: usize>(key: &Key) -> Value {
    let scan = || Bytes::from([&SCAN[..], &hex!("600101805450").repeat(KEYS)].concat());
    let contract = |code| Value::account(Account { code_hash: Some(keccak256(code)), ..Account::default() });
    match *key {
        Key::Account(SCANNER) => contract(scan()),
        Key::Account(RELAY) => contract(PASS_ON),
        Key::Code(hash) => Value::Code(if hash == keccak256(PASS_ON) { PASS_ON } else { scan() }),
        _ => state(key),
    }
}

/// The slots that follow from the first `counts` values of slot 0 are in memory.
fn scanner(state: fn(&Key) -> Value, counts: u64) -> Bench {
    let mut bench = Bench { commits: true, state, ..Bench::with(Executor::stepping) };
    bench.take_over();
    let keys = (0..counts << 7).map(|slot| (home(0), Key::Storage(SCANNER, U256::from(slot)))).collect();
    bench.perform(Effect::Fetch { window: 0..=0, keys });
    bench
}

/// Whether a call that takes a second and reads a busy word executes, if each resend comes so much later than advised.
fn executes_on_a_busy_word(delay: Duration) -> bool {
    let (mut bench, long) = (scanner(scanning::<100>, 100), call(10, 0, SCANNER));
    let (mut advice, mut resend_at) = (Vec::new(), Some(bench.now));
    for _ in 0..100 {
        if bench.executed.contains(&long.hash) {
            assert_eq!(advice[0], 1000, "its first run has no keys to lose");
            return true;
        }
        let write = sign(0, bench.executed.len() as u64, RELAY, 1);
        match resend_at.take_if(|at| *at < bench.now + Duration::from_millis(100)) {
            Some(_) => bench.submit([&write, &long]),
            None => bench.submit([&write]),
        }
        let refusal = bench.refused.drain(..).zip(bench.refusals.drain(..)).find(|it| it.0 == long.hash);
        if let Some((_, Refusal::Overloaded { retry_after_ms, .. })) = refusal {
            advice.push(retry_after_ms);
            resend_at = Some(bench.now + Duration::from_millis(retry_after_ms.into()) + delay);
        }
    }
    assert!(advice.len() >= 4, "{advice:?}");
    false
}

#[test]
fn a_call_that_outlasts_its_deadline_on_a_busy_word_executes_if_it_is_resent_as_advised() {
    assert!(executes_on_a_busy_word(Duration::ZERO));
}

#[test]
#[should_panic(expected = "N317:")]
fn known_n317_so_it_does_for_a_slow_client() {
    assert!(executes_on_a_busy_word(Duration::from_millis(800)), "N317: its reservation lapsed each time");
}

#[test]
#[should_panic(expected = "K42:")]
fn known_k42_an_idle_builder_refuses_none_of_sixteen_long_calls() {
    let refused = |count: u8| {
        let mut bench = scanner(scanning::<30>, 1);
        let calls = (0..count).map(|user| Pending::new(call(10 + 2 * user, 0, SCANNER), 0, bench.now));
        bench.handle(Input::Submitted { epoch: 1, transactions: calls.collect() });
        bench.run_for(10.0);
        assert_eq!(bench.executed.len() + bench.refused.len(), usize::from(count));
        bench.refused.len()
    };
    assert_eq!(refused(1), 0, "one fits in its deadline");
    assert_eq!(refused(16), 0, "K42: those that came together were refused");
}

#[test]
fn an_idle_builder_serves_a_long_call_that_ends_within_the_second() {
    for (state, served) in [(scanning::<70> as fn(&Key) -> Value, 1), (scanning::<100>, 0)] {
        let mut bench = scanner(state, 1);
        assert!(bench.seconds_to_answer(&call(10, 0, SCANNER)) < 1.0);
        assert_eq!(bench.executed.len(), served);
    }
}

#[test]
#[should_panic(expected = "K43:")]
fn known_k43_an_idle_builder_serves_a_call_that_needs_a_second_at_its_first_send() {
    let mut bench = scanner(scanning::<100>, 1);
    bench.seconds_to_answer(&call(10, 0, SCANNER));
    assert!(bench.refused.is_empty(), "K43: it met its deadline");
}

#[test]
fn calls_that_steer_each_others_keys_are_served_at_a_hundred_a_second() {
    let mut bench = idle();
    bench.stream = draws(200).into_iter().map(|(send, _)| send).collect();
    bench.run_for(3.0);
    assert_eq!((bench.executed.len(), bench.refused.len()), (200, 0));
}

#[test]
fn a_frame_starts_at_once_unless_the_log_has_yet_to_confirm_a_recent_one() {
    for (commits, expected) in [(true, [1, 2, 3]), (false, [1, 1, 3])] {
        let mut bench = Bench { commits, ..idle() };
        bench.submit([&sign(0, 0, address(2), 1)]);
        let executed = [(1, 0), (2, 1), (3, 30)].map(|(nonce, ms)| {
            let now = bench.now + Duration::from_millis(ms);
            let transactions = vec![Pending::new(sign(0, nonce, address(2), 1), 0, now)];
            bench.sequencer.receive(Input::Submitted { epoch: 1, transactions }, now);
            bench.sequencer.sweep_and_step(now);
            bench.sequencer.take_effects().into_iter().for_each(|effect| bench.perform(effect));
            bench.executed.len() - 1
        });
        assert_eq!(executed, expected);
    }
}

/// The time that a redo's frames give for each of two long calls, if so many strangers' payments come meanwhile.
fn times_in_redo(bench: Bench, payments: u64) -> Vec<Duration> {
    let mut before = Bench { state: scanning::<30>, ..idle() };
    [10, 12].into_iter().for_each(|user| _ = before.seconds_to_answer(&call(user, 0, SCANNER)));
    // The slot went on to write all that they read, so new transactions may not see it.
    let writes = (1..=30).map(|slot| (Key::Storage(SCANNER, U256::from(slot)), Value::Word(U256::ONE)));
    let changes = flotilla_protocol::Changes { reads: Vec::new(), writes: writes.collect() };
    before.frames.push(encode(Batch { changes: [(home(10), changes)].into(), ..Batch::default() }));

    let mut bench = Bench { commits: true, state: before.state, ..bench };
    bench.take_over();
    bench.abandon(&before.frames);
    bench.stream = (0..payments).map(|nonce| sign(0, nonce, address(2), 1)).collect();
    bench.load_all();
    bench.finish(&[]);
    let entries = bench.frames.iter().flat_map(|it| crate::digest::signed(it)).flat_map(|it| it.transactions);
    entries.filter(|entry| entry.revisions > 0).map(|entry| entry.took).collect()
}

#[test]
fn strangers_do_not_make_a_revoked_long_call_run_again() {
    let [alone, in_traffic] =
        [0, 400].map(|payments| times_in_redo(Bench::with(Executor::stepping), payments));
    assert!(alone.len() == 2 && !alone.contains(&Duration::ZERO), "{alone:?}");
    assert_eq!(in_traffic, alone);
}

#[test]
fn calls_that_were_heavy_before_run_within_their_frames_and_keep_their_times() {
    let owed = Vec::from_iter((10..22).map(|user| (call(user, 0, SPINNER), 4_300_000)));
    let mut batch = batch_of(&owed);
    let took = Duration::from_millis(60);
    batch.long_runs.extend((0..12).map(|rank| (rank, took)));
    let first = redo(&owed[..1]);
    batch.transactions.iter_mut().for_each(|it| {
        it.executed = Executed { gas_used: first.results[0].gas_used, ..it.to_executed() }.into();
    });
    let grouped = flotilla_protocol::Grouped::new(batch, 0);
    let frame = linked(grouped.chains().iter().map(|chain| grouped.encode(chain)).collect());

    let mut bench = Bench { commits: true, state, ..Bench::with(Executor::counting) };
    bench.take_over();
    bench.abandon(&[frame]);
    bench.load_all();
    assert!(bench.finish(&owed).into_iter().eq(0..12));
    let entries = bench.frames.iter().flat_map(|it| crate::digest::signed(it)).flat_map(|it| it.transactions);
    // One that ran aside would have a time of its own.
    assert_eq!(Vec::from_iter(entries.map(|entry| entry.took)), [took; 12]);
}

#[test]
fn a_checked_redo_gives_the_time_of_every_long_call() {
    let times = times_in_redo(Bench { after_invalid_record: true, ..Bench::with(Executor::checking) }, 0);
    assert!(times.len() == 2 && !times.contains(&Duration::ZERO), "{times:?}");
}
