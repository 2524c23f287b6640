//! Sends that must wait for a redo.

use super::*;

/// Gives the seconds until the answer to a send that follows the last of these draws, and whether that is a receipt.
fn wait_behind(bench: &mut Bench, draws: u8) -> (f64, bool) {
    let send = sign(9 + draws, 1, address(2), 1);
    (bench.seconds_to_answer(&send), bench.executed.contains(&send.hash))
}

#[test]
fn a_send_outwaits_a_redo_that_will_end_in_time_and_is_soon_refused_by_any_other() {
    let (seconds, is_served) = wait_behind(&mut redo(&draws(100)), 100);
    assert!(is_served && seconds > 3.0, "{seconds} s");
    let (seconds, is_served) = wait_behind(&mut redo(&draws(240)), 240);
    assert!(!is_served && seconds < 2.0, "{seconds} s");
}

#[test]
fn so_does_one_that_the_last_builder_had_kept_waiting() {
    let (mut bench, send) = (redo(&draws(70)), sign(79, 1, address(2), 1));
    let transactions = vec![Pending::new(send.clone(), 0, bench.now - Duration::from_secs(3))];
    bench.handle(Input::Submitted { epoch: 1, transactions });
    bench.run_for(4.0);
    assert!(bench.executed.contains(&send.hash));
}

#[test]
fn if_the_redo_then_slows_down_the_wait_still_ends_in_ten_seconds() {
    let quick = Vec::from_iter((0..30).map(|frame| {
        frame_of(&Vec::from_iter((0..100).map(|at| (sign(0, 100 * frame + at, address(2), 1), 21_000))))
    }));
    let (mut bench, send) = (idle(), sign(249, 3, address(3), 1));
    bench.abandon(&[quick, vec![frame_of(&many_draws())]].concat());
    let sent = bench.now;
    bench.submit([&send]);
    (0..31).for_each(|source| bench.load_sources(source..source + 1));
    while bench.refused.is_empty() && !bench.is_redone() {
        bench.submit([]);
    }
    assert!((7..9).contains(&(bench.now - sent).as_secs()), "{:?}", bench.now - sent);
}

#[test]
fn a_resend_of_a_revoked_transaction_is_told_so_in_ten_seconds() {
    let owed = many_draws();
    for unreadable in [None, Some(Key::Account(address(10)))] {
        let mut bench = redo_on(Bench { unreadable, ..Bench::new() }, &owed);
        let seconds = bench.seconds_to_answer(&owed[719].0);
        assert!(seconds <= 9.0 && !bench.is_redone(), "it came after {seconds} s");
        assert_eq!(bench.refusals, [Refusal::AwaitsRedo]);
    }
}

#[test]
fn a_backlog_may_outlast_the_time_that_its_redo_had() {
    let payments = |user, nonces: Range<u64>| nonces.map(move |nonce| sign(user, nonce, address(2), 1));
    let frame =
        |at: u64| frame_of(&Vec::from_iter(payments(0, 10 * at..10 * at + 10).map(|it| (it, 21_000))));
    let mut bench = idle();
    bench.abandon(&Vec::from_iter((0..45).map(frame)));
    // The redo takes 4.5 s, and the backlog is forecast to take 3.6 s more.
    for source in 0..45 {
        let sends = payments(10 + 2 * source as u8, 0..4).map(|it| Pending::new(it, 0, bench.now));
        bench.sequencer.handle(Input::Submitted { epoch: 1, transactions: sends.collect() }, bench.now);
        bench.load_sources(source..source + 1);
    }
    bench.run_for(1.0);
    assert_eq!((bench.refusals, bench.executed.len()), (vec![], 630));
}
