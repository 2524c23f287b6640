//! Faults planted in how long sends waited for their outcomes.

use crate::{
    assert_finds,
    network::{Signer, chain},
    run::{OVERLOADED, Run, SECOND},
};
use alloy_consensus::TxEip1559;
use flotilla_check::{Coverage, Failure, Findings, Violation::*};
use flotilla_load::history::{Class::*, *};

const TENTH: Micros = SECOND / 10;

/// One send, which gets its receipt after `wait`.
fn answered_after(wait: Micros, before: impl FnOnce(&mut Run)) -> Findings {
    let mut run = Run::new();
    before(&mut run);
    let (id, transaction) = run.send(0, Cross);
    run.now += wait;
    let receipt = run.execute(&transaction);
    run.answer(id, receipt);
    run.judge()
}

#[track_caller]
fn assert_limit(limit: Micros, before: impl Fn(&mut Run)) -> Coverage {
    assert_finds(&answered_after(limit - TENTH, &before), &[]);
    let findings = answered_after(limit + TENTH, &before);
    assert_finds(&findings, &[SlowOutcome]);
    assert_eq!(findings.verdict(), Err(Failure::Broken("slow-outcome (1)".into())));
    findings.judged["outcome times"]
}

#[test]
fn an_outcome_is_due_in_one_second_and_in_ten_near_a_fault() {
    assert_eq!(assert_limit(SECOND, |_| {}), Coverage { strict: 1, widened: 0, unjudged: 0 });
    let long_after = |undone: bool| {
        move |run: &mut Run| {
            if undone {
                run.kill("gateway", SECOND)
            } else {
                run.fault("kill", "gateway")
            }
            run.now += 12 * SECOND;
        }
    };
    assert_eq!(assert_limit(10 * SECOND, long_after(false)), Coverage { strict: 0, widened: 1, unjudged: 0 });
    assert_limit(SECOND, long_after(true));
}

#[test]
fn the_ten_seconds_start_when_a_builder_and_a_majority_of_the_log_are_up() {
    for (down, limit) in [
        (["standby", "log_follower"], 10),
        (["verifier", "verifier_spare"], 10),
        (["standby", "builder"], 15),
        (["log_leader", "log_follower"], 15),
        (["all", "all"], 15),
    ] {
        assert_limit(limit * SECOND, |run| down.iter().for_each(|node| run.kill(node, 5 * SECOND)));
    }
}

#[test]
fn a_pause_or_a_change_of_settings_widens_no_limit() {
    for kind in ["pause_sends", "set_params"] {
        assert_limit(SECOND, |run| {
            run.fault(kind, "");
            let Some(Item::Fault(note)) = run.items.last_mut() else { unreachable!() };
            note.undone = Some(run.now + 5 * TENTH);
        });
    }
}

#[test]
fn a_late_generator_adds_at_most_a_second() {
    for (late, limit) in [(5 * TENTH, 15 * TENTH), (30 * SECOND, 2 * SECOND)] {
        assert_limit(limit, |run| {
            run.now = late;
            run.refuse(Other);
            let Some(Item::Sent(sent)) = run.items.iter_mut().nth_back(1) else { unreachable!() };
            sent.scheduled = 0;
        });
    }
}

#[test]
fn a_send_that_gets_no_outcome_with_or_without_a_fault() {
    for (fault, executes, expected) in
        [(false, false, SilentlyDropped), (true, false, SilentlyDropped), (true, true, SlowOutcome)]
    {
        let mut run = Run::new();
        let (id, transaction) = run.send(0, Cross);
        if fault {
            run.fault("kill", "gateway");
        }
        run.answer(id, Outcome::Unknown("timeout".into()));
        if executes {
            run.execute(&transaction);
        }
        run.transact(1, Cross);
        assert_finds(&run.judge(), &[expected]);
    }
}

