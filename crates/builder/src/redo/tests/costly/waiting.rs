//! Sends that must wait for a redo.

use super::*;

/// Gives the seconds until the answer to a send that follows the last of these draws, and whether that is a receipt.
fn wait_behind(bench: &mut Bench, draws: u8) -> (f64, bool) {
    let send = sign(9 + draws, 1, address(2), 1);
    (bench.seconds_to_answer(&send), bench.executed.contains(&send.hash))
}

#[test]
fn a_send_outwaits_a_short_redo_and_is_refused_in_two_seconds_by_any_other() {
    for (count, outwaits) in [(30, true), (100, false), (240, false)] {
        let (seconds, is_served) = wait_behind(&mut redo(&draws(count)), count);
        assert!(is_served == outwaits && (0.5..2.0).contains(&seconds), "{count} draws: {seconds} s");
    }
}

#[test]
fn one_that_a_fault_has_left_no_time_to_refuse_gets_a_whole_wait() {
    let (mut bench, send) = (redo(&draws(30)), sign(39, 1, address(2), 1));
    let transactions = vec![Pending::new(send.clone(), 0, bench.now - Duration::from_secs(3))];
    bench.handle(Input::Submitted { epoch: 1, transactions });
    bench.run_for(2.0);
    assert!(bench.executed.contains(&send.hash));
}

#[test]
fn a_redo_that_begins_quickly_and_then_slows_down_delays_no_refusal() {
    let quick = Vec::from_iter((0..30).map(|frame| {
        frame_of(&Vec::from_iter((0..100).map(|at| (sign(0, 100 * frame + at, address(2), 1), 21_000))))
    }));
    let (mut bench, send) = (idle(), sign(249, 3, address(3), 1));
    bench.abandon(&[quick, vec![frame_of(&many_draws())]].concat());
    bench.submit([&send]);
    (0..17).for_each(|source| bench.load_sources(source..source + 1));
    assert_eq!(bench.refused, [send.hash]);
}

/// Its gateway then tells its client that the redo may execute it.
#[test]
fn a_resend_of_a_revoked_transaction_is_given_up_in_two_seconds() {
    let owed = many_draws();
    for unreadable in [None, Some(Key::Account(address(10)))] {
        let mut bench = redo_on(Bench { unreadable, ..Bench::new() }, &owed);
        let seconds = bench.seconds_to_answer(&owed[719].0);
        assert!(seconds <= 2.0 && !bench.is_redone(), "it came after {seconds} s");
        assert_eq!(bench.refusals, [Overload::RedoStalled.retry_in(Duration::from_secs(1))]);
    }
}
