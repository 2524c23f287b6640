//! When refusals come. Time is the bench's own, and a round of cold reads takes 10 ms.

use super::*;

/// A long redo that ends by paying [`PAYEE`].
fn slow_payment() -> Bench {
    redo(&[many_draws(), vec![(sign(0, 0, address(PAYEE), PLENTY), 21_000)]].concat())
}

#[test]
fn a_refusal_in_a_redo_comes_in_two_seconds() {
    // Only the redo could pay for it.
    let (mut bench, send) = (slow_payment(), sign(PAYEE, 0, address(2), 1));
    let seconds = bench.seconds_to_answer(&send);
    assert!(matches!(bench.refusals[..], [Refusal::Overloaded { .. }]), "{:?}", bench.refusals);
    assert!(seconds <= 2.1, "it came after {seconds} s");
}

#[test]
fn with_a_silent_shard_a_refusal_comes_in_a_second() {
    let mut bench = Bench { unreadable: Some(Key::Account(address(0))), ..idle() };
    let seconds = bench.seconds_to_answer(&sign(0, 0, address(2), 1));
    assert!(
        matches!(bench.refusals[..], [Refusal::Overloaded { reason: Overload::ShardUnavailable, .. }]),
        "{:?}",
        bench.refusals
    );
    assert!(seconds <= 1.0, "it came after {seconds} s");
}

#[test]
fn a_refusal_for_cold_reads_ends_the_wait_of_the_next_nonce() {
    let mut bench = idle();
    bench.seconds_to_answer(&call(10, 0, CHASER));
    assert!(matches!(bench.refusals[0], Refusal::Overloaded { reason: Overload::ColdReads, .. }));
    let seconds = bench.seconds_to_answer(&sign(10, 1, address(2), 1));
    assert!(seconds <= 1.0, "its outcome came after {seconds} s");
}

#[test]
fn ten_seconds_after_its_reorg_a_redo_delays_no_outcome_past_a_second() {
    let mut bench = slow_payment();
    bench.run_for(9.0);
    // The first waits behind its signer's revoked ones, and only the redo could pay for the second.
    for send in [sign(249, 3, address(2), 1), sign(PAYEE, 0, address(2), 1)] {
        let seconds = bench.seconds_to_answer(&send);
        assert!(seconds <= 1.0 && !bench.is_redone(), "its outcome came after {seconds} s");
    }
    assert_eq!(bench.refusals, vec![Overload::RedoStalled.retry_in(Duration::from_secs(1)); 2]);
}

#[test]
fn a_send_that_comes_late_is_refused_unless_a_fault_has_made_a_refusal_late_too() {
    let mut bench = idle();
    for (user, ms, is_served) in [(0, 400, true), (2, 600, false), (6, 1_990, false), (8, 2_000, true)] {
        let send = sign(user, 0, address(2), 1);
        let transactions = vec![Pending::new(send.clone(), 0, bench.now - Duration::from_millis(ms))];
        bench.handle(Input::Submitted { epoch: 1, transactions });
        assert_eq!(
            [&bench.executed, &bench.refused].map(|it| it.contains(&send.hash)),
            [is_served, !is_served]
        );
    }
}

#[test]
fn only_a_failed_entry_that_no_redo_was_owed_gets_a_turn_and_it_uses_no_nonce_unless_it_runs() {
    let [owed, planted, unfunded] = [0, 2, PAYEE].map(|user| sign(user, 0, address(6), 1));
    let mut bench = idle();
    bench.abandon(&[frame_of(&[&owed, &planted, &unfunded].map(|it| (it.clone(), 0)))]);
    let sources = Vec::from_iter(
        bench.start.as_ref().unwrap().sources().map(|it| Source::new(it, |hash| bench.body(hash))),
    );
    let mut chunk = Chunk::of(&sources, ChainIds::TEST);
    chunk.pardon(&chunk.failed.values().flatten().filter(|it| it.hash != owed.hash).copied().collect());
    bench.handle(Input::Run(RunNews::Redo(chunk)));
    bench.finish(&[]);
    assert!(
        bench
            .results
            .iter()
            .map(|it| (it.context.hash, it.gas_used))
            .eq([(owed.hash, 0), (planted.hash, 21_000)])
    );
}