#[test]
fn a_send_behind_a_refused_nonce_is_timed_from_when_that_nonce_is_sent_again() {
    for (wait, expected) in [(9 * TENTH, &[][..]), (11 * TENTH, &[SlowOutcome])] {
        let mut run = Run::new();
        let (first, _) = run.send(0, Cross);
        let second = Signer(0).sign(TxEip1559 { nonce: 1, ..run.network.blank(Signer(0), chain(1)) });
        let id = run.note_send(&second, Other);
        run.answer(first, Outcome::Refused(OVERLOADED.into()));
        run.now += 4 * SECOND;
        run.transact(0, Cross);
        run.now += wait;
        let receipt = run.execute(&second);
        run.answer(id, receipt);
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_run_that_judges_nothing_does_not_pass() {
    assert_eq!(answered_after(0, |_| {}).verdict(), Ok(()));
    assert_eq!(Run::new().judge().verdict(), Err(Failure::NothingJudged));
    let never_back = answered_after(60 * SECOND, |run| run.fault("power_loss", "all"));
    assert_eq!(never_back.verdict(), Err(Failure::NothingJudged));
}

/// A send that gets these answers from a gateway, each after so many seconds, and is given up after a last refusal.
fn in_doubt(
    fault: impl Fn(&mut Run),
    gateway: GatewayId,
    answers: &[(u64, &str)],
    last: u64,
    executes: bool,
) -> Findings {
    let mut run = Run::new();
    let (id, transaction) = run.send(0, Cross);
    fault(&mut run);
    let since = run.now + answers[0].0 * SECOND;
    for (seconds, cause) in answers {
        run.now += seconds * SECOND;
        run.answer_from(gateway, id, Outcome::Unknown((*cause).into()));
    }
    let start = run.now + RETRY_DELAY;
    run.now = start + last * SECOND;
    run.answer(id, Outcome::Unknown(OVERLOADED.into()));
    run.items.push(Item::InDoubt(InDoubt { id, since, last: Asked { gateway: 0, start, end: run.now } }));
    if executes {
        run.execute(&transaction);
    }
    run.transact(1, Cross);
    run.judge()
}

#[test]
fn a_send_stays_in_doubt_only_if_every_attempt_was_timely() {
    let judge = |[first, middle, last]: [u64; 3], executes| {
        let answers = [(first, LOST), (middle, "timeout")];
        in_doubt(|run| run.kill("gateway", 60 * SECOND), 0, &answers, last, executes)
    };
    let excused = judge([9, 9, 9], false);
    assert_finds(&excused, &[]);
    assert!(excused.skipped.iter().any(|what| what.contains("1 sends in doubt")), "{excused}");
    for waits in [[11, 0, 0], [0, 11, 0], [0, 0, 11]] {
        assert_finds(&judge(waits, false), &[SlowOutcome]);
    }
    assert_finds(&judge([0; 3], true), &[SlowOutcome]);
    // Nor does an earlier attempt's loss end the wait for this one.
    let answers = [(0, "the gateway went silent"), (6, LOST_EARLIER), (6, OVERLOADED)];
    assert_finds(&in_doubt(|run| run.kill("gateway", 60 * SECOND), 0, &answers, 0, false), &[SlowOutcome]);
}

#[test]
fn a_send_stays_in_doubt_only_if_a_fault_can_have_closed_its_socket() {
    // Gateway 2 only sends.
    for (kind, node, gateway, answer, is_excused) in [
        ("kill", "gateway", 0, (0, LOST), true),
        ("kill", "gateway", 0, (0, LOST_EARLIER), true),
        ("kill", "gateway", 0, (0, "timeout"), false),
        ("kill", "gateway", 1, (0, LOST), false),
        ("kill", "gateway", 2, (0, LOST), true),
        ("kill", "gateway_sender", 0, (0, LOST), false),
        ("kill", "gateway", 7, (0, LOST), true),
        ("wrong_clock", "gateway", 0, (0, LOST), false),
        ("kill", "verifier", 0, (0, LOST), false),
        ("kill", "standby", 2, (0, LOST), false),
        ("reorg", "", 0, (0, LOST), false),
        ("partition", "log_leader", 0, (3, LOST), false),
        ("partition", "log_leader", 0, (9, LOST), true),
    ] {
        let findings = in_doubt(|run| run.fault(kind, node), gateway, &[answer], 0, false);
        assert_eq!(
            findings.found.contains_key(&SilentlyDropped),
            !is_excused,
            "{kind} {node} {gateway} {answer:?}"
        );
    }
    assert_finds(&in_doubt(|_| {}, 0, &[(0, LOST)], 0, false), &[SilentlyDropped]);
}

#[test]
fn a_refusal_that_ends_a_doubt_is_timed_and_binding() {
    for (wait, executes, expected) in
        [(9, false, &[][..]), (11, false, &[SlowOutcome]), (9, true, &[RefusedExecuted])]
    {
        let mut run = Run::new();
        let (id, transaction) = run.send(0, Cross);
        run.fault("partition", "gateway");
        run.answer(id, Outcome::Unknown("the gateway went silent".into()));
        run.now += wait * SECOND;
        run.answer(id, Outcome::Refused(OVERLOADED.into()));
        if executes {
            run.execute(&transaction);
        }
        run.transact(1, Cross);
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_null_receipt_after_a_hash_is_found_even_if_one_follows_in_time() {
    let mut run = Run::new();
    let (id, transaction) = run.send(0, Cross);
    [HASH_ONLY, NO_RECEIPT].into_iter().for_each(|cause| run.answer(id, Outcome::Unknown(cause.into())));
    let receipt = run.execute(&transaction);
    run.answer(id, receipt);
    assert_finds(&run.judge(), &[ReceiptChanged]);
}

#[test]
fn a_hash_is_no_outcome() {
    let refused = || Some(Outcome::Refused(OVERLOADED.into()));
    for (wait, outcome, executes, expected) in [
        (9 * TENTH, refused(), false, &[][..]),
        (11 * TENTH, refused(), false, &[SlowOutcome]),
        (9 * TENTH, refused(), true, &[RefusedExecuted]),
        (0, None, false, &[SilentlyDropped]),
        (0, None, true, &[SlowOutcome]),
    ] {
        let mut run = Run::new();
        let (id, transaction) = run.send(0, Cross);
        run.answer(id, Outcome::Unknown(HASH_ONLY.into()));
        run.now += wait;
        outcome.into_iter().for_each(|outcome| run.answer(id, outcome));
        if executes {
            run.execute(&transaction);
        }
        run.transact(1, Cross);
        assert_finds(&run.judge(), expected);
    }
}

#[test]
fn a_send_that_had_code_4_or_its_hash_behind_a_gap_is_due_an_outcome_once_that_closes() {
    for (cause, closes) in
        ["timeout", HASH_ONLY].into_iter().flat_map(|cause| [(cause, false), (cause, true)])
    {
        let mut run = Run::new();
        let (first, _) = run.send(0, Cross);
        let second = Signer(0).sign(TxEip1559 { nonce: 1, ..run.network.blank(Signer(0), chain(1)) });
        let id = run.note_send(&second, Other);
        run.answer(first, Outcome::Refused(OVERLOADED.into()));
        run.answer(id, Outcome::Unknown(cause.into()));
        run.transact(if closes { 0 } else { 1 }, Cross);
        assert_finds(&run.judge(), if closes { &[SilentlyDropped] } else { &[] });
    }
}
